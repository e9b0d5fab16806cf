package tally

import (
	"cmp"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/unjudged"
)

// Sums is a tally in the form that is sent. Equal tallies have equal sums. Keys 3 and 4 had the groups of protocol 12.
type Sums struct {
	Records     int64   `cbor:"1,keyasint,omitempty"`
	OtherDatums int64   `cbor:"2,keyasint,omitempty"`
	Groups      []byte  `cbor:"12,keyasint,omitempty"` // a table, with each group's figures
	Copies      []byte  `cbor:"13,keyasint,omitempty"` // a table of the measurements of events
	Chart       *Chart  `cbor:"5,keyasint,omitempty"`
	Points      []Point `cbor:"6,keyasint,omitempty"`
	// TooManyGroups stands for a tally that has failed with ErrTooManyGroups.
	TooManyGroups bool     `cbor:"7,keyasint,omitempty"`
	Cut           []string `cbor:"8,keyasint,omitempty"` // see Tally.Cut

	AtEdge     unjudged.Count   `cbor:"9,keyasint,omitzero"`
	Unplaced   unjudged.Count   `cbor:"10,keyasint,omitzero"`
	NotNumbers []unjudged.Count `cbor:"11,keyasint,omitempty"` // for each of Spec.Numbers
}

// Sums returns the tally's sums, with at most so many species in their chart.
func (t *Tally) Sums(species int) Sums { return t.sums(species, true) }

// Unsorted is Sums for merging, and no more: it depends on the order in which the records came.
func (t *Tally) Unsorted(species int) Sums { return t.sums(species, false) }

func (t *Tally) sums(species int, sorted bool) Sums {
	s := Sums{Records: t.Records, OtherDatums: t.OtherDatums(), Points: t.Points(), Cut: t.Cut()}
	s.AtEdge, s.Unplaced = t.AtEdge, t.Unplaced
	if f := &t.figures; f.copies == nil {
		s.Groups = t.groups.encode(sorted, nil)
	} else {
		s.Groups, s.Copies, s.NotNumbers = t.groups.encode(sorted, f.encode), f.copies.encode(sorted, nil), f.notNumbers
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
	} else if err := t.makeRoom(len(s.Groups) + len(s.Copies)); err != nil {
		return err
	}
	t.Records, t.datums.Others = t.Records+s.Records, t.datums.Others+s.OtherDatums
	t.cut = append(t.cut, s.Cut...)
	t.AtEdge.Merge(s.AtEdge)
	t.Unplaced.Merge(s.Unplaced)
	if t.addPoints(s.Points...); s.Chart != nil {
		t.plotter.merge(*s.Chart)
	}
	f := &t.figures
	if f.copies == nil {
		return t.groups.merge(s.Groups, nil)
	}
	for i := range min(len(s.NotNumbers), len(f.notNumbers)) {
		f.notNumbers[i].Merge(s.NotNumbers[i])
	}
	return cmp.Or(t.groups.merge(s.Groups, f.merge), f.copies.merge(s.Copies, nil))
}

func (f *figures) encode(dst []byte, group int) []byte {
	all, _ := f.of(group) // they exist
	for i := range all {
		dst = all[i].encode(dst)
	}
	return dst
}

func (f *figures) merge(r *wire.Reader, group int) error {
	all, err := f.of(group)
	for i := range all {
		all[i].merge(r, f.intern)
	}
	return err
}
