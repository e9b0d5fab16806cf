package combine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// Field is a record's list of measurements.
const Field = "measurements"

// Update returns a list with some rows written to it, and counts the old rows that those don't name.
//
// A row whose measurementID is in the list sets its members in that row, and one with another id is added. Rows that
// share an id are told apart by their types, and then by their order. The rows without an id replace those of their type
// as a set. An event's rows are no record's own, so the eventID is part of a type. An old value that is no row stays.
// If rows is no list of objects, it is the result.
func Update(list, rows string) (updated string, unnamed int) {
	given, areRows := objectsOf(rows)
	if !areRows {
		return rows, 0
	}
	old := gjson.Parse(list).Array()
	spelled := spellingsIn(old)
	byType, written := map[string][]gjson.Result{}, make([]string, len(old))
	var types []string
	for _, row := range writeByID(old, given, written) {
		key := spelled(typesOf(row)[0])
		if id := idOf(row); id != "" {
			key = id // which no old row has for a type
		}
		if byType[key] == nil {
			types = append(types, key)
		}
		byType[key] = append(byType[key], row)
	}
	return replaceSets(old, written, types, byType)
}

// spellingsIn returns what gives a type as some rows spell it, if they do that in just one way. So a row never replaces
// those of a type that its list keeps apart by case.
func spellingsIn(rows []gjson.Result) func(string) string {
	spellings := map[string][]string{}
	for _, row := range rows {
		for _, key := range typesOf(row) {
			if folded := foldType(key); !slices.Contains(spellings[folded], key) {
				spellings[folded] = append(spellings[folded], key)
			}
		}
	}
	return func(key string) string {
		if found := spellings[foldType(key)]; len(found) == 1 {
			return found[0]
		}
		return key
	}
}

func foldType(key string) string {
	name, event, _ := strings.Cut(key, "\x00")
	return spelling.Fold(name) + "\x00" + event
}

// writeByID writes the given rows over the old ones that their ids name, and returns the others.
func writeByID(old, given []gjson.Result, written []string) (others []gjson.Result) {
	isShared, spelled := sharedIDs(old, given), spellingsIn(old)
	keyOf := func(row gjson.Result) (key [2]string) {
		if key[0] = idOf(row); isShared[key[0]] {
			key[1] = spelled(typesOf(row)[0])
		}
		return key
	}
	places := map[[2]string][]int{}
	for i, row := range old {
		places[keyOf(row)] = append(places[keyOf(row)], i)
	}
	for _, row := range given {
		if key := keyOf(row); key[0] != "" && len(places[key]) > 0 {
			at := places[key][0]
			written[at], places[key] = withMembers(old[at], row), places[key][1:]
		} else {
			others = append(others, row)
		}
	}
	return others
}

// ReusedID returns a short id under which some rows differ from a list's in both type and value, as when each of two
// tables numbers its rows from 1, or else "".
func ReusedID(list, rows string) string {
	const uuidDigits = 32
	old, _ := objectsOf(list)
	given, _ := objectsOf(rows)
	isShared, byID := sharedIDs(old, given), map[string]gjson.Result{}
	for _, row := range old {
		byID[idOf(row)] = row
	}
	for _, row := range given {
		if id := idOf(row); id != "" && len(id) < uuidDigits && !isShared[id] && isAnother(byID[id], row) {
			return id
		}
	}
	return ""
}

// DiffersWhereChanged reports whether an earlier list has other rows than a list, under an id or a type whose rows the
// next list changes. To have none there is no difference.
func DiffersWhereChanged(earlier, list, next string) bool {
	was, is, will := rowsByName(earlier), rowsByName(list), rowsByName(next)
	if was == nil || is == nil || will == nil {
		return earlier != list
	}
	for name, rows := range was {
		if rows != is[name] && is[name] != will[name] {
			return true
		}
	}
	return false
}

// rowsByName joins the rows with each id, and of each type. It returns nil for a value that is no list of rows.
func rowsByName(list string) map[[2]string]string {
	rows, areRows := objectsOf(cmp.Or(list, "[]"))
	if !areRows {
		return nil
	}
	named := map[[2]string]string{}
	for _, row := range rows {
		named[[2]string{"", foldType(typesOf(row)[0])}] += row.Raw
		if id := idOf(row); id != "" {
			named[[2]string{id}] += row.Raw
		}
	}
	return named
}

func isAnother(old, row gjson.Result) bool {
	differs := func(name string) bool {
		was, now := old.Get(name), row.Get(name)
		return cellOf(was) != "" && cellOf(now) != "" && cellOf(was) != cellOf(now) && !sameValue(was, now)
	}
	return differs("measurementType") && differs("measurementValue")
}

