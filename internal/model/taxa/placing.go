package taxa

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A Placing is what a record states of its place among the taxa, from its genus up.
type Placing struct {
	// Names has the first words, in small letters, of its scientificName and of its name at each rank that has a field.
	Names [7]string `json:"n"`
	Rank  Rank      `json:"r"` // to which it was identified
}

var (
	rankField = record.NameOf("taxonRank")
	// noNames are the first words with which people say that they know none.
	noNames = regexp.MustCompile(`^\PL*$|^#|^\PL*(x|n\PL?[ad]|nan|nil|no|none|not|null|blank|empty|missing|other|tbd|unk|incertae|` +
		`indet|indeterminate|undet|un(known|assigned|classified|cultured|defined|determined|identified|specified))(\PL|$)`)
	// stages follow the name of a taxon of any rank, and look like epithets.
	stages = strings.Fields("adult adults egg eggs juvenile juveniles larva larvae megalopa nauplii nauplius zoea")
)

// A Placer reads placings. It remembers some, as many records have the same names. The zero value is ready.
type Placer struct {
	scratch []byte
	known   map[string]Placing
}

// Of returns a record's placing.
func (r *Placer) Of(s record.State) Placing {
	r.scratch = AppendIdentification(r.scratch[:0], s)
	p, isKnown := r.known[string(r.scratch)]
	if !isKnown {
		if r.known == nil || len(r.known) == namesAtOnce {
			r.known = map[string]Placing{}
		}
		if p = placingOf(parseIdentification(string(r.scratch))); len(r.scratch) <= maxName {
			r.known[string(r.scratch)] = p
		}
	}
	return p
}

// AppendIdentification appends all that decides where a record lies: a byte for its taxonRank, and its lineage.
func AppendIdentification(dst []byte, s record.State) []byte {
	return index.AppendLineage(append(dst, byte(parseRank(string(s.Lookup(rankField).Bytes)))), s)
}

func parseIdentification(text string) ([]index.Ranked, Rank) {
	if text == "" {
		return nil, UnknownRank
	}
	return index.ParseLineage(text[1:]), Rank(text[0])
}

func placingOf(lineage []index.Ranked, stated Rank) (p Placing) {
	isSpecies := false
	for _, n := range lineage {
		if keys := index.NameKeys(n.Name); len(keys) > 0 && !noNames.MatchString(keys[len(keys)-1]) {
			at := max(slices.Index(fieldRanks, n.Field), 0)
			p.Names[at], isSpecies = keys[len(keys)-1], isSpecies || at == 0 && index.HasEpithet(n.Name) && !hasStage(keys)
		}
	}
	byField := Rank(2 * (1 + slices.IndexFunc(p.Names[1:], func(name string) bool { return name != "" && name == p.Lowest() })))
	p.Rank = cmp.Or(byField, ownRank(p.Names[0], isSpecies, stated))
	p.state(p.Rank, p.Names[0])
	return p
}

// hasStage reports whether the second word of a name with these keys is a stage of life.
func hasStage(keys []string) bool {
	_, second, _ := strings.Cut(keys[max(len(keys)-2, 0)], " ")
	return slices.Contains(stages, second)
}

// ownRank returns the rank of a scientificName's first word. A taxonRank that doesn't fit the name counts for nothing,
// as it is often left from an earlier identification.
func ownRank(key string, isSpecies bool, stated Rank) Rank {
	byName := RankByName(key)
	switch {
	case mayBeGenus(key) && (stated == Genus || isSpecies && min(byName, stated) == UnknownRank):
		return Genus
	case key != "" && !fitsRank(key, stated):
		return byName
	}
	return cmp.Or(byName, stated)
}

// fitsRank reports whether a key may name a taxon of a rank. In every code of nomenclature a family ends in -ae.
func fitsRank(key string, r Rank) bool {
	return key != "" && (r != family || strings.HasSuffix(key, "ae"))
}

// Lowest returns the lowest of the names, which is empty if there are none.
func (p Placing) Lowest() string { return cmp.Or(p.Names[:]...) }

// state gives p a name at a rank, unless it states one.
func (p *Placing) state(r Rank, name string) {
	if r.Field() != "" && !p.states(r) && fitsRank(name, r) {
		p.Names[r/2] = name
	}
}

func (p Placing) states(r Rank) bool { return r.Field() != "" && fitsRank(p.Names[r/2], r) }

// LeavesOpen reports whether the record is identified to below a rank, and doesn't state that.
func (p Placing) LeavesOpen(r Rank) bool {
	return p.Lowest() != "" && p.Rank < r && !p.states(r)
}

// rankOf returns the highest rank at which p has a name, and whether it has that name at all.
func (p Placing) rankOf(key string) (Rank, bool) {
	for r := kingdom; r > UnknownRank; r -= 2 {
		if p.Names[r/2] == key {
			return r, true
		}
	}
	return p.Rank, p.Names[0] == key
}
