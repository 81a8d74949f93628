package isobmff

import (
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"
)

// trackIndex collects the sample tables of one track.
type trackIndex struct {
	sizes      []uint32
	durations  mp4.SttsBox
	totalTicks uint64
	// A chunk holds samples whose data is contiguous. dataEnd is the offset after the last one.
	chunkOffsets []uint64
	chunkLengths []uint32
	dataEnd      int64
}

// addData appends count contiguous samples of one size.
func (x *trackIndex) addData(count int64, size uint32, offset int64, startsChunk bool) {
	if count == 0 {
		return
	} else if startsChunk || offset != x.dataEnd || len(x.sizes) == 0 {
		x.chunkOffsets, x.chunkLengths = append(x.chunkOffsets, uint64(offset)), append(x.chunkLengths, 0)
	}
	x.chunkLengths[len(x.chunkLengths)-1] += uint32(count)
	x.sizes, x.dataEnd = append(x.sizes, slices.Repeat([]uint32{size}, int(count))...), offset+count*int64(size)
}

// addDurations gives the next count samples their duration.
func (x *trackIndex) addDurations(count int64, ticks uint32) {
	if last := len(x.durations.SampleCount) - 1; last >= 0 && x.durations.SampleTimeDelta[last] == ticks {
		x.durations.SampleCount[last] += uint32(count)
	} else if count > 0 {
		x.durations.SampleCount = append(x.durations.SampleCount, uint32(count))
		x.durations.SampleTimeDelta = append(x.durations.SampleTimeDelta, ticks)
	}
	x.totalTicks += uint64(count) * uint64(ticks)
}

// fillTrack replaces the empty sample tables of track. timingBoxes follow the durations.
func (x *trackIndex) fillTrack(track *mp4.TrakBox, timingBoxes ...mp4.Box) {
	chunks := &mp4.StscBox{}
	for index, length := range x.chunkLengths {
		_ = chunks.AddEntry(uint32(index+1), length, 1) // fails only unless the first chunk is 1
	}
	table := track.Mdia.Minf.Stbl
	sizes := &mp4.StszBox{SampleNumber: uint32(len(x.sizes)), SampleSize: x.sizes}
	boxes := slices.Concat(
		[]mp4.Box{table.Stsd, &x.durations}, timingBoxes, []mp4.Box{chunks, sizes, &mp4.Co64Box{ChunkOffset: x.chunkOffsets}})
	*table = mp4.StblBox{}
	for _, box := range boxes {
		table.AddChild(box)
	}
	track.Mdia.Mdhd.Version, track.Mdia.Mdhd.Duration = 1, x.totalTicks
	timescale := uint64(track.Mdia.Mdhd.Timescale)
	track.Tkhd.Version = 1
	track.Tkhd.Duration = x.totalTicks/timescale*ticksPerSecond + x.totalTicks%timescale*ticksPerSecond/timescale
}

// newOffsetTable returns the composition offsets of a track, in ticks.
func newOffsetTable(offsets []int32) *mp4.CttsBox {
	var counts []uint32
	var values []int32
	for index, offset := range offsets {
		if index == 0 || offset != offsets[index-1] {
			counts, values = append(counts, 0), append(values, offset)
		}
		counts[len(counts)-1]++
	}
	table := &mp4.CttsBox{}
	if slices.Min(offsets) < 0 {
		table.Version = 1
	}
	_ = table.AddSampleCountsAndOffset(counts, values) // fails only for slices of different lengths
	return table
}

// newRollGroup returns the boxes that give each of sampleCount audio samples a pre-roll. The Opus binding
// requires them, and without them Apple's players assume that AAC begins with 2,112 samples of priming.
func newRollGroup(distance int16, sampleCount int) []mp4.Box {
	const groupingType, entrySize = "roll", 2
	return []mp4.Box{
		&mp4.SgpdBox{
			Version: 1, GroupingType: groupingType, DefaultLength: entrySize,
			SampleGroupEntries: []mp4.SampleGroupEntry{&mp4.RollSampleGroupEntry{RollDistance: distance}},
		},
		&mp4.SbgpBox{GroupingType: groupingType, SampleCounts: []uint32{uint32(sampleCount)}, GroupDescriptionIndices: []uint32{1}},
	}
}
