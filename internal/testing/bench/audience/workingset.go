package audience

import (
	"tuvalo.example/spectator/internal/prefetch"
	"tuvalo.example/spectator/internal/session/subscription"
)

// workingSet locates the objects that each frame and acknowledgement of a viewer uses.
// They leave the cache between two frames. See journal/wide-tree.md.
type workingSet struct {
	// connection is the one for which the other fields were set.
	connection *connection
	regions    [8]prefetch.Region
	tls        prefetch.TLSState
}

// locateWorkingSet makes c, which must be open, the connection that the viewer prefetches.
func (c *connection) locateWorkingSet() {
	v := c.viewer
	var session, sessionConnection prefetch.Region
	if client, ok := v.session.(*subscription.Session); ok {
		session, sessionConnection = client.LocateMemory()
	}
	v.workingSet = workingSet{connection: c, tls: prefetch.LocateTLSState(c.socket.tls), regions: [...]prefetch.Region{
		prefetch.GetRegion(v), prefetch.GetRegion(c), prefetch.GetRegion(c.socket), prefetch.GetRegion(&v.link.Steps[0]),
		session, sessionConnection, prefetch.GetRegion(v.recorder), prefetch.GetRegion(v.plan),
	}}
}

func (s *workingSet) loadRegions() {
	for _, region := range &s.regions {
		region.Load()
	}
}

func (s *workingSet) loadForRead() {
	s.loadRegions()
	s.tls.LoadForRead()
}

func (s *workingSet) loadForWrite() {
	s.loadRegions()
	s.tls.LoadForWrite()
}
