package ask_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	. "tidewater/test/harness"
)

// After one count by a field, the next reads no record, in another process too, unless the file of summaries is damaged.
func TestCountsGoByRememberedValues(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, path := f.Stations[0], filepath.Join(t.TempDir(), "summaries")
	station.MustCommit(Puts(0, 300)...)
	station.MustCommit(Patch(1, `"individualCount":7`), Patch(2, `"individualCount":"9"`), Patch(3, `"individualCount":9`), Remove(3))
	station.MustSync()
	whole, empty := station.Core().DB.Reader(), fetch.Reader{Store: NewFleet(t, 1, 4).Stations[0].Core().Store}
	top := Must(station.Core().DB.Base(Patient, station.Core().DB.Head())).Top
	count := func(from fetch.Reader, where string) (int64, error) {
		q := sift.Question{Top: top, Tally: &tally.Spec{}, Select: index.Selection{Range: index.Documents, Filter: index.Filter{Where: []string{where}}}}
		sifter := sift.New(nil)
		sifter.Remember(path)
		defer sifter.Save()
		a, err := sifter.Answer(Patient, from, q, Must(q.Segments(Patient, whole)), func() {})
		return a.Sums.Records, err
	}
	for _, c := range []struct {
		from  fetch.Reader
		where string
		want  int64
	}{{whole, "individualCount>=7", 2}, {empty, "individualCount>8", 1}, {empty, "individualCount=7", 1}} {
		if got, err := count(c.from, c.where); got != c.want || err != nil {
			t.Errorf("%s: got %d, %v; want %d", c.where, got, err, c.want)
		}
	}
	saved := Must(os.ReadFile(path))
	saved[len(saved)/2]++
	Check(t, os.WriteFile(path, saved, 0o600))
	if got, err := count(empty, "individualCount>8"); err == nil {
		t.Errorf("a damaged file gave the count %d", got)
	}
}
