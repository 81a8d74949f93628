package codec

import (
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/bits"

	"tuvalo.example/spectator/protocol"
)

// AV1TemporalDelimiter starts a temporal unit. MP4 and Matroska omit it, and IVF needs it.
const AV1TemporalDelimiter = "\x12\x00"

type av1Parser struct {
	sequence    *av1.SequenceHeader
	sequenceOBU []byte
	// hasHiddenKeyframe is true if showing an existing frame may reset the references.
	hasHiddenKeyframe bool
}

func (p *av1Parser) ParseFrame(packet []byte) (Frame, error) {
	frame, err := p.parseTemporalUnit(packet)
	if err != nil {
		err = fmt.Errorf("AV1 temporal unit of %d bytes is corrupt: %w", len(packet), err)
	}
	return frame, err
}

func (p *av1Parser) parseTemporalUnit(packet []byte) (Frame, error) {
	units, err := av1.SplitOBUs(packet)
	if err != nil {
		return Frame{}, err
	}
	var kinds []protocol.FrameKind
	var body []byte
	for _, unit := range units {
		switch unit.Header.Type {
		case av1.OBUTemporalDelimiter:
		case av1.OBUSequenceHeader:
			sequence, err := av1.ParseSequenceHeader(unit.Payload)
			if err != nil {
				return Frame{}, err
			}
			p.sequence, p.sequenceOBU = sequence, unit.Encode()
		case av1.OBUFrame, av1.OBUFrameHeader:
			kind, err := p.classifyFrame(unit.Payload)
			if err != nil {
				return Frame{}, err
			}
			kinds = append(kinds, kind)
			fallthrough
		default:
			body = append(body, unit.Encode()...)
		}
	}
	if len(kinds) == 0 {
		return Frame{}, nil
	}
	if kinds[0] != protocol.Keyframe {
		payload := slices.Concat([]byte(AV1TemporalDelimiter), body)
		return Frame{Kind: max(slices.Min(kinds), protocol.T0), Payload: payload}, nil
	}
	header := p.sequence
	payload := slices.Concat([]byte(AV1TemporalDelimiter), p.sequenceOBU, body)
	codecString := header.CodecString("av01")[:len("av01.P.LLT.DD")]
	return Frame{Kind: protocol.Keyframe, Payload: payload, Sequence: Sequence{
		Codec: codecString, Width: int(header.Width()), Height: int(header.Height()),
		Color: NewColor(int(header.ColorPrimaries), int(header.TransferCharacteristics),
			int(header.MatrixCoefficients), header.ColorRange),
	}}, nil
}

// classifyFrame relies on AV1 keeping all state between frames in its reference slots.
func (p *av1Parser) classifyFrame(header []byte) (protocol.FrameKind, error) {
	if p.sequence == nil {
		return 0, errors.New("a frame precedes the sequence header")
	}
	info, err := av1.ParseFrameHeaderStart(header, p.sequence)
	switch {
	case err != nil:
		return 0, err
	case info.ShowExistingFrame:
		if !p.hasHiddenKeyframe {
			return protocol.T1, nil
		}
	case info.FrameType == av1.FrameTypeKey:
		p.hasHiddenKeyframe = !info.ShowFrame
		if info.ShowFrame {
			return protocol.Keyframe, nil
		}
	case info.FrameType == av1.FrameTypeInter && info.ShowFrame && !p.sequence.DecoderModelInfoPresent &&
		p.readRefreshFlags(header) == 0:
		return protocol.T1, nil
	}
	return protocol.T0, nil
}

// readRefreshFlags returns refresh_frame_flags (AV1 section 5.9.2) of a shown inter frame in a
// sequence without a decoder model.
func (p *av1Parser) readRefreshFlags(header []byte) uint {
	const chosenPerFrame = 2
	sequence, fields := p.sequence, bits.NewReaderFromSlice(header)
	fields.Read(4) // show_existing_frame, frame_type, show_frame
	isErrorResilient := fields.ReadFlag()
	fields.Read(1) // disable_cdf_update
	hasScreenTools := sequence.SeqForceScreenContentTools == 1 ||
		sequence.SeqForceScreenContentTools == chosenPerFrame && fields.ReadFlag()
	if hasScreenTools && sequence.SeqForceIntegerMV == chosenPerFrame {
		fields.Read(1)
	}
	if sequence.FrameIDNumbersPresent {
		fields.Read(int(sequence.AdditionalFrameIDLengthMinus1+sequence.DeltaFrameIDLengthMinus2) + 3)
	}
	fields.Read(1 + int(sequence.OrderHintBits)) // frame_size_override_flag, order_hint
	if !isErrorResilient {
		fields.Read(3) // primary_ref_frame
	}
	return fields.Read(8)
}
