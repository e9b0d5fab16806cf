package importer

import (
	"bytes"
	"math/bits"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
)

// Tables that name no data set may share ids too. Then only the observations tell: a correction changes a thing here
// and there, while another table differs in two or more of what, where and when.
// journal/tables-that-share-ids.md has the trials.

// The aspects of an observation. Their order is stored in fingerprints.
const (
	aspectName = iota
	aspectPosition
	aspectDate
	// A row has one of these two if its id is a mere number.
	aspectRest  // all other fields, if one of those three is missing
	aspectCount // or else how many there were, which tells apart two samples of one site and day
	aspects
)

var aspectWords = [aspects]string{"name", "position", "date", "other fields", "count"}

// An observation has a hash of each aspect of a row, or 0 where it has none.
type observation [aspects]uint16

var nameField, dateField = record.NameOf("scientificName")[0], record.NameOf("eventDate")[0]
var latitudeField, longitudeField = record.NameOf("decimalLatitude")[0], record.NameOf("decimalLongitude")[0]
var countField, quantityField = record.NameOf("individualCount")[0], record.NameOf("organismQuantity")[0]

// longIDSize is that of a UUID without its dashes.
const longIDSize = 32

// stem drops the number of a like row, as those swap their numbers.
func stem(id []byte) []byte {
	id, _, _ = bytes.Cut(id, []byte("#"))
	return id
}

// isLong reports whether an id is meant to be unique in the world. Tables share such ids only if a template counts them.
func isLong(id []byte) bool {
	id = stem(id)
	return len(id) >= longIDSize || isAddress(id)
}

func isAddress(id []byte) bool {
	return bytes.HasPrefix(id, []byte("urn:")) || bytes.Contains(id, []byte("://"))
}

// isHashed reports whether an id ends as those do that are made of a row's species and occasion.
func isHashed(id []byte) bool {
	const digits = 16
	if at := bytes.LastIndexByte(id, '#'); at > 0 && isNumber(id[at+1:]) {
		id = id[:at]
	}
	scope := bytes.TrimRight(id, "0123456789abcdef")
	return len(id)-len(scope) == digits && bytes.HasSuffix(scope, []byte(":"))
}

// counts reports whether an id ends in a serial number, or in one and words that are set apart from it, as "a-12-fish"
// does. The end of a UUID or a hash is none, as it has more digits, hexadecimal ones included.
func counts(id []byte) bool {
	const mostDigits = 9
	id = stem(id)
	end := bytes.LastIndexAny(id, "0123456789") + 1
	if end == 0 || end < len(id) && unicode.IsLetter(rune(id[end])) {
		return false
	}
	start := len(bytes.TrimRight(id[:end], "0123456789abcdefABCDEF"))
	return len(bytes.TrimLeft(id[start:end], "0")) <= mostDigits
}

// isUnique reports whether an id ends in a UUID or a hash, which no two tables share by chance.
func isUnique(id []byte) bool {
	id = bytes.TrimRight(stem(id), "}/")
	return len(id)-len(bytes.TrimRight(id, "0123456789abcdefABCDEF-")) >= longIDSize && !counts(id)
}

// observationOf returns nothing for a long id that doesn't count.
// A position or date that is not in the standard's form doesn't count, as another reading of the same cell may be.
func observationOf(id, fields []byte) (o observation) {
	if isLong(id) && !counts(id) {
		return o
	}
	var scratch [128]byte
	var latitude, longitude []byte
	var others, count uint64
	isMereNumber := isNumber(stem(id))
	for name, value, rest := record.CutField(fields); name != nil; name, value, rest = record.CutField(rest) {
		switch text := value.Bytes; {
		case name[0] == nameField && len(text) > 0:
			o[aspectName] = aspectHash(xxh3.Hash(appendLower(scratch[:0], value.Unescaped(scratch[:0]))))
		case name[0] == dateField && len(text) >= 4 && isNumber(text[:4]) && (len(text) == 4 || text[4] == '-'):
			o[aspectDate] = aspectHash(xxh3.Hash(text))
		case name[0] == latitudeField && isDecimal(text):
			latitude = withoutTrailingZeros(text)
		case name[0] == longitudeField && isDecimal(text):
			longitude = withoutTrailingZeros(text)
		case isMereNumber:
			if others = xxh3.HashSeed(text, others); name[0] == countField || name[0] == quantityField {
				count = xxh3.HashSeed(withoutTrailingZeros(text), count)
			}
		}
	}
	if latitude != nil && longitude != nil {
		o[aspectPosition] = aspectHash(xxh3.HashSeed(longitude, xxh3.Hash(latitude)))
	}
	if others != 0 && min(o[aspectName], o[aspectPosition], o[aspectDate]) == 0 {
		o[aspectRest] = aspectHash(others)
	} else if count != 0 {
		o[aspectCount] = aspectHash(count)
	}
	return o
}

