package atlas

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// RepeatPrefix, in place of a line's opening brace, says that the record's id is
// a repeat: "a#2" is only the second row with the id "a". Such numbers shift when
// a row is added or removed, so an import gives each of these like rows the id
// that it had before.
const RepeatPrefix = `{"_repeat":true,`

// These may start a line in the same way, or follow the comma of RepeatPrefix without their brace.
const (
	// MadePrefix says that the id was made, and that another table's row may have got the same.
	MadePrefix = `{"_made":true,`
	// ShortPrefix says that the record lacks joined rows that older builds gave it.
	ShortPrefix = `{"_short":true,`
)

const markMade, markShort = 1, 2

// cutPrefix takes one of those off a line, in place.
func cutPrefix(text []byte, prefix string) ([]byte, bool) {
	if !bytes.HasPrefix(text, []byte(prefix)) {
		return text, false
	}
	text = text[len(prefix)-1:]
	text[0] = '{'
	return text, true
}

// An importRow is one record of an import, without its fields.
type importRow struct {
	key    []byte // of its document
	line   uint64
	size   int // of its edit
	digest uint64
	before importEntry

	marks   byte
	repeat  bool
	moved   bool // it has the id of a like row, not that of its line
	surplus bool // it is no row, but the record of an exact copy that is gone from the input

	// What is known of its record.
	unchecked, live, same bool
	others                bool // members have values there
	edited                bool // so has this member, by other means than an import
	own                   []record.Writer
	// fields are those of the record, if it has been replaced as a whole since the row was imported.
	fields []byte
	// borrowed and lenders are for the log's entry, if the record is the same.
	borrowed bool
	lenders  string
}

// parse is the parseFunc of an import. Like rows are sorted under one key, each with the rest of its id.
func (m *importer) parse(p *lineParser, line uint64, text []byte) (record.Edit, error) {
	text, repeat := cutPrefix(text, RepeatPrefix)
	var marks byte
	if rest, ok := cutPrefix(text, MadePrefix); ok {
		text, marks = rest, markMade
	} else if rest, ok := cutPrefix(text, ShortPrefix); ok {
		text, marks = rest, markShort
	}
	e, err := p.LargeDoc(text)
	if err != nil {
		return e, err
	}
	if len(text) > record.MaxSize {
		if err := e.TooLarge(); err != nil {
			m.large.Store(line, err)
		}
	}
	if !m.Replace {
		e.Op = record.Import
	}
	end := len(e.ID)
	if repeat {
		if end = bytes.LastIndexByte(e.ID, '#'); end < 1 {
			return e, op.BadInput("the id of a repeat must end in # and a number")
		}
	}
	p.key = index.DocKey(p.key[:0], e.ID[:end])
	p.row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(p.row[:0], line), uint32(e.Size()))
	p.row = append(append(binary.BigEndian.AppendUint64(p.row, xxh3.Hash(e.Fields)), marks), e.ID[end:]...)
	return e, nil
}

// importRowHead is the length of a sorted row, but for the rest of its id.
const importRowHead = 8 + 4 + 8 + 1

// group appends the like rows that were sorted under one key. Of lines with one id, the last counts.
func (m *importer) group(ctx context.Context, group []importRow, key []byte, rows [][]byte) (_ []importRow, err error) {
	slices.SortFunc(rows, bytes.Compare)
	first, imported := -1, false
	for _, row := range rows {
		r := importRow{
			key: slices.Concat(key, row[importRowHead:]), repeat: len(row) > importRowHead, marks: row[importRowHead-1],
			line: binary.BigEndian.Uint64(row), size: int(binary.BigEndian.Uint32(row[8:])), digest: binary.BigEndian.Uint64(row[12:]),
		}
		if r.before, err = m.log.get(ctx, index.ID(r.key)); err != nil {
			return nil, err
		}
		if imported = imported || r.before.exists(); !r.repeat && first >= 0 {
			m.mu.Lock()
			err = m.amends.Add(lineKey(group[first].line), nil)
			m.mu.Unlock()
			if group[first] = r; err != nil {
				return nil, err
			}
			continue
		}
		if !r.repeat {
			first = len(group)
		}
		group = append(group, r)
	}
	if !imported {
		return group, nil
	}
	left, err := m.leftOver(ctx, key, group)
	if err != nil || len(group)+len(left) == 1 {
		return group, err
	}
	return keepIDs(group, left), nil
}

// leftOver returns, as surplus rows, the repeats of a group that are in the log and not in the input.
func (m *importer) leftOver(ctx context.Context, key []byte, group []importRow) (left []importRow, err error) {
	stem := append(slices.Clip(key), '#')
	for n := int64(2); ; n++ {
		r := importRow{key: strconv.AppendInt(slices.Clip(stem), n, 10), repeat: true, surplus: true}
		if r.before, err = m.log.get(ctx, index.ID(r.key)); err != nil {
			return nil, err
		}
		if !r.before.exists() {
			break
		}
		if r.digest = r.before.digest; r.before.flags&entryRepeat != 0 {
			left = append(left, r)
		}
	}
	if len(left) == 0 {
		return nil, nil
	}
	used := map[string]bool{}
	isUsed := func(r importRow) bool { return used[string(r.key)] }
	for _, r := range group {
		used[string(r.key)] = true
	}
	if left = slices.DeleteFunc(left, isUsed); len(left) == 0 {
		return nil, nil
	}
	// An export has such ids in full.
	it := m.in.byID.Read(stem, append(slices.Clip(key), '#'+1))
	defer it.Close()
	for it.Next() {
		if len(it.Value()) == importRowHead {
			used[string(it.Key())] = true
		}
	}
	return slices.DeleteFunc(left, isUsed), it.Err()
}

// keepIDs shares out the ids of some like rows and of those left over. A row that
// is in the log gets the id that it has there. Any other is taken for a correction:
// of the row after its predecessor's if that id is free, or else of the first free one.
// The result also has a surplus row for each id that is left with a copy of a row.
func keepIDs(rows, left []importRow) []importRow {
	slots := slices.Concat(rows, left)
	taken, placed := make([]bool, len(slots)), slices.Repeat([]int{-1}, len(rows))
	place := func(row, slot int) {
		r, s := &rows[row], slots[slot]
		r.key, r.before, r.repeat, r.moved = s.key, s.before, s.repeat, slot != row
		taken[slot], placed[row] = true, slot
	}
	byDigest := map[uint64][]int{}
	for i, s := range slots {
		if digest := s.before.standing(); digest != 0 {
			byDigest[digest] = append(byDigest[digest], i)
		}
	}
	present := map[uint64]bool{}
	for i, r := range rows {
		if present[r.digest] = true; len(byDigest[r.digest]) > 0 {
			place(i, byDigest[r.digest][0])
			byDigest[r.digest] = byDigest[r.digest][1:]
		}
	}
	for i := range rows {
		next := 0
		if i > 0 {
			next = placed[i-1] + 1
		}
		if placed[i] < 0 && (i == 0 || next > 0) && next < len(slots) && !taken[next] {
			place(i, next)
		}
	}
	free := 0
	for i := range rows {
		if placed[i] < 0 {
			free += slices.Index(taken[free:], false)
			place(i, free)
		}
	}
	for i, s := range slots {
		if digest := s.before.standing(); !taken[i] && digest != 0 && present[digest] {
			rows = append(rows, importRow{key: s.key, digest: digest, before: s.before, marks: rows[0].marks & markMade, repeat: s.repeat, surplus: true})
		}
	}
	return rows
}
