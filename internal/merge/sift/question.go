// Package sift answers a question about some segments of a root: which leaves have a filter's matches, or how many
// matches there are. It reads segments in parallel, and skips those that it can rule out from memory.
//
// An answer's bytes depend only on the question and the segments, so two stations can be seen to agree.
package sift

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Question is about the matches of a selection's filter, in that selection of a settled root.
type Question struct {
	Top        chunk.Hash      `cbor:"1,keyasint"`
	Select     index.Selection `cbor:"2,keyasint"`
	Classified bool            `cbor:"3,keyasint,omitempty"` // the root may have a classification
	// Tally asks for counts. Without it, the question is which leaves have matches.
	Tally *tally.Spec `cbor:"4,keyasint,omitempty"`
	// Except has the packed ids of records that are not to be counted, as the asker has pending edits of them.
	Except []byte `cbor:"5,keyasint,omitempty"`
	// Skip and Take, unless that is 0, confine the question to some of the selected segments.
	Skip uint32 `cbor:"6,keyasint,omitempty"`
	Take uint32 `cbor:"7,keyasint,omitempty"`
}

// An Answer is that of some segments.
type Answer struct {
	Spans   prolly.Spans `cbor:"1,keyasint,omitempty"` // of the leaves that have matches
	Entries uint64       `cbor:"2,keyasint,omitempty"` // in those leaves
	Names   []string     `cbor:"3,keyasint,omitempty"` // of those matches, that the classification puts in the filter's taxa
	Sums    *tally.Sums  `cbor:"4,keyasint,omitempty"`
}

// An Outcome is what asking others has come to.
type Outcome struct {
	Answers    []Answer
	Unanswered []prolly.Subtree // the segments that none of those is about
	Segments   int              // of the question
}

// Join returns the leaves and names of answers about different segments.
func Join(answers []Answer) (all Answer) {
	var spans prolly.Spans
	for _, a := range answers {
		spans, all.Entries, all.Names = append(spans, a.Spans...), all.Entries+a.Entries, append(all.Names, a.Names...)
	}
	slices.SortFunc(spans, func(a, b prolly.Span) int { return bytes.Compare(a.Lo, b.Lo) })
	for _, s := range spans {
		all.Spans = all.Spans.Append(s)
	}
	slices.Sort(all.Names)
	all.Names = slices.Compact(all.Names)
	return all
}

// Segments lists those that the question is about, in order.
func (q Question) Segments(ctx context.Context, r fetch.Reader) ([]prolly.Subtree, error) {
	sel, err := q.Select.Selector()
	if err != nil {
		return nil, err
	}
	top := fetch.Want{From: history.Tree(q.Top), Select: q.Select, Depth: fetch.Top}
	if err := r.Ensure(ctx, top); err != nil && !fetch.MayCarryOn(ctx, err) {
		return nil, err
	}
	segments, err := prolly.Segments(ctx, r, q.Top, sel)
	if n := uint64(len(segments)); q.Take > 0 {
		segments = segments[min(uint64(q.Skip), n):min(uint64(q.Skip)+uint64(q.Take), n)]
	}
	return segments, err
}

// IDs is a list of ids in ascending order.
type IDs []byte

// maxIDBytes has room for the ids of a port call's 200,000 edits, twice over.
const maxIDBytes = 16 << 20

// A long list waits for memory before it is unpacked.
var shortLists, longLists = zstdpool.NewDecoders(256 << 10), zstdpool.NewDecoders(maxIDBytes)

// Add adds an id, unless the list is full.
func (l *IDs) Add(id []byte) (added bool) {
	if added = len(*l)+len(id)+binary.MaxVarintLen16 <= maxIDBytes; added {
		*l = wire.AppendBytes(*l, id)
	}
	return added
}

// Pack returns the list as Question.Except has it.
func (l IDs) Pack() []byte {
	if len(l) == 0 {
		return nil
	}
	return zstdpool.Fast.Append(nil, l)
}

// unpackIDs returns the test of whether an id is in a packed list.
func unpackIDs(packed []byte, decoders *zstdpool.Decoders) (func(id []byte) bool, error) {
	list, err := decoders.Append(nil, packed)
	var places [][2]uint32
	for at := 0; at < len(list) && err == nil; {
		n, width := binary.Uvarint(list[at:])
		if at += width; width <= 0 || n == 0 || n > uint64(len(list)-at) {
			err = wire.ErrMalformed
		}
		places, at = append(places, [2]uint32{uint32(at), uint32(at + int(n))}), at+int(n)
	}
	if err != nil {
		return nil, op.BadInput("the question's list of ids: %w", err)
	}
	return func(id []byte) bool {
		_, found := slices.BinarySearchFunc(places, id, func(p [2]uint32, id []byte) int { return bytes.Compare(list[p[0]:p[1]], id) })
		return found
	}, nil
}
