package store

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// WriteHistory stores decided matches and the uptime without conditions, events or copies. No coordinator may be
// using that etcd. It lets a benchmark write a month of records in a minute.
func WriteHistory(ctx context.Context, client *clientv3.Client, prefix string, matches []Match, uptime time.Duration) error {
	for page := range slices.Chunk(matches, maxTransactionSize-1) {
		writes := []clientv3.Op{clientv3.OpPut(prefix+uptimeKey, uptime.String())}
		for index := range page {
			value, err := encodeRecord(&page[index])
			if err != nil {
				return err
			}
			writes = append(writes, clientv3.OpPut(prefix+historyPrefix+page[index].Match, prependEntry(&page[index], value)))
		}
		if _, err := client.Txn(ctx).Then(writes...).Commit(); err != nil {
			return err
		}
	}
	return nil
}

// WriteDirectory makes the etcd of WriteHistory the owner of directory since the uptime 0, so that its ends keep their ages.
func WriteDirectory(ctx context.Context, client *clientv3.Client, prefix, directory string) error {
	_, err := client.Put(ctx, prefix+directoryPrefix+directory, "")
	return err
}
