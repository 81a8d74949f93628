package auth

import (
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	purposeReplay Purpose = "replay pass"
	// All passes for a match that are signed in one passPeriod are equal, so viewers share a CDN's cache.
	passPeriod = time.Hour
	// minPassLifetime outlasts a viewing, because HLS players load a finished match's playlist only once.
	minPassLifetime = 6 * time.Hour
)

// SignReplayPass returns the part of a URL that permits replaying one incarnation of a match.
func (s *Security) SignReplayPass(match *cluster.Assignment, now time.Time) (pass string, expiresAt time.Time, err error) {
	expiresAt = now.Truncate(passPeriod).Add(passPeriod + minPassLifetime).UTC()
	claims := assignmentClaims{Assignment: cluster.Assignment{Match: match.Match, Incarnation: match.Incarnation}, Purpose: purposeReplay}
	claims.ExpiresAt = jwt.NewNumericDate(expiresAt)
	pass, err = s.signClaims(&claims)
	return pass, expiresAt, err
}

// ReplayPass is the content of a valid pass.
type ReplayPass struct {
	Match     string
	Key       cluster.MatchKey
	ExpiresAt time.Time
}

// VerifyReplayPass returns a *protocol.Error unless a coordinator signed pass and it is valid at now.
func (s *Security) VerifyReplayPass(pass string, now time.Time) (ReplayPass, error) {
	claims, err := s.verifyClaims(purposeReplay, pass)
	if err != nil {
		return ReplayPass{}, err
	}
	if !now.Before(claims.ExpiresAt.Time) {
		return ReplayPass{}, protocol.Errorf(protocol.CodeUnauthorized, "the URL expired at %s, and this node's clock reads %s; ask a coordinator for another",
			claims.ExpiresAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return ReplayPass{Match: claims.Match, Key: claims.Key(), ExpiresAt: claims.ExpiresAt.Time}, nil
}
