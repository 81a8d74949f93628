package synthetic

import (
	"math"
	"math/rand/v2"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxKeyframeShare is the most of a GOP's bytes that its keyframe takes.
	maxKeyframeShare = 0.75
	// correctionFrameCount is the time constant, in frames, with which rate control
	// cancels the accumulated deviation from the nominal sizes.
	correctionFrameCount = 2 * FrameRate
)

// layerStructure is the kinds from one base frame to the next, and the relative size of each kind.
type layerStructure struct {
	pattern []protocol.FrameKind
	weights [protocol.T2 + 1]float64
}

var (
	// T0 and T1 frames share their bytes 60:40, as in real L1T2 encoders.
	twoLayers = layerStructure{[]protocol.FrameKind{protocol.T0, protocol.T1}, [...]float64{0, 0.6, 0.4, 0}}
	// With the default keyframes, these layers have 40%, 20% and 40% of the bytes.
	threeLayers = layerStructure{[]protocol.FrameKind{protocol.T0, protocol.T2, protocol.T1, protocol.T2}, [...]float64{0, 1, 0.7, 0.7}}
)

// sizeModel draws log-normal frame sizes whose mean matches the bitrate.
type sizeModel struct {
	gopLength int
	ratios    [protocol.T2 + 1]float64 // nominal size over the mean frame size, by protocol.FrameKind
	sigma     float64
	excess    float64 // bytes emitted beyond the nominal sizes
}

func newSizeModel(layers layerStructure, gopLength int, keyframeRatio, cv float64) sizeModel {
	keyframeRatio = min(keyframeRatio, maxKeyframeShare*float64(gopLength))
	var counts [protocol.T2 + 1]float64
	for index := 1; index < gopLength; index++ {
		counts[layers.pattern[index%len(layers.pattern)]]++
	}
	totalWeight := 0.0
	for kind, count := range counts {
		totalWeight += layers.weights[kind] * count
	}
	model := sizeModel{gopLength: gopLength, sigma: math.Sqrt(math.Log1p(cv * cv))}
	for kind, weight := range layers.weights {
		model.ratios[kind] = (float64(gopLength) - keyframeRatio) / totalWeight * weight
	}
	model.ratios[protocol.Keyframe] = keyframeRatio
	return model
}

func getMeanFrameSize(bitrateKbps int) float64 { return float64(bitrateKbps) * 1000 / 8 / FrameRate }

// getPictureBudget returns the largest unpadded keyframe with which the keyframe
// ratio holds at half of bitrateKbps, and the mean bitrate at a fifth of it.
func (m *sizeModel) getPictureBudget(bitrateKbps int) int {
	sizeRatio := min(m.ratios[protocol.Keyframe]/2, maxKeyframeShare*float64(m.gopLength)/5)
	return int(getMeanFrameSize(bitrateKbps) * sizeRatio)
}

// drawSize returns the size to pad the next frame to. recordSize must follow.
func (m *sizeModel) drawSize(random *rand.Rand, kind protocol.FrameKind, bitrateKbps int) int {
	meanSize := getMeanFrameSize(bitrateKbps)
	nominalSize, windowSize := meanSize*m.ratios[kind], meanSize*correctionFrameCount
	m.excess = max(-windowSize, min(m.excess, windowSize))
	size := nominalSize * (1 - m.excess/windowSize) * math.Exp(m.sigma*(random.NormFloat64()-m.sigma/2))
	m.excess -= nominalSize
	return int(min(size, protocol.MaxFrameSize))
}

func (m *sizeModel) recordSize(size int) { m.excess += float64(size) }
