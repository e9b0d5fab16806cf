package control

import (
	"context"

	"tidewater"
)

// The two ends of the calls about rules and publishing.

func publishRoutes(mux *router, db tidewater.FullDB) {
	handle(mux, "set-rules", db.SetRules)
	handle(mux, "rules", func(ctx context.Context, _ none) (tidewater.RuleSet, error) { return db.Rules(ctx) })
	handle(mux, "publications", func(ctx context.Context, _ none) ([]tidewater.Publication, error) { return db.Publications(ctx) })
}

func (c *Client) SetRules(ctx context.Context, yaml string) (tidewater.RuleSet, error) {
	return call[tidewater.RuleSet](ctx, c, "set-rules", yaml)
}

func (c *Client) Rules(ctx context.Context) (tidewater.RuleSet, error) {
	return call[tidewater.RuleSet](ctx, c, "rules", none{})
}

func (c *Client) Publications(ctx context.Context) ([]tidewater.Publication, error) {
	return call[[]tidewater.Publication](ctx, c, "publications", none{})
}
