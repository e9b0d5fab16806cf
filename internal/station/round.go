package station

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/settle"
)

// A settled is a root whose segments are each on two stations. Its top tree and log are only here.
type settled struct {
	root      history.Root
	frames    []chunk.Frame // of those, the ones that are new
	conflicts []settle.Conflicts
	offers    []*offer // that had a part in it
	postponed []*offer // that were too slow for the main lane
}

const (
	// Up to this many edits, every custodian builds its index segments itself. That
	// takes three times the work, and saves the round trip of shipping them.
	recomputeEdits = 8 << 10
	// A round that hears nothing for silencePatience, and a second more for every
	// slowestEdits edits of one builder's, does without the builders that it is waiting for.
	silencePatience = 15 * time.Second
	slowestEdits    = 5000
)

var errOutgrown = errors.New("more is waiting than the round holds")

// holderLost fails a round that must be made up anew, as one of its offers may be gone.
type holderLost struct{ holder member.ID }

func (e holderLost) Error() string {
	return fmt.Sprintf("a builder could not reach station %s, which holds the edits", e.holder)
}

// A round takes one batch of commits through both stages. When a builder fails,
// only its share is built again, elsewhere.
type round struct {
	s      *Station
	base   history.Root
	grid   settle.Grid // of documents.request.Grid, once rows that are not inline need it
	plan   history.Plan
	offers []*offer
	bulk   bool

	documents, indexes stage
	events             chan event
	avoid              []member.ID // builders that have failed
}

// settle applies what it can of the offers to base, on the custodians. Halfway,
// it gives up with errOutgrown if outgrown, which may be nil, says so. For hurried, see choose.
func (s *Station) settle(ctx context.Context, base history.Root, offers, hurried []*offer, outgrown func() bool) (settled, error) {
	// The builders hold their derived rows for as long as ctx lasts.
	ctx, cancel := context.WithCancel(op.WithTimeout(ctx, buildPatience))
	defer cancel()
	chosen, err := s.choose(ctx, base, offers, hurried)
	if err != nil || len(chosen.Parts) == 0 {
		return settled{root: base, postponed: chosen.postponed}, err
	}
	if chosen.Recomputes() && base != s.db.Empty() {
		return s.recompute(ctx, base, offers, hurried)
	}
	offers, release, err := s.offerAgain(ctx, chosen)
	if err != nil {
		return settled{}, err
	}
	defer release()
	r := &round{s: s, base: base, plan: chosen.Plan, offers: offers, events: make(chan event, 1024)}
	r.bulk = slices.ContainsFunc(offers, func(o *offer) bool { return !o.small() })
	r.documents = stage{round: r, builders: 1, request: buildRequest{Base: base, Grid: s.Head(), Parts: chosen.Parts, Repair: chosen.Repair}}
	r.indexes = stage{round: r, builders: 1}

	began := time.Now()
	if err := r.buildDocuments(ctx); err != nil {
		return settled{}, err
	}
	if outgrown != nil && outgrown() {
		return settled{}, errOutgrown
	}
	documentsBuilt := time.Now()
	outcome := r.documents.outcome()
	if err := r.buildIndexes(ctx, outcome); err != nil {
		return settled{}, err
	}
	result, err := r.assemble(ctx, outcome)
	if err == nil {
		result.offers, result.postponed = chosen.used, chosen.postponed
		s.kin.Pedigrees.Inherit(result.root.Hash, base.Hash)
		s.metrics.round(r.edits(), documentsBuilt.Sub(began), time.Since(documentsBuilt))
		s.log.Info("settled", "root", result.root.Hash.Short(), "runs", len(chosen.Parts), "edits", r.edits(), "segments", len(r.documents.tasks)+len(r.indexes.tasks),
			"documents", documentsBuilt.Sub(began).Round(time.Millisecond), "indexes", time.Since(documentsBuilt).Round(time.Millisecond))
	}
	return result, err
}

func (r *round) loadGrid(ctx context.Context) (err error) {
	if r.grid == nil {
		r.grid, err = r.s.shop.Grid(ctx, r.documents.request.Grid)
	}
	return err
}

func (r *round) edits() (n uint64) {
	for _, p := range r.plan.All() {
		n += p.Edits
	}
	return n
}

