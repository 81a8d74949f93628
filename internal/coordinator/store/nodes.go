package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// UpdateNode applies change to the record of node id, given the current records of all nodes.
// It returns ErrConflict if any of them was written meanwhile, so change can enforce a rule across nodes.
func (s *Store) UpdateNode(ctx context.Context, id string, change func(node *Node, all map[string]Node) error) error {
	prefix := s.config.Prefix + nodePrefix
	response, err := s.executeOperation(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	all := map[string]Node{}
	for _, pair := range response.Get().Kvs {
		node := Node{Revision: pair.ModRevision}
		if err := decodeValue(pair, &node); err != nil {
			return err
		}
		all[node.ID] = node
	}
	node := all[id]
	if err := change(&node, all); err != nil {
		return err
	}
	return s.PutNode(ctx, node, clientv3.Compare(clientv3.ModRevision(prefix), "<", response.Get().Header.Revision+1).WithPrefix())
}
