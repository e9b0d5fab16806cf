package atlas

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

func TestReplacingWithACreditDoesNotWaitForItself(t *testing.T) {
	p := newSea(t, 4).add()
	p.commit(put("h", `"n":1`)) // which stays in the journal
	done := make(chan Imported)
	go func() {
		done <- must(p.Import(ctx, lines(doc("h", `"n":1`)), ImportOptions{Replace: true, Message: credit.Credit{Licence: "CC0"}.Message("")}))
	}()
	select {
	case w := <-done:
		if w.Changed != 1 {
			t.Errorf("it reports %+v", w)
		}
	case <-time.After(time.Minute):
		t.Fatal("the import never ends")
	}
}

func TestACorrectedFileKeepsTheMembersOwnEditsAsConflicts(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		// No restart comes between the import and the edits, so one writer could make them all.
		h.a.online(func() {
			must(h.a.Import(ctx, lines(doc("h1", `"n":1,"x":1`), doc("h2", `"n":1`), doc("h3", `"n":1`)), ImportOptions{}))
			h.a.commit(patch("h1", `"x":2,"y":2`), remove("h2"))
		})
		h.a.clock.Add(1)
		file := []string{doc("h1", `"n":3,"x":1`), doc("h2", `"n":3`), doc("h3", `"n":3`)}
		if w := h.bring(h.a, ImportOptions{}, file...); !h.atSea && w.Contested != 2 {
			h.t.Errorf("it reports %+v", w)
		}
		h.shows(file, "h1.x 2 1", "h1.y 2 null", "h2._deleted true false")
	})
}

func TestImportsKeepToOneWriterAndEditsToAnother(t *testing.T) {
	p := newSea(t, 4).unstarted(vfs.NewMem())
	p.cfg.NoteDir = t.TempDir()
	check(t, p.start())
	for n := range 3 {
		must(p.Import(ctx, lines(doc("h", fmt.Sprint(`"n":`, n))), ImportOptions{}))
		p.commit(put("other", ""))
		p.restart()
	}
	if tips := p.Head().Tips; len(tips) != 2 {
		t.Errorf("there are %d writers", len(tips))
	}
}

func TestAnImportDoesNotBringBackWhatAPutRemoved(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"x":1`), doc("h2", `"n":1,"x":1`))
	h.correct(put("h1", `"n":1`), patch("h2", `"n":2`))
	file := []string{doc("h1", `"n":2,"x":1`), doc("h2", `"n":2,"x":1,"y":1`)}
	if _, err := h.try(h.a, ImportOptions{}, file...); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), `without "x"`) || !h.a.Head().IsSettled() {
		t.Errorf("the import gives %v", err)
	}
	h.correct(patch("h1", `"x":null`)) // as the refusal advises
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file, "h1.n 1 2", "h1.x null 1")
}

func TestSpareCopiesThatWereOutOfReachAreRemovedLater(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1 1")...)
	h.a.online(func() { h.a.commit(patch("h#4", `"n":2`)) })
	if w := h.bring(h.a, ImportOptions{}, likeRows("1 1")...); w.NotRemoved != 2 {
		t.Errorf("at sea, it reports %+v", w)
	}
	for _, want := range []int64{1, 0} {
		h.a.online(func() {
			if w := must(h.a.RemoveSpareCopies(ctx)); w.Removed != want {
				t.Errorf("in port, it reports %+v", w)
			}
		})
		h.call(h.a)
	}
	h.shows(numbered("1 1 - 2"))
}

func TestEqualValuesOfACrowdedRecordAreNoConflict(t *testing.T) {
	sea := newSea(t, 4)
	station := sea.add()
	large := doc("h", `"pad":"`+strings.Repeat("x", 900_000)+`"`)
	station.commit(put("other", ""))
	for range 6 {
		boat := sea.add()
		check(t, boat.Advance(ctx, station.settle()))
		boat.offline.Store(true)
		must(boat.Import(ctx, lines(large), ImportOptions{}))
		boat.offline.Store(false)
		station.settle(boat.Head())
	}
	if !must(station.Get(ctx, station.Head(), "h")).Crowded() {
		t.Fatal("the record is not crowded")
	}
	check(t, station.EachConflict(ctx, station.Head(), "h", func(field string, _ record.Value) error {
		return fmt.Errorf("%s is listed as a conflict", field)
	}))
}

func TestAFieldThatAnImportAtSeaBroughtBackBecomesAConflict(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"x":1`), doc("h2", `"n":1,"x":1`))
	h.correct(put("h1", `"n":2`), patch("h2", `"n":2`))
	file := []string{doc("h1", `"n":2,"x":1`), doc("h2", `"n":2,"x":1,"y":1`)}
	h.bring(h.a, ImportOptions{}, file...)
	for _, wrote := range []bool{true, false} {
		h.a.online(func() {
			if must(h.a.ContestRemovedFields(ctx)).IsZero() == wrote {
				t.Errorf("it should have written: %v", wrote)
			}
		})
		h.call(h.a)
	}
	h.shows(file, "h1.x null 1")
}

// importsOnABackup has a boat import two files and correct both, and then go back to the import log that it had before the corrections.
// It imports the first versions again. With rebooted, the corrections have another writer.
func importsOnABackup(h *harbour, rebooted bool) {
	files := func(n string) [][]string {
		return [][]string{{doc("h1", `"n":`+n), doc("h2", `"n":1`)}, {doc("h3", `"n":`+n)}}
	}
	bring := func(n string) {
		for _, file := range files(n) {
			h.a.clock.Add(1)
			h.bring(h.a, ImportOptions{}, file...)
		}
	}
	h.a.cfg.NoteDir = h.t.TempDir()
	bring("1")
	restore := backUpImportLog(h)
	if rebooted {
		h.a.cfg.NoteDir = h.t.TempDir()
	}
	bring("2")
	restore()
	bring("1")
}

