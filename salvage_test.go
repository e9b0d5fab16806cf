package tidewater

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestALostPendingCommitCostsOnlyItself(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"its block", "its run", "its place on the shelf"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			boat := f.join("boat")
			const haul = `{"occurrenceID":"haul","n":1}`
			boat.commit(`{"op":"put","doc":{"occurrenceID":"before","n":1}}`)
			must(boat.Import(patient, strings.NewReader(haul), ImportOptions{}))
			_, parts, err := boat.db.Outgoing(patient)
			check(t, err)
			var doomed history.Info
			for _, p := range parts {
				if p.Parent.Tips != nil {
					doomed = p.Info
				}
			}
			for n := 2; n <= 4; n++ {
				boat.commit(fmt.Sprintf(`{"op":"patch","id":"before","set":{"n":%d}}`, n))
				boat.commit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"after","n":%d}}`, n))
				check(t, boat.db.Seal())
			}
			run := must(history.DecodeRun(must(chunk.GetOne(patient, boat.store, doomed.Hash))))
			if harm == "its place on the shelf" {
				check(t, boat.db.Unshelve([]history.Info{doomed}))
			}
			boat.reopen(Options{}, func() {
				boat.corrupt(map[chunk.Hash]bool{run.Blocks[0]: harm == "its block", doomed.Hash: harm == "its run"})
			})
			says := func(lines []string, what string) {
				t.Helper()
				if !strings.Contains(strings.Join(lines, "\n"), what) {
					t.Fatalf("%q doesn't say %q", lines, what)
				}
			}
			if _, err := boat.Sync(hasty, SyncOptions{}); err == nil || !strings.Contains(err.Error(), "run repair") {
				t.Fatalf("sync gives %v", err)
			}
			says(must(boat.Status(patient)).Waiting, "run repair")

			_, _ = boat.Repair(hasty) // which may give up waiting for other things
			boat.reopen(Options{})
			says(must(boat.Status(patient)).Waiting, "has lost commits")
			says(boat.sync().Lost, doomed.Tip.Short())
			if r := must(boat.Import(patient, strings.NewReader(haul), ImportOptions{})); r.Unchanged > 0 {
				t.Errorf("importing the lost rows again gives %+v", r)
			}
			r := boat.sync()
			if r.Conflicts > 0 {
				t.Errorf("%+v", r)
			}
			want := []string{`{"occurrenceID":"after","n":4}`, `{"occurrenceID":"before","n":4}`, haul}
			if got := f.stations[0].all(r.Root); !slices.Equal(strings.Fields(strings.Join(got, " ")), want) {
				t.Errorf("the shore has %q", got)
			}
			eventually(t, "the station's head had the same", func() bool { return slices.Equal(f.stations[0].all(""), f.stations[0].all(r.Root)) })
		})
	}
}

func TestACommitThatWasHandedOverIsNotGivenUpWhileItsStationIsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	boat, holder := f.join("boat"), f.stations[1]
	boat.sync()
	for n := range 2 {
		boat.commit(put(n))
		check(t, boat.db.Seal())
	}
	before, parts, err := boat.db.Outgoing(patient)
	check(t, err)
	// The call breaks off when only one station has the first commit.
	check(t, boat.db.EachRunChunk(patient, parts[0].Info, func(c chunk.Chunk) error { return holder.store.Put(c, chunk.Chunk{}) }))
	check(t, holder.db.Shelve(patient, []history.Info{parts[0].Info}))
	check(t, boat.db.Unshelve([]history.Info{parts[0].Info}))

	holder.reopen(Options{}, func() {
		if r, err := boat.Repair(WithTimeout(patient, 2*time.Second)); !errors.Is(err, ErrUnreachable) || len(r.Lost) > 0 || !boat.db.Head().Equal(before.Head) {
			t.Errorf("repair gives %+v, %v", r, err)
		}
	})
	eventually(t, "repair fetched the commit", func() bool {
		r, err := boat.Repair(patient)
		if len(r.Lost) > 0 {
			t.Fatalf("repair has given up %q", r.Lost)
		}
		return err == nil
	})
	if boat.sync(); !boat.has(idOf(0)) || !boat.has(idOf(1)) {
		t.Error("a record is gone")
	}
}

func TestADeletedRecordStaysDeletedIfACommitThatWasGivenUpTurnsUp(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"ashore", "at sea"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			boat, other := f.join("boat"), f.join("boat")
			boat.commit(put(0), put(1))
			_, parts, err := boat.db.Outgoing(patient)
			check(t, err)
			parcel := must(boat.db.Pack(patient, other.db.Holdings(), func(c chunk.Chunk) error { return other.store.Put(c, chunk.Chunk{}) }))
			check(t, other.db.Unpack(patient, parcel))
			boat.commit(fmt.Sprintf(`{"op":"delete","id":%q}`, idOf(0)))
			check(t, boat.db.Seal())
			check(t, boat.db.Unshelve([]history.Info{parts[0].Info}))
			eventually(t, "repair gave the commit up", func() bool {
				r, _ := boat.Repair(WithTimeout(patient, 2*time.Second))
				return len(r.Lost) > 0
			})

			if where == "ashore" {
				other.sync()
			} else {
				boat.syncWith(other.serve(ServeOptions{ManualSync: true}).addr())
				if boat.has(idOf(0)) {
					t.Error("the record is back aboard")
				}
			}
			if got := f.stations[0].all(boat.sync().Root); len(got) != 1 {
				t.Errorf("the shore has %q", got)
			}
		})
	}
}
