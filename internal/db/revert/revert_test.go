package revert_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/head"
	"tidewater/internal/db/revert"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// rows returns the edits by which an import adds records that it has not had before.
func rows(docs ...string) head.Edits {
	return func(f func(record.Edit) error) error {
		for _, doc := range docs {
			e := Must(new(record.Parser).LargeDoc([]byte(doc)))
			if e.Op = record.Import; strings.Contains(doc, `"seen"`) {
				e = record.NewSeen(e.ID, []byte{1})
			}
			if err := f(e); err != nil {
				return err
			}
		}
		return nil
	}
}

// imports writes an import, and returns its commits. A record with a field "seen" is one that it only saw.
func imports(p *Peer, docs ...string) []core.Logged {
	return Must(p.Write(p.Sea.T.Context(), head.Command{Parent: p.Head(), Writer: head.ImportWriter,
		Header: history.Header{Kind: history.Import}, Edits: rows(docs...), DraftOptions: head.DraftOptions{InParts: true}}))
}

// importsAsOfOld is imports for a version whose commits had no headers.
func importsAsOfOld(p *Peer, docs ...string) []core.Logged {
	return writesAsOfOld(p, head.ImportWriter, rows(docs...))
}

// writesAsOfOld makes commits without headers.
func writesAsOfOld(p *Peer, writer head.WriterChoice, edits head.Edits) (commits []core.Logged) {
	t := p.Sea.T
	defer p.Work()()
	drafts, parent := Must(p.Commits.Draft(t.Context(), edits, head.DraftOptions{InParts: true})), p.Head()
	Check(t, p.Commits.Update(t.Context(), func(ctx context.Context, tx *head.Tx) error {
		chain, now := Must(tx.NewChain(ctx, writer, parent)), p.Clock.Add(1)
		for _, d := range drafts {
			d.Commits[0].Time = now
			commits = append(commits, Must(chain.Append(parent, d))...)
		}
		return nil
	}, nil))
	return commits
}

// settledAsOfOld settles an edit whose writer has no mark, as those of imports had none before folder version 4.
func settledAsOfOld(p *Peer, line string) chunk.Hash {
	writesAsOfOld(p, head.NewWriter, func(f func(record.Edit) error) error {
		return f(Must(new(record.Parser).Edit([]byte(line))))
	})
	return p.Settle().Hash
}

func last(commits []core.Logged) chunk.Hash { return commits[len(commits)-1].Hash }

// try reverts a root, at sea if the peer is out of touch.
func try(p *Peer, root chunk.Hash, o revert.Options) (revert.Result, error) {
	ctx := p.Sea.T.Context()
	if p.Offline.Load() {
		ctx = core.Offline(ctx)
	}
	return revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, root.String())), o)
}

func undo(p *Peer, root chunk.Hash) revert.Result { return Must(try(p, root, revert.Options{})) }

func commitOf(p *Peer, root chunk.Hash) (c core.Logged, edits []string) {
	tip, _ := Must(p.Roots.Resolve(p.Sea.T.Context(), root.String())).Tip()
	c = Must(p.Commits.ReadCommit(p.Sea.T.Context(), tip, func(e record.Edit) error {
		edits = append(edits, fmt.Sprintf("%s %s", e.Op, e.ID))
		return nil
	}))
	return c, edits
}

func padded(n int, value string) (docs []string) {
	for i := range n {
		docs = append(docs, Doc(fmt.Sprint("r", i), `"pad":"`+strings.Repeat(value, 1_000_000)+`"`))
	}
	return docs
}

func TestRevertTakesOnlyTheLastPart(t *testing.T) {
	t.Parallel()
	pad := strings.Repeat("x", 700_000)
	wide := []string{Doc("a", ""), Doc("b", `"x":"`+pad+`","y":"`+pad+`","z":"`+pad+`"`), Doc("c", "")}
	for name, c := range map[string]struct {
		write func(*Peer, ...string) []core.Logged
		docs  func() []string
	}{
		"many_records":     {imports, func() []string { return padded(70, "x") }},
		"one_wide_record":  {imports, func() []string { return wide }},
		"old_many_records": {importsAsOfOld, func() []string { return padded(70, "x") }},
		"old_wide_record":  {importsAsOfOld, func() []string { return wide }},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); Sampling() && strings.Contains(name, "many") {
				t.Skip("it writes 70 MB")
			}
			p, docs := NewSea(t, 4).Add(), c.docs()
			c.write(p, Doc("earlier", ""))
			parts := c.write(p, docs...)
			c.write(p, Doc("later", ""))
			if len(parts) < 2 {
				t.Fatal("the import is one commit")
			}
			for _, part := range parts[:len(parts)-1] {
				_, err := try(p, part.Hash, revert.Options{Anyway: true})
				if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), last(parts).String()) {
					t.Errorf("undoing a part gives %v", err)
				}
			}
			if r := Must(try(p, last(parts), revert.Options{Anyway: true})); r.Records != int64(len(docs)) || len(p.All(p.Head())) != 2 {
				t.Errorf("undoing the import changes %d records, and leaves %d", r.Records, len(p.All(p.Head())))
			}
		})
	}
}

