package dwc

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"

	"tidewater/internal/front/export"
)

func TestUpdateFromParquetThatHasLostItsMetadata(t *testing.T) {
	type saved struct {
		ID        string  `parquet:"occurrenceID"`
		Longitude float64 `parquet:"decimalLongitude"`
		Latitude  float64 `parquet:"decimalLatitude"`
		Root      string  `parquet:"_root"`
		Geometry  []byte  `parquet:"geometry"`
	}
	const place = `","decimalLongitude":5.25,"decimalLatitude":60.5}`
	d := newDesk(t, `{"occurrenceID":"a`+place, `{"occurrenceID":"b`+place)
	_, root := d.export(export.CSV)
	var file bytes.Buffer
	must(t, parquet.Write(&file, []saved{
		{"a", 5.25, 60.5, root, wkb.MustMarshal(orb.Point{5.25, 60.5})},
		{"b", 5.25, 60.5, root, wkb.MustMarshal(orb.Point{6.75, 60.5})},
	}))
	d.update("a.parquet", file.String())
	d.want("geometry", "|")
	d.want("decimalLongitude", "5.25|6.75")
}

func TestUpdateFromParquetWithAGeometryOfItsOwn(t *testing.T) {
	type inMetres struct {
		ID       string `parquet:"occurrenceID"`
		Geometry []byte `parquet:"geometry"`
	}
	d := newDesk(t, `{"occurrenceID":"a","decimalLongitude":5.25,"decimalLatitude":60.5}`)
	var file bytes.Buffer
	must(t, parquet.Write(&file, []inMetres{{"a", wkb.MustMarshal(orb.Point{500_000, 6_100_000})}}))
	d.update("a.parquet", file.String())
	d.want("decimalLatitude", "60.5")
}
