package tidewater

import (
	"sync"
	"testing"
)

func TestCallsWithNothingToHandInShareVotesAndStayFresh(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 6)
	writer, station := f.join("boat"), f.stations[2]
	var boats []*testPeer
	for range 8 {
		boats = append(boats, f.join("reader"))
		boats[len(boats)-1].syncWith(station.addr())
	}
	// Every vote goes to every witness.
	votes := func() (n int64) {
		for _, s := range f.stations {
			for _, u := range s.node.Usage() {
				if u.Method == "vote" {
					n = max(n, u.Calls)
				}
			}
		}
		return n
	}
	// Each boat calls again at once, so that most calls begin while another's vote is under way.
	const rounds = 4
	before := votes()
	var wg sync.WaitGroup
	for i, boat := range boats {
		wg.Go(func() {
			for n := i * rounds; n < (i+1)*rounds; n++ {
				if i == 0 {
					writer.commit(put(n))
					writer.syncWith(f.stations[1].addr())
				}
				if result, err := boat.Sync(patient, SyncOptions{Peer: station.addr()}); err != nil || !result.Fresh || i == 0 && !boat.has(idOf(n)) {
					t.Errorf("call %d: fresh: %v; error: %v", n, result.Fresh, err)
				}
			}
		})
	}
	wg.Wait()
	if n := votes() - before - rounds; n <= 0 || n >= int64(len(boats)*rounds) {
		t.Errorf("%d calls took %d votes", len(boats)*rounds, n)
	}
}
