package dwc

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/op"
)

// surveyed is how many records of plain NDJSON the summary covers. The rest
// pass through unread: the database parses them anyway, and a second parser in
// front of it would slow the largest imports.
const surveyed = 10_000

// A passThrough hands NDJSON on byte for byte, and summarises its start.
type passThrough struct {
	in      io.Reader
	at      place
	sum     *Summary
	seen    map[string]struct{} // ids; nil once the survey is over
	partial []byte              // the line that the last Read ended in
	fields  object
}

func newPassThrough(in io.Reader, file string, sum *Summary) *passThrough {
	return &passThrough{in: in, at: place{file: file, unit: "line"}, sum: sum, seen: map[string]struct{}{}}
}

func (p *passThrough) Read(b []byte) (int, error) {
	n, err := p.in.Read(b)
	for rest := b[:n]; p.seen != nil; {
		line, after, whole := bytes.Cut(rest, []byte("\n"))
		p.partial, rest = append(p.partial, line...), after
		if whole || err == io.EOF {
			p.survey(string(p.partial))
			p.partial = p.partial[:0]
		}
		if p.sum.Checked == surveyed || len(p.partial) > maxRow {
			p.seen, p.partial = nil, nil
		}
		if !whole {
			break
		}
	}
	if err != nil && err != io.EOF {
		err = op.BadInput("%s: %w", p.at.file, err)
	}
	return n, err
}

func (p *passThrough) survey(line string) {
	if p.at.n++; strings.TrimSpace(line) == "" {
		return
	}
	p.fields = parseObject(p.fields, line)
	p.sum.check(p.fields, p.at)
	id := p.fields.text(idField)
	if _, ok := p.seen[id]; ok {
		p.sum.noteAt(replacedID, p.at, idField, id)
	}
	p.seen[strings.Clone(id)] = struct{}{}
}

// An ndjsonTable is NDJSON that has to be read: to check it, or to change its
// names or ids. Values are never touched.
type ndjsonTable struct {
	file   string
	open   func() (io.ReadCloser, error)
	rename *renamer
}

func (t ndjsonTable) each(_ *Summary, f func(row) error) error {
	in, err := t.open()
	if err != nil {
		return err
	}
	defer in.Close()
	lines := bufio.NewScanner(decodeBOM(bufio.NewReader(in)))
	lines.Buffer(make([]byte, 64<<10), maxRow)
	r := row{at: place{file: t.file, unit: "line"}}
	for lines.Scan() && lines.Err() == nil {
		r.at.n++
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
		return op.BadInput("%s, line %d: a record may have at most 1 MiB", t.file, r.at.n+1)
	} else if err != nil {
		return op.BadInput("%s, after line %d: %w", t.file, r.at.n, err)
	}
	return nil
}

func (t ndjsonTable) parse(r *row, line string) error {
	if line[0] != '{' || !gjson.Valid(line) || !utf8.ValidString(line) {
		return op.BadInput("%v: not a JSON object in UTF-8; NDJSON has one whole record on each line", r.at)
	}
	all := parseObject(r.fields, line)
	r.fields = all[:0]
	for _, f := range all {
		if to, ok := t.rename.lookup(f.name); ok {
			if f.name = to; to == "" {
				continue
			}
		}
		if strings.HasPrefix(f.name, "_") {
			return op.BadInput("%v: the name %q is reserved; rename it with --map %[2]s=NAME", r.at, f.name)
		}
		if r.fields.has(f.name) {
			return op.BadInput("%v: the field %q comes twice", r.at, f.name)
		}
		r.fields = append(r.fields, f)
	}
	return nil
}
