package importer

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// Builds up to folder version 8 read a workbook's id 0007 as 7. A row keeps that former id if it was imported so.

// earlierKey returns the key under which this member has imported the like rows of which r is one, if that is another.
func (p *plan) earlierKey(ctx context.Context, key []byte, r row) (_ []byte, renamed bool, _ error) {
	if r.former == nil {
		key, renamed = p.renaming.of(key)
		return key, renamed, nil
	}
	own, err := p.reader.history(ctx, index.ID(key))
	if err != nil || own.stands() {
		return key, false, err
	}
	was, err := p.reader.history(ctx, index.ID(r.former))
	ofWorkbook := len(was.last) == 0 || was.last[0].label.Sheet != ""
	if err != nil || !was.stands() || !ofWorkbook && !r.isLastOf(&was) && !r.wasMisread(&was) || p.hasKey(r.former) {
		return key, false, err
	}
	return r.former, true, nil
}

// checkFormerIDs refuses new rows that a record shows under their former id, as another member has imported them so.
func (p *plan) checkFormerIDs(ctx context.Context, rows []*row) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.former == nil || r.live || r.past.stands() })
	var keys prolly.Keys
	for _, r := range rows {
		keys = append(keys, r.former)
	}
	keys = slices.CompactFunc(settle.SortKeys(keys), bytes.Equal)
	states, _, err := p.records.states(ctx, keys)
	if err != nil {
		return err
	}
	for _, r := range rows {
		i, _ := slices.BinarySearchFunc(keys, r.former, bytes.Compare)
		if states[i].Live() && slices.Contains(append(r.earlierDigests(), r.print.digest()), xxh3.Hash(states[i].AppendShown(nil))) {
			return op.BadInput("the atlas has the row %q as %q, without its cell's format. It would be there twice, so nothing was imported; "+
				"give the column of ids the format General, or if they are different records, give --id-prefix", r.id(), index.ID(r.former))
		}
	}
	return nil
}
