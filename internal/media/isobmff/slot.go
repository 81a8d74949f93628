package isobmff

import (
	"bytes"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/protocol"
)

// Slot is the part of a file that holds one frame: a prefix, and the frame's data. The prefix has the silent
// packets that precede the frame and, in a file with fragments, the header of the frame's own fragment.
type Slot struct {
	Offset int64
	// Timestamp counts from the start of the file.
	Timestamp time.Duration
	// audioTicks is the decode time of the slot's first audio sample.
	audioTicks       int64
	PrefixSize, Size uint32
	// packetTicks is the duration of an audio frame, and offsetTicks the presentation offset of a video frame.
	packetTicks, silenceCount uint32
	offsetTicks               int32
	Kind                      protocol.FrameKind
	hasThirdLayer             bool
	// IsOmitted is true if the file lacks the frame's data, because it is an event or earlier audio covers its time.
	IsOmitted bool
}

// GetEnd returns the offset that follows the slot.
func (s *Slot) GetEnd() int64 {
	if s.IsOmitted {
		return s.Offset
	}
	return s.Offset + int64(s.PrefixSize) + int64(s.Size)
}

// Framing determines the prefixes of a file's slots.
type Framing struct {
	// audio is nil until the first epoch with sound.
	audio        *AudioFormat
	hasFragments bool
	// declaresAudio is true if the fragments have an audio track. Otherwise an audio frame is in a free box.
	declaresAudio bool
}

// getPrefixSizes returns the sizes of the two parts of a prefix.
func (f *Framing) getPrefixSizes(slot *Slot) (headerSize, silenceSize int64) {
	audioCount, videoCount := int64(slot.silenceCount), int64(1)
	if audioCount > 0 {
		silenceSize = audioCount * int64(len(f.audio.silence))
	}
	if slot.Kind == protocol.Audio {
		audioCount, videoCount = audioCount+1, 0
	}
	switch {
	case !f.hasFragments:
		return 0, silenceSize
	case !f.declaresAudio && videoCount == 0:
		return boxHeaderSize, silenceSize
	case !f.declaresAudio && audioCount > 0:
		return boxHeaderSize + fragmentBaseSize + getRunSize(slot.Timestamp.Microseconds(), 1), silenceSize
	}
	return fragmentBaseSize + getRunSize(slot.audioTicks, audioCount) + getRunSize(slot.Timestamp.Microseconds(), videoCount), silenceSize
}

// getSilenceOffset returns where the silent packets of slot are.
func (f *Framing) getSilenceOffset(slot *Slot) int64 {
	headerSize, _ := f.getPrefixSizes(slot)
	if f.hasFragments && !f.declaresAudio {
		headerSize = boxHeaderSize
	}
	return slot.Offset + headerSize
}

// EncodePrefix returns the PrefixSize bytes that precede the data of slot. duration is that of a video frame.
func (f *Framing) EncodePrefix(slot *Slot, sequenceNumber uint32, duration time.Duration) ([]byte, error) {
	var silence []byte
	audio := trackRun{trackID: audioTrackID, startTicks: slot.audioTicks}
	video := trackRun{trackID: videoTrackID, startTicks: slot.Timestamp.Microseconds()}
	if slot.silenceCount > 0 {
		silence = bytes.Repeat(f.audio.silence, int(slot.silenceCount))
	}
	if !f.hasFragments {
		return silence, nil
	}
	if slot.Kind.IsVideo() {
		video.addVideo(getFlags(slot.Kind, slot.hasThirdLayer), slot.Size, duration, time.Duration(slot.offsetTicks)*time.Microsecond)
	}
	if !f.declaresAudio {
		return encodeUndeclaredPrefix(slot, silence, sequenceNumber, video)
	}
	audio.addAudio(int64(slot.silenceCount), len(f.audio.silence), f.audio.silenceTicks)
	if slot.Kind == protocol.Audio {
		audio.addAudio(1, int(slot.Size), int64(slot.packetTicks))
	}
	header, err := encodeFragmentHeader(sequenceNumber, audio, video)
	return append(header, silence...), err
}

// encodeUndeclaredPrefix puts audio data into a free box, where only the index of the whole file finds it.
func encodeUndeclaredPrefix(slot *Slot, silence []byte, sequenceNumber uint32, video trackRun) ([]byte, error) {
	var prefix bytes.Buffer
	freeSize := len(silence)
	if slot.Kind == protocol.Audio {
		freeSize += int(slot.Size)
	}
	if freeSize > 0 {
		_ = mp4.EncodeHeaderWithSize("free", uint64(boxHeaderSize+freeSize), false, &prefix) // a buffer never fails
		prefix.Write(silence)
	}
	if slot.Kind == protocol.Audio {
		return prefix.Bytes(), nil
	}
	header, err := encodeFragmentHeader(sequenceNumber, video)
	return append(prefix.Bytes(), header...), err
}
