package tidewater

import (
	"context"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/classification"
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

// ImportTaxa implements FullDB.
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
