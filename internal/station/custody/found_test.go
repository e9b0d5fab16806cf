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
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// bareHost is a station that has one empty head, and gives up no root.
type bareHost struct{ Host }

func (bareHost) Heads() []history.Root { return []history.Root{{}} }
func (bareHost) CaughtUp() bool        { return false }

// hourLongSearch finds nothing, in an hour.
type hourLongSearch struct{ fetch.Remote }

func (hourLongSearch) Alone() bool { return false }

func (hourLongSearch) Fetch(ctx context.Context, _ fetch.Want, _ func(chunk.Chunk)) error {
	_ = op.Sleep(ctx, time.Hour)
	return op.ErrUnreachable
}

// An only station rebuilds without asking. The gap names nothing, so the first look finds that nothing is lost.
func TestARepairPassGivesUpARebuildOfWhatIsNotLost(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	self, err := member.Create(t.TempDir(), 4)
	check(err)
	rosters, err := member.OpenRosterStore(t.TempDir(), self.Atlas())
	check(err)
	roster, err := rosters.Roster().WithStation(self, "", "", time.Now())
	check(err)
	_, err = rosters.Merge(roster)
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	defer store.Close()
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, rosters, log)
	defer node.Close()
	cu := &Custodian{host: bareHost{}, x: exchange.New(self, rosters, node, store, log), db: &atlas.DB{Core: new(core.Core)}, store: store,
		reader: fetch.Reader{Store: store, Remote: hourLongSearch{}}, log: log, self: self.ID()}
	synctest.Test(t, func(t *testing.T) {
		if _, err := cu.fillGaps(t.Context(), []gap{{}}, new(attempts)); err != errFound {
			t.Errorf("the rebuild ended with: %v", err)
		}
	})
}
