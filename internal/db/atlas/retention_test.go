package atlas

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
)

func TestAReadOfTheHeadOutlastsAnyRetention(t *testing.T) {
	p := newSea(t, 4).add()
	p.commit(put("a", ""))
	p.settle()
	head, release, err := p.ResolveToRead(ctx, "")
	check(t, err)
	p.commit(put("b", ""))
	p.settle()
	const anyAge = -time.Hour
	must(p.Expire(ctx, anyAge, nil))
	if answer, err := p.ask(head.Version, Query{}); err != nil || len(answer) != 1 {
		t.Fatalf("the head moved before it was read, which gave %v, %v", answer, err)
	}
	release()
	must(p.Expire(ctx, anyAge, nil))
	if _, err := p.ask(head.Version, Query{}); !errors.Is(err, ErrCollected) {
		t.Errorf("once the read was over, another gave %v", err)
	}
}

// A slowLink lets something happen while runs are being looked for.
type slowLink struct {
	link
	meanwhile func()
}

func (l slowLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	l.meanwhile()
	return l.link.Runs(ctx, want)
}

func TestRunsStayShelvedWhileOthersAreFetched(t *testing.T) {
	sea := newSea(t, 4)
	custodian, p := sea.add(), sea.unstarted(vfs.NewMem())
	var own []history.Info
	p.cfg.Network = slowLink{link{p}, func() { check(t, p.Unshelve(own)) }}
	check(t, p.start())
	p.commit(put("a", ""))
	check(t, p.Seal())
	held := must(p.HeldRuns([]history.Stretch{history.StretchTo(0, p.Head().Tips[0])}))
	custodian.commit(put("b", ""))
	root := custodian.settle(p.Head())

	own = held
	if report, err := p.Verify(ctx, history.Settled(root.Hash), p.CheckCommits(p.Empty().Hash)); err != nil || report.Commits != 2 {
		t.Fatalf("beside a collection, the commits were checked with %+v, %v", report, err)
	}
	if check(t, p.Unshelve(own)); p.runIndex.Has(own[0]) {
		t.Error("the run can't be given up afterwards either")
	}
}

func TestACollectedParentOfAConflictIsNotTakenForTheRootThatIsRead(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	station.commit(put("a", `"n":0`))
	parent := history.Settled(station.settle().Hash)
	must(station.Commit(ctx, lines(patch("a", `"n":1`)), &parent, ""))
	must(station.Commit(ctx, lines(patch("a", `"n":2`)), &parent, ""))
	check(t, boat.Advance(ctx, station.settle()))
	must(station.Expire(ctx, -time.Hour, nil))
	reading := fetch.ForTrees(ctx)
	ValueBefore(reading, boat.DB, "a", must(boat.Get(reading, boat.Head(), "a")).Conflicts()[0])
	if fetch.SettleDoubts(reading); fetch.BestEffort(reading) != nil {
		t.Errorf("the rest of the read at the head would fail with: %v", fetch.BestEffort(reading))
	}
}
