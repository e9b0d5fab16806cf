package ask_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
)

// fed returns the ids that a feed lists. One that is to be deleted has a minus.
func fed(p *TestPeer, since string, f Filter) string {
	var lines strings.Builder
	Must(p.Changes(Patient, ChangesQuery{Since: since, Filter: f}, &lines))
	var ids []string
	for line := range strings.Lines(lines.String()) {
		if id := gjson.Get(line, "id").Str; gjson.Get(line, "after").IsObject() {
			ids = append(ids, id)
		} else {
			ids = append(ids, "-"+id)
		}
	}
	return strings.Join(ids, " ")
}

func patchOf(id, set string) string { return `{"op":"patch","id":"` + id + `","set":{` + set + `}}` }

func TestFeed_listsWhatWasUndone(t *testing.T) {
	t.Parallel()
	const ling = `"scientificName":"Molva molva"`
	f := NewFleet(t, 1, 4)
	boat, reader := f.Join("boat"), f.Join("reader")
	boat.MustCommit(putOf("deleted", bareCod), putOf("patched", bareCod), putOf("renamed", ling), putOf("other", ling),
		putOf("mixed", ling), putOf("same", bareCod), putOf("untouched", bareCod))
	since := boat.MustSync().Root
	slip := boat.MustCommit(`{"op":"delete","id":"deleted"}`, patchOf("patched", `"n":9`), patchOf("renamed", bareCod),
		patchOf("other", `"n":9`), putOf("new", bareCod), putOf("new-other", ling), putOf("same-once", ling))
	boat.MustCommit(putOf("same", bareCod))
	for _, set := range []string{bareCod, `"n":9`, ling + `,"n":null`} {
		boat.MustCommit(patchOf("mixed", set))
	}
	boat.MustSync()
	Must(boat.Revert(Patient, RevertOptions{Root: slip}))
	boat.MustSync()
	for want, filter := range map[string]Filter{
		"deleted mixed -new -new-other other patched renamed -same-once": {},
		"deleted mixed -new patched renamed":                             ofTaxon("Gadus"),
		"mixed patched":                                                  {Species: []string{"Gadus morhua"}, Where: []string{"n=9"}},
	} {
		if got := fed(reader, since, filter); got != want {
			t.Errorf("the feed of %+v lists %q, want %q", filter, got, want)
		}
	}
	if got := fed(reader, "", ofTaxon("Gadus")); got != "deleted patched same untouched" {
		t.Errorf("an empty copy is given %q", got)
	}
}

func TestFeed_listsWhatAPatchHadBroughtBack(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, boat := f.Stations[0], f.Join("boat")
	boat.MustCommit(putOf("a", bareCod))
	boat.MustSync()
	boat.MustCommit(patchOf("a", `"n":2`))
	station.MustCommit(`{"op":"delete","id":"a"}`)
	since := station.MustSync().Root
	boat.MustSync()
	boat.MustCommit(putOf("a", `"scientificName":"Pollachius virens"`))
	boat.MustSync()
	if got := fed(f.Join("reader"), since, Filter{Species: []string{"Gadus morhua"}}); got != "a" {
		t.Errorf("the feed lists %q", got)
	}
}

func TestFeed_saysThatARecordHasLeftItsFilter(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 4).Stations[0]
	classify := func(genus string) string {
		Must(station.ImportTaxa(Patient, taxaOf(gadiformes("5|2||Gadus", "7|2||Phycis", genus)...), TaxaOptions{}))
		return station.MustSync().Root
	}
	station.MustCommit(seen("ling", "Molva molva", 1), seen("renamed", "Gadus morhua", 1), seen("undone", "Phycis blennoides", 1))
	since := classify("6|2||Molva")
	slip := station.MustCommit(patchOf("undone", `"n":9`))
	station.MustCommit(patchOf("renamed", `"scientificName":"Molva molva"`))
	Must(station.Revert(Patient, RevertOptions{Root: slip}))
	classify("6|3||Molva")
	var lines strings.Builder
	Must(station.Changes(Patient, ChangesQuery{Since: since, Filter: ofTaxon("Gadidae")}, &lines))
	if got := gjson.Get(lines.String(), "..#.[id,matches]").Raw; got != `[["ling",false],["renamed",false],["undone"]]` {
		t.Errorf("the feed has %s", got)
	}
}

func TestFeed_listsWhatAClassificationMoves(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, reader := f.Stations[0], f.Join("reader")
	classify := func(genera ...string) string {
		Must(station.ImportTaxa(Patient, taxaOf(gadiformes(append(genera, "5|2||Gadus")...)...), TaxaOptions{}))
		return station.MustSync().Root
	}
	station.MustCommit(seen("cod", "Gadus morhua", 1), seen("ling", "Molva molva", 1), seen("forkbeard", "Phycis blennoides", 1))
	first := classify("6|3||Molva", "7|2||Phycis")
	classify("6|2||Molva", "7|4||Phycis")
	if got := fed(reader, first, ofTaxon("Gadidae")); got != "forkbeard ling" {
		t.Errorf("the feed lists %q", got)
	}
	classify("6|3||Molva", "7|2||Phycis")
	if _, err := reader.Changes(Patient, ChangesQuery{Since: first, Filter: ofTaxon("Gadidae")}, io.Discard); !errors.Is(err, ErrBadInput) {
		t.Errorf("over two classifications, the feed ends with %v", err)
	}
	if got := fed(reader, first, Filter{}); got != "" {
		t.Errorf("with no filter, the feed lists %q", got)
	}
}

func TestFeed_doesNotGoOnToARootThatLacksItsOwn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	own := boat.MustCommit(putOf("own", bareCod))
	f.Stations[0].MustCommit(putOf("other", bareCod))
	f.Stations[0].MustSync()
	var lines strings.Builder
	if _, err := boat.Changes(AWhile, ChangesQuery{Since: own}, &lines); !errors.Is(err, ErrUnreachable) || lines.Len() > 0 {
		t.Errorf("the feed lists %q, and ends with %v", lines.String(), err)
	}
	boat.MustSync()
	if got := fed(boat, own, Filter{}); got != "other" {
		t.Errorf("after a sync, the feed lists %q", got)
	}
}

func TestFeed_onAStationThatIsBehind(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(10)
	f.AwaitAllCopies()
	last := f.Stations[2]
	since := last.MustSync().Root
	Stop(last)
	f.Stations[0].MustCommit(putOf("late", bareCod))
	f.Stations[0].MustSync()
	last.OpenAtRest()
	if got := fed(last, since, Filter{}); got != "late" {
		t.Errorf("while it isn't serving, the feed lists %q", got)
	}
	Check(t, last.Close())
	Stop(f.Stations[:2]...)
	Start(last)
	Eventually(t, "the station knew that it was cut off", last.Core().WorkingStation().IsStale)
	if _, err := last.Changes(AWhile, ChangesQuery{Since: since}, io.Discard); !errors.Is(err, ErrUnreachable) {
		t.Errorf("while it is cut off, the feed ends with %v", err)
	}
}