func backUpImportLog(h *harbour) (restore func()) {
	log, last, rows := must(h.a.importLog()), h.a.state.Imports, map[string][]byte{}
	check(h.t, log.each(ctx, entryHeld, func(id []byte, e importEntry) error { rows[string(id)] = e.append(nil); return nil }))
	made := map[string][]byte{}
	check(h.t, h.a.store.ScanMeta(madePrefix, func(key string, value []byte) error { made[key] = slices.Clone(value); return nil }))
	return func() {
		m := h.a.newImporter(ImportOptions{})
		defer m.close()
		entries := m.entries.NewWriter()
		for id, entry := range rows {
			check(h.t, entries.Add([]byte(id), entry))
		}
		check(h.t, entries.Close())
		var backup chunk.Batch
		check(h.t, m.updateLog(ctx, &backup, record.Dot{}))
		check(h.t, h.a.store.ScanMeta(madePrefix, func(key string, _ []byte) error {
			if backup.Delete(key); made[key] != nil {
				backup.Set(key, made[key])
			}
			return nil
		}))
		restored := h.a.state
		restored.Imports = last
		check(h.t, h.a.save(&backup, restored))
	}
}

func TestARestoredFolderImportsTheRowsThatItHasRevertedSinceTheBackup(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.a.cfg.NoteDir = t.TempDir()
	file := []string{doc("h1", `"n":1`), doc("h2", `"n":1`)}
	imported := h.bring(h.a, ImportOptions{}, file...).Root
	restore := backUpImportLog(h)
	h.a.online(func() { must(Revert(ctx, h.a.DB, must(h.a.Resolve(ctx, imported.String())), "", nil)) })
	restore()
	h.a.clock.Add(1)
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file)

	// No other revert makes a row count again.
	h.a.online(func() {
		h.a.commit(remove("h1"))
		must(Revert(ctx, h.a.DB, must(h.a.Resolve(ctx, h.a.commit(put("h1", `"n":2`)).String())), "", nil))
	})
	h.a.cfg.NoteDir = t.TempDir()
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file[1:])
}

func TestARestoredFolderImportsTheRowsThatItHasCorrectedSinceTheBackup(t *testing.T) {
	want := []string{doc("h1", `"n":1`), doc("h2", `"n":1`), doc("h3", `"n":1`)}
	inBothPlaces(t, func(h *harbour) {
		importsOnABackup(h, false)
		h.shows(want)
	})
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	importsOnABackup(h, true)
	h.shows(want)
	h.correct(patch("h1", `"n":3`), patch("h2", `"n":3`))
	h.bring(h.a, ImportOptions{}, want...)
	h.shows([]string{doc("h1", `"n":3`), doc("h2", `"n":3`), want[2]})
}

func TestARestoredFolderAtSeaImportsRowsThatAnotherWriterCorrected(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	importsOnABackup(h, true)
	if got := station.all(station.Head())["h1"]; got != doc("h1", `"n":1`) {
		t.Errorf("the atlas shows %s", got)
	}
}

// afterABackup has a boat do something after a reboot, and then go back to the disk that it had before, and call.
func (h *harbour) afterABackup(do func()) {
	backup := vfs.NewMem()
	h.a.stop()
	must(vfs.Clone(h.a.disk, backup, "/peer", "/peer"))
	check(h.t, h.a.start())
	h.a.clock.Add(1)
	do()
	h.call(h.a)
	h.a.disk = backup
	h.a.restart()
	h.call(h.a)
	h.a.online(func() { check(h.t, h.a.CatchUpImportLog(ctx)) })
	h.a.clock.Add(1)
}

func TestARestoredFolderCatchesUpWithItsMembersImportsAndReverts(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		rows := func(n string) (docs []string) {
			for _, id := range []string{"h1", "h2", "h3", "h4", "h5"} {
				docs = append(docs, doc(id, `"n":`+n))
			}
			return docs
		}
		first, second := rows("1"), rows("2")
		h.bring(h.a, ImportOptions{}, first[:2]...)
		undone := h.bring(h.a, ImportOptions{}, first[2]).Root
		h.bring(h.a, ImportOptions{}, first[3])
		h.afterABackup(func() {
			h.bring(h.a, ImportOptions{}, second[0], first[4])
			h.bring(h.a, ImportOptions{Replace: true}, second[1])
			h.a.online(func() { must(Revert(ctx, h.a.DB, must(h.a.Resolve(ctx, undone.String())), "a slip", nil)) })
		})
		h.correct(patch("h4", `"n":2`), patch("h5", `"n":2`))
		h.bring(h.a, ImportOptions{}, first...)
		h.shows(slices.Concat(first[:3], second[3:]))
	})
}

func TestOnlyAMembersImportsAreCaughtUpWith(t *testing.T) {
	station, boats := port(t, 1)
	h, file := &harbour{t: t, station: station, a: boats[0], atSea: true}, []string{doc("h", `"n":1`)}
	h.bring(h.a, ImportOptions{}, file...)
	h.afterABackup(func() {
		// Writers of the member's own edits, and of another's imports, may have its mark by chance.
		for n, p := range []*peer{h.a, station} {
			nonce := history.Nonce{2: markedNonce[0], 3: markedNonce[1] + 1 - byte(n)}
			for !HasMark(nonce.Writer(p.cfg.Signer.PublicKey()), h.a.cfg.Signer.PublicKey()) {
				rand.Read(nonce[4:])
			}
			run := history.Run{Author: p.cfg.Signer.PublicKey(), Nonce: nonce, First: 1, Parent: p.Head()}
			edit := record.Edit{Op: record.Put, ID: []byte("h"), Fields: record.AppendField(nil, record.NameOf("n"), textOf([]byte("2")))}
			p.open = must(p.open.with(journalEntry{Start: &run, Time: 9, Edits: [][]byte{edit.Append(nil)}}))
			p.state.Head = p.open.version()
			check(t, p.Seal())
		}
	})
	if w := h.bring(h.a, ImportOptions{}, file...); w.Unchanged != 1 {
		t.Errorf("it reports %+v", w)
	}
	h.shows([]string{doc("h", `"n":2`)})
}

