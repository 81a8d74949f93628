package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/Eyevinn/mp4ff/mp4"
)

// mp4Track is a published track, and the position of its next sample.
type mp4Track struct {
	box *mp4.TrakBox
	// headers is the packet that precedes the samples.
	headers Packet
	edits   []mp4Edit   // from the current one
	runs    []sampleRun // indexed and not yet read; none is empty
	ticks   uint64      // the decoding time after the last indexed sample
}

// sampleRun holds samples that are adjacent in the file.
type sampleRun struct {
	offset, ticks uint64
	samples       []mp4.Sample
}

// indexMovie lists the edits and the samples that movie has for the track, whose file begins at fileStart.
func (t *mp4Track) indexMovie(movie *mp4.MoovBox, fileStart uint64) (err error) {
	if t.edits, err = listMP4Edits(movie, t.box); err != nil {
		return err
	}
	table := t.box.Mdia.Minf.Stbl
	sampleCount := table.Stsz.GetNrSamples()
	if sampleCount == 0 {
		return nil
	} else if sampleCount > maxSampleCount {
		return fmt.Errorf("the MP4 has %d frames; the limit is %d", sampleCount, maxSampleCount)
	}
	offsets, offsetErr := make([]int32, sampleCount), error(nil)
	if table.Ctts != nil {
		offsets, offsetErr = table.Ctts.CompositionTimeOffsets(sampleCount)
	}
	durations, durationErr := table.Stts.SampleDurations(sampleCount)
	chunks, chunkErr := t.box.GetRangesForSampleInterval(1, sampleCount)
	if err := errors.Join(offsetErr, durationErr, chunkErr); err != nil {
		return fmt.Errorf("the MP4 index is corrupt: %w", err)
	}
	index := 0
	for _, chunk := range chunks {
		var samples []mp4.Sample
		for size := uint64(0); size < chunk.Size && index < len(durations); index++ {
			samples = append(samples, mp4.Sample{
				Dur: durations[index], Size: table.Stsz.GetSampleSize(index + 1), CompositionTimeOffset: offsets[index],
			})
			size += uint64(samples[len(samples)-1].Size)
		}
		t.addRun(fileStart+chunk.Offset, samples)
	}
	return nil
}

func (t *mp4Track) addRun(offset uint64, samples []mp4.Sample) {
	if len(samples) > 0 {
		t.runs = append(t.runs, sampleRun{offset: offset, ticks: t.ticks, samples: samples})
	}
	for _, sample := range samples {
		t.ticks += uint64(sample.Dur)
	}
}

// getNextOffset returns the position of the next sample, or math.MaxInt64 if there is none. t may be nil.
func (t *mp4Track) getNextOffset() uint64 {
	if !t.hasSamples() {
		return math.MaxInt64
	}
	return t.runs[0].offset
}

func (t *mp4Track) hasSamples() bool { return t != nil && len(t.runs) > 0 }

// applyEdits returns the presentation time of the next sample.
func (t *mp4Track) applyEdits() (seconds float64, isOmitted bool) {
	ticks := int64(t.runs[0].ticks) + int64(t.runs[0].samples[0].CompositionTimeOffset)
	for len(t.edits) > 1 && ticks >= t.edits[1].startTicks {
		t.edits = t.edits[1:]
	}
	edit := t.edits[0]
	return edit.seconds + float64(ticks-edit.startTicks)/float64(t.box.Mdia.Mdhd.Timescale),
		ticks < edit.startTicks || ticks >= edit.endTicks
}

// isAudioNext follows the order of the input, unless that lets one track of a file get far ahead.
func (d *mp4Demuxer) isAudioNext() bool {
	const maxSkewSeconds = 1
	if !d.audio.hasSamples() || !d.video.hasSamples() {
		return d.audio.hasSamples()
	}
	audioSeconds, _ := d.audio.applyEdits()
	videoSeconds, _ := d.video.applyEdits()
	if d.input.isFile && math.Abs(audioSeconds-videoSeconds) > maxSkewSeconds {
		return audioSeconds < videoSeconds
	}
	return d.audio.getNextOffset() < d.video.getNextOffset()
}

func (d *mp4Demuxer) readSample(track *mp4Track) (packet Packet, err error) {
	run, sample := &track.runs[0], track.runs[0].samples[0]
	if err := d.seek(run.offset); err != nil {
		return Packet{}, err
	}
	data, err := readFrameData(d, sample.Size)
	if err != nil {
		return Packet{}, err
	}
	seconds, isOmitted := track.applyEdits()
	packet = convertSample(track.headers.Track, data, newTimestamp(seconds, d.timeBase))
	packet.Audio, packet.IsOmitted, d.samplesEnd = track.headers.Audio, isOmitted, max(d.samplesEnd, d.offset)
	if *run = (sampleRun{d.offset, run.ticks + uint64(sample.Dur), run.samples[1:]}); len(run.samples) == 0 {
		track.runs = track.runs[1:]
	}
	return packet, nil
}

// readSamples holds each video packet back until the next is read, because damage to the end of a frame
// shows only there. That delays no live frame: a muxer has all the samples when it writes their index.
func (d *mp4Demuxer) readSamples() error {
	var previous Packet
	var audioErr error
	for d.video.hasSamples() || d.audio.hasSamples() {
		isAudio, track := d.isAudioNext(), d.video
		if isAudio {
			track = d.audio
		}
		packet, err := d.readSample(track)
		switch {
		case isAudio && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
			audioErr, d.audio.runs = err, nil // the file may have more video
			continue
		case isAudio && err != nil:
			d.input.warnOfUnusableAudio(errors.New("its index is corrupt"))
			d.audio.runs = nil
			continue
		case err != nil:
			return cmp.Or(d.handle(previous), err)
		case !isAudio:
			if previous.Data != nil {
				previous.Damage = cmp.Or(previous.Damage, packet.Damage)
			}
			packet, previous = previous, packet
		}
		if err := d.handle(packet); err != nil {
			return err
		}
	}
	return cmp.Or(d.handle(previous), audioErr)
}
