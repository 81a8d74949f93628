package e2e

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Frames 1 to 13 are saved through the first origin, so the second can learn of them only from the archive.
func TestPublisherThatContradictsSavedFramesIsRefused(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
	changeChunk := func(sequence uint32, change func(*protocol.Chunk)) *protocol.Chunk {
		chunk := newFrameChunk(sequence)
		change(chunk)
		return chunk
	}
	for name, test := range map[string]struct {
		savedThrough, endSequence uint32
		message                   protocol.Message
		expected                  protocol.ErrorCode
	}{
		"next-frame":           {13, 14, newFrameChunk(14), ""},
		"resent-frame":         {12, 13, newFrameChunk(13), ""},
		"wrong-reference":      {13, 14, changeChunk(14, func(c *protocol.Chunk) { c.Reference = 11 }), protocol.CodeBadFrame},
		"restarted-timestamp":  {13, 14, changeChunk(14, func(c *protocol.Chunk) { c.Timestamp = 0 }), protocol.CodeBadFrame},
		"restarted-sequence":   {0, 13, changeChunk(1, func(c *protocol.Chunk) { c.FrameSize, c.Data = 2, []byte{1, 2} }), protocol.CodeBadFrame},
		"resent-payload":       {12, 13, changeChunk(13, func(c *protocol.Chunk) { c.Data = []byte{2} }), protocol.CodeBadFrame},
		"resent-inner-payload": {5, 13, changeChunk(8, func(c *protocol.Chunk) { c.Data = []byte{2} }), protocol.CodeBadFrame},
		"highest-timestamp":    {13, 14, changeChunk(14, func(c *protocol.Chunk) { c.Timestamp = protocol.MaxTime }), protocol.CodeBadFrame},
		"highest-sequence":     {13, math.MaxUint32, &protocol.Discard{Through: math.MaxUint32}, protocol.CodeBadRequest},
		"false-saved-through":  {15, 16, newFrameChunk(16), protocol.CodeBadRequest},
		"end-before-saved":     {5, 5, &protocol.Heartbeat{}, protocol.CodeBadRequest},
	} {
		for originIndex := range 2 {
			match := fmt.Sprint(name, "-", originIndex)
			t.Run(match, func(t *testing.T) {
				p := newRawPublisher(t, c, match)
				p.activateOrigin(0, 0)
				p.saveFrames(1, 13)
				p.activateOrigin(originIndex, test.savedThrough)
				p.Send(test.message)
				p.Send(&protocol.Discard{Through: test.endSequence})
				p.Send(newEnd(test.endSequence))
				testenv.RequireCode(t, readEndResult(p.Conn), test.expected)
			})
		}
	}
	t.Run("backfill-after-its-successor", func(t *testing.T) {
		p := newRawPublisher(t, c, "backfill")
		p.activateOrigin(0, 0)
		p.sendFrames(2, 3)
		p.Send(&protocol.Backfill{Chunk: *changeChunk(1, func(c *protocol.Chunk) { c.Timestamp = time.Hour })})
		testenv.RequireCode(t, p.waitForSaved(1), protocol.CodeBadFrame)
	})
}

func TestConfirmedEndCanBeRepeatedButNotExtended(t *testing.T) {
	t.Parallel()
	for _, archiveCount := range []int{0, 3} {
		t.Run(fmt.Sprint(archiveCount, " archive nodes"), func(t *testing.T) {
			runInParallel(t, clusterCoreCount)
			p := newRawPublisher(t, testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: archiveCount}), "final")
			endMatch := func(originIndex int, last uint32) error {
				p.activateOrigin(originIndex, 0)
				p.sendFrames(1, last)
				p.Send(newEnd(last))
				return readEndResult(p.Conn)
			}
			for range 2 {
				testenv.RequireNoError(t, endMatch(0, 3))
			}
			for originIndex := range 2 {
				testenv.RequireCode(t, endMatch(originIndex, 4), protocol.CodeMatchEnded)
			}
		})
	}
}

func TestNewMatchWithoutStartingCannotExceedMaxMatches(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleOrigin {
			node.Arguments = append(node.Arguments, "--max-matches", "1")
		}
	}})
	running, admitted, refused := newRawPublisher(t, c, "running"), newRawPublisher(t, c, "admitted"), newRawPublisher(t, c, "refused")
	running.activateOrigin(0, 0)
	running.saveFrames(1, 1)
	running.Send(&protocol.Pause{})
	running.Send(&protocol.Resume{}) // its refusal shows that the origin has read the Pause
	testenv.RequireCode(t, readUntilError(running.Conn), protocol.CodeBadRequest)
	admitted.activateOrigin(0, 0)
	admitted.saveFrames(1, 1)

	refused.activateOrigin(0, 0)
	refused.sendFrames(1, 1)
	testenv.RequireCode(t, refused.waitForSaved(1), protocol.CodeOverloaded)
	running.activateOrigin(0, 1)
	running.saveFrames(2, 2)
}
