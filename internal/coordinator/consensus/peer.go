package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	statePath   = "/internal/v1/etcd/state"
	replacePath = "/internal/v1/etcd/replace"

	peerTimeout = 2 * time.Second
	// raftWriteTimeout is the value that etcd's own peer listener uses.
	raftWriteTimeout   = 5 * time.Second
	maxReplaceBodySize = 4096
)

var errEtcdStopped = protocol.Errorf(protocol.CodeUnavailable, "etcd is not running on this coordinator")

type replaceRequest struct {
	URL string `json:"url"`
}

type replaceReply struct {
	MemberURLs []string `json:"member_urls"`
}

// ServeHTTP serves raft and the rejoin protocol. The caller must admit only coordinators.
func (m *Member) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	server, raftHandler := m.getServer()
	switch {
	case request.URL.Path == statePath && m.history.Load() != nil:
		state, _ := m.readState() // an unreadable log counts as none
		httpapi.WriteJSON(w, http.StatusOK, state)
	case server == nil:
		httpapi.WriteError(w, errEtcdStopped)
	case request.URL.Path == replacePath && request.Method == http.MethodPost:
		reply, err := m.replaceMember(request, server)
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, reply)
	default:
		serveRaft(raftHandler, w, request)
	}
}

// serveRaft keeps net/http from logging a crash when etcd refuses a message, such as one for the previous identity
// of a member that has rejoined. etcd logs the error, and then panics with it to close the connection.
func serveRaft(handler http.Handler, w http.ResponseWriter, request *http.Request) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case runtime.Error:
			panic(value)
		case error:
			panic(http.ErrAbortHandler)
		default:
			panic(value)
		}
	}()
	handler.ServeHTTP(raftWriter{w}, request)
}

// raftWriter keeps a partitioned peer from blocking etcd's stream writer.
type raftWriter struct{ http.ResponseWriter }

func (w raftWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(raftWriteTimeout)) // Write fails too
	return w.ResponseWriter.Write(data)
}

func (w raftWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next Write fails too
}

func (m *Member) readState() (memberState, error) {
	state := memberState{URL: m.config.SelfURL, Joined: fileutil.Exist(m.getJoinedPath()), Joining: m.isJoining.Load(), Removed: m.isRemoved.Load()}
	state.Defragmenting = m.isDefragmenting.Load()
	state.MemberCount = int(m.memberCount.Load())
	state.Copied, state.PeerIndexes = m.history.Load().isCopied(), m.history.Load().current.Load().PeerIndexes
	if server, _ := m.getServer(); server != nil && server.Leader() != 0 {
		state.HasLeader, state.AppliedIndex = true, server.AppliedIndex()
		return state, nil
	}
	var err error
	if directory := datadir.ToWALDir(m.getEtcdDirectory()); wal.Exist(directory) {
		state.LogTerm, state.LogIndex, err = m.readLogEnd(directory)
	}
	state.LogUnreadable = err != nil
	return state, err
}

// fetchPeerStates returns the states of the peers that answer.
func (m *Member) fetchPeerStates(ctx context.Context) []memberState {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	states := make([]memberState, len(m.peerURLs))
	var group sync.WaitGroup
	for index, peerURL := range m.peerURLs {
		group.Go(func() {
			if err := httpapi.CallJSON(ctx, m.httpClient, http.MethodGet, m.config.Identity.AddToURL(peerURL+statePath), nil, &states[index]); err != nil {
				m.config.Logger.Debug("coordinator did not answer", "url", peerURL, "error", err)
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(states, func(state memberState) bool { return state.URL == "" })
}

// requestReplacement asks one of the peers that have a leader, of which there must be one.
func (m *Member) requestReplacement(ctx context.Context, peers []memberState) (memberURLs []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
	defer cancel()
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer memberState) bool { return !peer.HasLeader })
	var reply replaceReply
	err = httpapi.CallJSON(ctx, m.httpClient, http.MethodPost, m.config.Identity.AddToURL(peers[rand.IntN(len(peers))].URL+replacePath),
		&replaceRequest{URL: m.config.SelfURL}, &reply)
	return reply.MemberURLs, err
}

// replaceMember gives the requesting coordinator a new raft identity, so that
// nothing that its old identity acknowledged or voted for is attributed to it.
func (m *Member) replaceMember(request *http.Request, server *etcdserver.EtcdServer) (reply replaceReply, err error) {
	var body replaceRequest
	if err := httpapi.ReadJSON(request, maxReplaceBodySize, &body); err != nil {
		return reply, err
	}
	peerURLs, err := types.NewURLs([]string{body.URL})
	if err != nil || !slices.Contains(m.peerURLs, body.URL) {
		return reply, protocol.Errorf(protocol.CodeForbidden, "url %.200q is not another coordinator in --coordinators of %s", body.URL, m.config.SelfURL)
	}
	ctx, cancel := context.WithTimeout(request.Context(), peerTimeout)
	defer cancel()
	m.replaceMutex.Lock()
	defer m.replaceMutex.Unlock()
	// A leader without a quorum would keep the removal in its log, and commit it as
	// soon as the requester resumed with its old identity.
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return reply, fmt.Errorf("confirm the etcd quorum: %w", err)
	}
	for _, member := range server.Cluster().Members() {
		if member.ID == server.MemberID() && !slices.Contains(member.PeerURLs, m.config.SelfURL) {
			member.PeerURLs = []string{m.config.SelfURL} // a single member may have changed its address
			_, err = server.UpdateMember(ctx, *member)
		} else if slices.Contains(member.PeerURLs, body.URL) {
			_, err = server.RemoveMember(ctx, uint64(member.ID))
		}
		if err != nil {
			return reply, fmt.Errorf("change etcd member %s: %w", member.ID, err)
		}
	}
	// The random cluster name only salts the ID, which must differ from every removed one.
	members, err := server.AddMember(ctx, *etcdmembership.NewMember("", peerURLs, fmt.Sprint(rand.Uint64()), nil))
	if err != nil {
		return reply, fmt.Errorf("add an etcd member for %s: %w", body.URL, err)
	}
	for _, member := range members {
		reply.MemberURLs = append(reply.MemberURLs, member.PeerURLs...)
	}
	return reply, nil
}
