package index

import (
	"bytes"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A search errs on the side of finding. An edit must not, so it is refused where its filter has a narrower reading.

// CheckEdit refuses to change a record that matches only by its lists, or by the normal form of a text that was given
// in another, as one does to pick out a slip.
func (m *Matcher) CheckEdit(id []byte, s record.State) error {
	for i := range m.conditions {
		if c := &m.conditions[i]; c.listed && m.lists == "" && c.Own(s).IsNull() {
			return op.BadInput("record %q has %s only in a list, such as its measurements, so nothing was changed; add --where %s "+
				"to change such records whole, or --where %s to leave them out", id, c.name, withLists, withoutLists)
		}
	}
	if len(m.abnormal) == 0 {
		return nil
	}
	doc := s.AppendJSON(nil, nil)
	for _, text := range m.abnormal {
		if normal := spelling.Normal(text); bytes.Contains(doc, []byte(normal)) && !bytes.Contains(doc, []byte(text)) {
			return op.BadInput("the filter has %+q, and record %q has the look-alike %+q, so nothing was changed; "+
				"give %[3]q to change both kinds, or else edit the records by their ids", text, id, normal)
		}
	}
	return nil
}

// noteAbnormal keeps the names and values of a filter that are not in the normal form.
func (m *Matcher) noteAbnormal(f Filter) {
	texts := slices.Concat(f.Species, f.Dataset, strings.Split(f.Event, eventSeparator))
	for _, c := range m.conditions {
		texts = append(texts, c.given)
	}
	m.abnormal = slices.DeleteFunc(texts, func(text string) bool { return spelling.Normal(text) == text })
}
