package matchindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestEachCloneOfAPackedSetKeepsItsItems(t *testing.T) {
	random, items := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	newItem := func() string { // they share prefixes, and some fill most of a leaf
		item := string([]byte{byte(random.IntN(3)), byte(random.IntN(3) * 127), byte(random.IntN(10))})[:random.IntN(4)]
		return item + strings.Repeat("\x00", []int{0, 3, 9, 90, 300, maxLeafSize - 4}[random.IntN(6)])
	}
	for range 100 {
		items[newItem()] = true
	}
	var builder packedSetBuilder
	for item := range items {
		builder.addItem(func(data []byte) []byte { return append(data, item...) })
	}
	set, history := builder.buildSet(), map[packedSet][]string{}
	for round := range 40 {
		history[set.clone()] = slices.Sorted(maps.Keys(items))
		for range 300 {
			if item := newItem(); items[item] {
				set.removeItem(item)
				delete(items, item)
			} else if round < 10 || round >= 35 { // the rounds between these shrink the set
				set.addItem(item)
				items[item] = true
			}
		}
	}
	for clone, expected := range history {
		for _, pivot := range []string{"", newItem(), newItem(), "\xff"} {
			start, _ := slices.BinarySearch(expected, pivot)
			if actual := slices.Collect(clone.listFrom(pivot)); !slices.Equal(actual, expected[start:]) {
				t.Fatalf("the set has %d items from %.10q; expected %d, in order", len(actual), pivot, len(expected)-start)
			}
		}
	}
}
