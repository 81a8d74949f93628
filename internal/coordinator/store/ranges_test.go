package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const testPageSize = 100

// sortedKeys answers range requests as etcd does, and counts its work.
type sortedKeys struct {
	clientv3.KV
	keys                       []string
	requestCount, countedTotal int
}

func (s *sortedKeys) Get(_ context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	start, _ := slices.BinarySearch(s.keys, key)
	end, _ := slices.BinarySearch(s.keys, string(clientv3.OpGet(key, options...).RangeBytes()))
	s.requestCount, s.countedTotal = s.requestCount+1, s.countedTotal+end-start
	response := &clientv3.GetResponse{Count: int64(end - start), More: end-start > testPageSize}
	for _, found := range s.keys[start:min(end, start+testPageSize)] {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(found)})
	}
	return response, nil
}

// Paging to the end of the prefix would count each of these keys 250 times.
func TestRangesCountEachKeyAFewTimes(t *testing.T) {
	const keyCount = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	for name, formatID := range map[string]func(index int) string{
		"random":     func(index int) string { return fmt.Sprintf("%016x-%d", random.Uint64(), index) },
		"sequential": func(index int) string { return fmt.Sprint("ranked-", index) },
		"long":       func(index int) string { return fmt.Sprintf("%s%08d", strings.Repeat("z", 120), index) },
		"clustered":  func(index int) string { return fmt.Sprintf("%c-league-2027-%d", 'a'+index%5*5, index) },
	} {
		etcd := &sortedKeys{keys: []string{"history", "history0"}}
		for index := range keyCount {
			etcd.keys = append(etcd.keys, historyPrefix+formatID(index))
		}
		slices.Sort(etcd.keys)
		var visited []string
		testenv.RequireNoError(t, visitKeys(t.Context(), etcd, historyPrefix, testPageSize, func(pairs []*mvccpb.KeyValue) {
			for _, pair := range pairs {
				visited = append(visited, string(pair.Key))
			}
		}))
		t.Logf("%s IDs: %d requests counted %d keys", name, etcd.requestCount, etcd.countedTotal)
		if !slices.Equal(visited, etcd.keys[1:keyCount+1]) || etcd.countedTotal > 15*keyCount || etcd.requestCount > 10*keyCount/testPageSize {
			t.Errorf("%s IDs: %d of %d keys were visited", name, len(visited), keyCount)
		}
	}
}
