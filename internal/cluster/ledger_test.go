package cluster

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// listForkedSets returns the sets that coordinators can write if etcd loses writes at random.
func listForkedSets(random *rand.Rand) []LedgerSet {
	sets := []LedgerSet{{}}
	for range 12 {
		set := sets[random.IntN(len(sets))]
		if len(set.Open) > 1 && random.IntN(3) == 0 {
			set, _ = set.Merge(LedgerSet{DecidedThrough: set.Open[len(set.Open)-2].LedgerID})
		} else {
			set = set.Append(max(set.GetLast().Epoch, 1)+random.Uint32N(2), random.Uint32(), []Member{{Node: "a"}})
		}
		sets = append(sets, set)
	}
	return sets
}

func TestLedgerSetsConvergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	mergeAll := func(sets []LedgerSet) (merged LedgerSet) {
		for _, index := range random.Perm(len(sets)) {
			merged, _ = merged.Merge(sets[index])
		}
		return merged
	}
	for range 200 {
		sets := listForkedSets(random)
		merged := mergeAll(sets)
		if again := mergeAll(slices.Concat(sets, sets)); !reflect.DeepEqual(again, merged) {
			t.Fatalf("merged = %+v in one order and %+v in another", merged, again)
		}
		for _, set := range sets {
			if _, isChanged := merged.Merge(set); isChanged || set.GetLast().Compare(merged.GetLast().LedgerID) > 0 {
				t.Fatalf("merged = %+v lacks part of %+v", merged, set)
			}
		}
	}
}

func TestLedgerIsActiveOnceTwoOriginalDisksOfEachEarlierOneKnowIt(t *testing.T) {
	members := []Member{{"a", "1", "a-disk"}, {"b", "1", "b-disk"}, {"c", "1", "c-disk"}}
	set := LedgerSet{}.Append(1, 0, members).Append(1, 0, append(members[:2:2], Member{"d", "1", "d-disk"}))
	for _, test := range []struct {
		disksByNode map[string]string
		expected    bool
	}{
		{map[string]string{"a": "a-disk", "d": "d-disk"}, false},
		{map[string]string{"a": "a-disk", "b": "new-disk", "d": "d-disk"}, false},
		{map[string]string{"a": "a-disk", "c": "c-disk"}, true},
	} {
		if actual := set.IsActive(test.disksByNode); actual != test.expected {
			t.Errorf("IsActive(%v) = %v, expected %v", test.disksByNode, actual, test.expected)
		}
	}
}

func FuzzRangeSetJSON(f *testing.F) {
	for _, seed := range []string{`[1,99,31,29]`, `[4294967295,1]`, `[0,0,0,0]`, `[1]`, `null`} {
		f.Add([]byte(seed), []byte(`[{"first":50,"last":140}]`))
	}
	f.Fuzz(func(t *testing.T, firstData, secondData []byte) {
		var first, second, decoded RangeSet
		if json.Unmarshal(firstData, &first) != nil || json.Unmarshal(secondData, &second) != nil {
			return
		}
		union := first.Union(second)
		encoded, err := json.Marshal(union)
		if err != nil || json.Unmarshal(encoded, &decoded) != nil || !slices.Equal(decoded, union) {
			t.Fatalf("%v was encoded as %s, and decoded as %v", union, encoded, decoded)
		}
		for _, sequences := range slices.Concat(first, second) {
			sequence := sequences.Last
			if !union.Contains(sequence) || first.Intersect(second).Contains(sequence) != (first.Contains(sequence) && second.Contains(sequence)) {
				t.Fatalf("the union or the intersection of %v and %v is wrong at %d", first, second, sequence)
			}
		}
	})
}
