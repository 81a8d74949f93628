package synthetic

import (
	"math"
	"testing"
)

func TestStillPictureHasSixPercentOfTheBitrate(t *testing.T) {
	const seconds = 20
	encoder, err := NewEncoder(DefaultConfig("final"))
	if err != nil {
		t.Fatal(err)
	}
	for _, expectedKbps := range []float64{150, 2500} {
		encoder.SetStill(expectedKbps == 150)
		byteCount := 0
		for range seconds * FrameRate {
			byteCount += len(encoder.Encode(0).Payload)
		}
		if kbps := float64(byteCount) * 8 / 1000 / seconds; math.Abs(kbps/expectedKbps-1) > 0.15 {
			t.Errorf("the bitrate is %.0f kbit/s; expected %.0f", kbps, expectedKbps)
		}
	}
}
