package tidewater

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
)

// A ChangesQuery asks for the records that have changed ashore since a root, and match a filter before or after.
type ChangesQuery struct {
	Since  string `json:"since,omitempty"` // the Root of the last result; empty for the beginning
	Filter Filter `json:"filter"`
	// Wait is how long to wait for a root that Since lacks, if there is none yet.
	Wait time.Duration `json:"wait,omitempty"`
}

// ChangesResult says where to go on from.
type ChangesResult struct {
	Root     string     `json:"root"`
	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// ChangesInterval is how often one who waits for changes asks a station.
const ChangesInterval = time.Second

// Changes implements DB.
func (p *Peer) Changes(ctx context.Context, q ChangesQuery, w io.Writer) (ChangesResult, error) {
	ctx = op.Begin(ctx)
	if _, err := index.Compile(index.Filter(q.Filter)); err != nil {
		return ChangesResult{}, err
	} else if q.Since == "" {
		q.Since = p.core.DB.Empty().Hash.String()
	}
	since, err := p.core.DB.Roots.Resolve(ctx, q.Since)
	if err != nil {
		return ChangesResult{}, explainChanges(err)
	}
	result := ChangesResult{Root: since.Hash.String()}
	for end := time.Now().Add(q.Wait); ; ctx = op.Afresh(ctx) {
		root, isNew, err := p.newerThan(ctx, since.Version)
		if err != nil {
			return ChangesResult{}, explainChanges(p.core.Explain(ctx, err, since.Version))
		} else if isNew {
			result.Root = root.Hash.String()
			break
		} else if !time.Now().Before(end) {
			return result, nil
		} else if err := op.Sleep(ctx, min(ChangesInterval, time.Until(end))); err != nil {
			return ChangesResult{}, err
		}
	}
	stat, err := p.DiffWith(ctx, DiffQuery{From: q.Since, To: result.Root, Filter: q.Filter}, w)
	if err != nil {
		return ChangesResult{}, explainChanges(err)
	}
	result.Unjudged = stat.Unjudged
	return result, nil
}

// newerThan returns the newest settled root. A station that lags behind since has nothing new, so a feed never goes back.
func (p *Peer) newerThan(ctx context.Context, since history.Version) (_ history.Root, isNew bool, _ error) {
	newest, err := p.newest(ctx)
	if err != nil {
		return history.Root{}, false, err
	}
	root, err := p.core.DB.Base(ctx, newest)
	if err != nil {
		return root, false, err
	}
	held, err := history.NewPast(ctx, p.core.DB.Reader(), since).HasRoot(root.Hash)
	return root, !held, err
}

// explainChanges lets no part pass for an answer, as the next call would go on from after what it lacks.
func explainChanges(err error) error {
	switch {
	case errors.Is(err, ErrPartial):
		return op.Unreachable("no station is in reach, so the changes are not known; ask again with the same root")
	case errors.Is(err, ErrCollected):
		return fmt.Errorf("%w; start again with no root, which gives every record, and share a tag of a root that must last", err)
	}
	return err
}
