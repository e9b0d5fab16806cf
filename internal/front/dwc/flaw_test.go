package dwc

import (
	"slices"
	"testing"

	"tidewater/internal/front/object"
)

func TestInspector(t *testing.T) {
	for name, c := range map[string]struct{ sound, flawed string }{
		"eventDate": {`"2020-01-01"`, `"2020-13-01"`}, "month": {"1", "13"}, "day": {"1", "32"},
		"decimalLatitude": {"1", "91"}, "decimalLongitude": {"1", "181"}, "geodeticDatum": {`"WGS84"`, `"ED50"`},
		"minimumDepthInMeters": {"1", "-1"}, "maximumDepthInMeters": {"1", "9999"}, "depth": {`"deep"`, "-1"},
		"scientificName": {`"A b"`, `"A  b"`}, "individualCount": {"1", "1.5"},
		"coordinateUncertaintyInMeters": {"5", `"10-May"`}, "year": {`"2020"`, `"last"`}, "sampleSizeValue": {"0.1", "-9"}, "organismQuantity": {`"many"`, "-9"},
	} {
		t.Run(name, func(t *testing.T) {
			var in inspector
			var found []int
			for _, f := range []object.Field{{Name: "habitat", Value: c.flawed}, {Name: name, Value: c.sound}, {Name: name, Value: c.flawed}, {Name: name, Value: c.flawed}} {
				found = append(found, len(in.flaws(object.Object{f})))
			}
			if want := []int{0, 0, 1, 1}; !slices.Equal(found, want) {
				t.Errorf("successive records have %v flaws, want %v", found, want)
			}
		})
	}
}