// buildDocuments returns once every document segment is built, though maybe not yet copied.
func (r *round) buildDocuments(ctx context.Context) error {
	var anchors []settle.Anchor
	var in inputs
	for _, o := range r.offers {
		anchors, in.inline = append(anchors, o.Anchors...), append(in.inline, o.Inline...)
		if o.small() {
			continue
		}
		if err := r.loadGrid(ctx); err != nil {
			return err
		}
		in.held = append(in.held, input{o.Source, r.grid.Cells(o.Cover), o.Sample})
	}
	r.documents.inputs = func() inputs { return in }
	if err := r.documents.plan(ctx, settle.NewBatch(ctx, r.s.shop.Reader, r.base, r.plan).Anchors(anchors), nil); err != nil {
		return err
	}
	for !r.documents.all(1, (*share).hasRows) {
		if err := r.documents.launch(ctx, (*share).alive); err != nil {
			return err
		}
		if err := r.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

// derived returns the rows that the builders of documents now hold for the indexes.
func (r *round) derived() (in inputs) {
	for _, sh := range r.documents.shares {
		if !sh.hasRows() {
			continue
		}
		if in.inline = append(in.inline, sh.report.Inline...); sh.report.Set != 0 {
			in.held = append(in.held, input{source{sh.builder, sh.report.Set}, sh.report.Outcome.Cells, sh.report.Outcome.Sample})
		}
	}
	return in
}

// buildIndexes returns once every segment of both stages is on two disks.
func (r *round) buildIndexes(ctx context.Context, outcome settle.Outcome) error {
	documents, indexes := &r.documents, &r.indexes
	if indexes.inputs = r.derived; r.edits() <= recomputeEdits && len(r.derived().held) == 0 && r.s.needsCopy() {
		indexes.builders = member.Copies
	}
	if err := indexes.plan(ctx, outcome.Added, outcome.Removed); err != nil {
		return err
	}
	for !documents.all(1, (*share).safe) || !indexes.all(indexes.needed(), (*share).safe) {
		// A builder of documents that fails once its segments are safe matters only if its rows are still needed.
		good, launched := (*share).promising, indexes.all(indexes.needed(), (*share).promising)
		if !launched {
			good = (*share).alive
		}
		err := documents.launch(ctx, good)
		if err == nil && !launched && documents.all(1, (*share).hasRows) {
			err = indexes.launch(ctx, (*share).promising)
		}
		if err == nil {
			err = r.await(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// await takes in what builders have said, or waits for the next. Its callers then
// go through every task, which costs too much to do for each of hundreds of reports.
func (r *round) await(ctx context.Context) error {
	select {
	case e := <-r.events:
		err := r.heed(e)
		for err == nil && len(r.events) > 0 {
			err = r.heed(<-r.events)
		}
		return err
	case <-time.After(r.silence()):
		return r.doWithoutSilent()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// silence is how long the round waits to hear from any builder. In a large fleet each has a small part of the edits.
func (r *round) silence() time.Duration {
	parts := max(uint64(len(r.s.roster().Stations()))/(smallFleet/2), 1)
	return max(silencePatience, 2*r.s.patience(r.bulk)) + time.Duration(r.edits()/parts/slowestEdits)*time.Second
}

// heed takes in one thing that a builder says, or its failure.
func (r *round) heed(e event) error {
	sh, report := e.share, e.report
	switch {
	case sh.failed && !e.secured:
	case e.err != nil:
		return r.doWithout(sh.builder, e.err)
	case e.secured:
		sh.secured = true
	case report.LostData != "":
		return op.Unreachable("%s", report.LostData)
	case report.LostSource != nil && sh.stage == &r.indexes:
		sh.failed = true
		return r.doWithout(*report.LostSource, fmt.Errorf("station %s could not pull rows from it", sh.builder))
	case report.LostSource != nil:
		// Derived rows can be made again elsewhere; an offer's edits can't.
		if len(r.avoid) > 0 || r.s.x.Health.Down(*report.LostSource) {
			return holderLost{*report.LostSource}
		}
		return r.doWithout(sh.builder, holderLost{*report.LostSource})
	default:
		if err := sh.accept(report); err != nil {
			return r.doWithout(sh.builder, err)
		}
	}
	return nil
}

// doWithoutSilent gives up on builders that answer pings but don't finish, as with
// a disk that hangs. If they are many, it is the fleet that is slow, and it waits on.
func (r *round) doWithoutSilent() error {
	silent := map[member.ID]bool{}
	for _, sh := range slices.Concat(r.documents.shares, r.indexes.shares) {
		if sh.alive() && !sh.safe() {
			silent[sh.builder] = true
		}
	}
	if 3*(len(silent)+len(r.down())) > len(r.s.roster().Stations()) {
		return nil
	}
	for id := range silent {
		if err := r.doWithout(id, errors.New("it is taking too long")); err != nil {
			return err
		}
	}
	return nil
}

// doWithout gives up on all of a builder's shares.
func (r *round) doWithout(builder member.ID, cause error) error {
	for _, sh := range slices.Concat(r.documents.shares, r.indexes.shares) {
		sh.failed = sh.failed || sh.builder == builder
	}
	if slices.Contains(r.avoid, builder) {
		return nil
	}
	r.s.log.Warn("a round goes on without a station", "peer", builder, "error", cause)
	r.avoid = append(r.avoid, builder)
	r.s.metrics.failures.Inc()
	if len(r.avoid) >= len(r.s.roster().Stations()) {
		return fmt.Errorf("station %s: %w", builder, cause)
	}
	return nil
}

// assemble makes the root if the sums agree, once the runs too are on two stations.
func (r *round) assemble(ctx context.Context, outcome settle.Outcome) (result settled, err error) {
	result.conflicts = outcome.Conflicts
	done := sync.OnceFunc(r.s.rota.hurry())
	defer done()
	sink := frameSink{r.s, func(f chunk.Frame) { result.frames = append(result.frames, f) }}
	log, err := r.plan.Log(ctx, r.s.shop.Reader, sink, r.base)
	if err != nil {
		return settled{}, err
	}
	tasks, built := slices.Concat(r.documents.tasks, r.indexes.tasks), slices.Concat(r.documents.built, r.indexes.built)
	var total settle.Sums
	total.Add(slices.Concat(r.documents.sums, r.indexes.sums)...)
	if err := r.s.shop.Check(ctx, r.base, r.plan, tasks, built, total); err != nil {
		return settled{}, err
	}
	if result.root, err = r.s.shop.Assemble(ctx, sink, r.base, tasks, built, log); err != nil {
		return settled{}, err
	}
	done()
	deadline := time.After(copyPatience)
	for _, o := range r.offers {
		if err := o.awaitCopied(ctx, deadline); err != nil {
			return settled{}, err
		}
	}
	return result, nil
}
