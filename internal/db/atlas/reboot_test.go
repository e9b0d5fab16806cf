package atlas

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/store/chunk"
)

// TestAFolderThatWasNeverRestoredAgreesWithItsImportLog plays random commands on one record, with so few values that they often meet again.
// After each, a row that the log holds must be left out, whether or not the log is trusted. TIDEWATER_SEASONS plays more.
func TestAFolderThatWasNeverRestoredAgreesWithItsImportLog(t *testing.T) {
	seasons, _ := strconv.Atoi(os.Getenv("TIDEWATER_SEASONS"))
	for seed := range max(seasons, 25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playImports(t, rand.New(rand.NewPCG(uint64(seed), 0))) })
	}
}

func TestTheSameFileChangesNothingAfterARevertWasUndone(t *testing.T) {
	for _, olderBuild := range []bool{false, true} {
		p := newSea(t, 4).add()
		bring := func(fields, message string) Imported {
			p.clock.Add(1)
			return must(p.Import(ctx, lines(doc("h", fields)), ImportOptions{Message: message}))
		}
		undo := func(root chunk.Hash) chunk.Hash {
			p.clock.Add(1)
			return must(Revert(ctx, p.DB, must(p.Resolve(ctx, root.String())), "", nil)).Root
		}
		bring(`"x":1,"y":1`, "")
		undo(undo(bring(`"x":2,"y":1`, credit.Credit{Licence: "CC0"}.Message("")).Root))
		if p.commit(patch("h", `"x":3`)); olderBuild {
			p.forgetWhatItMade()
		}
		if w := bring(`"x":2,"y":1`, ""); w.Unchanged != 1 {
			t.Errorf("it reports %+v", w)
		}
	}
}

func (p *peer) forgetWhatItMade() {
	var b chunk.Batch
	check(p.sea.t, p.store.ScanMeta(madePrefix, func(key string, _ []byte) error { b.Delete(key); return nil }))
	check(p.sea.t, p.store.Apply(&b))
}

func TestTheSameFileDoesNotReadAJournalOnceForEachOfItsEdits(t *testing.T) {
	sea := newSea(t, 4)
	h := &harbour{t: t, station: sea.add(), a: sea.add()}
	var file []string
	for i := range 40 {
		file = append(file, doc(fmt.Sprint("h", i), `"n":1`))
	}
	must(h.a.Import(ctx, lines(file...), ImportOptions{}))
	for i := range file {
		h.a.commit(patch(fmt.Sprint("h", i), `"n":2`))
	}
	h.call(h.a)
	h.a.commit(put("other", "")) // by a new writer
	for range 2 {
		h.a.online(func() {
			m := h.a.newImporter(ImportOptions{})
			defer m.close()
			check(t, m.in.read(ctx, lines(file...), m.parse))
			w, reads := must(m.run(ctx, m.eachBatch)), 0
			for range m.rowsOf.Range {
				reads++
			}
			if w.Unchanged != 40 || reads > 0 {
				t.Errorf("it reads %d commits, and reports %+v", reads, w)
			}
		})
		h.a.forgetWhatItMade() // as with the edits of an older build
	}
}

