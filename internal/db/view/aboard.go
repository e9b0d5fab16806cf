package view

import (
	"bytes"
	"context"
	"errors"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
)

// Nothing aboard can show that no other member has a record of some haul or data set, so at sea a search for one has no
// whole answer. A filter with Aboard asks for the part that there is. It is read as a search of the documents, whose
// entries are whatever the store holds of the base, in any range.

// aboardNote goes with every such answer.
var aboardNote = unjudged.Note{Kind: "aboard", Message: "Only the records that are aboard were searched. Others may match too."}

// eachHeldMatch passes f the base's records in the store that may match a filter, as documents, each once and in order.
func (v *View) eachHeldMatch(ctx context.Context, filter index.Filter, match func([]byte, record.State) bool, f func(key, state []byte) error) error {
	set := v.db.cfg.Space.NewSet()
	defer set.Close()
	w := set.NewWriter()
	var key, last, longest []byte
	var err error
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time} {
		err = errors.Join(err, v.db.scanHeld(ctx, v.Base, index.Selection{Range: r, Filter: filter}, func(entry, state []byte) error {
			if entry[0] != byte(r) {
				return nil
			}
			if key = index.DocKey(key[:0], index.ID(entry)); record.IsTaxon(index.ID(key)) || !match(key, state) {
				return nil
			}
			return w.Add(key, state)
		}))
	}
	if err = errors.Join(err, w.Close()); err != nil {
		return err
	}
	it := set.Read(nil, nil)
	defer it.Close()
	for more := it.Next(); more; {
		last, longest = append(last[:0], it.Key()...), longest[:0]
		for ; more && bytes.Equal(it.Key(), last); more = it.Next() {
			if len(it.Value()) > len(longest) { // an index's entry may be cut
				longest = append(longest[:0], it.Value()...)
			}
		}
		if err := f(last, longest); err != nil {
			return err
		}
	}
	return it.Err()
}
