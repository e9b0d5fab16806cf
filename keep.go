package tidewater

import (
	"context"
	"fmt"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/index"
)

// Measure implements DB.
func (p *Peer) Measure(ctx context.Context, f Filter) (Size, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return Size{}, err
	}
	stale := p.stale("")
	if f.Aboard {
		counted, err := p.Query(ctx, Query{Filter: f, Count: true}, io.Discard)
		return Size{Records: counted.Records, Aboard: true, Stale: stale}, err
	}
	c, err := p.core.DB.Keeper.Measure(ctx, index.Filter(f))
	return Size{Records: int64(c.Entries), Bytes: int64(c.Bytes), TaxaBytes: int64(c.TaxaBytes), Aboard: c.Held, Stale: stale}, err
}

// Keep implements DB.
func (p *Peer) Keep(ctx context.Context, f Filter) (KeepResult, error) {
	ctx = op.Begin(ctx)
	if err := refuseAboard(&f); err != nil {
		return KeepResult{}, err
	} else if err := p.core.AwaitHead(ctx); err != nil {
		return KeepResult{}, err
	}
	notes, err := p.checkFilter(ctx, p.core.DB.Head(), f, nil)
	if err != nil {
		return KeepResult{}, err
	}
	tally, stale := credit.Tally{}, p.stale("")
	version, records, err := p.core.DB.Keeper.Keep(ctx, index.Filter(f), tally.Add)
	if err != nil {
		return KeepResult{}, p.core.ExplainAtHead(ctx, err)
	}
	p.core.LearnKeptAuthors(ctx, tally)
	noting, finder := p.core.CreditFinder(ctx, version)
	finder.Outlines = true // which a sync leaves ashore
	if err := finder.Note(noting, tally); err != nil {
		return KeepResult{}, fmt.Errorf("the records are kept, but can't be exported to a file yet: %w; sync, or keep them again, in port", err)
	}
	notes = append(notes, p.noteUnclassified(ctx, version, f)...)
	named, err := p.core.DB.Roots.Name(ctx, version)
	return KeepResult{Root: named.Hash.String(), Records: records, Stale: stale, Unjudged: notes}, err
}

// Release implements DB.
func (p *Peer) Release(ctx context.Context, f *Filter) (int, error) {
	ctx = op.Begin(ctx)
	return p.core.DB.Keeper.Release(ctx, (*index.Filter)(f))
}

// Tag implements DB.
func (p *Peer) Tag(ctx context.Context, name, root string) (string, error) {
	return p.core.Tag(ctx, name, root)
}

// Untag implements DB.
func (p *Peer) Untag(ctx context.Context, name string) error {
	return p.core.Untag(ctx, name)
}

// ShareTag implements DB.
func (p *Peer) ShareTag(ctx context.Context, name, root string) (string, error) {
	return p.core.ShareTag(ctx, name, root)
}

// UnshareTag implements DB.
func (p *Peer) UnshareTag(ctx context.Context, name string) error {
	return p.core.UnshareTag(ctx, name)
}

// Collect implements DB.
func (p *Peer) Collect(ctx context.Context) (CollectResult, error) {
	result, err := p.core.Collect(ctx)
	return CollectResult(result), err
}
