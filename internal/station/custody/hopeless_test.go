package custody

import (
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
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestARepairQueuesOnlyForItsTimeoutBehindAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cu := &driver{Custodian: &Custodian{base: &base{host: vainReplays{}, log: slog.New(slog.DiscardHandler)}}}
		go func() { _ = cu.replay(t.Context(), history.Root{}, history.Root{}) }()
		synctest.Wait()
		began := time.Now()
		if err := cu.replay(op.WithTimeout(t.Context(), 2*time.Second), history.Root{}, history.Root{}); err != op.ErrQueued {
			t.Errorf("the queue ended after %v with: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}

type headsHost struct {
	Host
	heads []history.Root
}

func (h headsHost) Heads() []history.Root { return h.heads }
func (headsHost) ServingCalls() bool      { return false }
func (headsHost) CaughtUp() bool          { return false }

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
	cu := New(exchange.New(self, rosters, node, store, log), db, headsHost{heads: []history.Root{head}})
	cu.checkpoint.held = []chunk.Hash{checkpoint.Hash}
	return cu, head
}

func TestTheReplayOfAHeadHasOnlyWhatIsLeftOfARepairsTimeout(t *testing.T) {
	cu, head := withLostHead(t)
	deadline := new(time.Time)
	cu.host = headsHost{deadlineOfReplay{at: deadline}, []history.Root{head}}
	j := &job{driver: &driver{Custodian: cu, repair: &attempts{timeout: 3 * time.Hour, vain: 2 * time.Hour}}, findings: new(findings)}
	lacking := share.Share{Root: head, Lost: 1}
	if err := j.replayFromRecent(t.Context(), lacking); err != nil || deadline.IsZero() || time.Until(*deadline) > time.Hour {
		t.Errorf("the replay had until %v: %v", *deadline, err)
	}
	if j.repair = nil; j.replayFromRecent(t.Context(), lacking) != nil || !deadline.IsZero() {
		t.Errorf("a replay that nobody waits for had until %v", *deadline)
	}
}

// Hundreds of roots may wait for theirs, and each would take as long.
func TestAReplayThatBringsNothingHasFailed(t *testing.T) {
	cu, head := withLostHead(t)
	cu.host = headsHost{deadlineOfReplay{at: new(time.Time)}, []history.Root{head}}
	lacking := share.Share{Root: head, Segments: []prolly.Subtree{{Hash: chunk.Hash{4}, Anchor: []byte{1}}}, Lost: 1}
	if err := (&job{driver: cu.driver, findings: new(findings)}).replayFromRecent(t.Context(), lacking); err != errMadeNothing {
		t.Errorf("it ends with %v", err)
	}
}

func TestTheFirstReplayOfARepairLeavesTimeToRebuild(t *testing.T) {
	cu, head := withLostHead(t)
	deadline := new(time.Time)
	cu.host = headsHost{deadlineOfReplay{at: deadline}, []history.Root{head}}
	j := &job{driver: &driver{Custodian: cu, repair: &attempts{timeout: 2 * time.Hour}}, findings: new(findings)}
	if err := j.replayFromRecent(t.Context(), share.Share{Root: head, Lost: 1}); err != nil || deadline.IsZero() || time.Until(*deadline) > time.Hour {
		t.Errorf("the replay had until %v: %v", *deadline, err)
	}
}

// Each fetch that is denied puts a round trip on the clock, and a repair has one for every few roots before it makes the first.
func TestToFindWhatARootHasLostIsProgress(t *testing.T) {
	cu, head := withLostHead(t)
	ctx, d := op.Begin(op.WithTimeout(t.Context(), time.Hour)), cu.newDriver(share.Config{Once: true})
	for _, c := range []struct {
		name string
		err  error
		lost time.Duration
	}{{"a holder has not answered", exchange.ErrLate, time.Minute}, {"all have", op.ErrUnreachable, 0}, {"all have again", op.ErrUnreachable, time.Minute}} {
		lacking := share.Share{Root: head, Segments: []prolly.Subtree{{Hash: chunk.Hash{4}, Anchor: []byte{1}}}, Err: c.err}
		(&job{driver: d, Task: share.Task{Shares: []share.Share{lacking}}}).survey(op.Charge(ctx, time.Minute))
		if lost := op.Read(ctx).Lost; lost != c.lost {
			t.Errorf("%s: the clock shows %v", c.name, lost)
		}
	}
}
