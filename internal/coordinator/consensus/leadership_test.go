package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// startMembers runs a cluster of three until the test ends.
func startMembers(t *testing.T) (members []*Member, urls []string) {
	var servers []*httptest.Server
	for range replicatedMemberCount {
		server := httptest.NewUnstartedServer(nil)
		t.Cleanup(server.Close)
		servers, urls = append(servers, server), append(urls, "http://"+server.Listener.Addr().String())
	}
	for index, server := range servers {
		member := testenv.Must(NewMember(MemberConfig{
			Directory: t.TempDir(), SelfURL: urls[index], URLs: urls,
			Security: auth.NewInsecure(), Logger: slog.New(slog.DiscardHandler),
		}))(t)
		members, server.Config.Handler = append(members, member), member
		server.Start()
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for _, member := range members {
		group.Go(func() {
			if err := member.Run(t.Context(), func(context.Context, *clientv3.Client) {}); err != nil {
				t.Error(err)
			}
		})
	}
	return members, urls
}

func TestLeadershipMovesToTheNamedPeer(t *testing.T) {
	members, urls := startMembers(t)
	for _, successor := range []int{0, 1} {
		testenv.WaitUntil(t, time.Minute, func() (err error) {
			if server, _ := members[successor].getServer(); server != nil && server.Leader() == server.MemberID() {
				return nil
			}
			for index, member := range members {
				if index != successor {
					_, transferError := member.TransferLeadership(t.Context(), urls[successor])
					err = errors.Join(err, transferError)
				}
			}
			return errors.Join(errors.New("the successor is not the leader"), err)
		})
	}
}
