package index

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

func TestEveryEdgeOfAPolygonIsInside(t *testing.T) {
	const holed, slanting = "POLYGON((0 0,10 0,10 10,0 10,0 0),(2 2,4 2,4 4,2 4,2 2))", "POLYGON((0 0,1 3,0 3,0 0))"
	for _, c := range []struct {
		wkt, longitude, latitude string
		want                     bool
	}{
		{holed, "2", "3", true}, {holed, "4", "4", true}, {holed, "2.000000001", "3", false},
		{slanting, "0.1", "0.3", true}, {slanting, "0.7", "2.1", true}, {slanting, "0.100000001", "0.3", false},
	} {
		if compile(t, Filter{WKT: c.wkt}).Match([]byte("a"), stateOf(t, at(c.longitude, c.latitude))) != c.want {
			t.Errorf("%s %s in %s: want %v", c.longitude, c.latitude, c.wkt, c.want)
		}
	}
}

func TestACollectionIsRefusedWithoutBeingParsed(t *testing.T) {
	nested := strings.Repeat("GEOMETRYCOLLECTION(", 1000) + "POINT(1 2)" + strings.Repeat(")", 1000)
	allocations := testing.AllocsPerRun(1, func() {
		if _, err := Compile(Filter{WKT: nested}); err == nil {
			t.Error("a collection was accepted")
		}
	})
	if allocations > 500 {
		t.Errorf("refusing 1,000 nested collections took %v allocations", allocations)
	}
}

func TestAHugeFilterIsRefusedWithoutBeingParsed(t *testing.T) {
	commas := strings.Repeat(",", 16<<20)
	for name, f := range map[string]Filter{
		"polygon": {WKT: "POLYGON((0 0" + strings.Repeat(",9 9,0 9", 2<<20) + ",0 0))"},
		"commas":  {WKT: "POLYGON((" + commas + "))"}, "bbox": {BBox: commas}, "date": {From: commas},
	} {
		_, err := Selection{Range: Time, Filter: f}.Selector()
		if !errors.Is(err, op.ErrBadInput) || len(err.Error()) > 200 || !strings.Contains(err.Error(), "at most") {
			t.Errorf("%s: %.200v", name, err)
		}
	}
}
