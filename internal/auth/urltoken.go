package auth

import (
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/protocol"
)

const (
	purposeReplay Purpose = "replay pass" // part of the signed format
	// URL tokens that are signed in one urlTokenPeriod have the same expiry, so viewers share a CDN's cache.
	urlTokenPeriod = time.Hour
	// minURLLifetime outlasts a viewing, because HLS players load a finished match's playlist only once.
	minURLLifetime = 6 * time.Hour
	// A URL token for an unfinished match reaches the frames captured until the viewer's token expires plus
	// captureGrace, rounded down to capturePeriod. Of the ten minutes that docs/security.md states,
	// one is for clock errors.
	captureGrace  = 9 * time.Minute
	capturePeriod = 5 * time.Minute
)

// replayClaims are the claims that only a URL token has.
type replayClaims struct {
	CaptureLimit *jwt.NumericDate `json:"capture_limit,omitempty"`
	IsFinished   bool             `json:"finished,omitempty"`
	LastSequence uint32           `json:"last_sequence,omitempty"`
	IsUndelayed  bool             `json:"undelayed,omitempty"`
}

// SignURLToken returns the part of a URL that permits replaying one incarnation of a match.
// It omits whatever changes while the match is live, so that viewers without a subject share it.
func (s *Security) SignURLToken(
	match *cluster.MatchRecord, token VerifiedToken, now time.Time,
) (urlToken string, expiresAt time.Time, err error) {
	expiresAt = now.Truncate(urlTokenPeriod).Add(urlTokenPeriod + minURLLifetime).UTC()
	claims := assignmentClaims{Purpose: purposeReplay}
	claims.Match, claims.Incarnation, claims.ReplicaSet = match.Match, match.Incarnation, match.GetSignedReplicas()
	claims.Subject, claims.ExpiresAt = string(token.Subject), jwt.NewNumericDate(expiresAt)
	// Spectators learn of the end only once every frame is released.
	claims.IsUndelayed = match.Key().GetDelay() > 0 && (token.IsUndelayed || match.IsFinished() && !match.IsEndWithheld())
	captureLimit := token.ExpiresAt.Add(captureGrace).Truncate(capturePeriod)
	if match.IsFinished() {
		claims.IsFinished, claims.Epoch, claims.LastSequence = true, match.Epoch, match.LastSequence
	} else if !token.ExpiresAt.IsZero() && captureLimit.Before(expiresAt) {
		claims.CaptureLimit = jwt.NewNumericDate(captureLimit)
	}
	urlToken, err = s.signClaims(&claims)
	return urlToken, expiresAt, err
}

// URLToken is the content of a valid URL token.
type URLToken struct {
	// Match is enough of the coordinators' record to replay the match without them. Its slices are read-only.
	Match     cluster.MatchRecord
	ExpiresAt time.Time
	// CaptureLimit, unless zero, is the time after which captured frames are not permitted.
	CaptureLimit time.Time
	Subject      revocation.SubjectHash
	// IsUndelayed is true if the match has a spectator delay that does not apply to the URL.
	IsUndelayed bool
}

// GetURLTokenMatch returns the match for which a coordinator signed urlToken. It ignores the expiry,
// because a download may outlast it, and so that an archive node's clock cannot stop replays.
func (s *Security) GetURLTokenMatch(urlToken string) (cluster.MatchKey, error) {
	claims, err := s.verifyClaims(purposeReplay, urlToken)
	if err != nil {
		return "", err
	}
	return claims.Key(), nil
}

// VerifyURLToken returns a *protocol.Error unless a coordinator signed urlToken and it is valid at now.
func (s *Security) VerifyURLToken(urlToken string, now time.Time) (URLToken, error) {
	claims, err := s.verifyClaims(purposeReplay, urlToken)
	if err != nil {
		return URLToken{}, err
	}
	if !now.Before(claims.ExpiresAt.Time) {
		return URLToken{}, protocol.Errorf(protocol.CodeUnauthorized,
			"the URL expired at %s, and this node's clock reads %s; ask a coordinator for another",
			claims.ExpiresAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	verified := URLToken{ExpiresAt: claims.ExpiresAt.Time, Subject: revocation.SubjectHash(claims.Subject)}
	if err := s.CheckSubject(verified.Subject); err != nil {
		return URLToken{}, err
	}
	verified.IsUndelayed = claims.IsUndelayed
	verified.Match = cluster.MatchRecord{
		Assignment:   claims.Assignment,
		State:        protocol.MatchLive,
		LastSequence: claims.LastSequence,
	}
	if claims.IsFinished {
		verified.Match.State = protocol.MatchEnded
	}
	if claims.CaptureLimit != nil {
		verified.CaptureLimit = claims.CaptureLimit.Time
	}
	return verified, nil
}
