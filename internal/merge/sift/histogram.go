package sift

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/store/prolly"
)

// A histogram lists what a segment's records have of some fields: each different projection, and how many records have it.
// A count by those fields then tests each once, and the next, with any other bounds, reads no record.
// An empty one says that they are too many to list.
type histogram []byte

var errVarious = errors.New("the values are too many to list")

// countByValues counts the matches by a histogram, if the question is no more than that and one serves.
func (r attempt) countByValues(ctx context.Context, segment prolly.Subtree, m *index.Matcher) (n int64, ok bool, err error) {
	fields := m.OnlyFields()
	if fields == nil || r.Select.Range != index.Documents || len(r.Select.Spans)+len(r.Except) > 0 || !reflect.DeepEqual(*r.Tally, tally.Spec{}) {
		return 0, false, nil
	}
	key := cacheKey{segment.Hash, fmt.Sprintf("histogram %q", fields)}
	h, known := r.summaries.get(key)
	if !known {
		if h, err = r.makeHistogram(ctx, segment, record.NewProjection(fields...)); err != nil && !errors.Is(err, errVarious) {
			return 0, false, err
		}
		r.summaries.put(key, h)
	}
	for list := wire.NewReader(h); list.Len() > 0; {
		if state, records := list.Bytes(), list.Uvarint(); m.Match(anyID, state) {
			n += int64(records)
		}
	}
	return n, len(h) > 0, nil
}

var (
	anyID        = []byte("-")
	anyRecord, _ = index.Compile(index.Filter{})
)

func (r attempt) makeHistogram(ctx context.Context, segment prolly.Subtree, fields *record.Projection) (h histogram, err error) {
	var projected record.State
	counts, room := map[string]*uint64{}, valueRoom(segment)
	err = r.scan(ctx, segment, nil, func(_ *prolly.Subtree, id []byte, s record.State) error {
		if index.MayBeCut(s) {
			return errVarious
		} else if !anyRecord.Match(id, s) {
			return nil
		}
		projected = fields.Append(projected[:0], s)
		if n := counts[string(projected)]; n != nil {
			*n++
		} else if room -= len(projected) + 3; room < 0 {
			return errVarious
		} else {
			counts[string(projected)] = new(uint64(1))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for state, n := range counts {
		h = binary.AppendUvarint(wire.AppendBytes(h, state), *n)
	}
	return h, nil
}
