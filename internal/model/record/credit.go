package record

import (
	"cmp"
	"slices"
)

// Credit returns the commit whose message has the credit of the source's values.
func (s *Source) Credit() Dot {
	if s.Credited {
		return cmp.Or(s.Original, s.Origin)
	}
	return s.Dot.untwinned()
}

// WithCredits returns r with each share that is from a state keeping its credit.
func (r Restoration) WithCredits() Restoration {
	r.Shares, r.Besides = withCredits(r.Shares), withCredits(r.Besides)
	return r
}

func withCredits(shares []Share) []Share {
	shares = slices.Clone(shares)
	for i := range shares {
		s, credit := &shares[i], shares[i].Credit()
		if s.Copy, s.Lost, s.Credited, s.Original = false, nil, credit != (Dot{}), credit; credit == s.Origin {
			s.Original = Dot{}
		}
	}
	return shares
}

// Credits calls f with each commit that the record has values of. A summary has only its greatest dot.
func (s State) Credits(f func(Dot)) { s.CreditsByOrigin(func(credit, _ Dot) { f(credit) }) }

// CreditsByOrigin is Credits, once for each origin of a commit's restored values. A copy of a Restore is credited with
// all of those, as their origins may never arrive. origin is zero for any other values, and for those that it credits.
func (s State) CreditsByOrigin(f func(credit, origin Dot)) {
	plain := true
	s.Sources(func(src Source) { plain = plain && src.Part == 0 && !src.Undone && !src.Copy })
	if plain {
		s.Dots(func(d Dot) { f(d, Dot{}) })
		return
	}
	var pairs [][2]Dot
	shares, _ := s.ActiveShares()
	for _, share := range shares {
		if share.Part == 0 || share.Stamp != 0 || len(appendSet(nil, share.Fields)) > 0 {
			pair := [2]Dot{share.Credit()}
			if share.Part > 0 && share.Origin != pair[0] {
				pair[1] = share.Origin
			}
			pairs = append(pairs, pair)
		}
	}
	slices.SortFunc(pairs, func(a, b [2]Dot) int { return cmp.Or(a[0].Compare(b[0]), a[1].Compare(b[1])) })
	for _, pair := range slices.Compact(pairs) {
		f(pair[0], pair[1])
	}
}
