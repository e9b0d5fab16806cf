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
	for _, group := range slices.Sorted(maps.Keys(t.groups)) {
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
	for group, n := range t.groups {
		var p taxa.Placing
		if json.Unmarshal([]byte(group), &p) == nil {
			counts[p] += *n
		}
	}
	return counts
}
