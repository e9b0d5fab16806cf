package tidewater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
)

// Commit implements DB.
func (p *Peer) Commit(ctx context.Context, edits io.Reader, o CommitOptions) (CommitResult, error) {
	ctx = op.Begin(ctx)
	var w atlas.Written
	var err error
	if ctx = askIf(ctx, o.Ask); o.Parent == "" {
		w, err = p.db.Commit(ctx, edits, nil, o.Message)
	} else {
		bases := p.db.Head().Bases
		if w, err = p.db.CommitOn(ctx, edits, o.Parent, o.Message); err == nil && !slices.Equal(bases, p.db.Head().Bases) {
			p.noteKeptCredits(ctx, false) // the kept areas have moved to that root
		}
	}
	if err != nil {
		return CommitResult{}, err
	}
	p.noteWrite()
	return CommitResult{Root: w.Root.String(), Edits: w.Edits}, nil
}

func askIf(ctx context.Context, ask bool) context.Context {
	if ask {
		return atlas.AskFirst(ctx)
	}
	return ctx
}

func (p *Peer) noteWrite() {
	select {
	case p.wrote <- struct{}{}:
	default:
	}
}

// Import implements DB. The only station of an atlas also settles the records,
// so that they are indexed; on any other peer they wait for a sync.
func (p *Peer) Import(ctx context.Context, records io.Reader, o ImportOptions) (ImportResult, error) {
	ctx = op.Begin(ctx)
	if err := p.awaitHead(ctx); err != nil {
		return ImportResult{}, err
	}
	w, err := p.db.Import(askIf(ctx, o.Ask), records, atlas.ImportOptions{Message: o.Message, Replace: o.Replace, DryRun: o.DryRun, NamedAfter: o.NamedAfter, Corrects: o.Corrects})
	if err != nil {
		return ImportResult{}, err
	}
	result := ImportResult{Root: w.Root.String(), Records: w.Lines, Unchecked: w.Unchecked, Removed: w.Removed, NotRemoved: w.NotRemoved}
	if w.Unchecked == 0 {
		result.ImportCounts = &ImportCounts{New: w.New, Changed: w.Changed, Unchanged: w.Unchanged, Contested: w.Contested}
	}
	if o.DryRun || w.Root.IsZero() {
		head, err := p.db.Resolve(ctx, "")
		result.Root = head.Hash.String()
		return result, err
	}
	if !p.isOnlyStation() {
		p.noteWrite()
		return result, nil
	}
	_, err = p.Sync(ctx, SyncOptions{})
	if errors.Is(err, op.ErrUnreachable) { // to pass that on would say that nothing was imported
		p.log.Warn("the records are saved, but not indexed yet; run sync", "error", err)
		p.noteWrite()
		return result, nil
	} else if err != nil {
		return result, fmt.Errorf("the records are saved as root %s, but not indexed; run sync: %w", result.Root, err)
	}
	return result, nil
}

// newEncoder writes JSON that leaves values as they went in.
func newEncoder(w io.Writer) *json.Encoder {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	return e
}

// Merge implements DB.
func (p *Peer) Merge(ctx context.Context, roots []string) (string, error) {
	ctx = op.Begin(ctx)
	if len(roots) == 0 {
		return "", op.BadInput("name at least one root to merge")
	}
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		var err error
		if versions[i], err = p.db.ResolveToMerge(ctx, root); err != nil {
			return "", err
		}
	}
	root, err := p.db.Merge(ctx, versions...)
	if err != nil {
		return "", err
	}
	return root.Hash.String(), nil
}

func (p *Peer) versions(ctx context.Context, roots ...string) ([]history.Version, error) {
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		named, release, err := p.db.ResolveToRead(ctx, root)
		if release(); err != nil {
			return nil, err
		}
		versions[i] = named.Version
	}
	return versions, nil
}
