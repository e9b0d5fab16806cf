package tally

import (
	"maps"
	"slices"

	"tidewater/internal/model/unjudged"
)

// Sums is a tally in the form that is sent. Equal tallies have equal sums.
type Sums struct {
	Records     int64    `cbor:"1,keyasint,omitempty"`
	OtherDatums int64    `cbor:"2,keyasint,omitempty"`
	Groups      [][]byte `cbor:"3,keyasint,omitempty"`
	Counts      []int64  `cbor:"4,keyasint,omitempty"` // of those groups
	Chart       *Chart   `cbor:"5,keyasint,omitempty"`
	Points      []Point  `cbor:"6,keyasint,omitempty"`
	// TooManyGroups stands for a tally that has failed with ErrTooManyGroups.
	TooManyGroups bool     `cbor:"7,keyasint,omitempty"`
	Cut           []string `cbor:"8,keyasint,omitempty"` // see Tally.Cut

	AtEdge   unjudged.Count `cbor:"9,keyasint,omitzero"`
	Unplaced unjudged.Count `cbor:"10,keyasint,omitzero"`
}

// Sums returns the tally's sums, with at most so many species in their chart.
func (t *Tally) Sums(species int) Sums {
	s := Sums{Records: t.Records, OtherDatums: t.OtherDatums(), Points: t.Points(), Cut: t.Cut()}
	s.AtEdge, s.Unplaced = t.AtEdge, t.Unplaced
	for _, values := range slices.Sorted(maps.Keys(t.groups)) {
		s.Groups, s.Counts = append(s.Groups, []byte(values)), append(s.Counts, *t.groups[values])
	}
	if t.spec.Cell > 0 {
		s.Chart = new(t.Chart(species))
	}
	return s
}

// Merge adds the sums of other records, which were counted by the same spec.
func (t *Tally) Merge(s Sums) error {
	if s.TooManyGroups {
		return ErrTooManyGroups
	}
	t.Records, t.datums.Others = t.Records+s.Records, t.datums.Others+s.OtherDatums
	t.cut = append(t.cut, s.Cut...)
	t.AtEdge.Merge(s.AtEdge)
	t.Unplaced.Merge(s.Unplaced)
	if t.addPoints(s.Points...); s.Chart != nil {
		t.plotter.merge(*s.Chart)
	}
	for i := range min(len(s.Groups), len(s.Counts)) {
		if err := t.addToGroup(s.Groups[i], s.Counts[i]); err != nil {
			return err
		}
	}
	return nil
}
