package taxa

import "cmp"

// An Unlisted is a taxon that no classification has, and what records show of it. A search finds only the records that
// name it. Those are all if it is a genus, or if every other record is shown to lie elsewhere.
type Unlisted struct {
	key     string
	rank    Rank               // the highest at which a record has it
	isGenus bool               // some record shows that it is one
	isAbove bool               // some record has it in the field of a higher rank, above another name
	members [7]map[string]bool // the names of the records that have it, as in a Placing
	kin     map[string]Placing // what records state above each name
}

// NewUnlisted returns the taxon with a key of one word.
func NewUnlisted(key string) *Unlisted {
	u := &Unlisted{key: key, kin: map[string]Placing{}}
	for i := range u.members {
		u.members[i] = map[string]bool{}
	}
	return u
}

// Learn notes what some records state.
func (u *Unlisted) Learn(placings []Placing) {
	for _, p := range placings {
		rank, isMember := p.rankOf(u.key)
		if isMember {
			u.rank = max(u.rank, rank)
			u.isGenus, u.isAbove = u.isGenus || rank == Genus, u.isAbove || rank > Genus && p.Names[0] != u.key
		}
		for i, name := range p.Names {
			if !fitsRank(name, Rank(2*i)) {
				continue
			} else if isMember {
				u.members[i][name] = true
			}
			above := u.kin[name]
			for r := Rank(2 * (i + 1)); r <= kingdom; r += 2 {
				above.state(r, p.Names[r/2])
			}
			u.kin[name] = above
		}
	}
}

// Rank returns the taxon's rank as those records have it, or else as its name shows it. That one of them shows a
// genus outweighs an ending, and another's taxonRank.
func (u *Unlisted) Rank() Rank {
	if u.isGenus && !u.isAbove && wellKnown[u.key] == UnknownRank && mayBeGenus(u.key) {
		return Genus
	}
	return cmp.Or(u.rank, RankByName(u.key), surveyGroups[u.key])
}

// Missed returns those of some placings that lack the taxon's name, and may lie in it all the same. Any that surely do
// come first.
func (u *Unlisted) Missed(placings []Placing) (missed []Placing) {
	var doubtful []Placing
	for _, p := range placings {
		switch _, isMember := p.rankOf(u.key); {
		case isMember || !p.LeavesOpen(u.Rank()):
		case u.hasKinInside(p):
			missed = append(missed, p)
		case !u.liesElsewhere(p):
			doubtful = append(doubtful, p)
		}
	}
	return append(missed, doubtful...)
}

func (u *Unlisted) hasKinInside(p Placing) bool {
	for i, name := range p.Names {
		if Rank(2*i) < u.Rank() && u.members[i][name] {
			return true
		}
	}
	return false
}

// liesElsewhere reports whether p or its kin state another name at the taxon's rank, or one above that no member has.
func (u *Unlisted) liesElsewhere(p Placing) bool {
	for i := range p.Names {
		name := p.Names[i]
		if Rank(2*i) > u.Rank() && fitsRank(name, Rank(2*i)) && len(u.members[i]) > 0 && !u.members[i][name] {
			return true
		}
		for j, above := range u.kin[name].Names {
			p.state(Rank(2*j), above)
		}
	}
	_, isMember := p.rankOf(u.key)
	return !isMember && !p.LeavesOpen(u.Rank())
}

// Classify adds to some placings what a classification has above their lowest names, as far as names show their ranks.
func Classify(placings []Placing, lookup Lookup) error {
	names := make([]string, len(placings))
	for i, p := range placings {
		names[i] = p.Lowest()
	}
	return ascend(names, nil, lookup, func(a *ascent, batch []string, _ [][]string) {
		for i, name := range batch {
			if len(a.entries[name]) != 1 {
				continue
			}
			for u, depth := &a.entries[name][0], 0; u != nil && depth < maxDepth; u, depth = a.above(u), depth+1 {
				placings[i].state(RankByName(u.Up), u.Up)
			}
		}
		placings = placings[len(batch):]
	})
}
