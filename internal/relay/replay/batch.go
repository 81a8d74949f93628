package replay

import (
	"context"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

const (
	// A download holds one batch of frames, however slow its client is. Large batches need fewer
	// round trips to the archive, and fill at most a quarter of the cache. Small ones fill at most half.
	smallBatchSize = 128 << 10
	largeBatchSize = 2 << 20
	// readCostFactor is the CPU time of reading a byte from the archive, relative to sending one.
	readCostFactor = 2
)

// runDownload calls serve, unless the cache has no space for the batches of another download.
func (s *Service) runDownload(serve func() error) error {
	count := s.downloadCount.Add(1)
	defer s.downloadCount.Add(-1)
	if limit := s.CacheBytes / 2 / smallBatchSize; count > limit {
		return protocol.Errorf(protocol.CodeOverloaded,
			"this relay is serving the %d downloads that --replay-cache-mib %d permits; try another",
			limit, s.CacheBytes>>20)
	}
	return serve()
}

func (s *Service) getBatchSize() int {
	if s.downloadCount.Load()*largeBatchSize <= s.CacheBytes/4 {
		return largeBatchSize
	}
	return smallBatchSize
}

// readBatch returns stored frames from first to at most the sequence last, as fast as spare CPU
// allows. It stops at the frame that reaches batchSize.
func (p *plan) readBatch(
	ctx context.Context, first protocol.FrameID, last uint32, batchSize int,
) (frames []record.Record, byteCount int, err error) {
	query := nodeapi.FramesQuery{
		Match: p.key, Epoch: first.Epoch, Range: record.Range{First: first.Sequence, Last: last}, MaxBytes: batchSize,
	}
	frames, err = p.nodes.ReadBatch(ctx, p.sources, query)
	if err != nil {
		return nil, 0, err
	}
	for index := range frames {
		byteCount += frames[index].Size()
	}
	return frames, byteCount, p.service.Capacity.WaitForCPU(ctx, readCostFactor*byteCount)
}

func (p *plan) readFrame(ctx context.Context, id protocol.FrameID) (*record.Record, error) {
	frames, _, err := p.readBatch(ctx, id, id.Sequence, smallBatchSize)
	if err != nil {
		return nil, err
	}
	return &frames[0], nil
}

// acquireBatch is readBatch for a download. The frames count against the cache's budget until release.
func (p *plan) acquireBatch(
	ctx context.Context, first protocol.FrameID, last uint32,
) (frames []record.Record, release func(), err error) {
	s := p.service
	if err := p.checkExistence(ctx); err != nil {
		return nil, nil, err
	}
	if err := s.loads.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer s.loads.Release(1)
	frames, byteCount, err := p.readBatch(ctx, first, last, s.getBatchSize())
	if err != nil {
		return nil, nil, err
	}
	release, err = s.cache.reserveBytes(int64(byteCount))
	return frames, release, err
}

// visitFrames calls visit with the stored frames of a range. visit may wait for a client.
func (p *plan) visitFrames(
	ctx context.Context, epoch uint32, sequences record.Range, visit func(*record.Record) error,
) error {
	for next := uint64(sequences.First); next <= uint64(sequences.Last); {
		first := protocol.FrameID{Epoch: epoch, Sequence: uint32(next)}
		frames, release, err := p.acquireBatch(ctx, first, sequences.Last)
		if err != nil {
			return err
		}
		for index := 0; index < len(frames) && err == nil; index++ {
			err = visit(&frames[index])
		}
		release()
		if err != nil {
			return err
		}
		next += uint64(len(frames))
	}
	return nil
}
