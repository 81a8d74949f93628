package auth

import (
	"time"

	"tuvalo.example/spectator/internal/cluster/revocation"
)

// SetRevocationSource makes viewers' tokens and signed URLs fail while getList has their subject.
// It must precede the first verification.
func (s *Security) SetRevocationSource(getList func() *revocation.List) { s.getRevocations = getList }

// CheckSubject returns a *protocol.Error unless the viewer with subject may watch and replay now.
func (s *Security) CheckSubject(subject revocation.SubjectHash) error {
	if s.getRevocations == nil {
		return nil
	}
	return s.getRevocations().CheckSubject(subject, time.Now())
}
