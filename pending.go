package tidewater

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"reflect"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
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
	Doc   json.RawMessage   `json:"doc,omitempty"` // as it now stands, unless it is deleted
	Edits []json.RawMessage `json:"edits"`         // in order, in the form that Commit takes
}

// showAboard passes see the records that a filter selects in any taxon, until it has had enough or the next is not aboard.
func (p *Peer) showAboard(ctx context.Context, f Filter, see func([]byte, record.State) bool) {
	f.Taxon = nil
	_, _ = p.core.DB.Query(atlas.Offline(ctx), p.core.DB.Head(), atlas.Query{Filter: index.Filter(f)}, func(key []byte, s record.State) error {
		if see(index.ID(key), s) {
			return atlas.Stop
		}
		return nil
	})
}

// Pending implements DB.
func (p *Peer) Pending(ctx context.Context, f Filter, w io.Writer) error {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return err
	}
	m, err := index.Compile(index.Filter(f))
	if err != nil {
		return err
	}
	ctx = fetch.ForReading(ctx)
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		err := atlas.EachPending(ctx, p.core.DB, func(r atlas.PendingRecord) error { see(r.ID, r.State); return nil })
		p.showAboard(ctx, f, see)
		return err
	})
	if err != nil {
		return p.core.Explain(ctx, err)
	}
	out := bufio.NewWriterSize(w, peer.OutputBytes)
	encoder, authors, all := newEncoder(out), atlas.NewAuthors(p.core.DB), reflect.ValueOf(f).IsZero()
	err = atlas.EachPending(ctx, p.core.DB, func(r atlas.PendingRecord) error {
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
		return p.core.Explain(ctx, err)
	}
	return out.Flush()
}
