package replication

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

// Limits of the requests of a Sender to one node.
const (
	maxBatchRecordCount = 128
	maxBatchByteCount   = 512 << 10
	maxRequestsPerNode  = 4
)

// Sender stores match records on archive nodes. It combines the records that wait for one node into batches,
// so that a restart of a node with thousands of live matches costs few requests and syncs. It is safe for concurrent use.
type Sender struct {
	nodes  *nodeapi.Client
	mutex  sync.Mutex
	queues map[string]*sendQueue
}

type sendQueue struct {
	calls       []sendCall
	workerCount int
}

type sendCall struct {
	encoded   json.RawMessage
	responses chan<- nodeapi.Response[nodeapi.Replica]
}

// NewSender returns a sender that has goroutines only while records wait.
func NewSender(nodes *nodeapi.Client) *Sender {
	return &Sender{nodes: nodes, queues: map[string]*sendQueue{}}
}

// StoreRecord sends match to nodes, which fences its earlier ledgers there. The channel receives one response
// for each node, and need not be drained.
func (s *Sender) StoreRecord(nodes []string, match *cluster.MatchRecord) <-chan nodeapi.Response[nodeapi.Replica] {
	responses := make(chan nodeapi.Response[nodeapi.Replica], len(nodes))
	encoded, _ := json.Marshal(match) // the store has encoded it
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		if s.queues[node] == nil {
			s.queues[node] = &sendQueue{}
		}
		queue := s.queues[node]
		if queue.calls = append(queue.calls, sendCall{encoded, responses}); queue.workerCount < maxRequestsPerNode {
			queue.workerCount++
			go s.sendBatches(node, queue)
		}
	}
	return responses
}

func (s *Sender) sendBatches(node string, queue *sendQueue) {
	for batch := s.takeBatch(node, queue); len(batch) > 0; batch = s.takeBatch(node, queue) {
		records := make([]json.RawMessage, len(batch))
		for index, call := range batch {
			records[index] = call.encoded
		}
		response := <-nodeapi.CallNodes[[]nodeapi.Replica](context.Background(), s.nodes, []string{node}, nodeapi.RecordsPath, records)
		if response.Err == nil && len(response.Body) != len(batch) {
			response.Err = fmt.Errorf("%s: received %d replicas; expected %d", node, len(response.Body), len(batch))
		}
		if response.Err != nil { // the waiting calls fail too, which bounds the queue of a node that does not answer
			s.mutex.Lock()
			batch, queue.calls = append(batch, queue.calls...), nil
			s.mutex.Unlock()
			response.Body = make([]nodeapi.Replica, len(batch))
		}
		for index, call := range batch {
			call.responses <- nodeapi.Response[nodeapi.Replica]{Node: node, Body: response.Body[index], Err: response.Err}
		}
	}
}

// takeBatch ends the calling worker if it returns no call.
func (s *Sender) takeBatch(node string, queue *sendQueue) (batch []sendCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for byteCount := 0; len(queue.calls) > 0 && len(batch) < maxBatchRecordCount && byteCount < maxBatchByteCount; {
		byteCount += len(queue.calls[0].encoded)
		batch, queue.calls = append(batch, queue.calls[0]), queue.calls[1:]
	}
	if len(batch) == 0 {
		if queue.workerCount--; queue.workerCount == 0 {
			delete(s.queues, node)
		}
	}
	return batch
}
