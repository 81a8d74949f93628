package coordinator

import (
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
)

func TestNodesNeedOnlyTheTokenKeysInUse(t *testing.T) {
	now, usage := time.Now(), keyUsage{expiresAt: map[keyUse]time.Time{}}
	requireEqual(t, "first use is new", usage.recordToken(now, cluster.RoleRelay, auth.VerifiedToken{KeyID: "used", ExpiresAt: now.Add(time.Hour)}), true)
	requireEqual(t, "second use is new", usage.recordToken(now, cluster.RoleRelay, auth.VerifiedToken{KeyID: "used", ExpiresAt: now.Add(time.Second)}), false)
	for name, test := range map[string]struct {
		elapsed                      time.Duration
		role                         cluster.Role
		accepted, nodeKeys, expected string
	}{
		"lacks an unused key":            {0, cluster.RoleRelay, "used unused", "used", ""},
		"lacks a used key":               {time.Minute, cluster.RoleRelay, "used unused", "unused", "used"},
		"its tokens have expired":        {2 * time.Hour, cluster.RoleRelay, "used unused", "unused", ""},
		"the coordinator revoked it":     {0, cluster.RoleRelay, "unused", "unused", ""},
		"only another role needs it":     {0, cluster.RoleOrigin, "used unused", "unused", ""},
		"has no accepted key":            {0, cluster.RoleOrigin, "unused", "retired", "unused"},
		"is reporting only by the peers": {0, cluster.RoleRelay, "used", "", ""},
		"verifies no client's tokens":    {0, cluster.RoleArchive, "used", "retired", ""},
	} {
		missing := usage.listMissingKeys(now.Add(test.elapsed), strings.Fields(test.accepted), test.role, strings.Fields(test.nodeKeys))
		requireEqual(t, name, strings.Join(missing, " "), test.expected)
	}
}
