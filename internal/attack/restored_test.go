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
	station.serve()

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
		_, _ = boat.Sync(tidewater.WithTimeout(patient, 5*time.Second), tidewater.SyncOptions{Peer: station.addr})
		return len(must(station.ids(patient, ""))) > 0
	})

	var out bytes.Buffer
	var pending tidewater.PendingRecord
	check(t, errors.Join(boat.Pending(patient, tidewater.Filter{}, &out), json.Unmarshal(out.Bytes(), &pending)))
	anew := f.join("boat")
	must(anew.Commit(patient, bytes.NewReader(pending.Edits[0]), tidewater.CommitOptions{}))
	station.holds(anew.sync(station).Root, "before the lost one", "a season of work")
}
