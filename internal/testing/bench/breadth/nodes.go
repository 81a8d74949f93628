package breadth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// simulatedNode sends the requests of a membership.Agent. It keeps no view, because
// a thousand views in one process would cost more than the coordinators do.
type simulatedNode struct {
	cluster.Node
	index      int
	httpClient *http.Client
}

func (b *benchmark) listInternalURLs() (urls []string) {
	for _, coordinator := range b.ListNodes(cluster.RoleCoordinator) {
		urls = append(urls, coordinator.InternalURL)
	}
	return urls
}

// startNode sends heartbeats to every coordinator until ctx ends.
func (b *benchmark) startNode(
	ctx context.Context, role cluster.Role, index int, describeLoad func(*simulatedNode) cluster.Load,
) (*simulatedNode, error) {
	security, err := auth.LoadRole(b.Spec.CredentialsDirectory, role)
	if err != nil {
		return nil, err
	}
	// No process listens on port 1.
	address := fmt.Sprintf("https://127.1.%d.%d:1", index/250, 1+index%250)
	node := &simulatedNode{
		Node:  cluster.Node{ID: fmt.Sprintf("simulated-%s-%d", role, index), Role: role, PublicURL: address, InternalURL: address, Live: true},
		index: index, httpClient: membership.NewHTTPClient(security.InternalClientTLS(cluster.RoleCoordinator)),
	}
	heartbeat, startedAt := membership.Heartbeat{Instance: rand.Uint64() | 1, TokenKeys: security.ListTokenKeys()}, time.Now()
	heartbeat.Node, heartbeat.Ready = node.Node, true
	for _, url := range b.listInternalURLs() {
		b.tasks.Go(func() {
			defer node.httpClient.CloseIdleConnections()
			heartbeat, encoder := heartbeat, &membership.HeartbeatEncoder{}
			for delay := rand.N(membership.HeartbeatInterval); wait.Sleep(ctx, delay) == nil; {
				heartbeat.Load = describeLoad(node)
				heartbeat.Load.UptimeMillis, heartbeat.Load.WallTime = time.Since(startedAt).Milliseconds(), time.Now().UTC()
				sentAt := time.Now()
				reply, err := encoder.SendHeartbeat(heartbeat, func(encoded *membership.Heartbeat) (membership.HeartbeatReply, error) {
					return b.sendHeartbeat(ctx, node, url, encoded)
				})
				if err == nil {
					heartbeat.Known = reply.Version
				}
				if reply.Revocations != nil {
					heartbeat.RevocationVersion = reply.Revocations.Version
				}
				heartbeat.WasDelayed = time.Since(sentAt) > membership.LateReplyDelay
				delay = membership.HeartbeatInterval - rand.N(membership.HeartbeatInterval/10) - time.Since(sentAt)
			}
		})
	}
	return node, nil
}

// sendHeartbeat records no sample for a coordinator that has been killed.
func (b *benchmark) sendHeartbeat(
	ctx context.Context, node *simulatedNode, url string, heartbeat *membership.Heartbeat,
) (reply membership.HeartbeatReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, membership.HeartbeatTimeout)
	defer cancel()
	body, _ := json.Marshal(heartbeat) // its numbers are finite
	sentAt := time.Now()
	content, err := node.sendRequest(ctx, url+membership.HeartbeatPath, body)
	if err == nil {
		// The nodes are the reply's only large field, and the benchmark has no use for them.
		if head, tail, hasNodes := bytes.Cut(content, []byte(`"nodes":[`)); hasNodes {
			_, tail, _ = bytes.Cut(tail, []byte("}],"))
			content = slices.Concat(head, tail)
		}
		err = json.Unmarshal(content, &reply)
	}
	b.samples.addBytes(heartbeatSample, len(body))
	if err == nil || !isConnectionError(err) && protocol.AsError(err).Code != protocol.CodeStaleRevision {
		b.samples.addResult(heartbeatSample, sentAt, err)
	}
	return reply, err
}

func isConnectionError(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// sendRequest posts body to the internal address, and returns the response's body.
func (n *simulatedNode) sendRequest(ctx context.Context, address string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.Cluster.AddToURL(address), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := n.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := httpapi.ReadError(response); err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	_, err = content.ReadFrom(response.Body)
	return content.Bytes(), err
}
