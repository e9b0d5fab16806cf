package station

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/member"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// host is the station as the packages beneath this one see it.
type host struct{ s *Station }

func (h host) Head() history.Root            { return h.s.Head() }
func (h host) Sequencer() member.ID          { return h.s.Sequencer() }
func (h host) Step(e epoch.Event)            { h.s.driver.step(e) }
func (h host) Heads() []history.Root         { return h.s.heads.list() }
func (h host) HeadsChanged() <-chan struct{} { return h.s.heads.changed.Listen() }
func (h host) NamesLock() sync.Locker        { return &h.s.heads.changing }
func (h host) Unpublished() []history.Root   { return h.s.driver.roots() }
func (h host) ServingCalls() bool            { return h.s.servingCalls() }
func (h host) Answering() bool               { return h.s.answering() }
func (h host) Crunching() bool               { return h.s.crunching() }
func (h host) InLargeEpoch() bool            { return h.s.builder.InLargeEpoch() }
func (h host) Computing() bool               { return h.s.computing() }
func (h host) CaughtUp() bool                { return h.s.caughtUp() }
func (h host) Whole() bool                   { return h.s.custody.Safe() && h.s.restIsCopied() }
func (h host) Withholds() bool               { return h.s.inDoubt() }
func (h host) PeerWithholds()                { h.s.inquire() }
func (h host) PeerRestarted()                { h.s.inbox.DoubtCopies() }
func (h host) Holds(heads []chunk.Hash)      { h.s.driver.holds(heads) }

func (h host) Foresee(steps func() int64) *builder.Foresight { return h.s.builder.Foresee(steps) }

func (h host) Sides() epoch.Sides {
	sides, _ := h.s.Sides()
	return sides
}

func (h host) Leads(id member.ID) bool { return h.s.leads(id) }

func (h host) Replay(ctx context.Context, base, root history.Root) error {
	return h.s.driver.replay(ctx, epoch.Replay{Base: base, Root: root})
}

func (h host) Hear(ctx context.Context, heads []history.Root, from member.ID) error {
	return h.s.hear(ctx, heads, from)
}

func (h host) Learn(ctx context.Context, root history.Root, from member.ID) error {
	return h.s.learn(ctx, root, from)
}

func (h host) HoldTop(ctx context.Context, root history.Root, from member.ID) error {
	return h.s.holdTop(ctx, root, from)
}

// HoldClaimed fails unless a root that another station has named is sealed. It makes the store hold what a plan reads.
func (h host) HoldClaimed(ctx context.Context, root history.Root, from member.ID) error {
	if !h.s.isUnknownRoot(root.Hash) && h.s.x.Seals.Believes(root.Hash) {
		return nil
	} else if err := h.s.admit(ctx, root, from); err != nil {
		return err
	}
	return h.s.holdTop(ctx, root, from)
}

func (h host) IsUnknown(root chunk.Hash) bool { return h.s.isUnknownRoot(root) }

func (h host) HoldLog(ctx context.Context, root history.Root) error { return h.s.holdLog(ctx, root) }

func (h host) SourcesOfRoots() [][32]byte { return h.s.sourcesOfRoots(h.s.Sequencer()) }

func (h host) HoldBase(ctx context.Context, base chunk.Hash) error {
	_, err := h.s.holdBase(ctx, base)
	return err
}

func (h host) HoldBasesOf(ctx context.Context, runs []history.Info, from ...[32]byte) error {
	return h.s.holdBasesOf(ctx, runs, from...)
}

func (h host) RunsBeyond(ctx context.Context, base, root history.Root, had ...history.Tip) ([]history.Info, error) {
	return h.s.runsBeyond(ctx, base, root, had...)
}

func (h host) Settle(ctx context.Context, runs []history.Info) error {
	return h.s.driver.deliver(ctx, h.s.Head(), runs, true, func(epoch.Tell) {})
}

func (h host) Unsettled(ctx context.Context) ([]history.Info, error) {
	return h.s.inbox.Unsettled(ctx)
}

func (h host) CopyRuns(ctx context.Context, runs []history.Info) {
	_, _ = h.s.inbox.CopyRuns(ctx, runs) // the caller asks the custodians how that went
}

func (h host) Directory() *directory.Directory { return h.s.directory }
func (h host) Custody() *custody.Custodian     { return h.s.custody }

// servingCalls reports whether this station is doing something that a boat waits for.
func (s *Station) servingCalls() bool {
	return s.working() || s.x.Node.Serving("sync", "relay", "vote", "copy")
}

// working leaves out calls that are uploading or waiting, which take little of the station.
func (s *Station) working() bool {
	return s.computing() || s.x.ServesAwaitedWalk()
}

func (s *Station) computing() bool {
	return s.tasks.Busy() || s.driver.inDemand.Load() || s.x.Node.Serving("rows", "deliver", "parcel", "recipes")
}

// betweenQueries is how long a station must have had no part in a query, before it takes them to be over. Each asks dozens of
// stations for a moment.
const betweenQueries = 2 * time.Second

// answering reports whether boats or other stations are likely to be waiting for this one's answers.
func (s *Station) answering() bool {
	return s.x.Node.ServedWithin(betweenQueries, "deliver", "parcel", "recipes") || s.x.ServesAwaitedWalk() || s.driver.inDemand.Load()
}

// crunching reports whether an epoch or an upload is held up by this station now. A job that waits for others' rows doesn't count.
func (s *Station) crunching() bool {
	return s.scheduler.Wanted() || s.builder.ServesRows()
}

// Busy reports whether port calls want this station's processors.
func (s *Station) Busy() bool { return s != nil && s.working() }

// Custody returns the part that repairs, collects and rebalances what this station stores.
func (s *Station) Custody() *custody.Custodian { return s.custody }

// Forgot tells the station that its store has lost notes, so that it must do
// all that it does after a start: it may be on an old disk.
func (s *Station) Forgot() {
	if lost := s.store.Stats().MetaLost; s.witness.lost.Swap(lost) < lost { // or this life began after the loss
		s.witness.pulled.Clear()
		s.marker.Erase()
		s.stepWitness((*quorum.Witness).Forget)
	}
	s.custody.Forgot()
}

func (h host) TokenHolder(ctx context.Context, r custody.Redemption) (member.ID, error) {
	return h.s.tokenHolder(ctx, r)
}

func (h host) CheckTokens(invites []member.ID) {
	h.s.spawn(func(ctx context.Context) { h.s.checkTokens(ctx, invites) })
}

func (h host) MayHaveLostRevocations(ctx context.Context) bool {
	return h.s.marker.restored.Load() && h.s.AwaitIntact(op.WithTimeout(ctx, quorum.VoteWait)) != nil
}
