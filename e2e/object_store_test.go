package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestObjectStore(t *testing.T) {
	skipUnlessSelected(t)
	t.Parallel()
	shared, killed := s3test.Launch(t), s3test.Launch(t)
	shared.WaitUntilReady(t)
	killed.WaitUntilReady(t)
	runCheck := func(name string, server *s3test.Server, check func(*testing.T, *s3test.Server)) {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, clusterCoreCount)
			check(t, server)
		})
	}
	runCheck("a crash at every step and a rollback of etcd undo nothing", killed, checkCrashAtEveryStepAndRollback)
	runCheck("the loss of etcd at every step undoes nothing", shared, checkLossOfEtcdAtEveryStep)
	runCheck("a replay is the same after its move", shared, checkReplayIsTheSameAfterItsMove)
	runCheck("a replay needs neither a coordinator nor its former nodes", shared, checkReplayWithoutFormerNodes)
	runCheck("an outage disturbs no live match and loses nothing", shared, checkOutageOfTheObjectStore)
	runCheck("clusters share a bucket until one adopts the other", shared, checkClustersOnOneBucket)
}

func (c *bucketCluster) getReplayTicket(match string) (ticket protocol.ReplayTicket) {
	c.waitForAnswer("", func() error {
		return c.Client.Call(c.t.Context(), http.MethodGet, "/v1/matches/"+match+"/replay-ticket", match, &ticket)
	})
	return ticket
}

func (c *bucketCluster) openURL(address string) (response *http.Response) {
	c.t.Helper()
	httpClient := httpapi.NewClient(c.ClientTLS)
	c.t.Cleanup(httpClient.CloseIdleConnections)
	c.waitForAnswer("", func() (err error) {
		if response, err = httpClient.Get(address); err == nil {
			c.t.Cleanup(func() { response.Body.Close() })
			err = httpapi.ReadError(response)
		}
		return err
	})
	return response
}

var playlistEntryPattern = regexp.MustCompile(`(?m)^[^#\n].*$|URI="(.*?)"`)

// describeResources returns the ETag and a hash of every resource of match below base, and its variant's attributes.
func (c *bucketCluster) describeResources(match, base string) map[string]string {
	c.t.Helper()
	described := map[string]string{}
	names := []string{
		"media.m3u8", "index.json", "replay", "replay?tracks=video,audio&from=2s", "recording", "recording?from=1s&to=2s",
		"recording.mp4", "recording.mp4?from=700ms&to=1200ms",
	}
	for index := 0; index < len(names); index++ {
		response := c.openURL(base + names[index])
		body := testenv.Must(io.ReadAll(response.Body))(c.t)
		described[names[index]] = fmt.Sprintf("%s, %d bytes, %x", response.Header.Get("ETag"), len(body), sha256.Sum256(body))
		if index == 0 {
			for _, groups := range playlistEntryPattern.FindAllStringSubmatch(string(body), -1) {
				names = append(names, strings.TrimSuffix(strings.TrimPrefix(groups[0], `URI="`), `"`))
			}
		}
	}
	c.waitForAnswer("", func() error {
		response, err := c.Client.Do(c.t.Context(), http.MethodGet, "/v1/matches/"+match+"/index.m3u8", match)
		if err == nil {
			defer response.Body.Close()
			described["index.m3u8"] = strings.Split(string(testenv.Must(io.ReadAll(response.Body))(c.t)), "\n")[1]
		}
		return err
	})
	return described
}

