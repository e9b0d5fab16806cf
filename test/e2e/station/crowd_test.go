package station_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func served(stations []*TestPeer, method string) (requests int64) {
	for _, s := range stations {
		requests += s.Served(method)
	}
	return requests
}

func TestCrowd_aRestartMakesOneConnectionToEachStation(t *testing.T) {
	t.Parallel()
	const stations, pairs = member.SmallFleet + 2, (member.SmallFleet + 2) * (member.SmallFleet + 1)
	f := NewFleet(t, stations, 5)
	Stop(f.Stations...)
	Start(f.Stations...)
	for _, from := range f.Stations {
		for _, to := range f.Stations {
			Eventually(t, "every station was ready for a large epoch", func() bool {
				return from == to || from.Core().Node.ReadyForBulk(to.Core().Self.ID())
			})
		}
	}
	f.AwaitAllCopies()
	others := f.Stations[member.MaxWitnesses:]
	if small, bulk := served(others, "warm"), served(others, "warm.bulk"); small > 0 || bulk > pairs {
		t.Errorf("stations that are no witnesses had %d and %d calls that warm their connections", small, bulk)
	}
}

func TestCrowd_aRestartDoesNotFetchTheClaimsAndTokensAgain(t *testing.T) {
	t.Parallel()
	const boats = 200
	f := NewFleet(t, 3, 5)
	f.Load(10)
	restart := func() int64 {
		f.AwaitAllCopies()
		last := f.Stations[2]

		Reboot(last)
		Start(last)
		f.AwaitAllCopies()
		_, bytes := last.Core().Node.Traffic()
		return bytes
	}
	few := restart()
	for i := range boats {
		boat := f.Join("boat")
		Must(boat.Tag(Patient, fmt.Sprint("tag", i), ""))
		Check(t, boat.Close())
	}
	// Each of two stations would send some 500 bytes for each boat, twice.
	if many := restart(); many > few+boats*250 {
		t.Errorf("a station that restarts receives %d bytes with no boats, and %d with %d", few, many, boats)
	}
}

func TestCrowd_aStationMovesItsOwnHeadForCommandsAndNotForEveryRoot(t *testing.T) {
	t.Parallel()
	const calls = 20
	f := NewFleet(t, member.SmallFleet+1, 5)
	boat, far := f.Join("boat"), f.Stations[member.SmallFleet]
	call := func(n int) {
		boat.MustCommit(Put(n))
		root := boat.SyncWith(f.Stations[1].Addr()).Root
		Eventually(t, "the station heard of the root", func() bool { return far.Core().WorkingStation().Head().Hash.String() == root })
	}
	heads, began := map[chunk.Hash]bool{}, time.Now()
	for n := range calls {
		call(n)
		heads[far.Core().DB.Head().Bases[0]] = true
	}
	if most := 3 + int(time.Since(began)/(5*time.Second)); len(heads) > most { // one for each rest, however slow the machine is
		t.Errorf("its own head was at %d of %d roots, and not at most %d", len(heads), calls, most)
	}
	for n := calls; n < calls+5; n++ {
		if call(n); !far.Has(IDOf(n)) {
			t.Errorf("a command does not find record %d, whose root its station has", n)
		}
	}
	if call(calls + 5); Must(far.Status(Patient)).Base != far.Core().WorkingStation().Head().Hash.String() {
		t.Error("status shows an older root than its station has")
	}
	call(calls + 6)
	Stop(far)
	if far.OpenAtRest(); !far.Has(IDOf(calls + 6)) {
		t.Error("the folder at rest lacks the last root that its station had")
	}
}

func TestCrowd_catchesUpAfterALossOfPowerEverywhere(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+2, 5)
	boat := f.Join("boat")
	boat.MustCommit(Put(1))
	root := boat.MustSync().Root
	f.AwaitAllCopies()
	Reboot(f.Stations...)
	late, witness := f.Stations[len(f.Stations)-1], f.Stations[0]
	var starting sync.WaitGroup
	for _, s := range f.Stations[:len(f.Stations)-1] {
		starting.Go(func() { Start(s) })
	}
	starting.Wait()
	Eventually(t, "the stations had asked many times", func() bool { return witness.Served("recall") > 500 })
	Start(late)
	f.AwaitAllCopies()
	if r := boat.MustSync(); r.Root != root || !r.Fresh {
		t.Errorf("a sync reports %+v, and the root was %s", r, root)
	}
}

// Each record has a new id after all the old ones, a later time, and the same species and place. So each range has one gap for them all.
func TestCrowd_newKeysInOneGapDoNotSendEveryBuilderToOneGroup(t *testing.T) {
	t.Parallel()
	const stations, records = member.SmallFleet + 2, 6000
	f := NewFleet(t, stations, 5)
	f.Load(1000)
	f.AwaitAllCopies()
	boat, edits := f.Join("boat"), make([]string, records)
	for n := range edits {
		edits[n] = fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"~%05d","scientificName":"Species 3","decimalLongitude":3.25,"decimalLatitude":3.25,"eventDate":"2026-06-01","tag":"%x"}}`,
			n, Noise(n, 200))
	}
	boat.MustCommit(edits...)
	walks := func(s *TestPeer) int64 { return s.Served("walk") + s.Served("walk.bulk") }
	before := map[*TestPeer]int64{}
	for _, s := range f.Stations {
		before[s] = walks(s)
	}
	root := boat.SyncWith(f.Stations[stations-1].Addr()).Root
	var most, all int64
	for _, s := range f.Stations {
		most, all = max(most, walks(s)-before[s]), all+walks(s)-before[s]
	}
	// In each range, each side's lead looks at the old segment, and the first and the last piece need it.
	if t.Logf("%d walks, of which %d at one station", all, most); all > 2*4*3+stations/2 || most > stations/2 {
		t.Error("that is too many")
	}
	if v := Must(f.Stations[1].Verify(Patient, root, tidewater.VerifyOptions{})); !v.OK || len(f.Stations[1].All(root)) != 1000+records {
		t.Errorf("the root is wrong: %q", v.Problems)
	}
}
