package flight

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A starvedHost passes on its events, and waits for a top tree until the flight ends.
type starvedHost struct {
	Host
	events chan epoch.Event
}

func (h starvedHost) Step(e epoch.Event) { h.events <- e }

func (starvedHost) HoldTop(ctx context.Context, _ history.Root, _ member.ID) error {
	ctx, wait := op.Wait(op.WithTimeout(ctx, time.Hour))
	defer wait.End()
	<-ctx.Done()
	return ctx.Err()
}

// firstEventOf has a station with an empty atlas begin a plan, and returns the first event of a type that follows.
func firstEventOf[E epoch.Event](t *testing.T, plan func(empty history.Root) epoch.Plan) E {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	self, err := member.Create(dir, 8)
	check(err)
	rosters, err := member.OpenRosterStore(dir, self.Atlas())
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	defer store.Close()
	db, err := atlas.Open(t.Context(), core.Config{Store: store, Space: extsort.NewSpace(t.TempDir(), 1<<20), Bits: 8}, atlas.Hooks{})
	check(err)
	defer db.Close()

	ctx, cancel := context.WithCancel(t.Context())
	x, tasks := exchange.New(self, rosters, nil, store, slog.New(slog.DiscardHandler)), &task.Group{Ctx: ctx}
	host := starvedHost{events: make(chan epoch.Event, 100)}
	r := New(x, db, custody.New(x, db, nil), tasks, task.NewScheduler(), host)
	defer func() { cancel(); tasks.Wait(); r.Stop() }()
	r.Perform(plan(db.Empty()))
	for timeout := time.After(time.Minute); ; {
		select {
		case e := <-host.events:
			if e, ok := e.(E); ok {
				return e
			}
		case <-timeout:
			t.Fatalf("no %T came", *new(E))
		}
	}
}

func TestAPlanThatWaitsForDataSaysThatItHasStalled(t *testing.T) {
	e := firstEventOf[epoch.Stalled](t, func(empty history.Root) epoch.Plan { return epoch.Plan{Flight: 7, Base: empty, Holding: &empty} })
	if e.Flight != 7 || !e.Waits {
		t.Errorf("the sequencer is told %+v", e)
	}
}

func TestAPlanThatIsTooLongForAnOrderIsStored(t *testing.T) {
	const writers = 10_000
	e := firstEventOf[epoch.Planned](t, func(empty history.Root) epoch.Plan {
		var offer epoch.Offer
		for n := range writers {
			run := history.Info{Hash: chunk.Hash{1, byte(n), byte(n >> 8)}, Writer: record.Writer{1, byte(n), byte(n >> 8)}, First: 1, Parent: history.Settled(empty.Hash)}
			run.Append(history.Commit{}, run.Hash)
			offer.Runs = append(offer.Runs, run)
		}
		return epoch.Plan{Base: empty, Offers: []epoch.Offer{offer}}
	})
	if e.Err != "" || len(e.Plan.Parts) != writers || len(e.Stored) < 2 {
		t.Errorf("a plan of %d parts is stored in %d pieces: %s", len(e.Plan.Parts), len(e.Stored), e.Err)
	}
}