// A repair has lost the second of three parts, and copied the third.
func TestRevertFollowsACopiedPartToTheEarlierOriginals(t *testing.T) {
	t.Parallel()
	p := NewSea(t, 4).Add()
	defer p.Work()()
	parent, now := p.Head(), p.Clock.Add(1)
	var written []core.Logged
	for before, id := range []string{0: "a", 2: "c"} {
		if id == "" {
			continue
		}
		header := history.Header{Kind: history.Import, Before: uint32(before), After: uint32(2 - before)}
		if before > 0 {
			header.Original = record.Dot{Time: now, Writer: written[0].Dot.Writer, Seq: 3}
		}
		d := Must(p.Commits.Draft(t.Context(), rows(Doc(id, "")), head.DraftOptions{}))[0]
		d.Commits[0].Header, d.Commits[0].Time = header, now
		Check(t, p.Commits.Update(t.Context(), func(ctx context.Context, tx *head.Tx) (err error) {
			written, err = Must(tx.NewChain(ctx, head.NewMarkedWriter, parent)).Append(parent, d)
			return err
		}, nil))
		parent = p.Head()
	}
	if r := undo(p, last(written)); r.Records != 2 || len(p.All(p.Head())) > 0 {
		t.Errorf("it reports %+v", r)
	}
}

func TestRevertInPartsIsUndoneWhole(t *testing.T) {
	if t.Parallel(); Sampling() {
		t.Skip("it writes 300 MB")
	}
	p := NewSea(t, 4).Add()
	imports(p, padded(70, "x")...)
	first := p.All(p.Head())
	puts := func(f func(record.Edit) error) error { // an import that replaces nothing is undone without its rows
		return rows(padded(70, "y")...)(func(e record.Edit) error { e.Op = record.Put; return f(e) })
	}
	wrong := Must(p.Write(t.Context(), head.Command{Parent: p.Head(), Writer: head.ImportWriter,
		Header: history.Header{Kind: history.Import}, Edits: puts, DraftOptions: head.DraftOptions{InParts: true}}))
	second := p.All(p.Head())
	undone := undo(p, last(wrong)).Root
	if c, _ := commitOf(p, undone); c.Before == 0 || !maps.Equal(p.All(p.Head()), first) {
		t.Fatalf("the revert has %d parts, or the records are not back", c.Before+1)
	}
	if undo(p, undone); !maps.Equal(p.All(p.Head()), second) {
		t.Error("undoing the revert doesn't bring all records back")
	}
}

func TestRevertRestoresARecordLargerThanAnEdit(t *testing.T) {
	t.Parallel()
	p, pad := NewSea(t, 4).Add(), strings.Repeat("x", 900_000)
	imports(p, Doc("a", `"x":"`+pad+`","y":"`+pad+`","z":"`+pad+`"`))
	want := p.All(p.Head())
	if undo(p, p.CommitLines(Put("a", ""))); !maps.Equal(p.All(history.Settled(p.Settle().Hash)), want) {
		t.Error("the record is not back")
	}
}

func TestRevertWritesWhatTheLedgerNeeds(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	p, other := s.Add(), s.Add()
	imported := last(imports(p, Doc("a", ""), Doc("b", `"seen":1`)))
	edit, old := p.CommitLines(Put("c", "")), last(importsAsOfOld(p, Doc("d", "")))
	Check(t, other.Keeper.Advance(t.Context(), p.Settle()))
	undone := undo(p, imported).Root
	for _, c := range []struct {
		name   string
		by     *Peer
		target chunk.Hash
		marked bool
		edits  string
	}{
		{"own_import_again", p, imported, true, "[seen a seen b]"},
		{"own_revert_of_that", p, undone, true, "[restore a seen b]"},
		{"own_edit", p, edit, false, "[restore c]"},
		{"own_old_commit", p, old, true, "[restore d]"},
		{"anothers_import", other, imported, false, "[restore a]"},
	} {
		r := Must(try(c.by, c.target, revert.Options{Anyway: true}))
		target, _ := commitOf(c.by, c.target)
		got, edits := commitOf(c.by, r.Root)
		if got.Kind != history.Revert || got.Target != target.Origin() || got.Marked != c.marked || fmt.Sprint(edits) != c.edits {
			t.Errorf("%s: the commit has the header %+v and the edits %v, and is marked: %t", c.name, got.Header, edits, got.Marked)
		}
		if r.Records != int64(strings.Count(c.edits, "restore")) || r.LeftCount > 0 {
			t.Errorf("%s: it reports %+v", c.name, r)
		}
	}
}

