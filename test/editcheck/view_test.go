package editcheck_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater"
	. "tidewater/test/harness"
)

// A view is what a peer's reads say of one record.
type view struct {
	shown     fields              // with deleted. It is nil if the record is out of reach
	conflicts map[string][]string // by field
	whole     bool                // no read said that it may lack something
	flagged   bool                // the record came with word of a conflict
	root      string              // if it is live
}

func (v view) live() bool { return v.shown[deleted] == "false" }

func (v view) value(field string) string { return cmp.Or(v.shown[field], null) }

// has reports whether a value is shown, or is in a listed conflict.
func (v view) has(field, value string) bool {
	return v.shown != nil && v.value(field) == value || slices.Contains(v.conflicts[field], value)
}

func (v view) String() string {
	text := strings.TrimPrefix(v.shown.String(), deleted+"=false,")
	if len(v.conflicts) > 0 {
		text += fmt.Sprint(" with conflicts ", v.conflicts)
	}
	if !v.whole {
		text += " (not all aboard)"
	}
	return text
}

// look reads a record and its conflicts.
func look(ctx context.Context, p *TestPeer, q tidewater.ConflictQuery) view {
	v := view{conflicts: map[string][]string{}}
	switch r, err := p.Get(ctx, q.ID, q.Root); {
	case err == nil:
		v.shown, v.flagged, v.root = fields{deleted: "false"}, r.Conflicted, r.Root
		var doc map[string]json.RawMessage
		Check(p.T, json.Unmarshal(r.Doc, &doc))
		delete(doc, "occurrenceID")
		for name, value := range doc {
			v.shown[shortName(name)] = shortValue(value)
		}
	case errors.Is(err, tidewater.ErrNotFound):
		v.shown = fields{deleted: "true"}
	case errors.Is(err, tidewater.ErrUnreachable):
		return v
	default:
		p.T.Fatal(err)
	}
	var lines bytes.Buffer
	err := p.ExplainConflicts(ctx, q, &lines)
	if v.whole = err == nil; !errors.Is(err, tidewater.ErrUnreachable) {
		Check(p.T, err)
	}
	for line := range bytes.Lines(lines.Bytes()) {
		var c tidewater.Conflict
		Check(p.T, json.Unmarshal(line, &c))
		for _, side := range c.Values {
			v.conflicts[shortName(c.Field)] = append(v.conflicts[shortName(c.Field)], shortValue(side.Value))
		}
	}
	return v
}

func shortName(full string) string {
	for short, name := range fullNames {
		if name == full {
			return short
		}
	}
	return full
}

func shortValue(value json.RawMessage) string { return strings.Trim(string(value), `"`) }

func fullValue(short string) json.RawMessage {
	if slices.Contains(boatNames, short) {
		short = strconv.Quote(short)
	}
	return json.RawMessage(short)
}

// full returns the fields as the product takes them.
func (f fields) full() map[string]json.RawMessage {
	full := map[string]json.RawMessage{}
	for name, value := range f {
		full[fullNames[name]] = fullValue(value)
	}
	return full
}

func (r row) doc() map[string]json.RawMessage {
	doc := r.full()
	doc["occurrenceID"] = Must(json.Marshal(r.id))
	return doc
}
