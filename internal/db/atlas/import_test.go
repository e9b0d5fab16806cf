package atlas

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A harbour is a station, and two boats that hold only the west.
type harbour struct {
	t       *testing.T
	station *peer
	a, b    *peer
	atSea   bool // the boats import without a link
}

// inBothPlaces runs f with boats that import in port, and with boats that import at sea.
func inBothPlaces(t *testing.T, f func(*harbour)) {
	for name, atSea := range map[string]bool{"in port": false, "at sea": true} {
		t.Run(name, func(t *testing.T) {
			station, boats := port(t, 2)
			f(&harbour{t, station, boats[0], boats[1], atSea})
		})
	}
}

// call settles a boat's commits. The boat then forgets all that it doesn't keep, and its writer.
func (h *harbour) call(boat *peer) {
	boat.online(func() {
		check(h.t, boat.Advance(ctx, h.station.settle(boat.Head())))
		must(boat.Collect(ctx, Policy{}))
	})
	boat.restart()
}

func (h *harbour) try(boat *peer, o ImportOptions, docs ...string) (Imported, error) {
	h.call(boat)
	boat.offline.Store(h.atSea)
	defer boat.offline.Store(true)
	return boat.Import(ctx, lines(docs...), o)
}

// bring imports, checks that the boat can still read its area, and calls.
func (h *harbour) bring(boat *peer, o ImportOptions, docs ...string) Imported {
	h.t.Helper()
	w, err := h.try(boat, o, docs...)
	check(h.t, err)
	agrees(h.t, boat, h.station, west)
	var pending []string
	boat.online(func() { pending = conflictsAt(boat) })
	if h.call(boat); !slices.Equal(pending, conflictsAt(h.station)) {
		h.t.Errorf("the conflicts were %q while pending, and are %q", pending, conflictsAt(h.station))
	}
	return w
}

func conflictsAt(p *peer) (all []string) {
	must(p.Query(ctx, p.Head(), Query{Range: index.Conflicts}, func(key []byte, state record.State) error {
		for _, c := range state.Conflicts() {
			line := fmt.Sprintf("%s.%s", index.ID(key), c.Field)
			for _, v := range c.Values {
				line += " " + string(v.JSON)
			}
			all = append(all, line)
		}
		return nil
	}))
	return all
}

// shows checks the station's records whose ids start with h, and all its conflicts.
func (h *harbour) shows(docs []string, conflicts ...string) {
	h.t.Helper()
	got := slices.Sorted(maps.Values(must(h.station.ask(h.station.Head(), Query{Filter: index.Filter{IDFrom: "h", IDTo: "i"}}))))
	if !slices.Equal(got, slices.Sorted(slices.Values(docs))) || !slices.Equal(conflictsAt(h.station), conflicts) {
		h.t.Errorf("the atlas shows %s with the conflicts %q, want %s with %q", got, conflictsAt(h.station), docs, conflicts)
	}
}

func (h *harbour) correct(edits ...string) {
	h.station.commit(edits...)
	h.station.settle()
}

func TestAnImportNeverSilentlyReplacesAnotherMembersRecords(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		first := []string{doc("h1", `"n":1,"x":1`), doc("h2", `"n":2`), doc("h3", `"n":3`)}
		second := []string{doc("h1", `"n":7`), doc("h2", `"n":2`), doc("h3", `"n":3`)}
		h.bring(h.a, ImportOptions{}, first...)
		h.correct(remove("h3"))
		if h.atSea {
			// The second boat's clock is no later than the first's, and its values are shown all the same.
			if w := h.bring(h.b, ImportOptions{}, second...); w.Unchecked != 3 {
				h.t.Errorf("it reports %+v", w)
			}
			h.shows(second, "h1.n 1 7", "h1.x 1 null", "h3._deleted false true")
		} else {
			for _, docs := range [][]string{second[:1], second[2:]} {
				if _, err := h.try(h.b, ImportOptions{}, docs...); !errors.Is(err, op.ErrBadInput) || !h.b.Head().IsSettled() {
					h.t.Errorf("importing %s: %v", docs, err)
				}
			}
		}
		h.bring(h.b, ImportOptions{Replace: true}, second...)
		h.shows(second)
	})
}

func TestImportingAgainLeavesCorrectionsAlone(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		file := []string{doc("h1", `"n":1`), doc("h2", `"n":2`), doc("h3", `"n":3`), doc("h4", `"n":4`)}
		h.bring(h.a, ImportOptions{}, file...)
		h.correct(patch("h1", `"n":10`), put("h2", `"m":20`), remove("h3"))
		corrected := []string{doc("h1", `"n":10`), doc("h2", `"m":20`), file[3]}
		if w := h.bring(h.a, ImportOptions{}, file...); w.Unchanged != 4 || w.Edits != 0 {
			h.t.Errorf("the same file gives %+v", w)
		}
		h.shows(corrected)

		// Each import has a new writer.
		for _, fields := range []string{`"n":5,"x":1`, `"n":6`, `"n":4`} {
			file[3], corrected[2] = doc("h4", fields), doc("h4", fields)
			if w := h.bring(h.a, ImportOptions{}, file...); w.Unchanged != 3 || h.atSea && w.Unchecked != 1 || !h.atSea && w.Changed != 1 {
				h.t.Errorf("a corrected file gives %+v", w)
			}
			h.shows(corrected)
		}

		file[0], corrected[0] = doc("h1", `"n":11`), doc("h1", `"n":11`)
		if w := h.bring(h.a, ImportOptions{}, file...); !h.atSea && w.Contested != 1 {
			h.t.Errorf("correcting a corrected record gives %+v", w)
		}
		h.shows(corrected, "h1.n 10 11")
		h.bring(h.a, ImportOptions{Replace: true}, file...)
		h.shows(file)
	})
}