func TestAnOlderBuildsRestoredFolderCatchesUpWithThatBuildsImports(t *testing.T) {
	station, boats := port(t, 1)
	h, file := &harbour{t: t, station: station, a: boats[0], atSea: true}, []string{doc("h1", `"n":1`), doc("h2", `"n":1`), doc("h3", `"n":1`)}
	h.bring(h.a, ImportOptions{}, file...)
	var b chunk.Batch
	b.Delete(caughtUpKey)
	check(t, h.a.store.Apply(&b))
	check(t, h.a.store.Sync())
	first := h.a.state.Imports.Tip.Writer
	h.afterABackup(func() {
		two := record.AppendField(nil, record.NameOf("n"), textOf([]byte("2")))
		for n, edit := range []record.Edit{
			record.Edit{Op: record.Import, ID: []byte("h1"), Fields: two}.Replacing(first),
			{Op: record.Put, ID: []byte("h2"), Fields: two}, // by hand
			record.Edit{Op: record.Import, ID: []byte("h3"), Fields: two}.Replacing(first),
			{Op: record.Patch, ID: []byte("h3"), Fields: record.AppendField(nil, record.NameOf("n"), textOf([]byte("1")))}, // a revert, with a message
		} {
			run := history.Run{Author: h.a.cfg.Signer.PublicKey(), Nonce: history.Nonce{4: byte(n)}, First: 1, Parent: h.a.Head()}
			h.a.open = must(h.a.open.with(journalEntry{Start: &run, Time: h.a.cfg.Now().UnixMilli(), Edits: [][]byte{edit.Append(nil)}}))
			h.a.state.Head = h.a.open.version()
			check(t, h.a.Seal())
		}
	})
	if w := h.bring(h.a, ImportOptions{}, file[0], file[1], doc("h3", `"n":2`)); w.Unchanged != 1 {
		t.Errorf("it reports %+v", w)
	}
	if got := station.all(station.Head()); got["h1"] != file[0] || got["h2"] != doc("h2", `"n":2`) || got["h3"] != doc("h3", `"n":2`) {
		t.Errorf("the atlas shows %s, %s and %s", got["h1"], got["h2"], got["h3"])
	}
}

func TestKnownBugARestoredFolderMissesAnImportThatWroteNothing(t *testing.T) {
	knownbug.Expect(t, "the atlas shows", func(t *testing.T) {
		station, boats := port(t, 1)
		h := &harbour{t: t, station: station, a: boats[0]}
		h.bring(h.a, ImportOptions{}, doc("h", `"n":1`))
		h.correct(patch("h", `"n":2`))
		h.afterABackup(func() { h.bring(h.a, ImportOptions{}, doc("h", `"n":2`)) })
		h.bring(h.a, ImportOptions{}, doc("h", `"n":1`))
		if got := station.all(station.Head())["h"]; got != doc("h", `"n":1`) {
			t.Errorf("the atlas shows %s", got)
		}
	})
}

// A claimant has a credential that names it, by which a revert knows its own member's values.
type claimant struct{ signer }

func (c claimant) Credential() []byte {
	credential, key := make([]byte, member.CredentialSize), c.PublicKey()
	credential[0], credential[1] = 1, byte(member.Boat)
	copy(credential[len(credential)-ed25519.SignatureSize-len(key):], key[:])
	return credential
}

// undo has a boat revert a root in port.
func (h *harbour) undo(boat *peer, root chunk.Hash) (undone chunk.Hash) {
	boat.clock.Add(1)
	boat.online(func() {
		undone = must(Revert(ctx, boat.DB, must(boat.Resolve(ctx, root.String())), "", func(string, []string) {})).Root
	})
	return undone
}

func TestTheUsualFileChangesNothingAfterAWrongImportWasUndone(t *testing.T) {
	usual, wrong, corrected := doc("h", `"x":1,"y":1`), doc("h", `"x":1,"y":9`), []string{doc("h", `"x":2,"y":1`)}
	inBothPlaces(t, func(h *harbour) {
		h.bring(h.a, ImportOptions{}, usual)
		h.correct(patch("h", `"x":2`))
		for _, slip := range []struct {
			row     string
			replace bool
		}{{wrong, false}, {wrong, true}, {usual, true}} {
			h.undo(h.a, h.bring(h.a, ImportOptions{Replace: slip.replace}, slip.row).Root)
			if w := h.bring(h.a, ImportOptions{}, usual); w.Unchanged != 1 {
				h.t.Errorf("after %+v it reports %+v", slip, w)
			}
			h.shows(corrected)
		}

		// Once that revert is undone, it is the other file that changes nothing.
		h.undo(h.a, h.undo(h.a, h.bring(h.a, ImportOptions{}, wrong).Root))
		h.call(h.a)
		h.correct(patch("h", `"x":3,"y":3`))
		h.bring(h.a, ImportOptions{}, wrong)
		h.shows([]string{doc("h", `"x":3,"y":3`)})
		if w := h.bring(h.a, ImportOptions{}, usual); w.Edits != 1 {
			h.t.Errorf("the usual file gives %+v", w)
		}
	})
}

