package undo_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	. "tidewater"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
)

//test:large
func TestASyncCountsNoConflictInACrowdedRecordOfEqualValues(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	base := f.Stations[0].MustCommit(PutA(`"x":1`))
	f.Stations[0].MustSync()
	desk{f.Stations[0].Peer, t}.crowd(base, `"x":1,`)
	f.Stations[0].MustSync()
	boat.MustSync()
	f.CutOff(true)
	Must(boat.Import(Hasty, strings.NewReader(DocA(`"x":1,"pad":"`+strings.Repeat("x", 900_000)+`"`)), ImportOptions{}))
	f.CutOff(false)
	if r := boat.MustSync(); r.Edits != 1 || r.Conflicts != 0 || len(sightOf(boat.Peer).conflicts) > 0 {
		t.Errorf("the sync reports %+v", r)
	}
}

func TestASyncNamesNoConflictThatItsLaterCommitsEnded(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	aboard := desk{boat.Peer, t}
	boat.Core().Boat.InstalmentBytes = 1 // so that the commits settle one after another
	// Stations list a hundred ids. The last records are deleted again.
	for from, c := range []struct{ records, standing int }{{1, 0}, {3, 2}, {130, 120}} {
		each := func(first int, format string) (edits []string) {
			for n := first; n < c.records; n++ {
				edits = append(edits, fmt.Sprintf(format, fmt.Sprintf("%d-%03d", from, n)))
			}
			return edits
		}
		aboard.on("", each(0, `{"op":"put","doc":{"occurrenceID":%q}}`)...)
		base := boat.MustSync().Root
		for x := range 2 {
			aboard.on(base, each(0, `{"op":"patch","id":%q,"set":{"x":`+fmt.Sprint(x)+`}}`)...)
			Check(t, boat.Core().DB.Commits.Seal())
		}
		aboard.on("", each(c.standing, `{"op":"delete","id":%q}`)...)
		r, seen := boat.MustSync(), sightOf(boat.Peer)
		if r.Conflicts != int64(c.standing) || len(r.ConflictIDs) != min(c.standing, 100) || slices.ContainsFunc(r.ConflictIDs, func(id string) bool { return !seen.inConflict(id, "x") }) {
			t.Errorf("%d conflicts stand, and the sync counts %d and names %d", c.standing, r.Conflicts, len(r.ConflictIDs))
		}
	}
}

