package tidewater

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
)

// This file feeds a copy of the atlas.

// A ChangesQuery asks for the records in which a copy of one root may differ from the stations' newest, even if it has
// taken some changes since. With a filter, those are the records that match at either root, or may have in between.
type ChangesQuery struct {
	Since  string `json:"since,omitempty"` // the Root of the last result; empty for a copy that is empty
	Filter Filter `json:"filter"`
	// Wait is how long to wait for a root that Since lacks, if there is none yet.
	Wait time.Duration `json:"wait,omitempty"`
}

// ChangesResult says where to go on from.
type ChangesResult struct {
	Root     string     `json:"root"`
	Stale    *Stale     `json:"stale,omitempty"`    // only on a station that has been restored from a backup, and is the only one
	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// ChangesInterval is how often one who waits for changes asks a station.
const ChangesInterval = time.Second

// Changes implements DB.
func (p *Peer) Changes(ctx context.Context, q ChangesQuery, w io.Writer) (ChangesResult, error) {
	ctx = fetch.ForReading(op.Begin(ctx))
	isEmpty := q.Since == "" // so it has taken no lines either
	if _, err := index.Compile(index.Filter(q.Filter)); err != nil {
		return ChangesResult{}, err
	} else if isEmpty {
		q.Since = p.core.DB.Empty().Hash.String()
	}
	since, err := p.core.DB.Roots.Resolve(ctx, q.Since)
	if err != nil {
		return ChangesResult{}, explainChanges(err)
	}
	result := ChangesResult{Root: since.Hash.String()}
	if p.core.IsRestoredAlone() {
		result.Stale = &Stale{Restored: true}
	}
	for end := time.Now().Add(q.Wait); ; ctx = op.Afresh(ctx) {
		root, isNew, err := p.awaitNewest(ctx, since.Version)
		if err != nil {
			return ChangesResult{}, explainChanges(err)
		} else if isNew {
			result.Root = root.Hash.String()
			break
		} else if !time.Now().Before(end) {
			return result, nil
		} else if err := op.Sleep(ctx, min(ChangesInterval, time.Until(end))); err != nil {
			return ChangesResult{}, err
		}
	}
	stat, err := reread(ctx, p, w, func(ctx context.Context, w io.Writer) (DiffStat, error) {
		return p.diff(ctx, DiffQuery{From: q.Since, To: result.Root, Filter: q.Filter}, !isEmpty, w)
	}, q.Since, result.Root)
	if err != nil {
		return ChangesResult{}, explainChanges(err)
	}
	result.Unjudged = stat.Unjudged
	return result, nil
}

// interim returns the edits of the commits that one version has and another lacks.
func (p *Peer) interim(from, to history.Version) view.Interim {
	return func(ctx context.Context, evenOfOne bool, f func(command record.Dot, e record.Edit) error) error {
		ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
		commits, err := blame.Selection{Since: from, Aboard: core.IsOffline(ctx)}.Log(ctx, p.core.DB, to, 0)
		if err != nil || len(commits) < 2 && !evenOfOne {
			return err
		}
		return blame.EditsOf(ctx, p.core.DB, commits, func(i int, e record.Edit) error {
			return f(record.Dot{Writer: commits[i].Dot.Writer, Seq: commits[i].Dot.Seq - uint64(commits[i].Before)}, e)
		})
	}
}

var (
	errCutOff = op.Unreachable("this station can't reach most of the others, so the changes are not known; ask again with the same root")
	errApart  = op.Unreachable("the stations' newest root lacks commits of the one to go on from, as after a split or before a sync; " +
		"ask again with the same root or, if those commits are lost for good, start again with an empty copy and no root")
)

// awaitNewest is newerThan, but waits for the stations to come together.
func (p *Peer) awaitNewest(ctx context.Context, since history.Version) (root history.Root, isNew bool, err error) {
	mayPass := func() bool { return err == errCutOff || err == errApart }
	if root, isNew, err = p.newerThan(ctx, since); !mayPass() {
		return root, isNew, p.core.Explain(ctx, err, since)
	}
	reason := err
	failure := exchange.Retry(ctx, "follow the stations", func(waiting context.Context, _ func()) (bool, error) {
		root, isNew, err = p.newerThan(op.Afresh(waiting), since) // as the same answer again is no progress
		return !errors.Is(err, ErrUnreachable), err
	})
	if errors.Is(failure, ErrUnreachable) {
		return root, false, reason
	}
	return root, isNew, failure
}

// newerThan returns the newest settled root. A feed never goes back: a station that lags behind since has nothing new,
// and a root that is beside it is errApart.
func (p *Peer) newerThan(ctx context.Context, since history.Version) (_ history.Root, isNew bool, _ error) {
	newest, err := p.newestAshore(ctx)
	if err != nil {
		return history.Root{}, false, err
	}
	root, err := p.core.DB.Base(ctx, newest)
	if err != nil {
		return root, false, err
	}
	if held, err := history.NewPast(ctx, p.core.DB.Reader(), since).HasRoot(root.Hash); held || err != nil {
		return root, false, err
	}
	return root, true, p.refuseIfApart(ctx, root, since)
}

// newestAshore takes a station's own head only while that follows the others.
func (p *Peer) newestAshore(ctx context.Context) (history.Version, error) {
	if err := p.core.AwaitHead(ctx); err != nil {
		return history.Version{}, err
	}
	switch station := p.core.WorkingStation(); {
	case p.core.IsOnlyStation() || station != nil && !station.IsStale():
		return p.core.DB.Head(), nil
	case station != nil:
		return history.Version{}, errCutOff
	}
	root, err := p.core.NewestRoot(ctx)
	return history.Settled(root), err
}

func (p *Peer) refuseIfApart(ctx context.Context, root history.Root, since history.Version) error {
	past := history.NewPast(ctx, p.core.DB.Reader(), history.Settled(root.Hash))
	for _, base := range since.Bases {
		if held, err := past.HasRoot(base); err != nil {
			return err
		} else if !held {
			return errApart
		}
	}
	lacked, err := p.core.DB.Ancestry().Lacks(ctx, root, since.Tips)
	if err == nil && len(lacked) > 0 {
		return errApart
	}
	return err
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
