package oracle_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	model "tidewater/test/editmodel"
	. "tidewater/test/harness"
)

// settle has the station settle all that it has, which must include what a boat has handed over.
func (w *world) settle(handed model.Set) string {
	root := w.shore.MustSync().Root
	h := Must(chunk.ParseHash(root))
	all := w.setOf(w.shore, history.Version{Tips: Must(w.shore.Core().DB.Commits.LogTips(Patient, history.Settled(h)))})
	want := w.shore.Head.Union(handed)
	w.expectSet("the settled root", all, want.Union(all.Minus(all.Minus(w.stranded))))
	w.settled[h] = all
	w.expectHead(w.shore, all)
	w.compareRoot(w.shore, root, all)
	return root
}

func (w *world) sync(f *folder, s step) {
	if f != w.shore {
		handed := f.aboard().Minus(w.shore.Head)
		result := f.MustSync()
		if root := w.settle(f.aboard()); result.Root != root || !result.Settled || !result.Fresh {
			w.Fatalf("the station is at %s, and the sync reports %+v", root, result)
		}
		w.expectHead(f, w.shore.Head)
		f.sent, f.copied = f.Head, false
		for _, id := range ids {
			conflicts, without := f.View(id).Conflicts, w.Without(f.Head, handed, id).View().Conflicts
			caused := len(conflicts) > 0 && len(without) == 0
			if listed := slices.Contains(result.ConflictIDs, id); caused && !listed || listed && len(conflicts) == 0 {
				w.Fatalf("the sync reports conflicts in %v, and %s is %v", result.ConflictIDs, id, f.View(id))
			}
		}
	}
	for _, name := range s.words {
		w.sync(w.folder(name), step{})
	}
}

// swap has two boats meet. Each may carry the other's commits outside its head, if it lacks what they build on.
func (w *world) swap(f *folder, s step) {
	other := w.folder(s.words[0])
	if f == other || f == w.shore || other == w.shore {
		return
	}
	both, unsettled := f.aboard().Union(other.aboard()), f.aboard().Minus(f.Settled).Union(other.aboard().Minus(other.Settled))
	f.givenUp, other.givenUp = f.givenUp.Minus(both), other.givenUp.Minus(both)
	both = w.withStranded(both, f, other)
	f.SyncWith(other.Addr())
	for _, boat := range []*folder{f, other} {
		had := boat.Head
		w.readHoldings(boat)
		w.expectSet("the head of "+boat.Member, boat.Head, boat.Head.Union(had).Minus(boat.Head.Minus(both)))
		w.expectSet("what "+boat.Member+" has aboard", boat.aboard(), boat.aboard().Union(unsettled.Minus(w.shore.Head)))
		if boat.sent = boat.aboard(); boat.carried != "" {
			w.met["a boat carries commits"]++
		}
		w.compareAboard(boat)
	}
}

// withStranded adds to the commits of some boats those that one has stranded, and whose past they have between them.
func (w *world) withStranded(held model.Set, boats ...*folder) model.Set {
	var stranded model.Set
	for _, boat := range boats {
		carried := history.Version{Tips: boat.Core().DB.Commits.Holdings().Carried}
		for _, c := range w.Commits(w.setOf(boat, carried)) {
			if carried.Seq(w.tips[c].Writer) >= w.tips[c].Seq { // any other is only named
				stranded = stranded.With(c)
			}
		}
	}
	for _, c := range w.Commits(stranded) {
		if c.Past.Minus(held) == "" {
			held = held.With(c)
		}
	}
	return held
}

func (w *world) keep(f *folder, s step) {
	Must(f.Keep(Patient, Filter{IDFrom: s.words[0], IDTo: s.words[0] + "!"}))
}

func (w *world) forget(f *folder, _ step) {
	if f != w.shore {
		Must(f.Core().DB.Keeper.Release(Patient, nil))
	}
	Must(f.Core().Upkeep.CollectWithin(Patient, noCache))
}

var noCache = upkeep.Limits{CacheBytes: 1, Retention: DefaultRetention}

// collect has everybody sync, and then give up all earlier roots.
func (w *world) collect(*folder, step) {
	for _, f := range slices.Concat(w.folders, w.folders) {
		w.sync(f, step{})
	}
	w.collected = true
	for _, f := range slices.Concat(w.folders, w.folders) { // the first time only dates the trees
		time.Sleep(2 * Brief)
		Must(f.Core().Upkeep.CollectWithin(Patient, upkeep.Limits{CacheBytes: 1, Retention: Brief}))
	}
}

func (w *world) restart(f *folder, _ step) { w.reopen(f) }

// A backup is a copy of a boat's folder.
type backup struct {
	putBack func()
	was     folder
	notes   []string // that let its writers go on, and lie outside the folder
}

