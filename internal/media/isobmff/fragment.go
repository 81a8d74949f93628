package isobmff

import (
	"bytes"
	"errors"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/protocol"
)

const trackID = 1

// flagsByKind lets a reader restore each frame's kind. In these fields 1 is yes and 2 is no.
var flagsByKind = [...]uint32{
	protocol.Keyframe: mp4.SampleFlags{SampleDependsOn: 2}.Encode(),
	protocol.T0:       mp4.SampleFlags{SampleDependsOn: 1, SampleIsNonSync: true}.Encode(),
	protocol.T1:       mp4.SampleFlags{SampleDependsOn: 1, SampleIsDependedOn: 2, SampleIsNonSync: true}.Encode(),
}

func createInitialization(config protocol.StreamConfig, keyframe []byte) (*mp4.InitSegment, error) {
	initialization := mp4.CreateEmptyInit()
	return initialization, describeTrack(initialization.AddEmptyTrack(ticksPerSecond, "video", "und"), config, keyframe)
}

// EncodeInitialization returns the initialization segment for the fragments from keyframe on.
func EncodeInitialization(config protocol.StreamConfig, keyframe []byte) ([]byte, error) {
	initialization, err := createInitialization(config, keyframe)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = initialization.Encode(&encoded)
	return encoded.Bytes(), err
}

// GetFragmentHeaderSize returns the size of the result of EncodeFragmentHeader for samples that begin at start.
func GetFragmentHeaderSize(start time.Duration, sampleCount int) int {
	const otherBoxesSize, sampleEntrySize = 76, 16
	return otherBoxesSize + int(mp4.CreateTfdt(uint64(start.Microseconds())).Size()) + sampleCount*sampleEntrySize
}

// EncodeFragmentHeader returns what precedes the data of samples in a fragment that lasts until end.
// Its decode times are the timestamps, and its sequence number is that of its first frame.
func EncodeFragmentHeader(firstSequence uint32, samples []Sample, end time.Duration) ([]byte, error) {
	fragment, err := mp4.CreateFragment(firstSequence, trackID)
	if err != nil {
		return nil, err
	}
	for index, sample := range samples {
		entry := mp4.Sample{
			Flags: flagsByKind[min(sample.Kind, protocol.T1)],
			Dur:   getDurationTicks(samples, index, end),
			Size:  sample.Size,
		}
		fragment.AddSample(entry, uint64(sample.Timestamp.Microseconds()))
	}
	fragment.SetTrunDataOffsets()
	var encoded bytes.Buffer
	err = errors.Join(fragment.Moof.Encode(&encoded), mp4.EncodeHeader(fragment.Mdat, &encoded))
	return encoded.Bytes(), err
}