func TestASyncNamesTheConflictsOfCommitsThatHadSettledBefore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, boat, other := desk{f.Stations[0].Peer, t}, f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	for id, bringAshore := range map[string]func(){
		"left":    func() { Must(boat.Sync(Patient, SyncOptions{NoWait: true})) },
		"carried": func() { boat.SyncWith(other.Addr()); other.MustSync() },
	} {
		set := func(x int) string { return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"x":%d}}`, id, x) }
		base := boat.MustSync().Root
		shore.on(base, set(1))
		f.Stations[0].MustSync()
		desk{boat.Peer, t}.on(base, set(2))
		bringAshore()
		Eventually(t, "the commit settles", func() bool { f.Stations[0].MustSync(); return sightOf(shore.Peer).inConflict(id, "x") })
		if r := boat.MustSync(); r.Conflicts != 1 || !slices.Equal(r.ConflictIDs, []string{id}) {
			t.Errorf("%s: the sync reports %+v", id, r)
		}
	}
}

func TestASyncNamesAConflictThatIsMadeBeforeItEnds(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, boat := desk{f.Stations[0].Peer, t}, f.Join("boat")
	base := boat.MustSync().Root
	boat.Core().Boat.InstalmentBytes = 1 // so that the commits settle one after another
	boat.MustCommit(PutA(`"x":1`))
	Check(t, boat.Core().DB.Commits.Seal())
	boat.MustCommit(Photo(1, 200<<10))
	var once sync.Once
	r := Must(boat.Sync(WithProgress(Patient, func(Progress) {
		if sightOf(shore.Peer).docs["a"] != nil {
			once.Do(func() { shore.on(base, PutA(`"x":2`)); f.Stations[0].MustSync() })
		}
	}), SyncOptions{}))
	if sightOf(boat.Peer).inConflict("a", "x") && r.Conflicts != 1 {
		t.Errorf("its root has a conflict, and the sync counts %d", r.Conflicts)
	}
}

// inConflictAshore returns a boat whose pending commit will meet a conflict in record a.
func inConflictAshore(t *testing.T) (station, boat *TestPeer) {
	f := NewFleet(t, 1, 4)
	station, boat = f.Stations[0], f.Join("boat")
	station.MustCommit(PutA(`"x":1`))
	station.MustSync()
	boat.MustCommit(PutA(`"x":2`))
	return station, boat
}

func TestASyncNamesOnceWhatAnAutomaticOneHasSettled(t *testing.T) {
	t.Parallel()
	_, boat := inConflictAshore(t)
	Must(boat.Core().RunSync(Patient, peer.SyncOptions{}, true))
	Stop(boat)
	boat.OpenAtRest()
	for _, want := range [][]string{{"a"}, nil} {
		if r := boat.MustSync(); r.Conflicts != int64(len(want)) || !slices.Equal(r.ConflictIDs, want) {
			t.Errorf("the sync reports %+v, and should name %q", r, want)
		}
	}
}

func TestASyncThatCannotReadItsConflictsCountsNull(t *testing.T) {
	t.Parallel()
	station, boat := inConflictAshore(t)
	for _, name := range []string{"deliver", "parcel", "walk"} {
		station.Core().Node.Handle(link.Method{Name: name, Least: member.Reader}, func(context.Context, *link.Stream) error {
			return errors.New("no")
		})
	}
	r := Must(boat.Sync(AWhile, SyncOptions{}))
	if text := string(Must(json.Marshal(r))); !r.Settled || r.ConflictsError == "" || !strings.Contains(text, `"conflicts":null`) {
		t.Errorf("the sync reports %s", text)
	}
	Stop(station)
	Start(station)
	if text := string(Must(json.Marshal(boat.MustSync()))); !strings.Contains(text, `"conflicts":1,"conflict_ids":["a"]`) {
		t.Errorf("the next sync reports %s", text)
	}
}

func TestASyncAfterAFailedCountHasTheConflictsOfTheMeantime(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station, boat := f.Stations[0], f.Join("boat")
	base := boat.MustSync().Root
	station.MustCommit(PutA(`"x":1`))
	station.MustSync()
	boat.MustCommit(PutA(`"x":2`), `{"op":"put","doc":{"occurrenceID":"b","x":2}}`)
	for _, name := range []string{"deliver", "parcel", "walk"} {
		station.Core().Node.Handle(link.Method{Name: name, Least: member.Reader}, func(context.Context, *link.Stream) error {
			return errors.New("no")
		})
	}
	if r := Must(boat.Sync(AWhile, SyncOptions{})); r.ConflictsError == "" {
		t.Fatalf("the first sync reports %+v", r)
	}
	Stop(station)
	Start(station)
	desk{station.Peer, t}.on(base, `{"op":"put","doc":{"occurrenceID":"b","x":1}}`)
	station.MustSync()
	if r := boat.MustSync(); r.Conflicts != 2 {
		t.Errorf("the next sync reports %+v", r)
	}
}

//test:large
func TestARepeatedSyncCountsNoConflictInACrowdedRecordOfEqualValues(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	base := f.Stations[0].MustCommit(PutA(`"x":1`))
	f.Stations[0].MustSync()
	desk{f.Stations[0].Peer, t}.crowd(base, `"x":1,`)
	f.Stations[0].MustSync()
	boat.MustSync()
	f.CutOff(true)
	Must(boat.Import(Hasty, strings.NewReader(DocA(`"x":1,"pad":"`+strings.Repeat("x", 900_000)+`"`)), ImportOptions{}))
	f.CutOff(false)
	Must(boat.Sync(Patient, SyncOptions{NoWait: true}))
	if r := boat.MustSync(); r.Edits != 1 || r.Conflicts != 0 {
		t.Errorf("the sync reports %+v", r)
	}
}

// carriedAshore gives p a pending commit that will meet a conflict in record a, and has another boat carry it.
// Once settle has returned, that boat has brought it ashore, and p's head has left it behind without a call.
func carriedAshore(f *Fleet, p *TestPeer) (carrier *TestPeer, settle func()) {
	carrier, rival := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	rival.MustCommit(PutA(`"x":1`))
	p.MustCommit(PutA(`"x":2`))
	p.SyncWith(carrier.Addr())
	rival.MustSync()
	return carrier, func() {
		call := Must(carrier.Core().Boat.Sync(Patient, member.ID{}, false))
		Check(f.T, p.Core().DB.Keeper.Advance(Patient, call.Root)) // as a station's head does by itself
	}
}

// namesAOnce checks that a sync of p has named record a, and that the next names nothing.
func namesAOnce(t *testing.T, p *TestPeer, r SyncResult) {
	t.Helper()
	if text := string(Must(json.Marshal(r))); !r.Settled || !strings.Contains(text, `"conflicts":1,"conflict_ids":["a"]`) {
		t.Errorf("the sync reports %s", text)
	}
	if text := string(Must(json.Marshal(p.MustSync()))); !strings.Contains(text, `"conflicts":0`) {
		t.Errorf("the next sync reports %s", text)
	}
}

func TestASyncNamesItsConflictsIfItsCommitsSettleThoughItDoesNotWait(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	station := f.Stations[1]
	rival := f.Join("boat")
	rival.MustCommit(PutA(`"x":1`))
	station.MustCommit(PutA(`"x":2`))
	rival.MustSync()
	var once sync.Once
	settle := func() { Must(station.Core().Boat.Sync(Patient, station.Core().Self.ID(), false)) }
	meanwhile := WithProgress(Patient, func(Progress) { once.Do(settle) })
	namesAOnce(t, station, Must(station.Sync(meanwhile, SyncOptions{NoWait: true})))
}

func TestASyncNamesTheConflictsOfCommitsThatTheHeadHasLeftBehind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ swap, automaticFirst bool }{
		"call":                    {},
		"swap":                    {swap: true},
		"after_an_automatic_sync": {automaticFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			p, with := f.Join("boat"), ""
			carrier, settle := carriedAshore(f, p)
			if settle(); c.swap {
				with = carrier.Addr()
				if r := p.SyncWith(with); r.ConflictsError == "" {
					t.Errorf("without the conflicts aboard, the swap reports %+v", r)
				}
				sightOf(p.Peer) // which brings them
			}
			if c.automaticFirst {
				Must(p.Core().RunSync(Patient, peer.SyncOptions{}, true))
			}
			namesAOnce(t, p, p.SyncWith(with))
		})
	}
}

func TestASyncWhoseRootIsNotSettledCountsNull(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	carrier, _ := carriedAshore(f, boat)
	for _, o := range []SyncOptions{{Peer: carrier.Addr()}, {NoWait: true}} {
		r := Must(boat.Sync(Patient, o))
		if text := string(Must(json.Marshal(r))); r.Settled || !strings.Contains(text, `"conflicts":null`) {
			t.Errorf("with %+v, the sync reports %s", o, text)
		}
	}
	namesAOnce(t, boat, boat.MustSync())
}

func TestASyncNamesTheConflictsThatAnOnlyStationsImportHasSettled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, rival := f.Stations[0], f.Join("boat")
	rival.MustCommit(PutA(`"x":1`))
	station.MustCommit(PutA(`"x":2`))
	rival.MustSync()
	Must(station.Import(Patient, strings.NewReader(`{"occurrenceID":"b"}`), ImportOptions{}))
	namesAOnce(t, station, station.MustSync())
}

// The stations have listed no conflict for the first sync, which is cut short after its count.
func TestASyncThatEndsEarlyLeavesAllItsRecordsToTheNext(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(10)
	boat, other := f.Join("boat"), f.Join("boat")
	for count, p := range []*TestPeer{boat, other} {
		p.MustSync()
		p.MustCommit(Patch(1, fmt.Sprint(`"count":`, count)))
	}
	ctx, cancel := context.WithCancel(Patient)
	defer cancel()
	_, _ = boat.Sync(WithProgress(ctx, func(p Progress) {
		if p.Stage == "fetching the query's data" {
			cancel()
		}
	}), SyncOptions{Filter: &West})
	if ctx.Err() == nil {
		t.Fatal("the sync was not cut short")
	}
	other.MustSync()
	if r := boat.MustSync(); !slices.Equal(r.ConflictIDs, []string{IDOf(1)}) {
		t.Errorf("the next sync names %q", r.ConflictIDs)
	}
}

// The boat makes all of a sync but its report.
func TestASyncThatIsKilledLeavesAllItsRecordsToTheNext(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(10)
	boat, other := f.Join("boat"), f.Join("boat")
	for count, p := range []*TestPeer{boat, other} {
		p.MustSync()
		p.MustCommit(Patch(1, fmt.Sprint(`"count":`, count)))
	}
	caller := boat.Core().Boat
	caller.Reports = true
	report := Must(caller.Sync(Patient, member.ID{}, false))
	if count, _, err := caller.Conflicts(Patient, &report, report.Root.Hash); count != 0 || err != nil || !report.Listed {
		t.Fatalf("the first sync counts %d, from a list: %v, %v", count, report.Listed, err)
	}
	boat.Restart()
	other.MustSync()
	for _, want := range [][]string{{IDOf(1)}, nil} {
		if r := boat.MustSync(); !slices.Equal(r.ConflictIDs, want) {
			t.Errorf("a later sync names %q, and not %q", r.ConflictIDs, want)
		}
	}
}
