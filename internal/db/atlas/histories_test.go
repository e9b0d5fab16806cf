package atlas_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
	"tidewater/internal/store/chunk"
)

var firstSeed = flag.Uint64("first-seed", 0, "of the random histories")

// A replica is a set of commits.
type replica struct {
	version history.Version
	holds   uint64 // a bit for each commit: the truth, kept without dots
}

type pastCommit struct {
	edits     map[string]model.Change
	tip       history.Tip
	ancestors uint64
}

// A story is one random history among three peers.
type story struct {
	t       *testing.T
	seed    uint64
	rng     *rand.Rand
	edits   model.Generator
	peers   [3]*Peer
	now     [3]replica
	earlier []replica
	commits []pastCommit
}

var (
	storyIDs    = []string{"a", "b", "c"}
	storyValues = map[string][]string{
		"scientificName": {`"Gadus morhua"`, `"Clupea"`},
		"eventDate":      {`"1931-05"`, `"2020"`},
		"x":              {"0", "1.0"},
	}
	wildClocks = []int64{0, 0, 1, -1 << 40, 1_800_000_000_000, math.MaxInt64 / 2}
)

func (s *story) fail(format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

func newGenerator(rng *rand.Rand) model.Generator {
	return model.Generator{Rand: rng, Values: storyValues, Origins: []record.Dot{{Seq: 1}}}
}

// records returns what the model makes of a replica's commits.
func (s *story) records(r replica) map[string]model.Cells {
	commits := map[int]map[string]model.Change{}
	for n, c := range s.commits {
		if r.holds&(1<<n) != 0 {
			commits[n] = c.edits
		}
	}
	return model.Outcomes(commits, func(later, earlier int) bool { return s.commits[later].ancestors&(1<<earlier) != 0 })
}

func (s *story) edit(on replica, id string) model.Change {
	roll, live := s.rng.IntN(14), s.records(on)[id].Visible() != nil
	if old := s.records(Pick(s.rng, s.earlier))[id].Visible(); old != nil && roll < 2 {
		return model.Change{Op: record.Put, Values: old}
	}
	for _, c := range slices.Backward(s.commits) {
		if last := c.edits[id]; last.Op == record.Import && roll >= 12 {
			return model.Change{Op: record.Withdraw, Target: last.Origin()}
		}
	}
	for {
		c := s.edits.Change(false)
		if needsRecord := c.Op == record.Patch || c.Op == record.Delete; needsRecord == (live && roll >= 8) {
			return c
		}
	}
}

func (s *story) commit(p *Peer, on replica) replica {
	edits := map[string]model.Change{}
	for _, i := range s.rng.Perm(len(storyIDs))[:1+s.rng.IntN(2)] {
		edits[storyIDs[i]] = s.edit(on, storyIDs[i])
	}
	p.Clock.Store(Pick(s.rng, wildClocks))
	root, err := s.write(p, on.version, edits)
	if err != nil {
		s.fail("commit: %v", err)
	}
	tip := p.OwnWriter().Tip
	dot := record.Dot{Time: p.Clock.Load(), Writer: tip.Writer, Seq: tip.Seq}
	logged := Must(p.Commits.ReadCommit(ctx, tip, nil))
	Must(p.Commits.ReadCommit(ctx, tip, func(e record.Edit) error { // a line gets a scope if its record's base is not aboard
		c := edits[string(e.ID)]
		c.Dot, c.Exact, c.Hides, c.Scope = dot, true, logged.Hides, e.Scope()
		edits[string(e.ID)] = c
		return nil
	}))
	next := replica{on.version.With(tip), on.holds | 1<<len(s.commits)}
	s.commits, s.edits.Origins = append(s.commits, pastCommit{edits, tip, on.holds}), append(s.edits.Origins, dot)
	if name := Must(p.Inside().HashOf(ctx, next.version)); name != root {
		s.fail("commit %s is named %s", root, name)
	}
	return next
}

// write commits edits as lines, unless one is more than a line can say, or might be completed.
func (s *story) write(p *Peer, on history.Version, edits map[string]model.Change) (chunk.Hash, error) {
	var real [][]byte
	var text bytes.Buffer
	plain := true
	for _, id := range slices.Sorted(maps.Keys(edits)) {
		e := Must(edits[id].Edit(id))
		isLine := e.Op < record.Import && len(e.Plain()) == len(e.Fields) && (e.Op != record.Patch || len(e.Fields) > 0)
		real, plain = append(real, e.Append(nil)), plain && isLine
		text.Write(append(e.AppendJSON(nil), '\n'))
	}
	if plain {
		w, err := p.Commit(ctx, &text, &on, "")
		return w.Root, err
	}
	Check(s.t, p.Inside().PrepareParent(ctx, on))
	return p.Inside().CommitUnchecked(ctx, on, real)
}

func (s *story) imports(id string) bool {
	return slices.ContainsFunc(s.commits, func(c pastCommit) bool { return c.edits[id].Op == record.Import })
}

func (s *story) join(p *Peer, a, b replica) replica {
	return replica{Must(history.Join(ctx, p.Reader(), a.version, b.version)), a.holds | b.holds}
}

func (s *story) settle(p *Peer, r replica) history.Root { return Must(p.Roots.Merge(ctx, r.version)) }

func (s *story) play() {
	empty := replica{version: s.peers[0].Head()}
	s.now, s.earlier = [3]replica{empty, empty, empty}, []replica{empty}
	for range 10 {
		i := s.rng.IntN(3)
		j, p := (i+1+s.rng.IntN(2))%3, s.peers[i]
		switch roll := s.rng.IntN(20); {
		case roll < 10:
			s.now[i] = s.commit(p, s.now[i])
		case roll < 11: // a commit on an old root
			s.now[i] = s.join(p, s.now[i], s.commit(p, Pick(s.rng, s.earlier)))
		case roll < 14:
			s.now[i] = s.join(p, s.now[i], s.now[j])
		case roll < 17: // criss-cross
			s.now[i], s.now[j] = s.join(p, s.now[i], s.now[j]), s.join(s.peers[j], s.now[j], s.now[i])
		default:
			s.now[i].version = history.Settled(s.settle(p, s.now[i]).Hash)
		}
		s.earlier = append(s.earlier, s.now[i])
	}
}

// read compares a range at r with the model, and returns its records.
func (s *story) read(p *Peer, r replica, from index.Range) map[string]record.State {
	got, want := map[string]record.State{}, s.records(r)
	maps.DeleteFunc(want, func(_ string, rec model.Cells) bool {
		return rec.Visible() == nil || from == index.Conflicts && len(rec.Conflicts()) == 0
	})
	_, err := p.Views.Query(ctx, r.version, view.Query{Range: from}, func(key []byte, state record.State) error {
		id := string(index.ID(key))
		got[id] = bytes.Clone(state)
		var shown map[string]json.RawMessage
		Check(s.t, json.Unmarshal(state.AppendJSON(nil, []byte(id)), &shown))
		delete(shown, record.IDField)
		if visible := want[id].Visible(); visible == nil || !maps.EqualFunc(shown, visible, func(a json.RawMessage, b string) bool { return string(a) == b }) {
			return fmt.Errorf("%s shows %s, want %v", id, shown, visible)
		}
		// Only a query for conflicts reads the base under a pending import.
		if from == index.Conflicts || r.version.IsSettled() || !s.imports(id) {
			return want[id].Check(state, Must(state.Shares()), state.Conflicts())
		} else if held := model.CellsOf(Must(state.Shares())); !maps.Equal(held.Undisplaced(), want[id].Undisplaced()) {
			return fmt.Errorf("%s holds %v, want %v", id, held, want[id])
		}
		return nil
	})
	if err != nil || len(got) != len(want) {
		s.fail("the %v at %v are %d records, want %v: %v", from, r.version, len(got), want, err)
	}
	return got
}

// checkNothingVanished checks that each value that no commit has removed is shown, in a conflict, or under a tombstone.
func (s *story) checkNothingVanished(r replica, live map[string]record.State) {
	for id, rec := range s.records(r) {
		state := live[id]
		for place, v := range rec.Active() {
			listed := slices.ContainsFunc(state.Conflicts(), func(c record.Conflict) bool {
				return c.Field == place.Field &&
					slices.ContainsFunc(c.Values, func(o record.Value) bool { return o.Dot == place.Dot && string(o.JSON) == v.Value })
			})
			switch {
			case listed, place.Field == model.StampField, v.Value == model.Withdrawn:
			case place.Field == record.DeletedField && (v.Value == "false") == state.Live():
			case place.Field != record.DeletedField && (!state.Live() || string(state.Lookup(record.NameOf(place.Field)).AppendJSON(nil)) == v.Value):
			default:
				s.fail("commit %v wrote %s=%s to %s, which has vanished", place.Dot, place.Field, v.Value, id)
			}
		}
	}
}

// checkNames writes r's commits over no base and over each of the given ones that
// holds only some of them. Ancestry alone says whether a commit must be the name.
func (s *story) checkNames(p *Peer, r replica, bases []replica) {
	unsettled := history.Settled(p.Empty().Hash)
	var sole chunk.Hash
	for n, c := range s.commits {
		if r.holds&(1<<n) != 0 {
			unsettled = unsettled.With(c.tip)
		}
		if c.ancestors|1<<n == r.holds {
			sole = c.tip.Hash
		}
	}
	want := Must(p.Inside().HashOf(ctx, unsettled))
	isCommit := slices.ContainsFunc(s.commits, func(c pastCommit) bool { return c.tip.Hash == want })
	if want != sole && (isCommit || !sole.IsZero()) {
		s.fail("%v is named %s, and its one maximal commit is %s", unsettled, want, sole)
	}
	versions := []history.Version{r.version}
	for _, b := range bases {
		if b.holds&^r.holds == 0 {
			versions = append(versions, Must(history.Join(ctx, p.Reader(), unsettled, history.Version{Bases: b.version.Bases})))
		}
	}
	for _, v := range versions {
		if got := Must(p.Inside().HashOf(ctx, v)); got != want && !v.IsSettled() {
			s.fail("the same commits are named %s as %v, and %s as %v", got, v, want, unsettled)
		}
	}
}

// conclude merges the peers' replicas in every order and both ways. It reports whether there were conflicts.
func (s *story) conclude() bool {
	var roots [3]history.Root
	bases := slices.Clone(s.earlier)
	for i, p := range s.peers {
		roots[i] = s.settle(p, s.now[i])
		bases = append(bases, replica{version: history.Settled(roots[i].Hash), holds: s.now[i].holds})
	}
	for i, p := range s.peers {
		s.checkNames(p, s.now[i], bases)
	}
	p, q := s.peers[0], s.peers[1]
	var pending replica
	var root history.Root
	names, settled := map[chunk.Hash]bool{}, map[history.Root]bool{}
	pairs := map[[2]history.Root]history.Root{}
	diffMerge := func(a, b history.Root) history.Root {
		if _, ok := pairs[[2]history.Root{a, b}]; !ok {
			pairs[[2]history.Root{a, b}] = Must(p.Merger().Merge(ctx, a, b))
		}
		return pairs[[2]history.Root{a, b}]
	}
	for n, o := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		by := s.peers[n%2]
		pending = s.join(by, s.join(by, s.now[o[0]], s.now[o[1]]), s.now[o[2]])
		root = diffMerge(diffMerge(roots[o[0]], roots[o[1]]), roots[o[2]])
		names[Must(by.Inside().HashOf(ctx, pending.version))], settled[root] = true, true
	}
	s.checkNames(q, pending, bases)
	afresh := replica{version: history.Settled(q.Empty().Hash)}
	for _, c := range s.commits {
		afresh.version = afresh.version.With(c.tip)
	}
	if !afresh.version.Equal(pending.version) {
		settled[s.settle(q, afresh)] = true
	}
	if settled[s.settle(q, pending)] = true; len(names) > 1 || len(settled) > 1 {
		s.fail("the same commits have the pending names %v and the roots %v", names, settled)
	}
	s.read(q, pending, index.Documents)
	s.read(q, pending, index.Conflicts)
	pending.version = history.Settled(root.Hash)
	conflicts := s.read(p, pending, index.Conflicts)
	s.checkNothingVanished(pending, s.read(p, pending, index.Documents))
	s.read(q, Pick(s.rng, s.earlier), index.Documents)
	if s.seed%10 == 0 {
		p.CheckSound(pending.version)
	}
	return len(conflicts) > 0
}

func TestRandomHistories(t *testing.T) {
	const shares = 4
	for share := range uint64(shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			sea := NewSea(t, 2+int(share))
			count, conflicts := Sample(10_000)/shares, 0
			for n := range uint64(count) {
				s := &story{t: t, seed: *firstSeed + n*shares + share, peers: [3]*Peer{sea.Add(), sea.Add(), sea.Add()}}
				s.rng = rand.New(rand.NewPCG(s.seed, 0))
				s.edits = newGenerator(s.rng)
				if s.play(); s.conclude() {
					conflicts++
				}
				sea.Close()
			}
			if conflicts < count/4 {
				t.Errorf("only %d of %d histories ended in a conflict, so they show little", conflicts, count)
			}
		})
	}
}
