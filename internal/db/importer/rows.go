package importer

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A line may start with these, in this order. The first takes the place of its opening brace, and the others lose theirs.
const (
	// HeadingsPrefix, a list of names and a comma say that the rows are a sheet's, with those columns. Only the first
	// line may have it.
	HeadingsPrefix = `{"_headings":`
	// ScopePrefix, a [Scope] and a comma say how this line's id was made, and those of others that start alike.
	ScopePrefix = `{"_scope":`
	// RepeatPrefix says that the record's id is a repeat: "a#2" is only the second row with the id "a". Such numbers
	// shift when a row is added or removed, so an import gives each of these like rows the id that it had before.
	RepeatPrefix = `{"_repeat":true,`
	// MadePrefix says that the id was made, and that another table's row may have got the same.
	MadePrefix = `{"_made":true,`
	// FormerPrefix, a string and a comma give the id that earlier builds read from the same cell, without a repeat's number.
	FormerPrefix = `{"_former":`
	// LoosePrefix, a string and a comma give the id that earlier builds may have made with loose accents, likewise.
	LoosePrefix = `{"_loose":`
	// UnreadPrefix, a list and a comma give the ids that earlier builds may have made without a Scope's Unread, likewise.
	UnreadPrefix = `{"_unread":`
	// UnnamedPrefix, an object and a comma say what the file has in the field that was given its data set's name, or null.
	// A row that was imported without that name counts as unchanged, and its earlier readings lack it too.
	UnnamedPrefix = `{"_unnamed":`
	// WasPrefix, an object and a comma say how an older build read the row, and may be repeated. The object has the
	// fields that it read otherwise, with null for one that it didn't have. A row that it imported so counts as
	// unchanged. Or else the object has just the occurrenceID that the oldest builds made for the row.
	WasPrefix = `{"_was":`
)

// OutlinePrefix starts a line that is no record. Its one field has, in base64, the import's outline.
const OutlinePrefix = `{"_outline":`

// The marks of a row.
const (
	markMade    = 1 << iota
	markLarge   // it is more than one edit may write
	markLineage // its first earlier reading is withoutLineage
	markNamed   // its last earlier reading is that of its UnnamedPrefix
)

// withoutLineage is the only earlier reading that builds of folder version 6 had. A row that they imported in another was
// read so by an option, which a later import may be correcting.
const withoutLineage = `{"` + index.HigherEventsField + `":null}`

// A row is one record of an import, without its fields.
type row struct {
	key    []byte // of its document
	line   uint64
	size   int // of its edit
	when   moment
	print  fingerprint
	past   idHistory
	was    []byte   // the digests of older builds' readings
	shown  []byte   // its fields, if it is to be written as its record shows it, without its data set's name
	former []byte   // the key of its FormerPrefix, or nil
	loose  []byte   // the key of its LoosePrefix, or nil
	unread [][]byte // the keys of its UnreadPrefix
	oldID  *oldID   // nil unless the oldest builds made another id for it

	marks     byte
	width     byte // how many fields it has, up to maxCells
	repeat    bool
	moved     bool // it has the id of a like row or of another revision, not that of its line
	astray    bool // it is a changed like row, and doesn't follow the one whose number comes before its own
	surplus   bool // it is no row, but the record of an exact copy that is gone from the input
	rewritten bool // though it seems unchanged, as the folder may not know of a later import

	found // if it was looked up
}

func (r *row) id() []byte { return index.ID(r.key) }

// isLastOf reports whether the row is the one that an id's last imports had.
func (r *row) isLastOf(h *idHistory) bool {
	if h.digest == 0 || h.digest == r.print.digest() {
		return h.digest != 0
	}
	return r.isUnnamed(h.digest) || h.restsOnOld && slices.Contains(r.earlierDigests(), h.digest) ||
		h.beforeLineage && r.marks&markLineage != 0 && slices.Index(r.earlierDigests(), h.digest) == 0
}

// isUnnamed reports whether a digest is the row's, but for the name that its data set was given.
func (r *row) isUnnamed(digest uint64) bool {
	return r.marks&markNamed != 0 && binary.BigEndian.Uint64(r.was[len(r.was)-digestSize:]) == digest
}

