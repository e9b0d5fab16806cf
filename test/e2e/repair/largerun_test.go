package repair_test

import (
	"reflect"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	. "tidewater/test/harness"
)

func TestALateCustodianShelvesALargeRunOnTwoStationsWord(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 10)
	boat, taker, late := f.Join("boat"), f.Stations[0], f.Stations[2]
	Must(boat.Import(Patient, Sightings(0, exchange.LargeUpload), tidewater.ImportOptions{}))
	late.Reopen(late.Options(), func() { boat.SyncWith(taker.Addr()) })
	f.AwaitAllCopies()
	shelf := func(p *TestPeer) (runs []history.Info) {
		Check(t, history.RunIndex{Store: p.Core().Store}.EachInParts(func(r history.Info) error {
			if runs = append(runs, r); !p.Core().DB.HoldsShelved(Patient, r) {
				t.Errorf("run %s is not whole", r.Hash.Short())
			}
			return nil
		}))
		return runs
	}
	if got, want := shelf(late), shelf(taker); len(want) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("it has shelved %+v, and the taker %+v", got, want)
	}
	if taker.Served("vouch-runs") == 0 {
		t.Error("it asked nobody to vouch, so it has read the edits")
	}
}
