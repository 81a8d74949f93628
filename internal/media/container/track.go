package container

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const cropWarning = "the container crops the video, and viewers see all of it; " + reencodeAdvice + " with -vf crop"

// Track is what a container says about its video.
type Track struct {
	// Codec is empty if the track cannot be published.
	Codec   codec.Name
	Color   codec.Color
	Display protocol.Display
}

// videoTrack is a candidate for chooseTrack.
type videoTrack struct {
	codec codec.Name
	// description names the codec in the container's terms.
	description string
	// isSecondary marks a track that is disabled or not a default, and isStill one with at most one frame.
	isSecondary, isStill bool
}

func (t videoTrack) isPlayable() bool { return t.codec != "" && !t.isStill }

// chooseTrack returns the index of the first track that can be published, and among
// those prefers the ones that a player would show.
func (s stream) chooseTrack(tracks []videoTrack) (int, error) {
	if len(tracks) == 0 {
		return 0, fmt.Errorf("%w: the input has no video track", codec.ErrUnsupported)
	}
	for _, isAcceptable := range []func(videoTrack) bool{
		func(track videoTrack) bool { return track.isPlayable() && !track.isSecondary },
		videoTrack.isPlayable,
		func(track videoTrack) bool { return track.codec != "" },
	} {
		if index := slices.IndexFunc(tracks, isAcceptable); index >= 0 {
			if len(tracks) > 1 {
				s.warnOfOtherTracks(index)
			}
			return index, nil
		}
	}
	return 0, newCodecError(tracks[0].description)
}

func (s stream) warnOfOtherTracks(publishedIndex int) {
	s.OnWarning(fmt.Sprintf("the input has several video tracks, and only track %d, counted from 0, is published; "+
		"to publish track N, extract it (ffmpeg -i FILE -map 0:v:N -map '0:a?' -c copy -f matroska -)", publishedIndex))
}

// warnOfIgnoredTrack reports a track that is neither video nor audio.
func (s stream) warnOfIgnoredTrack(isSubtitle bool) {
	if isSubtitle {
		s.OnWarning("the input's subtitle track is not published")
	} else {
		s.OnWarning("the input's data track is not published")
	}
}

// newPixelAspect returns width:height in lowest terms, approximated if those exceed
// 16 bits. It is zero if no such ratio exists.
func newPixelAspect(width, height uint64) [2]uint16 {
	if width == 0 || height == 0 {
		return [2]uint16{}
	}
	ratio := new(big.Rat).SetFrac(new(big.Int).SetUint64(width), new(big.Int).SetUint64(height))
	width, height = ratio.Num().Uint64(), ratio.Denom().Uint64()
	if excess := max(width, height) / (math.MaxUint16 + 1); excess > 0 {
		return newPixelAspect(width/(excess+1), height/(excess+1))
	}
	return [2]uint16{uint16(width), uint16(height)}
}

// findOrientation returns the rotation and mirroring whose protocol.Display.GetMatrix is matrix.
// It warns of any other transformation.
func (s stream) findOrientation(matrix [4]float64) protocol.Display {
	const tolerance = 0.02 // about one degree
	isClose := func(actual float64, expected int) bool { return math.Abs(actual-float64(expected)) < tolerance }
	for index := range 8 {
		display := protocol.Display{Rotation: 90 * (index % 4), Mirrored: index >= 4}
		expected := display.GetMatrix()
		if slices.EqualFunc(matrix[:], expected[:], isClose) {
			return display
		}
	}
	s.OnWarning("the container's rotation is not a multiple of 90 degrees, and viewers see the video as stored; " +
		reencodeAdvice)
	return protocol.Display{}
}
