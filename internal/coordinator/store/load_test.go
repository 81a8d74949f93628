package store

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// listStoredForms returns match as plain JSON, compressed, with an entry, and with an entry of another version.
func listStoredForms(t testing.TB, match *Match) (pairs []*mvccpb.KeyValue) {
	compressed := testenv.Must(encodeRecord(match))(t)
	current := []byte(prependEntry(match, compressed))
	otherVersion := slices.Clone(current)
	entry, _ := splitEntry(otherVersion)
	entry[0]++
	for _, value := range [][]byte{testenv.Must(json.Marshal(match))(t), compressed, current, otherVersion} {
		pairs = append(pairs, &mvccpb.KeyValue{Key: []byte(historyPrefix + match.Match), Value: value, ModRevision: match.Revision})
	}
	return pairs
}

func newSettledMatch(index int) *Match {
	match, id := &Match{Revision: 7}, fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(index)))
	match.MatchRecord, _ = inventorytest.NewSettledMatch(id, time.Unix(int64(1+index), 0).UTC(), 1, "archive-2", "archive-0", "archive-1")
	match.EndMark = EndMark{EndedAt: match.EndedAt, Uptime: time.Duration(index)}
	return match
}

func TestEveryStoredFormOfARecordHasTheSameEntry(t *testing.T) {
	match := newSettledMatch(1)
	match.RetiringArchives, match.RetiredArchives, match.KeepVersion, match.EndMark.IsImported = []string{"a"}, []string{"c", "b"}, 1, true
	for index, pair := range listStoredForms(t, match) {
		entry, decoded := testenv.Must(decodeEntry(historyPrefix, pair))(t), testenv.Must(decodeMatch(pair))(t)
		if !reflect.DeepEqual(entry, newEntry(match)) || !reflect.DeepEqual(&decoded, match) {
			t.Errorf("form %d has the entry %+v and the record %+v; expected %+v and %+v", index, entry, decoded, newEntry(match), match)
		}
	}
}

// BenchmarkIndexLoad omits etcd's part.
func BenchmarkIndexLoad(b *testing.B) {
	const matchCount = 100_000
	forms := make([][]*mvccpb.KeyValue, matchCount)
	for index := range forms {
		forms[index] = listStoredForms(b, newSettledMatch(index))
	}
	slices.SortFunc(forms, func(first, second []*mvccpb.KeyValue) int { return slices.Compare(first[0].Key, second[0].Key) })
	for name, form := range map[string]int{"without-entry": 1, "with-entry": 2} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				builder := matchindex.NewBuilder()
				for _, pairs := range forms {
					builder.Add(testenv.Must(decodeEntry(historyPrefix, pairs[form]))(b))
				}
				builder.Build()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*matchCount), "µs/match")
		})
	}
}