func checkReplayIsTheSameAfterItsMove(t *testing.T, server *s3test.Server) {
	c := startBucketCluster(t, server.NewConfig(t), nil)
	c.SetFault(refuseWrites)
	const largeFrameCount, largeFrameSize = 60, 400_000
	testenv.RequireNoError(t, c.publishFrames("large", largeFrameCount, largeFrameSize))
	publish := []string{"publish", "--match=final", "--duration=1500ms", "--audio-kbps=64", "--keyframe-interval=500ms", "--delay=" + protocol.MinDelay.String()}
	testenv.Must(c.RunCommand(t, append(publish, "--keep-open")...))(t)
	testenv.WaitUntil(t, testcluster.Timeout, func() error { // the first encoder counts as active for a moment
		_, err := c.RunCommand(t, publish...)
		return err
	})
	c.waitForAlert("QuotaExceeded")
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if record := c.getRecord("final"); !record.Decision.IsFinal() || record.IsEndWithheld() {
			return fmt.Errorf("the match is not decided, or its delay has not passed: %+v", record)
		}
		return nil
	})
	ticket, largeURL := c.getReplayTicket("final"), c.getReplayTicket("large").URLs[0]+"replay"
	expected, expectedLarge := c.describeResources("final", ticket.URLs[0]), testenv.Must(io.ReadAll(c.openURL(largeURL).Body))(t)
	if len(expected) < 12 || len(expectedLarge) < largeFrameCount*largeFrameSize {
		t.Fatalf("the large replay has %d bytes, and the other has the resources %v", len(expectedLarge), expected)
	}
	download := c.openURL(largeURL).Body // it waits, because it exceeds the sockets' buffers
	downloaded := testenv.Must(io.ReadAll(io.LimitReader(download, 1000)))(t)

	c.SetFault(nil)
	c.waitForRelease("final", "large")
	c.waitForAlert("")
	for _, node := range c.ListNodes(cluster.RoleArchive) {
		waitForSegmentBytes(t, node, func(size int64) bool { return size < 50_000 })
	}
	if downloaded = append(downloaded, testenv.Must(io.ReadAll(download))(t)...); !bytes.Equal(downloaded, expectedLarge) {
		t.Errorf("the %d bytes of the download during the move differ from the %d before it", len(downloaded), len(expectedLarge))
	}
	if later := c.getReplayTicket("final"); later.ExpiresAt.Equal(ticket.ExpiresAt) && !slices.Equal(later.URLs, ticket.URLs) {
		t.Errorf("the URLs have changed from %v to %v", ticket.URLs, later.URLs)
	}
	// Nothing is cached, and the signed URL names only nodes that have lost their disks.
	killRoles(c.Cluster, cluster.RoleRelay, cluster.RoleCoordinator)
	for _, node := range c.ListNodes(cluster.RoleArchive) {
		testenv.RequireNoError(t, node.Wipe())
	}
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	if actual := c.describeResources("final", ticket.URLs[0]); !maps.Equal(actual, expected) {
		t.Errorf("the resources are\n%v\nexpected\n%v", actual, expected)
	}
	c.waitForObjects("final", "ends", "frames", "records")
}

func checkReplayWithoutFormerNodes(t *testing.T, server *s3test.Server) {
	c := startSizedBucketCluster(t, server.NewConfig(t), 4, nil)
	archives := c.ListNodes(cluster.RoleArchive)
	formerNodes, otherNode := archives[:3], archives[3]
	otherNode.Kill()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var status cluster.Status
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status)
		if slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.ID == otherNode.ID && node.IsAvailable() }) {
			return fmt.Errorf("%s can still get a match", otherNode.ID)
		}
		return err
	})
	c.publishMatches("moved", "deleted")
	c.waitForRelease("moved", "deleted")
	c.SetFault(refuseWrites)
	c.publishMatches("local")
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	addresses := map[string]string{}
	for _, match := range []string{"moved", "deleted", "local"} {
		addresses[match] = c.getReplayTicket(match).URLs[0] + "replay"
	}
	c.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if isOfMatch(request.URL.Path, "local") {
			refuseWrites(w, request, server)
		} else {
			server.ServeHTTP(w, request)
		}
	})
	c.waitForAnswer("", func() error { return c.Client.DeleteMatch(t.Context(), "deleted") })

	killRoles(c.Cluster, cluster.RoleCoordinator) // the relays have not looked up any of the matches
	for _, node := range formerNodes {
		node.Kill()
	}
	replay := testenv.Must(io.ReadAll(c.openURL(addresses["moved"]).Body))(t)
	for index := range storedFrameCount {
		if !bytes.Contains(replay, newStoredPayload("moved", index, 1000)) {
			t.Errorf("the replay of %d bytes lacks frame %d", len(replay), index)
		}
	}
	httpClient := httpapi.NewClient(c.ClientTLS)
	defer httpClient.CloseIdleConnections()
	requestReplay := func(match string) error {
		response := testenv.Must(httpClient.Get(addresses[match]))(t)
		defer response.Body.Close()
		return httpapi.ReadError(response)
	}
	c.waitForAnswer(protocol.CodeUnknownMatch, func() error { return requestReplay("deleted") })
	testenv.RequireCode(t, requestReplay("local"), protocol.CodeUnavailable)
}

