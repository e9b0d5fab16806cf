package atlas_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A commitSet has a bit for each commit of a saga.
type commitSet uint64

func (s commitSet) has(n int) bool { return s&(1<<n) != 0 }

// neverMade stands for the commit that a false claim names.
const neverMade commitSet = 1 << 63

// A sagaCommit is a commit, with the truth about it kept as sets and not as numbers.
type sagaCommit struct {
	history.Tip
	time   int64
	edits  map[string]model.Change
	line   commitSet // itself and its writer's commits before it
	claims commitSet // what its parent names
}

type sagaRun struct {
	history.Info
	run     history.Run
	commits []int
	claims  commitSet
	lineage history.Lineage
}

// A saga is one random history in which writers sign whatever they like: forks of
// forks, several at one number, forks inside a run, equal times, false claims, and old commits and copies among new ones.
type saga struct {
	t       *testing.T
	seed    uint64
	rng     *rand.Rand
	changes model.Generator
	ids     []string
	heavy   bool     // the first commit is ballast, and no other record is edited
	peers   [2]*Peer // the first has every run
	commits []sagaCommit
	runs    []sagaRun
	roots   map[commitSet]history.Root
	sets    []commitSet
	tally   map[string]int
}

func (s *saga) fail(format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

func (s *saga) each(set commitSet) (ns []int) {
	for ; set != 0; set &= set - 1 {
		ns = append(ns, bits.TrailingZeros64(uint64(set)))
	}
	return ns
}

// twins returns the commits of a set that have the writer and number of commit n.
func (s *saga) twins(set commitSet, n int) []int {
	return slices.DeleteFunc(s.each(set), func(m int) bool {
		return s.commits[m].Writer != s.commits[n].Writer || s.commits[m].Seq != s.commits[n].Seq
	})
}

// named returns the commits that the log of a set lists: each writer's last, or all from its first fork on.
func (s *saga) named(set commitSet) (named commitSet) {
	for _, n := range s.each(set) {
		last := !slices.ContainsFunc(s.each(set), func(m int) bool { return m != n && s.commits[m].line.has(n) })
		if last || slices.ContainsFunc(s.each(s.commits[n].line), func(m int) bool { return len(s.twins(set, m)) > 1 }) {
			named |= 1 << n
		}
	}
	return named
}

// newCommit returns a run's commit i, which has no number yet.
func (s *saga) newCommit(r sagaRun, i int) sagaCommit {
	c := sagaCommit{time: s.rng.Int64N(2), edits: map[string]model.Change{}, claims: r.claims}
	for range 1 + s.rng.IntN(2) {
		change := s.changes.Change(!r.lineage.Headed)
		if s.heavy && change.Op == record.Put { // it would remove the ballast too often
			change = s.changes.Change(!r.lineage.Headed)
		}
		if s.heavy && len(s.commits) == 0 {
			change = ballast()
		}
		change.Original, change.Exact, change.Stays = r.header(i, c.time).Original, r.lineage.Exact, r.lineage.Stays
		change.Hides = r.lineage.Hides
		c.edits[Pick(s.rng, s.ids)] = change
	}
	return c
}

// ballast returns a restore that leaves its record so nearly crowded that the small edits after it decide.
func ballast() model.Change {
	origin := record.Dot{Seq: 1}
	c := model.Change{Op: record.Restore, Values: map[string]string{"photo": ""}}
	for range 5 {
		value := strings.Repeat("1", record.MaxState/5-64)
		c.Sources = append(c.Sources, map[string]model.Cell{"photo": {Origin: origin, Value: value, Pinned: true}})
	}
	c.Sources = append(c.Sources, map[string]model.Cell{record.DeletedField: {Origin: origin, Value: "false"}})
	return c
}

func (r sagaRun) header(i int, time int64) (h history.Header) {
	if h.Exact, h.Stays, h.Hides = r.lineage.Exact, r.lineage.Stays, r.lineage.Hides; r.lineage.Headed {
		h.Kind = history.Edit
	}
	if r.lineage.OriginFirst > 0 {
		h.Original = record.Dot{Time: time, Writer: r.lineage.OriginWriter, Seq: r.lineage.OriginFirst + uint64(i)}
	}
	return h
}

// start returns a run without commits, after any commit of its writer and on any parent.
func (s *saga) start() (r sagaRun, line commitSet) {
	base := Pick(s.rng, s.sets)
	r.run = history.Run{Author: NewSigner(0).PublicKey(), Nonce: history.Nonce{byte(s.rng.IntN(3))}, First: 1, Parent: history.Settled(s.roots[base].Hash)}
	r.claims, r.lineage.Headed = s.named(base), s.rng.IntN(3) > 0 || s.heavy && len(s.runs) == 0
	if original := Pick(s.rng, s.changes.Origins); s.rng.IntN(5) == 0 {
		r.lineage.OriginWriter, r.lineage.OriginFirst = original.Writer, original.Seq
	}
	r.lineage.Exact, r.lineage.Stays = r.lineage.Headed && s.rng.IntN(4) > 0, r.lineage.OriginFirst > 0 && s.rng.IntN(4) > 0
	r.lineage.Hides = r.lineage.Exact && s.rng.IntN(3) > 0
	for _, n := range s.rng.Perm(len(s.commits)) {
		c := s.commits[n]
		switch own := c.Writer == r.run.Writer(); {
		case own && c.Seq >= r.run.First && s.rng.IntN(4) > 0:
			r.run.First, r.run.Prev, line = c.Seq+1, c.Hash, c.line
		case own || r.run.Parent.Seq(c.Writer) > 0 || s.rng.IntN(3) > 0:
		case s.rng.IntN(48) == 0:
			r.run.Parent, r.claims = r.run.Parent.With(history.Tip{Writer: c.Writer, Seq: c.Seq, Hash: chunk.Hash{1}}), r.claims|neverMade
		default:
			r.run.Parent, r.claims = r.run.Parent.With(c.Tip), r.claims|1<<n
		}
	}
	return r, line
}

// sign makes a run, which may start with the commits of an earlier one.
func (s *saga) sign() {
	r, line := s.start()
	more := 1 + s.rng.IntN(3)
	if len(s.runs) > 0 && s.rng.IntN(5) == 0 {
		r = Pick(s.rng, s.runs)
		r.commits = slices.Clone(r.commits[:1+s.rng.IntN(len(r.commits))])
		line, more = s.commits[r.commits[len(r.commits)-1]].line, more-1
	}
	var all []record.Edit
	var hashes []chunk.Hash
	r.run.Commits, r.run.Tip = nil, r.run.Prev
	for i := range len(r.commits) + more {
		c := s.newCommit(r, i)
		if i < len(r.commits) {
			c = s.commits[r.commits[i]]
		}
		var digest history.EditDigest
		for _, id := range storyIDs {
			if e, ok := c.edits[id]; ok {
				all = append(all, Must(e.Edit(id)))
				digest.Add(all[len(all)-1])
			}
		}
		// The message keeps two commits from being the same by chance.
		n := len(s.commits)
		if i < len(r.commits) {
			n = r.commits[i]
		}
		r.run.Commits = append(r.run.Commits, history.Commit{Header: r.header(i, c.time), Time: c.time, Message: fmt.Sprint(n), Edits: uint64(len(c.edits))})
		r.run.Tip = r.run.CommitHash(r.run.Writer(), i, r.run.Tip, digest.Sum())
		if hashes = append(hashes, r.run.Tip); i == len(r.commits) {
			line |= 1 << n
			c.Tip, c.line = history.Tip{Writer: r.run.Writer(), Seq: r.run.First + uint64(i), Hash: r.run.Tip}, line
			s.commits, r.commits = append(s.commits, c), append(r.commits, n)
			s.changes.Origins = append(s.changes.Origins, record.Dot{Time: c.time, Writer: c.Writer, Seq: c.Seq})
		}
	}
	p := s.peers[0]
	r.run.Blocks = nil
	for edits := range slices.Chunk(all, 1+s.rng.IntN(2)) {
		block := chunk.New(editblock.EncodeFast(edits))
		Check(s.t, p.Cfg.Store.PutFrame(chunk.Raw(block)))
		r.run.Blocks = append(r.run.Blocks, block.Hash)
	}
	c := r.run.Sign(NewSigner(0))
	Check(s.t, p.Cfg.Store.Put(c, chunk.Chunk{}))
	r.Info = history.NewInfo(c.Hash, &r.run, hashes)
	Check(s.t, p.ShelveChecked(new(chunk.Batch), []history.Info{r.Info}))
	s.runs = append(s.runs, r)
}

// records is the merge rule over ancestry: a value stands unless a commit that had seen it wrote over it.
func (s *saga) records(set commitSet) map[string]model.Cells {
	past := map[int]commitSet{}
	for _, m := range s.each(set) {
		past[m] = s.commits[m].line &^ (1 << m)
		for _, claim := range s.each(s.commits[m].claims) {
			if s.commits[claim].Writer != s.commits[m].Writer {
				past[m] |= s.commits[claim].line
			}
		}
	}
	commits := map[int]map[string]model.Change{}
	for _, n := range s.each(set) {
		c := s.commits[n]
		before := slices.DeleteFunc(s.twins(set, n), func(m int) bool { return s.commits[m].Hash.Compare(c.Hash) >= 0 })
		commits[n] = map[string]model.Change{}
		for id, change := range c.edits {
			change.Dot = record.Dot{Time: c.time, Writer: c.Writer, Seq: c.Seq, Twin: uint32(len(before))}
			commits[n][id] = change
		}
	}
	return model.Outcomes(commits, func(later, earlier int) bool { return past[later].has(earlier) })
}

// founded returns those of the commits whose whole past is among them.
func (s *saga) founded(set commitSet) commitSet {
	for _, n := range s.each(set) { // a commit's past was made before it
		if (s.commits[n].line|s.commits[n].claims)&^set != 0 {
			set &^= 1 << n
		}
	}
	return set
}

// note checks that root is the one root of its set, lacks no ancestor, and has the model's records.
func (s *saga) note(p *Peer, set commitSet, root history.Root, how string) {
	if orphans := set &^ s.founded(set); orphans != 0 {
		s.fail("commits %b, by %s, have %b without their ancestors", set, how, orphans)
	}
	if known, ok := s.roots[set]; ok {
		if known != root {
			s.fail("commits %b gave root %s before, and %s by %s", set, known.Hash.Short(), root.Hash.Short(), how)
		}
		return
	}
	s.roots[set], s.sets = root, append(s.sets, set)
	want := s.records(set)
	err := prolly.Scan(ctx, p.Reader(), history.Tree(root.Top), nil, func(key, state []byte) error {
		if index.Range(key[0]) != index.Documents {
			return nil
		}
		defer delete(want, string(index.ID(key)))
		return s.compare(p, root, index.ID(key), state, want[string(index.ID(key))])
	})
	if err != nil || len(want) > 0 {
		s.fail("commits %b, by %s, lack %d records: %v", set, how, len(want), err)
	}
}

// compare holds a record against the model, both as it is stored and as a crowd.
func (s *saga) compare(p *Peer, root history.Root, id []byte, state record.State, want model.Cells) error {
	crowd := Must(p.Merger().CrowdOf(ctx, root, id, state))
	defer crowd.Close()
	var shares []record.Share
	Check(s.t, crowd.Each(func(share record.Share) error {
		share = share.Clone()
		shares = append(shares, share)
		return nil
	}))
	var conflicts []record.Conflict
	Check(s.t, crowd.EachConflict(func(field string, v record.Value) error {
		v.JSON = bytes.Clone(v.JSON)
		conflicts = append(conflicts, record.Conflict{Field: field, Values: []record.Value{v}})
		return nil
	}))
	if state.Crowded() {
		s.tally["crowded records"]++
	} else if err := want.Check(state, shares, state.Conflicts()); err != nil {
		return err
	}
	return want.Check(state, shares, conflicts)
}

// offer does what a coordinator does with some runs, and returns the set that results.
func (s *saga) offer(set commitSet, runs []sagaRun) commitSet {
	var offered []history.Part
	for _, i := range s.rng.Perm(len(runs)) {
		offered = append(offered, runs[i].Whole())
	}
	p, base := Pick(s.rng, s.peers[:]), s.roots[set]
	ancestry := p.Inside().Ancestry()
	if s.rng.IntN(3) == 0 {
		ancestry = p.Inside().FreshAncestry()
	}
	plan, putOff, err := ancestry.AtHand().Plan(ctx, base, offered)
	if err == nil && len(putOff) > 0 && (len(plan.Parts) == 0 || len(runs) == len(s.runs) || s.rng.IntN(2) == 0) {
		plan, _, err = ancestry.Plan(ctx, base, offered)
	}
	if err != nil {
		s.fail("plan: %v", err)
	}
	for _, part := range plan.Parts {
		set |= s.commits[slices.IndexFunc(s.commits, func(c sagaCommit) bool { return c.Tip == part.EndTip() })].line
	}
	if r := plan.Repair; r != nil {
		s.tally["forks"] += len(r.Chains)
	}
	for _, r := range runs {
		if awaited := r.claims &^ set; awaited != 0 && awaited&neverMade == 0 && len(s.twins(set, s.each(awaited)[0])) > 0 {
			s.tally["claims on another branch"]++
		}
	}
	s.note(p, set, Must(p.Merger().Apply(ctx, base, plan)), "applying")
	return set
}

func (s *saga) merge(a, b commitSet) {
	p, how := Pick(s.rng, s.peers[:]), "merges by applying"
	if Must(p.Inside().Ancestry().Diffable(ctx, s.roots[a], s.roots[b])) {
		how = "merges by diffing"
	}
	if contains := Must(p.Inside().Ancestry().Contains(ctx, s.roots[a], s.roots[b])); contains != (b&^a == 0) {
		s.fail("%b is said to contain %b: %v", a, b, contains)
	} else if !contains && a&^b != 0 {
		s.tally[how]++
	}
	s.note(p, a|b, Must(p.Inside().MergeRoots(ctx, s.roots[a], s.roots[b])), how)
}

func (s *saga) play() {
	s.roots, s.sets = map[commitSet]history.Root{0: s.peers[0].Empty()}, []commitSet{0}
	for range 8 {
		s.sign()
		s.offer(Pick(s.rng, s.sets), slices.DeleteFunc(slices.Clone(s.runs), func(sagaRun) bool { return s.rng.IntN(2) == 0 }))
		s.offer(Pick(s.rng, s.sets), s.runs[len(s.runs)-1:])
		s.merge(Pick(s.rng, s.sets), Pick(s.rng, s.sets))
	}
	all := s.founded(commitSet(1)<<len(s.commits) - 1)
	for _, from := range []commitSet{0, Pick(s.rng, s.sets), Pick(s.rng, s.sets)} {
		if got := s.offer(from, s.runs); got != all {
			s.fail("of commits %b, only %b settled on %b", all, got, from)
		}
	}
	// The log alone leads back to the root, by either way of rebuilding.
	p, set := s.peers[1], Pick(s.rng, s.sets)
	for _, root := range []history.Root{s.roots[set], s.roots[all]} {
		Check(s.t, p.Rebuild(ctx, root, nil))
		Check(s.t, p.Rebuild(ctx, root, Must(p.Merger().Segments(ctx, root))))
	}
	if log := Must(blame.Log(ctx, p.DB, history.Settled(s.roots[set].Hash), 0)); len(log) != len(s.each(set)) {
		s.fail("the log of %b lists %d commits", set, len(log))
	}
	p.CheckSound(history.Settled(s.roots[all].Hash))
	s.lookUp()
}

// lookUp has one index of ids follow some roots that need not hold one another. It must name all the commits of each.
func (s *saga) lookUp() {
	p := s.peers[1]
	p.IndexIDs(s.t.TempDir())
	for range 4 {
		set, id := Pick(s.rng, s.sets), Pick(s.rng, s.ids)
		found := Must(p.Hooks.FindEdits(ctx, p.DB, s.roots[set].Hash, id))
		for _, n := range s.each(set) {
			c := s.commits[n]
			e, edits := c.edits[id]
			if edits && e.Op != record.Seen && !slices.Contains(found, history.Stretch{Writer: c.Writer, From: c.Seq, To: c.Seq}) {
				s.fail("the index of %b lacks commit %d", set, n)
			}
		}
	}
}

func TestRandomForks(t *testing.T) {
	for _, c := range []struct {
		name  string
		count int
		ids   []string
		met   []string
	}{
		{"small", max(Sample(300), 30), storyIDs, []string{"forks", "claims on another branch", "merges by applying", "merges by diffing"}},
		{"crowded", max(Sample(6), 1), storyIDs[:1], []string{"forks", "crowded records"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sea, tally := NewSea(t, 2), map[string]int{}
			for n := range uint64(c.count) {
				s := &saga{t: t, seed: *firstSeed + n, peers: [2]*Peer{sea.Add(), sea.Add()}, tally: tally, ids: c.ids, heavy: len(c.ids) == 1}
				s.rng = rand.New(rand.NewPCG(s.seed, 0))
				s.changes = newGenerator(s.rng)
				s.play()
				sea.Close()
			}
			t.Log(tally)
			for _, what := range c.met {
				if tally[what] == 0 {
					t.Errorf("the histories had no %s, so they show little", what)
				}
			}
		})
	}
}

func TestACommitOnARootWithAnotherBranchWaitsForASync(t *testing.T) {
	sea := NewSea(t, 2)
	station, boat, twin := sea.Add(), sea.Add(), sea.Unstarted(vfs.NewMem())
	twin.Cfg.Signer = boat.Cfg.Signer
	Check(t, twin.Start())
	boat.CommitLines(Put("a", ""))
	Check(t, twin.Keeper.Advance(ctx, boat.Settle()))
	twin.GoOnAs(boat.OwnWriter())
	twin.CommitLines(Put("b", ""))
	boat.CommitLines(Put("c", ""))
	station.Settle(twin.Head())
	parent := station.Head()
	if _, err := boat.Commit(ctx, Lines(Put("d", "")), &parent, ""); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("it says %v", err)
	}
	Check(t, boat.Keeper.Advance(ctx, station.Settle(boat.Head())))
	Must(boat.Commit(ctx, Lines(Put("d", "")), &parent, ""))
}

