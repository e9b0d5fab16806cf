package chunk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestNameOrderFindsARangeWithoutVisitingTheRest(t *testing.T) {
	var order nameOrder
	var all []string
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range random.Perm(10_000) {
		name := fmt.Sprintf("%04d", n)
		order.add(name)
		if all = append(all, name); random.IntN(50) > 0 {
			continue
		}
		prefix, visits := fmt.Sprintf("%02d", random.IntN(100)), 0
		got := order.from(prefix, func(name string) bool { visits++; return strings.HasPrefix(name, prefix) })
		want := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) || visits > len(want)+1+maxUnsorted {
			t.Fatalf("among %d names, %d visits found %v, want %v", len(all), visits, got, want)
		}
	}
}
