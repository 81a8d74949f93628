package synthetic

import (
	"math"
	"math/rand/v2"

	"tuvalo.example/spectator/protocol"
)

const (
	// T0 and T1 frames share their bytes 60:40, as in real L1T2 encoders.
	t0Weight, t1Weight = 0.6, 0.4
	// maxKeyframeShare is the most of a GOP's bytes that its keyframe takes.
	maxKeyframeShare = 0.75
	// correctionFrameCount is the time constant, in frames, with which rate control
	// cancels the accumulated deviation from the nominal sizes.
	correctionFrameCount = 2 * FrameRate
)

// sizeModel draws log-normal frame sizes whose mean matches the bitrate.
type sizeModel struct {
	gopLength int
	ratios    [3]float64 // nominal size over the mean frame size, by protocol.FrameKind
	sigma     float64
	excess    float64 // bytes emitted beyond the nominal sizes
}

func newSizeModel(gopLength int, keyframeRatio, cv float64) sizeModel {
	keyframeRatio = min(keyframeRatio, maxKeyframeShare*float64(gopLength))
	t0Count, t1Count := (gopLength-1)/2, gopLength/2
	scale := (float64(gopLength) - keyframeRatio) / (t0Weight*float64(t0Count) + t1Weight*float64(t1Count))
	return sizeModel{
		gopLength: gopLength,
		ratios: [3]float64{
			protocol.Keyframe: keyframeRatio, protocol.T0: scale * t0Weight, protocol.T1: scale * t1Weight,
		},
		sigma: math.Sqrt(math.Log1p(cv * cv)),
	}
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
