package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ReadNodes returns the current records of all nodes, and the revision of etcd at which it read them.
func (s *Store) ReadNodes(ctx context.Context) (all map[string]Node, revision int64, err error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+nodePrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, 0, err
	}
	all = map[string]Node{}
	for _, pair := range response.Get().Kvs {
		node := Node{Revision: pair.ModRevision, CreateRevision: pair.CreateRevision}
		if err := decodeValue(pair, &node); err != nil {
			return nil, 0, err
		}
		all[node.ID] = node
	}
	return all, response.Get().Header.Revision, nil
}

// UpdateNode applies change to the record of node id, given the current records of all nodes.
// It returns ErrConflict if any of them was written meanwhile, so change can enforce a rule across nodes.
func (s *Store) UpdateNode(ctx context.Context, id string, change func(node *Node, all map[string]Node) error) error {
	all, revision, err := s.ReadNodes(ctx)
	if err != nil {
		return err
	}
	node := all[id]
	if err := change(&node, all); err != nil {
		return err
	}
	return s.PutNode(ctx, node, clientv3.Compare(clientv3.ModRevision(s.config.Prefix+nodePrefix), "<", revision+1).WithPrefix())
}
