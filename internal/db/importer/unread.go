package importer

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// Builds up to folder version 10 took a heading such as "eventDate (UTC)" for no term, and made ids without its cells.
// Those ids don't tell one day's rows from another's, so no row keeps one. See journal/files-with-two-readings.md.

// checkUnreadIDs refuses new rows that those builds would have written to a record which has such a heading as a field.
// It counts those for which it can't tell, and likewise those that may be under a loose id. To refuse them would stop each
// new log with such a heading or an accent in its name, at sea, for good.
func (p *plan) checkUnreadIDs(ctx context.Context, rows []*row) error {
	var keys prolly.Keys
	for _, r := range rows {
		if !r.live && !r.past.stands() {
			keys = append(keys, r.unread...)
		}
	}
	keys = slices.CompactFunc(settle.SortKeys(keys), bytes.Equal)
	states, reached, err := p.records.states(ctx, keys)
	for i, state := range states {
		for _, s := range p.scopes {
			at := slices.IndexFunc(s.Unread, func(name string) bool { return !state.Lookup(record.NameOf(name)).IsNull() })
			if at >= 0 {
				return op.BadInput("an earlier version has imported such rows with ids that were made without %q, as in %q. They would "+
					"be there twice, so nothing was imported; revert that import, or keep its ids with --map %q for each such column; "+
					"if they are different records, give --id-prefix", s.Unread[at], index.ID(keys[i]), s.Unread[at]+"="+s.Unread[at])
			}
		}
	}
	if err != nil {
		return err
	}
	isOutOfReach := func(key []byte) bool {
		i, found := slices.BinarySearchFunc(keys, key, bytes.Compare)
		return found && !reached[i]
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range rows {
		mayBeLoose := r.loose != nil && p.looseUnread && !r.moved && !r.live && !r.past.stands()
		if mayBeLoose || slices.ContainsFunc(r.unread, isOutOfReach) {
			p.result.MayDouble.Add(1, string(r.id()))
		}
	}
	return nil
}
