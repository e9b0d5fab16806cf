package taxa

import (
	"slices"

	"tidewater/internal/model/index"
)

// A record whose name the classification lacks is found only by the names that it states. No rule can tell whether
// it lies in a taxon, so the answer counts it.

// A Sought is a taxon of a search. Its rank may be unknown. One with that of a genus finds records, but leaves none open.
type Sought struct {
	Key  string `cbor:"1,keyasint"`
	Rank Rank   `cbor:"2,keyasint,omitempty"`
}

// EachUnplaced passes f those of some identifications that may lie in a sought taxon, and that nothing puts in one.
// Each comes with its lowest name.
func EachUnplaced(identifications []string, sought []Sought, lookup Lookup, f func(identification, name string)) error {
	for batch := range slices.Chunk(identifications, namesAtOnce) {
		a, names := &ascent{taxa: map[string]bool{}, entries: map[string][]usage{}, verdicts: map[*usage]bool{}}, Names{}
		for _, s := range sought {
			a.taxa[s.Key], names[s.Key] = true, struct{}{}
		}
		for _, text := range batch {
			lineage, _ := parseIdentification(text)
			for _, n := range lineage {
				for _, key := range index.NameKeys(n.Name) {
					names[key] = struct{}{}
				}
			}
		}
		if err := a.load(names.Sorted(), lookup); err != nil {
			return err
		}
		for _, text := range batch {
			lineage, rank := parseIdentification(text)
			p := placingOf(lineage, rank)
			if !a.finds(lineage) && slices.ContainsFunc(sought, func(s Sought) bool { return a.leavesOpen(lineage, p, s) }) {
				f(text, index.Capitalised(p.Lowest()))
			}
		}
	}
	return nil
}

// finds reports whether one of a record's names is, or lies in, one of the taxa.
func (a *ascent) finds(lineage []index.Ranked) bool {
	return slices.ContainsFunc(lineage, func(n index.Ranked) bool {
		keys := index.NameKeys(n.Name)
		usages := a.entries[a.listedAs(keys)]
		for i := range usages {
			if a.leadsToTaxon(&usages[i]) {
				return true
			}
		}
		return slices.ContainsFunc(keys, func(key string) bool { return a.taxa[key] })
	})
}

// leavesOpen reports whether a record may lie in a taxon: the classification has none of its names but the taxon's
// ancestors, and it states no rival of those or of the taxon.
func (a *ascent) leavesOpen(lineage []index.Ranked, p Placing, s Sought) bool {
	if s.Rank == Genus || p.Lowest() == "" || s.Rank != UnknownRank && !p.LeavesOpen(s.Rank) {
		return false
	}
	ancestors := a.ancestors(s.Key)
	isRival := func(name string) bool {
		r := RankByName(name)
		return p.states(r) && !slices.Contains(ancestors, p.Names[r/2])
	}
	return !slices.Contains(ancestors, p.Lowest()) && !slices.ContainsFunc(ancestors, isRival) &&
		!slices.ContainsFunc(lineage, func(n index.Ranked) bool {
			key := a.listedAs(index.NameKeys(n.Name))
			return key != "" && !slices.Contains(ancestors, key)
		})
}

// ancestors returns the keys above each of a name's usages, with their synonyms.
func (a *ascent) ancestors(key string) (keys []string) {
	for i := range a.entries[key] {
		for u, depth := &a.entries[key][i], 0; u != nil && depth < maxDepth; u, depth = a.above(u), depth+1 {
			keys = append(append(keys, u.Up), u.Also...)
		}
	}
	return keys
}
