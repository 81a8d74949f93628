package replay

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"tuvalo.example/spectator/protocol"
)

func TestInternalAddressGoesOnlyToTheLog(t *testing.T) {
	const address = "archive-0.internal:7001"
	for _, err := range []error{
		errors.New("dial tcp " + address),
		protocol.Errorf(protocol.CodeUnavailable, "dial tcp %s", address),
		fmt.Errorf("%w (%s)", newPublicError("no quorum"), address),
	} {
		var log strings.Builder
		service := Service{Config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}
		redacted := service.redactError(t.Context(), err)
		if redacted.Code != protocol.CodeUnavailable || strings.Contains(redacted.Message, address) || !strings.Contains(log.String(), address) {
			t.Errorf("for %q, the response is %q and the log is %q", err, redacted, log.String())
		}
	}
}
