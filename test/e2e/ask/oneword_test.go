package ask_test

import (
	"io"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/net/inquiry"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugACountRestsOnTheOnlyCustodiansWord(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it counts 0 of", func(t *testing.T) {
		const records = 500
		f := NewFleet(t, 1, 6)
		f.Load(records)
		boat := callsOnly(f, f.Stations[0])
		lie(f.Stations[0], new(atomic.Int64), func(*inquiry.Statement) {})
		if res, err := boat.Query(Patient, Query{Count: true}, io.Discard); err == nil && res.Records != records {
			t.Errorf("it counts %d of %d records", res.Records, records)
		}
	})
}
