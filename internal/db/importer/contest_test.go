package importer_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/test/crashdisk"
)

// syncSteps returns what a sync does, in order. The boat must be in range.
func (h *harbour) syncSteps(boat *Peer) []func() {
	newest := func(context.Context) (chunk.Hash, error) { return h.station.Head().Bases[0], nil }
	return []func(){
		func() { Check(h, importer.New(boat.DB).NoteUnchecked(ctx, newest)) },
		func() { boat.Call(h.station) },
		func() { Must(importer.New(boat.DB).ContestRemovedFields(ctx)) },
		func() { boat.Call(h.station) },
	}
}

func (h *harbour) run(boat *Peer, steps []func()) {
	for _, step := range steps {
		boat.Online(step)
	}
}

func (h *harbour) sync(boat *Peer) { h.run(boat, h.syncSteps(boat)) }

// syncWithoutSearch checks that boat a finds no conflict, and doesn't read a commit of another record to know that.
func (h *harbour) syncWithoutSearch() {
	other := h.station.LastRun(h.station.CommitLines(Put("z", "")))
	h.station.Settle()
	h.run(h.a, h.syncSteps(h.a)[:1])
	h.call(h.a)
	h.station.LoseBlocks(other)
	h.sync(h.a)
	h.shows(one(corrected))
}

// dropOldTrees leaves the station with the tree of its head alone.
func (h *harbour) dropOldTrees() {
	Must(gc.Collect(ctx, h.station.DB, gc.Policy{Trees: func(ctx context.Context, m gc.Marker, _ []history.Root) error {
		return m.Keep(ctx, history.Tree(Must(h.station.Base(ctx, h.station.Head())).Top)...)
	}}))
}

// A voyage has an older build import the row n=1, x=1 on boat a, and correct it at sea. The boat is then upgraded.
type voyage struct {
	synced, unseen []string // the station's old edits, before and after the boat's last sync
	conflicts      []string
}

const corrected = `"n":2,"x":1,"y":1`

func (v voyage) play(h *harbour) {
	first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
	ashore := func(edits []string) {
		h.call(h.a)
		for _, line := range edits {
			h.oldEdit(h.station, line)
		}
		h.station.Settle()
	}
	ashore(v.synced)
	h.call(h.b)
	ashore(v.unseen)
	h.tick() // or the commit that is dated just before the import would tie with the last of those
	c := h.oldImport(map[string]string{"h": corrected}, first.Dot.Writer)
	h.upgrade(map[string][]byte{"h": oldEntry(held|apart, corrected, c)}, first, c)
}

var (
	withoutX, emptied = []string{Put("h", `"n":2,"y":1`)}, []string{Put("h", "")}
	inX, inBoth       = []string{"h.x null 1"}, []string{"h.n null 2", "h.x null 1", "h.y null 1"}
)

func voyages() map[string]voyage {
	all := map[string]voyage{"no_edit": {}}
	for name, v := range map[string]struct{ edits, conflicts []string }{
		"put":                  {withoutX, inX},
		"put_of_no_field":      {emptied, inBoth},
		"put_that_was_patched": {[]string{Put("h", `"n":5,"y":1`), Patch("h", `"n":2`)}, inX},
		"put_of_all_fields":    {[]string{Put("h", corrected)}, nil},
		"put_and_put_back":     {[]string{Put("h", ""), Put("h", corrected)}, nil},
		"put_and_patched_back": {[]string{withoutX[0], Patch("h", `"x":1`)}, nil},
		"put_of_the_first_row": {[]string{Patch("h", `"y":1`), Put("h", `"n":2,"x":1`)}, []string{"h.y null 1"}},
		"patch":                {[]string{Patch("h", `"n":2`)}, nil},
		"patch_of_all_fields":  {[]string{Patch("h", `"n":2,"x":1`)}, nil},
	} {
		all[name+"/before_the_last_sync"] = voyage{synced: v.edits, conflicts: v.conflicts}
		all[name+"/during_the_voyage"] = voyage{unseen: v.edits, conflicts: v.conflicts}
	}
	all["put_and_delete"] = voyage{synced: append(withoutX, Remove("h")), conflicts: []string{"h._deleted true false false", "h.x null 1"}}
	return all
}

