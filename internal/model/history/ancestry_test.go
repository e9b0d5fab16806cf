package history

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

// Stations compare roots at every vote, and must not need runs for that.
func TestAncestrySummariesProveWhatLogsOnlyPresume(t *testing.T) {
	newAncestry := func(logs chunk.Source) (Ancestry, *chunk.Store) {
		store := must(chunk.Open("/store", chunk.Options{FS: vfs.NewMem(), Small: true}))
		t.Cleanup(func() { store.Close() })
		return NewAncestry(logs, store, nil), store
	}
	var logs chunk.Memory
	var roots []Root
	for seq := range uint64(4) {
		roots = append(roots, NewRoot(16, chunk.Hash{}, must(emptyRoot.AdvanceLog(ctx, &logs, &logs, []Tip{tip(1, seq+1)}))))
	}
	first, _ := newAncestry(&logs)
	second, _ := newAncestry(&logs)
	bystander, store := newAncestry(&logs)

	firsts, seconds := &Line{ID: 1}, &Line{ID: 2}
	publish := func(l *Line, k Ancestry, root Root) AncestrySummary {
		return l.Stamp(k, root, k.Summaries.Of(root.Hash).Holds)
	}

	var b chunk.Batch
	bystander.Summaries.Add(roots[0].Hash, publish(firsts, first, roots[0]))
	bystander.Summaries.Save(&b, roots[0].Hash)
	must(0, store.Apply(&b))
	// It restarts, and misses a root and a change of coordinator.
	bystander = NewAncestry(&logs, store, nil)
	first.Summaries.Inherit(roots[1].Hash, roots[0].Hash)
	second.Summaries.Add(roots[1].Hash, publish(firsts, first, roots[1]))
	second.Summaries.Inherit(roots[2].Hash, roots[1].Hash)
	bystander.Summaries.Add(roots[2].Hash, publish(seconds, second, roots[2]))
	if held, err := bystander.Contains(ctx, roots[2], roots[0]); !held {
		t.Errorf("a later root of another coordinator was not proved to hold an earlier one: %v", err)
	}
	// The first coordinator has gone on by itself.
	first.Summaries.Inherit(roots[3].Hash, roots[1].Hash)
	bystander.Summaries.Add(roots[3].Hash, publish(firsts, first, roots[3]))
	if held, err := bystander.Contains(ctx, roots[3], roots[2]); held || err == nil {
		t.Errorf("numbers were taken for proof: %v, %v", held, err)
	}
	if bystander.Summaries.Prove(roots[0].Hash, roots[3].Hash) || !bystander.Summaries.Prove(roots[3].Hash, roots[0].Hash) {
		t.Error("of two roots in one line, it is not just the later that holds the other")
	}
	// It adopts a root that lacks its last one.
	if firsts.Extends(ctx, first, roots[2]) {
		t.Error("a root is said to hold all that was published before it")
	}
}

func TestACommitWithTheMarkOfAnotherIsNotTakenForIt(t *testing.T) {
	var logs chunk.Memory
	run := stretch(1, 1, 3, 0, Settled(emptyRoot.Hash))
	root := NewRoot(16, chunk.Hash{}, must(emptyRoot.AdvanceLog(ctx, &logs, &logs, []Tip{run.LastTip()})))
	lookalike := tip(1, 2)
	lookalike.Hash[markSize]++
	lacking := must(NewAncestry(&logs, nil, oneRun{run}).Lacks(ctx, root, []Tip{tip(1, 1), tip(1, 2), lookalike}))
	if !run.Agrees(lookalike) || len(lacking) != 1 || lacking[0] != lookalike {
		t.Errorf("it lacks %v", lacking)
	}
}

// oneRun is the Library of a run that stretch made.
type oneRun struct{ run Info }

func (l oneRun) Describe(context.Context, []Stretch) ([]Info, error) { return []Info{l.run}, nil }
func (l oneRun) Shelve(context.Context, []Info) error                { return nil }
func (l oneRun) Hashes(context.Context, Info) (hashes []chunk.Hash, _ error) {
	for seq := l.run.First; seq <= l.run.Last; seq++ {
		hashes = append(hashes, tip(1, seq).Hash)
	}
	return hashes, nil
}

func FuzzAnnexEntry(f *testing.F) {
	twig := Twig{Tip: tip(1, 2)}.change()
	corpus.Add(f, twig.Key[len(twigPrefix):], twig.Value)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		twig, err := decodeTwig(append([]byte(twigPrefix), key...), value)
		if c := twig.change(); err == nil && (!bytes.Equal(c.Key[len(twigPrefix):], key) || !bytes.Equal(c.Value, value)) {
			t.Fatalf("%x: %x is written back as %x", key, value, c)
		}
	})
}

// Every station of a fleet makes this comparison for every root.
func TestTwoRootsOfOneLineAreComparedWithoutTheirLogs(t *testing.T) {
	store := must(chunk.Open("/store", chunk.Options{FS: vfs.NewMem(), Small: true}))
	defer store.Close()
	var logs, onlyRoots chunk.Memory
	k, line := NewAncestry(&onlyRoots, store, nil), &Line{ID: 1}
	var last Root
	for seq := range uint64(8) { // whose hashes come in both orders
		root := NewRoot(16, chunk.Hash{}, must(emptyRoot.AdvanceLog(ctx, &logs, &logs, []Tip{tip(1, seq+1)})))
		must(0, onlyRoots.Put(root.Chunk(), chunk.Chunk{}))
		k.Summaries.Inherit(root.Hash, last.Hash)
		k.Summaries.Add(root.Hash, line.Stamp(k, root, k.Summaries.Of(root.Hash).Holds))
		if seq > 0 {
			if got, err := k.MaximalRoots(ctx, []chunk.Hash{last.Hash, root.Hash}); len(got) != 1 || got[0] != root {
				t.Errorf("root %d and the one before give %v, %v", seq, got, err)
			}
		}
		last = root
	}
}
