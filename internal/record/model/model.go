// Package model is the merge rule in its plainest form, for tests to compare
// the real thing with: maps and strings, no trees, no bytes, no network.
// Roots are values: no function changes its arguments.
package model

import (
	"encoding/json"
	"maps"
	"slices"

	"tidewater/internal/record"
)

// A Log holds each writer's latest sequence number.
type Log map[record.Writer]uint64

// Covers reports whether a root with this log holds the commit d.
func (l Log) Covers(d record.Dot) bool { return l[d.Writer] >= d.Seq }

// Values are a field's concurrent values, as JSON text; "null" if unset.
type Values map[record.Dot]string

// A Record maps field names, record.DeletedField among them, to their values.
type Record map[string]Values

// A Root is a set of commits and its records, by id. The zero Root is empty.
type Root struct {
	Log     Log
	Records map[string]Record
}

// An Edit maps field names to JSON text. In a patch, "null" unsets.
type Edit struct {
	Op     record.Op
	Values map[string]string
}

// A Commit is one edit for each of some ids, on a parent root whose log is Past.
type Commit struct {
	Dot   record.Dot
	Past  Log
	Edits map[string]Edit
}

func clone[M ~map[K]V, K comparable, V any](m M) M {
	c := make(M, len(m))
	maps.Copy(c, m)
	return c
}

// Written returns the values that the edit writes. A put drops its nulls.
func (e Edit) Written() map[string]string {
	written := clone(e.Values)
	if e.Op == record.Put {
		maps.DeleteFunc(written, func(_, value string) bool { return value == "null" })
	}
	if written[record.DeletedField] = "false"; e.Op == record.Delete {
		written[record.DeletedField] = "true"
	}
	return written
}

// Apply adds a commit, which replaces the values that its parent root held and no others.
func Apply(root Root, c Commit) Root {
	if root.Log.Covers(c.Dot) {
		return root
	}
	next := Root{clone(root.Log), clone(root.Records)}
	next.Log[c.Dot.Writer] = c.Dot.Seq
	for id, e := range c.Edits {
		written, r := e.Written(), Record{}
		for field, values := range root.Records[id] {
			_, touched := written[field]
			for dot, value := range values {
				if !c.Past.Covers(dot) || !touched && e.Op != record.Put {
					r.add(field, dot, value)
				}
			}
		}
		for field, value := range written {
			r.add(field, c.Dot, value)
		}
		next.Records[id] = r
	}
	return next
}

func (r Record) add(field string, dot record.Dot, value string) {
	if r[field] == nil {
		r[field] = Values{}
	}
	r[field][dot] = value
}

// Merge joins two roots. A value survives unless the other root has its commit
// and no longer holds it.
func Merge(a, b Root) Root {
	merged := Root{Log{}, map[string]Record{}}
	for _, pair := range [][2]Root{{a, b}, {b, a}} {
		this, other := pair[0], pair[1]
		for w, seq := range this.Log {
			merged.Log[w] = max(merged.Log[w], seq)
		}
		for id, r := range this.Records {
			if merged.Records[id] == nil {
				merged.Records[id] = Record{}
			}
			for field, values := range r {
				for dot, value := range values {
					if _, held := other.Records[id][field][dot]; held || !other.Log.Covers(dot) {
						merged.Records[id].add(field, dot, value)
					}
				}
			}
		}
	}
	return merged
}

// Live reports whether queries show the record: an edit beats a concurrent delete.
func (r Record) Live() bool {
	return slices.Contains(slices.Collect(maps.Values(r[record.DeletedField])), "false")
}

// Visible returns the fields that a query shows, without the id; nil unless the record is live.
func (r Record) Visible() map[string]string {
	if !r.Live() {
		return nil
	}
	shown := map[string]string{}
	for field, values := range r {
		value := values[slices.MaxFunc(slices.Collect(maps.Keys(values)), record.Dot.Compare)]
		if field != record.DeletedField && value != "null" {
			shown[field] = value
		}
	}
	return shown
}

// Conflicts returns the fields whose values differ. A deleted record has none.
func (r Record) Conflicts() Record {
	conflicts := Record{}
	for field, values := range r {
		if r.Live() && len(slices.Compact(slices.Sorted(maps.Values(values)))) > 1 {
			conflicts[field] = values
		}
	}
	return conflicts
}

// From converts what State.Values or State.Conflicts returned, for comparison.
func From(fields []record.Conflict) Record {
	r := Record{}
	for _, f := range fields {
		for _, v := range f.Values {
			r.add(f.Field, v.Dot, string(v.JSON))
		}
	}
	return r
}

// Line writes the edit as a line of an edits file, without a newline.
func (e Edit) Line(id string) []byte {
	var members string
	for _, field := range slices.Sorted(maps.Keys(e.Values)) {
		members += "," + quote(field) + ":" + e.Values[field]
	}
	switch {
	case e.Op == record.Put:
		return []byte(`{"op":"put","doc":{"occurrenceID":` + quote(id) + members + `}}`)
	case members != "":
		return []byte(`{"op":"patch","id":` + quote(id) + `,"set":{` + members[1:] + `}}`)
	}
	return []byte(`{"op":"` + e.Op.String() + `","id":` + quote(id) + `}`)
}

func quote(s string) string {
	text, _ := json.Marshal(s) // a string always marshals
	return string(text)
}
