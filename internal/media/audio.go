package media

import (
	"bytes"
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/protocol"
)

// maxPendingAudioCount bounds the audio packets that wait for the video. It is about two minutes.
const maxPendingAudioCount = 5000

// InterleavingAdvice says how to fix an input whose tracks are stored far apart.
const InterleavingAdvice = "interleave its tracks (ffmpeg -i FILE -c copy -f matroska -), or pass --no-audio"

// handleAudio takes a packet, or the announcement of a format.
func (r *reader) handleAudio(packet *container.Packet) error {
	if r.FrameRate != 0 {
		r.warnOnce("the audio is not published, because --frame-rate replaces the timing of the video; " +
			"--no-audio confirms that")
		return nil
	}
	r.audioConfig = packet.Audio.AudioConfig
	if len(packet.Data) == 0 || packet.IsOmitted {
		return nil
	}
	if packet.Audio.IsOpus() || !codec.HasADTSHeader(packet.Data) {
		return r.addAudio(packet)
	}
	_, payloads, err := codec.ParseADTS(packet.Data) // some encoders leave these headers, which browsers do not decode
	if len(payloads) == 0 {
		r.warnOnce("audio packets are skipped, because " + err.Error())
	}
	for _, payload := range payloads {
		packet.Data = bytes.Clone(payload) // a queue counts its length, so it must not retain the whole message
		if err := r.addAudio(packet); err != nil {
			return err
		}
		packet.HasTimestamp = false
	}
	return nil
}

// addAudio takes one raw packet.
func (r *reader) addAudio(packet *container.Packet) error {
	duration, err := packet.Audio.MeasurePacket(packet.Data)
	switch {
	case err != nil:
		r.warnOnce("audio packets are skipped, because " + err.Error())
		return nil
	case len(r.pendingAudio) >= maxPendingAudioCount:
		r.warnOnce("audio is skipped, because it is stored minutes before its video; " + InterleavingAdvice)
		return nil
	}
	frame := Frame{Kind: protocol.Audio, Payload: packet.Data, Config: protocol.StreamConfig{Audio: r.audioConfig}}
	r.pendingAudio, r.audioDuration = append(r.pendingAudio, frame), r.audioDuration+convertSeconds(duration)
	r.timeline.AddAudio(packet.Input, r.totalWait.Seconds(), duration)
	return r.emitPictures(false) // the packet may have confirmed a pause
}

// emitAudio passes on the packets whose timestamps are known, or all of them if isEnd is true.
func (r *reader) emitAudio(isEnd bool) error {
	const maxPriming = 500 * time.Millisecond // with the distance between the starts of an encoder's tracks
	for r.gops.keyframeCount > 0 {
		output, isReady := r.timeline.MapAudio(isEnd || len(r.pendingAudio) >= maxPendingAudioCount)
		if !isReady {
			break
		}
		frame := r.pendingAudio[0]
		r.pendingAudio[0] = Frame{}
		r.pendingAudio, frame.Timestamp = r.pendingAudio[1:], convertSeconds(output.Seconds)-r.gops.firstTimestamp
		if output.IsReplaced {
			r.OnWarning(fmt.Sprintf("at %.3fs: replaced a step of the audio's timestamps that the video's lack",
				frame.Timestamp.Seconds()))
		}
		switch {
		case output.IsDropped:
			r.warnOnce("audio packets that overlap earlier ones are skipped, so that sound and picture stay together")
		case frame.Timestamp < -maxPriming:
			r.warnOnce("the audio before the first keyframe is skipped")
		case frame.Timestamp >= 0:
			if err := r.OnFrame(frame); err != nil {
				r.hasFailed = true
				return err
			}
		}
	}
	return nil
}
