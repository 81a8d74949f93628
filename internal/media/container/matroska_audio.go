package container

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
)

// matroskaAudioTrack is the audio track that is published.
type matroskaAudioTrack struct {
	number uint64
	format *codec.AudioFormat
	// delaySeconds is the encoder's priming, which the timestamps of blocks include.
	delaySeconds   float64
	strippedPrefix []byte
}

// chooseMatroskaAudio returns nil if no track can be published.
func chooseMatroskaAudio(input stream, entries []matroskaTrack) *matroskaAudioTrack {
	var candidates []audioTrack
	var tracks []matroskaAudioTrack
	for _, entry := range entries {
		if entry.TrackType != matroskaAudioType {
			continue
		}
		candidate := newUnsupportedAudio(fmt.Sprintf("the Matroska codec %.80q", entry.CodecID))
		switch entry.CodecID {
		case "A_AAC":
			candidate = newAudioTrack(codec.ParseAACConfig(entry.CodecPrivate))
		case "A_OPUS":
			candidate = newAudioTrack(codec.ParseOpusHead(entry.CodecPrivate))
		}
		prefix, err := entry.getStrippedPrefix()
		candidate.err, candidate.isSecondary = cmp.Or(candidate.err, err), entry.isSecondary()
		candidates, tracks = append(candidates, candidate), append(tracks, matroskaAudioTrack{
			number: entry.TrackNumber, format: candidate.format, strippedPrefix: prefix,
			delaySeconds: float64(entry.CodecDelay) / float64(time.Second),
		})
	}
	if index := input.chooseAudioTrack(candidates); index >= 0 {
		return &tracks[index]
	}
	return nil
}

func (a *matroskaAudioTrack) convertSample(sample []byte, timestamp timeline.Input) Packet {
	timestamp.Seconds -= a.delaySeconds
	return Packet{Audio: a.format, Data: slices.Concat(a.strippedPrefix, sample), Input: timestamp}
}
