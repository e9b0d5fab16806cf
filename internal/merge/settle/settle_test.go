package settle

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// nobody signs runs that are only ever applied, which checks no signature.
type nobody struct{}

func (nobody) PublicKey() (key [32]byte) { return key }
func (nobody) Credential() []byte        { return nil }
func (nobody) Sign([]byte) []byte        { return make([]byte, 64) }

func newMerger(t *testing.T, bits int, memory int64) (Merger, history.Root) {
	store := must(chunk.Open("/store", chunk.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { store.Close() })
	empty := history.NewRoot(bits, chunk.Hash{}, chunk.Hash{})
	s := Merger{Reader: fetch.Reader{Store: store}, Space: extsort.NewSpace(t.TempDir(), memory), Bits: bits}
	s.put(empty.Chunk())
	return s, empty
}

func (s Merger) put(c chunk.Chunk) chunk.Hash {
	return must(c.Hash, s.Reader.Store.Put(c, chunk.Chunk{}))
}

// commit stores the first commit of a writer, whose clock shows its number.
func (s Merger) commit(writer byte, parent history.Root, lines []string) history.Part {
	var edits []record.Edit
	var digest history.EditDigest
	for _, line := range lines {
		edits = append(edits, must(new(record.Parser).Edit([]byte(line))))
		digest.Add(edits[len(edits)-1])
	}
	run := history.Run{
		Nonce: history.Nonce{11: writer}, First: 1, Parent: history.Settled(parent.Hash),
		Commits: []history.Commit{{Time: int64(writer), Edits: uint64(len(edits))}},
		Blocks:  []chunk.Hash{s.put(chunk.New(editblock.EncodeFast(edits)))},
	}
	run.Tip = run.CommitHash(run.Writer(), 0, chunk.Hash{}, digest.Sum())
	return history.Part{Info: history.NewInfo(s.put(run.Sign(nobody{})), &run, []chunk.Hash{run.Tip}), From: 1, To: 1}
}

func planOf(parts ...history.Part) history.Plan { return history.Plan{Parts: parts} }

// every fills in format for each step-th number below n.
func every(step, n int, format string) (lines []string) {
	for i := 0; i < n; i += step {
		lines = append(lines, fmt.Sprintf(format, i, i%11, i%360-180, i%181-90, 1900+i%130))
	}
	return lines
}

const (
	puts    = `{"op":"put","doc":{"occurrenceID":"r%d","scientificName":"S%d","decimalLongitude":%d,"decimalLatitude":%d,"eventDate":"%d"}}`
	moves   = `{"op":"patch","id":"r%[1]d","set":{"decimalLongitude":%[4]d.5},"unset":["eventDate"]}`
	renames = `{"op":"patch","id":"r%[1]d","set":{"scientificName":"T%[2]d","decimalLongitude":0}}`
	deletes = `{"op":"delete","id":"r%[1]d"}`
)

// These change only if the format does, and then no existing atlas can be read.
func TestGoldenRoots(t *testing.T) {
	for bits, want := range map[int]string{
		4:  "ca0dff2ffaf8cf9fbd5faa7b0add3fb53dbcdac0f10a39b8fc0c74a6ff35888e",
		16: "6685c2c04245d313ec728346723d9ef1db9667112d5619fa29737d1b9ed66fe8",
	} {
		s, empty := newMerger(t, bits, 64<<10) // so little that rows go through scratch files
		first := s.commit(1, empty, every(1, 3000, puts))
		base := must(s.Apply(ctx, empty, planOf(first)))
		a, b, c := s.commit(2, base, every(3, 3000, moves)), s.commit(3, base, every(5, 3000, renames)), s.commit(4, base, every(7, 3000, deletes))
		applied := must(s.Apply(ctx, empty, planOf(first, c, a, b)))
		diffed := must(s.Merge(ctx, must(s.Apply(ctx, base, planOf(b, c))), must(s.Apply(ctx, base, planOf(a)))))
		if applied.Hash.String() != want || diffed != applied {
			t.Errorf("with %d bits, applying gives %s and diffing %s, want %s", bits, applied.Hash, diffed.Hash, want)
		}
	}
}

func TestMergingCostsTheDifferenceAndNotTheSize(t *testing.T) {
	s, empty := newMerger(t, 10, 64<<20)
	base := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(1, 20_000, puts)))))
	whole := s.Reader.Store.Stats().ChunksWritten
	a := must(s.Apply(ctx, base, planOf(s.commit(2, base, every(5000, 20_000, moves)))))
	b := must(s.Apply(ctx, base, planOf(s.commit(3, base, every(7001, 20_000, renames)))))
	before := s.Reader.Store.Stats()
	must(s.Merge(ctx, a, b))
	after := s.Reader.Store.Stats()
	if read, wrote := after.ChunksRead-before.ChunksRead, after.ChunksWritten-before.ChunksWritten; read > 200 || wrote > 60 {
		t.Errorf("merging 7 edits read %d chunks and wrote %d, of %d", read, wrote, whole)
	}
}

