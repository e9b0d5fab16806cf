package export

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// DatumRemark says what becomes of positions on other datums.
const DatumRemark = "Their coordinates are stored as they were given. " +
	"For searches by area, GeoJSON and GeoParquet they are shifted to WGS 84 where the datum is a common one."

// TablesRemark is for an archive whose credits lack outlines.
const TablesRemark = "The records are whole, but the outlines of some of their files were out of reach, so events and " +
	"extensions may not be as they came. Export again with a station in reach."

func (a *Answer) citation(mixed ...string) string {
	c := terms.Citation{Root: a.Root, Filter: a.query.Filter, Records: a.Records, Partial: a.Next != "" || a.query.After != "" || a.query.Aboard, Mixed: mixed}
	if c.Unjudged = a.Unjudged; a.Credits != nil && a.Credits.LacksOutlines {
		c.Tables = TablesRemark
	}
	if a.OtherDatums > 0 {
		c.Datums = fmt.Sprintf("The geodeticDatum of %d of the records is not WGS 84. %s", a.OtherDatums, DatumRemark)
	}
	if len(a.Credits.Lines()) > 0 && a.format != Archive { // which has better places for them
		c.Credits = a.Credits
	}
	text, _ := json.Marshal(c) // plain data can't fail
	return string(text)
}

func (a *Answer) writeGeoJSON(w *bufio.Writer, withRoot bool) error {
	end := "}"
	if withRoot {
		end = "," + object.Quoted(terms.RootColumn) + ":" + object.Quoted(a.Root) + end
	}
	fmt.Fprintf(w, `{"type":"FeatureCollection","root":%s,"tidewater":%s,"features":`, object.Quoted(a.Root), a.citation())
	if err := a.writeFeatures(w, func(dst []byte, o object.Object, record string) []byte {
		dst = appendFeature(dst, o, record)
		return append(append(dst[:len(dst)-len("}}")], end...), '}')
	}); err != nil {
		return err
	}
	_, err := w.WriteString("}\n")
	return err
}

// WriteFeatures writes the records as a JSON array of GeoJSON features, for a client that knows a layer's columns.
func (a *Answer) WriteFeatures(w io.Writer, l Layer) error { return a.writeFeatures(w, l.writer()) }

type featureWriter func(dst []byte, o object.Object, record string) []byte

func (a *Answer) writeFeatures(w io.Writer, feature featureWriter) error {
	_, err := io.WriteString(w, "[")
	if err == nil {
		err = mapBlocks(a, func(lines string, first bool) []byte { return features(lines, first, feature) }, writingTo(w))
	}
	if err == nil {
		_, err = io.WriteString(w, "\n]")
	}
	return err
}

func features(lines string, first bool, feature featureWriter) []byte {
	text := make([]byte, 0, len(lines)*3/2)
	for record, o := range recordsOf(lines) {
		text = feature(append(text, ",\n"...), o, record)
	}
	if first {
		return text[len(","):]
	}
	return text
}

// Feature returns a record as a GeoJSON feature. Its geometry is null if the
// record has no usable place.
func Feature(record string) json.RawMessage {
	return appendFeature(nil, object.Parse(nil, record), record)
}

func appendFeature(dst []byte, o object.Object, record string) []byte {
	dst = append(append(dst, `{"type":"Feature","id":`...), o.Get(terms.IDField)...)
	return endFeature(dst, o, record)
}

// endFeature adds the geometry and the properties.
func endFeature(dst []byte, o object.Object, record string) []byte {
	if lon, lat, ok := o.WGS84(); ok {
		dst = append(append(dst, `,"geometry":{"type":"Point","coordinates":[`...), object.Float(lon, 64)...)
		dst = append(append(append(dst, ','), object.Float(lat, 64)...), "]}"...)
	} else {
		dst = append(dst, `,"geometry":null`...)
	}
	return append(append(append(dst, `,"properties":`...), record...), '}')
}

// Position returns a record's coordinates, if it has usable ones.
func Position(record string) (lon, lat float64, ok bool) {
	var few [8]object.Field
	return object.Parse(few[:], record).Position()
}
