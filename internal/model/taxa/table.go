package taxa

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A table is checked in memory. These limits keep that to some 450 MiB.
const (
	maxTaxa      = 2_500_000
	maxTextBytes = 200 << 20 // of all ids and names
	maxName      = 512
)

// none stands for a link that a row lacks.
const none = -1

// A Table is a whole classification that has been checked.
type Table struct {
	rows      []row
	byID      map[string]int32 // while it is read
	taxa      int              // the rows that have a key
	textBytes int

	orphans     map[int32]string // the keys that the columns of ranks have above a row without links, one a line
	namesHigher bool             // one of those rows is or names a taxon above a genus
}

// A row is a taxon. One that others point to has no key until it is read.
type row struct {
	id, key          string
	parent, accepted int32
	// encloses marks a synonym whose accepted name lies under it, as when a species is accepted as its own subspecies.
	encloses bool
	rank     Rank
	field    uint8 // its rank's place in fieldRanks
	ranked   bool  // it states one, whether or not that is understood
}

// up returns the row that this one lies in.
func (r *row) up() int32 {
	if r.accepted == none || r.encloses {
		return r.parent
	}
	return r.accepted
}

// Len returns the number of taxa.
func (t *Table) Len() int { return t.taxa }

// Read reads NDJSON with the terms of a Darwin Core Taxon table. What it refuses is op.ErrBadInput.
func Read(ctx context.Context, r io.Reader) (*Table, error) {
	t := &Table{byID: map[string]int32{}, orphans: map[int32]string{}}
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), record.MaxSize)
	n := int64(1)
	for ; lines.Scan(); n++ {
		if line := bytes.TrimSpace(lines.Bytes()); len(line) > 0 {
			if err := t.add(string(line)); err != nil {
				return nil, cmp.Or(lines.Err(), op.BadInput("taxon number %d: %w", n, err))
			}
		}
		if n%(16<<10) == 0 {
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "taxa", Done: n})
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, op.BadInput("taxon number %d has more than 1 MiB; give one taxon a line", n)
	} else if err != nil {
		return nil, err
	}
	t.byID = nil
	return t, t.checkLinks()
}

func (t *Table) add(line string) error {
	if line[0] != '{' || !record.ValidJSON(line) || !utf8.ValidString(line) {
		return cmp.Or(record.CheckDepth(line), errors.New("it is no JSON object in UTF-8"))
	}
	text := func(term string) string { return strings.TrimSpace(gjson.Get(line, term).String()) }
	rank, _, _ := strings.Cut(strings.ToLower(text("taxonRank")), " ") // WoRMS has "Phylum (Division)"
	id, key := text("taxonID"), keyOf(text("scientificName"), text("scientificNameAuthorship"), rank)
	switch {
	case id == "" || key == "":
		return errors.New("it needs both a taxonID and a scientificName")
	case len(id) > maxName || len(key) > maxName:
		return op.BadInput("its taxonID and its scientificName may have %d bytes each", maxName)
	}
	self, parent, accepted := t.rowOf(id), t.rowOf(text("parentNameUsageID")), t.rowOf(text("acceptedNameUsageID"))
	if accepted == self {
		accepted = none
	}
	r := &t.rows[self]
	if r.key != "" {
		return op.BadInput("an earlier taxon has the taxonID %q too; give each its own", id)
	}
	r.key, r.parent, r.accepted = strings.Clone(key), parent, accepted
	r.ranked, r.rank, r.field = rank != "", parseRank(rank), uint8(max(slices.Index(fieldRanks, rank), 0))
	if t.taxa++; parent == none && accepted == none {
		t.noteOrphan(self, r.rank, text)
	}
	if t.textBytes += len(key); len(t.rows) > maxTaxa || t.textBytes > maxTextBytes {
		return op.BadInput("a classification may have %d taxa, with %d MiB of ids and names; leave out groups that you don't need",
			maxTaxa, maxTextBytes>>20)
	}
	return nil
}

// noteOrphan notes what the cells of a row without links say is above it.
func (t *Table) noteOrphan(i int32, rank Rank, cell func(term string) string) {
	own, above := t.rows[i].key, ""
	t.namesHigher = t.namesHigher || cmp.Or(rank, RankByName(own)) > Genus
	for r := Genus; r <= kingdom; r += 2 {
		if key := index.HigherKey(cell(r.Field())); key == own {
			above = ""
		} else if key != "" {
			above, t.namesHigher = above+key+"\n", t.namesHigher || r > Genus
		}
	}
	if above != "" {
		t.orphans[i], t.textBytes = above, t.textBytes+len(above)
	}
}

var higherRank = regexp.MustCompile(`(^genus|tribe|family|order|class|phylum|division|kingdom)$`)

// keyOf returns the key of a row's name. A subgenus keeps its brackets, or it would pass for its genus.
func keyOf(name, authorship, rank string) string {
	if authorship != "" {
		name = strings.TrimSuffix(name, " "+authorship)
	}
	if rank == "subgenus" {
		if words := strings.Fields(name); len(words) > 1 && words[1][0] == '(' {
			return strings.ToLower(words[0] + " " + words[1])
		}
	} else if higherRank.MatchString(rank) {
		return index.HigherKey(name)
	}
	return index.TaxonKey(name)
}

// rowOf returns the row that has an id, or is to have it.
func (t *Table) rowOf(id string) int32 {
	if id == "" {
		return none
	}
	i, known := t.byID[id]
	if !known {
		i, id = int32(len(t.rows)), strings.Clone(id)
		t.byID[id], t.rows, t.textBytes = i, append(t.rows, row{id: id, parent: none, accepted: none}), t.textBytes+len(id)
	}
	return i
}
