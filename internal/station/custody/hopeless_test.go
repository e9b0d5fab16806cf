package custody

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func TestARepairQueuesOnlyForItsTimeoutBehindAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cu := &Custodian{host: vainReplays{}, log: slog.New(slog.DiscardHandler)}
		ctx, _ := cu.state.running.Take(t.Context())
		go func() {
			defer cu.state.running.Unlock()
			_ = cu.replay(ctx, history.Root{}, history.Root{})
		}()
		began := time.Now()
		if _, err := cu.state.running.Take(op.WithTimeout(t.Context(), 2*time.Second)); err != op.ErrQueued {
			t.Errorf("the queue ended after %v with: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestARepairDoesNotTryTheHeadsTwiceForAShortAudit(t *testing.T) {
	for audit, want := range map[time.Duration]int{repairDelay / 2: 0, 5 * repairDelay / 2: 2} {
		synctest.Test(t, func(t *testing.T) {
			host := checkpointCounter{moves: new(int)}
			err := (&pass{Custodian: &Custodian{x: exchangeWithNoStations(t), host: host}, urgent: true}).whileRepairingHeads(t.Context(), func(ctx context.Context) error { return op.Sleep(ctx, audit) })
			if err != nil || *host.moves != want {
				t.Errorf("in an audit of %v the heads were seen to %d times: %v", audit, *host.moves, err)
			}
		})
	}
}

type headsHost struct {
	Host
	heads []history.Root
}

func (h headsHost) Heads() []history.Root { return h.heads }

// withLostHead returns an only station that has neither the trees of its head nor those of its checkpoint.
func withLostHead(t *testing.T) (_ *Custodian, head history.Root) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	self, err := member.Create(t.TempDir(), 4)
	check(err)
	rosters, err := member.OpenRosterStore(t.TempDir(), self.Atlas())
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	t.Cleanup(func() { store.Close() })
	db, err := atlas.Open(t.Context(), core.Config{Store: store, Bits: 4}, atlas.Hooks{})
	check(err)
	t.Cleanup(func() { db.Close() })
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, rosters, log)
	t.Cleanup(func() { node.Close() })
	checkpoint, head := history.NewRoot(4, chunk.Hash{1}, chunk.Hash{}), history.NewRoot(4, chunk.Hash{2}, chunk.Hash{})
	var b chunk.Batch
	for _, root := range []history.Root{checkpoint, head} {
		check(store.Put(root.Chunk(), chunk.Chunk{}))
		history.Names{Store: store}.AddRoot(&b, root.Hash)
	}
	check(store.Apply(&b))
	cu := &Custodian{x: exchange.New(self, rosters, node, store, log), db: db, store: store, reader: db.Merger().Reader,
		log: log, self: self.ID(), metrics: newMetrics()}
	cu.copier.held, cu.state.seen = []chunk.Hash{checkpoint.Hash}, new(hashSet)
	return cu, head
}

func TestTheReplayOfAHeadHasOnlyWhatIsLeftOfARepairsTimeout(t *testing.T) {
	cu, head := withLostHead(t)
	deadline := new(time.Time)
	cu.host = headsHost{deadlineOfReplay{at: deadline}, []history.Root{head}}
	p := &pass{Custodian: cu, urgent: true, attempts: &attempts{urgent: true, timeout: 3 * time.Hour, vain: 2 * time.Hour}}
	if !p.replayHead(t.Context(), head.Hash) || deadline.IsZero() || time.Until(*deadline) > time.Hour {
		t.Errorf("the replay had until %v", *deadline)
	}
	if p.urgent = false; !p.replayHead(t.Context(), head.Hash) || !deadline.IsZero() {
		t.Errorf("a replay that nobody waits for had until %v", *deadline)
	}
}

type refusedReplays struct {
	Host
	asked *int
}

func (refusedReplays) SourcesOfRoots() [][32]byte { return nil }

func (h refusedReplays) Replay(context.Context, history.Root, history.Root) error {
	*h.asked++
	return op.ErrUnreachable
}

func TestCopier_givesUpOnLostTopsAtTheFirstReplayThatFails(t *testing.T) {
	cu, head := withLostHead(t)
	host := refusedReplays{asked: new(int)}
	cu.host = host
	var collected []newRoot
	for i := range byte(20) {
		collected = append(collected, newRoot{Root: history.NewRoot(4, chunk.Hash{3, i}, chunk.Hash{})})
	}
	if done := cu.copyRoots(t.Context(), head, collected); !done || *host.asked != 1 {
		t.Errorf("it asked for %d replays; done: %t", *host.asked, done)
	}
}

func TestAPassDoesNotWaitForTheCopierWhileARepairQueues(t *testing.T) {
	cu, _ := withLostHead(t)
	empty := cu.db.Empty()
	cu.copier.queue, cu.copier.excused = []newRoot{{Root: empty}}, time.Now().Add(time.Hour) // and no copier runs
	cu.state.repairs.Add(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := (&pass{Custodian: cu}).fetchShare(ctx, empty.Hash); err != nil {
		t.Error(err)
	}
}