func (c *bucketCluster) requestGrant(match string) error {
	return c.Client.Call(c.t.Context(), http.MethodPost, "/v1/matches/"+match+"/publish", match, &protocol.Grant{})
}

func checkOutageOfTheObjectStore(t *testing.T, server *s3test.Server) {
	var acceptsEvents atomic.Bool
	var savedDuration atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var event protocol.Event
		if err := json.NewDecoder(request.Body).Decode(&event); err != nil || event.Type == protocol.EventSaved && !acceptsEvents.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if event.Type == protocol.EventSaved && event.Data.Match == "stored" {
			savedDuration.Store(int64(event.Data.Duration))
		}
	}))
	t.Cleanup(receiver.Close)
	secretPath := filepath.Join(t.TempDir(), "secret")
	testenv.RequireNoError(t, os.WriteFile(secretPath, []byte("whsec_"+strings.Repeat("a", 32)), 0o600))
	c := startBucketCluster(t, server.NewConfig(t), map[cluster.Role][]string{
		cluster.RoleCoordinator: {"--webhook-url=" + receiver.URL, "--webhook-secret-file=" + secretPath},
	})
	backupPath := filepath.Join(t.TempDir(), "backup.gz")
	c.waitForAnswer("", func() error { return c.Client.ScheduleMatch(t.Context(), "stored", protocol.Schedule{Title: "Final"}) })
	testenv.Must(c.RunCommand(t, "backup", "--output="+backupPath))(t)
	c.publishMatches("stored", "deleted")
	c.waitForRelease("stored", "deleted")
	acceptsEvents.Store(true)
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if actual, expected := savedDuration.Load(), c.getRecord("stored").Duration; actual == 0 || actual != int64(expected) {
			return fmt.Errorf("match.saved has the duration %d after the release, expected %d", actual, expected)
		}
		return nil
	})
	// The tombstones of the played schedule are no deletion, and its absence from etcd is no loss.
	testenv.Must(c.RunCommand(t, "restore", "--input="+backupPath))(t)
	testenv.Must(c.RunCommand(t, "backup", "--output="+backupPath))(t)
	if record := c.getRecord("stored"); record.State != protocol.MatchEnded || record.Title != "Final" {
		t.Fatalf("the record after the restore is %+v", record)
	}
	c.waitForAnswer(protocol.CodeMatchEnded, func() error { return c.requestGrant("stored") })
	// etcd can have a released record until the mover's next pass, and would then answer for it during the outage.
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		output, err := c.RunCommand(t, "backup", "--output="+backupPath)
		if err == nil && !strings.Contains(output, "Wrote 0 match records") {
			t.Log("etcd still has a record:", output)
			return fmt.Errorf("the backup has printed %q, expected no record", output)
		}
		return err
	})

	c.SetFault(holdRequest)
	c.publishMatches("during", "dropped") // before any probe has failed
	c.waitForAlert("deadline exceeded")
	publisher := c.StartMatch(t, "live")
	testcluster.StartViewer(t, c.Client, "live").WaitForFrames(t, 10)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
	c.requireReplays("", "during")
	// Nothing denies that the stored match exists, and its ID stays taken.
	testenv.RequireCode(t, c.requestGrant("stored"), protocol.CodeUnavailable)
	err := c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/stored", auth.AnyMatch, &protocol.MatchInfo{})
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
	testenv.RequireErrorContains(t, c.Client.DeleteMatch(t.Context(), "dropped"), "the object store has not stored that yet")
	c.requireReplays(protocol.CodeUnknownMatch, "dropped")

	c.SetFault(refuseWrites) // a full bucket still lets a deletion free space
	c.waitForObjects("deleted", "ends", "frames", "records")
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		err := c.Client.DeleteMatch(t.Context(), "deleted")
		if !strings.Contains(fmt.Sprint(err), "QuotaExceeded") {
			return fmt.Errorf("the deletion returned %w", err)
		}
		return nil
	})
	c.waitForObjects("deleted")

	c.SetFault(nil)
	c.waitForRelease("during", "live")
	c.waitForObjects("dropped", "deleted")
	c.waitForObjects("deleted", "deleted")
	c.requireReplays("", "stored", "during")
	c.requireReplays(protocol.CodeUnknownMatch, "deleted", "dropped")
	c.waitForAlert("")
}

