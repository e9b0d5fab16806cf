package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A fadingLink falls silent for good when it is first asked about a root. It adds up the time that
// each request is then allowed, and not the time that passes, so a busy machine makes no difference.
type fadingLink struct {
	Link
	silent atomic.Bool
	waited atomic.Int64
}

func (l *fadingLink) sitOut(ctx context.Context) error {
	l.waited.Add(int64(op.Timeout(ctx)))
	ctx, watchdog := op.Wait(ctx)
	defer watchdog.End()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (l *fadingLink) Locate(ctx context.Context, _ string) ([]history.Named, error) {
	l.silent.Store(true)
	return nil, l.sitOut(ctx)
}

func (l *fadingLink) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if l.silent.Load() {
		return l.sitOut(ctx)
	}
	return l.Link.Fetch(ctx, w, got)
}

func (l *fadingLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	if l.silent.Load() {
		return nil, l.sitOut(ctx)
	}
	return l.Link.Runs(ctx, want)
}

func TestTheWaitsOfAHistoryShareItsTimeout(t *testing.T) {
	const timeout, slack = 2 * time.Second, 1500 * time.Millisecond
	sea := NewSea(t, 4)
	station, reader := sea.Add(), sea.Add()
	fading := &fadingLink{Link: Link{Peer: reader}}
	reader.Cfg.Network = fading
	reader.Restart()
	station.CommitLines(Put("a", `"n":1`))
	station.Settle()
	station.CommitLines(Patch("a", `"n":2`))
	root := station.Settle()

	_, _, err := blame.History(op.WithTimeout(ctx, timeout), reader.DB, history.Settled(root.Hash), "a")
	if !fading.silent.Load() || !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("the link was to fall silent, but history ended with: %v", err)
	}
	if waited := time.Duration(fading.waited.Load()); waited > timeout+slack {
		t.Errorf("history waited %v with no progress, on a timeout of %v", waited, timeout)
	}
}

// A deadLink counts the time that each request is allowed, and doesn't let it pass.
type deadLink struct {
	Link
	waited *atomic.Int64
}

func (l deadLink) sitOut(ctx context.Context) error {
	l.waited.Add(int64(op.Timeout(ctx)))
	op.Charge(ctx, op.Timeout(ctx))
	return op.ErrUnreachable
}

func (l deadLink) Locate(ctx context.Context, _ string) ([]history.Named, error) {
	return nil, l.sitOut(ctx)
}

func (l deadLink) Fetch(ctx context.Context, _ fetch.Want, _ func(chunk.Chunk)) error {
	return l.sitOut(ctx)
}

func TestEditsThatAreAboardDoNotRenewAHistorysTimeout(t *testing.T) {
	const timeout, slack = 2 * time.Second, 1500 * time.Millisecond
	sea := NewSea(t, 4)
	station, reader := sea.Add(), sea.Add()
	station.CommitLines(Put("a", ""))
	for i := range 6 {
		station.Settle()
		station.CommitLines(Patch("a", fmt.Sprintf(`"f%d":1`, i)))
	}
	Check(t, reader.Keeper.Advance(ctx, station.Settle()))
	set := `"n":2`
	for i := range 6 { // each hides one more of the station's edits, whose parents are not aboard
		set += fmt.Sprintf(`,"f%d":2`, i)
		reader.CommitLines(Patch("a", set))
	}
	Check(t, reader.Commits.Seal())
	Check(t, fetchCommits(reader))
	dead := deadLink{Link{Peer: reader}, new(atomic.Int64)}
	reader.Cfg.Network = dead
	reader.Restart()
	_, _, _ = blame.History(op.WithTimeout(ctx, timeout), reader.DB, reader.Head(), "a")
	if waited := time.Duration(dead.waited.Load()); waited == 0 || waited > timeout+slack {
		t.Errorf("history waited %v with no progress, on a timeout of %v", waited, timeout)
	}
}

// A longLink waits in vain for what nobody has, and answers other requests only if they allow for its round trip.
// It counts that time, and doesn't let it pass.
type longLink struct{ Link }

const longRoundTrip = 900 * time.Millisecond

func (l longLink) inTime(ctx context.Context) bool {
	return op.AtMost(ctx, longRoundTrip) == longRoundTrip
}

func (l longLink) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if l.inTime(ctx) && l.Link.Fetch(ctx, w, got) == nil {
		op.Reached(ctx, &w, 1)
		return nil
	}
	op.Charge(ctx, op.Timeout(ctx))
	return op.ErrUnreachable
}

