package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/terms"
)

// receiver returns what takes the query's lines.
func (a *Answer) receiver() io.Writer {
	if a.query.Origins {
		return &spanSplitter{Answer: a, atLineStart: true}
	}
	return &a.lines
}

// A spanSplitter sets the lines that follow the records apart.
type spanSplitter struct {
	*Answer
	atLineStart, inSpans bool
}

func (s *spanSplitter) Write(p []byte) (int, error) {
	records := len(p)
	if s.inSpans || s.atLineStart && bytes.HasPrefix(p, []byte("[")) {
		records = 0
	} else if at := bytes.Index(p, []byte("\n[")); at >= 0 {
		records = at + 1
	}
	if len(p) > 0 {
		s.inSpans, s.atLineStart = records < len(p), p[len(p)-1] == '\n'
	}
	_, err := s.lines.Write(p[:records])
	_, failed := s.spans.Write(p[records:])
	return len(p), cmp.Or(err, failed)
}

// HasOrigins reports whether the records have anything for WriteOrigins to write.
func (a *Answer) HasOrigins() bool {
	if len(a.query.Fields) > 0 && !slices.Contains(a.query.Fields, terms.IDField) {
		return false
	}
	return slices.ContainsFunc(a.Origins, func(o tidewater.Origin) bool { return o.Credit != tidewater.Credit{} || o.Events || o.Names != nil })
}

// WriteOrigins writes a line for each origin, as an object, and then a line [N,ID] for each record.
func (a *Answer) WriteOrigins(w io.Writer) error {
	out := bufio.NewWriter(w) // keeps its first error for Flush
	for _, o := range a.Origins {
		_ = json.NewEncoder(out).Encode(o)
	}
	text, err := a.spans.Reader()
	if err != nil {
		return err
	}
	spans := json.NewDecoder(text)
	var span [2]int64
	err = a.Each(func(record string) error {
		if span[0] == 0 && len(a.Origins) > 1 {
			if err := spans.Decode(&span); err != nil {
				return fmt.Errorf("read the records' origins: %w", err)
			}
		}
		span[0]--
		_, err := fmt.Fprintf(out, "[%d,%s]\n", span[1], gjson.Get(record, terms.IDField).Raw)
		return err
	})
	return cmp.Or(err, out.Flush())
}
