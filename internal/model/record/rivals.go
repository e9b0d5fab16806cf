package record

// If two commits have replaced a value, the revert of one brings it back behind the other, its rival. It counts once the
// rival is undone too. That the rival is gone doesn't show this, as an edit may have replaced it. Its undone row does.
// So does the value having come back by a second revert, behind another rival that is gone.

// rivals is what is known of the origins that a record's sources are behind.
type rivals struct {
	stands map[Dot]bool // by rival: whether it has a source that is neither behind nor undone
	undone map[Dot]bool // and whether it has one that is undone
	twice  map[Dot]bool // by the origin of such sources: whether two commits have put it behind two rivals that are gone
}

// waits reports whether a source is idle behind its rival. A mark is only for as long as that stands.
func (r *rivals) waits(s *Source) bool {
	return s.Behind != Dot{} && (r.stands[s.Behind] || !s.Mark.Stands() && !r.undone[s.Behind] && !r.twice[s.Origin])
}

func findRivals(pass func(func(Share))) rivals {
	type returns struct {
		by, behind        Dot  // of the first
		commits, rivalled bool // whether another differs in that
	}
	r, met := rivals{map[Dot]bool{}, map[Dot]bool{}, map[Dot]bool{}}, map[Dot]returns{}
	pass(func(s Share) { r.stands[s.Behind] = false })
	if delete(r.stands, Dot{}); len(r.stands) == 0 {
		return r
	}
	pass(func(s Share) {
		if _, isRival := r.stands[s.Origin]; isRival && s.Undone {
			r.undone[s.Origin] = true
		}
	})
	pass(func(s Share) {
		if _, isRival := r.stands[s.Origin]; isRival && !s.Undone && s.Behind == (Dot{}) && s.makesStand(r.undone[s.Origin]) {
			r.stands[s.Origin] = true
		}
	})
	pass(func(s Share) {
		if stands, isBehind := r.stands[s.Behind]; !isBehind || stands || s.Mark.Stands() {
			return
		}
		m, ok := met[s.Origin]
		if !ok {
			m = returns{by: s.Kin().Commit, behind: s.Behind}
		}
		m.commits, m.rivalled = m.commits || m.by != s.Kin().Commit, m.rivalled || m.behind != s.Behind
		met[s.Origin], r.twice[s.Origin] = m, m.commits && m.rivalled
	})
	return r
}

// makesStand is false for what an undo leaves under an origin: nulls that are never shown, and the mark that undid its row.
func (s Share) makesStand(undone bool) bool {
	if s.Mark == MarkDisplaced {
		s.Fields = appendSet(nil, s.Fields)
	}
	return len(s.Fields) > 0 || s.Stamp != 0 || s.Mark.Stands() && s.Mark != MarkWithdrawn && !undone
}