func checkClustersOnOneBucket(t *testing.T, server *s3test.Server) {
	config := server.NewConfig(t)
	first := startBucketCluster(t, config, nil)
	for _, match := range []string{"b", "a-kept", "a", "deleted"} {
		first.publishMatches(match)
	}
	first.waitForRelease("b", "a-kept", "a", "deleted")
	first.requireList("state=ended&order=newest&limit=3", "deleted", "a", "a-kept", "b")
	first.requireList("state=all&prefix=a&limit=1", "a", "a-kept")
	formatEnd := func(match string) string { return first.getRecord(match).EndedAt.Format(time.RFC3339Nano) }
	first.requireList("state=ended&limit=1&ended_since="+formatEnd("a-kept")+"&ended_before="+formatEnd("deleted"), "a", "a-kept")
	first.waitForAnswer("", func() error { return first.Client.SetKept(t.Context(), "a-kept", true) })
	first.waitForAnswer("", func() error { return first.Client.DeleteMatch(t.Context(), "deleted") })

	expiring := map[cluster.Role][]string{cluster.RoleArchive: {"--retention-age=1ms"}}
	second := startBucketCluster(t, config, expiring)
	second.requireList("state=ended&limit=2", "a", "a-kept", "b")
	second.requireReplays("", "a", "a-kept", "b")
	second.requireReplays(protocol.CodeUnknownMatch, "deleted")
	second.waitForAnswer(protocol.CodeForbidden, func() error { return second.Client.DeleteMatch(t.Context(), "a") })
	second.waitForAnswer(protocol.CodeForbidden, func() error { return second.Client.SetKept(t.Context(), "a-kept", false) })
	// The second cluster cannot know that the ID is taken. Its match expires, and the first cluster's stays.
	second.SetFault(holdRequest)
	testenv.RequireNoError(t, second.publishFrames("b", 1, 1))
	second.SetFault(nil)
	second.waitForObjects("b", "deleted", "ends", "frames", "records")
	ids := second.listIDs("state=ended&limit=1")
	if len(ids) != 3 || !strings.HasPrefix(ids[2], "b.") {
		t.Fatalf("the second cluster lists %v, expected an alias of b last", ids)
	}
	second.waitForAnswer("", func() error { return second.checkFrames(ids[2], "b") })
	first.requireList("state=ended", "a", "a-kept", "b")
	first.requireReplays("", "a", "a-kept", "b")

	expiring[cluster.RoleCoordinator] = []string{"--object-store-adopt=" + first.getRecord("a").Object.Directory}
	first.Close()
	second.Close()
	third := startBucketCluster(t, config, expiring)
	third.waitForObjects("a", "deleted")
	third.waitForObjects("b", "deleted", "deleted")
	third.requireList("state=ended", "a-kept")
	third.requireReplays("", "a-kept")
	third.waitForAnswer("", func() error { return third.Client.SetKept(t.Context(), "a-kept", false) })
	third.waitForObjects("a-kept", "deleted")
	third.requireReplays(protocol.CodeUnknownMatch, "a", "a-kept")
}
