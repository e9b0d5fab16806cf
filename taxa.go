package tidewater

import (
	"context"
	"io"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/classification"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// TaxaOptions are the optional parts of an import of taxa.
type TaxaOptions struct {
	Message string `json:"message,omitempty"`
}

// TaxaResult describes an imported classification.
type TaxaResult struct {
	Root    string `json:"root"`
	Taxa    int64  `json:"taxa"`    // read
	Changed int64  `json:"changed"` // names that are new, gone or changed
}

// ImportTaxa implements DB.
func (p *Peer) ImportTaxa(ctx context.Context, taxa io.Reader, o TaxaOptions) (TaxaResult, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return TaxaResult{}, err
	}
	w, err := classification.Import(ctx, p.core.DB, taxa, o.Message)
	if err != nil {
		return TaxaResult{}, err
	}
	result := TaxaResult{Root: w.Root.String(), Taxa: w.Taxa, Changed: w.Changed}
	return result, p.settleIfAlone(ctx, result.Root)
}

// AllTaxa returns the filter with which Keep holds the whole classification.
func AllTaxa() Filter { return Filter{IDFrom: record.TaxonPrefix} }

// checkFilter refuses a search that looks like a slip, or may miss records of its taxa, or else says what it can't judge.
// It is of all records unless among passes some.
func (p *Peer) checkFilter(ctx context.Context, version history.Version, f Filter, among view.Scan) ([]Unjudged, error) {
	if err := index.CheckSlips(index.Filter(f)); err != nil {
		return nil, err
	}
	notes, err := p.core.DB.Views.CheckSearch(ctx, p.searchCheck(ctx, version, f, among))
	return notes, p.core.Explain(ctx, err, version)
}

func (p *Peer) searchCheck(ctx context.Context, version history.Version, f Filter, among view.Scan) view.SearchCheck {
	atSea := sync.OnceValue(func() bool {
		probing := ctx
		if op.Timeout(ctx) > 0 {
			probing = op.Within(ctx, atlas.LookupTimeout)
		}
		return core.IsOffline(p.core.OfflineIfAtSea(probing, ""))
	})
	return view.SearchCheck{Version: version, Filter: index.Filter(f), Among: among, AtSea: atSea}
}

// checkFilterAt is checkFilter for a root by its name.
func (p *Peer) checkFilterAt(ctx context.Context, name string, f Filter) ([]Unjudged, error) {
	if len(f.Taxon) == 0 && !f.StatedOnly && f.Event == "" && !f.Aboard {
		return nil, index.CheckSlips(index.Filter(f))
	}
	ctx = fetch.ForTrees(ctx)
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, name)
	defer release()
	if err != nil {
		return nil, p.core.Explain(ctx, err)
	}
	return p.checkFilter(ctx, root.Version, f, nil)
}

// noteUnclassified is QueryResult.Unclassified for the results that have no such field.
func (p *Peer) noteUnclassified(ctx context.Context, version history.Version, f Filter) []Unjudged {
	if !p.core.DB.Views.LacksTaxa(ctx, version, index.Filter(f)) {
		return nil
	}
	return []Unjudged{{Kind: "unclassified", Message: "A taxon is in no classification, so it matches only the records that name it, " +
		"and no synonyms. To find all that lies under it, import one with `taxa import`."}}
}
