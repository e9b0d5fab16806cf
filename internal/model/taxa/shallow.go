package taxa

import (
	"cmp"
	"slices"
	"strings"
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
		if lowest = min(lowest, t.rankOfLeaf(int32(i))); lowest <= Genus {
			return UnknownRank
		}
	}
	return lowest + lowest%2
}

// rankOfLeaf returns UnknownRank if the row may be a genus or species. One word that states some other rank, such as
// section, and lies in no family, is taken to be just below the nearest rank above it.
func (t *Table) rankOfLeaf(i int32) Rank {
	known := func(i int32) Rank { return cmp.Or(t.rows[i].rank, RankByName(t.rows[i].key)) }
	if leaf := t.rows[i]; known(i) != UnknownRank || !leaf.ranked || strings.Contains(leaf.key, " ") {
		return known(i)
	}
	for i != none && known(i) == UnknownRank {
		i = t.rows[i].parent
	}
	if i == none || known(i) <= family {
		return UnknownRank
	}
	return known(i) - 1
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
