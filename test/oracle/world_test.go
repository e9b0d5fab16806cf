package oracle_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	model "tidewater/test/editmodel"
	. "tidewater/test/harness"
)

// ids are the records that histories edit. Others lie between them, so that a boat can have one and lack the next.
var ids = []string{"q", "r", "s"}

const fillersPerID = 24

var offline = core.Offline(Patient)

// A world is a fleet, and the model of all that it has committed. The model takes from the product only the names of
// things (writers, numbers and hashes), and choices that depend on what happens to be aboard.
type world struct {
	*trial
	model.History
	fleet   *Fleet
	shore   *folder
	folders []*folder // the shore first

	commits   map[chunk.Hash]*model.Commit
	tips      map[*model.Commit]history.Tip
	labels    map[string]*model.Commit
	settled   map[chunk.Hash]model.Set // each root that the station has made
	stranded  model.Set                // were carried without all that they build on, and may settle once that does
	collected bool                     // whether the station has given up any

	began time.Time
	clock atomic.Int64 // milliseconds after that
	steps []string     // so far
	met   map[string]int
}

// A folder is one member's peer, and what the model says that it holds.
type folder struct {
	*TestPeer
	model.Folder
	carried  model.Set // aboard, and not in the head
	sent     model.Set // that it may have given to another peer
	givenUp  model.Set // what it carries may still build on those, and is then of no use
	lost     model.Set // that a restore has taken from it, with the note of who wrote them
	backup   *backup
	copied   bool     // restored, and has not synced since
	wrote    []string // by its last command
	left     []string
	resolved []string // the ids and fields in which it has resolved a conflict
}

func (f *folder) aboard() model.Set  { return f.Head.Union(f.carried) }
func (f *folder) pending() model.Set { return f.Head.Minus(f.Settled) }

// A trial is a test that fails by a panic, so that a history can be played again and again while it is shrunk.
type trial struct {
	testing.TB
	cleanups []func()
}

type failure string

func (t *trial) Fatal(args ...any)                 { panic(failure(fmt.Sprint(args...))) }
func (t *trial) Fatalf(format string, args ...any) { t.Fatal(fmt.Sprintf(format, args...)) }
func (t *trial) Cleanup(f func())                  { t.cleanups = append(t.cleanups, f) }

// inNewWorld lets play do its steps. It returns those, and why the last one failed if it did.
func inNewWorld(t testing.TB, play func(*world)) (steps []string, failed failure) {
	w := &world{
		trial: &trial{TB: t}, began: time.Now(), met: map[string]int{},
		commits: map[chunk.Hash]*model.Commit{}, tips: map[*model.Commit]history.Tip{},
		labels: map[string]*model.Commit{}, settled: map[chunk.Hash]model.Set{},
	}
	defer func() {
		switch v := recover().(type) {
		case failure:
			failed = v
		case error:
			failed = failure(fmt.Sprintf("%v\n%s", v, debug.Stack()))
		case nil:
		default:
			panic(v)
		}
		steps = w.steps
		for _, f := range slices.Backward(w.cleanups) {
			f()
		}
	}()
	w.start()
	play(w)
	return
}