// A commit may be made while a call is under way, and be the first of its branch.
func TestAHeadDoesNotMoveToARootWithAnotherBranch(t *testing.T) {
	sea := NewSea(t, 2)
	station, boat, twin := sea.Add(), sea.Add(), sea.Unstarted(vfs.NewMem())
	twin.Cfg.Signer = boat.Cfg.Signer
	Check(t, twin.Start())
	boat.CommitLines(Put("a", `"n":0`))
	Check(t, twin.Keeper.Advance(ctx, boat.Settle()))
	twin.GoOnAs(boat.OwnWriter())
	twin.CommitLines(Put("b", ""))
	twin.CommitLines(Put("c", ""))
	boat.CommitLines(Put("d", ""))
	forked, short := boat.OwnWriter().Tip.Writer, boat.Head()
	if err := boat.Keeper.Advance(ctx, station.Settle(twin.Head())); !errors.Is(err, core.ErrForked) {
		t.Fatalf("the head moved to %v: %v", boat.Head(), err)
	}
	if boat.CommitLines(Put("e", "")); boat.OwnWriter().Tip.Writer == forked {
		t.Error("the forked writer was continued")
	}
	Check(t, boat.Keeper.Advance(ctx, station.Settle(boat.Head())))
	if got := boat.All(boat.Head()); len(got) != 5 || !boat.Head().IsSettled() {
		t.Errorf("the head %v has %v", boat.Head(), got)
	}

	// Nor does it give up a settled branch for a longer one.
	reader := sea.Add()
	Check(t, reader.Keeper.Advance(ctx, Must(station.Roots.Merge(ctx, short))))
	longer := Must(station.Roots.Merge(ctx, twin.Head()))
	if err := reader.Keeper.Advance(ctx, longer); !errors.Is(err, keep.ErrDiverged) {
		t.Errorf("the head moved to %v: %v", reader.Head(), err)
	}
	if _, err := reader.Commit(ctx, Lines(Put("f", "")), new(history.Settled(longer.Hash)), ""); !errors.Is(err, keep.ErrDiverged) {
		t.Errorf("a commit moved the head to %v: %v", reader.Head(), err)
	}
}

