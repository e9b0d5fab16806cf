package importer_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/revert"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

var ctx = context.Background()

type options = importer.Options

var plain, replace, corrects = options{}, options{Replace: true}, options{Corrects: true}

// A harbour is a station, and two boats that hold only the west. Their records have ids that start with h.
type harbour struct {
	*testing.T
	station, a, b *Peer
	atSea         bool // the boats import without a link
}

func newHarbour(t *testing.T) *harbour {
	station, boats := Port(t, 2)
	station.Sea.Wire = func(p *Peer) {
		p.Cfg.Trees = func() ([]chunk.Hash, error) { return importer.Trees(p.Cfg.Store) }
		p.Cfg.BeforeHeadMoves = func(ctx context.Context, v history.Version) error {
			_ = importer.New(p.DB).CatchUp(ctx, v)
			return nil
		}
	}
	for _, p := range station.Sea.Peers {
		p.Restart()
	}
	for _, p := range boats { // as their joins would have, or a stranger's writer may pass for theirs at sea
		p.Online(func() { Check(t, importer.New(p.DB).CatchUp(ctx, p.Head())) })
	}
	return &harbour{T: t, station: station, a: boats[0], b: boats[1]}
}

// A story is a test in a harbour.
type story = func(h *harbour)

// inPort runs each story with boats that import in port.
func inPort(t *testing.T, stories map[string]story) {
	for name, play := range stories {
		t.Run(name, func(t *testing.T) { t.Parallel(); play(newHarbour(t)) })
	}
}

// inBothPlaces also runs each with boats that import at sea.
func inBothPlaces(t *testing.T, stories map[string]story) {
	both := map[string]story{}
	for name, play := range stories {
		both[name+"/in_port"], both[name+"/at_sea"] = play, func(h *harbour) { h.atSea = true; play(h) }
	}
	inPort(t, both)
}

// call settles a boat's commits. The boat then forgets all that it doesn't keep, and its writers.
func (h *harbour) call(boat *Peer) {
	boat.Online(func() {
		boat.Call(h.station)
		Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
	})
	boat.Restart()
}

// tick keeps the clocks in step, so that a later commit has the greater dot.
func (h *harbour) tick() {
	var now int64
	for _, p := range h.station.Sea.Peers {
		now = max(now, p.Clock.Load())
	}
	for _, p := range h.station.Sea.Peers {
		p.Clock.Store(now + 1)
	}
}

// An imported is an import's result, and how many edits its commits have.
type imported struct {
	importer.Result
	Edits uint64
}

// now imports without a call before or after.
func (h *harbour) now(p *Peer, o options, docs ...string) (w imported, err error) {
	h.tick()
	defer p.Offline.Store(p.Offline.Swap(h.atSea))
	if w.Result, err = importer.New(p.DB).Import(ctx, Lines(docs...), o); err == nil && !o.DryRun {
		w.Edits = p.LastRun(w.Root).Edits
	}
	return w, err
}

// try calls, and imports.
func (h *harbour) try(boat *Peer, o options, docs ...string) (imported, error) {
	h.call(boat)
	return h.now(boat, o, docs...)
}

// bring calls, imports, checks that the boat can still read its area, and calls.
func (h *harbour) bring(boat *Peer, o options, docs ...string) imported {
	h.Helper()
	w, err := h.try(boat, o, docs...)
	Check(h, err)
	Agrees(h.T, boat, h.station, West)
	var pending []string
	boat.Online(func() { pending = ConflictsAt(boat) })
	if h.call(boat); !slices.Equal(pending, ConflictsAt(h.station)) {
		h.Errorf("the conflicts were %q while pending, and are %q", pending, ConflictsAt(h.station))
	}
	return w
}

// leavesOut checks that boat a's import of some rows writes nothing.
func (h *harbour) leavesOut(docs ...string) {
	h.Helper()
	if w := h.bring(h.a, plain, docs...); w.Edits != 0 || w.Unchanged != int64(len(docs)) {
		h.Errorf("importing %s gives %+v", docs, w)
	}
}

// refuses checks that an import fails in some way, with some advice, and writes nothing.
func (h *harbour) refuses(boat *Peer, o options, class error, advice string, docs ...string) {
	h.Helper()
	for _, o.DryRun = range []bool{true, false} {
		if _, err := h.try(boat, o, docs...); !errors.Is(err, class) || !strings.Contains(err.Error(), advice) || !boat.Head().IsSettled() {
			h.Errorf("importing %s with %+v gives %v", docs, o, err)
		}
	}
}

// shows checks the station's records, and all its conflicts.
func (h *harbour) shows(docs []string, conflicts ...string) {
	h.Helper()
	got := slices.Sorted(maps.Values(Must(h.station.Ask(h.station.Head(), view.Query{Filter: ours}))))
	if !slices.Equal(got, slices.Sorted(slices.Values(docs))) || !slices.Equal(ConflictsAt(h.station), conflicts) {
		h.Errorf("the atlas shows %s with the conflicts %q, want %s with %q", got, ConflictsAt(h.station), docs, conflicts)
	}
}

var ours = index.Filter{IDFrom: "h", IDTo: "i"}

// correct has the station make and settle a commit.
func (h *harbour) correct(edits ...string) {
	h.tick()
	h.station.CommitLines(edits...)
	h.station.Settle()
}

// edit has boat a make a commit in port.
func (h *harbour) edit(edits ...string) (root chunk.Hash) {
	h.tick()
	h.a.Online(func() { root = h.a.CommitLines(edits...) })
	return root
}

// undo has boat a revert a root in port.
func (h *harbour) undo(root chunk.Hash) (undone chunk.Hash) {
	h.a.Online(func() { undone = h.undoAtSea(root) })
	return undone
}

func (h *harbour) undoAtSea(root chunk.Hash) chunk.Hash {
	h.tick()
	return Must(revertOn(h.a, Must(h.a.Roots.Resolve(ctx, root.String())))).Root
}

func revertOn(p *Peer, root history.Named) (revert.Result, error) {
	return revert.Run(ctx, p.DB, root, revert.Options{Anyway: true, Probe: func(ctx context.Context) context.Context {
		if p.Offline.Load() {
			return core.Offline(ctx)
		}
		return ctx
	}})
}

// backUp copies boat a's disk, and returns a function that puts the copy back.
func (h *harbour) backUp() (restore func()) {
	backup := vfs.NewMem()
	h.a.Stop()
	Must(vfs.Clone(h.a.Disk, backup, "/peer", "/peer"))
	Check(h, h.a.Start())
	return func() {
		h.a.Disk = backup
		h.a.Restart()
	}
}

// afterABackup has boat a do something and call, and then go back to the disk that it had before, and call.
func (h *harbour) afterABackup(do func()) {
	restore := h.backUp()
	do()
	h.call(h.a)
	restore()
	h.call(h.a)
}

// one returns the record h, with some fields, as a file.
func one(fields string) []string { return []string{Doc("h", fields)} }

// rows returns the records h1, h2 and so on.
func rows(fields ...string) (docs []string) {
	for i, f := range fields {
		docs = append(docs, Doc(fmt.Sprint("h", i+1), f))
	}
	return docs
}
