package revert_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/revert"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

var seeds = flag.Uint64("seeds", 40, "how many histories TestRunAll_IsEachRevertInTurn tries")

var someIDs = []string{"a", "a0", "b"}

// scribble makes a random command. It may undo any of some earlier ones.
func scribble(dice *rand.Rand, p *Peer, earlier []chunk.Hash) chunk.Hash {
	ctx := p.Sea.T.Context()
	id, field := Pick(dice, someIDs), fmt.Sprintf(`"%c":%d`, 'x'+dice.IntN(3), dice.IntN(4))
	switch live, roll := Must(p.Views.Get(ctx, p.Head(), id)).Live(), dice.IntN(20); {
	case roll < 5 && len(earlier) > 0:
		if r, err := try(p, Pick(dice, earlier), revert.Options{}); err == nil { // the head may lack it
			return r.Root
		}
	case roll < 10 && live:
		return p.CommitLines(Patch(id, field))
	case roll < 13 && live:
		return p.CommitLines(Remove(id))
	case roll < 16:
		return p.CommitLines(Put(id, field))
	}
	s, _ := p.Commits.State()
	correcting := func(f func(record.Edit) error) error {
		return rows(Doc(id, field), Doc("c", field))(func(e record.Edit) error {
			if s.Imports.Tip.Seq > 0 {
				e = e.Replacing(s.Imports.Tip.Writer)
			}
			return f(e)
		})
	}
	return last(Must(p.Write(ctx, head.Command{Parent: p.Head(), Writer: head.ImportWriter, Header: history.Header{Kind: history.Import}, Edits: correcting})))
}

