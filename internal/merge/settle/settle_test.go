package settle

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/test/corpus"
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

func writerOf(n byte) record.Writer { return history.Nonce{11: n}.Writer(nobody{}.PublicKey()) }

// run stores a writer's first run. Its commits are like the given one, and copies follow on from its original.
func (s Merger) run(writer byte, like history.Commit, parent history.Root, commits ...[]record.Edit) history.Part {
	run := history.Run{Nonce: history.Nonce{11: writer}, First: 1, Parent: history.Settled(parent.Hash)}
	var hashes []chunk.Hash
	var block []record.Edit
	size := 0
	for i, edits := range commits {
		var digest history.EditDigest
		for _, e := range edits {
			digest.Add(e)
			block, size = append(block, e), size+e.Size()
		}
		if size > 2<<20 || i == len(commits)-1 {
			run.Blocks, block, size = append(run.Blocks, s.put(chunk.New(editblock.EncodeFast(block)))), nil, 0
		}
		like.Edits = uint64(len(edits))
		if run.Commits = append(run.Commits, like); like.IsCopy() {
			like.Original.Seq++
		}
		run.Tip = run.CommitHash(run.Writer(), i, run.Tip, digest.Sum())
		hashes = append(hashes, run.Tip)
	}
	return history.Part{Info: history.NewInfo(s.put(run.Sign(nobody{})), &run, hashes), From: 1, To: uint64(len(commits))}
}

func editsOf(lines []string) (edits []record.Edit) {
	for _, line := range lines {
		edits = append(edits, must(new(record.Parser).Edit([]byte(line))))
	}
	return edits
}

