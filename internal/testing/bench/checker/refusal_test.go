package checker

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
)

func TestOnlyARefusalBeforeTheStartEndsAViewersWait(t *testing.T) {
	for answerTime, expected := range map[time.Duration]bool{time.Second - 1: true, time.Second: false} {
		recorder := &Recorder{viewer: &population.Viewer{JoinAt: time.Second}, counters: new(GroupCounters)}
		if recorder.RecordAnswer(answerTime); recorder.record.WasRefusedBeforeStart != expected {
			t.Errorf("after an answer at %v, WasRefusedBeforeStart = %v", answerTime, !expected)
		}
	}
}
