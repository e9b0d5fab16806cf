package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tidewater/internal/base/wire"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// An Order asks for some segments of a root to be read.
type Order struct {
	Root     history.Root
	Key      Key
	Spans    prolly.Spans // of the derived ranges; entries in each are tallied
	Segments []prolly.Subtree
}

// A Finding is what one segment yields.
type Finding struct {
	Segment int     `cbor:"1,keyasint,omitempty"` // its place in the order
	Records int64   `cbor:"2,keyasint,omitempty"`
	Tallies []Tally `cbor:"3,keyasint,omitempty"`
	Problem string  `cbor:"4,keyasint,omitempty"` // with the segment itself, and so with every copy
}

// Answers reports whether f, which came from another peer, fits the order.
func (f Finding) Answers(o Order) bool {
	return f.Segment >= 0 && f.Segment < len(o.Segments) &&
		!slices.ContainsFunc(f.Tallies, func(t Tally) bool { return t.Span < 0 || t.Span >= len(o.Spans) })
}

// A Reader reads the segments of one order. It is safe for concurrent use.
type Reader struct {
	order Order
	from  fetch.Reader
	rest  fetch.Reader
	log   *history.Past
}

// NewReader returns a Reader that takes segments from one place, and the rest of the root from another:
// its log, and the shares of crowded records.
func NewReader(ctx context.Context, o Order, segments, rest fetch.Reader) *Reader {
	return &Reader{o, segments, rest, history.NewPast(ctx, rest, history.Settled(o.Root.Hash))}
}

// errRecord marks a document that no commits of the root could have made.
var errRecord = errors.New("bad record")

// Read checks segment i, a node at a time. It fails only if the segment or the log can't be read.
func (r *Reader) Read(ctx context.Context, i int) (Finding, error) {
	seg := r.order.Segments[i]
	printer, err := newPrinter(r.order.Key)
	if err != nil {
		return Finding{}, err
	}
	t := teller{log: r.log, spans: r.order.Spans, printer: printer, tallies: make([]Tally, len(r.order.Spans))}
	t.shares = func(id []byte, f func([]byte, record.Share) error) error {
		return settle.Merger{Reader: r.rest}.EachStoredShare(ctx, r.order.Root, id, f)
	}
	entry := t.found
	if len(seg.Anchor) > 0 && index.Range(seg.Anchor[0]) == index.Documents {
		entry = t.document
	} else if len(seg.Anchor) == 0 || !slices.Contains(derivedRanges(), index.Range(seg.Anchor[0])) {
		return Finding{Segment: i, Problem: "there is no such range"}, nil
	}
	shape := prolly.NewChecker(seg, r.order.Root.Bits)
	_, err = r.from.Walk(ctx, fetch.Want{From: []prolly.Subtree{seg}}, func(_ prolly.Subtree, n *prolly.Node) error {
		return cmp.Or(shape.Visit(n), fetch.Entries(n, entry))
	})
	if err == nil {
		err = shape.Finish()
	}
	switch err = cmp.Or(r.log.Err(), err); {
	case errors.Is(err, prolly.ErrMalformed), errors.Is(err, errRecord):
		return Finding{Segment: i, Problem: err.Error()}, nil
	case err != nil:
		return Finding{}, err
	}
	return Finding{Segment: i, Records: t.records, Tallies: slices.DeleteFunc(t.tallies, func(t Tally) bool { return t.Found+t.Owed == 0 })}, nil
}

// A teller tallies the entries of one segment.
type teller struct {
	log     *history.Past
	shares  func(id []byte, f func(key []byte, s record.Share) error) error
	spans   prolly.Spans
	printer *printer
	deriver index.Deriver
	tallies []Tally // by span
	records int64
}

// tally returns where key is counted, if anywhere.
func (t *teller) tally(key []byte) *Tally {
	i := sort.Search(len(t.spans), func(i int) bool { return bytes.Compare(key, t.spans[i].Hi) < 0 })
	if i == len(t.spans) || bytes.Compare(key, t.spans[i].Lo) < 0 {
		return nil
	}
	t.tallies[i].Span = i
	return &t.tallies[i]
}

func (t *teller) found(key, value []byte) error {
	if tally := t.tally(key); tally != nil {
		tally.add(Tally{Found: 1, Sum: t.printer.print(key, value)})
	}
	return nil
}

func (t *teller) owed(key, value []byte) error {
	if tally := t.tally(key); tally != nil {
		p := t.printer.print(key, value)
		tally.add(Tally{Owed: 1, Sum: [2]uint64{-p[0], -p[1]}})
	}
	return nil
}

func (t *teller) document(key, value []byte) error {
	state := record.State(value)
	var err error
	logged := func(d record.Dot) {
		if !t.log.Has(d) {
			err = fmt.Errorf("it holds commit %d of writer %s, which the log lacks", d.Seq, d.Writer)
		}
	}
	if !state.Crowded() {
		err = state.Validate()
		state.Dots(logged)
	} else if sumErr := t.summary(index.ID(key), state, logged); errors.Is(sumErr, wire.ErrMalformed) {
		err = sumErr
	} else if sumErr != nil {
		return sumErr
	}
	if err != nil {
		return fmt.Errorf("%w %q: %w", errRecord, index.ID(key), err)
	}
	if state.Live() && !record.IsTaxon(index.ID(key)) {
		t.records++
	}
	return t.deriver.Changes(index.ID(key), nil, state, t.owed)
}

// summary holds a crowded record's summary against its shares, which are then owed.
func (t *teller) summary(id []byte, state record.State, dot func(record.Dot)) error {
	want, err := record.Summarize(func(f func(record.Share) error) error {
		return t.shares(id, func(_ []byte, s record.Share) error { return f(s) })
	})
	if err != nil {
		return err
	}
	err = t.shares(id, func(key []byte, s record.Share) error {
		dot(s.Dot)
		return cmp.Or(s.Validate(), t.owed(key, s.AppendValue(nil)))
	})
	if err == nil && !bytes.Equal(want, state) {
		err = fmt.Errorf("%w: its summary is not that of its shares", wire.ErrMalformed)
	}
	return err
}
