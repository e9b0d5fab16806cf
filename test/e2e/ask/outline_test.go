package ask_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	. "tidewater"
	"tidewater/internal/db/importer"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
)

func TestAnOutlineIsFetchedOnlyForAnArchive(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 8)
	author, earlier, all := f.Join("boat"), f.Join("boat"), Filter{IDFrom: "a"}
	Must(earlier.Keep(Patient, all))
	outline := make([]byte, history.MaxOutline)
	Must(rand.NewChaCha8([32]byte{}).Read(outline))
	for _, id := range []string{"a", "b"} { // two runs with the same block, as an import in parts has
		lines := fmt.Appendf(nil, "{\"occurrenceID\":%q}\n%s%q}", id, importer.OutlinePrefix, base64.StdEncoding.EncodeToString(outline))
		Must(author.Import(Patient, bytes.NewReader(lines), ImportOptions{}))
	}
	author.MustSync()
	f.AwaitAllCopies()
	later := f.Join("boat")
	for _, boat := range []*TestPeer{earlier, later} {
		if n := boat.Received(func() {
			boat.MustSync()
			Must(boat.Log(Patient, "", 20))
			Must(boat.History(Patient, "a", ""))
			Must(boat.Query(Patient, Query{Credits: true}, io.Discard))
		}); n > 30_000 {
			t.Errorf("a sync, a log, a history and a query fetched %d bytes", n)
		}
	}
	Must(later.Keep(Patient, all))
	dropCache(later)
	f.CutOff(true)
	for boat, has := range map[*TestPeer]bool{earlier: false, later: true} {
		c := Must(boat.Query(Hasty, Query{Filter: all, Credits: true, Outlines: true}, io.Discard)).Credits
		if c.Incomplete || c.LacksOutlines == has || len(c.Outlines) != 1 || bytes.Equal(c.Outlines[0], outline) != has {
			t.Errorf("at sea there are %d outlines, and whether one is lacking is %v", len(c.Outlines), c.LacksOutlines)
		}
	}
}
