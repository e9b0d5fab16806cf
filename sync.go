package tidewater

import (
	"context"
	"encoding/json"

	"tidewater/internal/model/index"
	"tidewater/internal/peer"
)

// Sync implements DB.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	result, err := p.core.Sync(ctx, peer.SyncOptions{
		Peer: o.Peer, Filter: (*index.Filter)(o.Filter), NoWait: o.NoWait, Recompute: o.Recompute,
	})
	return SyncResult(result), err
}

// MarshalJSON writes a count of conflicts that is not known as null.
func (r SyncResult) MarshalJSON() ([]byte, error) {
	type fields SyncResult
	if r.Settled && r.ConflictsError == "" {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Conflicts *int64 `json:"conflicts"`
	}{fields: fields(r)})
}
