package auth

import (
	"crypto/ecdsa"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/protocol"
)

// Scope is an action that a token permits. A token's scope claim holds one or
// more, separated by spaces.
type Scope string

// Scopes.
const (
	ScopeWatch   Scope = "watch"
	ScopeReplay  Scope = "replay"
	ScopePublish Scope = "publish"
	ScopeMetrics Scope = "metrics"
	ScopeAdmin   Scope = "admin" // includes every other scope
)

// AnyMatch is the match claim of a token for all matches and for the cluster itself.
const AnyMatch = "*"

// MaxTokenSize bounds the work spent on a token or assignment before its signature is checked.
const MaxTokenSize = 4096

var (
	allScopes   = []Scope{ScopeWatch, ScopeReplay, ScopePublish, ScopeMetrics, ScopeAdmin}
	tokenParser = jwt.NewParser(jwt.WithValidMethods([]string{"ES256"}), jwt.WithExpirationRequired())
)

type tokenClaims struct {
	jwt.RegisteredClaims
	Scope string `json:"scope"`
	Match string `json:"match"`
}

// VerifyToken returns nil if token permits scope on match. An action on the whole
// cluster passes AnyMatch or "" as match. Without credentials every token passes.
// Errors are *protocol.Error values and never contain the token.
func (s *Security) VerifyToken(token string, scope Scope, match string) error {
	if !s.HasCredentials() {
		return nil
	}
	if token == "" {
		return protocol.Errorf(protocol.CodeUnauthorized, "a token with scope %q is required", scope)
	}
	claims, err := s.parseToken(token)
	if err != nil {
		return err
	}
	granted := strings.Fields(claims.Scope)
	if !slices.Contains(granted, string(scope)) && !slices.Contains(granted, string(ScopeAdmin)) {
		return protocol.Errorf(protocol.CodeForbidden, "token has scope %.100q, but %q is required", claims.Scope, scope)
	}
	if match == "" {
		match = AnyMatch
	}
	if claims.Match != AnyMatch && claims.Match != match {
		return protocol.Errorf(protocol.CodeForbidden, "token has match %.100q, but %.100q is required", claims.Match, match)
	}
	return nil
}

func (s *Security) parseToken(token string) (*tokenClaims, error) {
	if len(token) > MaxTokenSize {
		return nil, protocol.Errorf(protocol.CodeUnauthorized, "token has %d bytes; the limit is %d", len(token), MaxTokenSize)
	}
	var claims tokenClaims
	_, err := tokenParser.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) {
		var keySet jwt.VerificationKeySet
		for _, key := range s.tokenKeys.get() {
			keySet.Keys = append(keySet.Keys, key)
		}
		return keySet, nil
	})
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, protocol.Errorf(protocol.CodeUnauthorized, "token expired at %s; this node's clock reads %s",
			claims.ExpiresAt.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenMalformed):
		return nil, protocol.Errorf(protocol.CodeUnauthorized,
			"token is not a JWT with the string claims scope and match and the numeric claim exp")
	case err != nil:
		return nil, protocol.Errorf(protocol.CodeUnauthorized, "%v", err)
	}
	return &claims, nil
}

// Minter signs tokens. No node holds its key.
type Minter struct {
	key *ecdsa.PrivateKey
}

// LoadMinter reads the token key from a directory made by CreateCredentials.
func LoadMinter(directory string) (*Minter, error) {
	return LoadMinterKey(filepath.Join(directory, TokenKeyFile))
}

// LoadMinterKey reads an ECDSA P-256 private key in PKCS #8 PEM form.
func LoadMinterKey(path string) (*Minter, error) {
	key, err := readPrivateKey[*ecdsa.PrivateKey](path)
	if err != nil {
		return nil, err
	}
	return &Minter{key: key}, nil
}

// Mint returns a token for scope on match, or on AnyMatch, that expires after ttl.
func (m *Minter) Mint(scope Scope, match string, ttl time.Duration) (string, error) {
	for name := range strings.SplitSeq(string(scope), " ") {
		if !slices.Contains(allScopes, Scope(name)) {
			return "", protocol.Errorf(protocol.CodeBadRequest, "scope %q must be one of %v", name, allScopes)
		}
	}
	if match != AnyMatch {
		if err := protocol.ValidateMatchID(match); err != nil {
			return "", err
		}
	}
	claims := tokenClaims{Scope: string(scope), Match: match}
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(ttl))
	return jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(m.key)
}