func TestARowCountsAgainOnceItsCorrectionAndItsImportAreUndone(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		file := []string{doc("h", `"x":1`)}
		h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
		first := h.bring(h.a, ImportOptions{}, file...).Root
		h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"x":2`)).Root)
		h.undo(h.a, first)
		if w := h.bring(h.a, ImportOptions{}, file...); w.Edits != 1 {
			h.t.Errorf("it reports %+v", w)
		}
	})
}

func TestAnImportAfterAnUndoneOneDoesNotBringBackWhatAPutRemoved(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.bring(h.a, ImportOptions{}, doc("h", `"x":1,"y":1`))
	h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"x":2,"y":1`)).Root)
	h.call(h.a)
	h.correct(put("h", `"x":1`))
	if w, err := h.try(h.a, ImportOptions{}, doc("h", `"x":3,"y":1`)); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("it gives %+v, %v", w, err)
	}
}

func TestARescueOfAFieldThatAnImportLeftOutKeepsASettledValueOfIt(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	must(boat.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{}))
	older := station.settle(boat.Head())
	station.commit(patch("h", `"z":2`))
	check(t, boat.Advance(ctx, station.settle()))
	boat.clock.Store(5)
	must(boat.CommitOn(ctx, lines(patch("h", `"z":1`)), older.Hash.String(), ""))
	boat.clock.Add(1)
	must(boat.Import(ctx, lines(doc("h", `"x":2`)), ImportOptions{}))
	var edits []string
	check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	must(station.Commit(ctx, lines(edits...), new(station.Head()), ""))
	(&harbour{t: t, station: station}).shows([]string{doc("h", `"x":2`)}, "h.z 2 1 null")
}

func TestARescueKeepsTheConflictOfAFieldThatAnImportLeftOut(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	must(boat.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{}))
	boat.commit(patch("h", `"z":1`))
	boat.clock.Add(1)
	must(boat.Import(ctx, lines(doc("h", `"x":2`)), ImportOptions{}))
	var edits []string
	check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	must(station.Commit(ctx, lines(edits...), new(station.Head()), ""))
	(&harbour{t: t, station: station}).shows([]string{doc("h", `"x":2`)}, "h.z 1 null")
}

func TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond(t *testing.T) {
	station, boats := port(t, 1)
	h, file := &harbour{t: t, station: station, a: boats[0]}, []string{doc("h", `"x":1`)}
	h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
	first := h.bring(h.a, ImportOptions{}, file...).Root
	h.undo(h.a, first)
	h.call(h.a)
	h.shows(nil)
	longer := []string{file[0], doc("h2", `"x":1`)}
	second := h.bring(h.a, ImportOptions{}, longer...).Root
	h.shows(longer)

	h.undo(h.a, first) // the record has been written since
	h.call(h.a)
	h.shows(longer)

	var edit chunk.Hash
	h.a.online(func() { edit = h.a.commit(patch("h", `"y":1`)) })
	h.undo(h.a, second) // which leaves the edited record alone
	h.undo(h.a, edit)
	h.undo(h.a, first)
	h.call(h.a)
	h.shows(nil)
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file)
}

// A ledger is a boat that imports versions of one row, and has sent nothing.
type ledger struct{ *peer }

func newLedger(t *testing.T) ledger {
	sea := newSea(t, 4)
	sea.add()
	boat := sea.unstarted(vfs.NewMem())
	boat.cfg.Signer = claimant{boat.cfg.Signer.(signer)}
	check(t, boat.start())
	return ledger{boat}
}

// bring imports a version, and checks that the record then shows it.
func (l ledger) bring(x int) chunk.Hash {
	l.sea.t.Helper()
	l.clock.Add(1)
	row := doc("h", fmt.Sprint(`"x":`, x))
	w := must(l.Import(ctx, lines(row), ImportOptions{}))
	if got := l.all(l.Head())["h"]; got != row {
		l.sea.t.Errorf("importing %s reports %+v, and the record is %q", row, w, got)
	}
	return w.Root
}

func (l ledger) undo(root chunk.Hash) chunk.Hash {
	l.clock.Add(1)
	return must(Revert(ctx, l.DB, must(l.Resolve(ctx, root.String())), "", func(string, []string) {})).Root
}

func (l ledger) lose(root chunk.Hash) {
	check(l.sea.t, l.Unshelve([]history.Info{l.lastRun(root)}))
	check(l.sea.t, l.Salvage(ctx, noneAshore))
}

func TestNoRowIsLeftOutAfterARevertOutOfTurn(t *testing.T) {
	for name, story := range map[string]func(ledger){
		"of the first import of a row that came back": func(l ledger) {
			first := l.bring(1)
			l.bring(2)
			l.bring(1)
			l.undo(first)
			l.bring(2)
		},
		"of an earlier revert": func(l ledger) {
			l.bring(1)
			undone := l.undo(l.bring(2))
			l.undo(l.undo(undone))
			l.undo(undone)
			l.bring(1)
		},
		"of the undoing of the import before": func(l ledger) {
			first := l.bring(1)
			l.undo(l.bring(2))
			l.undo(l.undo(first))
			l.bring(2)
		},
		"of a revert, after an import that wrote nothing": func(l ledger) {
			l.bring(1)
			undone := l.undo(l.bring(2))
			must(l.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{Replace: true}))
			l.undo(undone)
			l.bring(1)
		},
		"of an earlier undoing of a revert": func(l ledger) {
			back := l.undo(l.undo(l.bring(1)))
			l.undo(back)
			l.bring(1)
			l.undo(back)
			l.bring(1)
		},
	} {
		t.Run(name, func(t *testing.T) { story(newLedger(t)) })
	}
}

