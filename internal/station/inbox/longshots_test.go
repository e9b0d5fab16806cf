package inbox

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// An idleHost has only its head, and settles nothing.
type idleHost struct {
	Host
	head    history.Root
	offered func(record.Writer)
}

func (h idleHost) Head() history.Root    { return h.head }
func (h idleHost) Heads() []history.Root { return []history.Root{h.head} }

func (h idleHost) HoldBase(_ context.Context, base chunk.Hash) error {
	if base != h.head.Hash {
		return errors.New("no such root")
	}
	return nil
}

func (h idleHost) Settle(ctx context.Context, runs []history.Info) error {
	h.offered(runs[0].Writer)
	return op.Sleep(ctx, inboxInterval/4)
}

// A writer has forked so that it and another seem to wait for each other. Stranded runs want all the slots for long shots.
func TestRunsThatSeemToWaitForEachOtherGetATurnBesideStrandedOnes(t *testing.T) {
	t.Parallel()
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
	defer store.Close()
	db, err := atlas.Open(t.Context(), core.Config{Store: store, Bits: 4}, atlas.Hooks{})
	check(err)
	defer db.Close()
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, rosters, log)
	defer node.Close()

	var b chunk.Batch
	seen := map[chunk.Hash]sighting{}
	add := func(n, writer byte, parent history.Version) history.Tip {
		r := history.Info{Hash: chunk.Hash{n}, Writer: record.Writer{writer}, First: 1, Parent: parent}
		r.Append(history.Commit{}, chunk.Hash{n, 1})
		b.Set(inboxPrefix+r.Hash.String(), history.Marshal(r))
		seen[r.Hash] = sighting{time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)}
		return r.LastTip()
	}
	const forked, other = 1, 2
	empty := history.Settled(db.Empty().Hash)
	add(1, forked, empty.With(add(2, other, empty.With(add(3, forked, empty)))))
	for n := range byte(maxLongShots) {
		add(10+n, 10+n, history.Settled(chunk.Hash{9}))
	}
	check(store.Apply(&b))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ctx, offered := context.WithCancel(ctx)
	defer offered()
	tasks := &task.Group{Ctx: ctx}
	defer tasks.Wait()
	ib := New(exchange.New(self, rosters, node, store, log), db, nil, tasks, nil, idleHost{head: db.Empty(), offered: func(w record.Writer) {
		if w[0] == forked || w[0] == other {
			offered()
		}
	}})
	ib.seen = seen
	if ib.Loop(ctx); ctx.Err() != context.Canceled {
		t.Error("neither of them was ever offered")
	}
}
