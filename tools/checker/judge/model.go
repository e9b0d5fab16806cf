package judge

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"

	"tidewater/tools/checker/history"
)

// The model states the merge rule without dots, logs or trees: a commit's value for a field
// stands at a root unless another commit there, which had it in its past, wrote that field
// or put the record. A put also has a null, which is never shown, for each field that it lacks.
// Only a patch of no field ends a conflict with a delete. An edit of one coordinate writes both,
// but a patch of one replaces only those positions whose other coordinate is the one that was shown.

const (
	null      = "null"
	deleted   = "_deleted"
	latitude  = "decimalLatitude"
	longitude = "decimalLongitude"
)

// A set of commits has one bit for each. Sets are never changed once made; nil is unknown.
type set = *big.Int

func has(s set, c *commit) bool { return s.Bit(c.bit) == 1 }
func with(s set, c *commit) set { return new(big.Int).SetBit(s, c.bit, 1) }
func union(a, b set) set        { return new(big.Int).Or(a, b) }
func minus(a, b set) set        { return new(big.Int).AndNot(a, b) }

// A commit is what one call of commit or import sent.
type commit struct {
	name  string
	bit   int
	call  *history.Call
	past  set
	edits map[string]*edit
	// needs has the records that must exist in the past, each with the first line that says so.
	needs map[string]int
	// unreadable is the first line that is bad by itself, and misplaced the first that edits
	// a record which an earlier line deleted. Lines count from 1.
	unreadable, misplaced int
}

// malformed reports whether the input is bad whatever the past.
func (c *commit) malformed() bool { return c.unreadable+c.misplaced > 0 }

// An edit is all that one commit does to one record. Values are JSON text.
type edit struct {
	by     *commit
	put    bool
	values map[string]string
	found  []string // see implied
	among  int      // how many edits may have written those
}

type fields map[string]json.RawMessage

func (f fields) text() map[string]string {
	values := make(map[string]string, len(f))
	for name, value := range f {
		values[name] = string(value)
	}
	return values
}

func (f fields) id() (id string) {
	json.Unmarshal(f["occurrenceID"], &id) // no id is the empty one, which no record has
	return id
}

// allowed reports whether a record is within the contract's limits.
func (f fields) allowed() bool {
	size := len("{")
	for name, value := range f {
		if size += len(name) + len(value) + len(`"":,`); strings.HasPrefix(name, "_") {
			return false
		}
	}
	return size <= 1<<20 && len(f.id()) >= 1 && len(f.id()) <= 1024
}

// add folds one line of input into the commit.
func (c *commit) add(number int, line string) {
	var in struct {
		Op, ID   string
		Doc, Set fields
		Unset    []string
	}
	if c.call.Args[0] == "import" {
		line = `{"op":"put","doc":` + line + `}`
	}
	if json.Unmarshal([]byte(line), &in) != nil {
		c.unreadable = cmp.Or(c.unreadable, number)
		return
	}
	switch in.Op {
	case "put":
		if !in.Doc.allowed() {
			c.unreadable = cmp.Or(c.unreadable, number)
		}
		c.edits[in.Doc.id()] = &edit{by: c, put: true, values: in.Doc.text()}
		c.edits[in.Doc.id()].values[deleted] = "false"
	case "patch":
		e := c.existing(number, in.ID)
		maps.Copy(e.values, in.Set.text())
		for _, name := range in.Unset {
			e.values[name] = null
		}
	case "delete":
		*c.existing(number, in.ID) = edit{by: c, values: map[string]string{deleted: "true"}}
	default:
		c.unreadable = cmp.Or(c.unreadable, number)
	}
}

// existing returns the edit so far of a record that has to exist.
func (c *commit) existing(line int, id string) *edit {
	if c.edits[id] == nil {
		c.needs[id] = line
		c.edits[id] = &edit{by: c, values: map[string]string{deleted: "false"}}
	}
	if c.edits[id].values[deleted] == "true" {
		c.misplaced = cmp.Or(c.misplaced, line)
	}
	return c.edits[id]
}

// A version is one of the values that stand side by side in a field.
type version struct {
	by    *commit
	value string
	// maybe is set for each of the values that a patch may have found shown in the coordinate that it didn't give.
	maybe bool
	// mayBeGone is set if such a patch has replaced it, in case it was the one shown. Its value
	// is optional, unless that patch then has it.
	mayBeGone, optional bool
}

// A view is a record at some root.
type view struct {
	fields  map[string][]version
	omitted map[string]bool // the fields that have a put's null too
	mayOmit map[string]bool // and those that may
	live    bool
	// unsure is true if the past of a commit that matters here was never learned.
	unsure bool
}

// A record is every edit that was ever sent for one id.
type record struct {
	id    string
	edits []*edit
	views map[string]*view // by which of the edits a root holds
	// lone does the same faster for a record with one edit, as most have.
	lone [2]*view
}

func (r *record) at(s set) *view {
	if r == nil {
		return &view{}
	}
	if len(r.edits) == 1 {
		held := s.Bit(r.edits[0].by.bit)
		if r.lone[held] == nil {
			r.lone[held] = merge(r.edits[:held])
		}
		return r.lone[held]
	}
	key := make([]byte, len(r.edits))
	for i, e := range r.edits {
		key[i] = byte(s.Bit(e.by.bit))
	}
	v := r.views[string(key)]
	if v == nil {
		v = merge(slices.DeleteFunc(slices.Clone(r.edits), func(e *edit) bool { return !has(s, e.by) }))
		r.views[string(key)] = v
	}
	return v
}

