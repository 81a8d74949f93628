package isobmff

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/protocol"
)

const (
	videoTrackID = 1
	audioTrackID = 2

	boxHeaderSize = 8
	// fragmentBaseSize is that of a fragment's moof, mfhd and mdat boxes without their runs.
	fragmentBaseSize = 32
	// maxSampleDuration is the longest that players do not read as negative, about 35 minutes.
	maxSampleDuration = math.MaxInt32 * time.Microsecond
)

// getFlags lets a reader restore a picture's kind. In these fields 1 is yes and 2 is no.
func getFlags(kind protocol.FrameKind, hasThirdLayer bool) uint32 {
	flags := mp4.SampleFlags{SampleDependsOn: 1, SampleIsNonSync: true}
	switch {
	case kind == protocol.Keyframe:
		flags = mp4.SampleFlags{SampleDependsOn: 2}
	case kind == protocol.T1 && hasThirdLayer:
		flags.SampleIsDependedOn = 1
	case !kind.IsBase():
		flags.SampleIsDependedOn = 2
	}
	return flags.Encode()
}

// createInitialization returns the tracks without samples. audio may be nil.
func createInitialization(
	config protocol.StreamConfig, keyframe []byte, frameRate float64, audio *AudioFormat,
) (*mp4.InitSegment, error) {
	initialization := mp4.CreateEmptyInit()
	err := describeTrack(initialization.AddEmptyTrack(ticksPerSecond, "video", "und"), config, keyframe, frameRate)
	if audio != nil {
		audio.describeTrack(initialization.AddEmptyTrack(uint32(audio.timescale), "audio", "und"))
	}
	return initialization, err
}

// trackRun holds the consecutive samples of one track in a fragment.
type trackRun struct {
	trackID    uint32
	startTicks int64
	entries    []mp4.Sample
	// isKeptIfEmpty is for Shaka Player, which takes a segment's first decode time for that of its video.
	isKeptIfEmpty bool
}

func (r *trackRun) addVideo(flags, size uint32, duration, presentationOffset time.Duration) {
	r.entries = append(r.entries, mp4.Sample{
		Flags: flags, Size: size, Dur: convertDuration(duration),
		CompositionTimeOffset: int32(presentationOffset.Microseconds()),
	})
}

// addAudio appends count packets of one size and duration.
func (r *trackRun) addAudio(count int64, size int, ticks int64) {
	for range count {
		r.entries = append(r.entries, mp4.Sample{Flags: getFlags(protocol.Keyframe, false), Size: uint32(size), Dur: uint32(ticks)})
	}
}

// convertDuration returns the ticks of a video sample.
func convertDuration(duration time.Duration) uint32 {
	return uint32(min(max(duration, 0), maxSampleDuration).Microseconds())
}

// getRunSize returns what a trackRun adds to a fragment's header.
func getRunSize(startTicks, sampleCount int64) int64 {
	const otherBoxesSize, sampleEntrySize = 44, 16
	if sampleCount == 0 {
		return 0
	}
	return otherBoxesSize + int64(mp4.CreateTfdt(uint64(startTicks)).Size()) + sampleCount*sampleEntrySize
}

// GetFragmentHeaderSize returns the size of the header of a fragment with one track, whose samples begin at start.
func GetFragmentHeaderSize(start time.Duration, sampleCount int) int {
	return fragmentBaseSize + int(getRunSize(start.Microseconds(), int64(sampleCount)))
}

// encodeFragmentHeader returns what precedes the data of runs, which follows in their order. Only the first
// run may be kept if it is empty.
func encodeFragmentHeader(sequenceNumber uint32, runs ...trackRun) ([]byte, error) {
	var trackIDs []uint32
	for _, run := range runs {
		if len(run.entries) > 0 || run.isKeptIfEmpty {
			trackIDs = append(trackIDs, run.trackID)
		}
	}
	fragment, err := mp4.CreateMultiTrackFragment(sequenceNumber, trackIDs)
	if err == nil && runs[0].isKeptIfEmpty && len(runs[0].entries) == 0 {
		fragment.Moof.Traf.Tfdt.SetBaseMediaDecodeTime(uint64(runs[0].startTicks))
		err = fragment.Moof.Traf.AddChild(mp4.CreateTrun(1))
	}
	for _, run := range runs {
		for index := 0; index < len(run.entries) && err == nil; index++ {
			err = fragment.AddSampleToTrack(run.entries[index], run.trackID, uint64(run.startTicks))
		}
	}
	if err != nil {
		return nil, err
	}
	fragment.SetTrunDataOffsets()
	var encoded bytes.Buffer
	err = errors.Join(fragment.Moof.Encode(&encoded), mp4.EncodeHeader(fragment.Mdat, &encoded))
	return encoded.Bytes(), err
}