func (l longLink) AnyHasCollected(ctx context.Context, root chunk.Hash) bool {
	defer op.Charge(ctx, longRoundTrip)
	return l.inTime(ctx) && l.Link.AnyHasCollected(ctx, root)
}

// afterACollection returns a reader on a long link, and a root at which record a has a conflict. All earlier roots are collected.
func afterACollection(t *testing.T) (*Peer, history.Version) {
	sea := NewSea(t, 4)
	station, boat, reader := sea.Add(), sea.Add(), sea.Add()
	station.CommitLines(Put("a", `"n":1`))
	first := station.Settle()
	Check(t, boat.Keeper.Advance(ctx, first))
	boat.CommitLines(Patch("a", `"n":2`))
	station.CommitLines(Patch("a", `"n":3`))
	root := station.Settle(boat.Head())
	sea.Peers = []*Peer{station, reader}
	boat.Stop()
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	Must(gc.Collect(ctx, station.DB, gc.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if station.Cfg.Store.Has(first.Top) {
		t.Fatal("the old root is still there")
	}
	reader.Cfg.Network = longLink{Link{Peer: reader}}
	reader.Restart()
	return reader, history.Settled(root.Hash)
}

func TestAHistoryPassesACollectedRootOnALongLink(t *testing.T) {
	for _, timeout := range []time.Duration{0, 3 * time.Second, time.Minute} {
		reader, root := afterACollection(t)
		if changes, whole, err := blame.History(op.WithTimeout(ctx, timeout), reader.DB, root, "a"); err != nil || !whole || len(changes) != 3 {
			t.Errorf("with a timeout of %v, history has %d of 3 edits: %v", timeout, len(changes), err)
		}
	}
}

func TestEarlierValuesThatNobodyHasLeaveTimeToListTheConflicts(t *testing.T) {
	const timeout = 10 * time.Second
	reader, root := afterACollection(t)
	conflict := Must(reader.Views.Get(ctx, root, "a")).Conflicts()[0]
	listing := op.Begin(op.WithTimeout(ctx, timeout))
	for range 20 {
		if before := blame.ValueBefore(listing, reader.DB, "a", conflict); before != nil {
			t.Fatalf("it found %s", before)
		}
	}
	if left := op.Timeout(listing); left < timeout/2 {
		t.Errorf("%v are left for the next conflict", left)
	}
}

// On a lateWord, the first question about a collection ends before the station that knows is reached. The next is quick.
type lateWord struct {
	longLink
	asked *atomic.Bool
}

func (l lateWord) AnyHasCollected(ctx context.Context, root chunk.Hash) bool {
	defer op.Charge(ctx, op.AtMost(ctx, time.Second))
	return l.asked.Swap(true) && l.Link.AnyHasCollected(ctx, root)
}

func TestAHistoryThatLearnsLateOfACollectionHasTimeToSearch(t *testing.T) {
	reader, root := afterACollection(t)
	reader.Cfg.Network = lateWord{longLink{Link{Peer: reader}}, new(atomic.Bool)}
	reader.Restart()
	if changes, whole, err := blame.History(op.WithTimeout(ctx, 10*time.Second), reader.DB, root, "a"); err != nil || !whole || len(changes) != 3 {
		t.Errorf("history has %d of 3 edits: %v", len(changes), err)
	}
}

// A splitLink is a station's in the smaller half of a split. Word that a root is collected doesn't end its search, nor prove it.
type splitLink struct {
	Link
	search, waited time.Duration
}

func (l *splitLink) Locate(ctx context.Context, prefix string) ([]history.Named, error) {
	wait := op.AtMost(ctx, l.search)
	if l.waited == 0 {
		time.Sleep(wait)
	}
	l.waited += wait
	op.Charge(ctx, wait)
	found, err := l.Link.Locate(ctx, prefix)
	for i := range found {
		found[i].Hearsay = found[i].Version.IsSettled()
	}
	return found, err
}

func TestACommitsCollectedBaseIsSoughtWithWhatIsLeftOfTheTimeout(t *testing.T) {
	const timeout = 3 * time.Second
	sea := NewSea(t, 4)
	station, other := sea.Add(), sea.Add()
	split := &splitLink{Link: Link{Peer: other}, search: timeout - 200*time.Millisecond}
	other.Cfg.Network = split
	other.Restart()
	station.CommitLines(Put("a", ""))
	station.Settle()
	root := station.CommitLines(Put("b", ""))
	station.Settle()
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	_, err := other.Roots.Resolve(op.Begin(op.WithTimeout(ctx, timeout)), root.String())
	if !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("it ended with: %v", err)
	} else if split.waited > timeout+1500*time.Millisecond {
		t.Errorf("it waited %v for silent stations", split.waited)
	}
}

func TestParentsThatNobodyVouchesForDoNotRenewAHistorysTimeout(t *testing.T) {
	const timeout, slack = 2 * time.Second, 1500 * time.Millisecond
	sea := NewSea(t, 4)
	station, reader := sea.Add(), sea.Add()
	station.CommitLines(Put("a", ""))
	var parents []history.Root
	for i := range 6 {
		parents = append(parents, station.Settle())
		station.CommitLines(Patch("a", fmt.Sprintf(`"n":%d`, i)))
	}
	Check(t, reader.Keeper.Advance(ctx, station.Settle()))
	Must(reader.Views.Get(ctx, reader.Head(), "a"))
	for _, parent := range parents { // each can then be worked out aboard
		Must(reader.Views.Get(ctx, Must(reader.Inside().StandIn(ctx, parent.Hash)), "a"))
	}
	Check(t, fetchCommits(reader))
	dead := deadLink{Link{Peer: reader}, new(atomic.Int64)}
	reader.Cfg.Network = dead
	reader.Restart()
	changes, _, err := blame.History(op.WithTimeout(ctx, timeout), reader.DB, reader.Head(), "a")
	if waited := time.Duration(dead.waited.Load()); waited == 0 || waited > timeout+slack || len(changes) != 7 {
		t.Errorf("history waited %v with no progress, on a timeout of %v, and has %d edits of 7: %v", waited, timeout, len(changes), err)
	}
}

func TestAVerifyMakesNoMoreChecksOnceOneHasRunOutOfTime(t *testing.T) {
	p := NewSea(t, 4).Add()
	_, err := p.Roots.Verify(ctx, p.Head(),
		func(context.Context, history.Root, *roots.Report) error {
			return op.Unreachable("the timeout is spent")
		},
		func(context.Context, history.Root, *roots.Report) error {
			return errors.New("the next check has another")
		})
	if err == nil || err.Error() != "the timeout is spent" {
		t.Errorf("it ended with: %v", err)
	}
}

// A wait never counts for more than its limit, so a busy machine doesn't change what is left.
func TestABoatsCollectionQueuesOnlyOnceBehindWorkThatGetsNowhere(t *testing.T) {
	sea := NewSea(t, 4)
	_, boat := sea.Add(), sea.Add()
	held := Must(boat.Inside().KeepMu().Take(ctx))
	defer boat.Inside().KeepMu().Unlock()
	defer op.Waiting(held)()
	command := op.Begin(op.WithTimeout(ctx, time.Second))
	_, err := gc.Collect(command, boat.DB, gc.Policy{})
	if want := op.Timeout(op.Charge(op.WithTimeout(ctx, time.Second), time.Second)); !errors.Is(err, op.ErrUnreachable) || op.Timeout(command) < want {
		t.Errorf("it has %v left, where one vain wait leaves %v: %v", op.Timeout(command), want, err)
	}
}

// A lastCopyLink finds every root collected ashore, and retained by a boat if there is one.
type lastCopyLink struct {
	Link
	boat bool
}

func (l *lastCopyLink) Locate(_ context.Context, prefix string) ([]history.Named, error) {
	h := Must(chunk.ParseHash(prefix))
	found := []history.Named{{Hash: h, Version: history.Settled(h), Collected: true}}
	if l.boat {
		found = append(found, history.Named{Hash: h, Version: history.Settled(h), Hearsay: true})
	}
	return found, nil
}

func TestAReadThatRunsOutOfTimeDoesNotCallARootCollectedThatABoatRetains(t *testing.T) {
	sea := NewSea(t, 4)
	_, reader := sea.Add(), sea.Add()
	network := &lastCopyLink{Link: Link{Peer: reader}}
	reader.Cfg.Network = network
	reader.Restart()
	for boat, want := range map[bool]error{true: op.ErrUnreachable, false: core.ErrCollected} {
		network.boat = boat
		err := reader.Roots.Explain(fetch.AsBestEffort(ctx, core.ErrCollected), op.Unreachable("a station is silent"), history.Settled(chunk.Hash{1}))
		if !errors.Is(err, want) {
			t.Errorf("it ended with %q, and not %q", err, want)
		}
	}
}

// fetchCommits brings all the commits of a peer's head into its store.
func fetchCommits(p *Peer) (err error) {
	for _, run := range history.RunsOf(Must(blame.Parts(ctx, p.DB, p.Head()))) {
		err = errors.Join(err, p.SecureRun(ctx, run))
	}
	return err
}
