package station

import (
	"context"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
)

// custodyHost is the station as package custody sees it.
type custodyHost struct{ s *Station }

func (h custodyHost) Heads() []history.Root         { return h.s.heads.list() }
func (h custodyHost) HeadsChanged() <-chan struct{} { return h.s.heads.changed.listen() }
func (h custodyHost) NamesLock() sync.Locker        { return &h.s.heads.changing }
func (h custodyHost) Unpublished() []history.Root   { return h.s.driver.roots() }
func (h custodyHost) ServingCalls() bool            { return h.s.servingCalls() }
func (h custodyHost) Working() bool                 { return h.s.working() }
func (h custodyHost) Holds(heads []chunk.Hash)      { h.s.driver.holds(heads) }

func (h custodyHost) Replay(ctx context.Context, base, root history.Root) error {
	return h.s.driver.replay(ctx, epoch.Replay{Base: base, Root: root})
}

func (h custodyHost) Hear(ctx context.Context, heads []history.Root, from member.ID) error {
	return h.s.hear(ctx, heads, from)
}

func (h custodyHost) HoldTop(ctx context.Context, root history.Root, from member.ID) error {
	return h.s.holdTop(ctx, root, from)
}

func (h custodyHost) HoldBase(ctx context.Context, base chunk.Hash) error {
	_, err := h.s.holdBase(ctx, base)
	return err
}

func (h custodyHost) Unsettled(ctx context.Context) ([]history.Info, error) {
	return h.s.unsettled(ctx)
}

// serving reports whether a request is under way of one of these methods, or of their variants.
func (s *Station) serving(methods ...string) bool {
	return slices.ContainsFunc(s.x.Node.Usage(), func(u link.Usage) bool {
		family, _, _ := strings.Cut(u.Method, ".")
		return u.Running > 0 && slices.Contains(methods, family)
	})
}

// servingCalls reports whether this station is doing something that a boat waits for.
func (s *Station) servingCalls() bool {
	return s.working() || s.serving("sync", "relay", "vote", "copy")
}

// working leaves out calls that are uploading or waiting, which take little of the station.
func (s *Station) working() bool {
	return s.driver.busy.Load() > 0 || s.serving("rows", "walk", "deliver", "parcel", "recipes")
}

// Custody returns the part that repairs, collects and rebalances what this station stores.
func (s *Station) Custody() *custody.Custodian { return s.custody }

// Forgot tells the station that its store has lost notes, so that it must do
// all that it does after a start: it may be on an old disk.
func (s *Station) Forgot() {
	s.stepWitness((*quorum.Witness).Forget)
	s.custody.Forgot()
}
