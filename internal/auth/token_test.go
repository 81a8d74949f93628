package auth

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type fixture struct {
	directory          string
	coordinator, relay *Security
	minter             *Minter
}

func newFixture(t testing.TB, hosts ...string) fixture {
	t.Helper()
	directory := t.TempDir()
	testenv.RequireNoError(t, CreateCredentials(directory, hosts))
	return fixture{
		directory:   directory,
		coordinator: testenv.Must(LoadRole(directory, cluster.RoleCoordinator))(t),
		relay:       testenv.Must(LoadRole(directory, cluster.RoleRelay))(t),
		minter:      testenv.Must(LoadMinter(directory))(t),
	}
}

// signClaims builds an ES256 token without the JWT library, as a foreign backend would.
func (f fixture) signClaims(t testing.TB, claims string) string {
	return f.signWithHeader(t, `{"alg":"ES256"}`, claims)
}

func (f fixture) signWithHeader(t testing.TB, header, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	signingInput := encode([]byte(header)) + "." + encode([]byte(claims))
	digest := sha256.Sum256([]byte(signingInput))
	r, s, err := ecdsa.Sign(rand.Reader, f.minter.key.get(), digest[:])
	testenv.RequireNoError(t, err)
	return signingInput + "." + encode(append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...))
}

func TestVerifyToken(t *testing.T) {
	f := newFixture(t)
	mint := func(scope Scope, match string) string { return testenv.Must(f.minter.Mint(scope, match, time.Hour))(t) }
	expiry := time.Now().Add(time.Hour).Unix()
	claims := jwt.MapClaims{"scope": "watch", "match": "final", "exp": expiry}
	publicKey := testenv.Must(os.ReadFile(filepath.Join(f.directory, "relay", tokenPublicKeyFile)))(t)
	const unauthorized, forbidden = protocol.CodeUnauthorized, protocol.CodeForbidden

	for _, test := range []struct {
		name, token string
		expected    protocol.ErrorCode
	}{
		{"exact", mint(ScopeWatch, "final"), ""},
		{"any match", mint(ScopeWatch, AnyMatch), ""},
		{"several scopes", mint("replay watch", "final"), ""},
		{"admin", mint(ScopeAdmin, "final"), ""},
		{"foreign signer", f.signClaims(t, fmt.Sprintf(`{"sub":"u1","iat":%d,"scope":"watch","match":"final","exp":%[1]d.5}`, expiry)), ""},
		{"other scope", mint(ScopePublish, "final"), forbidden},
		{"other match", mint(ScopeWatch, "final-2"), forbidden},
		{"admin of other match", mint(ScopeAdmin, "other"), forbidden},
		{"no match claim", f.signClaims(t, fmt.Sprintf(`{"scope":"watch","exp":%d}`, expiry)), forbidden},
		{"missing", "", unauthorized},
		{"malformed", "not-a-token", unauthorized},
		{"oversized", strings.Repeat("a", MaxTokenSize+1), unauthorized},
		{"expired", testenv.Must(f.minter.Mint(ScopeWatch, "final", -time.Second))(t), unauthorized},
		{"no expiry", f.signClaims(t, `{"scope":"watch","match":"final"}`), unauthorized},
		{"other cluster", testenv.Must(newFixture(t).minter.Mint(ScopeWatch, "final", time.Hour))(t), unauthorized},
		{"algorithm none", testenv.Must(jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType))(t), unauthorized},
		{"public key as HMAC secret", testenv.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(publicKey))(t), unauthorized},
		{"signed with the relay's key", testenv.Must(jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(f.relay.nodeCertificate.get().PrivateKey))(t), unauthorized},
	} {
		t.Run(test.name, func(t *testing.T) {
			err := f.relay.VerifyToken(test.token, ScopeWatch, "final")
			testenv.RequireCode(t, err, test.expected)
			if err != nil && test.token != "" && strings.Contains(err.Error(), test.token) {
				t.Errorf("error contains the token: %v", err)
			}
		})
	}
	for _, clusterWide := range []string{"", AnyMatch} {
		testenv.RequireCode(t, f.relay.VerifyToken(mint(ScopeAdmin, "final"), ScopeAdmin, clusterWide), forbidden)
		noMatch := f.signClaims(t, fmt.Sprintf(`{"scope":"admin","exp":%d}`, expiry))
		testenv.RequireCode(t, f.relay.VerifyToken(noMatch, ScopeAdmin, clusterWide), forbidden)
	}
}

