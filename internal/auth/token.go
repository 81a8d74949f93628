package auth

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/cluster/revocation"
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
	ScopeAdmin   Scope = "admin" // includes every other scope but ScopeUndelayed
	// ScopeUndelayed permits nothing by itself, and exempts the token's other scopes from a spectator delay.
	ScopeUndelayed Scope = "undelayed"
)

// AnyMatch is the match claim of a token for all matches and for the cluster itself.
const AnyMatch = "*"

// MaxTokenSize bounds the work spent on a token or assignment before its signature is checked.
const MaxTokenSize = 4096

const defaultTokenAudience = "tuvalo"

var (
	allScopes      = []Scope{ScopeWatch, ScopeReplay, ScopePublish, ScopeMetrics, ScopeAdmin, ScopeUndelayed}
	tokenParser    = jwt.NewParser(jwt.WithValidMethods([]string{"ES256"}), jwt.WithExpirationRequired())
	tokenValidator = jwt.NewValidator(jwt.WithExpirationRequired())
)

// VerifyToken returns nil if token permits scope on match. An action on the whole
// cluster passes AnyMatch or "" as match. Without credentials every token passes.
// Errors are *protocol.Error values and never contain the token.
func (s *Security) VerifyToken(token string, scope Scope, match string) error {
	_, err := s.AuthorizeToken(token, match, scope)
	return err
}

// VerifiedToken describes a valid token. It is zero without credentials.
type VerifiedToken struct {
	// KeyID is the element of ListTokenKeys that verified the signature.
	KeyID     string
	ExpiresAt time.Time
	// Site is the viewer's site, or empty. It is a preference and restricts nothing.
	Site    string
	Subject revocation.SubjectHash
	// IsUndelayed is true if the token has ScopeUndelayed.
	IsUndelayed bool
}

// AuthorizeToken is VerifyToken for an action that any of scopes permits.
func (s *Security) AuthorizeToken(token, match string, scopes ...Scope) (VerifiedToken, error) {
	if !s.HasCredentials() {
		return VerifiedToken{}, nil
	}
	if token == "" {
		return VerifiedToken{}, protocol.Errorf(protocol.CodeUnauthorized, "a token with scope %q is required", scopes[0])
	}
	claims, keyID, err := s.parseToken(token)
	if err != nil {
		return VerifiedToken{}, protocol.Errorf(protocol.CodeUnauthorized, "%v", err)
	}
	isSufficient := func(granted string) bool {
		return Scope(granted) == ScopeAdmin || slices.Contains(scopes, Scope(granted))
	}
	if !slices.ContainsFunc(strings.Fields(claims.Scope), isSufficient) {
		return VerifiedToken{}, protocol.Errorf(protocol.CodeForbidden, "token has scope %.100q, but %q is required", claims.Scope, scopes[0])
	}
	if match = cmp.Or(match, AnyMatch); claims.Match != AnyMatch && claims.Match != match {
		return VerifiedToken{}, protocol.Errorf(protocol.CodeForbidden, "token has match %.100q, but %.100q is required", claims.Match, match)
	}
	verified := VerifiedToken{KeyID: keyID, ExpiresAt: claims.ExpiresAt.Time, Subject: revocation.HashSubject(claims.Subject)}
	// A revocation stops only viewing, so that an operator cannot lose the means to lift it.
	if !slices.ContainsFunc(scopes, func(scope Scope) bool { return scope != ScopeWatch && scope != ScopeReplay }) {
		if err := s.CheckSubject(verified.Subject); err != nil {
			return VerifiedToken{}, err
		}
	}
	verified.IsUndelayed = slices.Contains(strings.Fields(claims.Scope), string(ScopeUndelayed))
	site, _ := claims.Site.(string)
	if protocol.ValidateSite(site) == nil {
		verified.Site = site
	}
	return verified, nil
}

// signedClaims are those of a token that key has signed.
type signedClaims struct {
	claims tokenClaims
	key    tokenKey
}

