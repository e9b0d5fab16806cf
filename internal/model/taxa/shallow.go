package taxa

import (
	"cmp"
	"slices"
)

// A classification that ends above the genera places only the records that state one of its ranks.

// endsAt returns the lowest rank with a field that the table reaches, or UnknownRank if it may have a genus.
func (t *Table) endsAt() Rank {
	isParent := make([]bool, len(t.rows))
	for _, r := range t.rows {
		if r.key != "" && r.parent != none {
			isParent[r.parent] = true
		}
	}
	lowest := kingdom
	for i, r := range t.rows {
		if r.key == "" || isParent[i] {
			continue
		}
		if lowest = min(lowest, cmp.Or(r.rank, RankByName(r.key))); lowest <= Genus {
			return UnknownRank
		}
	}
	return lowest + lowest%2
}

// EndsAt returns the rank at which the classification ends, if it lists a key and no genus.
func EndsAt(key string, lookup Lookup) (ends Rank, err error) {
	r, err := newReader(lookup)
	if err == nil {
		err = r.read([]string{key}, func(_ string, usages []usage) {
			for _, u := range usages {
				ends = parseRank(u.Ends)
			}
		})
	}
	return ends, err
}

// Unplaced returns those of some placings that a search by a key doesn't find, and that may lie in it all the same, as
// neither they nor their kin state the rank at which the classification ends, or their kin lie in it.
func Unplaced(open, kin []Placing, key string, ends Rank, lookup Lookup) ([]Placing, error) {
	names := Names{}
	for _, p := range slices.Concat(open, kin) {
		for _, name := range p.Names {
			names[name] = struct{}{}
		}
	}
	within, _, err := Within(names.Sorted(), []string{key}, lookup)
	isFound := func(p Placing) bool {
		return slices.ContainsFunc(p.Names[:], func(name string) bool {
			_, found := slices.BinarySearch(within, name)
			return found || name == key
		})
	}
	inside, outside := map[string]bool{}, map[string]bool{}
	for _, p := range kin {
		if isFound(p) {
			inside[p.Lowest()] = true
		} else if p.states(ends) {
			outside[p.Lowest()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(open), func(p Placing) bool {
		return isFound(p) || outside[p.Lowest()] && !inside[p.Lowest()]
	}), err
}
