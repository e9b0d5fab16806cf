package station

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
)

// A builder does its share of one stage of a round. It reports twice: when the
// segments are built, and when they are on two disks. A builder of documents
// then holds its derived rows until the coordinator ends the stream.
var buildMethod = link.Method{Name: "build", MaxBytes: 1 << 30, Idle: link.Forever}

const (
	// buildPatience is how long a builder waits for old nodes before the round is given up.
	buildPatience = 4 * time.Second
	// crowdPatience is the same for a large round in a large fleet. There some source is always
	// slow, being at work on the same round, and hundreds of shares would be thrown away for it.
	crowdPatience = 30 * time.Second
)

// patience is how long a round's work waits for other stations.
func (s *Station) patience(bulk bool) time.Duration {
	if bulk && s.inLargeFleet() {
		return crowdPatience
	}
	return buildPatience
}

type buildRequest struct {
	Tasks   []prolly.Task
	Inline  [][]byte `cbor:",omitempty"`
	Sources []source `cbor:",omitempty"`
	Down    []member.ID
	Bulk    bool
	// Unshipped says that the other custodians build the same segments themselves.
	Unshipped bool
	// MayDecline lets the builder leave out the tasks whose old segments it would have to fetch.
	MayDecline bool `cbor:",omitempty"`

	// For documents only:
	Base history.Root
	// Grid is the root by whose cells changes are reported. It is one that has been
	// spread, as Base may not have: every builder would then fetch it from the coordinator.
	Grid   history.Root
	Parts  []history.Part  `cbor:",omitempty"`
	Repair *history.Repair `cbor:",omitempty"`
}

type buildReport struct {
	Outcome  settle.Outcome `cbor:",omitzero"`
	Inline   [][]byte       `cbor:",omitempty"` // the derived rows,
	Set      uint64         `cbor:",omitempty"` // or where to pull them
	Declined []int          `cbor:",omitempty"` // positions among the tasks, ascending
	// Why the share could not be built, where that is no fault of the builder's:
	LostSource *member.ID `cbor:",omitempty"`
	LostData   string     `cbor:",omitempty"`
}

func compareAnchors(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) }

// spansOf returns the keys of the tasks, with neighbours joined.
func spansOf(tasks []prolly.Task) (spans prolly.Spans) {
	for _, t := range tasks {
		spans = spans.Append(t.Span)
	}
	return spans
}

func (s *Station) serveBuild(ctx context.Context, stream *link.Stream) error {
	defer s.db.Work()()
	var req buildRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	ctx = op.WithTimeout(ctx, s.patience(req.Bulk))
	y := &yard{s: s, down: req.Down, bulk: req.Bulk, unshipped: req.Unshipped, couriers: s.newCouriers(shipMethod(req.Bulk))}
	derived := s.shop.Space.NewSet()
	defer derived.Close()
	var report buildReport
	if req.MayDecline {
		req.Tasks, report.Declined = s.decline(req.Tasks)
	}
	var err error
	if report.Outcome, err = s.buildShare(ctx, req, stream.Peer().ID, y, derived); err != nil {
		y.couriers.cancel()
		if lost, ok := errors.AsType[pullError](err); ok {
			return stream.Send(buildReport{LostSource: &lost.holder})
		} else if errors.Is(err, op.ErrUnreachable) {
			return stream.Send(buildReport{LostData: err.Error()})
		}
		return err
	}
	if !req.inlines(derived) {
		var withdraw func()
		report.Set, withdraw = s.share(derived)
		defer withdraw()
	} else {
		report.Inline, err = inlineRows(derived, everything)
	}
	if err == nil {
		err = stream.Send(report)
	}
	if err != nil {
		y.couriers.cancel()
		return err
	}
	if err := y.secure(ctx); err != nil {
		return err
	}
	if err := stream.Send(buildReport{}); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, stream) // until the round ends
	return nil
}

