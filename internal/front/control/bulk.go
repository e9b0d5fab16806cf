package control

import (
	"context"
	"io"

	"tidewater"
)

// The two ends of the calls that correct records in bulk, compare roots, and hand commits over by file.

func bulkRoutes(mux *router, db tidewater.DB) {
	handle(mux, "update", db.Update)
	handle(mux, "delete", db.Delete)
	handleDownload(mux, "diff-with", db.DiffWith)
	handleDownload(mux, "sync-to-file", func(ctx context.Context, _ none, w io.Writer) (tidewater.FileSyncResult, error) {
		return db.SyncToFile(ctx, w)
	})
	handleUpload(mux, "sync-from-file", func(ctx context.Context, r io.Reader, _ none) (tidewater.FileSyncResult, error) {
		return db.SyncFromFile(ctx, r)
	})
}

func (c *Client) Update(ctx context.Context, u tidewater.Update) (tidewater.CorrectionResult, error) {
	return call[tidewater.CorrectionResult](ctx, c, "update", u)
}

func (c *Client) Delete(ctx context.Context, s tidewater.Selection) (tidewater.CorrectionResult, error) {
	return call[tidewater.CorrectionResult](ctx, c, "delete", s)
}

func (c *Client) DiffWith(ctx context.Context, q tidewater.DiffQuery, w io.Writer) (tidewater.DiffStat, error) {
	return exchange[tidewater.DiffStat](ctx, c, "diff-with", q, nil, w)
}

func (c *Client) SyncToFile(ctx context.Context, w io.Writer) (tidewater.FileSyncResult, error) {
	return exchange[tidewater.FileSyncResult](ctx, c, "sync-to-file", none{}, nil, w)
}

func (c *Client) SyncFromFile(ctx context.Context, r io.Reader) (tidewater.FileSyncResult, error) {
	return exchange[tidewater.FileSyncResult](ctx, c, "sync-from-file", none{}, r, io.Discard)
}
