package audience

import (
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/population"
)

// maxLinePacketRate packets a second in one direction take about half of a delay line's core.
const maxLinePacketRate = 14_000

// startDelayLines gives each viewer with kernel_link its link. After an error it also returns
// the lines that it has started.
func (w *worker) startDelayLines(viewers []*population.Viewer) (lines []*kernellink.Line, err error) {
	w.kernelLinks = map[population.ID]*kernellink.Link{}
	// The key of both maps is Link.AggregatesSegments.
	linksByKind, packetRateByKind := map[bool][]*kernellink.Link{}, map[bool]int{}
	for _, viewer := range viewers {
		if !viewer.Group.KernelLink {
			continue
		}
		path := kernellink.NewLink(kernellink.Config{Profile: viewer.Link, LossPercent: viewer.Group.LossPercent, Seed: viewer.Seed})
		kind := path.AggregatesSegments()
		if w.kernelLinks[viewer.ID], linksByKind[kind] = path, append(linksByKind[kind], path); viewer.Session == 0 {
			packetRateByKind[kind] += path.EstimatePacketRate(viewer.Match.Group.GetTotalKbps())
		}
	}
	for kind, links := range linksByKind {
		shares := make([][]*kernellink.Link, max(packetRateByKind[kind]/maxLinePacketRate, len(links)/kernellink.MaxLinkCount)+1)
		for index, path := range links {
			shares[index%len(shares)] = append(shares[index%len(shares)], path)
		}
		for _, share := range shares {
			line, err := kernellink.StartInNamespace(share, w.getRunTime)
			if err != nil {
				return lines, err
			}
			lines = append(lines, line)
		}
	}
	return lines, nil
}
