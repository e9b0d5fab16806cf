package taxa

import (
	"slices"
	"strings"
)

// A Rank is higher for a larger taxon. The even ones have a field in records, and each odd one stands for all that lie
// between two of those.
type Rank uint8

const (
	UnknownRank Rank = 2 * iota
	Genus            // or anything lower
	family
	order
	class
	phylum
	kingdom
)

// fieldRanks has, after the unknown one, the ranks for which a record has a field.
var fieldRanks = []string{"", "genus", "family", "order", "class", "phylum", "kingdom"}

// Field returns the field in which a record states the rank, if there is one.
func (r Rank) Field() string {
	if r%2 != 0 || r > kingdom {
		return ""
	}
	return fieldRanks[r/2]
}

// parseRank reads a taxonRank.
func parseRank(text string) Rank {
	text, _, _ = strings.Cut(strings.ToLower(strings.TrimSpace(text)), " ")
	if strings.HasSuffix(text, "tribe") {
		return family - 1
	}
	for r := Genus; r <= kingdom; r += 2 {
		switch prefix, ok := strings.CutSuffix(text, r.Field()); {
		case ok && prefix == "":
			return r
		case ok && slices.Contains([]string{"super", "mega", "giga", "epi"}, prefix):
			return r + 1
		case ok:
			return max(r-1, Genus)
		}
	}
	return UnknownRank
}

// endings are those that the codes of nomenclature, or custom, give to a rank. Those that many genera have too, such as
// the -ida of Munida, are left out.
var endings = map[Rank][]string{
	family - 1: {"inae", "oideae"},
	family:     {"idae", "aceae"},
	family + 1: {"oidea", "oidei", "ineae"},
	order:      {"iformes", "ales"},
	class - 1:  {"phycidae", "mycetidae"},
	class:      {"phyceae", "mycetes", "opsida"},
	phylum - 1: {"phytina", "mycotina"},
	phylum:     {"phyta", "mycota"},
}

// wellKnown has large groups of the sea's life whose endings don't show their rank, or show another.
var wellKnown = ranksOf(map[Rank]string{
	kingdom + 1: `biota eukaryota`,
	kingdom:     `animalia metazoa plantae fungi chromista protozoa protista bacteria archaea viruses`,
	phylum: `annelida arthropoda brachiopoda bryozoa chaetognatha chordata ciliophora cnidaria ctenophora cyanobacteria
			echinodermata entoprocta foraminifera gastrotricha hemichordata kinorhyncha mollusca myzozoa nematoda nemertea
			phoronida platyhelminthes porifera priapulida proteobacteria radiozoa rotifera sipuncula tardigrada`,
	phylum - 1: `agnatha chelicerata crustacea gnathostomata hexapoda medusozoa osteichthyes pisces tetrapoda tunicata
			vertebrata actinopterygii actinopteri chondrichthyes anthozoa reptilia dinoflagellata`,
	class: `appendicularia arachnida ascidiacea asteroidea aves bivalvia branchiopoda calcarea cephalopoda clitellata
			copepoda crinoidea cubozoa demospongiae echinoidea elasmobranchii gastropoda gymnolaemata hexacorallia
			hexactinellida hexanauplia holocephali holothuroidea hydrozoa insecta malacostraca mammalia maxillopoda myxini
			octocorallia ophiuroidea ostracoda polychaeta polyplacophora pycnogonida scaphopoda scyphozoa teleostei thaliacea
			thecostraca`,
	class - 1: `batoidea caenogastropoda cirripedia cladocera eucarida heterobranchia oligochaeta opisthobranchia
			peracarida selachii`,
	order: `actiniaria alcyonacea amphipoda calanoida carnivora cumacea cyclopoida decapoda euphausiacea harpacticoida
			isopoda mysida neogastropoda nudibranchia octopoda pteropoda scleractinia siphonophorae sirenia stomatopoda
			tanaidacea testudines teuthida`,
	order - 1: `anomura brachyura caridea cetacea dendrobranchiata gammaridea hyperiidea mysticeti odontoceti pinnipedia`,
})

// surveyGroups has more such names, many of them outdated, by which surveys sort their catch. They only say what a
// search means. The well-known ones also go into placings, on which stations must agree.
var surveyGroups = ranksOf(map[Rank]string{
	kingdom - 1: `algae coelenterata invertebrata`,
	phylum:      `acanthocephala ectoprocta nemertina nemertini sipunculida`,
	phylum - 1:  `aplacophora cephalochordata echiura echiurida pogonophora turbellaria urochordata`,
	class:       `caudofoveata cestoda enteropneusta lamellibranchia larvacea monogenea pelecypoda pterobranchia solenogastres trematoda`,
	class - 1:   `acari acarina errantia hirudinea prosobranchia pulmonata sedentaria`,
	order: `antipatharia cephalaspidea cheilostomatida cheilostomata eunicida gorgonacea gymnosomata hydroida leptostraca mysidacea
		pantopoda pennatulacea phyllodocida sabellida spionida terebellida thecosomata zoantharia`,
	order - 1: `astacidea caprellidea halacarida macrura natantia reptantia solenacea thalassinidea`,
})

func ranksOf(lists map[Rank]string) map[string]Rank {
	ranks := map[string]Rank{}
	for rank, names := range lists {
		for name := range strings.FieldsSeq(names) {
			ranks[name] = rank
		}
	}
	return ranks
}

// RankByName returns the rank above a genus that a key shows by itself, if it does.
func RankByName(key string) Rank {
	rank, known := wellKnown[key]
	if known || strings.Contains(key, " ") {
		return rank
	}
	longest := 0
	for r, list := range endings {
		for _, ending := range list {
			if len(ending) > longest && strings.HasSuffix(key, ending) {
				rank, longest = r, len(ending)
			}
		}
	}
	return rank
}

// mayBeGenus is false of a key after which a word such as "larvae" can't be an epithet.
func mayBeGenus(key string) bool {
	if wellKnown[key] != UnknownRank {
		return key == "ctenophora" || key == "appendicularia"
	}
	return RankByName(key) != family && !strings.HasSuffix(key, "iformes") && !strings.HasSuffix(key, "phyceae")
}
