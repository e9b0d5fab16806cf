package survey

// A Sieve finds which of thousands of filters a record matches, without trying them all.
type Sieve struct {
	filters []Filter
	// Each filter is listed in one of these: the first that suits it.
	byCell    map[[2]int32][]int
	bySpecies map[string][]int
	byMonth   map[int64][]int
	rest      []int
}

const month = 30 * day

// NewSieve returns a sieve, which is safe for concurrent use.
func NewSieve(filters []Filter) *Sieve {
	s := &Sieve{filters: filters, byCell: map[[2]int32][]int{}, bySpecies: map[string][]int{}, byMonth: map[int64][]int{}}
	for i, f := range filters {
		switch {
		case f.Box != nil && f.Box.West <= f.Box.East:
			for x := f.Box.West / degree; x <= f.Box.East/degree; x++ {
				for y := f.Box.South / degree; y <= f.Box.North/degree; y++ {
					s.byCell[[2]int32{x, y}] = append(s.byCell[[2]int32{x, y}], i)
				}
			}
		case f.Species != "":
			s.bySpecies[f.Species] = append(s.bySpecies[f.Species], i)
		case f.Period != nil:
			for m := f.Period.From / month; m <= f.Period.To/month; m++ {
				s.byMonth[m] = append(s.byMonth[m], i)
			}
		default:
			s.rest = append(s.rest, i)
		}
	}
	return s
}

// AppendMatches appends the index of each filter that r, a record of w, matches.
func (s *Sieve) AppendMatches(matches []int, w *World, r *Record) []int {
	at, _ := r.date.instant()
	cell := [2]int32{r.place.lon / degree, r.place.lat / degree}
	for _, candidates := range [...][]int{s.byCell[cell], s.bySpecies[w.taxa[r.taxon].name], s.byMonth[at/month], s.rest} {
		for _, i := range candidates {
			if w.Match(s.filters[i], r) {
				matches = append(matches, i)
			}
		}
	}
	return matches
}
