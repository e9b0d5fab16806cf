package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
)

// input is a file named on the command line, or stdin.
type input struct {
	io.Closer
	r    io.Reader
	size int64 // 0 unless it is a regular file
}

// openInput returns once the input has begun. A command at the end of a pipe
// thus doesn't take the folder from one at its start that has yet to answer.
func (a *app) openInput(name string) (*input, error) {
	f := a.stdin
	if name != "-" {
		var err error
		if f, err = os.Open(name); err != nil {
			return nil, op.BadInput("%w", err)
		}
	}
	r := bufio.NewReader(f)
	if _, err := r.Peek(1); err != nil && err != io.EOF {
		f.Close()
		return nil, op.BadInput("%w", err)
	}
	in := &input{Closer: f, r: r}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		in.size = info.Size()
	}
	return in, nil
}

// reader returns the input's bytes. Of a file it reports what part has been
// read, which the peer can't know.
func (in *input) reader(ctx context.Context) io.Reader {
	if in.size == 0 {
		return in.r
	}
	return &progressReader{ctx: ctx, r: in.r, progress: op.Progress{Stage: "reading the file", Unit: "bytes", Total: in.size}}
}

type progressReader struct {
	ctx      context.Context
	r        io.Reader
	progress op.Progress
}

func (p *progressReader) Read(b []byte) (int, error) {
	n, err := p.r.Read(b)
	p.progress.Done += int64(n)
	op.Report(p.ctx, p.progress)
	return n, err
}

// edit is one line of a commit.
type edit struct {
	Op    string                     `json:"op"`
	Doc   json.RawMessage            `json:"doc,omitempty"`
	ID    string                     `json:"id,omitempty"`
	Set   map[string]json.RawMessage `json:"set,omitempty"`
	Unset []string                   `json:"unset,omitempty"`
}

const valueHelp = `A VALUE that is valid JSON is taken as JSON, and any other as a string: depth=12
is a number, name=cod a string, and 'code="12"' a string of digits. A position
such as "decimalLatitude=55°30.2'N", or a GPS's 5530.2N, becomes decimal degrees.`

// parseAssignment reads FIELD=VALUE as valueHelp describes.
func parseAssignment(arg string) (field string, value json.RawMessage, err error) {
	field, raw, ok := strings.Cut(arg, "=")
	if !ok || field == "" {
		return "", nil, op.BadInput("%q is not FIELD=VALUE", arg)
	}
	if err := checkUTF8(arg); err != nil {
		return "", nil, err
	}
	var v any = raw
	if json.Valid([]byte(raw)) {
		v = json.RawMessage(raw)
	} else if degrees := dwc.Degrees(field, raw); degrees != "" {
		v = json.RawMessage(degrees)
	}
	var line bytes.Buffer
	err = encodeJSON(&line, v)
	return field, bytes.TrimSpace(line.Bytes()), err
}

// checkUTF8 refuses text that encoding/json would silently alter.
func checkUTF8(texts ...string) error {
	for _, s := range texts {
		if !utf8.ValidString(s) {
			return op.BadInput("%q is not valid UTF-8", s)
		}
	}
	return nil
}
