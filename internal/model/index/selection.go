package index

import (
	"bytes"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/store/prolly"
)

// A Selection is a Selector in a form that can be sent to another peer. With a
// Range it is that range's keys for Filter, within Spans if there are any.
// Without, it is Keys or Spans, whichever is not nil, or everything if both
// are. An empty list selects nothing.
type Selection struct {
	Range  Range         `json:"range,omitempty" cbor:"1,keyasint,omitempty"`
	Filter Filter        `json:"filter,omitzero" cbor:"2,keyasint,omitempty"`
	Keys   [][]byte      `json:"keys,omitzero" cbor:"3,keyasint"`  // sorted
	Spans  []prolly.Span `json:"spans,omitzero" cbor:"4,keyasint"` // sorted and disjoint

	asTyped bool // see Least
}

// Least returns what every build has held of a selection that it kept: an area without its margin, and a species only as
// it was typed. That is for asking what a store holds, and can't be sent.
func (s Selection) Least() Selection {
	s.Filter, _ = s.Filter.WithoutMargin()
	s.asTyped = true
	return s
}

// Selector checks s and returns what it stands for: nil for everything.
func (s Selection) Selector() (prolly.Selector, error) {
	switch {
	case !slices.IsSortedFunc(s.Keys, bytes.Compare) || !ascending(s.Spans):
		return nil, op.BadInput("the selection's keys or spans are out of order")
	case s.Range != 0:
		if s.Range.layout() == nil {
			return nil, op.BadInput("the selection names an unknown %v", s.Range)
		}
		m, err := compileScope(s.Filter)
		if err != nil {
			return nil, err
		}
		if s.asTyped {
			m.scope.alikes = nil
		}
		if len(s.Spans) > 0 {
			return both{prolly.Spans(s.Spans), m.Selector(s.Range)}, nil
		}
		return m.Selector(s.Range), nil
	case len(s.Keys) > 0 && len(s.Spans) > 0:
		return nil, op.BadInput("the selection has both keys and spans")
	case s.Keys != nil && len(s.Spans) == 0:
		return prolly.Keys(s.Keys), nil
	case s.Spans != nil:
		return prolly.Spans(s.Spans), nil
	}
	return nil, nil
}

func ascending(spans []prolly.Span) bool {
	for i := 1; i < len(spans); i++ {
		before := spans[i-1]
		if before.Hi == nil || bytes.Compare(before.Lo, before.Hi) > 0 || bytes.Compare(before.Hi, spans[i].Lo) > 0 {
			return false
		}
	}
	return true
}

// both selects what each of two selectors does.
type both [2]prolly.Selector

func (b both) Overlaps(lo, hi []byte) bool { return b[0].Overlaps(lo, hi) && b[1].Overlaps(lo, hi) }