// wasMisread reports whether an id's last imports had the row in an earlier reading. It then mends that.
func (r *row) wasMisread(h *idHistory) bool { return slices.Contains(r.earlierDigests(), h.digest) }

func (r *row) earlierDigests() (digests []uint64) {
	for digest := range slices.Chunk(r.was, digestSize) {
		digests = append(digests, binary.BigEndian.Uint64(digest))
	}
	return digests
}

// An input is the rows of an import.
type input struct {
	atlas.Input
	fields  inputFields
	scopes  inputScopes
	replace bool
	loose   atomic.Bool // some line has a LoosePrefix
	outline atomic.Pointer[string]
}

// parseLine is the atlas.LineFunc of an import. Like rows are sorted under one key, each with the rest of its id:
//
//	line (64 bits), size (32 bits), moment (64 bits), marks, number of fields (8 bits), bytes(fingerprint), bytes(was),
//	bytes(old id), [bytes(its own date)], bytes(former id), bytes(loose id), bytes(list of unread ids), the rest of its id
func (in *input) parseLine(p *record.Parser, line uint64, text []byte, s atlas.SortedRow) (record.Edit, atlas.SortedRow, error) {
	if bytes.HasPrefix(text, []byte(OutlinePrefix)) && in.takeOutline(text) {
		return record.Edit{}, s, atlas.ErrNoEdit
	}
	if line == 1 {
		text = in.fields.cutHeadings(text)
	}
	text, repeat := cutPrefix(in.scopes.cut(text), RepeatPrefix)
	text, made := cutPrefix(text, MadePrefix)
	text, former := cutValue(text, FormerPrefix, '"')
	text, loose := cutValue(text, LoosePrefix, '"')
	if loose.Exists() {
		in.loose.Store(true)
	}
	text, unread := cutValue(text, UnreadPrefix, '[')
	text, unnamed := cutValue(text, UnnamedPrefix, '{')
	text, readings := cutReadings(text)
	e, err := p.LargeDoc(text)
	if err != nil {
		return e, s, err
	}
	in.fields.filled.addAll(e.Fields)
	var marks byte
	if made {
		marks |= markMade
	}
	if len(readings) > 0 && readings[0].Raw == withoutLineage {
		marks |= markLineage
	}
	if len(text) > record.MaxSize && e.TooLarge() != nil {
		marks |= markLarge
	}
	end := len(e.ID)
	if repeat {
		if end = bytes.LastIndexByte(e.ID, '#'); end < 1 {
			return e, s, op.BadInput("the id of a repeat must end in # and a number")
		}
	}
	inFile, named := asRead(e, unnamed)
	was, oldID := earlierReadings(inFile, readings)
	if named {
		was, marks = binary.BigEndian.AppendUint64(was, xxh3.Hash(inFile.Fields)), marks|markNamed
	}
	s.Key = index.DocKey(s.Key[:0], e.ID[:end])
	s.Value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(s.Value[:0], line), uint32(e.Size()))
	s.Value = binary.BigEndian.AppendUint64(s.Value, uint64(momentOf(e.Fields)))
	var print [256]byte
	s.Value = wire.AppendBytes(append(s.Value, marks, countFields(e.Fields)), appendFingerprint(print[:0], e.ID, e.Fields))
	if s.Value = wire.AppendBytes(wire.AppendBytes(s.Value, was), oldID); len(oldID) > 0 {
		s.Value = wire.AppendBytes(s.Value, appendOwnDate(nil, e.Fields))
	}
	s.Value = wire.AppendBytes(wire.AppendBytes(s.Value, former.Str), loose.Str)
	s.Value = append(wire.AppendBytes(s.Value, unread.Raw), e.ID[end:]...)
	if !in.replace {
		e.Op = record.Import
	}
	return e, s, nil
}

// takeOutline is false for a malformed line or a second one, which is then refused for its reserved name.
func (in *input) takeOutline(text []byte) bool {
	var outline []byte
	err := json.Unmarshal(bytes.TrimSuffix(bytes.TrimSpace(text[len(OutlinePrefix):]), []byte("}")), &outline)
	return err == nil && len(outline) > 0 && len(outline) <= history.MaxOutline && in.outline.CompareAndSwap(nil, new(string(outline)))
}

