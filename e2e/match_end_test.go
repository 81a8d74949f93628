package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func publishOneFrame(t *testing.T, c *testcluster.Cluster, match string) *client.Publisher {
	t.Helper()
	options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}}
	publisher := testenv.Must(c.Client.Publish(testcluster.NewContext(t), match, options))(t)
	t.Cleanup(publisher.Close)
	testenv.Must(publisher.WriteFrame(client.EncodedFrame{Timestamp: time.Millisecond, Payload: []byte{1}}))(t)
	return publisher
}

func killRoles(c *testcluster.Cluster, roles ...cluster.Role) {
	for _, role := range roles {
		for _, node := range c.ListNodes(role) {
			node.Kill()
		}
	}
}

// waitForFinalAnswer repeats a publish request while the answer is unavailable or encoder_active.
func waitForFinalAnswer(t *testing.T, c *testcluster.Cluster, match string) (answer error) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		answer = c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/"+match+"/publish", match, nil)
		if answer != nil && (protocol.AsError(answer).IsRetryable() || protocol.AsError(answer).Code == protocol.CodeEncoderActive) {
			return answer
		}
		return nil
	})
	return answer
}

func TestUnreportedEndPreventsGrantsAndStopsTickets(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
	publisher := publishOneFrame(t, c, "final")
	killRoles(c, cluster.RoleCoordinator)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	killRoles(c, cluster.RoleOrigin, cluster.RoleArchive)
	for _, id := range []string{"coordinator-0", "origin-0", "origin-1"} {
		testenv.RequireNoError(t, c.FindNode(id).Start())
	}
	waitForRefusal := func(action, expected string) {
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			err := c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/final/"+action, "final", nil)
			if answer := fmt.Sprint(err); !strings.Contains(answer, expected) {
				return fmt.Errorf("%s returned %s; expected %q", action, answer, expected)
			}
			return nil
		})
	}
	waitForRefusal("publish", "cannot tell whether")
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	waitForRefusal("watch", string(protocol.CodeMatchEnded))
}

func TestEncoderRestartsDuringAnArchiveOutage(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
	testenv.RequireNoError(t, waitForFinalAnswer(t, c, "never-connected"))
	publishOneFrame(t, c, "crashed").Close()
	killRoles(c, cluster.RoleArchive)
	for _, match := range []string{"never-connected", "crashed"} {
		testenv.RequireNoError(t, waitForFinalAnswer(t, c, match))
	}
}

func TestEndWithoutArchiveNodesIsConfirmedOnlyOnceRecorded(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	publisher := publishOneFrame(t, c, "final")
	killRoles(c, cluster.RoleCoordinator)
	result, ctx := make(chan error, 1), testcluster.NewContext(t)
	go func() { result <- publisher.Finish(ctx) }()
	select {
	case err := <-result:
		t.Fatalf("Finish returned %v without a coordinator", err)
	case <-time.After(time.Second):
	}
	testenv.RequireNoError(t, c.Start(ctx))
	testenv.RequireErrorContains(t, <-result, "1 of 1 frames were not saved")
	killRoles(c, cluster.RoleOrigin)
	testenv.RequireCode(t, waitForFinalAnswer(t, c, "final"), protocol.CodeMatchEnded)
}

// Without an archive quorum, only the origins' memory holds the fence of the replaced epoch.
func TestReplacedEncoderGetsNoEndConfirmation(t *testing.T) {
	t.Parallel()
	for name, forgetMatch := range map[string]func(*testing.T, *localcluster.Node){
		"the origin restarts": func(t *testing.T, origin *localcluster.Node) {
			origin.Kill()
			testenv.RequireNoError(t, origin.Start())
		},
		"the origin closes the unused match": func(t *testing.T, origin *localcluster.Node) {
			testenv.WaitUntil(t, testcluster.Timeout, func() error {
				if !strings.Contains(fetchAdminPage(t, origin, "/metrics"), "\ntuvalo_hosted_matches 0\n") {
					return errors.New("the origin still holds the match")
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, clusterCoreCount)
			f := &secureFixture{Cluster: testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})}
			url, publish := f.newPublish(t, "final")
			killRoles(f.Cluster, cluster.RoleArchive)
			testenv.RequireNoError(t, waitForFinalAnswer(t, f.Cluster, "final"))
			forgetMatch(t, f.FindNode("origin-0"))
			testenv.RequireNoError(t, f.Start(testcluster.NewContext(t)))
			killRoles(f.Cluster, cluster.RoleCoordinator)

			conn := f.openSocket(t, url, &publish, &protocol.Activate{}, &protocol.End{Last: protocol.FrameID{Epoch: 1}})
			result := make(chan error, 1)
			go func() { result <- readEndResult(conn) }()
			testenv.WaitUntil(t, testcluster.Timeout, func() error {
				if len(result) == 0 && !strings.Contains(f.ReadLogs(t)["origin-0.log"], "an End waits for a coordinator") {
					return errors.New("the origin has neither answered the End nor failed to report it")
				}
				return nil
			})
			time.Sleep(3 * time.Second) // an origin that confirms the End after a timeout does so meanwhile
			testenv.RequireNoError(t, f.FindNode("coordinator-0").Start())
			testenv.RequireCode(t, <-result, protocol.CodeEncoderReplaced)
			testenv.RequireNoError(t, f.WaitReady(testcluster.NewContext(t)))
			testenv.RequireNoError(t, publishOneFrame(t, f.Cluster, "final").Finish(testcluster.NewContext(t)))
		})
	}
}

// readEndResult returns nil for the echo of End, or else the server's Error.
func readEndResult(conn *wsconn.Conn) error {
	for {
		message, err := conn.Receive()
		switch message := message.(type) {
		case *protocol.Error:
			return message
		case *protocol.End, nil:
			return err
		}
	}
}

func TestRestartedOriginThatVerifiedTheEpochConfirmsEndWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_LOG_LEVEL=debug"}
	}})
	publisher := publishOneFrame(t, c, "final")
	killRoles(c, cluster.RoleOrigin)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if !strings.Contains(c.ReadLogs(t)["origin-0.log"], "epoch verified") {
			return errors.New("the origin has not verified the epoch")
		}
		return nil
	})
	killRoles(c, cluster.RoleCoordinator)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
}
