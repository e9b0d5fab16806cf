package custody

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func TestAPassLeavesOlderRootsToARepairThatQueuesBehindIt(t *testing.T) {
	var cu Custodian // without a store, so that it can't see to any root
	cu.state.enqueue(chunk.Hash{1})
	cu.state.repairs.Add(1)
	if err := (&pass{Custodian: &cu}).repairOlder(t.Context()); err != nil || !cu.state.unfinished() {
		t.Errorf("the root must stay queued: %v", err)
	}
}

type checkpointCounter struct {
	Host
	moves *int
}

func (checkpointCounter) Heads() []history.Root { return nil }
func (c checkpointCounter) Holds([]chunk.Hash)  { *c.moves++ }

func exchangeWithNoStations(t *testing.T) *exchange.Exchange {
	rosters, err := member.OpenRosterStore(t.TempDir(), member.ID{1})
	if err != nil {
		t.Fatal(err)
	}
	return &exchange.Exchange{Rosters: rosters}
}

func TestTheHeadsAreSeenToThroughoutALongAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, found := checkpointCounter{moves: new(int)}, errors.New("what the audit found")
		err := (&pass{Custodian: &Custodian{host: host, x: exchangeWithNoStations(t)}}).whileRepairingHeads(t.Context(), func(context.Context) error {
			time.Sleep(time.Minute)
			return found
		})
		if err != found || *host.moves < 60 {
			t.Errorf("in a minute the heads were seen to %d times, and the audit ended with: %v", *host.moves, err)
		}
	})
}
