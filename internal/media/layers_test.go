package media

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func encodeThreeLayerH264(t *testing.T, frameCount int) (content []byte) {
	config := synthetic.Config{BitrateKbps: 150, KeyframeInterval: time.Second, KeyframeSizeRatio: 4, HasThirdLayer: true}
	encoder := testenv.Must(synthetic.NewEncoder(config))(t)
	for range frameCount {
		content = append(content, encoder.Encode(0).Payload...)
	}
	return content
}

func TestDeclaredThirdLayerLeavesEveryPictureExact(t *testing.T) {
	testenv.RequireLongTests(t)
	const frameCount = 90
	for name, test := range map[string]struct {
		content          []byte
		t1Count, t2Count int
	}{
		"VP8":              {mediatest.EncodePattern(t, frameCount, mediatest.ThreeLayerVP8), 21, 45},
		"VP9":              {mediatest.EncodePattern(t, frameCount, strings.Replace(mediatest.ThreeLayerVP8, "libvpx", "libvpx-vp9", 1)), 21, 45},
		"H.264":            {encodeThreeLayerH264(t, frameCount), 21, 45},
		"two-layer VP8":    {mediatest.EncodePattern(t, frameCount, mediatest.TwoLayerVP8), 0, 45},
		"single-layer VP8": {mediatest.EncodePattern(t, frameCount, "-c:v libvpx -cpu-used 5 -g 30 -f ivf"), 0, 0},
		"x264":             {mediatest.EncodePattern(t, frameCount, x264Options), 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			frames, warnings, err := readWithOptions(bytes.NewReader(test.content), ReadOptions{HasThirdLayer: true})
			testenv.RequireNoError(t, err)
			var counts [protocol.T2 + 1]int
			for _, frame := range frames {
				counts[frame.Kind]++
			}
			if counts[protocol.T1] != test.t1Count || counts[protocol.T2] != test.t2Count || !frames[0].Config.HasThirdLayer() ||
				strings.Contains(warnings, noMiddleLayerWarning) != (test.t1Count == 0) {
				t.Errorf("the counts by kind are %v, the config is %+v, and the warnings are %q", counts, frames[0].Config, warnings)
			}
			pictures := mediatest.DecodePictures(t, test.content)
			for _, period := range []int{1, 3, 5} { // which drops all upper frames, or some
				var subset []Frame
				var expected []string
				isKept := false
				for index, frame := range frames {
					if isKept = frame.Kind.IsBase() || index%period != 0 && (isKept || frame.Kind == protocol.T1); isKept {
						subset, expected = append(subset, frame), append(expected, pictures[index])
					}
				}
				if actual := mediatest.DecodePictures(t, writeAllFrames(t, frames[0].Config, subset)); !slices.Equal(actual, expected) {
					t.Errorf("period %d: %d decoded pictures differ from the source's %d", period, len(actual), len(expected))
				}
			}
		})
	}
}

func TestUndeclaredMiddleLayerStaysInTheBaseLayer(t *testing.T) {
	frames, _, err := readAllFrames(bytes.NewReader(encodeThreeLayerH264(t, 5)))
	testenv.RequireNoError(t, err)
	for index, expected := range []protocol.FrameKind{protocol.Keyframe, protocol.T1, protocol.T0, protocol.T1, protocol.T0} {
		if frames[index].Kind != expected || frames[index].Config.HasThirdLayer() {
			t.Errorf("frame %d is %v with the config %+v; expected %v", index, frames[index].Kind, frames[index].Config, expected)
		}
	}
}