func TestAFileThatAnotherMemberImportedChangesNothing(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		file := []string{doc("h1", `"n":1`)}
		h.bring(h.a, ImportOptions{}, file...)
		h.bring(h.b, ImportOptions{}, file...)
		h.shows(file)
		h.correct(patch("h1", `"n":2`))
		h.bring(h.b, ImportOptions{}, file...)
		h.shows([]string{doc("h1", `"n":2`)})
	})
}

func TestAnImportKnowsItsMembersWritersWithoutTheLog(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1`))
	h.bring(h.a, ImportOptions{}, doc("h2", `"n":2`))
	var b chunk.Batch
	b.Set(importLogKey, history.Marshal(chunk.Hash{1})) // as if its chunks were damaged
	check(t, h.a.persist(&b))

	file := []string{doc("h1", `"m":1`), doc("h2", `"m":2`), doc("h3", `"m":3`)}
	for _, o := range []ImportOptions{{DryRun: true}, {}} {
		if w := h.bring(h.a, o, file...); w.New != 1 || w.Changed != 2 || w.Contested != 0 || w.Root.IsZero() != o.DryRun {
			t.Errorf("with %+v, it reports %+v", o, w)
		}
	}
	h.shows(file)
	if h.atSea = true; h.bring(h.a, ImportOptions{}, file...).Unchanged != 3 {
		t.Error("the log has not been made anew")
	}
}

// likeRows numbers the rows that have the given lengths, as a file's reader does.
func likeRows(lengths string) (docs []string) {
	for i, n := range strings.Fields(lengths) {
		if docs = append(docs, doc("h", `"n":`+n)); i > 0 {
			docs[i] = RepeatPrefix + doc(fmt.Sprint("h#", i+1), `"n":`+n)[1:]
		}
	}
	return docs
}

// numbered returns records by their numbers. A dash stands for none.
func numbered(lengths string) (docs []string) {
	for _, line := range likeRows(lengths) {
		if !strings.Contains(line, "-") {
			docs = append(docs, strings.Replace(line, RepeatPrefix, "{", 1))
		}
	}
	return docs
}

func TestLikeRowsKeepTheirIDs(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		for _, step := range []struct {
			file, want string
			edits      int64
		}{
			{"10 20 30 40", "10 20 30 40", 4},
			{"20 30 40", "10 20 30 40", 0},
			{"20 31 40", "10 20 31 40", 1},
			{"40", "10 20 31 40", 0},
			{"5 40 31 20 10", "10 20 31 40 5", 1},
		} {
			if w := h.bring(h.a, ImportOptions{}, likeRows(step.file)...); w.Edits != step.edits {
				h.t.Errorf("importing %s wrote %+v", step.file, w)
			}
			h.shows(numbered(step.want))
		}
	})
}

func TestARemovedCopyOfARowIsDeletedUnlessItMayHaveBeenCorrected(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1 1")...)
	h.correct(patch("h#4", `"n":2`))
	h.atSea = true
	if w := h.bring(h.a, ImportOptions{}, likeRows("1 1")...); w.NotRemoved != 2 {
		t.Errorf("at sea, it reports %+v", w)
	}
	h.shows(numbered("1 1 1 2"))
	h.atSea = false
	if w := h.bring(h.a, ImportOptions{}, likeRows("1 1")...); w.Removed != 1 {
		t.Errorf("it reports %+v", w)
	}
	h.shows(numbered("1 1 - 2"))
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1 1")...)
	h.shows(numbered("1 1 1 2"))

	// An export has the same ids, and none of them is a repeat.
	if w := h.bring(h.a, ImportOptions{}, numbered("1 1 1 2")...); w.Edits != 0 {
		t.Errorf("importing an export wrote %+v", w)
	}
}

func TestAtSeaARemovedCopyIsDeletedIfItIsAboardWhateverElseTheFileAdds(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1")...)
	h.a.online(func() {
		_, _, err := h.a.Keep(ctx, index.Filter{IDFrom: "h", IDTo: "i"})
		check(t, err)
	})
	h.atSea = true
	w, err := h.try(h.a, ImportOptions{}, append(likeRows("1 1"), doc("zz", `"n":1`))...)
	if err != nil || w.Removed != 1 || w.NotRemoved != 0 || w.Unchecked != 1 {
		t.Errorf("it reports %+v, %v", w, err)
	}
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1")...) // and it can come back
	h.shows(numbered("1 1 1"))
}