func TestRevertTakesADoubtfulRootOnlyAnyway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		root          func(station, boat *Peer) chunk.Hash
		byBoat        bool
		plain, anyway bool // it is undone
	}{
		"old_commit": {root: func(s, _ *Peer) chunk.Hash { return last(importsAsOfOld(s, Doc("a", ""))) }, anyway: true},
		"own_settled_import": {root: func(s, _ *Peer) chunk.Hash { imports(s, Doc("a", "")); return s.Settle().Hash },
			plain: true, anyway: true},
		"old_settled_import": {root: func(s, _ *Peer) chunk.Hash { importsAsOfOld(s, Doc("a", "")); return s.Settle().Hash },
			anyway: true},
		"old_settled_replace": {root: func(s, _ *Peer) chunk.Hash { return settledAsOfOld(s, Put("a", "")) }, anyway: true},
		"old_settled_patch": {root: func(s, _ *Peer) chunk.Hash {
			s.CommitLines(Put("a", ""))
			return settledAsOfOld(s, Patch("a", `"x":1`))
		}},
		"anothers_settled_import": {root: func(s, _ *Peer) chunk.Hash { imports(s, Doc("a", "")); return s.Settle().Hash },
			byBoat: true, anyway: true},
		"settled_edit": {root: func(s, _ *Peer) chunk.Hash { s.CommitLines(Put("a", "")); return s.Settle().Hash }},
		"two_imports_apart": {root: func(s, b *Peer) chunk.Hash {
			imports(b, Doc("b", ""))
			s.Clock.Add(1000)
			imports(s, Doc("a", ""))
			return s.Settle(b.Head()).Hash
		}},
		"no_commit": {root: func(s, _ *Peer) chunk.Hash { return s.Empty().Hash }},
	} {
		for anyway, want := range map[bool]bool{false: c.plain, true: c.anyway} {
			t.Run(fmt.Sprint(name, "/anyway_", anyway), func(t *testing.T) {
				s := NewSea(t, 4)
				p, boat := s.Add(), s.Add()
				root := c.root(p, boat)
				if c.byBoat {
					Check(t, boat.Keeper.Advance(t.Context(), p.Settle()))
					p = boat
				}
				head := p.Head()
				r, err := try(p, root, revert.Options{Anyway: anyway})
				if want && (err != nil || r.Records != 1) || !want && (!errors.Is(err, op.ErrBadInput) || !p.Head().Equal(head)) {
					t.Errorf("it reports %+v: %v", r, err)
				}
			})
		}
	}
}

func TestRevertAsksBeforeItDeletesOthersRecords(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	p, other := s.Add(), s.Add()
	add := func(prefix string, n int) chunk.Hash {
		var docs []string
		for i := range n {
			docs = append(docs, Doc(fmt.Sprint(prefix, i), ""))
		}
		return last(imports(p, docs...))
	}
	few, many := add("few", 9), add("many", 10)
	Check(t, other.Keeper.Advance(t.Context(), p.Settle()))
	head := other.Head()
	if _, err := try(other, many, revert.Options{Ask: true}); !errors.Is(err, atlas.ErrUnconfirmed) || !other.Head().Equal(head) {
		t.Errorf("undoing ten records of another member gives %v", err)
	}
	Must(try(other, few, revert.Options{Ask: true}))
	Must(try(p, many, revert.Options{Ask: true}))
}

func TestRevertOfACrowdedRecord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit, later string
		left        string
	}{
		"delete":              {Remove("a"), "", "[]"},
		"patch":               {Patch("a", `"x":9`), "", "[{a [_crowded x]}]"},
		"delete_and_then_put": {Remove("a"), Put("a", `"x":9`), "[{a [_deleted]}]"},
	} {
		for _, settled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/settled_", settled), func(t *testing.T) {
				p := NewSea(t, 4).Add()
				empty := p.Head()
				for x := range 6 {
					Must(p.Commit(t.Context(), Lines(Put("a", fmt.Sprintf(`"x":%d,"pad":"%s"`, x, strings.Repeat("x", 900_000)))), &empty, ""))
				}
				if !Must(p.Views.Get(t.Context(), p.Head(), "a")).Crowded() {
					t.Fatal("the record is not crowded")
				}
				want, root := p.All(p.Head()), p.CommitLines(c.edit)
				if c.later != "" {
					p.CommitLines(c.later)
				}
				if c.left != "[]" {
					want = p.All(p.Head())
				}
				if settled {
					p.Settle()
				}
				if r := undo(p, root); fmt.Sprint(r.Left) != c.left || !maps.Equal(p.All(p.Head()), want) {
					t.Errorf("it lists %v, or the record is wrong", r.Left)
				}
				p.CheckSound(history.Settled(p.Settle().Hash))
			})
		}
	}
}

