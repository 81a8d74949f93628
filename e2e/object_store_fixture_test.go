package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const storedFrameCount = 5

// bucketCluster moves each finished match to the object store at once.
type bucketCluster struct {
	*testcluster.Cluster
	*s3test.Proxy
	t *testing.T
	// objects bypasses the proxy.
	objects *objectstore.Client
}

// startBucketCluster gives the nodes of each role their further arguments.
func startBucketCluster(t *testing.T, config objectstore.Config, arguments map[cluster.Role][]string) *bucketCluster {
	return startSizedBucketCluster(t, config, 3, arguments)
}

func startSizedBucketCluster(t *testing.T, config objectstore.Config, archiveCount int, arguments map[cluster.Role][]string) *bucketCluster {
	c := &bucketCluster{t: t, objects: testenv.Must(objectstore.NewClient(config))(t), Proxy: s3test.StartProxy(t, &config)}
	c.Cluster = testcluster.Start(t, localcluster.Spec{Archives: archiveCount, TLS: true, ConfigureNode: func(node *localcluster.NodeSpec) {
		switch node.Role {
		case cluster.RoleCoordinator:
			node.Arguments = append(config.FormatArguments(), "--object-store-after=1ms")
		case cluster.RoleArchive:
			node.Arguments = config.FormatArguments()
		}
		node.Arguments = append(node.Arguments, arguments[node.Role]...)
	}})
	return c
}

func newStoredPayload(match string, index, size int) []byte {
	pattern := fmt.Appendf(nil, "%s %d,", match, index)
	return bytes.Repeat(pattern, size/len(pattern)+1)
}

// publishFrames publishes a whole match, and returns once it is saved.
func (c *bucketCluster) publishFrames(match string, frameCount, frameSize int) error {
	ctx := testcluster.NewContext(c.t)
	options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}}
	publisher, err := c.Client.Publish(ctx, match, options)
	if err != nil {
		return err
	}
	defer publisher.Close()
	for index := 0; index < frameCount && err == nil; index++ {
		timestamp := time.Duration(index+1) * time.Second / 30
		_, err = publisher.WriteFrame(client.EncodedFrame{Timestamp: timestamp, Payload: newStoredPayload(match, index, frameSize)})
	}
	return errors.Join(err, publisher.Finish(ctx))
}

func (c *bucketCluster) publishMatches(matches ...string) {
	c.t.Helper()
	var publishers errgroup.Group
	publishers.SetLimit(4)
	for _, match := range matches {
		publishers.Go(func() error { return c.publishFrames(match, storedFrameCount, 1000) })
	}
	testenv.RequireNoError(c.t, publishers.Wait())
}

// checkFrames returns the error of a replay of id. It fails the test if that has a wrong frame, or succeeds with too few.
func (c *bucketCluster) checkFrames(id, publishedAs string) error {
	c.t.Helper()
	replay, err := c.Client.Replay(testcluster.NewContext(c.t), id, client.ReplayOptions{})
	if err != nil {
		return err
	}
	defer replay.Close()
	for index := 0; ; index++ {
		frame, err := replay.ReadFrame()
		switch {
		case errors.Is(err, io.EOF) && index == storedFrameCount:
			return nil
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case err != nil || !bytes.Equal(frame.Payload, newStoredPayload(publishedAs, index, 1000)):
			c.t.Fatalf("frame %d of match %s is %.40q, with the error %v", index, id, frame.Payload, err)
		}
	}
}

// waitForAnswer repeats call while its error is retryable, and requires the code of the final answer.
func (c *bucketCluster) waitForAnswer(expected protocol.ErrorCode, call func() error) {
	c.t.Helper()
	var answer error
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		if answer = call(); answer != nil && protocol.AsError(answer).IsRetryable() {
			return answer
		}
		return nil
	})
	testenv.RequireCode(c.t, answer, expected)
}

