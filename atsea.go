package tidewater

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/member"
)

// probeTimeout is how long a read without a timeout waits for a station's first sign of life before it answers from what is aboard.
const probeTimeout = 2 * time.Second

// maxAside is what an operation with a timeout may spend, on top of that, on a question that it can do without.
const maxAside = 800 * time.Millisecond

// asideLimit returns how long such a question may take: d, if the operation has no timeout.
func asideLimit(ctx context.Context, d time.Duration) time.Duration {
	if op.Timeout(ctx) > 0 {
		return op.AtMost(ctx, maxAside)
	}
	return d
}

// offlineIfAtSea returns an atlas.Offline context if this is a boat or reader, and no station answers.
// A caller who names a root and a timeout wants exactly that root or a failure, as from a query.
func (p *Peer) offlineIfAtSea(ctx context.Context, root string) context.Context {
	timeout := op.Timeout(ctx)
	switch {
	case p.isStation() || root != "" && timeout > 0:
		return ctx
	case timeout == 0 && p.adrift.Load() && !p.online():
		return atlas.Offline(ctx)
	}
	began := time.Now()
	station, err := p.probe(ctx)
	if ctx = op.Charge(ctx, time.Since(began)); err != nil { // a sign of life is no progress
		return atlas.Offline(ctx)
	}
	return directory.Reached(ctx, station)
}

// probe returns a station that answers. Without a timeout it soon gives up on silence, but not on a link that is only slow.
func (p *Peer) probe(ctx context.Context) (member.ID, error) {
	if timeout := op.Timeout(ctx); timeout > 0 {
		return p.directory.Reach(ctx, timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	defer time.AfterFunc(probeTimeout, func() {
		if !p.node.ShoreHeardSince(began) {
			cancel()
		}
	}).Stop()
	return p.directory.Reach(ctx, op.FirstContactTimeout)
}

func (p *Peer) explainIfOffline(ctx context.Context, err error) error {
	if atlas.IsOffline(ctx) {
		return p.explain(ctx, err)
	}
	return err
}

// A partial is an ErrPartial that says what is missing.
type partial string

func (what partial) Error() string { return string(what) }
func (partial) Unwrap() []error    { return []error{ErrPartial, ErrUnreachable} }

// unseen gives the ErrPartial of a read at sea its words, and returns any other error as it is.
func unseen(err error, what string) error {
	if errors.Is(err, ErrPartial) {
		return partial("No station is in reach, so " + what + ".")
	}
	return err
}

// A PendingRecord is a record that unsettled commits touch. Op, Time and Author are those of its last edit.
type PendingRecord struct {
	ID   string    `json:"id"`
	Op   string    `json:"op"`
	Time time.Time `json:"time"`
	Author
	Doc   json.RawMessage   `json:"doc,omitempty"` // as it now stands, unless it is deleted
	Edits []json.RawMessage `json:"edits"`         // in order, in the form that Commit takes
}

// showAboard passes see the records that a filter selects in any taxon, until it has had enough or the next is not aboard.
func (p *Peer) showAboard(ctx context.Context, f Filter, see func([]byte, record.State) bool) {
	f.Taxon = nil
	_, _ = p.db.Query(atlas.Offline(ctx), p.db.Head(), atlas.Query{Filter: index.Filter(f)}, func(key []byte, s record.State) error {
		if see(index.ID(key), s) {
			return atlas.Stop
		}
		return nil
	})
}

// Pending implements DB.
func (p *Peer) Pending(ctx context.Context, f Filter, w io.Writer) error {
	ctx = op.Begin(ctx)
	if err := p.awaitHead(ctx); err != nil {
		return err
	}
	m, err := index.Compile(index.Filter(f))
	if err != nil {
		return err
	}
	ctx = fetch.ForReading(ctx)
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		err := atlas.EachPending(ctx, p.db, func(r atlas.PendingRecord) error { see(r.ID, r.State); return nil })
		p.showAboard(ctx, f, see)
		return err
	})
	if err != nil {
		return p.explain(ctx, err)
	}
	out := bufio.NewWriterSize(w, outputBytes)
	encoder, authors, all := newEncoder(out), atlas.NewAuthors(p.db), reflect.ValueOf(f).IsZero()
	err = atlas.EachPending(ctx, p.db, func(r atlas.PendingRecord) error {
		if !all && !m.Match(r.ID, r.State) {
			return nil
		}
		line := PendingRecord{ID: string(r.ID), Time: dotTime(r.Last), Author: p.author(authors.Of(ctx, r.Last))}
		if line.Op, line.Edits = r.LastOp.String(), []json.RawMessage{}; r.LastOp.Whole() {
			line.Op = "put"
		}
		for _, e := range r.Edits {
			line.Edits = append(line.Edits, e)
		}
		if r.State.Live() {
			line.Doc = r.State.AppendJSON(nil, r.ID)
		}
		return encoder.Encode(line)
	})
	if err != nil {
		return p.explain(ctx, err)
	}
	return out.Flush()
}
