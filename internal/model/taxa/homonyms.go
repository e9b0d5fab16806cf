package taxa

import (
	"slices"

	"tidewater/internal/model/index"
)

// A homonym means one taxon in each record. The field that has it, and the record's other names, tell which.

// hasWithin reports whether one of a record's names means, in that record, something that lies in the taxa.
func (a *ascent) hasWithin(names []index.Ranked) bool {
	keys := make([]string, len(names))
	for i, n := range names {
		keys[i] = a.listedAs(index.NameKeys(n.Name))
	}
	for _, key := range keys {
		best, within := -1, false
		for j := range a.entries[key] {
			u := &a.entries[key][j]
			fit := kinFit * a.countKin(u, key, keys)
			for i, n := range names {
				if keys[i] == key {
					fit += rankFit(u, n)
				}
			}
			if fit >= best {
				best, within = fit, a.leadsToTaxon(u) || fit == best && within
			}
		}
		if within {
			return true
		}
	}
	return false
}

// What speaks for a usage. Each outweighs all of those before it. An epithet counts least, as "larvae" looks like one.
const epithetFit, kinFit, fieldFit = 1, 2, 16

// rankFit says how well a usage's rank fits the place in which a record has its name.
func rankFit(u *usage, n index.Ranked) int {
	switch {
	case u.Rank == n.Field:
		return fieldFit
	case u.Rank == "genus" && n.Field == "scientificName" && index.HasEpithet(n.Name):
		return epithetFit
	}
	return 0
}

// countKin counts the other keys that have a usage above or below u.
func (a *ascent) countKin(u *usage, own string, keys []string) (n int) {
	for _, key := range keys {
		for i := range a.entries[key] {
			if other := &a.entries[key][i]; key != own && (a.liesUnder(u, other) || a.liesUnder(other, u)) {
				n++
				break
			}
		}
	}
	return n
}

func (a *ascent) liesUnder(u, higher *usage) bool {
	for range maxDepth {
		if u = a.above(u); u == nil || u == higher {
			break
		}
	}
	return u == higher
}

// maxDepth is more ranks than a classification has. It ends the walk of a circle.
const maxDepth = 100

// withinByLineage returns those of some lineages whose records lie in the taxa.
func withinByLineage(lineages, taxa []string, lookup Lookup) (within []string, err error) {
	const namesInEach = 7
	for batch := range slices.Chunk(lineages, namesAtOnce/namesInEach) {
		var names []string
		for _, lineage := range batch {
			for _, n := range index.ParseLineage(lineage) {
				names = append(names, n.Name)
			}
		}
		err = ascend(names, taxa, lookup, func(a *ascent, _ []string, _ [][]string) {
			for _, lineage := range batch {
				if a.hasWithin(index.ParseLineage(lineage)) {
					within = append(within, lineage)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return within, nil
}
