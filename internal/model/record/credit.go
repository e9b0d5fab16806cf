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

// Credits calls f with each distinct commit that the record has values of. A summary has only its greatest dot.
func (s State) Credits(f func(Dot)) {
	plain := true
	s.Sources(func(src Source) { plain = plain && src.Part == 0 && !src.Undone && !src.Copy })
	if plain {
		s.Dots(f)
		return
	}
	var dots []Dot
	shares, _ := s.ActiveShares()
	for _, share := range shares {
		if share.Part == 0 || share.Stamp != 0 || len(appendSet(nil, share.Fields)) > 0 {
			dots = append(dots, share.Credit())
		}
	}
	slices.SortFunc(dots, Dot.Compare)
	for _, d := range slices.Compact(dots) {
		f(d)
	}
}
