package atlas_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
	"tidewater/internal/store/chunk"
)

var firstSeed = flag.Uint64("first-seed", 0, "of the random histories")

// A replica is a set of commits, as a version and in the model.
type replica struct {
	version history.Version
	model   model.Root
	holds   uint64 // a bit for each commit: the truth, kept without dots
}

type pastCommit struct {
	model.Commit
	tip       history.Tip
	ancestors uint64
}

// A story is one random history among three peers.
type story struct {
	t       *testing.T
	seed    uint64
	rng     *rand.Rand
	peers   [3]*Peer
	now     [3]replica
	earlier []replica
	commits []pastCommit
}

var (
	storyIDs    = []string{"a", "b", "c"}
	storyValues = map[string][]string{
		"scientificName": {`"Gadus morhua"`, `"Clupea"`, "null"},
		"eventDate":      {`"1931-05"`, `"2020"`, "null"},
		"x":              {"0", "1.0", "null"},
	}
	storyFields = slices.Sorted(maps.Keys(storyValues))
	wildClocks  = []int64{0, 0, 1, -1 << 40, 1_800_000_000_000, math.MaxInt64 / 2}
)

func (s *story) fail(format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

func (s *story) edit(on replica, id string) model.Edit {
	roll := s.rng.IntN(10)
	if old := Pick(s.rng, s.earlier).model.Records[id].Visible(); old != nil && roll < 2 {
		return model.Edit{Op: record.Put, Values: old} // a revert
	}
	e := model.Edit{Op: record.Put, Values: map[string]string{}}
	if on.model.Records[id].Live() && roll >= 8 {
		return model.Edit{Op: record.Delete}
	} else if on.model.Records[id].Live() && roll >= 4 {
		e.Op = record.Patch
	} else if s.rng.IntN(2) == 0 {
		if e.Op = record.Import; len(s.commits) > 0 && s.rng.IntN(2) == 0 {
			e.Own = []record.Writer{Pick(s.rng, s.commits).Dot.Writer}
		}
	}
	for range 1 + s.rng.IntN(2) {
		field := Pick(s.rng, storyFields)
		e.Values[field] = Pick(s.rng, storyValues[field])
	}
	return e
}

func (s *story) commit(p *Peer, on replica) replica {
	edits, text := map[string]model.Edit{}, new(bytes.Buffer)
	for _, i := range s.rng.Perm(len(storyIDs))[:1+s.rng.IntN(2)] {
		edits[storyIDs[i]] = s.edit(on, storyIDs[i])
		text.Write(append(edits[storyIDs[i]].Line(storyIDs[i]), '\n'))
	}
	p.Clock.Store(Pick(s.rng, wildClocks))
	written, err := s.write(p, on.version, edits, text)
	if err != nil {
		s.fail("commit: %v", err)
	}
	tip := p.OwnWriter().Tip
	c := model.Commit{Dot: record.Dot{Time: p.Clock.Load(), Writer: tip.Writer, Seq: tip.Seq}, Past: on.model.Log, Edits: edits}
	next := replica{on.version.With(tip), model.Apply(on.model, c), on.holds | 1<<len(s.commits)}
	s.commits = append(s.commits, pastCommit{c, tip, on.holds})
	if name := Must(p.Inside().HashOf(ctx, next.version)); name != written.Root {
		s.fail("commit %s is named %s", written.Root, name)
	}
	return next
}

// write commits the edits of text. Only so can a commit with an import have any parent.
func (s *story) write(p *Peer, on history.Version, edits map[string]model.Edit, text *bytes.Buffer) (w atlas.Written, err error) {
	var real [][]byte
	importing := false
	for _, id := range slices.Sorted(maps.Keys(edits)) {
		real, importing = append(real, Must(edits[id].Edit(id)).Append(nil)), importing || edits[id].Op == record.Import
	}
	if !importing {
		return p.Commit(ctx, text, &on, "")
	}
	Check(s.t, p.Inside().PrepareParent(ctx, on))
	w.Root, err = p.Inside().CommitUnchecked(ctx, on, real)
	return w, err
}

func (s *story) imports(id string) bool {
	return slices.ContainsFunc(s.commits, func(c pastCommit) bool { return c.Edits[id].Op == record.Import })
}

// fate says what a later edit by one writer does to a value of another that it has seen.
func fate(later model.Edit, by, of record.Writer, field, value string) (replaced, displaced bool) {
	if later.Op != record.Import || by == of || slices.Contains(later.Own, of) {
		return later.Op.Whole() || later.Written()[field] != "", false
	}
	return field == record.DeletedField && value == "false", field != record.DeletedField
}

// undisplaced returns what a record holds but for what an import may have left of the base.
func undisplaced(r model.Record) model.Record {
	rest := model.Record{}
	for field, values := range r {
		values = maps.Clone(values)
		maps.DeleteFunc(values, func(_ record.Dot, v string) bool {
			return strings.HasPrefix(v, model.Displaced) || field == record.DeletedField && v == "true"
		})
		if len(values) > 0 {
			rest[field] = values
		}
	}
	return rest
}

func (s *story) join(p *Peer, a, b replica) replica {
	return replica{Must(history.Join(ctx, p.Reader(), a.version, b.version)), model.Merge(a.model, b.model), a.holds | b.holds}
}

func (s *story) settle(p *Peer, r replica) history.Root { return Must(p.Merge(ctx, r.version)) }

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
func (s *story) read(p *Peer, r replica, from index.Range) map[string]model.Record {
	got, want := map[string]model.Record{}, map[string]model.Record{}
	_, err := p.Query(ctx, r.version, atlas.Query{Range: from}, func(key []byte, state record.State) error {
		id := string(index.ID(key))
		got[id] = model.From(state.Values())
		var shown map[string]json.RawMessage
		err := json.Unmarshal(state.AppendJSON(nil, []byte(id)), &shown)
		delete(shown, record.IDField)
		if visible := r.model.Records[id].Visible(); !maps.EqualFunc(shown, visible, func(a json.RawMessage, b string) bool { return string(a) == b }) {
			return fmt.Errorf("%s shows %s, want %v", id, shown, visible)
		}
		return err
	})
	for id, rec := range r.model.Records {
		if rec.Live() && (from == index.Documents || len(rec.Conflicts()) > 0) {
			want[id] = rec
		}
		// Only a query for conflicts reads the base under a pending import.
		if got[id] != nil && want[id] != nil && from == index.Documents && !r.version.IsSettled() && s.imports(id) {
			got[id], want[id] = undisplaced(got[id]), undisplaced(rec)
		}
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		s.fail("the %v at %v are\n%v, want\n%v: %v", from, r.version, got, want, err)
	}
	return got
}

// checkNothingVanished holds the outcome against ancestry alone: each value is
// shown, in a conflict, under a tombstone, or replaced by a commit that had seen it.
func (s *story) checkNothingVanished(live, conflicts map[string]model.Record) {
	for n, c := range s.commits {
		for id, e := range c.Edits {
			for field, value := range e.Written() {
				replaced := slices.ContainsFunc(s.commits, func(m pastCommit) bool {
					later, ok := m.Edits[id]
					replaced, _ := fate(later, m.Dot.Writer, c.Dot.Writer, field, value)
					return ok && m.ancestors&(1<<n) != 0 && replaced
				})
				shown := live[id].Visible()[field]
				switch {
				case replaced, strings.TrimPrefix(conflicts[id].Conflicts()[field][c.Dot], model.Displaced) == value:
				case field == record.DeletedField && (value == "false") == (live[id] != nil):
				case field != record.DeletedField && (live[id] == nil || shown == value || shown == "" && value == "null"):
				default:
					s.fail("commit %d wrote %s=%s to %s, which has vanished", n, field, value, id)
				}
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
	s.checkNothingVanished(s.read(p, pending, index.Documents), conflicts)
	if s.seed%10 == 0 {
		p.CheckSound(pending.version)
		s.read(q, Pick(s.rng, s.earlier), index.Documents)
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
