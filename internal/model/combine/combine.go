// Package combine merges concurrent edits of a list of measurements. The database merges each
// field as a unit, so those are a conflict. This only proposes the value that would resolve it.
// It also writes a file's rows to such a list (update.go).
package combine

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Lists returns a list of objects with every side's changes to before, which may be null.
// It returns nil if a value is no such list, if a side has unset it, if two changes contradict each other,
// or if two sides changed a row and it can't be told which row one of them meant.
func Lists(before json.RawMessage, sides ...json.RawMessage) json.RawMessage {
	lists := make([][]gjson.Result, 1+len(sides))
	for i, raw := range append([]json.RawMessage{before}, sides...) {
		value := gjson.ParseBytes(raw)
		lists[i] = value.Array()
		if value.Type != gjson.Null && !value.IsArray() || slices.ContainsFunc(lists[i], func(r gjson.Result) bool { return !r.IsObject() }) {
			return nil
		}
	}
	base := lists[0]
	// A rescue unsets a field that an import merely lacked, so that need not mean that its rows were to go.
	if len(base) > 0 && slices.ContainsFunc(sides, func(side json.RawMessage) bool { return gjson.ParseBytes(side).Type == gjson.Null }) {
		return nil
	}
	versions := make([][]gjson.Result, len(base)) // of each row of base, on each side
	var added []string
	unsure, changes := make([]bool, len(base)), make([]int, len(base))
	for _, side := range lists[1:] {
		kept, extra := align(base, side)
		for i, doubted := range doubts(base, side, kept) {
			if versions[i] = append(versions[i], kept[i]); doubted || !same(base[i], kept[i]) {
				unsure[i], changes[i] = unsure[i] || doubted, changes[i]+1
			}
			if unsure[i] && changes[i] > 1 {
				return nil
			}
		}
		earlier := slices.Clone(added)
		for _, r := range extra { // a row that two sides added is one row
			if i := slices.Index(earlier, r.Raw); i >= 0 {
				earlier[i] = ""
			} else {
				added = append(added, r.Raw)
			}
		}
	}
	var rows []string
	for i, old := range base {
		merged, ok := mergeRow(old, versions[i])
		if !ok {
			return nil
		} else if merged != "" {
			rows = append(rows, merged)
		}
	}
	return json.RawMessage("[" + strings.Join(append(rows, added...), ",") + "]")
}

// align finds what has become of each row of base, and which rows are new. Rows need have no
// ids, so it pairs those that are equal first, and then, in order, those that measure the same thing.
func align(base, side []gjson.Result) (kept, added []gjson.Result) {
	kept, added = make([]gjson.Result, len(base)), slices.Clone(side)
	for i := range min(len(base), len(side)) { // of several equal rows, the one that stayed in its place
		if same(base[i], side[i]) {
			kept[i], added[i] = side[i], gjson.Result{}
		}
	}
	for _, match := range []func(a, b gjson.Result) bool{same, sameThing} {
		for i, old := range base {
			if kept[i].Exists() {
				continue
			}
			if j := slices.IndexFunc(added, func(r gjson.Result) bool { return r.Exists() && match(old, r) }); j >= 0 {
				kept[i], added[j] = added[j], gjson.Result{}
			}
		}
	}
	return kept, slices.DeleteFunc(added, func(r gjson.Result) bool { return !r.Exists() })
}

// doubts reports, for each row of base, whether align could as well have paired it otherwise.
func doubts(base, side, kept []gjson.Result) []bool {
	doubted := make([]bool, len(base))
	for i, old := range base {
		if same(old, kept[i]) {
			continue
		}
		// The rows that measure the same thing must have stayed in their places, but for this one. Or none of them may be new.
		var was, is []gjson.Result
		var rows []int
		for j, r := range base {
			if sameThing(old, r) {
				was, rows = append(was, r), append(rows, j)
			}
		}
		for _, r := range side {
			if sameThing(old, r) {
				is = append(is, r)
			}
		}
		differ, corrected := 0, false
		for n, j := range rows {
			if len(is) != len(was) || !same(was[n], is[n]) {
				differ++
			}
			corrected = corrected || kept[j].Exists() && !same(base[j], kept[j])
		}
		if n := slices.Index(rows, i); len(is) == len(was) && differ == 1 && !same(was[n], is[n]) {
			continue
		}
		for _, j := range rows {
			// Of equal rows, any may be the one that went.
			doubted[j] = doubted[j] || j == i && corrected || j != i && same(old, base[j])
		}
	}
	return doubted
}

func same(a, b gjson.Result) bool {
	return a.Raw == b.Raw || a.IsObject() && b.IsObject() && maps.EqualFunc(a.Map(), b.Map(), sameValue)
}

// sameValue overlooks spelling: a script that edits one measurement may write another's 11.00 as 11, or its ² as \u00b2.
func sameValue(a, b gjson.Result) bool {
	if a.Raw != b.Raw && a.Type == gjson.Number && b.Type == gjson.Number && a.Num == b.Num {
		x, okX := new(big.Rat).SetString(a.Raw)
		y, okY := new(big.Rat).SetString(b.Raw)
		return okX && okY && x.Cmp(y) == 0
	}
	return same(a, b) || a.Type == gjson.String && b.Type == gjson.String && a.Str == b.Str
}

func sameThing(a, b gjson.Result) bool {
	agree := func(name string) bool { return sameValue(a.Get(name), b.Get(name)) }
	return agree("measurementID") && (a.Get("measurementID").Exists() || agree("measurementType") && agree("eventID"))
}

// mergeRow merges field by field. It returns "" for a row that is deleted.
func mergeRow(old gjson.Result, versions []gjson.Result) (merged string, ok bool) {
	changed := slices.DeleteFunc(versions, func(r gjson.Result) bool { return same(old, r) })
	if slices.ContainsFunc(changed, func(r gjson.Result) bool { return !r.Exists() }) {
		return "", !slices.ContainsFunc(changed, gjson.Result.Exists)
	}
	var names []gjson.Result
	var values []map[string]gjson.Result
	for _, r := range append([]gjson.Result{old}, changed...) {
		values = append(values, r.Map())
		r.ForEach(func(name, _ gjson.Result) bool {
			if !slices.ContainsFunc(names, func(n gjson.Result) bool { return n.Str == name.Str }) {
				names = append(names, name)
			}
			return true
		})
	}
	var fields []string
	for _, name := range names {
		was := values[0][name.Str]
		now := was
		for _, side := range values[1:] {
			if value := side[name.Str]; !sameValue(value, was) {
				if !sameValue(now, was) && !sameValue(now, value) {
					return "", false
				}
				now = value
			}
		}
		if now.Exists() {
			fields = append(fields, name.Raw+":"+now.Raw)
		}
	}
	return "{" + strings.Join(fields, ",") + "}", true
}
