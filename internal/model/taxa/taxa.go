// Package taxa is the classification: how a table of taxa becomes entries of the tree, and how those say which taxa
// a name lies in. It does no I/O of its own.
//
// There is one entry for each name, and it points upward. So to place a name takes only the entries of its ancestors,
// however large the taxon that is asked for. journal/classification.md has the reasons.
package taxa

import (
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A usage is one row of the table. A name has several if it is a homonym.
type usage struct {
	ID   string `json:"id,omitempty"`   // its taxonID, if the name has several usages
	Rank string `json:"rank,omitempty"` // likewise, if records have a field of that name
	// Up is the key of its accepted name if it is a synonym, and else that of its parent. UpID is that usage's ID.
	Up   string `json:"up,omitempty"`
	UpID string `json:"upID,omitempty"`
	// Also has the keys of the synonyms that stand for it in a filter.
	Also []string `json:"also,omitempty"`
	// Ends is the lowest rank of the whole table, if that has no genus or species.
	Ends string `json:"ends,omitempty"`
}

func docKey(name string) []byte { return index.DocKey(nil, []byte(record.TaxonPrefix+name)) }

// A Lookup passes f, in any order, the state of each keys[i] that a root has.
type Lookup func(keys prolly.Keys, f func(i int, s record.State)) error

// namesAtOnce bounds the entries in memory. Each batch costs a lookup for each rank.
const namesAtOnce = 16 << 10

// Within returns those of some records' names that lie in one of the taxa with the given keys. A name that the
// classification lacks lies where its species or genus does. It reads the same entries whatever the taxa are.
//
// A homonym that lies there in only some of its meanings is not returned. In its place come those of the given lineages
// in which it has such a meaning. Within reports whether it has met one.
func Within(names, taxa []string, lookup Lookup) (within []string, homonyms bool, err error) {
	inPart := map[string]bool{}
	err = ascend(names, taxa, lookup, func(a *ascent, batch []string, starts [][]string) {
		for i, name := range batch {
			usages, inside := a.entries[a.listedAs(starts[i])], 0
			for j := range usages {
				if a.leadsToTaxon(&usages[j]) {
					inside++
				}
			}
			if inside > 0 && inside < len(usages) {
				inPart[name] = true
			} else if inside > 0 {
				within = append(within, name)
			}
		}
	})
	if err != nil || len(inPart) == 0 {
		return within, false, err
	}
	lineages, err := withinByLineage(slices.DeleteFunc(slices.Clone(names), func(text string) bool {
		return !slices.ContainsFunc(index.ParseLineage(text), func(n index.Ranked) bool { return inPart[n.Name] })
	}), taxa, lookup)
	return append(lineages, within...), true, err
}

// CheckReadings refuses a matcher's unsettled taxon if the classification lacks it, and has more of some records' names
// under a shorter reading.
func CheckReadings(names []string, m *index.Matcher, lookup Lookup) error {
	within, _, err := Within(names, m.TaxonKeys(), lookup)
	if err != nil {
		return err
	}
	for _, u := range m.Unsettled() {
		whole, shorter := u.Keys()
		more, _, err := Within(names, append(shorter, m.TaxonKeys()...), lookup)
		if err != nil {
			return err
		} else if !u.Matters && slices.Equal(more, within) {
			continue
		}
		if lacked, err := Lacked([]string{whole}, lookup); err != nil {
			return err
		} else if len(lacked) > 0 {
			return u.Refusal()
		}
	}
	return nil
}

// Lacked returns those of some keys for which the classification has no entry.
func Lacked(taxa []string, lookup Lookup) ([]string, error) {
	r, err := newReader(lookup)
	if err != nil {
		return nil, err
	}
	taxa, listed := slices.Compact(slices.Sorted(slices.Values(taxa))), map[string]bool{}
	if err := r.read(taxa, func(key string, _ []usage) { listed[key] = true }); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(taxa, func(key string) bool { return listed[key] }), nil
}

// Between returns the keys of the taxa, and of their synonyms, that lead from some names up to those with the given
// keys. It leaves out a name that lies under its own first words.
func Between(names, taxa []string, lookup Lookup) (keys []string, err error) {
	err = ascend(names, taxa, lookup, func(a *ascent, _ []string, _ [][]string) {
		for key, usages := range a.entries {
			for i, u := range usages {
				isNamed := a.beginsWithTaxon(key)
				if !isNamed && !a.leadsToTaxon(&usages[i]) {
					continue
				}
				if keys = append(keys, u.Also...); !isNamed && (!strings.HasPrefix(key, u.Up+" ") || a.standsForTaxon(&u)) {
					keys = append(keys, key)
				}
			}
		}
	})
	return keys, err
}

// ascend passes f each batch of names, with the keys of each and with all the entries above them.
func ascend(names, taxa []string, lookup Lookup, f func(a *ascent, batch []string, starts [][]string)) error {
	sought := make(map[string]bool, len(taxa))
	for _, key := range taxa {
		sought[key] = true
	}
	for batch := range slices.Chunk(slices.DeleteFunc(slices.Clone(names), index.IsLineage), namesAtOnce) {
		a := &ascent{taxa: sought, entries: map[string][]usage{}, verdicts: map[*usage]bool{}}
		starts := make([][]string, len(batch))
		for i, name := range batch {
			starts[i] = index.NameKeys(name)
		}
		if err := a.load(slices.Concat(starts...), lookup); err != nil {
			return err
		}
		f(a, batch, starts)
	}
	return nil
}

// An ascent has some entries with all that are above them.
type ascent struct {
	taxa     map[string]bool
	entries  map[string][]usage
	verdicts map[*usage]bool
}

func (a *ascent) load(names []string, lookup Lookup) error {
	r, err := newReader(lookup)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for names = slices.Compact(names); len(names) > 0; {
		above := map[string]bool{}
		for _, name := range names {
			a.entries[name] = nil
		}
		err := r.read(names, func(name string, usages []usage) {
			a.entries[name] = usages
			for _, u := range usages {
				above[u.Up] = true
			}
		})
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(above)), func(name string) bool {
			_, loaded := a.entries[name]
			return loaded || name == ""
		})
	}
	return nil
}

