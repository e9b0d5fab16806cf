package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

// report prints a command's result on stdout: v with --json, or else what
// forPeople writes.
func (a *app) report(v any, forPeople func(w io.Writer)) error {
	w := bufio.NewWriter(a.stdout)
	if !a.json {
		forPeople(w)
	} else if err := encodeJSON(w, v); err != nil {
		return err
	}
	return w.Flush()
}

// reportLine is report for a result that people read as one line.
func (a *app) reportLine(v any, format string, args ...any) error {
	return a.report(v, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// reportSaved prints the root of a write. If it can't, it only warns, as an exit status of 1 would say that nothing was saved.
func (a *app) reportSaved(v any, root string) error {
	if err := a.reportLine(v, "%s", root); err != nil {
		a.note("tidewater: warning: this is saved, but its root %s could not be printed: %v", root, err)
	}
	return nil
}

// note prints a line on stderr.
func (a *app) note(format string, args ...any) {
	fmt.Fprintf(a.stderr, format+"\n", args...)
}

// hint is a note that --json makes needless.
func (a *app) hint(format string, args ...any) {
	if !a.json {
		a.note(format, args...)
	}
}

// object is a JSON report that has no type of its own.
type object map[string]any

// withUnseen adds to a report what its answer lacks, if it is only a part.
func (a *app) withUnseen(report object) object {
	if a.unseen != "" {
		report["unseen"] = a.unseen
	}
	return report
}

// encodeJSON writes one line, leaving <, > and & in values as they are.
func encodeJSON(w io.Writer, v any) error {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	return e.Encode(v)
}

// list makes an empty list [] in JSON, and not null.
func list[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}

// count returns such as "1 record" or "1,200 records".
func count(n int64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return humanize.Comma(n) + " " + noun + "s"
}

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// short returns a prefix of a hash that commands take for the whole.
func short(hash string) string { return hash[:min(len(hash), 12)] }

// printable quotes text from other peers if it could move a terminal's cursor.
func printable(s string) string {
	if strings.ContainsFunc(s, unicode.IsControl) {
		return strconv.Quote(s)
	}
	return s
}
