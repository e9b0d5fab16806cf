package dwc

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater"
)

func TestGeoParquetRefusesTooManyColumns(t *testing.T) {
	var fields strings.Builder
	for i := range 1 << 16 {
		fmt.Fprintf(&fields, `,"f%d":1`, i)
	}
	a, err := Ask(t.Context(), newPeer(t, `{"occurrenceID":"a"`+fields.String()+"}"), tidewater.Query{}, GeoParquet)
	must(t, err)
	defer a.Close()
	wantRefusal(t, a.Write(io.Discard, Layout{}), "--fields")
}
