package record

// The edits of earlier builds name no row, and their roots must keep their bytes. For those alone, the undone rows are
// ranked by how likely each is to be the one that was edited.

// ranks is what that takes to know of a record's sources.
type ranks struct {
	firstHiders map[Writer]uint64 // of the sources that are neither undone nor waiting
	deletes     map[Dot]bool      // the origins of their marks that aren't live
	best        int               // the highest rank of an undone row
	ranking     imports           // the rows that have it
}

func (r *ranks) note(s *Source) {
	if s.Mark.Stands() && s.Mark != MarkLive {
		r.deletes[s.Origin] = true
	}
	for w, seq := range s.Hiders.All() {
		if first, ok := r.firstHiders[w]; !ok || seq < first {
			r.firstHiders[w] = seq
		}
	}
}

// rank is 0 if an undone row can't be the one.
func (r *ranks) rank(s *Source) int {
	// A record of old commits has no stamp, and only its hiders tell it from an edit of the row.
	if first, hides := r.firstHiders[s.Origin.Writer]; hides && first <= s.Origin.Seq || s.Named {
		return 0
	}
	return 1 + int(bitIf(!s.Omits || len(s.Answered) > 0, 2)|bitIf(r.deletes[s.Origin], 1))
}

// findBest takes a pass over the undone rows that don't wait.
func (r *ranks) findBest(pass func(func(*Source))) {
	pass(func(s *Source) { r.best = max(r.best, r.rank(s)) })
	pass(func(s *Source) {
		if s.Stamp == Import && r.isBest(s) {
			r.ranking.add(s.Origin)
		}
	})
}

func (r *ranks) isBest(s *Source) bool { return r.best > 0 && r.rank(s) == r.best }

// picks reports whether an undone row counts for the edits that name none.
func (r *ranks) picks(s *Source) bool { return r.isBest(s) && !r.ranking.hide(s.Hiders) }
