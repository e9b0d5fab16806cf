package custody

import (
	"context"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// shelveVouched fetches and shelves, unread, the large runs that two stations vouch for. A large upload is relayed to only
// two of its custodians, and the others would each spend as long on decoding it as the station that took it.
func (j *job) shelveVouched(ctx context.Context, runs []history.Info) error {
	large := slices.DeleteFunc(slices.Clone(runs), func(r history.Info) bool { return r.Edits < exchange.LargeUpload })
	ctx = fetch.ForKeeping(ctx)
	for _, info := range j.x.Vouched(ctx, large) {
		if err := j.db.SecureRun(ctx, info); err != nil {
			return err
		}
		c, err := chunk.GetOne(ctx, j.store, info.Hash)
		if err != nil {
			return err
		}
		run, err := history.ParseRun(c)
		if err != nil {
			return err
		} else if err := j.db.ShelveChecked(new(chunk.Batch), []history.Info{info.CompletedBy(run)}); err != nil {
			return err
		}
	}
	return nil
}
