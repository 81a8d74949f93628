package store

import (
	"bytes"
	"context"
	"math/big"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd counts all keys of a range under a lock, whatever the limit of the request. Paging to the end of a prefix
// therefore takes quadratic time, and stops all writes meanwhile. See journal/decisions/match-index.md.

const (
	loadPageSize = 2000
	// loadRequestTimeout covers the first request of visitKeys, which counts all keys.
	loadRequestTimeout = time.Minute
	// maxSuffixSize exceeds the length of every match ID.
	maxSuffixSize = 130
	// maxWidthGrowth bounds how far a request after an empty range can overshoot.
	maxWidthGrowth = 16
)

// parseKeyNumber maps the suffixes of keys to integers in the same order.
func parseKeyNumber(suffix []byte) *big.Int {
	padded := make([]byte, maxSuffixSize)
	copy(padded, suffix)
	return new(big.Int).SetBytes(padded)
}

func readRange(ctx context.Context, client clientv3.KV, start, end string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, loadRequestTimeout)
	defer cancel()
	return client.Get(ctx, start, append(options, clientv3.WithRange(end))...)
}

// visitKeys calls visit with all keys below prefix, without values, in pages and in order. It adapts the width of each
// requested range to the density of the keys before it, so that etcd counts few keys beyond a page.
func visitKeys(ctx context.Context, client clientv3.KV, prefix string, pageSize int64, visit func([]*mvccpb.KeyValue)) error {
	prefixEnd := clientv3.GetPrefixRangeEnd(prefix)
	for start, end, width := prefix, prefixEnd, new(big.Int); start != prefixEnd; {
		response, err := readRange(ctx, client, start, end, clientv3.WithLimit(pageSize), clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		if visit(response.Kvs); response.More {
			first, last := response.Kvs[0].Key, response.Kvs[len(response.Kvs)-1].Key
			start = string(last) + "\x00"
			width.Sub(parseKeyNumber(last[len(prefix):]), parseKeyNumber(first[len(prefix):])).Add(width, big.NewInt(1))
		} else if start = end; start != prefixEnd {
			width.Mul(width, big.NewInt(min(maxWidthGrowth, pageSize/max(response.Count, 1))))
		}
		end = prefixEnd
		if position := parseKeyNumber([]byte(start[len(prefix):])); position.Add(position, width).BitLen() <= 8*maxSuffixSize {
			end = prefix + string(bytes.TrimRight(position.FillBytes(make([]byte, maxSuffixSize)), "\x00"))
		}
	}
	return nil
}
