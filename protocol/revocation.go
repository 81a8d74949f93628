package protocol

import (
	"time"
	"unicode/utf8"
)

const (
	// RevocationsPath lists, creates and lifts revocations.
	RevocationsPath = "/v1/revocations"
	// MaxRevocationCount is the number of subjects that can be revoked at one time.
	MaxRevocationCount = 10_000
	// MaxSubjectSize is the limit of OpenID Connect, in bytes.
	MaxSubjectSize = 255
)

// Revocation keeps the tokens whose sub claim is Subject from watching and replaying.
type Revocation struct {
	Subject string `json:"subject"`
	// Until is compared with each node's wall clock, in whole seconds.
	Until time.Time `json:"until"`
}

// RevocationList answers GET RevocationsPath.
type RevocationList struct {
	// Revocations is ordered by Subject.
	Revocations []Revocation `json:"revocations"`
}

// ValidateSubject returns a CodeBadRequest error unless subject can be revoked.
func ValidateSubject(subject string) error {
	if subject == "" || len(subject) > MaxSubjectSize || !utf8.ValidString(subject) {
		return Errorf(CodeBadRequest, "subject %.80q must be 1 to %d bytes of UTF-8", subject, MaxSubjectSize)
	}
	return nil
}