// sharedIDs finds the ids that any one list has twice.
func sharedIDs(lists ...[]gjson.Result) map[string]bool {
	shared := map[string]bool{}
	for _, list := range lists {
		seen := map[string]bool{}
		for _, row := range list {
			id := idOf(row)
			shared[id], seen[id] = shared[id] || seen[id], true
		}
	}
	return shared
}

func idOf(row gjson.Result) string { return textOf(row, "measurementID") }

// WithoutEvents returns a record's own rows without the eventID that is one of some, by which they would pass for that event's.
func WithoutEvents(rows string, events []string) string {
	given, areRows := objectsOf(rows)
	isAmong := func(row gjson.Result) bool { return slices.Contains(events, row.Get("eventID").String()) }
	if !areRows || !slices.ContainsFunc(given, isAmong) {
		return rows
	}
	var own []string
	for _, row := range given {
		var members []string
		for name, value := range row.ForEach {
			if name.Str != "eventID" || !isAmong(row) {
				members = append(members, name.Raw+":"+value.Raw)
			}
		}
		own = append(own, "{"+strings.Join(members, ",")+"}")
	}
	return "[" + strings.Join(own, ",") + "]"
}

// replaceSets puts the rows of each type in the places of the old ones, but for those that are written already.
func replaceSets(old []gjson.Result, written, types []string, byType map[string][]gjson.Result) (_ string, unnamed int) {
	places := map[string][]int{}
	for i, row := range old {
		switch keys := typesOf(row); {
		case written[i] != "":
		case !row.IsObject():
			written[i], unnamed = row.Raw, unnamed+1
		case byType[keys[0]] != nil:
			places[keys[0]] = append(places[keys[0]], i)
		case byType[keys[1]] != nil:
			places[keys[1]] = append(places[keys[1]], i)
		default:
			written[i], unnamed = row.Raw, unnamed+1
		}
	}
	for _, key := range types {
		for n, row := range byType[key] {
			if n >= len(places[key]) {
				written = append(written, row.Raw)
			} else if at := places[key][n]; withMembers(old[at], row) == old[at].Raw { // it says nothing new, but may say less
				written[at] = old[at].Raw
			} else {
				written[at] = row.Raw
			}
		}
	}
	var kept []string
	for _, row := range written {
		if row != "" {
			kept = append(kept, row)
		}
	}
	return "[" + strings.Join(kept, ",") + "]", unnamed
}

// Extends reports whether a list only has more rows at its end than an old one, which may be none.
func Extends(list, old string) bool {
	return old == "" || old == "[]" || strings.HasPrefix(list, strings.TrimSuffix(old, "]")+",")
}

func objectsOf(list string) (rows []gjson.Result, ok bool) {
	if !strings.HasPrefix(list, "[") || !record.ValidJSON(list) {
		return nil, false
	}
	for _, row := range gjson.Parse(list).ForEach {
		if rows = append(rows, row); !row.IsObject() {
			return nil, false
		}
	}
	return rows, true
}

// textOf returns a member as a cell has it, since a table doesn't say whether 7 is a number.
func textOf(row gjson.Result, name string) string { return cellOf(row.Get(name)) }

func cellOf(value gjson.Result) string {
	if value.Type == gjson.String || value.Type == gjson.Null {
		return spelling.Name(value.Str)
	}
	return value.Raw
}

// typesOf returns a row's type by its name, or else its code, and by its code.
func typesOf(row gjson.Result) [2]string {
	name, code, event := textOf(row, "measurementType"), textOf(row, "measurementTypeID"), "\x00"+textOf(row, "eventID")
	return [2]string{cmp.Or(name, code) + event, cmp.Or(code, name) + event}
}

// withMembers sets in an old row those members of another that differ. Null is an empty cell, and changes nothing.
func withMembers(old, row gjson.Result) string {
	given, changed := row.Map(), false
	var members []string
	for name, value := range old.ForEach {
		if to := given[name.Str]; to.Type != gjson.Null && cellOf(to) != cellOf(value) && !sameValue(to, value) {
			value, changed = to, true
		}
		members = append(members, name.Raw+":"+value.Raw)
		delete(given, name.Str)
	}
	for name, value := range row.ForEach {
		if given[name.Str].Type != gjson.Null {
			members, changed = append(members, name.Raw+":"+value.Raw), true
		}
	}
	if !changed {
		return old.Raw
	}
	return "{" + strings.Join(members, ",") + "}"
}
