package atlas_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
)

func TestAReadOfTheHeadOutlastsAnyRetention(t *testing.T) {
	p := NewSea(t, 4).Add()
	p.CommitLines(Put("a", ""))
	p.Settle()
	head, release, err := p.Roots.ResolveToRead(ctx, "")
	Check(t, err)
	p.CommitLines(Put("b", ""))
	p.Settle()
	const anyAge = -time.Hour
	Must(gc.Expire(ctx, p.DB, anyAge, nil))
	if answer, err := p.Ask(head.Version, view.Query{}); err != nil || len(answer) != 1 {
		t.Fatalf("the head moved before it was read, which gave %v, %v", answer, err)
	}
	release()
	Must(gc.Expire(ctx, p.DB, anyAge, nil))
	if _, err := p.Ask(head.Version, view.Query{}); !errors.Is(err, core.ErrCollected) {
		t.Errorf("once the read was over, another gave %v", err)
	}
}

// A slowLink lets something happen while runs are being looked for.
type slowLink struct {
	Link
	meanwhile func()
}

func (l slowLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	l.meanwhile()
	return l.Link.Runs(ctx, want)
}

func TestRunsStayShelvedWhileOthersAreFetched(t *testing.T) {
	sea := NewSea(t, 4)
	custodian, p := sea.Add(), sea.Unstarted(vfs.NewMem())
	var own []history.Info
	p.Cfg.Network = slowLink{Link{Peer: p}, func() { Check(t, p.Unshelve(own)) }}
	Check(t, p.Start())
	p.CommitLines(Put("a", ""))
	Check(t, p.Commits.Seal())
	held := Must(p.Commits.HeldRuns([]history.Stretch{history.StretchTo(0, p.Head().Tips[0])}))
	custodian.CommitLines(Put("b", ""))
	root := custodian.Settle(p.Head())

	own = held
	if report, err := p.Roots.Verify(ctx, history.Settled(root.Hash), p.Roots.CheckCommits(p.Empty().Hash)); err != nil || report.Commits != 2 {
		t.Fatalf("beside a collection, the commits were checked with %+v, %v", report, err)
	}
	if Check(t, p.Unshelve(own)); (history.RunIndex{Store: p.Cfg.Store}).Has(own[0]) {
		t.Error("the run can't be given up afterwards either")
	}
}

func TestACollectedParentOfAConflictIsNotTakenForTheRootThatIsRead(t *testing.T) {
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	station.CommitLines(Put("a", `"n":0`))
	parent := history.Settled(station.Settle().Hash)
	Must(station.Commit(ctx, Lines(Patch("a", `"n":1`)), &parent, ""))
	Must(station.Commit(ctx, Lines(Patch("a", `"n":2`)), &parent, ""))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	reading := fetch.ForTrees(ctx)
	blame.ValueBefore(reading, boat.DB, "a", Must(boat.Views.Get(reading, boat.Head(), "a")).Conflicts()[0])
	if fetch.SettleDoubts(reading); fetch.BestEffort(reading) != nil {
		t.Errorf("the rest of the read at the head would fail with: %v", fetch.BestEffort(reading))
	}
}
