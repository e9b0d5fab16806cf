package tidewater

import (
	"slices"
	"testing"

	"tidewater/internal/link"
)

func (p *testPeer) usage(method string) link.Usage {
	all := p.node.Usage()
	return all[slices.IndexFunc(all, func(u link.Usage) bool { return u.Method == method })]
}

func TestRootsSpreadByFeedsAlsoOnceAFeederIsLost(t *testing.T) {
	f := newFleet(t, 7, 4)
	f.load(300)
	boat, next := f.join("boat"), 300
	// A station that had to fetch a root would ask the sequencer. A busy machine may make one do so now and then.
	spreads := func(up []*testPeer) func() bool {
		return func() bool {
			sequencer := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.self.ID() == up[0].station.Sequencer() })]
			before := sequencer.usage("walk").Calls + sequencer.usage("walk.bulk").Calls
			boat.commit(put(next))
			next++
			root := boat.syncWith(sequencer.addr()).Root
			for _, s := range up {
				eventually(t, "a station learned of the root", func() bool { return must(s.Status(patient)).Base == root })
			}
			return sequencer.usage("walk").Calls+sequencer.usage("walk.bulk").Calls == before
		}
	}
	eventually(t, "a root reached all stations unasked", spreads(f.stations))

	feeder := slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.usage("feed").Running == 2 })
	if feeder < 0 {
		t.Fatal("no witness feeds the two stations that are none")
	}
	check(t, f.stations[feeder].Close())
	eventually(t, "a root reached all the others unasked", spreads(slices.Delete(slices.Clone(f.stations), feeder, feeder+1)))
}
