package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAnOutlineSelectsWhatItsPolygonsDo(t *testing.T) {
	var islands []string
	for i := range 2 * maxRectangles {
		islands = append(islands, fmt.Sprintf("((%d 0,%[1]d.5 0,%[1]d 1,%[1]d 0))", 150+i))
	}
	for _, shape := range []string{
		"POLYGON((0.0000001 -0.00001,3.1234567 2,1 7.7,0.0000001 -0.00001))",
		"POLYGON((177 -20,183.1 -20,183 -15,177 -20))",
		"POLYGON((-180 66,180 66,180 90,-180 90,-180 66))",
		"POLYGON((-100 -10,100 -10,100 95,-100 10,-100 -10))",
		"MULTIPOLYGON(" + strings.Join(islands[:3], ",") + ")",
		"MULTIPOLYGON(" + strings.Join(islands, ",") + ")",
	} {
		long := Filter{WKT: shape + strings.Repeat(" ", shortShape)}
		want, err := compileScope(long)
		if err != nil {
			t.Fatal(err)
		}
		outline := long.Outlined()
		if got, err := Compile(outline); err != nil || len(outline.WKT) > shortShape || !slices.Equal(got.scope.region, want.scope.region) {
			t.Errorf("%s has the outline %s, %v", shape, outline.WKT, err)
		}
	}
}