func TestOldCorrectionConflictsWithARemoval(t *testing.T) {
	stories := map[string]story{}
	for name, v := range voyages() {
		for when, step := range map[string]int{"base_collected": 0, "all_roots_collected": 2, "roots_retained": 4} {
			stories[name+"/"+when] = func(h *harbour) {
				v.play(h)
				h.run(h.a, h.syncSteps(h.a)[:step])
				Must(h.station.GiveUp(Must(h.station.Retained())...))
				h.dropOldTrees()
				h.run(h.a, h.syncSteps(h.a)[step:])
				h.shows(one(corrected), v.conflicts...)
				h.station.CheckSound(h.station.Head())
			}
		}
	}
	stories["earlier_root_is_lost"] = func(h *harbour) {
		voyage{synced: emptied}.play(h)
		h.run(h.a, h.syncSteps(h.a)[:2])
		h.dropOldTrees()
		h.sync(h.a)
		h.shows(one(corrected), inBoth...)
	}
	stories["new_put_during_the_voyage"] = func(h *harbour) {
		voyage{}.play(h)
		h.correct(withoutX...)
		h.sync(h.a)
		h.shows(one(corrected), "h.x null null 1") // the put has a null of its own
	}
	stories["old_put_of_a_boat_that_calls_later"] = func(h *harbour) {
		voyage{}.play(h)
		h.oldEdit(h.b, withoutX[0])
		h.sync(h.a)
		h.sync(h.b)
		h.shows(one(corrected), inX...)
	}
	stories["carried_by_another_boat"] = func(h *harbour) {
		voyage{synced: emptied}.play(h)
		Swap(h.a, h.b)
		for _, boat := range []*Peer{h.b, h.a} {
			h.sync(boat)
			h.shows(one(corrected), inBoth...)
		}
	}
	stories["settled_before_the_upgrade"] = func(h *harbour) {
		first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
		h.call(h.a)
		h.oldEdit(h.station, withoutX[0])
		c := h.oldImport(map[string]string{"h": corrected}, first.Dot.Writer)
		h.call(h.a)
		var b chunk.Batch
		b.Set("unchecked-rows", history.Marshal(true))
		Check(h, h.a.Cfg.Store.Save(&b))
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart|flagged, corrected, c)}, first, c)
		h.sync(h.a)
		h.shows(one(corrected), inX...)
	}
	stories["backup_after_the_conflict_was_resolved"] = func(h *harbour) {
		voyage{unseen: withoutX}.play(h)
		restore := h.backUp()
		h.sync(h.a)
		h.correct(Patch("h", `"x":1`))
		restore()
		h.sync(h.a)
		h.shows(one(corrected))
	}
	stories["each_import_by_another_writer"] = func(h *harbour) {
		first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
		h.call(h.a)
		h.oldEdit(h.station, withoutX[0])
		second := h.oldImport(map[string]string{"h": `"n":7,"x":1`}, first.Dot.Writer)
		c := h.oldImport(map[string]string{"h": corrected}, second.Dot.Writer)
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart, corrected, c)}, first, second, c)
		h.sync(h.a)
		h.shows(one(corrected), inX...)
	}
	for name, v := range map[string]struct {
		flags     byte
		put       string
		conflicts []string
	}{
		"unwritten_row/put":             {flagged, withoutX[0], inX},
		"unwritten_row/put_of_no_field": {flagged, emptied[0], inBoth},
		"first_row":                     {0, withoutX[0], nil},
	} {
		stories[name] = func(h *harbour) {
			h.oldEdit(h.station, Put("h", `"n":1,"x":1`))
			h.oldEdit(h.station, v.put)
			h.call(h.a)
			c := h.oldImport(map[string]string{"h": corrected})
			h.upgrade(map[string][]byte{"h": oldEntry(held|apart|v.flags, corrected, c)}, c)
			h.sync(h.a)
			h.shows(one(corrected), v.conflicts...)
		}
	}
	stories["new_row_and_its_correction_cost_no_search"] = func(h *harbour) {
		first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
		c := h.oldImport(map[string]string{"h": corrected}, first.Dot.Writer)
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart|flagged, corrected, c)}, first, c)
		h.syncWithoutSearch()
	}
	stories["patch_costs_no_search"] = func(h *harbour) {
		voyage{unseen: []string{Patch("h", `"n":2`)}}.play(h)
		h.syncWithoutSearch()
	}
	stories["new_row_put_and_corrected_at_sea"] = func(h *harbour) {
		first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
		Swap(h.a, h.b)
		h.oldEdit(h.b, emptied[0])
		Swap(h.b, h.a)
		c := h.oldImport(map[string]string{"h": corrected}, first.Dot.Writer)
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart, corrected, c)}, first, c)
		h.sync(h.a)
		h.shows(one(corrected), inBoth...)
	}
	stories["own_old_revert"] = func(h *harbour) {
		first := h.oldImport(map[string]string{"h": `"n":1,"x":1`})
		undoer := h.oldEdit(h.a, Put("h", `"n":0`))
		c := h.oldImport(map[string]string{"h": corrected}, first.Dot.Writer, undoer.Dot.Writer)
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart, corrected, c)}, first, c)
		h.sync(h.a)
		h.shows(one(corrected))
	}
	inPort(t, stories)
}

