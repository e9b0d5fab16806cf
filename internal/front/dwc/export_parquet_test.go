package dwc

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestGeoParquetRefusesTooManyColumns(t *testing.T) {
	var fields strings.Builder
	for i := range 1 << 16 {
		fmt.Fprintf(&fields, `,"f%d":1`, i)
	}
	a, err := export.Ask(t.Context(), newPeer(t, `{"occurrenceID":"a"`+fields.String()+"}"), tidewater.Query{}, export.GeoParquet)
	must(t, err)
	defer a.Close()
	wantRefusal(t, a.Write(io.Discard, export.Layout{}), "--fields")
}
