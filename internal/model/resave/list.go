package resave

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A list of measurements is a table of its own in an archive, and a GIS writes every list anew. So the values in a
// list or an object are cells too, and each path to them is a column.

// A leafFunc returns what is to take the place of an exported value, or "" if that stays.
type leafFunc func(column string, c Cell, was string) string

// maxDepth is how many lists and objects are entered. Deeper ones are compared as text.
const maxDepth = 4

func isStructure(value string) bool { return value != "" && (value[0] == '[' || value[0] == '{') }

func isJSON(text string) bool { return isStructure(text) && record.ValidJSON(text) }

// eachLeaf passes f a cell, or the values in it, and returns the whole with what f has changed, or "" if nothing is.
// If the cell's lists are joined from other tables, their order says nothing.
func eachLeaf(column string, c Cell, was string, joined bool, f leafFunc) string {
	return walker{f, maxDepth, joined}.walk(column, c, was)
}

type walker struct {
	leaf   leafFunc
	depth  int
	joined bool
}

func (w walker) walk(column string, c Cell, was string) string {
	old := strings.TrimSpace(Plain(was))
	if w.depth--; !isStructure(old) || w.depth < 0 {
		return w.leaf(column, c, was)
	}
	text := Plain(c.Value)
	switch {
	case c.text() == Plain(was), old[0] == '[' && strings.HasPrefix(text, "(") && text == asGDALList(old):
		return ""
	case !strings.HasPrefix(text, old[:1]) || !record.ValidJSON(text) || isText(was) && (isText(c.Value) || !record.ValidJSON(old)):
		return w.leaf(column, c, was)
	}
	merge := w.object
	if old[0] == '[' {
		merge = w.list
	}
	if merged := merge(column, gjson.Parse(text), gjson.Parse(old)); merged != "" {
		return asKindOf(merged, was)
	}
	return ""
}

// asGDALList spells a list as GDAL does in a format that has none.
func asGDALList(list string) string {
	var items []string
	for _, item := range gjson.Parse(list).Array() {
		if item.IsBool() {
			item = gjson.Parse(strconv.FormatInt(item.Int(), 10))
		}
		items = append(items, item.String())
	}
	return fmt.Sprintf("(%d:%s)", len(items), strings.Join(items, ","))
}

var gdalList = lazyRegexp(`^\((\d+):(.+)\)$`)

// readGDALList returns such a list with items of the kind that another has, or "".
func readGDALList(text, like string) string {
	m, first := gdalList().FindStringSubmatch(text), gjson.Get(like, "0")
	if m == nil || !strings.HasPrefix(like, "[") || m[1] != strconv.Itoa(strings.Count(m[2], ",")+1) {
		return ""
	}
	items := strings.Split(m[2], ",")
	for i, item := range items {
		if truth, isBit := bitOf(item); isBit && first.IsBool() {
			items[i] = strconv.FormatBool(truth)
		} else if first.Type != gjson.Number || !isNumber(item) || !record.ValidJSON(item) {
			items[i] = quoted(item)
		}
	}
	return "[" + strings.Join(items, ",") + "]"
}

func compact(value gjson.Result) string { return gjson.Get(value.Raw, "@ugly").Raw }

// IsBlank reports whether a cell's text stands for no value.
func IsBlank(text string) bool {
	return slices.Contains([]string{"", "null", "NULL", "Null", `\N`, "NaN", "nan", "NaT", "<NA>"}, spelling.Trim(text))
}

// ReadsAsEmpty reports whether a value, as JSON, comes back from a table's cell as none.
func ReadsAsEmpty(value string) bool { return isDropped(gjson.Parse(value)) }

// isDropped reports whether a table's reader takes a value for none.
func isDropped(value gjson.Result) bool { return IsBlank(Plain(value.Raw)) || value.Str == "NA" }

func (w walker) object(column string, cell, was gjson.Result) string {
	now, before := cell.Map(), was.Map()
	var members []string
	changed := false
	for name, old := range was.ForEach {
		value, has := now[name.Str]
		if !has && !isDropped(old) {
			changed = true
			continue
		}
		edit := ""
		if has {
			edit = w.walk(column+"."+name.Str, Cell{Value: compact(value)}, old.Raw)
		}
		members, changed = append(members, name.Raw+":"+cmp.Or(edit, old.Raw)), changed || edit != ""
	}
	for name, value := range cell.ForEach {
		if _, had := before[name.Str]; !had && value.Type != gjson.Null {
			members, changed = append(members, name.Raw+":"+compact(value)), true
		}
	}
	if !changed {
		return ""
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (w walker) list(column string, cell, was gjson.Result) string {
	now, before := cell.Array(), was.Array()
	items, changed := make([]string, len(now)), len(now) != len(before)
	for i, at := range pairs(now, before) {
		if items[i] = compact(now[i]); at < 0 {
			changed = true
			continue
		}
		edit := w.walk(column+"[]", Cell{Value: items[i]}, before[at].Raw)
		items[i], changed = cmp.Or(edit, before[at].Raw), changed || edit != "" || at != i && !w.joined
	}
	if !changed {
		return ""
	}
	return "[" + strings.Join(items, ",") + "]"
}

// pairs returns for each item the place of the exported one that it is, or -1. An archive keeps no order of rows, so
// objects are first found by what they say. The rest are paired in order, if as many are left on both sides.
func pairs(now, before []gjson.Result) []int {
	places, taken, free := slices.Repeat([]int{-1}, len(now)), make([]bool, len(before)), map[string][]int{}
	for i, item := range before {
		if item.IsObject() {
			key := gist(item)
			free[key] = append(free[key], i)
		}
	}
	for i, item := range now {
		if key := gist(item); item.IsObject() && len(free[key]) > 0 {
			places[i], taken[free[key][0]], free[key] = free[key][0], true, free[key][1:]
		}
	}
	for i, next := 0, 0; i < len(now) && len(now) == len(before); i++ {
		for ; places[i] < 0; next++ {
			if !taken[next] {
				places[i] = next
			}
		}
	}
	return places
}

// gist is the same for objects that differ only in the order of their members, and in the spelling of numbers.
func gist(object gjson.Result) string {
	var members []string
	for name, value := range object.ForEach {
		text := spelling.Name(Plain(value.Raw))
		if n, err := strconv.ParseFloat(text, 64); err == nil {
			text = strconv.FormatFloat(n, 'g', shownDigits, 64)
		}
		if !isDropped(value) {
			members = append(members, name.Str+"\x00"+text)
		}
	}
	slices.Sort(members)
	return strings.Join(members, "\x00")
}
