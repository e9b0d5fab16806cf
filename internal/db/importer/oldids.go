package importer

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// The oldest builds gave a row its event's date even if it had a year, month and day of its own. An id that is made of
// a date was then another, so a file that they imported, for any member, would double its records.

// An oldID is the id that those builds made for a row.
type oldID struct {
	key      []byte // of its document
	date     []byte // the row's: see appendOwnDate
	imported bool   // by this member, with one of those builds
}

var dateParts = []record.Name{record.NameOf("year"), record.NameOf("month"), record.NameOf("day")}

// appendOwnDate appends the year, month and day among some fields, in a form that doesn't depend on their spelling.
func appendOwnDate(dst, fields []byte) []byte {
	for it := record.Iterate(fields); it.Next(); {
		if !slices.ContainsFunc(dateParts, func(name record.Name) bool { return bytes.Equal(name, it.Name) }) {
			continue
		}
		if n, err := strconv.ParseFloat(string(it.Value.Bytes), 64); err == nil {
			dst = strconv.AppendFloat(append(dst, it.Name...), n, 'g', -1, 64)
		}
	}
	return dst
}

// readOldID keeps a row's oldID only if the row is new to this member, and notes what the old log has under it.
func (p *plan) readOldID(ctx context.Context, r *row) error {
	if r.oldID == nil || r.past.known {
		r.oldID = nil
		return nil
	}
	past, err := p.reader.history(ctx, index.ID(r.oldID.key))
	r.oldID.imported = past.old != nil && past.old.standing() != 0 && !past.old.apart()
	return err
}

// checkOldIDs refuses rows that are in the atlas under their oldID. They have been looked up under their own.
func (p *plan) checkOldIDs(ctx context.Context, rows []*row) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.oldID == nil || r.live && !r.oldID.imported })
	var keys prolly.Keys
	for _, r := range rows {
		keys = append(keys, r.oldID.key)
	}
	keys = slices.CompactFunc(settle.SortKeys(keys), bytes.Equal)
	states, reached, err := p.records.states(ctx, keys)
	if err != nil {
		return err
	}
	for _, r := range rows {
		i, _ := slices.BinarySearchFunc(keys, r.oldID.key, bytes.Compare)
		if r.oldID.mayHoldRow(states[i], reached[i]) {
			return op.BadInput("an older build has imported these rows with their event's date in their ids, as in %q, in place of their own. "+
				"They would be there twice, so nothing was imported; revert that import, or delete the records of the rows that have "+
				"a date of their own, and import again", index.ID(keys[i]))
		}
		if !reached[i] && p.Founded < sameIDsSince {
			r.unchecked = true
			p.oldIDsUnread.Store(true)
		} else if !reached[i] { // only an older atlas's export can have brought such ids
			p.mu.Lock()
			p.result.MayDouble.Add(1, string(r.id()))
			p.mu.Unlock()
		}
	}
	return nil
}

// sameIDsSince is the first folder version that makes all ids as this one does.
const sameIDsSince = 11

// checkOldIDsRead refuses the first import of a file whose rows may be under old ids that are out of reach.
func (p *plan) checkOldIDsRead() error {
	if !p.oldIDsUnread.Load() || p.Corrects || p.Replace || len(p.comparisons) > 0 {
		return nil
	}
	return op.Unreachable("these ids are made of dates that folder version 1 read otherwise, and whether anyone imported the rows with " +
		"that is out of reach, so nothing was imported; import the file with a station in reach, or give --corrects if nobody has")
}

// mayHoldRow reports whether the record under an old id may be the row. The id may also be that of a like row of the
// same event which has no date of its own, and which a later build has imported.
func (o *oldID) mayHoldRow(state record.State, reached bool) bool {
	if !reached {
		return o.imported
	} else if o.imported || !state.Live() {
		return state.Live()
	}
	shares, _ := state.Shares() // a crowded record has none here, and counts as edited
	if slices.ContainsFunc(shares, func(s record.Share) bool { return s.Stamp == record.Import }) {
		return false
	}
	date, edited := appendOwnDate(nil, state.AppendShown(nil)), len(shares) != 1 || shares[0].Stamp != 0
	return len(date) > 0 && (edited || bytes.Equal(date, o.date))
}
