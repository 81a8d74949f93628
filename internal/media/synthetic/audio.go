package synthetic

import (
	"encoding/hex"
	"time"

	"tuvalo.example/spectator/protocol"
)

// The audio track is mono Opus with one packet per AudioFrameDuration. Config.AudioKbps has these limits.
const (
	AudioFrameDuration = 20 * time.Millisecond
	MinAudioKbps       = 32
	MaxAudioKbps       = 320

	audioSampleRate = 48_000
	// audioPacketHeader is, by RFC 6716 section 3.2.5, a packet with one wideband CELT frame of 20 ms, and padding.
	audioPacketHeader = "\xbb\x41"
	// audioTagMarker starts the padding. To libopus it is an unknown extension that fills the rest.
	audioTagMarker = "\xf0tag"
	silentFrame    = "\xff\xfe"
)

// beepFrames hold 100 ms of a 440 Hz tone after silence, as libopus encodes it with
// ffmpeg -c:a libopus -application lowdelay -b:a 12k -vbr off.
var beepFrames = []string{
	"b53f8ea9d752a5553189e83c5d007e7628b46a05075f9eee43960cf96c",
	"b1a1a0e30b155e0ee0242ccd69c6214729d09dc9eb820d3256580035ae",
	"aca7b692224b9ef3698f5428e3a0bc6ab97c5df53bbb499723f0bc5bae",
	"b04e797a9e454843efd120a801c9c7d1b634ec5cc921ec62874b60d7ae",
	"ad660464ae74e3cc152f36bcd8141999992e0e40c9c7086586b7a075ae",
	"7ef1be9c84f848562f2bc5527abc9ae4613cdf99dedba08792a03bc5f5",
}

func (e *Encoder) getAudioConfig() protocol.AudioConfig {
	if e.config.AudioKbps == 0 {
		return protocol.AudioConfig{}
	}
	return protocol.AudioConfig{
		Codec: "opus", SampleRate: audioSampleRate, ChannelCount: 1, BitrateKbps: e.config.AudioKbps,
	}
}

func (e *Encoder) getNextAudioTime() time.Duration {
	return time.Duration(e.audioFrameCount) * AudioFrameDuration
}

func (e *Encoder) isAudioNext() bool {
	return e.config.AudioKbps > 0 && e.getNextAudioTime() < GetFrameTime(e.pictureCount)
}

// encodeAudio completes frame as a packet of constant size. The track beeps at each whole second.
func (e *Encoder) encodeAudio(frame *Frame) {
	const maxLengthByte = 255 // stands for 254 bytes of padding, and another length byte
	frame.Kind = protocol.Audio
	sound := append(make([]byte, 0, 32), silentFrame...)
	if index := int(frame.Elapsed % time.Second / AudioFrameDuration); index < len(beepFrames) {
		sound, _ = hex.AppendDecode(sound[:0], []byte(beepFrames[index])) // the constants are valid
	}
	size := e.config.AudioKbps * int(AudioFrameDuration.Milliseconds()) / 8
	payload := e.audioPayload[:0]
	payload = append(payload, audioPacketHeader...)
	paddingSize := size - len(payload) - len(sound) - 1
	for ; paddingSize >= maxLengthByte; paddingSize -= maxLengthByte {
		payload = append(payload, maxLengthByte)
	}
	payload = append(append(append(payload, byte(paddingSize)), sound...), audioTagMarker...)
	payload = appendTagFields(payload, &frame.Tag)
	// The sequence selects the rest, so that the sizes of pictures do not depend on the audio.
	pool := getPaddingPool()[frame.Sequence%(paddingPoolSize/2):]
	payload = append(payload, pool[:size-len(payload)]...)
	e.audioPayload, frame.Payload = payload, payload
	e.audioFrameCount++
}
