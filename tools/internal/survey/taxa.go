package survey

import (
	"fmt"
	"strings"
)

const (
	taxonBits = 14
	taxonMask = 1<<taxonBits - 1
)

// A taxon is an invented species. Species of one genus share a family, and so on upwards.
type taxon struct {
	name   string
	fields string // every taxonomic field as JSON, each after a comma
}

func makeTaxa(seed uint64) []taxon {
	classes := [][2]string{
		{"Chordata", "Teleostei"}, {"Chordata", "Elasmobranchii"}, {"Chordata", "Ascidiacea"},
		{"Arthropoda", "Malacostraca"}, {"Arthropoda", "Copepoda"}, {"Annelida", "Polychaeta"},
		{"Mollusca", "Bivalvia"}, {"Mollusca", "Gastropoda"}, {"Mollusca", "Cephalopoda"},
		{"Cnidaria", "Hydrozoa"}, {"Cnidaria", "Hexacorallia"}, {"Echinodermata", "Ophiuroidea"},
		{"Echinodermata", "Asteroidea"}, {"Porifera", "Demospongiae"}, {"Bryozoa", "Gymnolaemata"},
	}
	genusEndings := []string{"us", "a", "ella", "opsis", "odon", "ia", "ites", "oma"}
	epithetEndings := []string{"ensis", "ata", "icus", "oides", "ii", "alis", "osa", "ifer"}
	taxa := make([]taxon, taxonMask+1)
	taken := make(map[string]bool, len(taxa))
	for i := range taxa {
		r := newRand(seed, streamTaxon, uint64(i))
		g := newRand(seed, streamTaxon, 1<<32+uint64(r.below(5000)))
		f := newRand(seed, streamTaxon, 2<<32+uint64(g.below(900)))
		class := classes[f.below(int64(len(classes)))]
		family := capital(latin(&f)) + "idae"
		genus := capital(latin(&g)) + pick(&g, genusEndings)
		var name string
		for name == "" || taken[name] {
			name = genus + " " + latin(&r) + pick(&r, epithetEndings)
		}
		taken[name] = true
		taxa[i] = taxon{name, fmt.Sprintf(
			`,"scientificName":%q,"scientificNameID":"urn:lsid:marinespecies.org:taxname:%d","phylum":%q,"class":%q,"family":%q`,
			name, r.between(100_000, 1_600_000), class[0], class[1], family)}
	}
	return taxa
}

func latin(r *rng) string {
	onsets := []string{"b", "c", "ch", "d", "g", "gl", "h", "l", "m", "n", "p", "ph", "pl", "r", "s", "sc", "st", "t", "th", "tr", "v", "x"}
	vowels := []string{"a", "e", "i", "o", "u", "y", "ae", "o", "a", "i"}
	var word string
	for range r.between(1, 4) {
		word += pick(r, onsets) + pick(r, vowels)
	}
	return word + pick(r, onsets)
}

func capital(s string) string { return strings.ToUpper(s[:1]) + s[1:] }

// drawTaxon gives half of all records to species found everywhere and half to those of
// the ground, each by Zipf's law.
func (w *World) drawTaxon(r *rng, ground uint32) uint16 {
	if w.HotSpecies && r.below(3) == 0 {
		return 0
	}
	rank := r.zipf(taxonBits)
	if r.below(2) == 0 {
		rank += (ground + 1) * 7919
	}
	return uint16(rank & taxonMask)
}
