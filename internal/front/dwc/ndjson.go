package dwc

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/record"
)

// surveyed is how many records of plain NDJSON the summary covers. The rest
// pass through unread: the database parses them anyway, and a second parser in
// front of it would slow the largest imports.
const surveyed = 10_000

// A passThrough hands NDJSON on byte for byte, except that it gives a date to a
// record that has only a year, month and day. It summarises the start.
type passThrough struct {
	in      *bufio.Reader
	at      rawtable.Place
	how     Options
	sum     *Summary
	line    []byte // what is left of the current one
	long    []byte // holds a line that the reader's buffer can't
	err     error
	refusal error // of the current line
	fields  object.Object
}

func newPassThrough(in io.Reader, file string, o Options, sum *Summary) *passThrough {
	return &passThrough{in: bufio.NewReaderSize(in, 256<<10), at: rawtable.Place{File: file, Unit: "line"}, how: o, sum: sum}
}

func (p *passThrough) Read(b []byte) (n int, _ error) {
	for n < len(b) && (len(p.line) > 0 || p.err == nil) {
		if len(p.line) == 0 {
			p.next()
		}
		if p.refusal != nil {
			return 0, p.refusal
		}
		copied := copy(b[n:], p.line)
		n, p.line = n+copied, p.line[copied:]
	}
	if n > 0 || p.err == nil {
		return n, nil
	} else if p.err == io.EOF {
		return 0, io.EOF
	}
	return 0, op.BadInput("%s: %w", p.at.File, p.err)
}

func (p *passThrough) next() {
	p.line, p.err = p.in.ReadSlice('\n')
	for p.long = p.long[:0]; p.err == bufio.ErrBufferFull && len(p.long) < rawtable.MaxRow; p.line = p.long {
		if len(p.long) == 0 {
			p.long = append(p.long, p.line...)
		}
		p.line, p.err = p.in.ReadSlice('\n')
		p.long = append(p.long, p.line...)
	}
	if p.err == bufio.ErrBufferFull { // the database will refuse so long a line
		p.err = nil
		return
	}
	p.at.N++
	if bytes.Contains(p.line, []byte(`"year"`)) && gjson.GetBytes(p.line, "eventDate").Type == gjson.Null && record.ValidJSONBytes(p.line) {
		p.fields = object.Parse(p.fields, string(p.line))
		if date := p.how.madeDate(p.fields, formatNDJSON, terms.WholeNumber); date != "" {
			p.line = append(p.fields.Set("eventDate", object.Quoted(date)).AppendJSON(nil), '\n')
			p.sum.noteAt(madeDate, p.at, "eventDate", date)
		}
	}
	if !p.how.backup && bytes.Count(p.line, []byte("-9")) > 1 {
		position := gjson.GetManyBytes(p.line, "decimalLatitude", "decimalLongitude")
		p.refusal = p.how.checkPlaced(p.at, position[0].String(), position[1].String())
	}
	if p.sum.Checked < surveyed && len(bytes.TrimSpace(p.line)) > 0 {
		p.fields = object.Parse(p.fields, string(p.line))
		p.sum.check(p.fields, p.at)
	}
}

// An ndjsonTable is NDJSON that has to be read: to check it, or to change its
// names or ids. Values are never touched.
type ndjsonTable struct {
	file    string
	open    func() (io.ReadCloser, error)
	rename  *renamer
	exports bool // its objects may have an export's own columns
}

func (t ndjsonTable) each(_ *Summary, f func(row) error) error {
	in, err := t.open()
	if err != nil {
		return err
	}
	defer in.Close()
	lines := bufio.NewScanner(rawtable.DecodeBOM(bufio.NewReader(in)))
	lines.Buffer(make([]byte, 64<<10), rawtable.MaxRow)
	r := row{at: rawtable.Place{File: t.file, Unit: "line"}}
	for lines.Scan() && lines.Err() == nil {
		r.at.N++
		line := strings.TrimSpace(lines.Text())
		if line == "" {
			continue
		}
		if err := t.parse(&r, line); err != nil {
			return err
		}
		if err := f(r); err != nil {
			return err
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return op.BadInput("%s, line %d: a record may have at most 1 MiB", t.file, r.at.N+1)
	} else if err != nil {
		return op.BadInput("%s, after line %d: %w", t.file, r.at.N, err)
	}
	return nil
}

func (t ndjsonTable) parse(r *row, line string) error {
	if line[0] != '{' || !record.ValidJSON(line) || !utf8.ValidString(line) {
		if err := record.CheckDepth(line); err != nil {
			return fmt.Errorf("%v: %w", r.at, err)
		}
		return op.BadInput("%v: not a JSON object in UTF-8; NDJSON has one whole record on each line", r.at)
	}
	all := object.Parse(r.fields, line)
	if r.fields, r.root = all[:0], ""; len(all) > rawtable.MaxFields {
		return rawtable.TooLarge(r.at)
	}
	for i := 0; i < len(all) && len(t.rename.mapping) > 0; i++ {
		if t.rename.mapping[all[i].Name] == "" {
			continue
		} else if err := t.rename.checkUnscaled(all[i], all, r.at); err != nil {
			return err
		}
	}
	var seen map[string]bool // a short record is searched instead
	if len(all) > 64 {
		seen = make(map[string]bool, len(all))
	}
	for _, f := range all {
		if to, ok := t.rename.lookup(f.Name); ok {
			if f.Name = to; to == "" {
				continue
			}
		}
		if t.exports {
			if own, err := r.takeMember(f); err != nil {
				return err
			} else if own {
				continue
			}
		}
		if strings.HasPrefix(f.Name, "_") {
			return op.BadInput("%v: the name %q is reserved; rename it with --map %[2]s=NAME", r.at, f.Name)
		}
		if lostCharacter(f.Name, line) || f.Name == terms.IDField && lostCharacter(object.Plain(f.Value), f.Value) {
			return op.BadInput("%v: the id or a name holds half a surrogate pair, which is no character", r.at)
		}
		if seen[f.Name] || seen == nil && r.fields.Has(f.Name) {
			return op.BadInput("%v: the field %q comes twice", r.at, f.Name)
		}
		if r.fields = append(r.fields, f); seen != nil {
			seen[f.Name] = true
		}
	}
	return nil
}

// lostCharacter reports whether text has a replacement character that the JSON it was read from has not.
func lostCharacter(text, json string) bool {
	return strings.Contains(text, "\ufffd") && !strings.Contains(json, "\ufffd") && !strings.Contains(strings.ToLower(json), `\ufffd`)
}