func TestNoRowIsLeftOutAfterARepair(t *testing.T) {
	for name, story := range map[string]func(ledger){
		"that gave up a row and its correction": func(l ledger) {
			first := l.bring(1)
			check(l.sea.t, l.Unshelve([]history.Info{l.lastRun(l.bring(2)), l.lastRun(first)}))
			check(l.sea.t, l.Salvage(ctx, noneAshore))
		},
		"that gave up a revert": func(l ledger) {
			l.bring(1)
			l.lose(l.undo(l.bring(2)))
		},
		"that gave up the undoing of a revert": func(l ledger) { l.lose(l.undo(l.undo(l.bring(1)))) },
		"that gave up an import, and not the undoing of its revert": func(l ledger) {
			first := l.bring(1)
			l.undo(l.undo(first))
			l.lose(first)
			l.undo(must(l.Log(ctx, l.Head(), 1))[0].Hash)
		},
		"that was the second, and gave up an earlier revert": func(l ledger) {
			first := l.bring(2)
			l.undo(l.undo(l.bring(1)))
			l.lose(first)
			copies := must(l.Log(ctx, l.Head(), 3))
			l.undo(l.undo(copies[2].Hash))
			l.lose(copies[0].Hash)
		},
		"that gave up the same correction": func(l ledger) {
			l.bring(2)
			same := l.commit(patch("h", `"x":1`))
			l.bring(1)
			l.lose(same)
		},
		"that gave up a put of the same row": func(l ledger) {
			same := l.commit(put("h", `"x":1`))
			l.bring(1)
			l.lose(same)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			story(l)
			l.bring(1)
		})
	}
}

func TestNoRowIsLeftOutAfterUndoingAnotherCopysRevert(t *testing.T) {
	station, boats := port(t, 1)
	h, file := &harbour{t: t, station: station, a: boats[0]}, []string{doc("h", `"x":2`)}
	h.bring(h.a, ImportOptions{}, doc("h", `"x":1`))
	last := h.bring(h.a, ImportOptions{}, file...).Root
	h.afterABackup(func() { last = h.undo(h.a, h.undo(h.a, last)) })
	h.undo(h.a, last)
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file, "h.x 1 2") // the log does not know whose value came back
}

func TestARestoredFolderCatchesUpWithAnImportThatARepairHasCopied(t *testing.T) {
	station, boats := port(t, 1)
	h, file := &harbour{t: t, station: station, a: boats[0], atSea: true}, []string{doc("h", `"x":1`)}
	h.bring(h.a, ImportOptions{}, file...)
	h.afterABackup(func() {
		lost := h.a.commit(put("lost", ""))
		must(h.a.Import(ctx, lines(doc("h", `"x":2`)), ImportOptions{}))
		ledger{h.a}.lose(lost)
	})
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file)
}

