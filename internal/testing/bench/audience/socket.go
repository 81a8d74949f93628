package audience

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/tlsrecord"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
)

const (
	// readBufferSize takes a typical keyframe in one system call.
	readBufferSize      = 128 << 10
	handshakeReadSize   = 3 << 10
	tlsRecordHeaderSize = 5
	maxTLSPlaintextSize = 16 << 10
)

var errSendBufferFull = errors.New("the server stopped reading")

// buffers is scratch memory that all sockets of a loop share.
type buffers struct {
	wire [readBufferSize]byte
	// plaintext also holds the record that an earlier read left incomplete.
	plaintext [readBufferSize + 2*maxTLSPlaintextSize]byte
	records   []recordEnd
	receiver  receiver
	output    bytes.Buffer
}

// recordEnd locates the end of a TLS record. Offsets count from the handshake's end.
type recordEnd struct{ wireOffset, plaintextOffset int64 }

// socket is a TCP connection, and the net.Conn beneath its tls.Conn. It blocks during
// the handshake. Afterwards it is a bare descriptor that never blocks.
type socket struct {
	net.Conn   // nil after the handshake
	descriptor int
	tls        *tls.Conn // nil without TLS
	buffers    *buffers
	flow       *kernellink.Flow // nil without kernel_link
	// handshakeSize is the number of bytes read before wireOffset 0.
	handshakeSize int64
	// isUpgrading is true from the end of the TLS handshake on.
	isUpgrading bool

	wireOffset, plaintextOffset int64
	// receivedAt is when the kernel received the last byte read, or zero if unknown.
	receivedAt time.Time
	// input was read from the kernel, and not yet by the tls.Conn.
	input []byte
	// recordHeader and recordOffset follow the TLS record that input continues.
	recordHeader [tlsRecordHeaderSize]byte
	recordOffset int

	// opener replaces the tls.Conn as the reader, which has then read recordCount records since its handshake.
	opener      tlsrecord.Opener
	recordCount uint64
	// partialRecord is the start of the record that opener gets next.
	partialRecord []byte
}

// Read never crosses the end of a TLS record, so that readRecords can tell where
// each record ends. A tls.Conn survives EAGAIN, which is a temporary net.Error.
func (s *socket) Read(buffer []byte) (count int, err error) {
	if s.tls == nil {
		return s.readHandshake(buffer)
	}
	if len(s.input) == 0 {
		if s.Conn == nil {
			return 0, unix.EAGAIN
		}
		flight := make([]byte, handshakeReadSize)
		if s.isUpgrading { // a join's first messages must stay in the kernel, which gives their arrival time
			flight = flight[:min(len(flight), s.countRemainingRecordBytes())]
		}
		if count, err = s.readHandshake(flight); err != nil {
			return 0, err
		}
		s.input = flight[:count]
	}
	// While the header is incomplete, recordSize is wrong but exceeds the input.
	copy(s.recordHeader[min(s.recordOffset, tlsRecordHeaderSize):], s.input)
	recordSize := s.getRecordSize()
	count = copy(buffer, s.input[:min(len(s.input), recordSize-s.recordOffset)])
	s.input = s.input[count:]
	if s.recordOffset += count; s.recordOffset == recordSize {
		if s.recordOffset = 0; s.isUpgrading {
			s.recordCount++
		}
	}
	return count, err
}

func (s *socket) getRecordSize() int { return parseRecordSize(s.recordHeader[:]) }

// parseRecordSize returns the size of the record that data starts, or that of its header while that is incomplete.
func parseRecordSize(data []byte) int {
	if len(data) < tlsRecordHeaderSize {
		return tlsRecordHeaderSize
	}
	return tlsRecordHeaderSize + int(binary.BigEndian.Uint16(data[tlsRecordHeaderSize-2:]))
}

// countRemainingRecordBytes returns how many unread bytes are known to belong to the current record.
func (s *socket) countRemainingRecordBytes() int {
	if s.recordOffset < tlsRecordHeaderSize {
		return tlsRecordHeaderSize - s.recordOffset
	}
	return s.getRecordSize() - s.recordOffset
}

