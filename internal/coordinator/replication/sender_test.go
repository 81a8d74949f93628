package replication

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
)

func TestSenderBatchesRecordsAndAnswersEachCall(t *testing.T) {
	const recordCount = 2000
	var requestCount atomic.Int32
	queued := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		<-queued
		requestCount.Add(1)
		var records []cluster.MatchRecord
		if err := httpapi.ReadJSON(request, nodeapi.MaxRequestSize, &records); err != nil {
			t.Error(err)
		}
		replicas := make([]nodeapi.Replica, len(records))
		for index := range records {
			replicas[index].Summary.Record = &records[index]
		}
		httpapi.WriteJSON(w, http.StatusOK, replicas)
	}))
	defer node.Close()
	view := cluster.View{Nodes: map[string]cluster.Node{"a": {InternalURL: node.URL}}}
	client := nodeapi.NewClient(func() *cluster.View { return &view }, nil)
	defer client.Close()
	sender := NewSender(client)
	calls := make([]<-chan nodeapi.Response[nodeapi.Replica], recordCount)
	for index := range calls {
		calls[index] = sender.StoreRecord([]string{"a", "unknown"}, &cluster.MatchRecord{Title: fmt.Sprint(index)})
	}
	close(queued)
	for index, responses := range calls {
		for range 2 {
			response := <-responses
			if (response.Err == nil) != (response.Node == "a") || response.Err == nil && response.Body.Summary.Record.Title != fmt.Sprint(index) {
				t.Fatalf("call %d got %+v", index, response)
			}
		}
	}
	if count, limit := int(requestCount.Load()), recordCount/maxBatchRecordCount+1+maxRequestsPerNode; count > limit {
		t.Errorf("%d records took %d requests; expected at most %d", recordCount, count, limit)
	}
}
