package prefetch

import (
	"crypto/tls"
	"reflect"
)

// TLSState locates the memory that a tls.Conn uses for each record. The zero value is empty.
type TLSState struct {
	connection, inputBuffer Region
	// A cipher is a wrapper that builds the nonce, and the expanded key behind it.
	readCipher, writeCipher [2]Region
}

// inputPrefixSize is the part of the input buffer that a short record occupies.
const inputPrefixSize = 128

// LocateTLSState takes a connection that has finished its handshake and is not in use, or
// nil. It reads only addresses from unexported fields. If a Go release renames one, its
// region is empty, and this package's test fails.
func LocateTLSState(connection *tls.Conn) TLSState {
	root := reflect.ValueOf(connection)
	state := TLSState{
		connection:  getTargetRegion(root),
		readCipher:  locateCipher(getField(root, "in")),
		writeCipher: locateCipher(getField(root, "out")),
	}
	if buffer := getField(getField(root, "rawInput"), "buf"); buffer.Kind() == reflect.Slice {
		state.inputBuffer = Region{buffer.UnsafePointer(), uintptr(min(buffer.Cap(), inputPrefixSize))}
	}
	return state
}

// LoadForWrite starts to load what Write uses.
func (s *TLSState) LoadForWrite() {
	s.connection.Load()
	s.writeCipher[0].Load()
	s.writeCipher[1].Load()
}

// LoadForRead starts to load what Read uses.
func (s *TLSState) LoadForRead() {
	s.connection.Load()
	s.inputBuffer.Load()
	s.readCipher[0].Load()
	s.readCipher[1].Load()
}

func locateCipher(direction reflect.Value) [2]Region {
	wrapper := getField(direction, "cipher")
	return [2]Region{getTargetRegion(wrapper), getTargetRegion(getField(wrapper, "aead"))}
}

// getField returns the dynamic value of a field of a struct or of a pointer to one, or
// the zero Value if there is none.
func getField(parent reflect.Value, name string) (field reflect.Value) {
	if parent = reflect.Indirect(parent); parent.Kind() == reflect.Struct {
		field = parent.FieldByName(name)
	}
	if field.Kind() == reflect.Interface {
		return field.Elem()
	}
	return field
}

func getTargetRegion(pointer reflect.Value) Region {
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return Region{}
	}
	return Region{pointer.UnsafePointer(), pointer.Type().Elem().Size()}
}