// parseToken caches valid signatures, because a join presents its token for the ticket and again for the subscription.
func (s *Security) parseToken(token string) (claims tokenClaims, keyID string, err error) {
	if len(token) > MaxTokenSize {
		return claims, "", fmt.Errorf("token has %d bytes; the limit is %d", len(token), MaxTokenSize)
	}
	keys, cached := s.tokenKeys.get(), s.verifiedTokens.get(token)
	if cached != nil && slices.Contains(keys, cached.key) && tokenValidator.Validate(&cached.claims) == nil {
		return cached.claims, cached.key.id, nil
	}
	var parsed *jwt.Token
	var key tokenKey
	for _, key = range keys {
		parsed, err = tokenParser.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return key.publicKey, nil })
		if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			break
		}
	}
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		err = fmt.Errorf("token expired at %s; this node's clock reads %s",
			claims.ExpiresAt.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenMalformed):
		err = errors.New("token is not a JWT with the string claims scope and match and the numeric claim exp")
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		err = fmt.Errorf("token has no ES256 signature of the keys %v in this node's token.pub", s.ListTokenKeys())
	case err == nil:
		err = s.checkRestrictions(parsed.Header, claims.Audience)
	}
	if err == nil {
		s.verifiedTokens.put(token, &signedClaims{claims: claims, key: key})
	}
	return claims, key.id, err
}

// checkRestrictions enforces RFC 7515, section 4.1.11, and RFC 7519, section 4.1.3. The JWT
// library ignores crit, and can check aud only by requiring it.
func (s *Security) checkRestrictions(header map[string]any, audience *jwt.ClaimStrings) error {
	if _, isPresent := header["crit"]; isPresent {
		return errors.New("token has a crit header, but this service supports no extension")
	}
	if audience != nil && !slices.Contains(*audience, s.tokenAudience) {
		return fmt.Errorf("token has aud %.100q, but this node's --token-audience is %q", strings.Join(*audience, " "), s.tokenAudience)
	}
	return nil
}

// Minter signs tokens. No node holds its key.
type Minter struct {
	key *reloader[*ecdsa.PrivateKey]
}

// LoadMinter reads the token key from a directory made by CreateCredentials.
func LoadMinter(directory string) (*Minter, error) {
	return LoadMinterKey(filepath.Join(directory, TokenKeyFile))
}

// LoadMinterKey reads an ECDSA P-256 private key in PKCS #8 PEM form, and again when the file changes.
func LoadMinterKey(path string) (*Minter, error) {
	key, err := newReloader(nil, func(contents [][]byte) (*ecdsa.PrivateKey, error) {
		keys, err := parsePEM[*ecdsa.PrivateKey](contents[0], privateKeyBlock, x509.ParsePKCS8PrivateKey)
		if err != nil {
			return nil, err
		}
		return keys[0], nil
	}, path)
	if err != nil {
		return nil, err
	}
	return &Minter{key: key}, nil
}

// Mint returns a token for scope on match, or on AnyMatch, that expires after ttl.
func (m *Minter) Mint(scope Scope, match string, ttl time.Duration) (string, error) {
	return m.MintForViewer(scope, match, Viewer{}, ttl)
}

// Viewer holds the optional claims of a token.
type Viewer struct{ Subject, Site string }

// MintForViewer is Mint with the claims of viewer that are not empty.
func (m *Minter) MintForViewer(scope Scope, match string, viewer Viewer, ttl time.Duration) (string, error) {
	if err := protocol.ValidateSite(viewer.Site); err != nil {
		return "", err
	}
	if err := protocol.ValidateSubject(viewer.Subject); err != nil && viewer.Subject != "" {
		return "", err
	}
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
	if viewer.Site != "" {
		claims.Site = viewer.Site
	}
	claims.Subject, claims.ExpiresAt = viewer.Subject, jwt.NewNumericDate(time.Now().Add(ttl))
	return jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(m.key.get())
}