func TestRevertListsAllThatItLeft(t *testing.T) {
	t.Parallel()
	p := NewSea(t, 8).Add()
	each := func(edit func(id, fields string) string) (edits []string) {
		for i := range 1005 {
			edits = append(edits, edit(fmt.Sprintf("%04d", i), `"x":1`))
		}
		return edits
	}
	root := p.CommitLines(each(Put)...)
	p.CommitLines(each(Patch)...)
	r := undo(p, root)
	if r.Records != 0 || r.LeftCount != 1005 || len(r.Left) != 1005 || r.Left[0].ID != "0000" {
		t.Errorf("it changes %d records, and lists %d of %d", r.Records, len(r.Left), r.LeftCount)
	}
	if c, edits := commitOf(p, r.Root); c.Kind != history.Revert || len(edits) > 0 {
		t.Errorf("its root is that of %+v", c.Commit)
	}
}

// A record is patched after the revert has read it, and before it commits.
func TestRevertAtSeaWithdrawsNoRowThatIsEditedMeanwhile(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	station, boat := s.Add(), s.Add()
	station.CommitLines(Put("ashore", ""))
	Check(t, boat.Keeper.Advance(t.Context(), station.Settle()))
	boat.Offline.Store(true)
	root := last(imports(boat, Doc("a", `"x":1`), Doc("b", `"x":1`)))
	patched := false
	ctx := op.WithProgress(core.Offline(t.Context()), func(p op.Progress) {
		if p.Stage == "checking" && !patched {
			patched = true
			boat.CommitLines(Patch("a", `"x":2`))
		}
	})
	r := Must(revert.Run(ctx, boat.DB, Must(boat.Roots.Resolve(ctx, root.String())), revert.Options{}))
	if _, edits := commitOf(boat, r.Root); fmt.Sprint(edits, r.Left) != "[withdraw b] [{a [_out_of_reach x]}]" {
		t.Errorf("it writes %v, and lists %v", edits, r.Left)
	}
	if state := Must(boat.Views.Get(ctx, boat.Head(), "a")); !state.Live() {
		t.Error("the patched record is gone")
	}
}

func TestRevertAtSeaCountsTheRowsOfEarlierBuilds(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	station, boat := s.Add(), s.Add()
	station.CommitLines(Put("ashore", ""))
	Check(t, boat.Keeper.Advance(t.Context(), station.Settle()))
	boat.Offline.Store(true)
	ctx := core.Offline(t.Context())
	// Only a copy of such a commit can still be written.
	asOfOld := history.Header{Kind: history.Import, Exact: true, Original: record.Dot{Writer: record.Writer{1}, Seq: 1, Time: 5}}
	for want, commits := range map[string][]core.Logged{
		"{1 [old]}": Must(boat.Write(ctx, head.Command{Parent: boat.Head(), Writer: head.ImportWriter, Header: asOfOld, Time: 5,
			Edits: rows(Doc("old", `"x":1`))})),
		"{0 []}": imports(boat, Doc("new", `"x":1`)),
	} {
		r := Must(revert.Run(ctx, boat.DB, Must(boat.Roots.Resolve(ctx, last(commits).String())), revert.Options{Anyway: true}))
		if r.Records != 1 || fmt.Sprint(r.OldRows) != want {
			t.Errorf("it undoes %d rows, and counts %v, not %s", r.Records, r.OldRows, want)
		}
	}
}

// An import hides an earlier patch, so the boat lets go of the record under that. To withdraw it would stop every query.
func TestRevertAtSeaLeavesTheHeadReadable(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	station, boat := s.Add(), s.Add()
	station.CommitLines(Put("a", `"x":1`))
	Check(t, boat.Keeper.Advance(t.Context(), station.Settle()))
	boat.CommitLines(Patch("a", `"x":2`))
	boat.Offline.Store(true)
	root := last(imports(boat, Doc("a", `"x":3`), Doc("b", "")))
	boat.Restart()
	Must(gc.Collect(t.Context(), boat.DB, gc.Policy{Grace: -time.Hour}))
	head := boat.Head()
	if r, err := try(boat, root, revert.Options{}); !errors.Is(err, op.ErrUnreachable) || !boat.Head().Equal(head) {
		t.Errorf("it reports %+v: %v", r, err)
	}
	if state, err := boat.Views.Get(core.Offline(t.Context()), boat.Head(), "a"); err != nil || !state.Live() {
		t.Errorf("the record can't be read: %v", err)
	}
}