func TestARescueTakesTheDeleteOfARecordThatALostCommitHadPut(t *testing.T) {
	l := newLedger(t)
	lost := l.bring(1)
	l.commit(remove("h"), put("other", ""))
	l.lose(lost)
	var edits []string
	check(t, EachPending(ctx, l.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	station := l.sea.peers[0]
	if _, err := station.Commit(ctx, lines(edits...), new(station.Head()), ""); err != nil || len(station.all(station.Head())) != 1 {
		t.Errorf("committing %s gives %v", edits, err)
	}
}

// rescuesWithoutABase has a boat at sea put a record, edit it, and lose the put. The station then commits what is pending there.
func rescuesWithoutABase(t *testing.T, records int, after ...string) {
	l := newLedger(t)
	station := l.sea.peers[0]
	station.commit(put("old", ""))
	base := station.settle()
	check(t, l.Advance(ctx, base))
	l.offline.Store(true)
	lost := l.commit(put("h", `"x":1`))
	check(t, l.sealInTurn(ctx))
	for _, edit := range after {
		l.commit(edit)
	}
	l.commit(put("other", ""))
	l.lose(lost)
	if _, err := l.Get(ctx, history.Settled(base.Hash), "h"); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("the boat has its base: %v", err)
	}
	var edits []string
	check(t, EachPending(ctx, l.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	if _, err := station.Commit(ctx, lines(edits...), new(station.Head()), ""); err != nil || len(station.all(station.Head())) != records {
		t.Errorf("committing %s gives %v", edits, err)
	}
}

func TestARescueTakesSuchADeleteFromABoatThatLacksItsBase(t *testing.T) {
	rescuesWithoutABase(t, 2, remove("h"))
	rescuesWithoutABase(t, 3, remove("h"), put("h", `"x":3`))
}

func TestARescueTakesAPatchThatARepairHasSetAside(t *testing.T) {
	rescuesWithoutABase(t, 2, patch("h", `"x":2`), remove("h"))
	rescuesWithoutABase(t, 3, patch("h", `"x":2`))
}

// A rescue of patches that are set aside ends as the boat's own sync would have.
func TestARescueOfPatchesThatAreSetAsideReplacesOnlyWhatTheyHadSeen(t *testing.T) {
	for name, story := range map[string]func(station, boat, other *peer, lost chunk.Hash, repair func()){
		"in turn, across a restart": func(_, boat, _ *peer, _ chunk.Hash, repair func()) {
			boat.commit(patch("h", `"x":2,"y":2`))
			boat.restart()
			boat.commit(patch("h", `"x":3`))
			repair()
		},
		"side by side": func(_, boat, _ *peer, lost chunk.Hash, repair func()) {
			for _, x := range []string{`"x":2`, `"x":3`} {
				must(boat.Commit(ctx, lines(patch("h", x)), new(boat.at(lost)), ""))
			}
			repair()
		},
		"beside another boat's put": func(_, boat, other *peer, _ chunk.Hash, repair func()) {
			boat.commit(patch("h", `"x":2`))
			repair()
			other.commit(put("h", `"x":3`))
			boat.online(func() { swap(other, boat) })
		},
		"under a newer base": func(station, boat, _ *peer, _ chunk.Hash, repair func()) {
			boat.commit(patch("h", `"x":2`))
			repair()
			station.commit(put("h", `"x":3`))
			boat.online(func() { check(t, boat.Advance(ctx, station.settle())) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			station, other, twin := l.sea.peers[0], l.sea.add(), l.sea.add()
			station.commit(put("old", ""))
			check(t, l.Advance(ctx, station.settle()))
			l.offline.Store(true)
			lost := l.commit(put("h", `"x":1`))
			check(t, l.sealInTurn(ctx))
			story(station, l.peer, other, lost, func() { l.lose(lost) })
			var edits []string
			check(t, EachPending(ctx, l.DB, func(r PendingRecord) error {
				for _, e := range r.Edits {
					edits = append(edits, string(e))
				}
				return nil
			}))
			l.offline.Store(false)
			twin.settle(l.Head().With(l.Holdings().Carried...))
			if _, err := station.Commit(ctx, lines(edits...), new(station.Head()), ""); err != nil {
				t.Fatalf("committing %s gives %v", edits, err)
			}
			got, want := conflictsAt(station), conflictsAt(twin)
			if len(want) == 0 {
				got, want = append(got, station.all(station.Head())["h"]), []string{doc("h", `"x":3,"y":2`)}
			}
			either := strings.NewReplacer("3 2", "2 3") // which is shown goes by the clocks
			if either.Replace(fmt.Sprint(got)) != either.Replace(fmt.Sprint(want)) {
				t.Errorf("committing %s gives %q, and a sync %q", edits, got, want)
			}
		})
	}
}

func TestNoRowIsLeftOutOnceTheCommitThatShowedItHasLeftTheHead(t *testing.T) {
	for name, story := range map[string]func(l ledger){
		"as stations refused it": func(l ledger) {
			revoked := l.sea.add()
			revoked.commit(put("h", `"x":1`))
			swap(revoked, l.peer)
			l.bring(1)
			must(l.Disown(ctx, revoked.Head().Tips[0].Writer))
		},
		"as the journal lost it": func(l ledger) {
			l.bring(2)
			l.commit(patch("h", `"x":1`))
			l.bring(1)
			check(l.sea.t, l.journal.Reset())
			check(l.sea.t, l.journal.Append([]byte("damaged")))
			l.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			story(l)
			l.bring(1)
		})
	}
}

func TestACopyThatARevertHasRestoredIsNotLeftForTheSameFileToRemove(t *testing.T) {
	l := newLedger(t)
	bring := func(o ImportOptions, xs ...int) Imported {
		rows := []string{doc("h", fmt.Sprint(`"x":`, xs[0]))}
		for i, x := range xs[1:] {
			rows = append(rows, RepeatPrefix+doc(fmt.Sprint("h#", i+2), fmt.Sprint(`"x":`, x))[1:])
		}
		l.clock.Add(1)
		return must(l.Import(ctx, lines(rows...), o))
	}
	bring(ImportOptions{}, 2, 2)
	l.undo(bring(ImportOptions{Replace: true}, 2, 1).Root)
	if first, again := bring(ImportOptions{}, 2), bring(ImportOptions{}, 2); first.Removed != 1 || again.Edits != 0 {
		t.Errorf("the file reports %+v, and then %+v", first, again)
	}
}

func TestARescueKeepsAPatchThatIsSetAsideUnlessItsRecordWasReplaced(t *testing.T) {
	for want, after := range map[string]func(station *peer, l ledger){
		`"x":2,"y":2`: func(_ *peer, l ledger) { must(l.Import(ctx, lines(doc("h", `"x":2`)), ImportOptions{})) },
		`"x":3,"y":2,"z":3`: func(station *peer, l ledger) {
			station.commit(put("h", `"x":3`))
			l.online(func() {
				check(t, l.Advance(ctx, station.settle()))
				l.commit(patch("h", `"z":3`))
			})
		},
		`"x":4,"z":4`: func(_ *peer, l ledger) {
			l.commit(put("h", `"x":4`))
			l.commit(patch("h", `"z":4`))
		},
	} {
		l := newLedger(t)
		station := l.sea.peers[0]
		station.commit(put("old", ""))
		check(t, l.Advance(ctx, station.settle()))
		l.offline.Store(true)
		lost := l.commit(put("h", `"x":1`))
		check(t, l.sealInTurn(ctx))
		l.commit(patch("h", `"y":2`))
		l.lose(lost)
		after(station, l)
		var edits []string
		check(t, EachPending(ctx, l.DB, func(r PendingRecord) error {
			for _, e := range r.Edits {
				edits = append(edits, string(e))
			}
			return nil
		}))
		must(station.Commit(ctx, lines(edits...), new(station.Head()), ""))
		if got := station.all(station.Head())["h"]; got != doc("h", want) {
			t.Errorf("committing %s gives %s, not %s", edits, got, want)
		}
	}
}

func TestTheSameFileChangesNothingOnceAnUnrelatedCommitHasLeftTheHead(t *testing.T) {
	losses := map[string]func(l ledger){
		"as stations refused it": func(l ledger) {
			revoked := l.sea.add()
			revoked.commit(put("unrelated", ""))
			swap(revoked, l.peer)
			must(l.Disown(ctx, revoked.Head().Tips[0].Writer))
		},
		"as the journal lost it": func(l ledger) {
			l.commit(put("unrelated", ""))
			check(l.sea.t, l.journal.Reset())
			check(l.sea.t, l.journal.Append([]byte("damaged")))
			l.restart()
		},
		"as a repair gave it up": func(l ledger) {
			root := l.commit(put("unrelated", ""))
			check(l.sea.t, l.sealInTurn(ctx))
			l.lose(root)
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			station, file := l.sea.peers[0], []string{doc("settled", `"x":1,"y":1`), doc("pending", `"x":1,"y":1`)}
			station.commit(put("settled", `"x":1,"y":1`))
			check(t, l.Advance(ctx, station.settle()))
			l.commit(put("pending", `"x":1,"y":1`))
			must(l.Import(ctx, lines(file...), ImportOptions{}))
			check(t, l.sealInTurn(ctx))
			station.settle(l.Head())
			station.commit(put("settled", `"x":1`), remove("pending"))
			check(t, l.Advance(ctx, station.settle()))
			lose(l)
			if w, err := l.Import(ctx, lines(file...), ImportOptions{}); err != nil || w.Unchanged != 2 {
				t.Errorf("the same file reports %+v and %v", w, err)
			}
		})
	}
}

func TestARowThatCountsAgainDoesNotBringBackWhatAPutRemoved(t *testing.T) {
	l := newLedger(t)
	station, revoked := l.sea.peers[0], l.sea.add()
	revoked.commit(put("h", `"x":1,"y":1`))
	swap(revoked, l.peer)
	must(l.Import(ctx, lines(doc("h", `"x":1,"y":1`)), ImportOptions{}))
	must(l.Disown(ctx, revoked.Head().Tips[0].Writer))
	station.commit(put("h", `"x":1`))
	check(t, l.Advance(ctx, station.settle()))
	if w, err := l.Import(ctx, lines(doc("h", `"x":1,"y":1`)), ImportOptions{}); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("the row reports %+v and %v", w, err)
	}
}

func TestAnOlderBuildsRestoredFolderBringsBackNoFieldThatAPutHasRemoved(t *testing.T) {
	station, boats := port(t, 1)
	h, corrected := &harbour{t: t, station: station, a: boats[0]}, doc("h1", `"n":2,"y":1`)
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"y":1`))
	var b chunk.Batch
	b.Delete(caughtUpKey)
	check(t, h.a.store.Apply(&b))
	check(t, h.a.store.Sync())
	first := h.a.state.Imports.Tip.Writer
	h.afterABackup(func() {
		two := record.AppendField(nil, record.NameOf("n"), textOf([]byte("2")))
		edit := record.Edit{Op: record.Import, ID: []byte("h1"), Fields: record.AppendField(two, record.NameOf("y"), textOf([]byte("1")))}.Replacing(first)
		run := history.Run{Author: h.a.cfg.Signer.PublicKey(), Nonce: history.Nonce{4: 1}, First: 1, Parent: h.a.Head()}
		h.a.open = must(h.a.open.with(journalEntry{Start: &run, Time: h.a.cfg.Now().UnixMilli(), Edits: [][]byte{edit.Append(nil)}}))
		h.a.state.Head = h.a.open.version()
		check(t, h.a.Seal())
	})
	station.commit(`{"op":"put","doc":` + doc("h1", `"n":2`) + `}`)
	station.settle(station.Head())
	h.call(h.a)
	if _, err := h.try(h.a, ImportOptions{}, corrected); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("the same row again gives %v", err)
	}
}

func TestAFolderThatHadRevertedAnImportBringsBackNoFieldThatAPutHasRemoved(t *testing.T) {
	for _, restored := range []bool{false, true} {
		station, boats := port(t, 1)
		h := &harbour{t: t, station: station, a: boats[0]}
		corrected := []string{doc("h1", `"n":2,"y":1`), doc("h2", `"n":2,"y":1`), doc("h3", `"y":1`)}
		h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"y":1`), doc("h2", `"n":1`), doc("h3", `"n":1`))
		slip := func() { h.undo(h.a, h.bring(h.a, ImportOptions{}, corrected...).Root) }
		if restored {
			h.afterABackup(slip)
		} else {
			slip()
		}
		h.correct(`{"op":"put","doc":` + doc("h1", `"n":1`) + `}`)
		if _, err := h.try(h.a, ImportOptions{}, corrected[0]); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("restored (%v), the row gives %v", restored, err)
		}
		for _, row := range corrected[1:] { // only the revert has removed their field
			if _, err := h.try(h.a, ImportOptions{}, row); err != nil {
				t.Errorf("restored (%v), %s gives %v", restored, row, err)
			}
		}
	}
}

