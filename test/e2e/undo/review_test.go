package undo_test

import (
	"fmt"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestReviewGoesByWhoWroteEachValue(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, skua, tern := f.Stations[0], f.Join("boat"), f.Join("boat")
	Must(station.SetRules(Patient, "values: {sex: [male]}"))
	empty := station.MustSync().Root
	station.MustCommit(PutA(`"count":1,"depth":1`))
	since := station.MustSync().Root
	write := func(p *TestPeer, edit string) string {
		p.MustSync()
		root := p.MustCommit(edit)
		p.MustSync()
		station.MustSync()
		return root
	}
	// Each member's counts are those of added, changed, removed and breaches.
	want := func(since, ofStation, ofSkua, ofTern string) {
		t.Helper()
		for p, counts := range map[*TestPeer]string{station: ofStation, skua: ofSkua, tern: ofTern} {
			got := "0 0 0 0"
			id, _ := p.Member()
			for _, h := range Must(station.Review(Patient, since)).HandIns {
				if h.Peer == id {
					got = fmt.Sprint(h.Added, h.Changed, h.Removed, h.Breaches.Count)
				}
			}
			if got != counts {
				t.Errorf("want %s, %s and %s, but got %s for %s", ofStation, ofSkua, ofTern, got, counts)
			}
		}
	}
	write(skua, SetA(`"count":2`))
	write(tern, PutA(`"count":2,"depth":1,"sex":"M"`))
	want(since, "0 0 0 0", "0 1 0 0", "0 1 0 1")
	want(empty, "1 0 0 0", "0 1 0 0", "0 1 0 1")
	write(tern, SetA(`"count":1`))
	want(since, "0 0 0 0", "0 0 0 0", "0 1 0 1")
	corrected := write(skua, SetA(`"sex":"male"`))
	want(since, "0 0 0 0", "0 1 0 0", "0 0 0 0")
	Must(station.Revert(Patient, RevertOptions{Root: corrected}))
	want(since, "0 0 0 0", "0 0 0 0", "0 1 0 1")
	station.MustSync()
	write(skua, `{"op":"delete","id":"a"}`)
	want(since, "0 0 0 0", "0 0 1 0", "0 0 0 0")

	since = station.MustSync().Root
	write(tern, PutA(`"count":5`))
	away, back := write(skua, SetA(`"count":7`)), write(skua, SetA(`"count":5`))
	want(since, "0 0 0 0", "0 1 0 0", "1 0 0 0")
	for _, root := range []string{back, away} {
		Must(station.Revert(Patient, RevertOptions{Root: root}))
	}
	want(since, "0 0 0 0", "0 0 0 0", "1 0 0 0")
}

func TestReviewCountsARecordThatAPatchHasSavedForWhoeverAddedIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, skua, tern := f.Stations[0], f.Join("boat"), f.Join("boat")
	Must(station.SetRules(Patient, "required: [depth]"))
	since := station.MustSync().Root
	skua.MustCommit(PutA(`"count":1`))
	for _, p := range []*TestPeer{skua, tern, station} {
		p.MustSync()
	}
	station.MustCommit(`{"op":"delete","id":"a"}`)
	station.MustSync()
	time.Sleep(2 * time.Millisecond) // so that the patch is the later in the log
	tern.MustCommit(SetA(`"sex":"male"`))
	tern.MustSync()
	station.MustSync()
	got := map[string]string{}
	for _, h := range Must(station.Review(Patient, since)).HandIns {
		got[h.Peer] = fmt.Sprint(h.Added, h.Changed, h.Removed, h.Breaches.Count)
	}
	adder, _ := skua.Member()
	patcher, _ := tern.Member()
	if got[adder] != "1 0 0 1" || got[patcher] != "0 1 0 0" {
		t.Errorf("added, changed, removed and breaches are %s for the put, and %s for the patch", got[adder], got[patcher])
	}
}

func TestReviewCountsARecordThatARevertHasLeftForWhoeverAddedIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, auk, skua := f.Stations[0], f.Join("boat"), f.Join("boat")
	since := station.MustSync().Root
	added := auk.MustCommit(PutA(`"count":1,"sex":"male"`), Put(1))
	auk.MustSync()
	skua.MustSync()
	skua.MustCommit(SetA(`"count":2`))
	skua.MustSync()
	station.MustSync()
	Must(station.Revert(Patient, RevertOptions{Root: added}))
	station.MustSync()
	got := map[string]string{}
	for _, h := range Must(station.Review(Patient, since)).HandIns {
		got[h.Peer] = fmt.Sprint(h.Added, h.Changed, h.Removed)
	}
	adder, _ := auk.Member()
	corrector, _ := skua.Member()
	if got[adder] != "1 0 0" || got[corrector] != "0 1 0" {
		t.Errorf("added, changed and removed are %s for the put, and %s for the patch", got[adder], got[corrector])
	}
}

func TestReviewCountsNothingForADeleteOfARecordThatIsBack(t *testing.T) {
	for name, edit := range map[string]string{"patched": SetA(`"depth":null`), "put": PutA(`"count":1`)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			station, tern := f.Stations[0], f.Join("boat")
			Must(station.SetRules(Patient, "required: [depth]"))
			station.MustCommit(PutA(`"count":1,"depth":1`))
			since := station.MustSync().Root
			tern.MustSync()
			station.MustCommit(`{"op":"delete","id":"a"}`)
			if station.MustSync(); name == "put" { // a patch of a record that is seen to be gone is refused
				tern.MustSync()
			}
			tern.MustCommit(edit)
			tern.MustSync()
			station.MustSync()
			got := map[string]string{}
			for _, h := range Must(station.Review(Patient, since)).HandIns {
				got[h.Peer] = fmt.Sprint(h.Added, h.Changed, h.Removed, h.Breaches.Count)
			}
			deleter, _ := station.Member()
			writer, _ := tern.Member()
			if got[deleter] != "0 0 0 0" || got[writer] != "0 1 0 1" {
				t.Errorf("added, changed, removed and breaches are %s for the delete, and %s for the edit", got[deleter], got[writer])
			}
		})
	}
}
