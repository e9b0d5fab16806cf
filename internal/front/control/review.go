package control

import (
	"context"

	"tidewater"
)

// The two ends of the calls that tell what has come since a root.

func reviewRoutes(mux *router, db tidewater.FullDB) {
	handle(mux, "log", db.LogWith)
}

func (c *Client) LogWith(ctx context.Context, q tidewater.LogQuery) ([]tidewater.CommitInfo, error) {
	return call[[]tidewater.CommitInfo](ctx, c, "log", q)
}