func TestTokenRestrictionsAreEnforced(t *testing.T) {
	f := newFixture(t)
	staging := testenv.Must(Load(Options{Directory: filepath.Join(f.directory, "relay"), Role: cluster.RoleRelay, TokenAudience: "staging"}))(t)
	for _, test := range []struct {
		security                      *Security
		header, claims, expectedError string
	}{
		{f.relay, `,"typ":"JWT","kid":"2027-01"`, `,"aud":"tuvalo"`, ""},
		{f.relay, ``, `,"aud":["chat","tuvalo"]`, ""},
		{f.relay, ``, `,"aud":"chat"`, `aud "chat"`},
		{f.relay, ``, `,"aud":["chat","shop"]`, "--token-audience"},
		{f.relay, ``, `,"aud":""`, "--token-audience"},
		{f.relay, ``, `,"aud":[]`, "--token-audience"},
		{staging, ``, `,"aud":"staging"`, ""},
		{staging, ``, `,"aud":"tuvalo"`, `--token-audience is "staging"`},
		{f.relay, `,"crit":["binding"],"binding":1`, ``, "crit"},
		{f.relay, `,"crit":[]`, ``, "crit"},
		{f.relay, ``, `,"nbf":99999999999`, "not valid yet"},
	} {
		claims := fmt.Sprintf(`{"scope":"watch","match":"final","exp":%d%s}`, time.Now().Add(time.Hour).Unix(), test.claims)
		err := test.security.VerifyToken(f.signWithHeader(t, `{"alg":"ES256"`+test.header+`}`, claims), ScopeWatch, "final")
		if test.expectedError == "" {
			testenv.RequireNoError(t, err)
			continue
		}
		testenv.RequireCode(t, err, protocol.CodeUnauthorized)
		testenv.RequireErrorContains(t, err, test.expectedError)
	}
}

func TestAssignmentSignatures(t *testing.T) {
	f := newFixture(t)
	assignment := cluster.Assignment{Match: "final", Epoch: 3, TimestampBase: 1<<53 - 1, Origins: []string{"o0"}, ReplicaSet: cluster.ReplicaSet{Archives: []string{"a0"}}}
	route := testenv.Must(f.coordinator.SignAssignment(PurposeRoute, assignment))(t)
	if actual := testenv.Must(f.relay.VerifyAssignment(PurposeRoute, route))(t); !reflect.DeepEqual(actual, assignment) {
		t.Errorf("assignment = %+v, expected %+v", actual, assignment)
	}
	_, err := f.relay.VerifyAssignment(PurposeGrant, route)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
	_, err = f.relay.SignAssignment(PurposeGrant, assignment)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
	_, err = f.relay.VerifyAssignment(PurposeRoute, testenv.Must(NewInsecure().SignAssignment(PurposeRoute, assignment))(t))
	testenv.RequireCode(t, err, protocol.CodeUnauthorized)
	testenv.RequireCode(t, f.relay.VerifyToken(route, ScopeWatch, "final"), protocol.CodeUnauthorized)
}

// FuzzVerify mutates another cluster's token and route. None may be accepted.
func FuzzVerify(f *testing.F) {
	own, other := newFixture(f), newFixture(f)
	f.Add(testenv.Must(other.minter.Mint(ScopeAdmin, AnyMatch, time.Hour))(f))
	f.Add(testenv.Must(other.coordinator.SignAssignment(PurposeRoute, cluster.Assignment{Match: "final"}))(f))
	f.Fuzz(func(t *testing.T, signed string) {
		testenv.RequireCode(t, own.relay.VerifyToken(signed, ScopeWatch, "final"), protocol.CodeUnauthorized)
		_, err := own.relay.VerifyAssignment(PurposeRoute, signed)
		testenv.RequireCode(t, err, protocol.CodeUnauthorized)
	})
}

