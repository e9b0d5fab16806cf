package dwc

import (
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/datum"
)

// inheritFrom is inherit for a row and all its events. Coordinates come on their own datum, and are never more certain
// than their event says, whatever the row had without them.
func (r *row) inheritFrom(lineage []event, sum *Summary) {
	var loose object.Object
	for _, name := range []string{datum.Field, object.UncertaintyField} {
		if value := r.fields.Get(name); value != "" && !r.fields.States(object.PlaceGroup) {
			loose, r.fields = append(loose, object.Field{Name: name, Value: value}), r.fields.Without(name)
		}
	}
	for generation, e := range lineage {
		r.fields = terms.Inherit(r.fields, e.fields, generation > 0)
	}
	for _, f := range loose {
		own, isNumber := loose.Number(f.Name)
		events, _ := r.fields.Number(f.Name)
		wrong := f.Name == datum.Field && !object.SameValue(loose, r.fields, f.Name) || f.Name == object.UncertaintyField && isNumber && own < events
		if wrong && r.fields.Has(f.Name) && r.fields.States(object.PlaceGroup) {
			sum.noteRead(overruled, r.at, f.Name, object.Plain(f.Value), r.fields.Get(f.Name))
		} else {
			r.fields = r.fields.Set(f.Name, f.Value)
		}
	}
	for _, e := range lineage {
		if name := e.fields.Text(datum.Field); name != "" && !r.fields.Has(datum.Field) {
			sum.noteAt(datumNotInherited, r.at, datum.Field, name)
			break
		}
	}
}