// A failingLink is lost after some requests.
type failingLink struct {
	core.Network
	left *atomic.Int64
}

func (l failingLink) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if l.left.Add(-1) < 0 {
		return op.ErrUnreachable
	}
	return l.Network.Fetch(ctx, w, got)
}

func (l failingLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	if l.left.Add(-1) < 0 {
		return nil, op.ErrUnreachable
	}
	return l.Network.Runs(ctx, want)
}

func TestOldCorrectionIsCheckedAfterAFault(t *testing.T) {
	for name, v := range voyages() {
		for done := 1; done <= 4; done++ {
			t.Run(fmt.Sprint(name, "/power_cut_after_step_", done), func(t *testing.T) {
				t.Parallel()
				h, disk := newHarbour(t), crashdisk.New()
				h.a.Stop()
				Must(vfs.Clone(h.a.Disk, disk, "/", "/", vfs.CloneSync))
				h.a.Disk = disk
				Check(h, h.a.Start())
				v.play(h)
				Check(h, h.a.Store().Sync()) // as the end of a migration does
				h.run(h.a, h.syncSteps(h.a)[:done])
				h.a.Disk = h.a.Backup()
				h.a.Restart()
				h.sync(h.a)
				h.shows(one(corrected), v.conflicts...)
			})
		}
		t.Run(name+"/link_lost_at_each_request", func(t *testing.T) {
			t.Parallel()
			for requests, lost := int64(0), true; lost; requests++ {
				h, left := newHarbour(t), new(atomic.Int64)
				v.play(h)
				h.run(h.a, h.syncSteps(h.a)[:2])
				h.a.Cfg.Network = failingLink{h.a.Cfg.Network, left}
				h.a.Restart()
				left.Store(requests)
				h.a.Online(func() {
					_, err := importer.New(h.a.DB).ContestRemovedFields(ctx)
					if err != nil && !h.a.Head().IsSettled() || err == nil && requests == 0 {
						t.Errorf("with %d requests, the check gives %v and the head %v", requests, err, h.a.Head())
					}
				})
				lost = left.Swap(1<<30) < 0
				h.sync(h.a)
				h.shows(one(corrected), v.conflicts...)
			}
		})
	}
}
