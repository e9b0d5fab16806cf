package tally

import (
	"encoding/json"
	"maps"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
)

// A tally of placings has a group for each, whose value is the placing as JSON.

func (t *Tally) addPlacing(s record.State) error {
	p := t.placer.Of(s)
	if t.spec.Open != taxa.UnknownRank && !p.LeavesOpen(t.spec.Open) {
		return nil
	}
	if p != t.lastPlacing || t.scratch == nil {
		t.lastPlacing = p
		t.scratch, _ = json.Marshal(p) // strings can't fail
	}
	return t.addToGroup(t.scratch, 1)
}

// Placings lists the different ones that the records have, in order.
func (t *Tally) Placings() (placings []taxa.Placing) {
	for _, group := range slices.Sorted(maps.Keys(t.counts())) {
		var p taxa.Placing
		if json.Unmarshal([]byte(group), &p) == nil {
			placings = append(placings, p)
		}
	}
	return placings
}

// PlacingCounts returns the number of records with each.
func (t *Tally) PlacingCounts() taxa.Counts {
	counts := taxa.Counts{}
	for group, n := range t.counts() {
		var p taxa.Placing
		if json.Unmarshal([]byte(group), &p) == nil {
			counts[p] += n
		}
	}
	return counts
}

// Place ends the groups of a tally of Sought taxa, and counts in Unplaced what a classification leaves open. It comes
// before the tally is sent, which thus stays small however many names there are.
func (t *Tally) Place(lookup taxa.Lookup) error {
	counts := t.counts()
	err := taxa.EachUnplaced(slices.Sorted(maps.Keys(counts)), t.spec.Sought, lookup, func(identification, name string) {
		t.Unplaced.Add(counts[identification], name)
	})
	t.groups = newTable(1)
	return err
}
