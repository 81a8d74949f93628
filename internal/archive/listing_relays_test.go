package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// Each segment is saved, listed by a new relay and requested right after the first relay has taken a snapshot.
func TestRelayServesASegmentThatAnotherRelayHasJustListed(t *testing.T) {
	c := startWithoutRepair(t, 25)
	first := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	for last := uint32(35); last <= 65; last += 10 {
		c.storeFrames(last-9, last, nodeIDs...)
		c.startRelay(64<<20, unlimitedCapacity{})
		second := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
		segments := testenv.Must(second.GetIndex(t.Context(), ""))(t).Segments
		response := testenv.Must(first.Get(t.Context(), segments[len(segments)-1].Name))(t)
		testenv.RequireNoError(t, response.Body.Close())
	}
}