func TestKnownBugARescueShowsAnImportedFieldThatAnothersImportLeftOut(t *testing.T) {
	knownbug.Expect(t, "the rescue gives", rescuesAFieldThatWasLeftOut)
}

func TestARescueOfTwoMembersImportsKeepsTheShoresValue(t *testing.T) {
	sea := newSea(t, 4)
	station, first, second := sea.add(), sea.add(), sea.add()
	station.commit(put("h", `"x":0`))
	root := station.settle()
	base := station.Head()
	for _, boat := range []*peer{first, second} {
		check(t, boat.Advance(ctx, root))
	}
	first.offline.Store(true) // in port, the imports would be refused
	must(first.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{}))
	first.offline.Store(false)
	second.clock.Add(5)
	must(second.Commit(ctx, lines(put("other", "")), new(first.Head()), ""))
	second.offline.Store(true)
	must(second.Import(ctx, lines(doc("h", `"z":1`)), ImportOptions{}))
	second.offline.Store(false)
	var edits []string
	check(t, EachPending(ctx, second.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	must(station.Commit(ctx, lines(edits...), &base, ""))
	station.settle()
	hasTheShores := func(c string) bool { return strings.HasPrefix(c, "h.x") && strings.Contains(c, " 0") }
	if conflicts := conflictsAt(station); !slices.ContainsFunc(conflicts, hasTheShores) {
		t.Errorf("the conflicts are %q", conflicts)
	}
}

func rescuesAFieldThatWasLeftOut(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	station.commit(put("h", `"x":0`))
	station.commit(remove("h"))
	check(t, boat.Advance(ctx, station.settle()))
	base := station.Head()
	must(station.Import(ctx, lines(doc("h", `"x":2,"z":1`)), ImportOptions{}))
	boat.clock.Add(5)
	must(boat.Commit(ctx, lines(remove("h")), new(station.Head()), ""))
	boat.clock.Add(1)
	boat.all(boat.Head())
	boat.offline.Store(true) // in port, the import would be refused
	must(boat.Import(ctx, lines(doc("h", `"x":2`)), ImportOptions{}))
	boat.offline.Store(false)
	var edits []string
	check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	rescuer := sea.add()
	must(rescuer.Commit(ctx, lines(edits...), &base, ""))
	if got := rescuer.all(rescuer.Head())["h"]; got != boat.all(boat.Head())["h"] || !slices.Contains(conflictsAt(rescuer), "h.z 1 null") {
		t.Errorf("the rescue gives %s, with the conflicts %q", got, conflictsAt(rescuer))
	}
}

// importsAgainAfterALoss has a boat import a row that its edit shows already, correct it, and lose the commit before that edit.
func importsAgainAfterALoss(t *testing.T, lost, edit string, inJournal bool) Imported {
	l := newLedger(t)
	station := l.sea.peers[0]
	station.commit(put("h", `"x":0`))
	check(t, l.Advance(ctx, station.settle()))
	root := l.commit(lost)
	if !inJournal {
		check(t, l.sealInTurn(ctx))
	}
	l.commit(edit)
	must(l.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{}))
	l.commit(put("h", `"x":9`))
	if inJournal {
		open := l.open
		check(t, l.journal.Reset())
		check(t, l.journal.Append([]byte("damaged")))
		for i := 1; i < 3; i++ {
			check(t, l.journal.Append(history.Marshal(journalEntry{Time: open.dots[i].Time, Edits: [][]byte{open.edits[i].Append(nil)}})))
		}
		l.restart()
	} else {
		check(t, l.sealInTurn(ctx))
		l.lose(root)
	}
	return must(l.Import(ctx, lines(doc("h", `"x":1`)), ImportOptions{}))
}

