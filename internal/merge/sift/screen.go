package sift

import (
	"bytes"
	"math"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A screen reads one facet of a segment's records. It tells which of them can't match, and adds them all to the facet's
// summary if that is lacking. Neighbours mostly have the same data set, event, depth or name, so it first compares bytes.
type screen struct {
	index.Facet
	draft *draft // nil if the summary is known

	fields     *record.Projection // nil if the facet doesn't list them
	last, next record.State       // projected
	mayMatch   bool               // of the last record
	note       func([]byte)       // noteValue, which is then allocated once
}

// screens returns those of some facets. It leaves out any that would only do the matcher's work again.
func (s *Sifter) screens(segment prolly.Subtree, facets ...index.Facet) (screens []*screen) {
	for _, f := range facets {
		c := &screen{Facet: f}
		if c.note = c.noteValue; f.Fields != nil {
			c.fields = record.NewProjection(f.Fields...)
		}
		if _, known := s.summaries.get(cacheKey{segment.Hash, f.Name}); !known {
			c.draft = newDraft(segment)
		}
		if c.fields != nil || c.draft != nil {
			screens = append(screens, c)
		}
	}
	return screens
}

// passAll shows a record to some screens, and reports whether it may meet the conditions of them all.
func passAll(screens []*screen, s record.State) bool {
	all := true
	for _, c := range screens {
		if all || c.draft != nil {
			all = c.passes(s) && all
		}
	}
	return all
}

func (c *screen) passes(s record.State) bool {
	if index.MayBeCut(s) {
		if c.draft != nil {
			c.draft.Various, c.draft.Lo, c.draft.Hi = true, math.Inf(-1), math.Inf(1)
		}
		return true
	}
	if c.fields != nil {
		if c.next = c.fields.Append(c.next[:0], s); bytes.Equal(c.next, c.last) {
			return c.mayMatch
		}
		c.last, c.next, s = c.next, c.last, c.next
	}
	if c.mayMatch = false; c.Bounds == nil {
		c.Values(s, c.note)
	} else if lo, hi, ok := c.Bounds(s); ok {
		if c.mayMatch = c.Overlaps(lo, hi); c.draft != nil {
			c.draft.Lo, c.draft.Hi = min(c.draft.Lo, lo), max(c.draft.Hi, hi)
		}
	}
	return c.mayMatch
}

func (c *screen) noteValue(value []byte) {
	if c.mayMatch = c.mayMatch || c.MayHold(value); c.draft != nil && !c.draft.Various {
		c.draft.addValue(value)
	}
}
