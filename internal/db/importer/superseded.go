package importer

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
)

// numberedSince is the first folder version that numbers NDJSON's lines with one id. Earlier ones kept the last.
const numberedSince = 12

// withoutSuperseded drops those of an id's sorted lines that such a build has passed over in this file.
func (p *plan) withoutSuperseded(ctx context.Context, key []byte, values [][]byte) ([][]byte, error) {
	if len(values) < 2 || p.ledger.count() == 0 && p.ledger.old.Tree.IsZero() {
		return values, nil
	}
	kept, err := p.digestsKeptAsLast(ctx, index.ID(key))
	if err != nil || len(kept) == 0 {
		return values, err
	}
	first := 0
	for i, value := range values {
		r := readRow(key, value)
		if r.repeat { // of a table, which every build has numbered
			return values, nil
		} else if slices.ContainsFunc(append(r.earlierDigests(), r.print.digest()), func(d uint64) bool { return slices.Contains(kept, d) }) {
			first = i
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, value := range values[:first] {
		if err := p.amender.Drop(readRow(key, value).line); err != nil {
			return nil, err
		}
	}
	return values[first:], nil
}

// digestsKeptAsLast returns the rows that those builds have imported under an id, from what may be this file.
func (p *plan) digestsKeptAsLast(ctx context.Context, id []byte) (digests []uint64, _ error) {
	h, err := p.reader.history(ctx, id)
	if err != nil || !h.stands() {
		return nil, err
	} else if h.old != nil {
		digests = append(digests, h.old.standing())
	}
	for _, e := range p.reader.entries {
		sameFile := e.label.File == p.Table.File || e.label.File == 0 || p.Table.File == 0
		if e.Kind != history.Revert && e.label.Reading < numberedSince && sameFile {
			digests = append(digests, e.print.digest())
		}
	}
	return digests, nil
}
