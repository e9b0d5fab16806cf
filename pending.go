package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/rescue"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
)

// A PendingRecord is a record that unsettled commits touch. Op, Time and Author are those of its last edit.
type PendingRecord struct {
	ID   string    `json:"id"`
	Op   string    `json:"op"`
	Time time.Time `json:"time"`
	Author
	Doc json.RawMessage `json:"doc,omitempty"` // as it now stands, unless it is deleted
	// Unchecked is set for a row that was deleted without its record, while that is out of reach. Another member's edit may keep it alive.
	Unchecked bool `json:"unchecked,omitempty"`
	// Edits are in order, in the form that Commit takes. It refuses those that would do the wrong thing without their
	// commits, such as concurrent ones. To commit a peer's work elsewhere, use DB.PendingEdits.
	Edits []json.RawMessage `json:"edits"`
}

// showAboard passes see the records that a filter selects in any taxon, until it has had enough or the next is not aboard.
func (p *Peer) showAboard(ctx context.Context, f Filter, see func([]byte, record.State) bool) {
	f.Taxon = nil
	_, _ = p.core.DB.Views.Query(core.Offline(ctx), p.core.DB.Head(), view.Query{Filter: index.Filter(f)}, func(key []byte, s record.State) error {
		if see(index.ID(key), s) {
			return view.Stop
		}
		return nil
	})
}

func (p *Peer) scanPending(ctx context.Context) view.Scan {
	return func(see func([]byte, record.State) bool) error {
		return p.core.DB.Views.EachPending(ctx, func(r view.PendingRecord) error { see(r.ID, r.State); return nil })
	}
}

// compilePending prepares a filter for pending records' values. The matcher is nil if it bounds only their ids.
func (p *Peer) compilePending(ctx context.Context, f Filter) (m *index.Matcher, notes []Unjudged, err error) {
	if m, err = index.Compile(index.Filter(f)); err != nil || !testsValues(f) {
		return nil, nil, err
	}
	if err := p.core.AwaitHead(ctx); err != nil {
		return nil, nil, err
	}
	showPending := p.scanPending(ctx)
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		err := showPending(see)
		p.showAboard(ctx, f, see)
		return err
	})
	if err == nil {
		err = p.core.DB.Views.Classify(ctx, p.core.DB.Head(), m, showPending)
	}
	if err == nil {
		notes, err = p.checkFilter(ctx, p.core.DB.Head(), f, showPending)
	}
	return m, notes, err
}

// PendingUnjudged implements DB.
func (p *Peer) PendingUnjudged(ctx context.Context, f Filter) ([]Unjudged, error) {
	if len(f.Taxon) == 0 && f.WKT+f.BBox+f.Event == "" {
		return nil, nil
	}
	ctx = fetch.ForReading(op.Begin(ctx))
	m, notes, err := p.compilePending(ctx, f)
	if err != nil {
		return nil, p.core.Explain(ctx, err)
	}
	var reading view.Reading
	if m = m.WithEdge(); f.WKT+f.BBox != "" {
		err = p.scanPending(ctx)(func(id []byte, s record.State) bool {
			if m.AtEdge(s) && m.Match(id, s) {
				reading.AtEdge.Add(1, string(id))
			}
			return false
		})
	}
	return slices.Concat(p.noteUnclassified(ctx, p.core.DB.Head(), f), notes, reading.Unjudged()), p.core.Explain(ctx, err)
}

// pendingMatcher returns the test of such a filter, or nil.
func (p *Peer) pendingMatcher(ctx context.Context, f Filter) (func([]byte, record.State) bool, error) {
	m, _, err := p.compilePending(ctx, f)
	if m == nil {
		return nil, err
	}
	return func(id []byte, s record.State) bool {
		if whole, err := p.core.DB.Views.Uncut(ctx, p.core.DB.Head(), id, s); err == nil {
			return m.Match(id, whole)
		}
		return m.MayMatch(id, s)
	}, err
}

// testsValues reports whether a filter has any condition but bounds of ids. An empty list is none, and is not encoded.
func testsValues(f Filter) bool {
	f.IDFrom, f.IDTo = "", ""
	conditions, _ := json.Marshal(index.Filter(f))
	return string(conditions) != "{}"
}

// Pending implements DB.
func (p *Peer) Pending(ctx context.Context, f Filter, w io.Writer) error {
	ctx = fetch.ForReading(op.Begin(ctx))
	if err := p.core.AwaitHead(ctx); err != nil {
		return fmt.Errorf("%w; pending --edits needs no station", err)
	}
	match, err := p.pendingMatcher(ctx, f)
	if err != nil {
		return p.core.Explain(ctx, err)
	}
	out := bufio.NewWriterSize(w, peer.OutputBytes)
	encoder, authors := newEncoder(out), atlas.NewAuthors(p.core.DB)
	ids := rescue.Filter{IDFrom: f.IDFrom, IDTo: f.IDTo}
	fetched := sync.OnceValue(func() bool { // the list must come at sea too
		return p.core.DB.Views.FetchUnderDeletedRows(p.core.OfflineIfAtSea(fetch.ForTrees(ctx), ""), p.core.DB.Head()) == nil
	})
	err = rescue.EachRecord(ctx, p.core.DB, func(r rescue.Record) error {
		if record.IsTaxon(r.ID) || !ids.HasID(r.ID) {
			return nil
		}
		if r.Unchecked && fetched() {
			if state, err := p.core.DB.Views.Get(core.Offline(ctx), p.core.DB.Head(), string(r.ID)); err == nil {
				r.State, r.IfAlive, r.Unchecked = state, nil, false
			}
		}
		if match != nil && !match(r.ID, r.State) && (r.IfAlive == nil || !match(r.ID, r.IfAlive)) {
			return nil
		}
		if whole, err := p.core.DB.Views.Uncut(ctx, p.core.DB.Head(), r.ID, r.State); err == nil { // its edits are worth listing anyway
			r.State = whole
		}
		line := PendingRecord{ID: string(r.ID), Op: r.Op.String(), Time: dotTime(r.Last), Author: p.author(authors.Of(ctx, r.Last))}
		for _, e := range r.Edits {
			line.Edits = append(line.Edits, e)
		}
		if line.Unchecked = r.Unchecked; r.State.Live() {
			line.Doc = r.State.AppendJSON(nil, r.ID)
		}
		return encoder.Encode(line)
	})
	if err != nil && !errors.Is(err, core.ErrPartial) {
		return p.core.Explain(ctx, err)
	}
	return cmp.Or(out.Flush(), peer.Unseen(err, "this member's commits that a swap or a file has brought back are not listed, "+
		"as they seem to have settled; pending --edits has them"))
}

// PendingEdits implements DB.
func (p *Peer) PendingEdits(ctx context.Context, f Filter, w io.Writer) error {
	ctx = fetch.ForReading(op.Begin(ctx))
	match, err := p.pendingMatcher(ctx, f)
	if err == nil {
		err = rescue.WriteOn(ctx, p.core.DB, p.core.JudgeBase(ctx), rescue.Filter{IDFrom: f.IDFrom, IDTo: f.IDTo, Match: match}, w)
	}
	if errors.Is(err, op.ErrUnreachable) {
		if _, stranded := recovery.Stranded(ctx, p.core.DB); stranded {
			return fmt.Errorf("%w; %v", err, recovery.ErrStranded)
		}
	}
	return p.core.Explain(ctx, err)
}
