package auth

import (
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Purpose separates the two uses of a signed assignment, so that a viewer's route
// is not a publisher's grant.
type Purpose string

// Purposes.
const (
	PurposeGrant Purpose = "grant"
	PurposeRoute Purpose = "route"
)

// Assignments do not expire: epochs supersede them, so no wall clock is involved.
var assignmentParser = jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithoutClaimsValidation())

type assignmentClaims struct {
	jwt.RegisteredClaims
	cluster.Assignment
	replayClaims
	Purpose Purpose          `json:"purpose"`
	Cluster cluster.Identity `json:"cluster,omitempty"`
}

// SignAssignment returns the same string for the same arguments. With
// credentials, only a coordinator has the key.
func (s *Security) SignAssignment(purpose Purpose, assignment cluster.Assignment) (string, error) {
	if purpose == PurposeRoute {
		assignment.OriginInstances, assignment.Ledgers = nil, cluster.LedgerSet{}
	}
	return s.signClaims(&assignmentClaims{Assignment: assignment, Purpose: purpose})
}

func (s *Security) signClaims(claims *assignmentClaims) (string, error) {
	if s.assignmentPrivateKey == nil {
		return "", protocol.Errorf(protocol.CodeForbidden, "only a coordinator can sign a %s", claims.Purpose)
	}
	if s.identity != nil {
		claims.Cluster = s.identity.ListIdentities()[0]
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(s.assignmentPrivateKey)
}

// VerifyAssignment returns the assignment that a coordinator signed for purpose.
// The caller must compare its Match with the requested match.
func (s *Security) VerifyAssignment(purpose Purpose, signed string) (cluster.Assignment, error) {
	claims, err := s.verifyClaims(purpose, signed)
	if err != nil {
		return cluster.Assignment{}, err
	}
	assignment := claims.Assignment
	assignment.Origins, assignment.Archives = slices.Clone(assignment.Origins), slices.Clone(assignment.Archives)
	return assignment, nil
}

func (s *Security) verifyClaims(purpose Purpose, signed string) (*assignmentClaims, error) {
	if len(signed) > MaxTokenSize {
		return nil, protocol.Errorf(protocol.CodeUnauthorized, "%s has %d bytes; the limit is %d", purpose, len(signed), MaxTokenSize)
	}
	claims, err := s.parseAssignment(signed)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnauthorized, "%s is missing or was not signed by a coordinator of this cluster", purpose)
	}
	if err := s.identity.CheckPeer(claims.Cluster); err != nil {
		return nil, err
	}
	if claims.Purpose != purpose {
		return nil, protocol.Errorf(protocol.CodeForbidden, "got a %s, expected a %s", claims.Purpose, purpose)
	}
	return claims, nil
}

// parseAssignment caches valid signatures, because all viewers of a match present
// the same route. See journal/decisions/tls-handshakes.md. The result is shared and read-only.
func (s *Security) parseAssignment(signed string) (*assignmentClaims, error) {
	if cached := s.verifiedAssignments.get(signed); cached != nil {
		return cached, nil
	}
	claims := &assignmentClaims{}
	_, err := assignmentParser.ParseWithClaims(signed, claims, func(*jwt.Token) (any, error) {
		return s.assignmentPublicKey, nil
	})
	if err != nil {
		return nil, err
	}
	s.verifiedAssignments.put(signed, claims)
	return claims, nil
}