func TestTwoEditsOfOneRecordInACommitSettleAlikeHoweverTheySort(t *testing.T) {
	s, empty := newMerger(t, 4, 64<<20)
	x, y := `{"op":"put","doc":{"occurrenceID":"a","n":1}}`, `{"op":"patch","id":"a","set":{"n":2}}`
	one := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, []string{x, y}))))
	other := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, []string{y, x}))))
	if one.Top != other.Top {
		t.Error("the trees depend on the order of the rows")
	}
}

// Rows come from other stations.
func FuzzRows(f *testing.F) {
	put := must(new(record.Parser).Edit([]byte(every(1, 1, puts)[0])))
	f.Add(appendRow(nil, RunTag{}, record.Dot{Seq: 1}, 0, put), appendRow(nil, RunTag{}, record.Dot{Seq: 2}, 0, record.Edit{Op: record.Delete}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		batch := NewBatch(ctx, new(chunk.Memory), history.Root{}, planOf(history.Part{From: 1, To: 2}))
		steps, err := batch.Steps(nil, put.ID, [][]byte{first, second})
		state, updateErr := batch.NewUpdater()(put.ID, nil, [][]byte{first, second})
		for _, s := range steps {
			if s.Edit.Validate() != nil {
				return
			}
		}
		if err == nil && len(steps) > 0 && (updateErr != nil || state.Validate() != nil) {
			t.Fatalf("valid edits gave the state %x: %v", state, updateErr)
		}
	})
}

func TestTheEditsOfOneRecordTakeBoundedMemory(t *testing.T) {
	rows := extsort.NewSpace(t.TempDir(), 16<<20).NewSet()
	defer rows.Close()
	w, edit := rows.NewWriter(), make([]byte, 1<<20)
	for range maxEditBytes>>20 + 1 {
		if err := w.Add([]byte("dx"), edit); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	it := rows.Read(nil, nil)
	defer it.Close()
	groups := NewGroups(it)
	groups.Peek()
	if _, taken, more := groups.TakeEdits(); !more || len(taken) > maxEditBytes>>20 {
		t.Errorf("it took %d MiB", len(taken))
	}
}

// A job that says nothing for ten seconds is given up, and a busy station can take longer than that over one run.
func TestSortingReportsProgressWithinARun(t *testing.T) {
	s, empty := newMerger(t, 4, 64<<20)
	var done []int64
	watched := op.WithProgress(ctx, func(p op.Progress) { done = append(done, p.Done) })
	must(s.Stage(watched, []history.Info{s.commit(1, empty, every(1, reportEvery+5, deletes)).Info})).Rows.Close()
	if want := []int64{reportEvery, reportEvery + 5}; !slices.Equal(done, want) {
		t.Errorf("it reported %v, not %v", done, want)
	}
}
