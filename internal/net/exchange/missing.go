package exchange

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// MissingMethod asks a station what the stations in reach lack of its head and commits. It reads no copy.
var MissingMethod = link.Method{Name: "missing", Least: member.Reader, MaxConcurrent: 1, MaxBytes: 1 << 10}

// Missing asks the given station or, if that is zero, the nearest.
func (x *Exchange) Missing(ctx context.Context, station member.ID) (missing []string, err error) {
	ctx, cancel := op.Limit(ctx, op.AtMost(ctx, op.FirstContactTimeout))
	defer cancel()
	if station.IsZero() {
		if station, err = x.Nearest(ctx); err != nil {
			return nil, err
		}
	}
	return link.Call[bool, []string](ctx, x.Node, link.Target{ID: station}, MissingMethod, true)
}