func TestTheSameFileChangesNothingOnceThePutOfItsRowIsCommittedAgain(t *testing.T) {
	for _, inJournal := range []bool{false, true} {
		if w := importsAgainAfterALoss(t, put("unrelated", ""), put("h", `"x":1`), inJournal); w.Unchanged != 1 {
			t.Errorf("in the journal: %v; the same file reports %+v", inJournal, w)
		}
		if w := importsAgainAfterALoss(t, put("h", `"x":1`), put("unrelated", ""), inJournal); w.Unchanged != 0 {
			t.Errorf("in the journal: %v; the row of a lost put reports %+v", inJournal, w)
		}
	}
}

func TestKnownBugARowThatAPatchShowedCountsAgainAfterARepair(t *testing.T) {
	knownbug.Expect(t, "the same file reports", func(t *testing.T) {
		if w := importsAgainAfterALoss(t, put("unrelated", ""), `{"op":"patch","id":"h","set":{"x":1}}`, false); w.Unchanged != 1 {
			t.Errorf("the same file reports %+v", w)
		}
	})
}

// An older build's entry in the import log is like this one, which lists no commits. See journal/bugs/same-file-undoes-corrections.md.
func TestKnownBugARowThatListsNoCommitsCountsAgainWhenAnyLeavesTheHead(t *testing.T) {
	knownbug.Expect(t, "it is let go of", func(t *testing.T) {
		l := newLedger(t)
		l.commit(put("h", `"x":1`))
		if (importEntry{flags: entryHeld, borrowed: true}).lostLender(history.NewPast(ctx, l.reader, l.Head())) {
			t.Error("it is let go of, though the head has the commit that showed it")
		}
	})
}

type withoutHistory struct{ Network }

func (withoutHistory) Runs(context.Context, []history.Stretch) ([]history.Info, error) {
	return nil, op.ErrUnreachable
}

func TestAnOlderBuildsLogCatchesUpAlthoughSomeHistoryIsOutOfReach(t *testing.T) {
	station, boats := port(t, 2)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, doc("h", `"n":1`))
	var b chunk.Batch
	b.Delete(caughtUpKey)
	check(t, h.a.store.Apply(&b))
	check(t, h.a.store.Sync())
	backup := vfs.NewMem()
	h.a.stop()
	must(vfs.Clone(h.a.disk, backup, "/peer", "/peer"))
	check(t, h.a.start())
	h.a.clock.Add(1)
	must(h.a.Import(ctx, lines(doc("h", `"n":2`)), ImportOptions{}))
	later := []history.Tip{h.a.state.Imports.Tip}
	swap(h.a, boats[1])
	h.a.disk = backup
	h.a.restart()
	swap(boats[1], h.a)
	h.a.DB.cfg.Network = withoutHistory{h.a.DB.cfg.Network}
	if err := h.a.CatchUpImportLog(ctx); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("catching up gives %v", err)
	}
	if runs := must(h.a.madeElsewhere(ctx, later)); len(runs) > 0 {
		t.Errorf("the log lacks %d imports that are aboard", len(runs))
	}
}
