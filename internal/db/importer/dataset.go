package importer

import (
	"encoding/json"
	"fmt"
	"iter"
	"regexp"
	"strings"
	"sync"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"
)

// Many publishers number their records from 1. A row replaces what this member has imported under its id, so it must
// be known not to be of another data set. The row's fields tell that, and so does the name that its import had.

// datasetFields name a row's data set. Their order is stored in fingerprints.
var datasetFields = [...]string{
	"datasetKey", "datasetID", "datasetName", "institutionID", "institutionCode", "collectionID", "collectionCode",
}

// identifiers is how many of those are identifiers, which outlast a change of the others.
const identifiers = 2

// A provenance is all that says which data set a row is of.
type provenance struct {
	names datasetNames
	Table
}

// differsFrom says what shows that a row is of another data set than an earlier one, or returns "". The most
// trustworthy name that both have decides. A correction may add names, but not drop or swap them all.
func (p provenance) differsFrom(earlier provenance) string {
	shared := false
	for i, field := range datasetFields {
		if i == identifiers && p.sharesName(earlier) {
			return ""
		} else if i == identifiers && p.Dataset != "" && earlier.Dataset != "" && !p.revises(earlier.Table) {
			return fmt.Sprintf("that was imported as %q, and this is %q", earlier.Dataset, p.Dataset)
		}
		switch is, was := p.names[i], earlier.names[i]; {
		case is == 0 || was == 0:
		case is != was:
			return "their " + field + " differs"
		case i < identifiers:
			return ""
		default:
			shared = true
		}
	}
	if p.Title != "" && earlier.Title != "" && !strings.EqualFold(p.Title, earlier.Title) {
		return fmt.Sprintf("that has the title %q, and this %q", earlier.Title, p.Title)
	}
	for i, field := range datasetFields {
		if !shared && earlier.names[i] != 0 {
			return "that has a " + field + ", and this has none"
		}
	}
	return ""
}

// sharesIdentifier reports whether two rows that don't differ are sure to be of one data set. Its other names may be
// those of many tables.
func (p provenance) sharesIdentifier(earlier provenance) bool {
	for i := range identifiers {
		if p.names[i] != 0 && earlier.names[i] != 0 {
			return true
		}
	}
	return p.sharesName(earlier)
}

// sharesName reports whether the imports of two rows had the same name for their data set.
func (p provenance) sharesName(earlier provenance) bool {
	return p.Dataset != "" && strings.EqualFold(p.Dataset, earlier.Dataset)
}

// An earlierRow is what is known of a row that was imported.
type earlierRow struct {
	provenance
	observation observation
	sketch      sketch // or nil
}

// lastRows yields the rows that were last imported under a row's id. Its record makes up for what the ledger lacks.
func (r *row) lastRows() iter.Seq[earlierRow] {
	return func(yield func(earlierRow) bool) {
		if len(r.past.last) == 0 && r.oldFinds != nil {
			yield(earlierRow{provenance{names: r.oldFinds.names}, r.oldFinds.observation, r.replaced})
		}
		for _, e := range r.past.last {
			was := earlierRow{provenance{e.print.names(), e.label.Table}, e.print.observation(), e.print.sketch()}
			if was.sketch == nil {
				was.sketch = r.replaced
			}
			if len(e.print) > 0 && !yield(was) {
				return
			}
		}
	}
}

// A Table says where an import's rows are from, as far as their ids and fields may not.
type Table struct {
	// Version and Sheet are what made ids leave out of the file's name. A version may be a voyage's number.
	Version string `json:"version,omitempty"`
	Sheet   string `json:"sheet,omitempty"`
	// Dataset is the archive's own name for the data set, or the one that the user gave.
	Dataset string `json:"dataset,omitempty"`
	// Title is the archive's own title. It counts for less than that name, as two data sets may share one.
	Title string `json:"title,omitempty"`
	// File is the [FileHash] of the file's name.
	File uint32 `json:"file,omitempty"`
}

// revision matches what people add to the name of a file that they have mended.
var revision = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`([-_ .]*((fix|fixed|fixes|corrected|corrections?|mended|amended|edited|revised|rev|updated|checked|final|copy)` +
		`[-_ ]?\d*|\(\d+\)))+$`)
})

// FileHash stands for the name of a file, without its version and extension. It is 0 if that says nothing of its table.
func FileHash(name string) uint32 {
	if name = revision().ReplaceAllString(strings.ToLower(norm.NFC.String(name)), ""); name == "" {
		return 0
	}
	return max(uint32(xxh3.HashString(name)), 1)
}

// maxTableName keeps a label within history.MaxTable, though JSON may spell a byte with two.
const maxTableName = 112

// bounded returns t with printable names, of which a long one is cut short and ends with a hash of it all.
func (t Table) bounded() Table {
	t = t.joined()
	for _, name := range []*string{&t.Version, &t.Sheet, &t.Dataset, &t.Title} {
		printable := strings.Map(func(r rune) rune {
			if unicode.IsControl(r) {
				return unicode.ReplacementChar
			}
			return r
		}, *name)
		if *name = printable; len(printable) > maxTableName {
			sum := fmt.Sprintf("…%08x", uint32(xxh3.HashString(strings.ToLower(printable))))
			*name = strings.ToValidUTF8(printable[:maxTableName-len(sum)], "") + sum
		}
	}
	return t
}

// joined returns t with each accent joined to its letter.
func (t Table) joined() Table {
	for _, name := range []*string{&t.Version, &t.Sheet, &t.Dataset, &t.Title} {
		*name = norm.NFC.String(*name)
	}
	return t
}

// A label is the table in an import's header, where it is JSON. Folder version 6 left out one with nothing to say.
type label struct {
	Table
	// Numbered is set if an id such as "a#2" may be one that only numbers like rows.
	Numbered bool `json:"numbered,omitempty"`
	// Lineage is set by every build that gives rows their higher events. A row that then lacks them had none in its file.
	Lineage bool `json:"lineage,omitempty"`
	// Reading is readingNow, or less if an earlier build read the file.
	Reading int `json:"reading,omitempty"`
	// Scope is the name that its ids were made under, if it has no Dataset.
	Scope string `json:"scope,omitempty"`
}

// readingNow rises with each build that changes how files are read. Up to 12 it was that build's folder version.
const readingNow = 13

func (p *plan) label() label {
	l := label{Table: p.Table, Numbered: p.numbered, Lineage: true, Reading: readingNow}
	if l.Dataset == "" && len(p.scopes) > 0 {
		l.Scope = Table{Dataset: p.scopes[0].Name}.bounded().Dataset
	}
	return l
}

func (l label) encode() string {
	var text strings.Builder
	e := json.NewEncoder(&text)
	e.SetEscapeHTML(false)
	_ = e.Encode(l) // it has only strings and flags
	return strings.TrimSpace(text.String())
}

// DatasetNames returns the names that an import's header has for its data set.
func DatasetNames(table string) []string {
	l := decodeLabel(table)
	return []string{l.Dataset, l.Title, l.Scope}
}

// decodeLabel takes what it can't read, which another program wrote, for the version of a table.
func decodeLabel(text string) (l label) {
	if text != "" && json.Unmarshal([]byte(text), &l) != nil {
		return label{Table: Table{Version: text}}
	}
	l.Table = l.Table.joined()
	return l
}
