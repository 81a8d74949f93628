package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestCachedTokenKeepsItsRestrictionsAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		token := testenv.Must(f.minter.Mint(ScopeWatch, "final", signatureCacheLifetime/2))(t)
		testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopeWatch, "final"))
		testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopeWatch, "final"))
		if f.relay.VerifyToken(token, ScopeAdmin, "final") == nil || f.relay.VerifyToken(token, ScopeWatch, "other") == nil {
			t.Error("a cached token permitted another scope or match")
		}
		time.Sleep(signatureCacheLifetime / 2)
		if f.relay.verifiedTokens.get(token) == nil {
			t.Fatal("the token is not cached")
		}
		if f.relay.VerifyToken(token, ScopeWatch, "final") == nil {
			t.Error("a cached token was accepted after its expiry")
		}
	})
}

func TestCachedTokenIsRefusedOnceItsKeyIsRemoved(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	token := testenv.Must(f.minter.Mint(ScopeWatch, "final", time.Hour))(t)
	testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopeWatch, "final"))
	if f.relay.tokenKeys = other.relay.tokenKeys; f.relay.VerifyToken(token, ScopeWatch, "final") == nil {
		t.Error("a cached token was accepted without its key")
	}
}