func (s *Station) buildShare(ctx context.Context, req buildRequest, coordinator member.ID, y *yard, derived *sheet.Set) (settle.Outcome, error) {
	began := time.Now()
	pulled := s.shop.Space.NewSet()
	defer pulled.Close()
	job := settle.Job{Base: req.Base, Tasks: req.Tasks, Rows: []*sheet.Set{pulled}, Sampled: req.Bulk, Build: y.build}
	var remote []source
	for _, from := range req.Sources {
		if set, err := s.shared(from.Set); err == nil && from.Holder == s.self {
			job.Rows = append(job.Rows, set)
		} else {
			remote = append(remote, from)
		}
	}
	in := s.pullAll(ctx, remote, spansOf(req.Tasks), pulled)
	defer in.stop()
	job.Await = in.await

	var grid settle.Grid
	g, gatherCtx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.holdOld(gatherCtx, req.Tasks, req.Down) })
	if len(req.Parts) > 0 && req.Bulk {
		g.Go(func() (err error) {
			grid, err = s.gridOf(gatherCtx, req.Grid, coordinator)
			return err
		})
	}
	g.Go(func() error { return addBlocks(pulled, req.Inline) })
	if err := g.Wait(); err != nil {
		return settle.Outcome{}, err
	}
	if req.Bulk {
		defer func() {
			s.log.Info("built", "documents", len(req.Parts) > 0, "segments", len(req.Tasks), "pulled_rows", pulled.Rows(),
				"pulling", in.lastMoved().Sub(began).Round(time.Millisecond), "in_all", time.Since(began).Round(time.Millisecond))
		}()
	} else if len(remote) == 0 {
		defer s.rota.hurry()()
	}
	if len(req.Parts) == 0 {
		job.Consume = len(s.others()) == 0 // else they may be pulling the same rows
		return s.shop.Indexes(ctx, job)
	}
	outcome, err := s.shop.Documents(ctx, job, settle.NewBatch(ctx, s.shop.Reader.Source(nil, coordinator), req.Base, history.Plan{Parts: req.Parts, Repair: req.Repair}), grid, derived)
	if err != nil || grid != nil || req.inlines(derived) {
		return outcome, err
	}
	// A few small patches have changed large records, so the coordinator won't see the rows after all.
	if grid, err = s.gridOf(ctx, req.Grid, coordinator); err != nil {
		return outcome, err
	}
	cover, err := grid.Cover(derived)
	outcome.Cells = grid.Cells(cover)
	return outcome, err
}

// inlines reports whether derived rows go back with the report.
func (req buildRequest) inlines(derived *sheet.Set) bool {
	return derived.Rows() == 0 || !req.Bulk && derived.Bytes() <= 4*inlineBytes
}

// gridOf returns the grid of a root that may still be on its way to this station.
func (s *Station) gridOf(ctx context.Context, root history.Root, coordinator member.ID) (settle.Grid, error) {
	if !s.feed.source().IsZero() {
		s.awaitFrames(ctx, root)
	}
	if err := s.shop.Reader.RefreshBeside(ctx, history.Tree(s.Head().Top), history.Tree(root.Top), fetch.Top, s.topSources(coordinator)...); err != nil {
		return nil, err
	}
	return s.shop.Grid(ctx, root)
}

func (s *Station) holdsOld(t prolly.Task) bool {
	return !slices.ContainsFunc(t.Old, func(old prolly.Subtree) bool { return !s.holdsWhole(old.Hash) })
}

// decline leaves out the tasks that this station can't start on. It is usually
// the third custodian, whose copy of the last large round is still on its way.
func (s *Station) decline(tasks []prolly.Task) (taken []prolly.Task, declined []int) {
	for i, t := range tasks {
		if s.holdsOld(t) {
			taken = append(taken, t)
		} else {
			declined = append(declined, i)
		}
	}
	return taken, declined
}

// holdOld fetches the parts of old segments that the tasks need and this station lacks.
func (s *Station) holdOld(ctx context.Context, tasks []prolly.Task, down []member.ID) error {
	tasks = slices.DeleteFunc(slices.Clone(tasks), s.holdsOld)
	if len(tasks) == 0 {
		return nil
	}
	old, spans := settle.OldSegments(tasks), index.Selection{Spans: spansOf(tasks)}
	isUp := func(id member.ID) bool { return !slices.Contains(down, id) }
	if slices.ContainsFunc(old, func(seg prolly.Subtree) bool { return !slices.ContainsFunc(s.roster().Custodians(seg.Anchor), isUp) }) {
		ctx = op.WithTimeout(ctx, buildPatience) // nobody is likely to have it, however long we wait
	}
	// A custodian that is merely a round behind has nearly every leaf. If it
	// fetched whole segments, it would fall further behind, and slow its sources too.
	own := slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !s.inCustody(seg.Anchor) })
	if err := s.shop.Reader.Ensure(ctx, fetch.Want{From: own, Select: spans, Depth: fetch.Inner}); err != nil {
		return err
	}
	return s.shop.Reader.Secure(ctx, fetch.Want{From: old, Select: spans})
}
