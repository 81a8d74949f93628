package isobmff

import (
	"fmt"
	"hash/crc32"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/Eyevinn/mp4ff/vp8"
	"github.com/Eyevinn/mp4ff/vp9"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

const (
	// minDeclaredFrameRate is the lowest rate for which a level is declared.
	minDeclaredFrameRate = 30
	// unknownFrameRate is declared for frames that do not exist yet.
	unknownFrameRate = 120
	// MaxFormatCount bounds the keyframes that are read in order to describe one recording.
	MaxFormatCount = 32

	av1Brand = "av01"
)

// hashFormat returns the Sample.FormatHash of a keyframe. It runs when a frame is saved, so it parses little.
func hashFormat(name codec.Name, keyframe []byte) uint32 {
	var headers []byte
	switch name {
	case codec.H264:
		for unit := range splitUnits(name, keyframe) {
			if nal.IsSlice(unit) {
				break
			} else if len(unit) > 0 && (nal.GetType(unit) == nal.TypeSPS || nal.GetType(unit) == nal.TypePPS) {
				headers = append(headers, unit...)
			}
		}
	case codec.VP8:
		if header, err := vp8.ParseFrameHeader(keyframe); err == nil {
			headers = fmt.Appendln(nil, header.Width, header.Height)
		}
	case codec.VP9:
		if header, err := vp9.ParseFrameHeader(keyframe); err == nil {
			headers = fmt.Appendln(nil, header.Width, header.Height, header.Profile, header.BitDepth)
		}
	case codec.AV1:
		unit, _ := findAV1SequenceHeader(keyframe) // all invalid keyframes have one hash
		headers = unit.Payload
	}
	return crc32.ChecksumIEEE(headers) | 1
}

// FrameRateMeter finds the highest frame rate of any second of video. The zero value is ready to use.
type FrameRateMeter struct {
	// The current window has frameCount frames from start to last.
	start, last time.Duration
	frameCount  int
	peak        float64
}

// AddSample takes the samples of all tracks, in order.
func (m *FrameRateMeter) AddSample(sample *Sample) {
	if !sample.Kind.IsVideo() {
		return
	}
	if m.frameCount == 0 {
		m.start = sample.Timestamp
	}
	m.frameCount, m.last = m.frameCount+1, sample.Timestamp
	if m.last-m.start >= time.Second {
		m.peak, m.start, m.frameCount = max(m.peak, m.getWindowRate()), m.last, 1
	}
}

func (m *FrameRateMeter) getWindowRate() float64 {
	return float64(m.frameCount-1) / max(m.last-m.start, time.Second/2).Seconds()
}

// GetPeak returns frames per second, and at least minDeclaredFrameRate.
func (m *FrameRateMeter) GetPeak() float64 {
	return max(m.peak, m.getWindowRate(), minDeclaredFrameRate)
}

// Format describes the video from one keyframe to the next, as an initialization segment declares it.
type Format struct {
	// Codec has the syntax of RFC 6381.
	Codec  string `json:"codec"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
}

// DescribeFormat returns the format of a keyframe's payload, which need not be that of its epoch's config.
func DescribeFormat(config protocol.StreamConfig, keyframe []byte, frameRate float64) (Format, error) {
	entry, err := createVisualEntry(config, keyframe, frameRate)
	if err != nil {
		return Format{}, err
	}
	format := Format{Width: int(entry.Width), Height: int(entry.Height)}
	switch {
	case entry.AvcC != nil:
		format.Codec = fmt.Sprintf("%s.%02x%02x%02x",
			entry.Type(), entry.AvcC.AVCProfileIndication, entry.AvcC.ProfileCompatibility, entry.AvcC.AVCLevelIndication)
	case entry.VppC != nil:
		const lowestLevel = 10 // VP8 has no levels
		format.Codec = fmt.Sprintf("%s.%02d.%02d.%02d",
			entry.Type(), entry.VppC.Profile, max(entry.VppC.Level, lowestLevel), entry.VppC.BitDepth)
	default:
		format.Codec = fmt.Sprintf("%s.%d.%02d%c.%02d", entry.Type(), entry.Av1C.SeqProfile, entry.Av1C.SeqLevelIdx0,
			"MH"[entry.Av1C.SeqTier0], 8+2*entry.Av1C.HighBitdepth+2*entry.Av1C.TwelveBit)
	}
	return format, nil
}

func createVisualEntry(config protocol.StreamConfig, keyframe []byte, frameRate float64) (*mp4.VisualSampleEntryBox, error) {
	track := mp4.CreateEmptyTrak(videoTrackID, ticksPerSecond, "video", "und")
	if err := describeTrack(track, config, keyframe, frameRate); err != nil {
		return nil, err
	}
	return getVisualEntry(track), nil
}

// widenEntry makes entry declare at least the size, profile and level of other, which has the same codec. It may modify other.
func widenEntry(entry, other *mp4.VisualSampleEntryBox) {
	entry.Width, entry.Height = max(entry.Width, other.Width), max(entry.Height, other.Height)
	switch {
	case entry.AvcC != nil && other.AvcC != nil:
		if other.AvcC.AVCProfileIndication > entry.AvcC.AVCProfileIndication {
			entry.AvcC.DecConfRec, other.AvcC.DecConfRec = other.AvcC.DecConfRec, entry.AvcC.DecConfRec
		}
		entry.AvcC.ProfileCompatibility &= other.AvcC.ProfileCompatibility
		entry.AvcC.AVCLevelIndication = max(entry.AvcC.AVCLevelIndication, other.AvcC.AVCLevelIndication)
	case entry.VppC != nil && other.VppC != nil:
		entry.VppC.Profile = max(entry.VppC.Profile, other.VppC.Profile)
		entry.VppC.Level = max(entry.VppC.Level, other.VppC.Level)
		entry.VppC.BitDepth = max(entry.VppC.BitDepth, other.VppC.BitDepth)
	case entry.Av1C != nil && other.Av1C != nil:
		entry.Av1C.SeqLevelIdx0 = max(entry.Av1C.SeqLevelIdx0, other.Av1C.SeqLevelIdx0)
	}
}

// newFileType returns an ftyp box whose first brand is the major one. The AV1 binding requires its own
// brand, which replaces the last one, so that the codec does not change the size of the box.
func newFileType(name codec.Name, brands ...string) *mp4.FtypBox {
	if name == codec.AV1 {
		brands[len(brands)-1] = av1Brand
	}
	return mp4.NewFtyp(brands[0], 0, brands)
}
