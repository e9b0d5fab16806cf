package custody

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestHandingOnManyRunsIsProgressButAskingAgainIsNot(t *testing.T) {
	runs := make([]history.Info, 3*runsAskedAtOnce)
	for i := range runs {
		runs[i].Hash = chunk.Hash{byte(i), byte(i >> 8)}
	}
	var advances, asked int
	h := &handing{advanced: func() { advances++ }, held: map[chunk.Hash]bool{}}
	for i, pass := range []struct {
		lacks                 int // the run that a custodian lacks, or -1
		last                  bool
		left, asked, advances int
	}{
		{0, true, 1, len(runs), 3},
		{0, true, 1, 1, 0},
		{-1, false, 0, 1, 1},
		{len(runs) - 1, true, 1, len(runs), 2}, // it was held before
		{len(runs) - 1, true, 1, len(runs), 0},
		{-1, true, 0, len(runs), 1},
	} {
		advances, asked = 0, 0
		left := h.runsLeft(runs, pass.last, func(batch []history.Info) []history.Info {
			asked += len(batch)
			return slices.DeleteFunc(slices.Clone(batch), func(run history.Info) bool { return pass.lacks >= 0 && run.Hash == runs[pass.lacks].Hash })
		})
		if left != pass.left || asked != pass.asked || advances != pass.advances {
			t.Errorf("pass %d left %d runs, asked after %d, and advanced %d times", i, left, asked, advances)
		}
	}
}

func TestFindingRunsThatKeepComingIsNoProgress(t *testing.T) {
	var runs []history.Info
	advances := 0
	h := &handing{advanced: func() { advances++ }, held: map[chunk.Hash]bool{}}
	for i := range byte(5) {
		runs = append(runs, history.Info{Hash: chunk.Hash{i}})
		h.runsLeft(runs, false, slices.Clone)
	}
	if advances != 1 {
		t.Errorf("five passes that were held up by something else advanced %d times", advances)
	}
}

func TestARootThatComesDuringARetirementMustBeOnMostWitnessesAndTwoDisks(t *testing.T) {
	a, b, c, d, e := member.ID{1}, member.ID{2}, member.ID{3}, member.ID{4}, member.ID{5}
	for _, k := range []struct {
		holders, witnesses []member.ID
		enough             bool
	}{
		{[]member.ID{a}, []member.ID{a}, false},
		{[]member.ID{a}, []member.ID{a, b, c}, false},
		{[]member.ID{a, d, e}, []member.ID{a, b, c}, false},
		{[]member.ID{a, b}, []member.ID{a, b, c, d}, false},
		{[]member.ID{a, c}, []member.ID{a, b, c}, true},
		{[]member.ID{a, c, e}, []member.ID{a, b, c, d, e}, true},
	} {
		if areEnough(k.holders, k.witnesses) != k.enough {
			t.Errorf("the holders %v, with the witnesses %v, are enough: %t", k.holders, k.witnesses, !k.enough)
		}
	}
}

type directoryHost struct {
	headsHost
	directory *directory.Directory
	names     *sync.Mutex
}

func (h directoryHost) Directory() *directory.Directory { return h.directory }
func (h directoryHost) NamesLock() sync.Locker          { return h.names }

func TestAnswerKeeps_ReadsTreesOnlyIfAskedAfterThem(t *testing.T) {
	cu, treeless := withLostHead(t)
	cu.host = directoryHost{headsHost: cu.host.(headsHost), directory: directory.New(cu.x), names: new(sync.Mutex)}
	var entries []prolly.Change
	for i := range 5000 {
		entries = append(entries, prolly.Change{Key: fmt.Appendf(nil, "%05d", i), Value: make([]byte, 40)})
	}
	tree, err := prolly.Edit(t.Context(), cu.store, cu.store, chunk.Hash{}, prolly.Changes(entries))
	whole := history.NewRoot(4, tree.Hash, chunk.Hash{})
	var b chunk.Batch
	history.Names{Store: cu.store}.AddRoot(&b, whole.Hash)
	if err := errors.Join(err, cu.store.Put(whole.Chunk(), chunk.Chunk{}), cu.store.Apply(&b)); err != nil {
		t.Fatal(err)
	}
	for tops, held := range map[bool][]int{false: nil, true: {1}} {
		before := cu.store.Stats().ChunksRead
		a, err := cu.answerKeeps(t.Context(), cu.self, keepsRequest{Roots: []chunk.Hash{treeless.Hash, whole.Hash, {9}}, Tops: tops})
		if err != nil || !slices.Equal(a.Roots, held) || !slices.Equal(a.Unknown, []int{2}) {
			t.Errorf("with Tops %t, it holds %v and doesn't know %v: %v", tops, a.Roots, a.Unknown, err)
		}
		if read := cu.store.Stats().ChunksRead - before; (read > 0) != tops {
			t.Errorf("with Tops %t, it read %d chunks", tops, read)
		}
	}
}