func (s *socket) readHandshake(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.handshakeSize += int64(count)
	return count, err
}

// Write ignores a reset, which the reader reports after the bytes that precede it.
func (s *socket) Write(data []byte) (int, error) {
	if s.Conn != nil {
		return s.Conn.Write(data)
	}
	if count, err := rawsocket.Send(s.descriptor, data); errors.Is(err, unix.EAGAIN) || err == nil && count < len(data) {
		return 0, errSendBufferFull
	}
	return len(data), nil
}

// readRecords reads at most limit bytes from the kernel. It returns the plaintext
// and ends of the records that they complete, valid until the loop's next read.
func (s *socket) readRecords(limit int) (plaintext []byte, records []recordEnd, err error) {
	var count int
	switch count, s.receivedAt, err = s.buffers.receiver.receiveBytes(s.descriptor, s.buffers.wire[:limit]); {
	case errors.Is(err, unix.EAGAIN):
		return nil, nil, nil
	case err != nil:
		return nil, nil, err
	case count == 0:
		return nil, nil, io.EOF
	}
	if s.wireOffset += int64(count); s.tls == nil {
		return s.buffers.wire[:count], nil, nil
	}
	if s.opener.IsStarted() {
		return s.openRecords(s.buffers.wire[:count])
	}
	if len(s.input) > 0 {
		s.input = append(s.input, s.buffers.wire[:count]...) // the handshake read past its end
	} else {
		s.input = s.buffers.wire[:count]
	}
	length, records := 0, s.buffers.records[:0]
	for len(s.input) > 0 && err == nil {
		count, err = s.tls.Read(s.buffers.plaintext[length:])
		length, s.plaintextOffset = length+count, s.plaintextOffset+int64(count)
		records = append(records, recordEnd{s.wireOffset - int64(len(s.input)), s.plaintextOffset})
	}
	if s.buffers.records = records; errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	if err == nil && s.recordOffset == 0 { // the tls.Conn holds no input
		s.opener.Start(s.tls, s.recordCount)
	}
	return s.buffers.plaintext[:length], records, err
}

// openRecords decrypts from the loop's buffer, and copies only a record that wire does not hold whole.
func (s *socket) openRecords(wire []byte) (plaintext []byte, records []recordEnd, err error) {
	plaintext, records = s.buffers.plaintext[:0], s.buffers.records[:0]
	for len(wire) > 0 && err == nil {
		var record []byte
		if size := parseRecordSize(wire); len(s.partialRecord) == 0 && size <= len(wire) {
			record, wire = wire[:size], wire[size:]
		} else {
			count := min(parseRecordSize(s.partialRecord)-len(s.partialRecord), len(wire))
			s.partialRecord, wire = append(s.partialRecord, wire[:count]...), wire[count:]
			if len(s.partialRecord) < parseRecordSize(s.partialRecord) {
				continue
			}
			record, s.partialRecord = s.partialRecord, s.partialRecord[:0]
		}
		previousSize := len(plaintext)
		plaintext, err = s.opener.AppendContent(plaintext, record)
		s.plaintextOffset += int64(len(plaintext) - previousSize)
		records = append(records, recordEnd{s.wireOffset - int64(len(wire)), s.plaintextOffset})
	}
	s.buffers.records = records
	return plaintext, records, err
}

// writeFrame writes frame as one TLS record.
func (s *socket) writeFrame(frame ws.Frame) error {
	s.buffers.output.Reset()
	_ = ws.WriteFrame(&s.buffers.output, frame) // a bytes.Buffer does not fail
	_, err := s.getStream().Write(s.buffers.output.Bytes())
	return err
}

func (s *socket) getStream() io.ReadWriter {
	if s.tls != nil {
		return s.tls
	}
	return s
}

func (s *socket) closeDescriptor() { _ = unix.Close(s.descriptor) }
