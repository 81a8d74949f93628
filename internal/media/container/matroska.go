package container

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/at-wat/ebml-go"

	"tuvalo.example/spectator/internal/media/codec"
)

var matroskaCodecs = map[string]codec.Name{"V_MPEG4/ISO/AVC": codec.H264, "V_VP8": codec.VP8, "V_VP9": codec.VP9, "V_AV1": codec.AV1}

// matroskaDocument names the elements that reach handleElement. Each holds its latest value.
type matroskaDocument struct {
	EBML    struct{}
	Segment struct {
		Info    struct{ TimestampScale uint64 }
		Tracks  struct{ TrackEntry matroskaTrack }
		Cluster struct {
			Timestamp   uint64
			SimpleBlock ebml.Block
			BlockGroup  struct{ Block ebml.Block }
		}
	}
}

type matroskaTrack struct {
	TrackNumber, TrackType uint64
	CodecID                string
	CodecPrivate           []byte
	Video                  matroskaVideo
}

type matroskaVideo struct{ Colour matroskaColor }

type matroskaColor struct{ Primaries, TransferCharacteristics, MatrixCoefficients, Range uint64 }

var defaultMatroskaTrack = matroskaTrack{Video: matroskaVideo{matroskaColor{codec.UnspecifiedColor, codec.UnspecifiedColor, codec.UnspecifiedColor, 0}}}

type matroskaDemuxer struct {
	input       io.Reader
	handle      packetHandler
	document    matroskaDocument
	track       Track
	trackNumber uint64 // 0 before the video track
	isAnnexB    bool   // H.264 without length prefixes, as Chromium's MediaRecorder writes it
	err         error  // of handleElement, which can stop the parser only through Read
}

func readMatroska(input stream, handle packetHandler) error {
	d := &matroskaDemuxer{input: input, handle: handle}
	err := ebml.Unmarshal(d, &d.document, ebml.WithElementReadHooks(func(element *ebml.Element) {
		if d.err == nil {
			d.err = d.handleElement(element.Type)
		}
	}))
	if err != nil {
		err = fmt.Errorf("the Matroska container is corrupt: %w", err)
	}
	return cmp.Or(d.err, err)
}

func (d *matroskaDemuxer) Read(buffer []byte) (int, error) {
	if d.err != nil {
		return 0, d.err
	}
	return d.input.Read(buffer)
}

func (d *matroskaDemuxer) handleElement(elementType ebml.ElementType) error {
	const videoTrackType = 1
	segment := &d.document.Segment
	switch elementType {
	case ebml.ElementEBML:
		d.trackNumber, segment.Info.TimestampScale, segment.Tracks.TrackEntry = 0, uint64(time.Millisecond), defaultMatroskaTrack
	case ebml.ElementTrackEntry:
		entry := segment.Tracks.TrackEntry
		segment.Tracks.TrackEntry = defaultMatroskaTrack
		if entry.TrackType == videoTrackType && d.trackNumber == 0 {
			return d.selectTrack(entry)
		}
	case ebml.ElementSimpleBlock:
		return d.handleBlock(segment.Cluster.SimpleBlock)
	case ebml.ElementBlock:
		return d.handleBlock(segment.Cluster.BlockGroup.Block)
	}
	return nil
}

func (d *matroskaDemuxer) selectTrack(entry matroskaTrack) error {
	const fullRange = 2
	color := entry.Video.Colour
	d.trackNumber, d.track = entry.TrackNumber, Track{
		Codec: matroskaCodecs[entry.CodecID],
		Color: codec.NewColor(int(color.Primaries), int(color.TransferCharacteristics), int(color.MatrixCoefficients), color.Range == fullRange),
	}
	headers := Packet{Track: d.track}
	switch d.track.Codec {
	case "":
		return newCodecError(fmt.Sprintf("the Matroska codec %.80q", entry.CodecID))
	case codec.H264:
		if d.isAnnexB = len(entry.CodecPrivate) == 0; d.isAnnexB {
			break
		}
		record, err := avc.DecodeAVCDecConfRec(entry.CodecPrivate)
		headers.Data, headers.Damage = joinParameterSets(record), err
	case codec.AV1:
		record, _ := av1.DecodeAV1CodecConfRec(entry.CodecPrivate) // optional, because keyframes repeat it
		headers.Data = record.ConfigOBUs
	}
	return d.handle(headers)
}

func (d *matroskaDemuxer) handleBlock(block ebml.Block) error {
	if block.TrackNumber != d.trackNumber || d.trackNumber == 0 {
		return nil
	}
	segment := &d.document.Segment
	seconds := (float64(segment.Cluster.Timestamp) + float64(block.Timecode)) * float64(segment.Info.TimestampScale) / float64(time.Second)
	for _, sample := range block.Data {
		packet := Packet{Track: d.track, Data: sample, Seconds: seconds, HasTimestamp: true}
		if !d.isAnnexB {
			packet = convertSample(d.track, sample, seconds)
		}
		if err := d.handle(packet); err != nil {
			return err
		}
	}
	return nil
}
