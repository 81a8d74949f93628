package protocol

import (
	"encoding/base64"
	"regexp"
	"time"
)

// Track names one of an epoch's media tracks.
type Track string

// Tracks. Every epoch has video.
const (
	TrackVideo  Track = "video"
	TrackAudio  Track = "audio"
	TrackEvents Track = "events"
)

// ListTracks returns what a client declares to get the optional tracks, or nil for video alone.
func ListTracks(hasAudio, hasEvents bool) []Track {
	tracks := []Track{TrackVideo}
	if hasAudio {
		tracks = append(tracks, TrackAudio)
	}
	if hasEvents {
		tracks = append(tracks, TrackEvents)
	}
	if len(tracks) == 1 {
		return nil
	}
	return tracks
}

const (
	// MaxAudioFrameSize is the largest audio packet in bytes. It always fits one chunk.
	MaxAudioFrameSize = 8192
	// MaxAudioBitrateKbps is the highest configured bitrate of an audio track.
	MaxAudioBitrateKbps = 1536
	// MaxAudioFrameRate is the highest sustained rate of audio packets, per second.
	MaxAudioFrameRate = 110
	// MaxTrackSkew is the most by which a frame's Timestamp is below that of an earlier frame of its epoch.
	MaxTrackSkew = 2 * time.Second
	// MaxPresentationOffset bounds the magnitude of FrameHeader.PresentationOffset.
	MaxPresentationOffset = (1<<31 - 1) * time.Microsecond
	// MaxReorderDepth is the highest StreamConfig.ReorderDepth.
	MaxReorderDepth = 16

	minSampleRate      = 8000
	maxSampleRate      = 96_000
	maxChannelCount    = 8
	maxDescriptionSize = 256
)

// AudioConfig describes an epoch's audio track. The zero AudioConfig means that there is none.
type AudioConfig struct {
	// Codec is a WebCodecs codec string: "opus", or "mp4a.40.N" for raw AAC of object type N.
	Codec        string `json:"codec"`
	SampleRate   int    `json:"sample_rate"`
	ChannelCount int    `json:"channel_count"`
	// Description is the AudioSpecificConfig of AAC, or the OpusHead of Opus. Opus with at most
	// two channels may omit it.
	Description Bytes `json:"description,omitempty"`
	// BitrateKbps is the configured bitrate, or 0 if unknown. StreamConfig.BitrateKbps does not include it.
	BitrateKbps int `json:"bitrate_kbps,omitempty"`
}

// Bytes is binary data that is comparable, and base64 in JSON.
type Bytes string

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(b)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	*b = Bytes(data)
	return err
}

var audioCodecPattern = regexp.MustCompile(`^(opus|mp4a\.40\.[0-9]{1,2})$`)

// IsOpus reports whether the codec is Opus. Any other valid codec is AAC.
func (c *AudioConfig) IsOpus() bool { return c.Codec == "opus" }

// Validate returns an *Error unless c can describe a track.
func (c *AudioConfig) Validate() error {
	switch {
	case !audioCodecPattern.MatchString(c.Codec):
		return Errorf(CodeBadRequest, "audio codec %.80q must be \"opus\" or \"mp4a.40.N\"", c.Codec)
	case c.SampleRate < minSampleRate || c.SampleRate > maxSampleRate:
		return Errorf(CodeBadRequest, "audio sample_rate %d must be between %d and %d",
			c.SampleRate, minSampleRate, maxSampleRate)
	case c.ChannelCount < 1 || c.ChannelCount > maxChannelCount:
		return Errorf(CodeBadRequest, "audio channel_count %d must be between 1 and %d", c.ChannelCount, maxChannelCount)
	case c.BitrateKbps < 0 || c.BitrateKbps > MaxAudioBitrateKbps:
		return Errorf(CodeBadRequest, "audio bitrate_kbps %d must be between 0 and %d",
			c.BitrateKbps, MaxAudioBitrateKbps)
	case len(c.Description) > maxDescriptionSize:
		return Errorf(CodeBadRequest, "audio description has %d bytes; the limit is %d",
			len(c.Description), maxDescriptionSize)
	case c.Description == "" && (!c.IsOpus() || c.ChannelCount > 2):
		return Errorf(CodeBadRequest, "audio codec %s with channel_count %d requires a description",
			c.Codec, c.ChannelCount)
	}
	return nil
}

// AudioCursor is a subscriber's position in the audio track.
type AudioCursor struct {
	// FrameID is the last audio frame received, or zero.
	FrameID
	Timestamp Microseconds `json:"timestamp_us"`
}