// commit stores the first commit of a writer, which is an old one. Its clock shows the writer's number.
func (s Merger) commit(writer byte, parent history.Root, lines []string) history.Part {
	return s.run(writer, history.Commit{Time: int64(writer)}, parent, editsOf(lines))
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

// These pin stamps, hiders, origins, pins, the withdrawn mark and the shares of a crowded record.
func TestGoldenRootsWithHeaders(t *testing.T) {
	const want = "058bf27d88028de0288b058e15ddcd24c302e0cac15bacbedbe9e83ab85e550b"
	s, empty := newMerger(t, 4, 64<<10)
	origin := func(writer byte) record.Dot { return record.Dot{Time: int64(writer), Writer: writerOf(writer), Seq: 1} }
	var parts []history.Part
	add := func(writer byte, original record.Dot, parent history.Root, step int, change func(record.Edit) record.Edit) history.Root {
		edits := editsOf(append(every(step, 600, puts), setBig("photo", int(writer))))
		for i := range edits[:len(edits)-1] {
			edits[i] = change(edits[i])
		}
		c := history.Commit{Time: int64(writer), Header: history.Header{Kind: history.Edit, Original: original}}
		if c.IsCopy() {
			c.Time = original.Time
		}
		if writer > 1 {
			edits[len(edits)-1].Op = record.Import
		}
		parts = append(parts, s.run(writer, c, parent, edits))
		return must(s.Apply(ctx, parent, planOf(parts[len(parts)-1])))
	}
	imports := func(e record.Edit) record.Edit {
		return record.Edit{Op: record.Import, ID: e.ID, Fields: record.AppendField(e.Fields, record.NameOf("x"), record.Text{Bytes: []byte("1")})}
	}
	base := add(1, record.Dot{}, empty, 2, func(e record.Edit) record.Edit { return e })
	imported := add(2, record.Dot{}, base, 3, imports)
	roots := []history.Root{
		add(3, origin(2), base, 5, imports),
		add(4, record.Dot{}, imported, 9, func(e record.Edit) record.Edit { return record.NewWithdraw(e.ID, origin(2)) }),
		add(5, record.Dot{}, imported, 7, func(e record.Edit) record.Edit {
			shares := record.Written(record.Commit{Dot: origin(1)}, e)
			shares[0].Pinned = true
			return must(record.Restoration{Shares: shares}.Edit(e.ID))
		}),
		add(6, record.Dot{}, imported, 1, func(e record.Edit) record.Edit { return record.NewSeen(e.ID, []byte{1}) }),
	}
	applied, diffed := must(s.Apply(ctx, empty, planOf(parts...))), empty
	for _, root := range roots {
		diffed = must(s.Merge(ctx, root, diffed))
	}
	if _, shares := s.stored(applied); applied.Hash.String() != want || diffed != applied || shares != 6 {
		t.Errorf("applying gives %s with %d shares, and diffing %s, want %s", applied.Hash, shares, diffed.Hash, want)
	}
}

// These pin the names of rows, rows that yield or are stored besides, and imports that hide, in a crowded record too.
func TestGoldenRootsWithNames(t *testing.T) {
	const want = "b8e895a9a57d97748843c4158ca7da04ad8a295b5160980a97d06f6475bd5819"
	s, empty := newMerger(t, 4, 64<<10)
	origin := func(writer byte) record.Dot { return record.Dot{Time: int64(writer), Writer: writerOf(writer), Seq: 1} }
	var parts []history.Part
	add := func(parent history.Root, lines []string, change func(record.Edit) record.Edit) history.Root {
		edits, writer := editsOf(lines), byte(len(parts)+1)
		for i := range edits {
			edits[i] = change(edits[i])
			must(0, edits[i].Validate())
		}
		header := history.Header{Kind: history.Edit, Exact: true, Hides: edits[0].Op == record.Import}
		parts = append(parts, s.run(writer, history.Commit{Time: int64(writer), Header: header}, parent, edits))
		return must(s.Apply(ctx, parent, planOf(parts[len(parts)-1])))
	}
	imports := func(e record.Edit) record.Edit { e.Op = record.Import; return e }
	first := record.Scope{Rows: record.Rows{record.RowNameOf(origin(1))}}
	names := func(e record.Edit) record.Edit { return e.Within(first) }
	again := func(e record.Edit, undone bool) []record.Share {
		row := record.Written(record.Commit{Dot: origin(1), Exact: true, Hides: true}, imports(e))[0]
		row.Source, row.Undone = row.Yielding(), undone
		return []record.Share{row}
	}
	base := add(empty, every(1, 600, puts), imports)
	undone := add(base, every(2, 600, puts), func(e record.Edit) record.Edit { return record.NewWithdraw(e.ID, origin(1)) })
	replaced := add(undone, every(14, 600, puts), func(e record.Edit) record.Edit { return imports(e).Replacing(writerOf(1)) })
	roots := []history.Root{
		add(replaced, every(28, 600, puts)[1:], func(e record.Edit) record.Edit {
			mark := record.Share{Source: record.Source{Origin: origin(3), Mark: record.MarkDeleted}}
			undo := record.Restoration{Shares: []record.Share{mark}, Besides: again(e, true), Scope: record.Scope{Undoes: true}}
			return must(undo.Edit(e.ID))
		}),
		add(undone, every(10, 600, puts), func(e record.Edit) record.Edit {
			redo := record.Restoration{Shares: again(e, false), Scope: first}
			redo.Shares[0].Rows = redo.Shares[0].Rows.With(record.RowNameOf(origin(2)))
			return must(redo.Edit(e.ID))
		}),
		add(undone, every(22, 600, puts), imports),
		add(base, every(3, 600, renames), names),
	}
	for n := range 5 {
		roots = append(roots, add(base, []string{strings.Replace(setBig("photo", n), `"a"`, `"r30"`, 1)}, names))
	}
	applied, diffed := must(s.Apply(ctx, empty, planOf(parts...))), empty
	for _, root := range roots {
		diffed = must(s.Merge(ctx, root, diffed))
	}
	if _, shares := s.stored(applied); applied.Hash.String() != want || diffed != applied || shares != 8 {
		t.Errorf("applying gives %s with %d shares, and diffing %s, want %s", applied.Hash, shares, diffed.Hash, want)
	}
}

func TestSeenEditsReachNoTree(t *testing.T) {
	s, empty := newMerger(t, 2, 64<<20)
	var seen []record.Edit
	for _, e := range editsOf(every(1, 200, puts)) {
		seen = append(seen, record.NewSeen(e.ID, []byte("digest")))
	}
	for _, base := range []history.Root{empty, must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(3, 200, puts)))))} {
		part := s.run(2, history.Commit{Header: history.Header{Kind: history.Import}}, base, seen)
		if root := must(s.Apply(ctx, base, planOf(part))); root.Top != base.Top || root.Log == base.Log {
			t.Errorf("they turned %+v into %+v", base, root)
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
	corpus.Add(f, appendRow(nil, RunTag{}, record.Dot{Seq: 1}, 0, put), appendRow(nil, RunTag{}, record.Dot{Seq: 2}, 0, record.Edit{Op: record.Delete}))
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
