package coordinator

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

func TestVariantThatMayLackAnEpochExpiresAfterASecond(t *testing.T) {
	stored := record.Summary{Epochs: []record.EpochSummary{
		{Epoch: 1, Descriptor: new(record.Descriptor), Frames: cluster.NewRangeSet(1, 9)}, {Epoch: 2, Descriptor: new(record.Descriptor)},
	}}
	described := formatVariant(&stored, nodeapi.Variant{}, false)
	for key, expected := range map[variantKey]time.Duration{
		{epoch: 1}: variantLifetime, {epoch: 2, isFinished: true}: variantLifetime, {epoch: 2}: time.Second, {epoch: 1, isHidden: true}: time.Second,
	} {
		requireEqual(t, fmt.Sprintf("lifetime of %+v", key), described.getLifetime(key), expected)
	}
}
