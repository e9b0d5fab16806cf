package taxa

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// Entries passes f the put of each entry of an edition, in order of id. Each is valid during its call. The order of the
// table's rows makes no difference to them, and nor do its ids, except among homonyms.
func (t *Table) Entries(edition Edition, f func(record.Edit) error) error {
	if err := f(edition.put()); err != nil {
		return err
	}
	l, usagesField := t.list(), edition.field()
	e := record.Edit{Op: record.Put}
	var usages []usage
	for group := range l.names() {
		usages = usages[:0]
		for _, i := range group {
			usages = append(usages, l.usage(i))
		}
		text, _ := json.Marshal(usages) // strings can't fail
		name := t.rows[group[0]].key
		e.ID = append(append(e.ID[:0], record.TaxonPrefix...), name...)
		if e.Fields = record.AppendField(e.Fields[:0], usagesField, record.Text{Bytes: text}); e.TooLarge() != nil {
			return op.BadInput("the homonyms and synonyms of %q take more than 1 MiB; leave some out", name)
		}
		if err := f(e); err != nil {
			return err
		}
	}
	return nil
}

// A listing is a table in the order of its names.
type listing struct {
	rows      []row
	order     []int32
	isHomonym []bool
	also      map[int32][]string // the names that are only synonyms, by the row that they stand for
	ends      string
}

func (t *Table) list() *listing {
	l := &listing{t.rows, make([]int32, len(t.rows)), make([]bool, len(t.rows)), map[int32][]string{}, t.endsAt().Field()}
	for i := range l.order {
		l.order[i] = int32(i)
	}
	slices.SortFunc(l.order, func(a, b int32) int {
		if order := strings.Compare(t.rows[a].key, t.rows[b].key); order != 0 {
			return order
		}
		return cmp.Compare(t.rows[a].id, t.rows[b].id)
	})
	l.order = l.order[len(t.rows)-t.taxa:] // rows without a key come first
	ends := map[int32]int32{}
	for group := range l.names() {
		isAccepted := slices.ContainsFunc(group, func(i int32) bool { return t.rows[i].accepted == none })
		for _, i := range group {
			if l.isHomonym[i] = len(group) > 1; !isAccepted {
				end := t.acceptedOf(t.rows[i].accepted, ends)
				l.also[end] = append(l.also[end], t.rows[i].key)
			}
		}
	}
	return l
}

// acceptedOf follows synonyms of synonyms to their end, which it notes in ends.
func (t *Table) acceptedOf(i int32, ends map[int32]int32) int32 {
	var path []int32
	for t.rows[i].accepted != none {
		if end, known := ends[i]; known {
			i = end
		} else {
			path, i = append(path, i), t.rows[i].accepted
		}
	}
	for _, synonym := range path {
		ends[synonym] = i
	}
	return i
}

// names yields the rows of each name.
func (l *listing) names() iter.Seq[[]int32] {
	return func(yield func([]int32) bool) {
		for rest := l.order; len(rest) > 0; {
			n := 1
			for n < len(rest) && l.rows[rest[n]].key == l.rows[rest[0]].key {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (l *listing) usage(i int32) usage {
	u := usage{ID: l.idIfHomonym(i), Also: l.also[i], Ends: l.ends}
	if l.isHomonym[i] {
		u.Rank = fieldRanks[l.rows[i].field]
	}
	if up := l.rows[i].up(); up != none {
		u.Up, u.UpID = l.rows[up].key, l.idIfHomonym(up)
	}
	return u
}

func (l *listing) idIfHomonym(i int32) string {
	if l.isHomonym[i] {
		return l.rows[i].id
	}
	return ""
}
