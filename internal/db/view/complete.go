package view

import (
	"context"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// RowsAlone returns those of some documents that show a pending import's row, while the store lacks whatever lies under it.
func (v *View) RowsAlone(ctx context.Context, keys prolly.Keys) (map[string]Coverage, error) {
	rows := map[string]Coverage{}
	return rows, v.EachEdited(keys, func(batch []Edited) error {
		isRow := func(e Edited) bool { return e.imported && !e.put }
		err := v.readBaseIfHeld(ctx, batch, isRow)
		for _, e := range batch {
			if isRow(e) && !e.needsBase {
				rows[string(e.key)] = e.Coverage
			}
		}
		return err
	})
}

// EachShareOf returns the way to the shares of a document with the given state.
func (v *View) EachShareOf(ctx context.Context, key []byte, state record.State) func(func(record.Share) error) error {
	return func(f func(record.Share) error) error {
		if state.Crowded() {
			return v.WithCrowd(ctx, key, func(c *settle.Crowd) error { return c.Each(f) })
		}
		shares, err := state.ActiveShares()
		for i := 0; i < len(shares) && err == nil; i++ {
			err = f(shares[i])
		}
		return err
	}
}
