package container

import (
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/media/codec"
)

// audioTrack is a candidate for chooseAudioTrack.
type audioTrack struct {
	// format is nil if err is not, or if the packets declare their format.
	format *codec.AudioFormat
	// err says why the track cannot be published.
	err error
	// isSecondary marks a track that is disabled or not a default.
	isSecondary bool
}

func newAudioTrack(format *codec.AudioFormat, err error) audioTrack {
	return audioTrack{format: format, err: err}
}

// newUnsupportedAudio takes the codec's name in the container's terms.
func newUnsupportedAudio(description string) audioTrack {
	return audioTrack{err: fmt.Errorf("it has %s", description)}
}

// chooseAudioTrack returns the index of the first track that can be published, preferably one that a player
// would play, or -1. It warns of the others.
func (s stream) chooseAudioTrack(tracks []audioTrack) int {
	if s.OmitsAudio || len(tracks) == 0 {
		return -1
	}
	index := slices.IndexFunc(tracks, func(track audioTrack) bool { return track.err == nil && !track.isSecondary })
	if index < 0 {
		index = slices.IndexFunc(tracks, func(track audioTrack) bool { return track.err == nil })
	}
	if index < 0 {
		s.warnOfUnusableAudio(tracks[0].err)
	} else if len(tracks) > 1 {
		s.warnOfOtherAudioTracks(index)
	}
	return index
}

func (s stream) warnOfUnusableAudio(reason error) {
	if !s.OmitsAudio {
		s.OnWarning(fmt.Sprintf("the input's audio track is not published: %v; "+
			"encode AAC or Opus (ffmpeg -c:v copy -c:a aac -ac 2), or pass --no-audio", reason))
	}
}

func (s stream) warnOfOtherAudioTracks(publishedIndex int) {
	s.OnWarning(fmt.Sprintf("the input has several audio tracks, and only track %d, counted from 0, is published; "+
		"to publish track N, extract it (ffmpeg -i FILE -map 0:v -map 0:a:N -c copy -f matroska -)", publishedIndex))
}
