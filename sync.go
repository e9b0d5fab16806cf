package tidewater

import (
	"context"
	"encoding/json"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/net/boat"
	"tidewater/internal/peer"
)

// Sync implements DB.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	if err := refuseAboard(o.Filter); err != nil {
		return SyncResult{}, err
	}
	result, err := p.core.Sync(ctx, peer.SyncOptions{
		Peer: o.Peer, Filter: (*index.Filter)(o.Filter), NoWait: o.NoWait, Quick: o.Quick, Recompute: o.Recompute,
		DryRun: o.DryRun, MaxBytes: o.MaxBytes,
	})
	return SyncResult(result), err
}

// MarshalJSON writes a count of conflicts that is not known as null.
func (r SyncResult) MarshalJSON() ([]byte, error) {
	type fields SyncResult
	if r.Settled && r.ConflictsError == "" && !r.DryRun {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Conflicts *int64 `json:"conflicts"`
	}{fields: fields(r)})
}

// FileSyncResult describes a hand-over by file.
type FileSyncResult struct {
	Commits  int64  `json:"commits"` // in the file, whether this peer had them or not
	Edits    int64  `json:"edits"`
	Root     string `json:"root"`                // the head, afterwards; it may be empty if that is damaged
	Carried  int64  `json:"carried"`             // as in SyncResult
	SetAside int64  `json:"set_aside,omitempty"` // likewise
}

// SyncToFile implements DB.
func (p *Peer) SyncToFile(ctx context.Context, w io.Writer) (FileSyncResult, error) {
	ctx = op.Begin(ctx)
	given, err := p.core.Boat.WriteFile(ctx, w)
	if err != nil {
		return FileSyncResult{}, err
	}
	return p.fileSyncResult(ctx, given)
}

// SyncFromFile implements DB.
func (p *Peer) SyncFromFile(ctx context.Context, r io.Reader) (FileSyncResult, error) {
	ctx = op.Begin(ctx)
	if err := p.core.DB.RefuseIfRetired(); err != nil {
		return FileSyncResult{}, err
	} else if err := p.core.AwaitHead(ctx); err != nil {
		return FileSyncResult{}, err
	}
	taken, err := p.core.ReadFile(ctx, r)
	if err != nil {
		return FileSyncResult{}, err
	}
	p.core.NoteWrite()
	return p.fileSyncResult(ctx, taken)
}

func (p *Peer) fileSyncResult(ctx context.Context, file boat.Given) (FileSyncResult, error) {
	holdings := p.core.DB.Commits.Holdings()
	backlog, err := p.core.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return FileSyncResult{}, err
	}
	root, _, err := p.nameHead(ctx, holdings)
	return FileSyncResult{
		Commits: file.Commits, Edits: file.Edits, Root: root, Carried: backlog.Carried, SetAside: backlog.Aside,
	}, err
}
