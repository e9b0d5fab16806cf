package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// editsOf parses the lines of a commit.
func editsOf(lines ...string) head.Edits {
	return func(f func(record.Edit) error) error {
		for _, line := range lines {
			if err := f(Must(new(record.Parser).Edit([]byte(line)))); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestWrite(t *testing.T) {
	t.Parallel()
	target := record.Dot{Time: 1, Writer: record.Writer{1}, Seq: 1}
	var large []string
	for i := range 80 {
		large = append(large, Put(fmt.Sprint(i), `"x":"`+strings.Repeat("x", 900<<10)+`"`))
	}
	for name, c := range map[string]struct {
		head.Command
		edits  []uint64 // of each commit
		marked bool
	}{
		"no_edits": {Command: head.Command{Writer: head.ImportWriter, Header: history.Header{Kind: history.Import, Table: "v2"}},
			edits: []uint64{0}, marked: true},
		"messages_before": {Command: head.Command{Writer: head.NewWriter, Header: history.Header{Kind: history.Revert, Target: target},
			Messages: func(record.Writer, uint64) []string { return []string{"a", "b", "c"} }, Edits: editsOf(Put("a", ""))},
			edits: []uint64{0, 0, 1}},
		"in_parts": {Command: head.Command{Writer: head.NewMarkedWriter, Header: history.Header{Kind: history.Import},
			Edits: editsOf(large...), DraftOptions: head.DraftOptions{InParts: true}}, edits: []uint64{64, 16}, marked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := NewSea(t, 4)
			station, boat := s.Add(), s.Add()
			c.Parent = boat.Head()
			written := Must(boat.Write(t.Context(), c.Command))
			boat.Restart()
			if last := written[len(written)-1]; len(written) != len(c.edits) || !boat.Head().Equal(last.Version()) {
				t.Fatalf("%d commits were written, and the head is %v", len(written), boat.Head())
			}
			station.Settle(boat.Head())
			for i, w := range written {
				want := c.Header
				want.Exact, want.Before, want.After = true, uint32(i), uint32(len(written)-1-i)
				got := Must(station.Commits.ReadCommit(t.Context(), w.Tip(), nil))
				if got.Header != want || got.Edits != c.edits[i] || got.Marked != c.marked || got.Commit != w.Commit {
					t.Errorf("commit %d arrived as %+v, marked: %v", i, got.Commit, got.Marked)
				}
			}
		})
	}
}

func TestWriteSavesAllOrNothing(t *testing.T) {
	t.Parallel()
	p := NewSea(t, 4).Add()
	refusal := errors.New("refused")
	for _, failure := range []error{refusal, nil} {
		before := p.Head()
		_, err := p.Write(t.Context(), head.Command{
			Parent: before, Header: history.Header{Kind: history.Edit}, Edits: editsOf(Put("a", "")),
			Beside: func(_ context.Context, b *chunk.Batch, _ record.Dot) error { b.Set("beside", []byte{1}); return nil },
			Also:   func(context.Context, *chunk.Batch, []core.Logged) error { return failure },
		})
		p.Restart()
		_, noted, _ := p.Cfg.Store.Meta("beside")
		if saved := failure == nil; err != failure || noted != saved || p.Head().Equal(before) == saved {
			t.Errorf("with error %v: metadata saved: %v, head %v", err, noted, p.Head())
		}
	}
}

func TestWriterChoice(t *testing.T) {
	t.Parallel()
	s, notes := NewSea(t, 4), t.TempDir()
	s.Wire = func(p *Peer) { p.Cfg.NoteDir = notes }
	p := s.Add()
	var writers []record.Writer
	choices := []head.WriterChoice{head.EditWriter, head.ImportWriter, head.NewWriter, head.NewMarkedWriter}
	for _, choice := range slices.Concat(choices, choices) {
		c := Must(p.Write(t.Context(), head.Command{Parent: p.Head(), Writer: choice, Header: history.Header{Kind: history.Edit}}))[0]
		p.CommitLines(Put("a", "")) // the journal goes on with the writer of edits
		p.Settle()
		writers = append(writers, c.Dot.Writer)
	}
	var firstUses []int
	for _, w := range writers {
		firstUses = append(firstUses, slices.Index(writers, w))
	}
	if want := []int{0, 1, 2, 3, 0, 1, 6, 7}; !slices.Equal(firstUses, want) {
		t.Errorf("each commit's writer was first used by commit %v, want %v", firstUses, want)
	}
}

func TestDraftRun(t *testing.T) {
	t.Parallel()
	p := NewSea(t, 4).Add()
	edits := editsOf(Put("a", ""), Put("b", ""), Remove("a"))
	commitsOf := func(counts ...uint64) (commits []history.Commit) {
		for _, n := range counts {
			commits = append(commits, history.Commit{Header: history.Header{Kind: history.Edit}, Edits: n})
		}
		return commits
	}
	for _, counts := range [][]uint64{{2}, {4}, {2, 2}, {3, 1}, {1, 1}} {
		if _, err := p.Commits.DraftRun(t.Context(), commitsOf(counts...), edits); err == nil {
			t.Errorf("three edits were taken for commits of %v", counts)
		}
	}
	d := Must(p.Commits.DraftRun(t.Context(), commitsOf(0, 2, 0, 1, 0), edits))
	Check(t, p.Commits.Update(t.Context(), func(ctx context.Context, tx *head.Tx) error {
		current := tx.Holdings().Head
		_, err := Must(tx.NewChain(ctx, head.NewWriter, current)).Append(current, d)
		return err
	}, nil))
	p.Settle()
	if p.CheckSound(p.Head()); len(p.All(p.Head())) != 1 {
		t.Errorf("the head has %v", p.All(p.Head()))
	}
}

func TestBeforeHeadMoves(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(ctx context.Context, station, other, boat *Peer) error{
		"sync": func(ctx context.Context, station, other, boat *Peer) error {
			return boat.Keeper.Advance(ctx, station.Settle(other.Head()))
		},
		"swap": func(ctx context.Context, _, other, boat *Peer) error {
			store := func(c chunk.Chunk) error { return boat.Cfg.Store.Put(c, chunk.Chunk{}) }
			return boat.Unpack(ctx, Must(other.Pack(ctx, boat.Commits.Holdings(), store)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := NewSea(t, 4)
			station, other := s.Add(), s.Add()
			other.CommitLines(Put("a", ""))
			failure, held := errors.New("not yet"), map[string]string{}
			s.Wire = func(p *Peer) {
				p.Cfg.BeforeHeadMoves = func(_ context.Context, v history.Version) error { held = p.All(v); return failure }
			}
			boat := s.Add()
			if err := move(t.Context(), station, other, boat); err != failure || len(held) != 1 || len(boat.All(boat.Head())) != 0 {
				t.Fatalf("the hook saw %v, and the head is %v: %v", held, boat.Head(), err)
			}
			failure = nil
			if Check(t, move(t.Context(), station, other, boat)); len(boat.All(boat.Head())) != 1 {
				t.Error("the head has not moved")
			}
		})
	}
}

func TestSnapshotSaysWhatIsInReach(t *testing.T) {
	t.Parallel()
	s := NewSea(t, 4)
	station, boat := s.Add(), s.Add()
	station.CommitLines(Put("ashore", ""))
	Check(t, boat.Keeper.Advance(t.Context(), station.Settle()))
	boat.CommitLines(Put("pending", ""))
	snapshot := Must(boat.Views.Snapshot(t.Context(), boat.Head(), view.SnapshotOptions{}))
	defer snapshot.Close()
	keys := prolly.Keys{index.DocKey(nil, []byte("ashore")), index.DocKey(nil, []byte("pending"))}
	if _, held, err := snapshot.HeldStates(t.Context(), keys); err != nil || !slices.Equal(held, []bool{false, true}) {
		t.Errorf("held: %v, %v", held, err)
	}
	if states := Must(snapshot.States(t.Context(), keys)); !states[0].Live() || !states[1].Live() {
		t.Errorf("in port the states are %v", states)
	}
}

// The records that a command has read may be collected before it writes, and every query at sea reads all pending edits.
func TestWriteHoldsWhatItsEditsDependOn(t *testing.T) {
	t.Parallel()
	station, boats := Port(t, 1)
	boat := boats[0]
	id := boat.FarOff()
	boat.Online(func() {
		Must(boat.Views.Get(ctx, boat.Head(), id))
		Must(gc.Collect(ctx, boat.DB, gc.Policy{Grace: -time.Hour}))
		Must(boat.Write(ctx, head.Command{Parent: boat.Head(), Header: history.Header{Kind: history.Edit}, Edits: editsOf(Patch(id, `"x":1`))}))
	})
	Agrees(t, boat, station, West)
}
