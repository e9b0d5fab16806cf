package attack

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater"
)

// acceptLoss has a station that was restored call roots fresh again.
func (p *peer) acceptLoss() { must(p.RepairWith(patient, tidewater.RepairOptions{AcceptLoss: true})) }

func TestABoatIsToldHowToSaveItsEditsOnceItsBaseIsLostAshore(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, backup := f.stations[0], f.join("boat"), t.TempDir()
	check(t, station.Close())
	check(t, os.CopyFS(backup, os.DirFS(station.dir)))
	station.adopt(tidewater.Open(station.dir, tidewater.Options{}))
	boat.put("before the lost one")
	boat.sync(station.serve())
	station.put("after the backup")
	station.sync(station)
	boat.sync(station)
	check(t, station.Close())
	station.adopt(tidewater.Open(backup, tidewater.Options{}))
	station.serve().acceptLoss()

	boat.serve().put("a season of work")
	var err error
	// The station needs a few seconds to be sure. Until then the call only runs out of time.
	for timeout := 5 * time.Second; timeout < time.Minute; timeout *= 2 {
		_, err = boat.Sync(tidewater.WithTimeout(patient, timeout), tidewater.SyncOptions{Peer: station.addr, NoWait: true})
		if !errors.Is(err, tidewater.ErrUnreachable) {
			break
		}
	}
	if err == nil || errors.Is(err, tidewater.ErrUnreachable) || !strings.Contains(err.Error(), "pending --edits") {
		t.Fatalf("the hand-over of a commit that can't settle ended with: %v", err)
	}

	eventually(t, "the boat's earlier commit settled again", func() bool {
		settled := len(must(station.ids(patient, ""))) > 0 // first, as pending goes by what the last sync was told
		_, err := boat.Sync(tidewater.WithTimeout(patient, 5*time.Second), tidewater.SyncOptions{Peer: station.addr})
		return settled && err != nil && strings.Contains(err.Error(), "pending --edits")
	})

	var out bytes.Buffer
	var pending tidewater.PendingRecord
	check(t, errors.Join(boat.Pending(patient, tidewater.Filter{}, &out), json.Unmarshal(out.Bytes(), &pending)))
	anew := f.join("boat")
	must(anew.Commit(patient, bytes.NewReader(pending.Edits[0]), tidewater.CommitOptions{}))
	station.holds(anew.sync(station).Root, "before the lost one", "a season of work")
}

func TestCommitsThatHadSettledOnALostOneAreSavedWithThePendingOnes(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, backup := f.stations[0], f.join("boat"), t.TempDir()
	commit := func(p *peer, lines string) {
		must(p.Commit(patient, strings.NewReader(lines), tidewater.CommitOptions{}))
	}
	boat.put("deleted")
	boat.put("corrected by another")
	boat.sync(station)
	commit(station, `{"op":"patch","id":"corrected by another","set":{"n":1}}`)
	station.sync(station)
	check(t, station.Close())
	check(t, os.CopyFS(backup, os.DirFS(station.dir)))
	station.adopt(tidewater.Open(station.dir, tidewater.Options{}))
	station.serve().put("lost")
	station.sync(station)
	boat.sync(station)
	boat.put("settled")
	boat.put("patched")
	commit(boat, `{"op":"delete","id":"deleted"}`)
	must(boat.Import(patient, strings.NewReader(`{"occurrenceID":"imported"}`), tidewater.ImportOptions{}))
	boat.sync(station)
	commit(boat, `{"op":"patch","id":"patched","set":{"n":2}}`)
	check(t, station.Close())
	station.adopt(tidewater.Open(backup, tidewater.Options{}))
	station.serve().acceptLoss()

	eventually(t, "the boat was told that its base is lost", func() bool {
		_, err := boat.Sync(tidewater.WithTimeout(patient, 10*time.Second), tidewater.SyncOptions{Peer: station.addr})
		return err != nil && strings.Contains(err.Error(), "pending --edits")
	})
	check(t, boat.Close())
	boat.adopt(tidewater.Open(boat.dir, tidewater.Options{}))
	var listed, file bytes.Buffer
	check(t, errors.Join(boat.Pending(patient, tidewater.Filter{}, &listed), boat.PendingEdits(patient, tidewater.Filter{}, &file)))
	if n := bytes.Count(listed.Bytes(), []byte("\n")); n != 4 {
		t.Errorf("%d records are pending:\n%s", n, &listed)
	}
	commit(station, `{"op":"patch","id":"deleted","set":{"since the restore":true}}`)
	station.sync(station)
	anew := f.join("boat")
	commit(anew, file.String())
	var conflicts bytes.Buffer
	if check(t, anew.Conflicts(patient, anew.sync(station).Root, &conflicts)); bytes.Count(conflicts.Bytes(), []byte("\n")) != 1 {
		t.Errorf("beside an edit that the boat's delete had not seen, the conflicts are %q", &conflicts)
	}
	commit(anew, `{"op":"delete","id":"deleted"}`)
	station.holds(anew.sync(station).Root, "corrected by another", "imported", "patched", "settled")
	for _, id := range []string{"corrected by another", "patched"} {
		if doc := string(must(json.Marshal(must(anew.Get(patient, id, ""))))); !strings.Contains(doc, `"n":`) {
			t.Errorf("a patch is missing from %s", doc)
		}
	}
}
