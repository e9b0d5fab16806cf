package taxa

import (
	"slices"
	"strings"

	"tidewater/internal/base/op"
)

// checkLinks refuses a table that is empty, points to a taxon that it lacks, or leads round in a circle. Only a list of
// synonyms may do without parents.
func (t *Table) checkLinks() error {
	if len(t.rows) == 0 {
		return op.BadInput("there are no taxa to import; to take a classification back, revert its root")
	}
	hasParent, isSynonym := func(r row) bool { return r.parent != none }, func(r row) bool { return r.accepted != none }
	if !slices.ContainsFunc(t.rows, hasParent) && (t.namesHigher || !slices.ContainsFunc(t.rows, isSynonym)) {
		return op.BadInput("no taxon has a parentNameUsageID, so none would lie in another; " +
			"give a table that links each taxon to its parent by that column")
	}
	t.adoptOrphans()
	t.dropLackedAcceptedNames()
	for _, link := range []struct {
		term string
		of   func(*row) int32
	}{
		{"parentNameUsageID", func(r *row) int32 { return r.parent }},
		{"acceptedNameUsageID", func(r *row) int32 { return r.accepted }},
	} {
		for i := range t.rows {
			if to := link.of(&t.rows[i]); to != none && t.rows[to].key == "" {
				return op.BadInput("taxon %q has the %s %.200q, which is no taxonID of the table; add that taxon, or empty the cell",
					t.rows[i].id, link.term, t.rows[to].id)
			}
		}
		if err := t.refuseCircles(link.term, link.of); err != nil {
			return err
		}
	}
	for _, start := range t.circles((*row).up) {
		t.leaveCircleByParents(start)
	}
	return t.refuseCircles("parent or accepted name", (*row).up)
}

// adoptOrphans puts each taxon without a link under the lowest that its columns of ranks name, of those that the table
// has just once. One that would so lie under itself stays at the top.
func (t *Table) adoptOrphans() {
	named := map[string][]int32{}
	for _, above := range t.orphans {
		for key := range strings.Lines(above) {
			named[strings.TrimSpace(key)] = nil
		}
	}
	for i, r := range t.rows {
		if rows, wanted := named[r.key]; wanted {
			named[r.key] = append(rows, int32(i))
		}
	}
	for orphan, above := range t.orphans {
		for key := range strings.Lines(above) {
			if rows := named[strings.TrimSpace(key)]; len(rows) == 1 {
				t.rows[orphan].parent = rows[0]
				break
			}
		}
	}
	for _, start := range t.circles(func(r *row) int32 { return r.parent }) {
		var adopted []int32
		for at, more := start, true; more; more = at != start {
			if t.orphans[at] != "" {
				adopted = append(adopted, at)
			}
			at = t.rows[at].parent
		}
		if len(adopted) == 1 { // or the columns contradict each other
			t.rows[adopted[0]].parent = none
		}
	}
	t.orphans = nil
}

// dropLackedAcceptedNames leaves a synonym under its parent if the table lacks its accepted name, as WoRMS's can.
func (t *Table) dropLackedAcceptedNames() {
	for i := range t.rows {
		if r := &t.rows[i]; r.accepted != none && r.parent != none && t.rows[r.accepted].key == "" {
			r.accepted = none
		}
	}
}

func (t *Table) refuseCircles(what string, next func(*row) int32) error {
	if found := t.circles(next); len(found) > 0 {
		return op.BadInput("the %s of taxon %q leads round in a cycle; correct it, or empty it if the taxon is the highest",
			what, t.rows[found[0]].id)
	}
	return nil
}

// circles returns one row of each circle that a link makes.
func (t *Table) circles(next func(*row) int32) (found []int32) {
	reachedFrom := make([]int32, len(t.rows)) // counting from 1
	for start := range int32(len(t.rows)) {
		at := start
		for ; at != none && reachedFrom[at] == 0; at = next(&t.rows[at]) {
			reachedFrom[at] = start + 1
		}
		if at != none && reachedFrom[at] == start+1 {
			found = append(found, at)
		}
	}
	return found
}

// leaveCircleByParents puts the synonyms of a circle under their own parents, if they have any.
func (t *Table) leaveCircleByParents(start int32) {
	for at, more := start, true; more; more = at != start {
		r := &t.rows[at]
		at = r.up()
		r.encloses = r.accepted != none && r.parent != none
	}
}
