// Package model is the merge rule in its plainest form, for tests to compare
// the real thing with: maps and strings, no trees, no bytes, no network.
// Roots are values: no function changes its arguments.
//
// This file has the rule of old commits, a root at a time. It must never change, as their roots don't.
// cells.go has the whole rule, and random.go draws edits for it.
package model

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// A Log holds each writer's latest sequence number.
type Log map[record.Writer]uint64

// Covers reports whether a root with this log holds the commit d.
func (l Log) Covers(d record.Dot) bool { return l[d.Writer] >= d.Seq }

// Values are a field's concurrent values, as JSON text; "null" if unset.
// One that an import keeps from being shown starts with Displaced.
type Values map[record.Dot]string

// Displaced starts no JSON text.
const Displaced = "~"

func plain(value string) string { return strings.TrimPrefix(value, Displaced) }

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
	Own    []record.Writer // whose values an import replaces, besides its own writer's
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

// Written returns the values that the edit writes. A put or an import drops its nulls.
func (e Edit) Written() map[string]string {
	written := clone(e.Values)
	if e.Op.Whole() {
		maps.DeleteFunc(written, func(_, value string) bool { return value == "null" })
	}
	if written[record.DeletedField] = "false"; e.Op == record.Delete {
		written[record.DeletedField] = "true"
	}
	return written
}

// Apply adds a commit, which replaces the values that its parent root held and no others.
// Of those, an import only displaces what other members wrote, and leaves their deletes standing.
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
				others := e.Op == record.Import && dot.Writer != c.Dot.Writer && !slices.Contains(e.Own, dot.Writer)
				switch {
				case !c.Past.Covers(dot), !touched && !e.Op.Whole(), others && field == record.DeletedField && value == "true":
					r.add(field, dot, value)
				case others && field != record.DeletedField:
					r.add(field, dot, Displaced+plain(value))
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
// and no longer holds it. It is displaced if it is in either.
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
					if theirs, held := other.Records[id][field][dot]; held || !other.Log.Covers(dot) {
						if theirs == Displaced+value {
							value = theirs
						}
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
		if dot, ok := values.greatest(func(v string) bool { return v == plain(v) }); ok && field != record.DeletedField && values[dot] != "null" {
			shown[field] = values[dot]
		}
	}
	return shown
}

// greatest returns the greatest dot of the values that count.
func (v Values) greatest(counts func(string) bool) (greatest record.Dot, ok bool) {
	for dot, value := range v {
		if counts(value) && (!ok || dot.Compare(greatest) > 0) {
			greatest, ok = dot, true
		}
	}
	return greatest, ok
}

// Conflicts returns the fields whose values differ. A deleted record has none.
// A field with only displaced values is absent, which counts as a null of the greatest live mark.
func (r Record) Conflicts() Record {
	conflicts := Record{}
	for field, values := range r {
		if _, ok := values.greatest(func(v string) bool { return v == plain(v) }); !ok {
			dot, _ := r[record.DeletedField].greatest(func(v string) bool { return v == "false" })
			values = clone(values)
			values[dot] = "null"
		}
		distinct := map[string]bool{}
		for _, value := range values {
			distinct[plain(value)] = true
		}
		if r.Live() && len(distinct) > 1 {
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
			if r.add(f.Field, v.Dot, string(v.JSON)); v.Displaced {
				r.add(f.Field, v.Dot, Displaced+string(v.JSON))
			}
		}
	}
	return r
}

// Edit returns the real edit.
func (e Edit) Edit(id string) (record.Edit, error) {
	real, err := new(record.Parser).Edit(e.Line(id))
	if e.Op == record.Import {
		real = real.Replacing(e.Own...)
	}
	real.Op = e.Op
	return real, err
}

// Line writes the edit as a line of an edits file, without a newline. An import becomes a put.
func (e Edit) Line(id string) []byte {
	var members string
	for _, field := range slices.Sorted(maps.Keys(e.Values)) {
		members += "," + quote(field) + ":" + e.Values[field]
	}
	switch {
	case e.Op.Whole():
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
