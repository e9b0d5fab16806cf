package taxa

import (
	"bytes"
	"crypto/rand"
	"encoding/json"

	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// An Edition names one import of a table. That writes all its entries in a field of its own, and names itself in the
// entry with the empty key. So however concurrent imports and reverts merge, a reader sees just one table: that of
// the edition which is shown there. Tables that were imported before there were editions have the empty one.
type Edition string

// EditionID is the id of the entry that names the edition. It comes before all others.
const EditionID = record.TaxonPrefix

var editionField = record.NameOf("edition")

// NewEdition returns one that no other import has.
func NewEdition() Edition { return Edition(rand.Text()[:10]) }

// EditionIn returns the edition that the entry EditionID names.
func EditionIn(s record.State) Edition {
	if !s.Live() {
		return ""
	}
	return Edition(s.Lookup(editionField).Bytes)
}

// field is where an entry lists its name's usages.
func (e Edition) field() record.Name { return record.NameOf("usages" + string(e)) }

// Usages returns what an entry says in the edition, or nil if that lacks its name.
func (e Edition) Usages(s record.State) []byte {
	if !s.Live() || s.Lookup(e.field()).Equal(noUsages) {
		return nil
	}
	return s.Lookup(e.field()).Bytes
}

var noUsages = record.Text{Bytes: []byte("[]")}

// Dropping returns the fields to put in an entry whose name the edition lacks, or nil if it can be deleted. That has to
// wait until it says nothing, as a revert doesn't bring back what a concurrent commit has deleted too.
func (e Edition) Dropping(s record.State) []byte {
	for it := record.Iterate(s.AppendShown(nil)); it.Next(); {
		if !it.Value.Equal(noUsages) {
			return record.AppendField(nil, e.field(), noUsages)
		}
	}
	return nil
}

// Agrees reports whether an entry says in the edition what some fields from Table.Entries do. Nil ones say nothing.
func (e Edition) Agrees(s record.State, fields []byte) bool {
	_, usages, _ := record.CutField(fields)
	return bytes.Equal(e.Usages(s), usages.Bytes)
}

func (e Edition) put() record.Edit {
	fields := record.AppendField(nil, editionField, record.Text{Bytes: []byte(e), Quoted: true})
	return record.Edit{Op: record.Put, ID: []byte(EditionID), Fields: fields}
}

// A reader reads the entries of the edition that a root shows.
type reader struct {
	lookup  Lookup
	edition Edition
}

func newReader(lookup Lookup) (reader, error) {
	r := reader{lookup: lookup}
	err := lookup(prolly.Keys{docKey("")}, func(_ int, s record.State) { r.edition = EditionIn(s) })
	return r, err
}

// read passes f the usages of each name that is listed. The names must ascend.
func (r reader) read(names []string, f func(name string, usages []usage)) error {
	if len(names) == 0 {
		return nil
	}
	keys := make(prolly.Keys, len(names))
	for i, name := range names {
		keys[i] = docKey(name)
	}
	return r.lookup(keys, func(i int, s record.State) {
		var usages []usage
		if json.Unmarshal(r.edition.Usages(s), &usages) == nil {
			f(names[i], usages)
		}
	})
}
