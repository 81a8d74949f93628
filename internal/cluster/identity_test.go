package cluster

import "testing"

func TestIdentitySetAdmitsOnlyItsOwnAndFormerIdentities(t *testing.T) {
	set := NewIdentitySet(NewIdentity("c:1", "b:1", "a:1"), []Identity{"a:1", "d:1"})
	for peer, expected := range map[Identity]struct{ isPeer, isMember bool }{
		"a:1,b:1,c:1": {true, true}, "a:1": {true, true}, "": {true, true}, "b:1": {false, true},
		"a:1,b:1,e:1": {}, "d:1": {}, "a:": {}, "demo": {},
	} {
		if peerError, memberError := set.CheckPeer(peer), set.CheckMember(peer); (peerError == nil) != expected.isPeer || (memberError == nil) != expected.isMember {
			t.Errorf("%q: CheckPeer = %v, CheckMember = %v; expected %+v", peer, peerError, memberError, expected)
		}
	}
}