func (c *bucketCluster) requireReplays(expected protocol.ErrorCode, matches ...string) {
	c.t.Helper()
	for _, match := range matches {
		c.waitForAnswer(expected, func() error { return c.checkFrames(match, match) })
	}
}

func (c *bucketCluster) getRecord(match string) (record cluster.MatchRecord) {
	c.t.Helper()
	c.waitForAnswer("", func() error {
		return c.Client.Call(c.t.Context(), http.MethodGet, "/v1/matches/"+match+"/assignment", auth.AnyMatch, &record)
	})
	return record
}

// waitForRelease waits until the records of matches name no archive node.
func (c *bucketCluster) waitForRelease(matches ...string) {
	c.t.Helper()
	for _, match := range matches {
		testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
			if record := c.getRecord(match); !record.IsReleased() || record.State != protocol.MatchEnded {
				return fmt.Errorf("match %s is not released: %+v", match, record)
			}
			return nil
		})
	}
}

// listObjectKinds returns the sorted second components of the names of the objects of match. The
// versions of a record count once, because a conflict in etcd can add one.
func (c *bucketCluster) listObjectKinds(match string) (kinds []string) {
	c.t.Helper()
	names, _, err := c.objects.ListNames(c.t.Context(), "", "", math.MaxInt)
	testenv.RequireNoError(c.t, err)
	for _, name := range names {
		if isOfMatch(name, match) {
			kinds = append(kinds, strings.Split(name, "/")[1])
		}
	}
	slices.Sort(kinds)
	return slices.CompactFunc(kinds, func(a, b string) bool { return a == b && (a == "records" || a == "ends") })
}

func isOfMatch(name, match string) bool {
	return strings.Contains(name, "/"+match+"!") || strings.Contains(name, "-"+match+"!")
}

func (c *bucketCluster) waitForObjects(match string, expectedKinds ...string) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		if kinds := c.listObjectKinds(match); !slices.Equal(kinds, expectedKinds) {
			return fmt.Errorf("match %s has the objects %v, expected %v", match, kinds, expectedKinds)
		}
		return nil
	})
}

// listIDs follows the pages of a list.
func (c *bucketCluster) listIDs(query string) (ids []string) {
	c.t.Helper()
	for after := ""; ; {
		var page protocol.MatchList
		c.waitForAnswer("", func() error {
			return c.Client.Call(c.t.Context(), http.MethodGet, "/v1/matches?"+query+"&after="+after, auth.AnyMatch, &page)
		})
		for _, info := range page.Matches {
			ids = append(ids, info.Match)
		}
		if after = page.Next; after == "" {
			return ids
		}
	}
}

func (c *bucketCluster) requireList(query string, expected ...string) {
	c.t.Helper()
	if actual := c.listIDs(query); !slices.Equal(actual, expected) {
		c.t.Fatalf("the list with %s has %v, expected %v", query, actual, expected)
	}
}

// waitForAlert waits until the status has a problem of the object store that contains text, or none if text is empty.
func (c *bucketCluster) waitForAlert(text string) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		var status cluster.Status
		if err := c.Client.Call(c.t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status); err != nil {
			return err
		}
		problems := fmt.Sprint(status.Health.Problems)
		if strings.Contains(problems, "Object store") != (text != "") || !strings.Contains(problems, text) {
			return fmt.Errorf("the problems are %s, expected one with %q", problems, text)
		}
		return nil
	})
}

// refuseWrites is the fault of a full bucket.
func refuseWrites(w http.ResponseWriter, request *http.Request, server http.Handler) {
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		_, _ = io.Copy(io.Discard, request.Body)
		s3test.WriteError(w, http.StatusForbidden, "QuotaExceeded")
	} else {
		server.ServeHTTP(w, request)
	}
}

// holdRequest is the fault of a server that does not answer.
func holdRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body) // or the server would not notice the end of the connection
	<-request.Context().Done()
	panic(http.ErrAbortHandler)
}
