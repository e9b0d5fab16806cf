package custody

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
)

// vainReplays is a shore whose replays all fail, each after waiting for a chunk.
type vainReplays struct{ Host }

func (vainReplays) Replay(ctx context.Context, _, _ history.Root) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	<-ctx.Done()
	return ctx.Err()
}

func TestReplaysThatFailUseUpTheTimeoutOfARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &attempts{timeout: 30 * time.Second}
		d := &driver{Custodian: &Custodian{base: &base{host: vainReplays{}, log: slog.New(slog.DiscardHandler)}}, repair: a}
		began := time.Now()
		for range 300 {
			if d.replayInTime(t.Context(), history.Root{}, history.Root{}) == nil {
				t.Fatal("a replay succeeded")
			}
		}
		if took := time.Since(began); took != a.timeout {
			t.Errorf("they took %v of a timeout of %v", took, a.timeout)
		}
	})
}

// deadlineOfReplay is a shore whose replays succeed, and note when they would have been given up.
type deadlineOfReplay struct {
	Host
	at *time.Time
}

func (h deadlineOfReplay) Replay(ctx context.Context, _, _ history.Root) error {
	*h.at, _ = ctx.Deadline()
	return nil
}

func TestTheReplayOfARepairHasOnlyWhatIsLeftOfItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, a := deadlineOfReplay{at: new(time.Time)}, &attempts{timeout: time.Minute, vain: 20 * time.Second}
		err := (&driver{Custodian: &Custodian{base: &base{host: host}}, repair: a}).replayInTime(t.Context(), history.Root{}, history.Root{})
		if left := time.Until(*host.at); err != nil || left != 40*time.Second {
			t.Errorf("the replay had %v: %v", left, err)
		}
	})
}

// A late vote has had the second root learned after the third.
func TestAReplayStartsFromARootsOwnPast(t *testing.T) {
	station, boats := atlastest.Port(t, 1)
	var roots []history.Root
	for i := range 3 {
		boats[0].CommitSightings(10*i, 10*i+5)
		boats[0].Online(func() { boats[0].Call(station) })
		roots = append(roots, atlastest.Must(station.Base(t.Context(), station.Head())))
	}
	cu := &Custodian{base: &base{x: exchangeWithNoStations(t), db: station.DB, store: station.Store(), checkpoint: checkpoint{held: []chunk.Hash{roots[0].Hash}}}}
	j := &job{driver: &driver{Custodian: cu}}
	if base, ok := j.recentBase(t.Context(), share.Share{Root: roots[1], Base: roots[2]}); !ok || base != roots[0] {
		t.Errorf("it would start from %s, of %v", base.Hash.Short(), roots)
	}
}

func exchangeWithNoStations(t *testing.T) *exchange.Exchange {
	rosters, err := member.OpenRosterStore(t.TempDir(), member.ID{1})
	if err != nil {
		t.Fatal(err)
	}
	return &exchange.Exchange{Rosters: rosters}
}
