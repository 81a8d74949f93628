package archive

import (
	"cmp"
	"context"

	"tuvalo.example/spectator/internal/archive/nodeapi"
)

func (s *server) computeDigests(ctx context.Context, query nodeapi.DigestQuery) ([]uint64, error) {
	summary, err := s.store.GetSummary(query.Match)
	err = cmp.Or(checkMatchAccess(ctx, query.Match), err)
	held, digests := summary.GetEpoch(query.Epoch), make([]uint64, len(query.Sets))
	for index := 0; index < len(digests) && err == nil; index++ {
		digests[index], err = s.store.ComputeDigest(query.Match, &held, query.Sets[index])
		err = cmp.Or(err, ctx.Err())
	}
	return digests, err
}

func (s *server) listChecksums(ctx context.Context, query nodeapi.FramesQuery) (map[uint32]uint32, error) {
	summary, err := s.store.GetSummary(query.Match)
	if err = cmp.Or(checkMatchAccess(ctx, query.Match), err); err != nil {
		return nil, err
	}
	checksums := map[uint32]uint32{}
	err = s.store.VisitChecksums(query.Match, new(summary.GetEpoch(query.Epoch)), query.ListRanges(), func(sequence, checksum uint32) bool {
		checksums[sequence] = checksum
		return len(checksums) < nodeapi.MaxChecksumCount
	})
	return checksums, err
}