// BenchmarkFork brings in a branch of 10,000 edits, and counts what that reads and writes.
func BenchmarkFork(b *testing.B) {
	lines := func(from, n int) (edits []string) {
		for i := range n {
			edits = append(edits, Put(fmt.Sprintf("r%08d", from+i), fmt.Sprintf(`"scientificName":"S%d","eventDate":"%d"`, (from+i)/500, 1000+from/1000)))
		}
		return edits
	}
	for _, records := range []int{50_000, 500_000} {
		for _, forks := range []bool{false, true} {
			b.Run(fmt.Sprintf("records=%d/fork=%v", records, forks), func(b *testing.B) {
				sea := NewSea(b, 14)
				p := sea.Add()
				p.CommitLines(lines(0, records)...)
				base, own := p.Settle(), p.OwnWriter()
				var branches []history.Version
				for i := range 2 {
					if p.Inside().SetHead(history.Settled(base.Hash)); forks {
						p.GoOnAs(own)
					}
					p.CommitLines(lines(records+i*10_000, 10_000)...)
					branches = append(branches, p.Head())
				}
				// The worse case: the settled branch is the one that is renumbered.
				slices.SortFunc(branches, func(x, y history.Version) int { return y.Tips[0].Hash.Compare(x.Tips[0].Hash) })
				settled := history.Settled(Must(p.Roots.Merge(ctx, branches[0])).Hash)
				before := p.Cfg.Store.Stats().ChunksRead
				for b.Loop() {
					Must(p.Roots.Merge(ctx, settled, branches[1]))
				}
				b.ReportMetric(float64(p.Cfg.Store.Stats().ChunksRead-before)/float64(b.N), "reads/op")
			})
		}
	}
}
