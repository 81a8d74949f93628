package node

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedLogMessageIsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := LogConfig{LogFormat: "text"}.NewLogger(&output).With("node", "relay-0")
		for range logRecordBurst + 500 {
			logger.Warn("refused")
		}
		logger.Error("unrelated")
		time.Sleep(time.Second)
		logger.Warn("refused")
		for text, expected := range map[string]int{"msg=refused": logRecordBurst + 1, "msg=unrelated": 1, "suppressed_count=500": 1} {
			if count := strings.Count(output.String(), text); count != expected {
				t.Errorf("%d records contain %q, expected %d", count, text, expected)
			}
		}
	})
}
