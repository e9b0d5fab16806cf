package sync_test

import (
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestNoWaitChecksAnOldImport(t *testing.T) {
	t.Parallel()
	conflictsWithAnOldImport(t, func(boat, _ *TestPeer) { Must(boat.Sync(Patient, SyncOptions{NoWait: true})) })
}

// A bare call that doesn't wait stands for a sync whose link breaks after the hand-over.
func TestKnownBugAnOldImportThatIsOnlyHandedOverHasNoConflict(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the conflicts are {"id":"a","field":"n",.*\n`, func(t *testing.T) {
		conflictsWithAnOldImport(t, func(boat, station *TestPeer) {
			before := station.MustSync().Root
			caller := boat.Core().Boat
			caller.NoWait = true
			Must(caller.Sync(Patient, Must(boat.Core().Partner(Patient, link.Target{})).ID, false))
			Eventually(t, "the import settled", func() bool { return station.MustSync().Root != before })
		})
	})
}

func conflictsWithAnOldImport(t *testing.T, handOver func(boat, station *TestPeer)) {
	f := NewFleet(t, 1, 3)
	station, boat := f.Stations[0], f.Join("boat")
	write := func(p *TestPeer, op record.Op, fields string, replaces ...record.Writer) record.Writer {
		e := Must(new(record.Parser).Doc([]byte(DocA(fields))))
		e.Op = op
		return importertest.OldCommit(t, p.Core().DB, head.NewWriter, e.Replacing(replaces...)).Dot.Writer
	}
	first := write(boat, record.Import, `"n":1,"sex":"male"`)
	boat.MustSync()
	write(station, record.Put, `"n":1`)
	station.MustSync()
	write(boat, record.Import, `"n":2,"sex":"male"`, first)
	handOver(boat, station)
	var conflicts strings.Builder
	if Check(t, station.Conflicts(Patient, station.MustSync().Root, &conflicts)); !strings.Contains(conflicts.String(), `"field":"sex"`) {
		t.Errorf("the conflicts are %s", &conflicts)
	}
}