// readRow reads what parseLine sorted. The row has its own copy of the bytes.
func readRow(key, value []byte) (r row) {
	own := append(append(make([]byte, 0, len(key)+2*len(value)-sortedHead), value[sortedHead:]...), key...)
	in := wire.NewReader(own[:len(value)-sortedHead])
	r = row{line: binary.BigEndian.Uint64(value), marks: value[sortedHead-2], width: value[sortedHead-1], print: in.Bytes(), was: in.Bytes()}
	if id := in.Bytes(); len(id) > 0 {
		r.oldID = &oldID{key: index.DocKey(nil, id), date: in.Bytes()}
	}
	if id := in.Bytes(); len(id) > 0 {
		r.former = index.DocKey(nil, id)
	}
	if id := in.Bytes(); len(id) > 0 {
		r.loose = index.DocKey(nil, id)
	}
	if ids := in.Bytes(); len(ids) > 0 {
		for _, id := range gjson.ParseBytes(ids).Array() {
			r.unread = append(r.unread, index.DocKey(nil, []byte(id.Str)))
		}
	}
	r.size, r.repeat = int(binary.BigEndian.Uint32(value[8:])), in.Len() > 0
	r.when = moment(binary.BigEndian.Uint64(value[12:]))
	r.key = append(own[len(value)-sortedHead:], in.Rest()...)
	return r
}

// sortedHead is the length of the fixed part of a sorted row.
const sortedHead = 8 + 4 + 8 + 2

// cutPrefix takes a prefix off a line, in place.
func cutPrefix(text []byte, prefix string) ([]byte, bool) {
	if !bytes.HasPrefix(text, []byte(prefix)) {
		return text, false
	}
	text = text[len(prefix)-1:]
	text[0] = '{'
	return text, true
}

// cutValue takes a prefix, a value with the given first byte, and a comma off a line, in place. One that is malformed
// stays, to be refused as a reserved name.
func cutValue(text []byte, prefix string, first byte) ([]byte, gjson.Result) {
	if len(text) <= len(prefix) || string(text[:len(prefix)]) != prefix || text[len(prefix)] != first {
		return text, gjson.Result{}
	}
	value := gjson.GetBytes(text, strings.Trim(prefix, `{":`))
	end := len(prefix) + len(value.Raw)
	if end >= len(text) || text[end] != ',' {
		return text, gjson.Result{}
	}
	text[end] = '{'
	return text[end:], value
}

// cutReadings takes each WasPrefix off a line.
func cutReadings(text []byte) (_ []byte, readings []gjson.Result) {
	for {
		rest, reading := cutValue(text, WasPrefix, '{')
		if !reading.Exists() {
			return text, readings
		}
		text, readings = rest, append(readings, reading)
	}
}

// readingParsers are apart from those of lines, whose last results are still in use.
var readingParsers = sync.Pool{New: func() any { return new(record.Parser) }}

// earlierReadings returns the digests that a row had in those readings, and its id in the oldest.
func earlierReadings(put record.Edit, readings []gjson.Result) (digests, oldID []byte) {
	for _, reading := range readings {
		if id := reading.Get(record.IDField); id.Exists() {
			oldID = []byte(id.Str)
			continue
		}
		if e, ok := asRead(put, reading); ok { // or else that build refused the row
			digests = binary.BigEndian.AppendUint64(digests, xxh3.Hash(e.Fields))
		}
	}
	return digests, oldID
}

// asRead returns a row in another reading, or as it is if there is no such row.
func asRead(put record.Edit, reading gjson.Result) (_ record.Edit, ok bool) {
	if !reading.Exists() {
		return put, false
	}
	parser := readingParsers.Get().(*record.Parser)
	defer readingParsers.Put(parser)
	patch, err := parser.Edit([]byte(`{"op":"patch","id":"-","set":` + reading.Raw + `}`))
	if err == nil {
		patch, err = record.Fold(put, patch)
	}
	if err != nil {
		return put, false
	}
	return record.Edit{Op: put.Op, ID: put.ID, Fields: bytes.Clone(patch.Fields)}, true
}

func errTwoRows(id []byte) error {
	return op.BadInput("the id %q is used for a repeat and for another record; give the rows ids of their own", id)
}
