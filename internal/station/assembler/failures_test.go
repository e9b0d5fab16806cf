package assembler_test

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
)

// A pairedFleet is like one side: each key has two custodians, and stand-ins of its own.
type pairedFleet struct{ groupedFleet }

func (f pairedFleet) Copies() int { return 2 }

func (f pairedFleet) Order(key []byte) iter.Seq[member.ID] {
	h := chunk.Sum(key)
	pair := int(h[0]) % (f.size / 2)
	return func(yield func(member.ID) bool) {
		order := slices.DeleteFunc(rand.New(rand.NewChaCha8(h)).Perm(f.size), func(i int) bool { return i/2 == pair })
		for _, i := range append([]int{2 * pair, 2*pair + 1}, order...) {
			if !yield(member.ID{'a', byte(i)}) {
				return
			}
		}
	}
}

// As when every job needs a chunk whose holders don't answer.
func TestJobsThatAllFailDoNotMultiply(t *testing.T) {
	const stations = 120
	var out epoch.Outbox
	runs := scenario.Runs("1", 1)
	e := assembler.Epoch{Large: true, Lots: []epoch.Lot{{Runs: runs, Sorted: new(epoch.Result)}}}
	e.Plan.Parts = []history.Part{runs[0].Whole()}
	a := assembler.New(0, e, pairedFleet{groupedFleet{world: new(world), size: stations}}, &out)
	a.Divided(0, burstOfDocuments(rand.New(rand.NewPCG(1, 0))))
	for round := 0; a.Failure() == nil; round++ {
		actions := out.Take()
		if t.Logf("round %d has %d jobs", round, len(actions)); len(actions) > 4*stations || len(actions) == 0 {
			t.FailNow()
		}
		for _, action := range actions {
			if sent, ok := action.(epoch.SendDown); ok {
				a.Report(0, sent.To, epoch.Report{Name: sent.Order.Name, Failure: &epoch.Failure{Why: "no holder answers"}})
			}
		}
	}
}
