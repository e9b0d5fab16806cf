package ask_test

import (
	"io"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/net/inquiry"
	. "tidewater/test/harness"
)

func TestALyingStation_whoseFellowsAreDown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	newSurvey(5).load(f, 500)
	f.AwaitAllCopies()
	boat := callsOnly(f, f.Stations[0])
	for _, q := range []Query{{Count: true}, {Filter: Filter{Where: []string{"sex=f"}}}} {
		want := len(Must(f.Stations[0].Ask(Patient, Query{Filter: q.Filter, Scan: true})))
		lie(f.Stations[0], new(atomic.Int64), func(*inquiry.Statement) {})
		Stop(f.Stations[1:]...)
		dropCache(boat)
		if res, err := boat.Query(Patient, q, io.Discard); err != nil || res.Records != int64(want) {
			t.Errorf("%+v has %d of %d records, %v", q, res.Records, want, err)
		}
	}
}
