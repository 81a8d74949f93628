package rtmp

import "encoding/binary"

// Type markers of Adobe's AMF0 specification, section 2.1.
const (
	amfNumber, amfBoolean, amfString, amfObject, amfNull, amfUndefined, amfReference = 0, 1, 2, 3, 5, 6, 7
	amfECMAArray, amfObjectEnd, amfStrictArray, amfDate, amfLongString               = 8, 9, 10, 11, 12
	amfUnsupported, amfXMLDocument, amfTypedObject                                   = 13, 15, 16
)

// replaceRareValues returns body with null for each AMF0 value whose type gortmplib cannot decode, and with plain objects
// for typed ones. The node reads no such value. Everything from the first malformed value on is omitted.
func replaceRareValues(body []byte) []byte {
	rewriter := amfRewriter{input: body}
	for size := 0; ; size = len(rewriter.output) {
		if rewriter.copyValue(); rewriter.isMalformed {
			return rewriter.output[:size]
		}
	}
}

// amfRewriter recurses at most once for each byte of input, which maxCommandSize bounds.
type amfRewriter struct {
	input, output []byte
	isMalformed   bool
}

func (r *amfRewriter) takeBytes(count uint64) (field []byte) {
	if r.isMalformed = r.isMalformed || count > uint64(len(r.input)); !r.isMalformed {
		field, r.input = r.input[:count], r.input[count:]
	}
	return field
}

// copyUint copies a field of up to 8 bytes, and returns its value.
func (r *amfRewriter) copyUint(size uint64) uint64 {
	var padded [8]byte
	field := r.takeBytes(size)
	copy(padded[len(padded)-len(field):], field)
	r.output = append(r.output, field...)
	return binary.BigEndian.Uint64(padded[:])
}

// copyString returns the length of the string, which has lengthSize bytes.
func (r *amfRewriter) copyString(lengthSize uint64) uint64 {
	length := r.copyUint(lengthSize)
	r.output = append(r.output, r.takeBytes(length)...)
	return length
}

func (r *amfRewriter) copyProperties() {
	for r.copyString(2) > 0 && !r.isMalformed {
		r.copyValue()
	}
	r.isMalformed = r.copyUint(1) != amfObjectEnd
}

func (r *amfRewriter) copyValue() {
	start := len(r.output)
	replaceMarker := func(marker byte) { r.output = append(r.output[:start], marker) }
	switch marker := r.copyUint(1); marker {
	case amfNull, amfUndefined:
	case amfNumber:
		r.copyUint(8)
	case amfBoolean:
		r.copyUint(1)
	case amfString:
		r.copyString(2)
	case amfObject:
		r.copyProperties()
	case amfECMAArray:
		r.copyUint(4)
		r.copyProperties()
	case amfStrictArray:
		for count := r.copyUint(4); count > 0 && !r.isMalformed; count-- {
			r.copyValue()
		}
	case amfTypedObject:
		r.copyString(2)
		replaceMarker(amfObject)
		r.copyProperties()
	case amfLongString, amfXMLDocument:
		r.copyString(4)
		replaceMarker(amfNull)
	case amfReference, amfDate, amfUnsupported:
		r.takeBytes(map[uint64]uint64{amfReference: 2, amfDate: 10}[marker])
		replaceMarker(amfNull)
	default:
		r.isMalformed = true
	}
}