func playImports(t *testing.T, rng *rand.Rand) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	station.commit(put("other", ""))
	check(t, boat.Advance(ctx, station.settle()))
	boat.cfg.NoteDir = t.TempDir()
	boat.restart()
	var story []string
	var roots []chunk.Hash
	did := func(root chunk.Hash, err error, format string, args ...any) {
		if err != nil && !errors.Is(err, op.ErrBadInput) && !errors.Is(err, op.ErrUnreachable) {
			t.Fatalf("%s: %v, after:\n%s", fmt.Sprintf(format, args...), err, strings.Join(story, "\n"))
		} else if err == nil {
			story = append(story, fmt.Sprintf(format, args...)+" "+root.Short())
		}
		if !root.IsZero() {
			roots = append(roots, root)
		}
	}
	fields := func() string {
		return pick(rng, []string{`"x":1,"y":1`, `"x":2,"y":1`, `"x":2,"y":2`, `"x":1`})
	}
	var row string
	for range 30 {
		boat.clock.Add(1)
		station.clock.Add(1)
		p, name := boat, "boat"
		if rng.IntN(3) == 0 {
			p, name = station, "station"
		}
		switch roll := rng.IntN(16); {
		case roll < 5:
			o, next, atSea := ImportOptions{Replace: roll == 0}, doc("h", fields()), rng.IntN(4) == 0
			if rng.IntN(4) == 0 {
				o.Message = credit.Credit{Licence: "CC0"}.Message("")
			}
			boat.offline.Store(atSea)
			w, err := boat.Import(ctx, lines(next), o)
			boat.offline.Store(false)
			if did(w.Root, err, "import %s replace %v credit %v sea %v unchecked %d", next, o.Replace, o.Message != "", atSea, w.Unchecked); err == nil {
				// A row that stands only by a revert leaves the undone one in the log, as that revert may be undone.
				if log := must(boat.importLog()); !w.Root.IsZero() || must(log.get(ctx, []byte("h"))).flags&entryHeld != 0 {
					row = next
				}
			}
		case roll < 8:
			edit := pick(rng, []string{patch("h", `"x":1`), patch("h", `"x":2`), patch("h", `"y":2`), patch("h", `"z":1`), put("h", fields()), remove("h")})
			w, err := p.Commit(ctx, lines(edit), nil, "")
			did(w.Root, err, "%s %s", name, edit)
		case roll < 12 && len(roots) > 0:
			root := roots[max(0, len(roots)-1-rng.IntN(2)*rng.IntN(4))]
			if named, err := p.Resolve(ctx, root.String()); err == nil {
				w, err := Revert(ctx, p.DB, named, "", func(string, []string) {})
				did(w.Root, err, "%s reverts %s:", name, root.Short())
			}
		case roll < 14:
			check(t, boat.Advance(ctx, station.settle(boat.Head())))
			did(must(boat.ContestRemovedFields(ctx)), nil, "sync")
		case roll == 14 && rng.IntN(2) == 0:
			var edits bytes.Buffer
			check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
				for _, e := range r.Edits {
					fmt.Fprintf(&edits, "%s\n", e)
				}
				return nil
			}))
			if base := boat.Head(); edits.Len() > 0 {
				base.Tips = nil
				text := edits.String()
				w, err := p.Commit(ctx, &edits, &base, "")
				did(w.Root, err, "%s rescues %s", name, text)
			}
		default:
			boat.cfg.NoteDir = t.TempDir()
			boat.restart()
			did(chunk.Hash{}, nil, "reboot")
		}
		log := must(boat.importLog())
		if must(log.get(ctx, []byte("h"))).flags&entryHeld == 0 {
			continue
		}
		notes := boat.continuity.dir
		boat.continuity.dir = t.TempDir()
		for _, atSea := range []bool{true, false} {
			boat.offline.Store(atSea)
			if w, err := boat.Import(ctx, lines(row), ImportOptions{DryRun: true}); err != nil || w.Unchanged != 1 {
				t.Fatalf("%s again gives %+v, %v, after:\n%s", row, w, err, strings.Join(story, "\n"))
			}
		}
		boat.continuity.dir = notes
	}
}

func TestTheSameFileChangesNothingAfterAnOlderBuildsRescueOfOnesOwnImport(t *testing.T) {
	conflictsAfterARescue := func(t *testing.T, olderBuild bool) []string {
		sea := newSea(t, 4)
		h := &harbour{t: t, station: sea.add(), a: sea.add()}
		h.correct(put("other", ""))
		h.call(h.a)
		base, row := h.a.Head(), doc("h", `"x":1,"y":1`)
		must(h.a.Import(ctx, lines(row), ImportOptions{}))
		h.a.clock.Add(1)
		h.a.commit(patch("h", `"x":2`))
		var edits bytes.Buffer
		check(t, EachPending(ctx, h.a.DB, func(r PendingRecord) error {
			for _, e := range r.Edits {
				fmt.Fprintf(&edits, "%s\n", e)
			}
			return nil
		}))
		h.a.clock.Add(1)
		must(h.a.Commit(ctx, &edits, &base, ""))
		h.call(h.a)
		if h.correct(patch("h", `"x":3`)); olderBuild {
			h.a.forgetWhatItMade()
		}
		h.a.clock.Add(1)
		h.bring(h.a, ImportOptions{}, row)
		return conflictsAt(h.station)
	}
	if conflicts := conflictsAfterARescue(t, false); len(conflicts) > 0 {
		t.Fatalf("even after a rescue by this build there are the conflicts %q", conflicts)
	}
	if conflicts := conflictsAfterARescue(t, true); len(conflicts) > 0 {
		t.Errorf("the same file has made the conflicts %q", conflicts)
	}
}