func merge(edits []*edit) *view {
	v := &view{fields: map[string][]version{}, omitted: map[string]bool{}, mayOmit: map[string]bool{}}
	for _, e := range edits {
		if e.by.past == nil && len(edits) > 1 {
			return &view{unsure: true}
		}
	}
	add := func(e *edit, name string, values ...string) {
		doubts, stands := e.fate(name, edits)
		isKept := len(doubts) == 1 && doubts[0].impliedCoordinate() == name && doubts[0].surelyStands(name, edits)
		for i := 0; stands && i < len(values); i++ {
			v.fields[name] = append(v.fields[name], version{e.by, values[i], len(values) > 1, doubts != nil, doubts != nil && !isKept})
		}
	}
	for _, e := range edits {
		for name, value := range e.values {
			if e.gives(name) {
				add(e, name, value)
			}
		}
		if name := e.impliedCoordinate(); name != "" {
			add(e, name, e.implied(edits)...)
		}
	}
	for name := range v.fields {
		for _, e := range edits {
			if e.put && !e.writes(name) {
				doubts, stands := e.fate(name, edits)
				v.omitted[name], v.mayOmit[name] = v.omitted[name] || stands && doubts == nil, v.mayOmit[name] || stands
			}
		}
	}
	v.live = slices.ContainsFunc(v.fields[deleted], func(x version) bool { return x.value == "false" })
	return v
}

// fate reports whether the edit's value of a field, or its omission, may stand among some edits. It surely does unless
// there are doubts: patches of one coordinate that have replaced it if it was shown, which depends on the clocks.
func (e *edit) fate(field string, edits []*edit) (doubts []*edit, stands bool) {
	for _, later := range edits {
		if !later.replaces(e, field) {
			continue
		}
		other := later.impliedCoordinate()
		if later.put || other == "" || field != latitude && field != longitude {
			return nil, false
		}
		switch shown := later.implied(edits); {
		case !e.writes(other) && !slices.Contains(shown, null): // an omission is never shown
		case len(shown) == 1 || later.among == 1 && e.writes(other):
			return nil, false
		default:
			doubts = append(doubts, later)
		}
	}
	return doubts, true
}

func (e *edit) surelyStands(field string, edits []*edit) bool {
	doubts, stands := e.fate(field, edits)
	return stands && doubts == nil
}

func (e *edit) replaces(earlier *edit, field string) bool {
	if e == earlier || !has(e.by.past, earlier.by) {
		return false
	}
	leavesDelete := field == deleted && earlier.values[deleted] == "true" && len(e.values) > 1
	return e.put || e.writes(field) && !leavesDelete
}

// gives reports whether the edit's lines have a field. A put drops its nulls.
func (e *edit) gives(field string) bool {
	return e.values[field] != "" && !(e.put && e.values[field] == null)
}

func (e *edit) writes(field string) bool { return e.gives(field) || field == e.impliedCoordinate() }

// impliedCoordinate returns the other coordinate, if the edit gives only one.
func (e *edit) impliedCoordinate() string {
	switch hasLatitude := e.gives(latitude); {
	case hasLatitude == e.gives(longitude):
		return ""
	case hasLatitude:
		return longitude
	}
	return latitude
}

// implied returns the values that the edit may have written to that coordinate. edits has all those in its past.
func (e *edit) implied(edits []*edit) []string {
	if e.found != nil {
		return e.found
	}
	name := e.impliedCoordinate()
	past := slices.DeleteFunc(slices.Clone(edits), func(o *edit) bool { return e.put || o == e || !has(e.by.past, o.by) })
	for _, o := range past {
		if !o.writes(name) {
			continue
		} else if _, stands := o.fate(name, past); !stands {
			continue
		}
		if e.among++; o.gives(name) {
			e.found = append(e.found, o.values[name])
		} else {
			e.found = append(e.found, o.implied(past)...)
		}
	}
	if slices.Sort(e.found); e.found == nil {
		e.found = []string{null}
	}
	e.found = slices.Compact(e.found)
	return e.found
}

// differs reports whether a field is in conflict, whatever its patches have found.
func (v *view) differs(field string) bool {
	return !slices.ContainsFunc(v.fields[field], func(x version) bool {
		return (!v.omitted[field] || x.value == null) && eachHasOne(v.fields[field], func(value string) bool { return value == x.value })
	})
}

// eachHasOne reports whether each of the versions' commits has one that is wanted, or optional.
func eachHasOne(versions []version, wanted func(value string) bool) bool {
	return !slices.ContainsFunc(versions, func(x version) bool {
		return !x.optional && !slices.ContainsFunc(versions, func(y version) bool { return y.by == x.by && wanted(y.value) })
	})
}

// A ranking is what the answers have given away about the order of dots, which depends on
// clocks that the checker doesn't see. Any order will do, if all answers agree on one.
type ranking map[*commit]map[*commit]bool

// learn notes that a beats b, and reports whether that agrees with all known so far.
func (r ranking) learn(a, b *commit) bool {
	if r[a][b] {
		return true
	}
	if r.beats(b, a, map[*commit]bool{}) {
		return false
	}
	if r[a] == nil {
		r[a] = map[*commit]bool{}
	}
	r[a][b] = true
	return true
}

func (r ranking) beats(a, b *commit, seen map[*commit]bool) bool {
	seen[a] = true
	for c := range r[a] {
		if c == b || !seen[c] && r.beats(c, b, seen) {
			return true
		}
	}
	return false
}

// options returns the values that a field may show.
func (r ranking) options(versions []version) (values []string) {
	if len(versions) == 0 {
		return []string{null}
	} else if len(versions) == 1 {
		return []string{versions[0].value}
	}
	for _, x := range versions {
		if !slices.ContainsFunc(versions, func(y version) bool { return !y.mayBeGone && r[y.by][x.by] }) {
			values = append(values, x.value)
		}
	}
	return values
}