func (w *world) takeBackup(f *folder) {
	b := &backup{was: *f}
	w.reopen(f, func() { b.putBack = f.BackUp() })
	for c, tip := range w.tips {
		path := head.NotePath(tip)
		if _, err := os.Stat(path); err == nil && c.Member == f.Member {
			b.notes = append(b.notes, path)
		}
	}
	f.backup = b
}

func (w *world) backUp(f *folder, _ step) { w.takeBackup(f) }

func (w *world) restore(f *folder, s step) {
	w.reopen(f, f.backup.putBack)
	f.copied, f.lost = true, f.lost.Union(f.Head.Minus(f.backup.was.Head))
	f.Head, f.sent, f.givenUp = f.backup.was.Head, f.backup.was.sent, f.backup.was.givenUp
	for _, path := range f.backup.notes {
		if s.has("fork") {
			Check(w, os.WriteFile(path, nil, 0o600))
		}
	}
	if w.collected { // its base may be gone
		w.readHoldings(f)
		w.sync(f, step{})
	}
}

// damage spoils the stored edits of an unsettled commit, and repairs the folder.
func (w *world) damage(f *folder, s step) {
	c := w.labelled(s.words[0], f.pending())
	if c == nil {
		return
	}
	spoilt := w.spoil(f, c, s.has("spare"))
	had, aboard, named := f.Head, f.aboard(), w.onlyNamed(f)
	mustAsk := w.repair(f, s)
	if mustAsk {
		f.givenUp = f.givenUp.Union(spoilt)
	}
	w.readHoldings(f)
	// Another member's commits go with those that they build on. Their author has both.
	lost := w.Originals(aboard).Minus(w.Originals(f.aboard()))
	gone, copies := aboard.Minus(named).Minus(f.aboard()), f.aboard().Minus(aboard)
	var blank model.Set
	for _, d := range w.Commits(gone) {
		if spoilt.Has(d) || d.Member != f.Member {
			blank = blank.With(d)
		}
		if !spoilt.Has(d) && (d.Past.Minus(spoilt) == d.Past || d.Member == f.Member && lost.Has(d.Original)) {
			w.Fatalf("the repair has also lost some of [%s]", w.describe(gone))
		}
	}
	switch {
	case gone == "":
		w.met["repair loses nothing"]++
		return
	case s.has("spare"):
		w.Fatalf("the repair has lost [%s], which had a spare", w.describe(gone))
	case !mustAsk && c.Member == f.Member && f.sent.Has(c) && gone.Has(c):
		w.Fatalf("the repair has given up [%s] unasked, though it had left", w.describe(gone))
	}
	w.met["repair copies commits"] += len(w.Commits(copies))
	w.expectCopies(copies, gone.Minus(blank), blank)
	for _, id := range ids {
		if want := w.Without(had, blank, id).View(); want.String() != f.View(id).String() && len(w.Commits(had)) == len(w.Commits(w.Originals(had))) {
			w.Fatalf("after the repair %s is %v, and without [%s] it would be %v", id, f.View(id), w.describe(blank), want)
		}
	}
}

// onlyNamed returns the commits that a folder has never held, although they are in the past of one that it carries.
func (w *world) onlyNamed(f *folder) (named model.Set) {
	held := history.Version{Tips: f.Core().DB.Commits.Holdings().Carried}
	for _, c := range w.Commits(f.carried) {
		if held.Seq(w.tips[c].Writer) < w.tips[c].Seq {
			named = named.With(c)
		}
	}
	return named
}

// spoil damages the run of a commit, and returns the commits that share those bytes.
func (w *world) spoil(f *folder, c *model.Commit, leaveSpare bool) (spoilt model.Set) {
	db := f.Core().DB
	_, parts, err := db.Commits.Outgoing(Patient)
	Check(w, err)
	holds := func(p history.Part, c *model.Commit) bool {
		return p.Writer == w.tips[c].Writer && p.From <= c.Dot.Seq && c.Dot.Seq <= p.To && p.Agrees(w.tips[c])
	}
	chunksOf := func(p history.Part) []chunk.Hash { return append(Must(db.LoadRun(offline, p.Info)).Blocks, p.Hash) }
	doomed := chunksOf(parts[slices.IndexFunc(parts, func(p history.Part) bool { return holds(p, c) })])[0]
	for _, p := range parts {
		for _, d := range w.Commits(f.aboard()) {
			if holds(p, d) && slices.Contains(chunksOf(p), doomed) {
				spoilt = spoilt.With(d)
			}
		}
	}
	w.reopen(f, spoiler(f.TestPeer, doomed, leaveSpare))
	return spoilt
}

// spoiler returns a function that damages a chunk of a stopped peer.
func spoiler(p *TestPeer, doomed chunk.Hash, leaveSpare bool) func() {
	return func() {
		p.Corrupt(map[chunk.Hash]bool{doomed: true})
		for _, path := range Must(filepath.Glob(filepath.Join(p.Dir, "store", "*.spare"))) {
			if !leaveSpare {
				Check(p.T, os.Remove(path))
			}
		}
	}
}

