package ask_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/merge/credit"
	. "tidewater/test/harness"
)

// withDatasets returns a fleet whose records each have a commit and a writer of their own. Every other one has a credit.
func withDatasets(t *testing.T, records int) *Fleet {
	f := NewFleet(t, 3, 5)
	s := f.Stations[0]
	base := s.MustSync().Root
	for i := range records {
		o := CommitOptions{Parent: base}
		if i%2 == 0 {
			o.Message = credit.Credit{Title: fmt.Sprint("Survey ", i)}.Message("")
		}
		Must(s.Commit(Patient, strings.NewReader(Put(i)), o))
	}
	s.MustSync()
	f.AwaitCopies()
	return f
}

func TestTheCreditsOfManyCommitsTakeFewRequests(t *testing.T) {
	t.Parallel()
	const records = 80
	f := withDatasets(t, records)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Query(Patient, Query{}, io.Discard))
	requests := func() (n int64) {
		for _, s := range f.Stations {
			n += s.Served("walk") + s.Served("runs")
		}
		return n
	}
	before, chunks := requests(), boat.Core().Store.Stats().ChunksWritten
	if got := Must(boat.Query(Patient, Query{Credits: true}, io.Discard)).Credits; len(got.Datasets) != records/2 || got.Incomplete {
		t.Errorf("the credits are %+v", got)
	}
	if n := requests() - before; n > 12 {
		t.Errorf("they took %d requests", n)
	}
	if n := boat.Core().Store.Stats().ChunksWritten - chunks; n >= records {
		t.Errorf("%d chunks were fetched for %d credits", n, records/2)
	}
}

// The boat has the records from a query, and no connection. Only an answer can do without its credits.
func TestAKeepWaitsForItsCreditsAsForItsRecords(t *testing.T) {
	t.Parallel()
	f := withDatasets(t, 2)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Query(Patient, Query{}, io.Discard))
	f.CutOff(true)
	Eventually(t, "the boat is at sea", func() bool { return !boat.Core().Online() })
	defer time.AfterFunc(4*time.Second, func() { f.CutOff(false) }).Stop()
	if kept, err := boat.Keep(Patient, Filter{}); err != nil || kept.Records != 2 {
		t.Errorf("it kept %d records: %v", kept.Records, err)
	}
}
