package replay

import (
	"context"
	"errors"
	"fmt"

	"tuvalo.example/spectator/protocol"
)

// publicError is a CodeUnavailable error whose message viewers may see.
type publicError struct{ error }

func (e publicError) Unwrap() error { return e.error }

func newPublicError(format string, arguments ...any) error {
	return publicError{&protocol.Error{Code: protocol.CodeUnavailable, Message: fmt.Sprintf(format, arguments...)}}
}

// redactError returns what a viewer may see of err. A failed request to another node has
// CodeUnavailable and names its internal address, so only the log gets that message.
func (s *Service) redactError(ctx context.Context, err error) *protocol.Error {
	result := protocol.AsError(err)
	if result.Code != protocol.CodeUnavailable {
		return result
	}
	if _, isPublic := errors.AsType[publicError](err); !isPublic {
		result = &protocol.Error{Code: result.Code, Message: "the relay cannot read the recording now; its log has the cause"}
	}
	if ctx.Err() == nil && result.Error() != err.Error() {
		s.logLimiter.Do(func() { s.Logger.Warn("replay request failed", "error", err) })
	}
	return result
}
