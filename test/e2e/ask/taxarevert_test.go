package ask_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

func TestTaxaAreRevertedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 12)
	station, table := f.Stations[0], slices.Clone(animals)
	for i := range 60_000 { // more than a kept area brings along
		table = append(table, fmt.Sprintf("%d|1||A%c%c%c%c", 100+i, 'a'+i/26/26/26, 'a'+i/26/26%26, 'a'+i/26%26, 'a'+i%26))
	}
	station.MustCommit(seen("mussel", "Mytilus edulis", 1))
	Must(station.ImportTaxa(Patient, taxaOf(table...), TaxaOptions{}))
	station.MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	second := Must(boat.ImportTaxa(Patient, taxaOf(append(table, "99|1||Zeus")...), TaxaOptions{}))
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{Species: []string{"Mytilus edulis"}}))
	if r, err := boat.Revert(core.Offline(Patient), RevertOptions{Root: second.Root}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("at sea the revert undoes %d entries, and leaves %d: %v", r.Edits, r.OutOfReach, err)
	}
	boat.MustSync()
	finds(t, boat, inTaxon("Mollusca", ""), "mussel")
}
