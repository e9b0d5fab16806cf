package importer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A sketch has a cell for each field of a row, in ascending order. It tells in which fields two rows differ, at sea too.
type sketch []byte

// A cell is a field's column, and then a hash of its value, in 16 bits each.
type cell uint32

// A column is the code of a term, or a hash above those of any other name.
type column uint16

const (
	cellSize = 4
	maxCells = 255 // a row with more fields is known by its first
)

func (c cell) column() column { return column(c >> 16) }

func (s sketch) first() cell { return cell(binary.BigEndian.Uint32(s)) }

func columnOf(name record.Name) column {
	if len(name) == 1 {
		return column(name[0])
	}
	return column(xxh3.Hash(name)) | 1<<15
}

// appendSketch appends that of a row with the given id and fields.
func appendSketch(dst sketch, id, fields []byte) sketch {
	cells := make([]cell, 0, maxCells)
	for name, value, rest := record.CutField(fields); name != nil && len(cells) < maxCells; name, value, rest = record.CutField(rest) {
		if !value.IsNull() {
			cells = append(cells, cell(columnOf(name))<<16|cell(valueHash(id, value.Bytes)))
		}
	}
	slices.Sort(cells)
	for _, c := range cells {
		dst = binary.BigEndian.AppendUint32(dst, uint32(c))
	}
	return dst
}

// valueHash goes by a short value's letters and digits, which neither a spreadsheet nor a decimal mark changes.
// All values that only repeat the end of their id have one hash, as a column of row numbers is the same in any table.
func valueHash(id, text []byte) uint16 {
	var room [32]byte
	switch {
	case bytes.HasSuffix(id, text):
		return 0
	case len(text) > len(room):
		return uint16(xxh3.Hash(text))
	case isDecimal(text):
		text = withoutTrailingZeros(text)
	}
	kept := slices.DeleteFunc(appendLower(room[:0], text), func(c byte) bool { return c < '0' })
	return uint16(xxh3.Hash(kept))
}

// columns counts the distinct ones.
func (s sketch) columns() (n int) {
	for ; len(s) > 0; s = s[cellSize:] {
		if len(s) == cellSize || s[cellSize:].first().column() != s.first().column() {
			n++
		}
	}
	return n
}

// mayHave reports whether the row has a column, or too many to tell.
func (s sketch) mayHave(c column) bool {
	for rest := s; len(rest) > 0; rest = rest[cellSize:] {
		if rest.first().column() == c {
			return true
		}
	}
	return len(s) == maxCells*cellSize
}

// compare passes each of an earlier row's cells to kept, if this row has it too, and otherwise to lost.
func (s sketch) compare(earlier sketch, kept, lost func(cell)) {
	for ; len(earlier) > 0; earlier = earlier[cellSize:] {
		was := earlier.first()
		for len(s) > 0 && s.first() < was {
			s = s[cellSize:]
		}
		if len(s) > 0 && s.first() == was {
			kept(was)
		} else {
			lost(was)
		}
	}
}

// agreesWith reports whether two rows with different ids have a value in common, and differ in no column that both have.
// A value that repeats its id may be any, but for one that repeats the other id.
func (s sketch) agreesWith(other sketch) (agrees bool) {
	for len(s) > 0 && len(other) > 0 {
		a, b := s.first(), other.first()
		if a.column() == b.column() && (uint16(a) == 0) == (uint16(b) == 0) {
			if agrees = a == b && uint16(a) != 0; !agrees {
				return false
			}
		}
		if a.column() <= b.column() {
			s = s[cellSize:]
		}
		if b.column() <= a.column() {
			other = other[cellSize:]
		}
	}
	return agrees
}

// topics is a set of things that several fields tell together, so that one correction changes them all.
// Any other field is a thing of its own.
type topics uint8

const (
	topicName topics = 1 << iota // the first three are in the order of the aspects
	topicPlace
	topicDate
	topicEvent
	topicObserver
	topicCount
	topicDepth
	topicPaperwork // says nothing of what was observed

	// identity is what makes an observation another one.
	identity = topicName | topicPlace | topicDate | topicEvent | topicObserver
)

var topicOf = func() map[column]topics {
	of := map[column]topics{}
	for topic, names := range map[topics]string{
		topicName: `scientificName scientificNameID scientificNameAuthorship vernacularName verbatimIdentification taxonID taxonRank
			taxonomicStatus acceptedNameUsage acceptedNameUsageID higherClassification kingdom phylum class order family genus
			genericName subgenus specificEpithet infraspecificEpithet`,
		topicPlace: `decimalLatitude decimalLongitude verbatimLatitude verbatimLongitude verbatimCoordinates footprintWKT geodeticDatum
			locality verbatimLocality locationID waterBody island islandGroup municipality county stateProvince country countryCode`,
		topicDate:      `eventDate eventTime verbatimEventDate year month day startDayOfYear endDayOfYear`,
		topicEvent:     `eventID parentEventID fieldNumber materialSampleID ` + index.HigherEventsField,
		topicObserver:  `recordedBy recordedByID`,
		topicCount:     `individualCount organismQuantity organismQuantityType occurrenceStatus`,
		topicDepth:     `minimumDepthInMeters maximumDepthInMeters verbatimDepth`,
		topicPaperwork: `type modified language license rightsHolder accessRights bibliographicCitation references basisOfRecord`,
	} {
		for name := range strings.FieldsSeq(names) {
			of[columnOf(record.NameOf(name))] = topic
		}
	}
	return of
}()
