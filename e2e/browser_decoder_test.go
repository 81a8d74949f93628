package e2e

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startSteppedMatch returns a match without frames, whose player runs preloadPath in its worker.
func startSteppedMatch(t *testing.T, config protocol.StreamConfig, preloadPath string) (*browserMatch, *client.Publisher) {
	m := &browserMatch{browserTab: startBrowser(t), cluster: testcluster.Start(t, localcluster.Spec{Archives: 3})}
	m.coordinatorURL = m.cluster.CoordinatorURLs()[0]
	publisher := testenv.Must(m.cluster.Client.Publish(testcluster.NewContext(t), "final", client.PublishOptions{Config: config}))(t)
	t.Cleanup(publisher.Close)
	m.openGame(m.coordinatorURL, http.NewServeMux())
	m.runScript("preloadInWorkers(%q); await embedPlayer(%q, {match: 'final'})", preloadPath, m.coordinatorURL)
	m.findCurrentRelay()
	return m, publisher
}

func TestBrowserWithDecoderThatHoldsFourFrames(t *testing.T) {
	runInParallel(t, browserCoreCount)
	config := synthetic.DefaultConfig("final")
	config.BitrateKbps, config.KeyframeInterval = smallMatchKbps, 400*time.Millisecond
	encoder := testenv.Must(synthetic.NewEncoder(config))(t)
	m, publisher := startSteppedMatch(t, encoder.StreamConfig(), "/holding-decoder.js")
	m.renderer = encoder

	// Keyframes only, then the base layer. Each frame must be drawn although no other follows it.
	frameCount := 0
	for index := range 36 {
		frame := encoder.Encode(0)
		if frame.Kind == protocol.Keyframe || index > 24 && frame.Kind == protocol.T0 {
			encoded := client.EncodedFrame{Kind: frame.Kind, Timestamp: synthetic.GetFrameTime(index), Payload: frame.Payload}
			m.recordTag(&protocol.Frame{FrameHeader: testenv.Must(publisher.WriteFrame(encoded))(t), Payload: frame.Payload})
			frameCount++
			m.waitUntil("records.length === %d", frameCount)
		}
	}
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	for _, picture := range m.takePictures() {
		m.requireExactPixels(picture)
	}

	m.runScript("player.pause(); player.toggleAttribute('replay')")
	m.waitUntil("records.length === 1 && player.currentTime === 0")
	m.runScript("player.seek(0.3)")
	m.waitUntil("records.length === 2 && player.currentTime === 0.4")
	m.runScript("player.play()")
	m.waitUntil("player.state === 'ended' && records.length === %d", frameCount)
	for _, picture := range m.takePictures() {
		m.requireExactPixels(picture)
	}
}

// encodeWithoutVUI returns base frame number index of a gray 16x16 H.264 stream. Its picture
// order counts skip those of the T1 frames, and its SPS does not rule out reordering.
func encodeWithoutVUI(index int) client.EncodedFrame {
	var w nal.Writer
	writeCodes := func(values ...int) {
		for _, value := range values {
			w.WriteUnsigned(value)
		}
	}
	frame := client.EncodedFrame{Kind: protocol.T0, Timestamp: synthetic.GetFrameTime(2 * index)}
	if index > 0 {
		writeCodes(0, 5, 0)               // first macroblock, P slice, PPS
		w.WriteBits(index<<8|4*index, 16) // frame_num, pic_order_cnt_lsb
		w.WriteBits(0, 3)                 // default reference list and marking
		writeCodes(0, 1)                  // slice_qp_delta, mb_skip_run
		frame.Payload = w.AppendUnit(nil, 2, nal.TypeSlice)
		return frame
	}
	w.WriteBits(0x4d401f, 24) // Main profile, level 3.1
	writeCodes(0, 4, 0, 4, 1) // ID, 8-bit frame_num, order type 0 with 8 bits, one reference
	w.WriteBits(0b0111100, 7) // no gaps, one progressive macroblock, no cropping, no VUI
	payload := w.AppendUnit(nil, 3, nal.TypeSPS)
	payload = append(payload, nal.StartCode+"\x68\xce\x38\x80"...)
	writeCodes(0, 7, 0) // first macroblock, I slice, PPS
	w.WriteBits(1, 9)   // frame_num, idr_pic_id
	w.WriteBits(0, 10)  // pic_order_cnt_lsb, marking
	writeCodes(0, 25)   // slice_qp_delta, I_PCM
	w.WriteAligned(bytes.Repeat([]byte{128}, 384))
	frame.Kind, frame.Payload = protocol.Keyframe, w.AppendUnit(payload, 3, nal.TypeIDRSlice)
	return frame
}

func TestBrowserDecodesH264WithoutVUIAtOnce(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m, publisher := startSteppedMatch(t, protocol.StreamConfig{Codec: "avc1.4d401f", Width: 16, Height: 16}, "/unflushable-decoder.js")
	for index := range 12 {
		testenv.Must(publisher.WriteFrame(encodeWithoutVUI(index)))(t)
		m.waitUntil("records.length === %d", index+1)
	}
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	m.runScript("player.pause(); player.toggleAttribute('replay'); player.seek(9999)")
	m.waitUntil("records.length === 13 && player.currentTime === player.statistics.endSeconds")
}