func (w *world) start() {
	w.fleet = NewFleet(w.trial, 1, 3)
	w.shore = w.addFolder("shore", w.fleet.Stations[0])
	var fillers []string
	for _, id := range ids {
		for n := range fillersPerID {
			fillers = append(fillers, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%s%d","x":"%x"}}`, id, n, Noise(n, 400)))
		}
	}
	w.settled[w.shore.Core().DB.Empty().Hash] = ""
	w.newCommit(w.shore, w.shore.MustCommit(fillers...), model.Commit{Kind: model.ByEdit})
	w.settle("")
}

func (w *world) addFolder(name string, p *TestPeer) *folder {
	f := &folder{TestPeer: p, Folder: model.Folder{History: &w.History, Member: name}}
	w.folders = append(w.folders, f)
	w.reopen(f)
	return f
}

// reopen starts a peer again, on the world's clock.
func (w *world) reopen(f *folder, meddle ...func()) {
	o := Options{Log: slog.New(slog.DiscardHandler)}
	peer.SetClock(&o, func() time.Time { return w.began.Add(time.Duration(w.clock.Load()) * time.Millisecond) })
	f.Reopen(o, meddle...)
}

// folder returns a member's folder. A boat joins when it is first named.
func (w *world) folder(name string) *folder {
	if at := slices.IndexFunc(w.folders, func(f *folder) bool { return f.Member == name }); at >= 0 {
		return w.folders[at]
	}
	f := w.addFolder(name, w.fleet.Join("boat"))
	f.MustServe(ServeOptions{ManualSync: true})
	w.readHoldings(f)
	w.takeBackup(f)
	return f
}

// do plays one step, and then compares all that its peer can read without fetching anything.
func (w *world) do(line string) {
	w.steps = append(w.steps, line)
	s := parseStep(line)
	at, _ := strconv.Atoi(s.options["at"])
	w.clock.Store(int64(cmp.Or(at, 1000*len(w.steps))))
	f := w.folder(s.who)
	verbs[s.verb](w, f, s)
	w.expectHead(f, f.Head)
	w.compareAboard(f)
	if f == w.shore && f.pending() != "" {
		w.settle("")
	}
}

func (w *world) context(f *folder, s step) context.Context {
	if s.has("sea") && f != w.shore {
		return offline
	}
	return Patient
}

// newCommit adds to the model the commit that a command returned, and puts it in the folder's head.
func (w *world) newCommit(f *folder, root string, c model.Commit) *model.Commit {
	tip := w.tipOf(f, root)
	if w.commits[tip.Hash] != nil {
		w.Fatalf("the command returned the root of %s", w.describe(model.Only(w.commits[tip.Hash])))
	}
	c.Member, c.Past = f.Member, cmp.Or(c.Past, f.Head)
	c.Dot = modelDot(record.Dot{Time: w.began.UnixMilli() + w.clock.Load(), Writer: tip.Writer, Seq: tip.Seq})
	w.readScopes(f, tip, c)
	w.readRows(f, tip, c)
	added := w.note(tip, c)
	if len(w.steps) > 0 {
		w.labels[cmp.Or(parseStep(w.steps[len(w.steps)-1]).label, fmt.Sprint("step", len(w.steps)))] = added
	}
	f.Head, f.wrote = f.Head.Union(added.Version()), nil
	for _, id := range ids {
		if op := c.Edits[id].Op; op != "" && op != model.Seen {
			f.wrote = append(f.wrote, id)
		}
	}
	return added
}

func modelDot(d record.Dot) model.Dot {
	return model.Dot{Time: d.Time, Writer: string(d.Writer[:]), Seq: d.Seq}
}

func (w *world) note(tip history.Tip, c model.Commit) *model.Commit {
	for _, other := range w.tips {
		if other.Writer == tip.Writer && other.Seq == tip.Seq {
			w.met["a writer forks"]++
		}
	}
	added := w.Add(c)
	w.commits[tip.Hash], w.tips[added] = added, tip
	return added
}

func (w *world) tipOf(f *folder, root string) history.Tip {
	tip, isCommit := Must(f.Core().DB.Roots.Resolve(offline, root)).Tip()
	if !isCommit {
		w.Fatalf("the command returned %s, which is no commit", root)
	}
	return tip
}

// setOf returns the commits of a version.
func (w *world) setOf(f *folder, v history.Version) (all model.Set) {
	for _, base := range v.Bases {
		commits, known := w.settled[base]
		if !known {
			w.Fatalf("%s builds on a root that the station never made", f.Member)
		}
		all = all.Union(commits)
	}
	for _, tip := range v.Tips {
		if w.commits[tip.Hash] == nil {
			w.noteCopy(f, tip)
		}
		all = all.Union(w.commits[tip.Hash].Version())
	}
	return all
}

// noteCopy adds to the model a commit that no command returned. It gets its original's edits, whatever it really has.
func (w *world) noteCopy(f *folder, tip history.Tip) {
	read := Must(f.Core().DB.Commits.ReadCommit(Patient, tip, nil))
	if strings.HasPrefix(read.Message, "Keep as conflicts") && !read.IsCopy() {
		w.noteContest(f, tip)
		return
	}
	if subject, _, _ := strings.Cut(read.Message, "\n"); strings.HasSuffix(strings.ToLower(subject), "rescue") && !read.IsCopy() && read.Edits == 0 {
		w.note(tip, model.Commit{Kind: model.ByEdit, Member: f.Member, Dot: modelDot(read.Dot), Past: w.setOf(f, read.Parent)})
		return
	}
	for original := range w.tips {
		if original.Dot == modelDot(read.Original) {
			c := *original
			c.Member, c.Dot, c.Past = f.Member, modelDot(read.Dot), w.setOf(f, read.Parent)
			w.note(tip, c)
			return
		}
	}
	w.Fatalf("%s has a commit that nobody made: %+v", f.Member, read)
}

// noteContest adds to the model the commit by which a sync puts in conflict a field that an old import has brought back.
// The model doesn't say when one is due, but it must have seen nothing, and only unset fields that a put has left out.
func (w *world) noteContest(f *folder, tip history.Tip) {
	edits := map[string]model.Edit{}
	read := Must(f.Core().DB.Commits.ReadCommit(Patient, tip, func(e record.Edit) error {
		id, unset := string(e.ID), model.Row{}
		for it := record.Iterate(e.Fields); it.Next(); {
			field := modelName(it.Name.String())
			if unset[field] = ""; !it.Value.IsNull() || !w.mayContest(id, field) {
				return fmt.Errorf("a sync has contested %s of %s, on which no put and import differ unstamped", field, id)
			}
		}
		edits[id] = model.Edit{Op: model.Patch, Row: unset}
		return nil
	}))
	c := w.note(tip, model.Commit{Kind: model.ByEdit, Member: f.Member, Dot: modelDot(read.Dot), Edits: edits})
	w.stranded = w.stranded.With(c) // so that it may settle unannounced
}

// mayContest reports whether an import has a field that a put has left out, and an older build made one of them.
func (w *world) mayContest(id, field string) bool {
	commits := slices.Collect(maps.Keys(w.tips))
	return slices.ContainsFunc(commits, func(put *model.Commit) bool {
		bringsBack := func(c *model.Commit) bool {
			return c.Kind == model.ByImport && c.Edits[id].Row[field] != "" && (c.Old || put.Old)
		}
		return put.Edits[id].Op == model.Put && put.Edits[id].Row[field] == "" && slices.ContainsFunc(commits, bringsBack)
	})
}

// readHoldings has the model follow a peer. The caller judges where that leads.
func (w *world) readHoldings(f *folder) {
	h := f.Core().DB.Commits.Holdings()
	f.Head, f.Settled = w.setOf(f, h.Head), w.setOf(f, history.Version{Bases: h.Head.Bases})
	f.carried = w.setOf(f, history.Version{Tips: h.Carried}).Minus(f.Head)
	f.givenUp = f.givenUp.Minus(f.Head)
	for _, c := range w.Commits(f.carried) {
		if c.Version().Minus(f.givenUp) != c.Version() {
			f.carried, w.stranded = f.carried.Minus(model.Only(c)), w.stranded.With(c)
		}
	}
}

func (w *world) expectHead(f *folder, want model.Set) {
	w.readHoldings(f)
	w.expectSet("the head of "+f.Member, f.Head, want)
}

func (w *world) expectSet(what string, got, want model.Set) {
	if got != want {
		w.Fatalf("%s lacks [%s], and has besides [%s]", what, w.describe(want.Minus(got)), w.describe(got.Minus(want)))
	}
}

// describe names commits by their steps.
func (w *world) describe(s model.Set) string {
	var names []string
	for label, original := range w.labels {
		for _, c := range w.Commits(s) {
			if c == original {
				names = append(names, label)
			} else if c.Original == original {
				names = append(names, "a copy of "+label)
			}
		}
	}
	return strings.Join(slices.Sorted(slices.Values(names)), ", ")
}

// labelled returns the newest commit of a set that is a step's, or a copy of it.
func (w *world) labelled(label string, among model.Set) *model.Commit {
	for _, c := range slices.Backward(w.Commits(among)) {
		if c.Original == w.labels[label] {
			return c
		}
	}
	return nil
}

func (w *world) rootOf(c *model.Commit) string { return w.tips[c].Hash.String() }
