package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"path"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRelayCertificateReadsOnlyTheMatchOfAReplayURL(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})
	for _, match := range []string{"private", "public"} {
		testenv.Must(c.RunCommand(t, "publish", "--match="+match, "--duration=500ms"))(t)
	}
	var private cluster.MatchRecord
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/private/assignment", "private", &private))
	relay := testenv.Must(auth.LoadRole(c.Spec.CredentialsDirectory, cluster.RoleRelay))(t)
	httpClient := httpapi.NewClient(relay.InternalClientTLS(cluster.RoleCoordinator, cluster.RoleArchive))
	defer httpClient.CloseIdleConnections()

	listURL := cluster.Identity("").AddToURL(c.FindNode("coordinator-0").InternalURL + membership.MatchesPath + "?archive=archive-0")
	if err := httpapi.CallJSON(t.Context(), httpClient, http.MethodGet, listURL, nil, nil); err == nil || protocol.AsError(err).Code != protocol.CodeForbidden {
		t.Errorf("listing the recordings gave %v, expected forbidden", err)
	}
	frames := nodeapi.FramesQuery{Match: private.Key(), Epoch: 1, Range: record.Range{First: 1, Last: 1}}
	keyframes := nodeapi.KeyframeQuery{Match: private.Key(), Epoch: 1}
	for urlToken, isPermitted := range map[string]bool{
		"": false, "invalid": false,
		path.Base(fetchReplayURLs(t, c, "public")[0]):  false,
		path.Base(fetchReplayURLs(t, c, "private")[0]): true,
	} {
		for route, query := range map[string]any{
			nodeapi.FramesPath: frames, nodeapi.SamplesPath: frames, nodeapi.KeyframePath: keyframes, nodeapi.KeyframeListPath: keyframes,
			nodeapi.ReplicasPath: []nodeapi.ReplicaQuery{{Match: private.Key()}},
		} {
			body := bytes.NewReader(testenv.Must(json.Marshal(query))(t))
			address := cluster.Identity("").AddToURL(c.FindNode("archive-0").InternalURL + route)
			request := testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, address, body))(t)
			request.Header.Set(nodeapi.URLTokenHeader, urlToken)
			response := testenv.Must(httpClient.Do(request))(t)
			content, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if isRefused := response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden; isRefused == isPermitted {
				t.Errorf("%s with URL token %.20q: status %d, body %.80q; expected permitted = %v", route, urlToken, response.StatusCode, content, isPermitted)
			}
		}
	}
}
