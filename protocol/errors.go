package protocol

import (
	"errors"
	"fmt"
	"net/http"
)

// ErrorCode classifies an Error for programs.
type ErrorCode string

// Error codes.
const (
	CodeBadRequest         ErrorCode = "bad_request"         // malformed message, parameter or body
	CodeBadFrame           ErrorCode = "bad_frame"           // malformed, oversized or out-of-structure frame
	CodeBadAck             ErrorCode = "bad_ack"             // acknowledges bytes that were not sent
	CodeUnsupportedVersion ErrorCode = "unsupported_version" // Subprotocol, or a capability that the match needs, was not offered
	CodeUnauthorized       ErrorCode = "unauthorized"        // missing, invalid or expired credential
	CodeForbidden          ErrorCode = "forbidden"           // credential for another scope or match
	CodeRevoked            ErrorCode = "revoked"             // an operator has removed the viewer
	CodeUnknownMatch       ErrorCode = "unknown_match"
	CodeMatchEnded         ErrorCode = "match_ended"
	CodeEncoderActive      ErrorCode = "encoder_active"   // another encoder is publishing the match
	CodeEncoderReplaced    ErrorCode = "encoder_replaced" // a higher epoch exists
	CodeRateLimited        ErrorCode = "rate_limited"     // the client exceeded a documented rate
	CodeOverloaded         ErrorCode = "overloaded"       // this node admits nobody now
	CodeUnavailable        ErrorCode = "unavailable"      // draining, or too few nodes answer
	CodeDataLoss           ErrorCode = "data_loss"        // saved frames are gone from every archive node
	CodeStaleRevision      ErrorCode = "stale_revision"   // the match does not have the revision in RevisionParameter
)

const (
	// RevisionParameter makes a request that schedules, takes over, ends, keeps or deletes a match conditional.
	RevisionParameter = "if_revision"
	// UnknownRevision is never current, so a request with it only asks for Error.Revision.
	UnknownRevision = "unknown"
)

var httpStatusByCode = map[ErrorCode]int{
	CodeUnauthorized:    http.StatusUnauthorized,
	CodeForbidden:       http.StatusForbidden,
	CodeRevoked:         http.StatusForbidden,
	CodeUnknownMatch:    http.StatusNotFound,
	CodeMatchEnded:      http.StatusGone,
	CodeDataLoss:        http.StatusGone,
	CodeEncoderActive:   http.StatusConflict,
	CodeEncoderReplaced: http.StatusConflict,
	CodeStaleRevision:   http.StatusPreconditionFailed,
	CodeRateLimited:     http.StatusTooManyRequests,
	CodeOverloaded:      http.StatusServiceUnavailable,
	CodeUnavailable:     http.StatusServiceUnavailable,
}

// IsKnown reports whether c is one of the codes of this package.
func (c ErrorCode) IsKnown() bool {
	_, hasOwnStatus := httpStatusByCode[c]
	return hasOwnStatus || c == CodeBadRequest || c == CodeBadFrame || c == CodeBadAck || c == CodeUnsupportedVersion
}

// Error is the last message of a refused connection, and the body of an HTTP error.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// Revision is the match's current one. Only CodeStaleRevision has it.
	Revision string `json:"revision,omitempty"`
}

// Errorf returns an *Error with a formatted message.
func Errorf(code ErrorCode, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// AsError returns the *Error in the chain of err, which must not be nil. Any
// other error becomes CodeUnavailable.
func AsError(err error) *Error {
	if protocolError, ok := errors.AsType[*Error](err); ok {
		return protocolError
	}
	return &Error{Code: CodeUnavailable, Message: err.Error()}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// IsRetryable reports whether the same request may succeed later or on another node.
func (e *Error) IsRetryable() bool {
	return e.Code == CodeOverloaded || e.Code == CodeUnavailable || e.Code == CodeRateLimited
}

// HTTPStatus returns the status code of an HTTP response that carries e.
func (e *Error) HTTPStatus() int {
	if status, ok := httpStatusByCode[e.Code]; ok {
		return status
	}
	return http.StatusBadRequest
}
