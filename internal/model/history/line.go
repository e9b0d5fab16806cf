package history

import (
	"context"
	"slices"
)

// A Line is one lead's record of the roots that it has stamped under one number. Each holds the one before.
type Line struct {
	ID   uint64
	last Root
	told AncestrySummary // of last
}

// Extends reports whether a root is proved to be fit for the line's next place.
func (l *Line) Extends(ctx context.Context, k Ancestry, root Root) bool {
	if l.told.Own.N == 0 {
		return true
	}
	held, _ := k.Contains(ctx, root, l.last)
	return held
}

// Stamp gives the next place to a root that extends the line. Its summary has those of the claimed stamps that it is known to hold.
func (l *Line) Stamp(k Ancestry, root Root, claimed []Stamp) AncestrySummary {
	own, known := Stamp{Line: l.ID, N: l.told.Own.N + 1}, k.Summaries.Of(root.Hash)
	proved := slices.DeleteFunc(slices.Clone(claimed), func(s Stamp) bool { return !known.holds(s) && !l.told.holds(s) })
	l.last, l.told = root, AncestrySummary{Own: own, Holds: []Stamp{own}}.with(proved)
	return l.told
}

// Accept records a summary that another lead has stamped, and reports whether it is true. It may have only stamps that the root is known to hold.
func (l *Line) Accept(ctx context.Context, k Ancestry, root Root, p AncestrySummary, held []Stamp) bool {
	known := AncestrySummary{Holds: append(slices.Clip(held), p.Own)}
	if p.Own.Line != l.ID || p.Own.N <= l.told.Own.N || len(p.Holds) > maxLines ||
		slices.ContainsFunc(p.Holds, func(s Stamp) bool { return !known.holds(s) }) || !l.Extends(ctx, k, root) {
		return false
	}
	l.last, l.told = root, p
	return true
}
