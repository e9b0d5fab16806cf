package control

import (
	"context"
	"io"

	"tidewater"
)

// The two ends of the calls that tell what has come since a root.

func reviewRoutes(mux *router, db tidewater.DB) {
	handle(mux, "log", db.LogWith)
	handle(mux, "review", db.Review)
	handleDownload(mux, "changes", db.Changes)
}

func (c *Client) LogWith(ctx context.Context, q tidewater.LogQuery) ([]tidewater.CommitInfo, error) {
	return call[[]tidewater.CommitInfo](ctx, c, "log", q)
}

func (c *Client) Review(ctx context.Context, since string) (tidewater.Review, error) {
	return call[tidewater.Review](ctx, c, "review", since)
}

func (c *Client) Changes(ctx context.Context, q tidewater.ChangesQuery, w io.Writer) (tidewater.ChangesResult, error) {
	return exchange[tidewater.ChangesResult](ctx, c, "changes", q, nil, w)
}
