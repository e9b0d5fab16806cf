package taxa

import (
	"maps"
	"slices"
	"strings"
	"unicode"
)

// A classification may list a taxon, and lack some of the names under it. A record with such a stray name is found only
// if it states a higher one too. It then shows that the other records of that name belong in the answer.

// Strays has the names that may be stray, each with the found records that state a name above it.
type Strays map[string][]Placing

// MayHaveStrays returns those of some keys that the classification lists, and not within a family.
func MayHaveStrays(keys []string, lookup Lookup) (higher []string, _ error) {
	r, err := newReader(lookup)
	if err != nil {
		return nil, err
	}
	err = r.read(slices.Compact(slices.Sorted(slices.Values(keys))), func(key string, usages []usage) {
		if len(usages) > 0 && RankByName(key) >= family ||
			slices.ContainsFunc(usages, func(u usage) bool { return RankByName(u.Up) == UnknownRank || RankByName(u.Up) > family }) {
			higher = append(higher, key)
		}
	})
	return higher, err
}

// StraysAmong returns the names that some found records have below the ranks of some keys.
func StraysAmong(found []Placing, keys []string) Strays {
	top, s := family, Strays{}
	for _, key := range keys {
		top = max(top, RankByName(key))
		for _, p := range found {
			if rank, has := p.rankOf(key); has {
				top = max(top, rank)
			}
		}
	}
	for _, p := range found {
		for r := Genus; r < min(top, kingdom); r += 2 {
			name := p.Names[r/2]
			isWord := !strings.ContainsFunc(name, func(c rune) bool { return !unicode.IsLetter(c) }) // unlike the G. of G. morhua
			if p.states(r) && isWord && len(p.namesAbove(name)) > 0 {
				s[name] = append(s[name], p)
			}
		}
	}
	return s
}

// Names lists the names in order.
func (s Strays) Names() []string { return slices.Sorted(maps.Keys(s)) }

// Confirm leaves only the names that the classification lacks, and that a record states under one of some keys.
func (s Strays) Confirm(keys []string, lookup Lookup) error {
	lacked, err := Lacked(s.Names(), lookup)
	if err != nil {
		return err
	}
	above := Names{}
	for _, name := range lacked {
		for _, p := range s[name] {
			for _, higher := range p.namesAbove(name) {
				above[higher] = struct{}{}
			}
		}
	}
	within, _, err := Within(above.Sorted(), keys, lookup)
	if err != nil {
		return err
	}
	isWithin := func(name string) bool { return slices.Contains(keys, name) || slices.Contains(within, name) }
	for name, found := range s {
		s[name] = slices.DeleteFunc(found, func(p Placing) bool { return !slices.ContainsFunc(p.namesAbove(name), isWithin) })
		if _, isLacked := slices.BinarySearch(lacked, name); !isLacked || len(s[name]) == 0 {
			delete(s, name)
		}
	}
	return nil
}

// Counts has the number of records with each of some placings.
type Counts map[Placing]int64

// Missed returns the names that one of some records has, if that is not found, and states nothing that sets it apart
// from a found one. It leaves out a name that more records put elsewhere, as the found ones are then a slip.
func (s Strays) Missed(records, found Counts) Strays {
	missed, lead := Strays{}, map[string]int64{}
	for p, n := range records {
		for i, name := range p.Names {
			switch {
			case s[name] == nil || slices.Contains(p.Names[:i], name):
			case slices.Contains(s[name], p):
				lead[name] += n
			case found[p] > 0:
			case slices.ContainsFunc(s[name], func(kin Placing) bool { return p.agreesAbove(name, kin) }):
				missed[name] = s[name]
			default:
				lead[name] -= n
			}
		}
	}
	maps.DeleteFunc(missed, func(name string, _ []Placing) bool { return lead[name] < 0 })
	return missed
}

// namesAbove returns the names that p states above one of its own.
func (p Placing) namesAbove(name string) (names []string) {
	for r := kingdom; r > Genus && p.Names[r/2] != name; r -= 2 {
		if p.states(r) {
			names = append(names, p.Names[r/2])
		}
	}
	return names
}

// agreesAbove reports whether p and its kin have the same names at all ranks that both state above one of the kin's.
func (p Placing) agreesAbove(name string, kin Placing) bool {
	for r := kingdom; r > Genus && kin.Names[r/2] != name; r -= 2 {
		if p.states(r) && kin.states(r) && p.Names[r/2] != kin.Names[r/2] {
			return false
		}
	}
	return true
}
