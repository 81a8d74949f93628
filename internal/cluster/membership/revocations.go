package membership

import (
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/node/wait"
)

// GetRevocations returns a relay's list of revoked subjects, which is nil until a coordinator has sent it.
func (a *Agent) GetRevocations() *revocation.List { return a.revocations.Load() }

// RevocationsChanged signals one receiver after each change of GetRevocations.
func (a *Agent) RevocationsChanged() <-chan struct{} { return a.revocationsChanged }

// applyRevocations takes the answer to a heartbeat that named the version of known. If another coordinator
// has answered first, update may be the older of the two, and the next heartbeat asks again.
func (a *Agent) applyRevocations(known *revocation.List, update *revocation.Update) {
	if update == nil || update.BaseVersion != "" && update.BaseVersion != known.GetVersion() {
		return
	}
	if a.revocations.CompareAndSwap(known, update.Apply(known)) {
		wait.Notify(a.revocationsChanged)
	}
}
