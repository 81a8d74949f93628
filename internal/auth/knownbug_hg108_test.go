//go:build knownbugs

package auth

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The host lacks the root of this chain.
func TestKnownBugHG108ChainWithADamagedEndReplacesTheValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf, issuer, upperIssuer, _ := createChainWithIntermediates(t)
		block, _ := pem.Decode(upperIssuer)
		block.Bytes[len(block.Bytes)-1] ^= 1
		var failures []string
		for name, end := range map[string][]byte{"is absent": nil, "has a wrong signature": pem.EncodeToMemory(block)} {
			path := filepath.Join(t.TempDir(), "public.pem")
			testenv.RequireNoError(t, os.WriteFile(path, slices.Concat(leaf, issuer, upperIssuer), 0o600))
			security := testenv.Must(Load(Options{Directory: filepath.Join(newFixture(t).directory, "relay"), Role: cluster.RoleRelay, PublicCertFile: path}))(t)
			valid := security.publicCertificate.get()
			testenv.RequireNoError(t, os.WriteFile(path, slices.Concat(leaf, issuer, end), 0o600))
			if time.Sleep(reloadInterval); security.publicCertificate.get() != valid {
				failures = append(failures, "the chain was reloaded although its last certificate "+name)
			}
		}
		knownbug.Bug{ID: "HG108", Symptom: "^the chain was reloaded"}.ExpectFailures(t, failures)
	})
}