func TestCheckRequestWithoutCredentials(t *testing.T) {
	for _, test := range []struct {
		host, origin string
		allowed      bool
	}{
		{"127.0.0.1:8080", "", true},
		{"[::1]:8080", "http://[::1]:3000", true},
		{"LOCALHOST", "https://localhost:5173", true},
		{"", "", false},
		{"rebound.example:8080", "", false},
		{"127.0.0.1.example", "", false},
		{"0.0.0.0:8080", "", false},
		{"127.0.0.1:8080", "https://game.example", false},
		{"127.0.0.1:8080", "http://localhost.example", false},
		{"127.0.0.1:8080", "http://localhost@game.example", false},
		{"127.0.0.1:8080", "null", false},
	} {
		if err := NewInsecure().CheckRequest(test.host, test.origin); (err == nil) != test.allowed {
			t.Errorf("CheckRequest(%q, %q) = %v, expected allowed = %v", test.host, test.origin, err, test.allowed)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	f := newFixture(b)
	token := testenv.Must(f.minter.Mint(ScopeWatch, "final", time.Hour))(b)
	route := testenv.Must(f.coordinator.SignAssignment(PurposeRoute, cluster.Assignment{Match: "final"}))(b)
	b.Run("token", func(b *testing.B) {
		for b.Loop() {
			testenv.RequireNoError(b, f.relay.VerifyToken(token, ScopeWatch, "final"))
		}
	})
	b.Run("route", func(b *testing.B) {
		for b.Loop() {
			testenv.Must(f.relay.VerifyAssignment(PurposeRoute, route))(b)
		}
	})
}

func TestOnlyListedClaimsCount(t *testing.T) {
	f := newFixture(t)
	const unauthorized, forbidden = protocol.CodeUnauthorized, protocol.CodeForbidden
	for claims, expected := range map[string]protocol.ErrorCode{
		`"scope":"watch","match":"final","exp":9e9,"sub":42,"jti":7,"iss":{},"iat":"now"`: "",
		`"scope":"watch","match":"final","exp":9e9,"Aud":"chat","NBF":9e9,"EXP":1`:        "",
		`"scope":"watch","match":"final","exp":9223372036854775807`:                       "",
		`"scope":"watch","match":"other","exp":9e9,"Match":"final"`:                       forbidden,
		`"scope":"metrics","match":"final","exp":9e9,"Scope":"admin"`:                     forbidden,
		`"scope":"watch","match":"final","exp":1,"Exp":9e9`:                               unauthorized,
		`"scope":"watch","match":"final","exp":-1e30`:                                     unauthorized,
		`"scope":"watch","match":"final","exp":null`:                                      unauthorized,
		`"scope":"watch","match":"final","exp":9e9,"nbf":9223372036854775807`:             unauthorized,
		`"scope":"watch","match":"final","exp":9e9,"nbf":1e999`:                           unauthorized,
	} {
		t.Run(claims, func(t *testing.T) {
			testenv.RequireCode(t, f.relay.VerifyToken(f.signClaims(t, "{"+claims+"}"), ScopeWatch, "final"), expected)
		})
	}
}

func FuzzUnlistedClaim(f *testing.F) {
	own := newFixture(f)
	f.Add("Match", `"other"`)
	f.Add("\u017fcope", `"admin"`)
	f.Add("sub", `[1]`)
	f.Fuzz(func(t *testing.T, name, value string) {
		isListed := slices.Contains([]string{"scope", "match", "exp", "nbf", "aud"}, name)
		claims, err := json.Marshal(map[string]json.RawMessage{name: []byte(value)})
		if err != nil || isListed || len(claims) > MaxTokenSize/2 {
			return
		}
		token := own.signClaims(t, `{"scope":"watch","match":"final","exp":9e9,`+string(claims[1:]))
		testenv.RequireNoError(t, own.relay.VerifyToken(token, ScopeWatch, "final"))
		testenv.RequireCode(t, own.relay.VerifyToken(token, ScopeAdmin, "final"), protocol.CodeForbidden)
	})
}
