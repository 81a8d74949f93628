package replicator

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// A node keeps the first descriptor of an epoch, and relays choose the layout of an MP4 file by it.
func TestEpochThatStartsBeforeItsFirstLedgerIsNoLegacyRecord(t *testing.T) {
	assignment := cluster.Assignment{Match: "outage", Epoch: 1}
	assignment.Archives = []string{"a", "b", "c"}
	writer := startScriptedWriter(t, 0).replicator.Open(assignment, protocol.StreamConfig{}, 0, 0, Hooks{})
	var summary record.Summary
	if summary.Add(&writer.start); summary.GetEpoch(1).Descriptor == nil || summary.HasLegacyRecords() {
		t.Errorf("the stored descriptor is %+v; expected one with HadLedgers", summary.GetEpoch(1).Descriptor)
	}
}
