package cluster

import "testing"

func TestIdentitiesMatchIfTheyShareAName(t *testing.T) {
	own := NewIdentity("127.0.0.1:7410", "127.0.0.1:7400")
	for peer, expected := range map[Identity]bool{
		"127.0.0.1:7400": true, "127.0.0.1:7410,127.0.0.1:7420": true, "": true, "127.0.0.1:740": false, "demo": false,
	} {
		if err := own.CheckPeer(peer); (err == nil) != expected {
			t.Errorf("CheckPeer(%q) = %v; expected a match: %v", peer, err, expected)
		}
	}
}
