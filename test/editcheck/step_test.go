package editcheck_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	. "tidewater/test/harness"
)

// A step is one command of one boat. As text it is
//
//	NUMBER BOAT [sea] VERB [ARGUMENT] [ID:FIELD=VALUE,...]...
//
// The number names the step and sets its clock, so that dropping a step changes no other.
type step struct {
	number int
	boat   string
	atSea  bool
	verb   string
	arg    string
	rows   []row
}

const (
	put       = "put"
	patch     = "patch"
	remove    = "delete"
	importing = "import"     // with the argument "corrects", or none
	replace   = "replace"    // import --replace
	sheet     = "sheet"      // import --update, after its preview
	updateAll = "update-all" // the argument is a boat, for its species, or an id. The row's id is not used
	deleteAll = "delete-all" // likewise
	revert    = "revert"     // the argument is a step's number
	list      = "list"       // the conflicts of the row's record
	resolve   = "resolve"    // one of those last listed, without a root. The argument picks the field and the value
	keep      = "keep"       // the row's record
	syncing   = "sync"
	take      = "take" // the commits of the boat in the argument, as a swap does
)

// The fields, by their short names. Their values are whole numbers, or for the species a boat's letter.
const (
	latitude, longitude = "lat", "lon"
	species             = "sp"
	deleted             = "_deleted" // "true" or "false"
	null                = "null"
)

var fullNames = map[string]string{
	"a": "a", "b": "b", latitude: "decimalLatitude", longitude: "decimalLongitude", species: "scientificName",
}

var fieldNames = slices.Sorted(maps.Keys(fullNames))

type fields map[string]string

type row struct {
	id string
	fields
}

type history []step

func (f fields) String() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		pairs = append(pairs, name+"="+f[name])
	}
	return strings.Join(pairs, ",")
}

func (s step) String() string {
	words := []string{strconv.Itoa(s.number), s.boat}
	if s.atSea {
		words = append(words, "sea")
	}
	if words = append(words, s.verb); s.arg != "" {
		words = append(words, s.arg)
	}
	for _, r := range s.rows {
		words = append(words, fmt.Sprintf("%s:%v", r.id, r.fields))
	}
	return strings.Join(words, " ")
}

func (h history) String() string {
	var steps []string
	for _, s := range h {
		steps = append(steps, s.String())
	}
	return strings.Join(steps, "; ")
}

func parseHistory(text string) (h history) {
	for line := range strings.SplitSeq(text, ";") {
		words := strings.Fields(line)
		s := step{number: Must(strconv.Atoi(words[0])), boat: words[1]}
		for _, word := range words[2:] {
			switch id, pairs, isRow := strings.Cut(word, ":"); {
			case isRow:
				s.rows = append(s.rows, row{id, parseFields(pairs)})
			case word == "sea":
				s.atSea = true
			case s.verb == "":
				s.verb = word
			default:
				s.arg = word
			}
		}
		h = append(h, s)
	}
	return h
}

func parseFields(pairs string) fields {
	f := fields{}
	for pair := range strings.SplitSeq(pairs, ",") {
		if name, value, ok := strings.Cut(pair, "="); ok {
			f[name] = value
		}
	}
	return f
}