// valuesAt tells each record's values and conflicts, and who first wrote each value.
func valuesAt(p *Peer, v history.Version) (all []string) {
	for _, id := range append(someIDs, "c") {
		state, _, err := p.Views.GetWhole(p.Sea.T.Context(), v, id)
		if Check(p.Sea.T, err); !state.Live() {
			continue
		}
		all = append(all, id+string(record.AppendJSON(nil, []byte(id), state.AppendShown(nil))))
		for _, c := range state.Conflicts() {
			all = append(all, id+" has a conflict in "+c.Field)
		}
		for _, field := range state.Values() {
			for _, v := range field.Values {
				if field.Field != record.DeletedField && string(v.JSON) != "null" {
					all = append(all, fmt.Sprint(id, ".", field.Field, "=", string(v.JSON), " of ", v.Origin))
				}
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func commitsOf(p, author *Peer, since history.Version) []core.Logged {
	log := Must(blame.Selection{Since: since}.Log(p.Sea.T.Context(), p.DB, p.Head(), 0))
	return slices.DeleteFunc(log, func(c core.Logged) bool { return c.Author != author.Config().Signer.PublicKey() })
}

// inTurn reverts each of some roots, and returns those of the reverts, the newest first, and all that they list.
func inTurn(p *Peer, roots []chunk.Hash) (reverts []chunk.Hash, left []revert.Left) {
	for _, root := range roots {
		r := undo(p, root)
		reverts, left = slices.Insert(reverts, 0, r.Root), append(left, r.Left...)
	}
	return reverts, left
}

func fieldsOf(left []revert.Left) map[string]bool {
	fields := map[string]bool{}
	for _, l := range left {
		for _, field := range l.Fields {
			fields[l.ID+"."+field] = true
		}
	}
	return fields
}

func TestRunAll_IsEachRevertInTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(Sample(int(*seeds))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice, s := rand.New(rand.NewPCG(seed, 77)), NewSea(t, 4)
			station, skua, tern := s.Add(), s.Add(), s.Add()
			var roots []chunk.Hash
			var since history.Version
			for n := range 30 {
				if n == 4 {
					skua.Call(station)
					since = station.Head()
				}
				p := Pick(dice, []*Peer{skua, skua, tern})
				if roots = append(roots, scribble(dice, p, roots)); dice.IntN(4) == 0 {
					p.Call(station)
				}
			}
			skua.Call(station)
			tern.Call(station)
			skua.Call(station)
			atOnce := Pick(dice, []*Peer{skua, tern})
			oneByOne, commits := s.Unstarted(vfs.NewMem()), commitsOf(atOnce, skua, since)
			oneByOne.Cfg.Signer = atOnce.Cfg.Signer
			Check(t, oneByOne.Start())
			oneByOne.Call(station)
			roots = nil
			for _, c := range commits {
				roots = append(roots, c.Hash)
			}
			got := Must(revert.RunAll(t.Context(), atOnce.DB, commits, revert.Options{}))
			for _, what := range []string{"undone", "redone", "undone again"} {
				var left []revert.Left
				roots, left = inTurn(oneByOne, roots)
				want := valuesAt(oneByOne, oneByOne.Head())
				if is := valuesAt(atOnce, atOnce.Head()); !slices.Equal(is, want) || !maps.Equal(fieldsOf(got.Left), fieldsOf(left)) {
					t.Fatalf("%s at once, it lists %v and leaves\n%s\nIn turn it lists %v and leaves\n%s", what, got.Left,
						strings.Join(is, "\n"), left, strings.Join(want, "\n"))
				}
				got = undo(atOnce, got.Root)
			}
			want := valuesAt(atOnce, atOnce.Head())
			if atOnce.Call(station); !slices.Equal(valuesAt(station, station.Head()), want) {
				t.Error("the reverts settle to other values")
			}
		})
	}
}

// The states are more than the overlay has in memory, and each turn's edits more than one commit takes.
func TestRunAll_OfLargeRecords(t *testing.T) {
	if t.Parallel(); Sampling() {
		t.Skip("it writes 200 MB")
	}
	p := NewSea(t, 4).Add()
	puts := func(value string) {
		edits := func(f func(record.Edit) error) error {
			return rows(padded(36, value)...)(func(e record.Edit) error { e.Op = record.Put; return f(e) })
		}
		Must(p.Write(t.Context(), head.Command{Parent: p.Head(), Header: history.Header{Kind: history.Edit}, Edits: edits}))
	}
	puts("x")
	since := p.Head()
	want := p.All(since)
	puts("y")
	p.CommitLines(Patch("r0", `"x":1`), Remove("r9"))
	puts("z")
	r := Must(revert.RunAll(t.Context(), p.DB, commitsOf(p, p, since), revert.Options{}))
	if r.Records != 36 || r.LeftCount > 0 || !maps.Equal(p.All(p.Head()), want) {
		t.Errorf("it changes %d records and lists %v, or they are not back", r.Records, r.Left)
	}
}

// Earlier builds wrote the undoing of many commands as one, whose parts may edit one record several times.
func TestRevert_OfAnEarlierBuildsRevertInSteps(t *testing.T) {
	t.Parallel()
	p := NewSea(t, 4).Add()
	p.CommitLines(Put("a", `"x":1`))
	want := p.All(p.Head())
	target, _ := commitOf(p, p.CommitLines(Put("b", "")))
	want["b"] = p.All(p.Head())["b"]
	var written []core.Logged
	for i, line := range []string{Patch("a", `"y":2`), Doc("a", `"x":3`)} {
		edits := rows(line)
		if i == 0 {
			edits = func(f func(record.Edit) error) error { return f(Must(new(record.Parser).Edit([]byte(line)))) }
		}
		written = append(written, appendPart(p, history.Header{Kind: history.Revert, Target: target.Origin(), Before: uint32(i), After: uint32(1 - i)}, edits)...)
	}
	if r := undo(p, last(written)); r.Records != 1 || !maps.Equal(p.All(p.Head()), want) {
		t.Errorf("it reports %+v, and leaves %v", r, p.All(p.Head()))
	}
}

func appendPart(p *Peer, h history.Header, edits head.Edits) (commits []core.Logged) {
	t := p.Sea.T
	defer p.Work()()
	d, parent := Must(p.Commits.Draft(t.Context(), edits, head.DraftOptions{}))[0], p.Head()
	d.Commits[0].Header, d.Commits[0].Time = h, p.Clock.Add(1)
	Check(t, p.Commits.Update(t.Context(), func(ctx context.Context, tx *head.Tx) (err error) {
		commits, err = Must(tx.NewChain(ctx, head.EditWriter, parent)).Append(parent, d)
		return err
	}, nil))
	return commits
}
