package attack

import (
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/history"
	"tidewater/internal/knownbug"
)

// forgedRoot has a boat name a sound root whose log has the records a and b, and whose tree has only a.
func forgedRoot(t *testing.T) (f *fleet, root string) {
	f = newFleet(t, 1)
	station, r := f.stations[0], f.rogue("boat").attend()
	station.put("a")
	station.sync(station)
	older := must(r.call(station, r.empty)).Root
	station.put("b")
	station.sync(station)
	forged := r.keep(history.NewRoot(segmentBits, older.Top, must(r.call(station, r.empty)).Root.Log))
	r.claim(history.Named{Hash: forged.Bases[0], Version: forged})
	return f, forged.Bases[0].String()
}

func TestAnyVerifyNoticesARootThatABoatMadeUp(t *testing.T) {
	f, root := forgedRoot(t)
	station, reader := f.stations[0], f.join("reader")
	for _, p := range []*peer{reader, station} {
		for _, o := range []tidewater.VerifyOptions{{}, {Ashore: true}, {Commits: true}} {
			if r, err := p.Verify(patient, root, o); err != nil || r.OK || !strings.Contains(r.Problems[0], "made up") {
				t.Errorf("with %+v, verify gives %+v, %v", o, r, err)
			}
		}
	}
	boat := f.join("boat").serve()
	boat.sync(station)
	merged := must(boat.Merge(patient, []string{boat.put("c")}))
	if r, err := reader.Verify(patient, merged, tidewater.VerifyOptions{}); err != nil || !r.OK || r.Commits != 1 {
		t.Errorf("of a root that a boat has truly merged, verify gives %+v, %v", r, err)
	}
}

func TestMergingAMadeUpRootGivesThatOfItsCommits(t *testing.T) {
	f, root := forgedRoot(t)
	station, boat := f.stations[0], f.join("boat").serve()
	head := boat.sync(station).Root
	for _, p := range []*peer{boat, station} {
		if merged, err := p.Merge(patient, []string{root}); merged != head {
			t.Errorf("it merges to %s, %v; its commits settle to %s", merged, err, head)
		}
		if r, err := p.Verify(patient, root, tidewater.VerifyOptions{}); err != nil || r.OK {
			t.Errorf("once it has been merged, verify gives %+v, %v", r, err)
		}
	}
	merged := must(boat.Merge(patient, []string{root, boat.put("c")}))
	boat.holds(merged, "a", "b", "c")
	if again, err := station.Merge(patient, []string{merged}); again != merged {
		t.Errorf("a boat's true merge %s merges to %s, %v", merged, again, err)
	}
}

func TestKnownBugAQueryByItsHashReadsAMadeUpRoot(t *testing.T) {
	knownbug.Expect(t, `its commits have a and b, and the answer is \[a\]`, func(t *testing.T) {
		f, root := forgedRoot(t)
		if ids, err := f.stations[0].ids(patient, root); err == nil && len(ids) != 2 {
			t.Errorf("its commits have a and b, and the answer is %v", ids)
		}
	})
}
