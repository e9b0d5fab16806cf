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

func TestPolygonAcross180(t *testing.T) {
	const east = "POLYGON((177 -20,183.1 -20,183.1 -15,177 -15,177 -20),(-179 -18,-178 -18,-178 -17,-179 -17,-179 -18))"
	const west = "POLYGON((-183 -20,-176.9 -20,-176.9 -15,-183 -15,-183 -20),(-179 -18,-178 -18,-178 -17,-179 -17,-179 -18))"
	for _, wkt := range []string{east, west, strings.NewReplacer("177", "537", "183.1", "543.1").Replace(east)} {
		m := compile(t, Filter{WKT: wkt})
		for longitude, want := range map[string]bool{
			"177": true, "179.5": true, "180": true, "-180": true, "-179.5": true, "-178": true, "-176.9": true,
			"176.9": false, "-178.5": false, "-176.899999": false, "0": false, "181": false,
		} {
			s := stateOf(t, at(longitude, "-17.5"))
			if m.Match([]byte("a"), s) != want {
				t.Errorf("%s in %s: want %v", longitude, wkt, want)
			} else if want {
				requireSelected(t, m, "a", s)
			}
		}
	}
}

func TestPolygonWithLongEdges(t *testing.T) {
	for wkt, refusal := range map[string]string{
		"POLYGON((177 50,-177 50,-177 60,177 60,177 50))":                               "write -177 as 183",
		"POLYGON((350 50,10 50,10 60,350 60,350 50))":                                   "write 10 as 370",
		"POLYGON((177 50,180 50,-180 50,-177 50,-177 60,-180 60,180 60,177 60,177 50))": "either way",
		"POLYGON((-100 50,100 50,100 60,-100 60,-100 50))":                              "add corners",
		"POLYGON((50 -100,60 -100,60 -90,50 -90,50 -100))":                              "longitude first",
		"POLYGON((-100 50,0 50,100 50,100 60,0 60,-100 60,-100 50))":                    "",
		"POLYGON((-180 50,180 50,180 50,180 60,-180 60,-180 50))":                       "",
		"POLYGON((0 50,360 50,360 60,0 60,0 50))":                                       "",
		"POLYGON((-180 90,-90 50,0 50,180 90,-180 90))":                                 "",
		"MULTIPOLYGON(((170 50,180 50,180 60,170 50)),((330 50,360 50,330 70,330 50)))": "",
	} {
		m, err := Compile(Filter{WKT: wkt})
		if refusal == "" && (err != nil || !m.Match([]byte("a"), stateOf(t, at("-20", "55")))) {
			t.Errorf("%s lacks 20°W 55°N: %v", wkt, err)
		} else if refusal != "" && (!errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%s: %v; want %q", wkt, err, refusal)
		}
		// A query that is kept must go on being refreshed.
		if _, err := (Selection{Range: Cell, Filter: Filter{WKT: wkt}}).Selector(); err != nil {
			t.Error(err)
		}
	}
}

func TestBox_isWrapped(t *testing.T) {
	for edges, want := range map[[2]string]string{
		{"177", "183.1"}: "177 -176.9", {"-183", "-177"}: "177 -177", {"190", "200"}: "-170 -160", {"350", "10"}: "-10 10",
		{"0", "360"}: "-180 180", {"-200", "200"}: "-180 180", {"-1e99", "1e99"}: "-180 180", {"0", "359.9"}: "0 -0.1",
		{"530", "540"}: "170 -180", {"-540", "-530"}: "180 -170", {"170", "180"}: "170 180",
	} {
		b, err := parseBox(edges[0] + ",0," + edges[1] + ",1")
		if err != nil {
			t.Fatal(err)
		}
		if got := string(b.west.append(nil)) + " " + string(b.east.append(nil)); got != want {
			t.Errorf("%v becomes %s, want %s", edges, got, want)
		}
	}
}

func TestPolygon_strayRingIsRefused(t *testing.T) {
	const outline, hole, beside, apart = "(0 0,9 0,0 9,0 0)", "(1 1,2 1,1 2,1 1)", "(8 8,9 8,8 9,8 8)", "(20 0,21 0,20 1,20 0)"
	for rings, isSound := range map[[2]string]bool{{outline, hole}: true, {hole, outline}: false, {outline, beside}: false, {outline, apart}: false} {
		if _, err := Compile(Filter{WKT: "POLYGON(" + rings[0] + "," + rings[1] + ")"}); (err == nil) != isSound {
			t.Errorf("%v gives %v", rings, err)
		}
	}
}