// A moment has the digits of an ISO date's start, from its year to its second, and zeros for those that it lacks.
type moment uint64

func momentOf(fields []byte) moment {
	for name, value, rest := record.CutField(fields); name != nil; name, value, rest = record.CutField(rest) {
		if name[0] == dateField {
			return parseMoment(value.Bytes)
		}
	}
	return 0
}

func parseMoment(text []byte) (m moment) {
	const form = "0000-00-00T00:00:00"
	for i := range len(form) {
		if i < len(text) && ((form[i] == '0') != isNumber(text[i:i+1]) || text[i] == '/') {
			text = nil
		}
		if form[i] == '0' {
			if m *= 10; i < len(text) {
				m += moment(text[i] - '0')
			}
		}
	}
	return m
}

func (m moment) hasDay() bool { return m/1e6%100 != 0 }

func aspectHash(h uint64) uint16 { return max(uint16(h), 1) }

func isNumber(text []byte) bool { return len(text) > 0 && skipDigits(text) == len(text) }

func isDecimal(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("-"))
	whole := skipDigits(text)
	return whole > 0 && (whole == len(text) || text[whole] == '.' && isNumber(text[whole+1:]))
}

func skipDigits(text []byte) (n int) {
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return n
}

// withoutTrailingZeros drops those of a fraction, as a spreadsheet does.
func withoutTrailingZeros(decimal []byte) []byte {
	if bytes.IndexByte(decimal, '.') < 0 {
		return decimal
	}
	return bytes.TrimSuffix(bytes.TrimRight(decimal, "0"), []byte("."))
}

// A difference has a bit for each aspect that two rows both have, and that differs. A count has one only beside the
// name, as counts are what is corrected most.
type difference uint8

func (o observation) differsFrom(earlier observation) (d difference) {
	for i := range o {
		if o[i] != 0 && earlier[i] != 0 && o[i] != earlier[i] {
			d |= 1 << i
		}
	}
	if d&(1<<aspectName) == 0 {
		d &^= 1 << aspectCount
	}
	return d
}

func (d difference) size() int { return bits.OnesCount8(uint8(d)) }

// String lists two or more aspects.
func (d difference) String() string {
	var words []string
	for i, word := range aspectWords {
		if d&(1<<i) != 0 {
			words = append(words, word)
		}
	}
	return strings.Join(words[:len(words)-1], ", ") + " and " + words[len(words)-1]
}

// A spread counts rows by how many things they differ in.
type spread struct{ none, one, more int64 }

func (s *spread) count(things int) {
	switch things {
	case 0:
		s.none++
	case 1:
		s.one++
	default:
		s.more++
	}
}

func (s spread) all() int64 { return s.none + s.one + s.more }

// weakEvidence is how many rows that differ in one thing count as much as one that differs in none. Another year's
// table from one site has many of them, as its commonest species recur.
const weakEvidence = 10

func (s spread) isMostlySeveral() bool { return s.more > s.none+s.one/weakEvidence }

// isNearlyAll allows for the rows in which two tables agree by chance.
func (s spread) isNearlyAll(rows int64) bool { return 5*rows >= 4*s.all() }

// A comparison counts the rows whose ids one earlier import has brought, by how many of their aspects differ.
// Each such import has its own, or a table that grows into another's ids would vouch for those rows too.
type comparison struct {
	spread
	likeness likeness
	serial   columnChanges
	// Of the rows that differ in more than one:
	aspects int  // how many differ in all
	short   bool // one has an id that is not long
	// Of the first line that differs in more than one:
	line       uint64
	id         string
	difference difference
}

func (c *comparison) add(r *row, d difference) {
	if c.count(d.size()); d.size() < 2 {
		return
	}
	c.aspects, c.short = c.aspects+d.size(), c.short || !isLong(r.id())
	if c.more == 1 || r.line < c.line {
		c.line, c.id, c.difference = r.line, string(r.id()), d
	}
}

// fewestAspects must differ before long ids are doubted: two rows wholly, or three in two aspects each.
const fewestAspects = 6

// showsOtherTable judges by the rows that differ in several aspects. Long ids seldom collide, so they take more proof.
func (c *comparison) showsOtherTable() bool {
	if c.short {
		return c.isMostlySeveral()
	}
	return c.more > c.none+c.one && c.aspects >= fewestAspects
}
