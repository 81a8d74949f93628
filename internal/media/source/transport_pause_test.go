package source

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// writeLiveTransportStream writes each transport packet at the timestamp of the latest PES packet, and then closes output.
func writeLiveTransportStream(output io.WriteCloser, content []byte) {
	const packetSize, startFlag, timestampOffset = 188, 0x40, 9
	defer output.Close()
	startTime := time.Now()
	for packet := range slices.Chunk(content, packetSize) {
		payload := packet[4:]
		if packet[3]&0x20 != 0 { // an adaptation field
			payload = payload[1+payload[0]:]
		}
		if packet[1]&startFlag != 0 && bytes.HasPrefix(payload, []byte{0, 0, 1}) {
			field := payload[timestampOffset:]
			ticks := int(field[1])<<22 | int(field[2]>>1)<<15 | int(field[3])<<7 | int(field[4]>>1)
			time.Sleep(time.Duration(ticks)*time.Second/90_000 - time.Since(startTime))
		}
		if _, err := output.Write(packet); err != nil {
			return // the reader has failed, and reports that
		}
	}
}

// encodeTransportPause returns MPEG-TS with 200 pictures, and a pause of 4 s within a GOP.
func encodeTransportPause(t *testing.T) []byte {
	return mediatest.RunFFmpeg(t, nil, `-f lavfi -i testsrc2=s=32x32:r=25:d=12 -f lavfi -i sine=d=12 -vf select=not(between(n\,110\,209)) `+
		"-vsync passthrough -pix_fmt yuv420p -threads 1 -c:v libx264 -preset ultrafast -g 50 -c:a aac -f mpegts -")
}

// countMissingPictures publishes a result of encodeTransportPause from a live pipe.
func countMissingPictures(t *testing.T, content []byte) int {
	var publisher recordingPublisher
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go writeLiveTransportStream(writer, content)
		source := testenv.Must(openInput(t.Context(), "input", reader, InputOptions{OnWarning: func(message string) { t.Log(message) }}))(t)
		defer source.Close()
		testenv.RequireNoError(t, CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) {}))
	})
	return 200 - len(slices.DeleteFunc(publisher.frames, func(frame client.EncodedFrame) bool { return !frame.Kind.IsVideo() }))
}

func TestPauseInALiveTransportStreamCostsNoPicture(t *testing.T) {
	testenv.RequireEqual(t, "missing pictures", countMissingPictures(t, encodeTransportPause(t)), 0)
}
