package dwc

import (
	"bufio"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A wrapper is an object that has no field of a record, and a list of records, as the answers of OBIS and GBIF have.

// isRecordField is false for Dublin Core's terms, such as type and license, which describe any document.
func isRecordField(name string) bool {
	t, ok := terms.ByName()[terms.StandardName(name)]
	return ok && t.Space != terms.DCSpace
}

func namesRecord(name string) bool {
	name = terms.StandardName(name)
	return name == terms.IDField || name == "scientificName"
}

// listsRecords reports whether a JSON value, which may be cut short, is a list in which something has an id, a name, a
// place or a date.
func listsRecords(value string) (found bool) {
	if value == "" || value[0] != '[' {
		return false
	}
	gjson.Parse(value).ForEach(func(_, item gjson.Result) bool {
		found = item.IsObject() && slices.ContainsFunc(object.Parse(nil, item.Raw), func(f object.Field) bool {
			return namesRecord(f.Name) || column{name: f.Name}.isSought()
		})
		return !found
	})
	return found
}

// wrappedList returns the member that has the records, if the text starts with a wrapper.
func wrappedList(in *bufio.Reader) (member string) {
	head, _ := in.Peek(maxRecord)
	if value := gjson.ParseBytes(head); value.IsObject() {
		for _, f := range object.Parse(nil, value.Raw) {
			if isRecordField(f.Name) {
				return ""
			} else if member == "" && listsRecords(f.Value) {
				member = f.Name
			}
		}
	}
	return member
}

// startsWrapper reads ahead only if the first bytes have no id or name.
func (s *source) startsWrapper(start string) bool {
	if gjson.Get(start, terms.IDField).Exists() || gjson.Get(start, "scientificName").Exists() {
		return false
	}
	member := ""
	s.lookAhead(func(r *bufio.Reader) { member = wrappedList(bufio.NewReaderSize(r, maxRecord)) })
	return member != ""
}

// passOver notes a member of a wrapper, such as the total of which the list may be only a page.
func (t jsonTable) passOver(name, value string, sum *Summary) error {
	if to := t.rename.mapping[name]; isRecordField(name) || isRecordField(to) || listsRecords(value) {
		return op.BadInput("beside its list of records it has %q, which would be lost; make them one list of whole records, "+
			"or give --format ndjson if each line is one record", object.Clip(name, 80))
	}
	sum.note(notData, fmt.Sprintf("%s: %q is %s", t.file, object.Clip(name, 80), object.Printable(object.Clip(object.Compact(value), 80))))
	return nil
}

func isNested(value string) bool {
	return strings.HasPrefix(value, "[") || strings.HasPrefix(value, "{")
}

// maxWrappers bounds how often pathToRecords parses a value, however deeply that is nested.
const maxWrappers = 4

// pathToRecords returns the names that lead through a member to a list of records, or "".
func pathToRecords(f object.Field, depth int) string {
	if listsRecords(f.Value) {
		return object.Clip(f.Name, 80)
	} else if depth > 1 && strings.HasPrefix(f.Value, "{") {
		for _, inner := range object.Parse(nil, f.Value) {
			if path := pathToRecords(inner, depth-1); path != "" {
				return object.Clip(f.Name, 80) + "." + path
			}
		}
	}
	return ""
}

// checkIsRecord refuses to make an id for a JSON object that is no record, or that only holds some.
func checkIsRecord(r row, idColumns []string) error {
	if slices.ContainsFunc(r.fields, func(f object.Field) bool { return namesRecord(f.Name) && !isNested(f.Value) }) {
		return nil
	}
	var names []string
	for _, f := range r.fields {
		if names = append(names, f.Name); namesRecord(f.Name) {
			return op.BadInput("%v: this is no record, as its %s is a whole column; save a list of records, "+
				"as pandas does with orient=\"records\"", r.at, f.Name)
		} else if path := pathToRecords(f, maxWrappers); path != "" && f.Name != terms.MeasurementsField && f.Name != "identification" {
			return op.BadInput("%v: this is no record, but has a list of them in %q; save them by themselves, as with jq -c %q",
				r.at, path, "."+path+"[]")
		}
	}
	if len(idColumns) > 0 || slices.ContainsFunc(names, isRecordField) {
		return nil
	}
	return refuseHeadings(r.at, names)
}