// repairTimeout is how long a repair asks other peers for a commit that none of them may have.
const repairTimeout = 600 * time.Millisecond

// repair tries harder until the folder is whole, and reports whether that took --give-up.
func (w *world) repair(f *folder, s step) (gaveUp bool) {
	ctx := WithTimeout(w.context(f, s), repairTimeout)
	for _, o := range []RepairOptions{{}, {GiveUp: true}} {
		if _, err := f.RepairWith(ctx, o); !errors.Is(err, ErrUnreachable) {
			Check(w, err)
			return o.GiveUp
		}
		w.met["repair is refused"]++
	}
	Must(f.RepairWith(Patient, RepairOptions{GiveUp: true}))
	return true
}

// expectCopies checks that each copy has seen what one of the sources had, less what is lost.
func (w *world) expectCopies(copies, sources, lost model.Set) {
	for _, c := range w.Commits(copies) {
		if !slices.ContainsFunc(w.Commits(sources), func(d *model.Commit) bool {
			least, got := w.Originals(d.Past.Minus(lost)), w.Originals(c.Past)
			return d.Original == c.Original && least.Minus(got) == ""
		}) {
			w.Fatalf("%s has seen only [%s]", w.describe(model.Only(c)), w.describe(c.Past))
		}
	}
}

// rescue replays another boat's pending commits from a file. That must show what a sync of the boat would.
func (w *world) rescue(f *folder, s step) {
	from := w.folder(s.words[0])
	if from.pending() == "" || from.carried != "" {
		return
	}
	var file bytes.Buffer
	Check(w, from.PendingEdits(Patient, Filter{}, &file))
	had := f.Head
	for _, c := range w.Commits(from.pending()) {
		had = had.Union(c.Past.Minus(from.pending()))
	}
	result, err := f.Commit(Patient, &file, CommitOptions{})
	if err != nil && w.met["a writer forks"] > 0 && strings.Contains(err.Error(), "another branch") {
		return // it has changed nothing, and says to sync first
	}
	if errors.Is(err, ErrBadInput) && strings.Contains(err.Error(), "rescued before, and reverted") {
		w.expectUndoneRescue(f, from.pending())
		return
	}
	Check(w, err)
	w.readHoldings(f)
	had = had.Union(f.Settled)
	root := w.commits[w.tipOf(f, result.Root).Hash]
	if had.Has(root) || f.Head.Minus(had).Minus(root.Version()) != "" {
		w.Fatalf("the rescue's root, %s, is not its own, or lacks some of its copies", w.describe(model.Only(root)))
	}
	bounds := 0
	for _, c := range w.Commits(f.Head.Minus(had)) {
		if c.Original == c && len(c.Edits) == 0 && c.Dot.Writer == root.Dot.Writer { // it only bounds the rescue
			had, bounds = had.With(c), bounds+1
		}
	}
	copies, both := f.Head.Minus(had), had.Union(from.pending())
	if bounds > 2 {
		w.Fatalf("the rescue has made %d empty commits", bounds)
	}
	w.met["a rescue copies commits"] += len(w.Commits(copies))
	w.expectSet("the head", f.Head, f.Head.Union(had))
	w.expectSet("the head, by originals,", w.Originals(f.Head), w.Originals(both))
	w.expectSet("what was copied", w.Originals(copies), w.Originals(copies).Minus(w.Originals(had)))
	w.expectCopies(copies, from.pending(), "")
	if len(w.Commits(both)) != len(w.Commits(w.Originals(both))) {
		return // an edit of a copy doesn't replace its original
	}
	for _, id := range ids {
		if want := w.Root(both)[id].View(); want.String() != f.View(id).String() {
			w.Fatalf("after the rescue %s is %v, and after a sync it would be %v", id, f.View(id), want)
		}
	}
}

// expectUndoneRescue checks a refusal: it has made no commit, and a sync brings copies of all the file's, and a revert
// of one that still stands.
func (w *world) expectUndoneRescue(f *folder, file model.Set) {
	w.met["a reverted file is refused"]++
	had := f.Head
	w.readHoldings(f)
	w.expectSet("the head after a refusal", f.Head, had.Union(f.Settled))
	all, originals := f.Head.Union(w.folder("shore").Head), w.Originals(file)
	w.expectSet("what a refusal has kept out", originals.Minus(w.Originals(all)), "")
	if !slices.ContainsFunc(w.Commits(originals), func(c *model.Commit) bool { return w.staysReverted(c, all) }) {
		w.Fatalf("a file is refused, though none of its commits stays reverted")
	}
}

// staysReverted reports whether a set has a revert of c that doesn't itself stay reverted.
func (w *world) staysReverted(c *model.Commit, among model.Set) bool {
	return slices.ContainsFunc(w.Commits(among), func(d *model.Commit) bool {
		return d.Kind == model.ByRevert && d.Target.Original == c.Original && !w.staysReverted(d, among)
	})
}