// listedAs returns the first of a name's keys that has an entry, if any has.
func (a *ascent) listedAs(keys []string) string {
	if i := slices.IndexFunc(keys, func(key string) bool { return len(a.entries[key]) > 0 }); i >= 0 {
		return keys[i]
	}
	return ""
}

func (a *ascent) leadsToTaxon(u *usage) (found bool) {
	var path []*usage
	for ; u != nil && !found; u = a.above(u) {
		if verdict, seen := a.verdicts[u]; seen { // perhaps on this path: imports without editions can have merged into a circle
			found = verdict
			break
		}
		a.verdicts[u], path = false, append(path, u)
		found = a.beginsWithTaxon(u.Up) || a.standsForTaxon(u)
	}
	for _, u := range path {
		a.verdicts[u] = found
	}
	return found
}

func (a *ascent) beginsWithTaxon(key string) bool {
	for key != "" && !a.taxa[key] {
		key = key[:max(strings.LastIndexByte(key, ' '), 0)]
	}
	return key != ""
}

func (a *ascent) standsForTaxon(u *usage) bool {
	return slices.ContainsFunc(u.Also, func(synonym string) bool { return a.taxa[synonym] })
}

func (a *ascent) above(u *usage) *usage {
	usages := a.entries[u.Up]
	if len(usages) == 0 {
		return nil
	}
	return &usages[max(slices.IndexFunc(usages, func(up usage) bool { return up.ID == u.UpID }), 0)]
}

// Names is a set of the names and lineages that records have.
type Names map[string]struct{}

// Add adds those of one record.
func (n Names) Add(s record.State) {
	index.EachName(s, n.add)
	n.add(index.AppendLineage(make([]byte, 0, 256), s))
}

func (n Names) add(name []byte) {
	if _, known := n[string(name)]; !known {
		n[string(name)] = struct{}{}
	}
}

// Sorted lists the names, so that those of a batch lie together in the tree.
func (n Names) Sorted() []string { return slices.Sorted(maps.Keys(n)) }
