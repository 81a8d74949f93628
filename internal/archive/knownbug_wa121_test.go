//go:build knownbugs

package archive

import ()

// startDelayedSeal seals the epoch on a and b. Its limits arrive only at the call of deliverLimits.
/* UNPORTED
func (c *testCluster) startDelayedSeal(t *testing.T) (deliverLimits func()) {
	delayed, view := make(chan func(), 2), c.getView()
	delete(view.Nodes, "c")
	for id, node := range view.Nodes {
		handler := c.nodes[id].newHandler(t.Context())
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path != nodeapi.MergePath {
				handler.ServeHTTP(w, request)
				return
			}
			body, _ := io.ReadAll(request.Body) // a truncated one stores no limit, which the test reports
			copied := request.Clone(t.Context())
			copied.Body = io.NopCloser(bytes.NewReader(body))
			delayed <- func() { handler.ServeHTTP(httptest.NewRecorder(), copied) }
			w.WriteHeader(http.StatusGatewayTimeout)
		}))
		t.Cleanup(proxy.Close)
		node.InternalURL = proxy.URL
		view.Nodes[id] = node
	}
	first := &seal.Service{Nodes: nodeapi.NewClient(func() *cluster.View { return view }, nil)}
	t.Cleanup(first.Nodes.Close)
	testenv.Must(first.SealEpoch(t.Context(), c.getMatch("m")))(t)
	return func() {
		for range view.Nodes {
			(<-delayed)()
		}
	}
}
*/

// Only c has frames 26 to 45. One coordinator plans its limits with a and b, but they arrive after those that another has planned with a and c.
/* UNPORTED
func TestKnownBugWA121DelayedSealWithdrawsReplayedFrames(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 45, "c")
	deliverLimits := c.startDelayedSeal(t)
	c.hideNode("b")
	testenv.Must(c.fenceEpoch("m"))(t)
	const expected = "map[1:[{1 45}]] [] complete"
	c.requireReplay("m", expected)
	deliverLimits()
	knownbug.Bug{ID: "WA121", Symptom: `^map\[1:\[\{1 25\}\]\] \[\] complete$`}.ExpectFailures(t, c.listReplayFailures(expected))
}
*/

// One coordinator is enough if repair copies the frames of c before the limits arrive.
/* UNPORTED
func TestKnownBugWA121DelayedSealWithdrawsRepairedFrames(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 45, "c")
	deliverLimits := c.startDelayedSeal(t)
	c.storeFrames(26, 45, "a", "b")
	c.requireLastListedFrame(40)
	deliverLimits()
	knownbug.Bug{ID: "WA121", Symptom: `^map\[1:\[\{1 25\}\]\] \[\] complete$`}.ExpectFailures(t, c.listReplayFailures("map[1:[{1 45}]] [] complete"))
}
*/
