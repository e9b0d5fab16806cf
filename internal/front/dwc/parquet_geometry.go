package dwc

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"
	"github.com/paulmach/orb/encoding/wkt"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/spelling"
)

// A geometry is the column that places a Parquet file's rows.
type geometry struct {
	column   int    // or -1
	crs      string // its name or code, or "" for WGS 84
	native   bool   // it has GeoParquet's or GeoArrow's coordinates, or WKT, and not WKB
	literal  bool   // the literal reading takes it for a geometry too, and not for a plain column
	declared bool   // in GeoParquet's metadata, and not by Parquet's own type
}

func findGeometry(geo string, top []*parquet.Column, elements map[*parquet.Column]rawtable.Element) geometry {
	if geo == "" {
		return typedGeometry(top, elements)
	}
	name := gjson.Get(geo, "primary_column").Str
	about := gjson.Get(geo, "columns").Map()[name]
	crs, encoding := about.Get("crs"), about.Get("encoding").Str
	g := geometry{column: slices.IndexFunc(top, func(c *parquet.Column) bool { return c.Name() == name }), declared: true}
	g.native = slices.Contains([]string{"point", "multipoint", "geoarrow.point", "geoarrow.multipoint", "WKT"}, encoding)
	if g.column < 0 || !g.native && (encoding != "WKB" || !top[g.column].Leaf()) {
		return geometry{column: -1}
	}
	code := crs.Get("id.code").String()
	if g.literal = !g.native && (!crs.Exists() || code == "CRS84" || code == "4326"); crs.Exists() {
		g.crs = crsName(crs)
	}
	return g
}

// typedGeometry finds a column of Parquet's own types for WKB, and prefers one in WGS 84.
func typedGeometry(top []*parquet.Column, elements map[*parquet.Column]rawtable.Element) geometry {
	found := geometry{column: -1}
	for i, c := range top {
		g := geometry{column: i}
		switch t := elements[c].LogicalType.Value.(type) {
		case *format.GeometryType:
			g.crs = t.CRS
		case *format.GeographyType:
			g.crs = t.CRS
		default:
			continue
		}
		if g.literal = g.crs == "" || g.crs == "OGC:CRS84" || g.crs == "EPSG:4326"; strings.HasPrefix(g.crs, "{") {
			g.crs = crsName(gjson.Parse(g.crs))
		}
		if c.Leaf() && !c.Repeated() && (found.column < 0 || g.literal && !found.literal) {
			found = g
		}
	}
	return found
}

// exportedGeometry finds an export's points once a program such as pandas has dropped the metadata that declared them.
func exportedGeometry(top []*parquet.Column, elements map[*parquet.Column]rawtable.Element) geometry {
	at := slices.IndexFunc(top, func(c *parquet.Column) bool {
		return strings.TrimRight(c.Name(), "_") == "geometry" && c.Leaf() && !c.Repeated() &&
			c.Type().Kind() == parquet.ByteArray && c.Type().LogicalType() == nil && elements[c].LogicalType.Value == nil
	})
	return geometry{column: at, literal: at >= 0, declared: true}
}

// check refuses a geometry in another system than WGS 84, unless the rows have positions of their own.
func (g geometry) check(file string, cols []column) error {
	if g.column < 0 || !datum.IsOther(g.crs) || cols[g.column].name == "" || hasColumn(cols, "decimalLatitude", "decimalLongitude") {
		return nil
	}
	return op.BadInput("%s: %w, or leave the geometry out with --map %q", file, errOtherCRS(g.crs), cols[g.column].heading+"=")
}

// place fills in what a row's geometry says. shape is its WKB, if it has that.
func (g geometry) place(r *row, column string, shape []byte) {
	placed := r.fields.Has("decimalLongitude") || r.fields.Has("decimalLatitude")
	if r.placed = placed; g.literal || !datum.IsOther(g.crs) {
		r.point = g.pointOf(r.fields.Get(column), shape)
	}
	switch {
	case g.literal:
		r.fields = addGeometry(r.fields, shape)
		if _, _, deep := pointWithDepth(shape); !placed && r.fields.Has("decimalLongitude") && (deep || !g.declared) {
			r.idCells = append(r.idCells, object.Field{Name: "decimalLongitude", Value: `""`}, object.Field{Name: "decimalLatitude", Value: `""`})
		}
		if !placed && !r.fields.Has("decimalLongitude") {
			r.amended = onlyPoint(r.fields.Get("footprintWKT"))
		}
	case datum.IsOther(g.crs):
	case g.native:
		point := r.fields.Get(column)
		if !placed {
			r.amended = onlyPoint(point)
		}
		if strings.HasPrefix(point, "{") && len(object.Parse(nil, point)) <= 2 { // any other stays as well
			r.amended = append(r.amended, object.Field{Name: column, Value: ""})
		}
	default:
		r.amended = append(addGeometry(slices.Clone(r.fields), shape)[len(r.fields):], object.Field{Name: column, Value: ""})
	}
}

// pointOf returns the coordinates of a geometry that is one point. It is native JSON, or else WKB.
func (g geometry) pointOf(native string, shape []byte) object.Object {
	if g.native {
		return onlyPoint(native)
	}
	fields := addGeometry(nil, shape)
	if fields.Has("decimalLongitude") {
		return fields[:2]
	}
	return onlyPoint(fields.Get("footprintWKT"))
}

var pointText = object.LazyRegexp(`^"(?:MULTI)?POINT(?: ?Z?M?) ?\(\(?(\S+) ([^\s,)]+)[^,]*"$`)

// onlyPoint returns the position of a geometry that is one point, or a list of one. It is JSON: WKT, an x and a y,
// or a list of coordinates.
func onlyPoint(geometry string) object.Object {
	var lon, lat string
	if m := pointText().FindStringSubmatch(geometry); m != nil {
		lon, lat = m[1], m[2]
	} else if g := gjson.Parse(geometry); g.IsObject() {
		lon, lat = g.Get("x").Raw, g.Get("y").Raw
	} else if first := g.Get("0"); first.Type != gjson.JSON {
		lon, lat = first.Raw, g.Get("1").Raw
	} else if !g.Get("1").Exists() && first.Get("0").Type != gjson.JSON {
		return onlyPoint(first.Raw)
	}
	if lon, lat = spelling.Decimal(lon, false), spelling.Decimal(lat, false); lon == "" || lat == "" {
		return nil
	}
	return object.Object{{Name: "decimalLongitude", Value: lon}, {Name: "decimalLatitude", Value: lat}}
}

const maxCollections = 1000

// addGeometry fills in the position or the footprint, if the record has none.
func addGeometry(o object.Object, data []byte) object.Object {
	// The library recurses into each collection, and makes room for members that it may not have.
	shape, err := orb.Geometry(nil), wkb.ErrNotWKB
	if bytes.Count(data, []byte("\x01\x07\x00\x00"))+bytes.Count(data, []byte("\x00\x00\x00\x07")) <= maxCollections {
		shape, err = wkb.Unmarshal(data)
	}
	if lon, lat, ok := pointWithDepth(data); ok && err != nil && !o.Has("decimalLongitude") && !o.Has("decimalLatitude") {
		o = o.Set("decimalLongitude", lon).Set("decimalLatitude", lat) // and the footprint keeps the rest
	}
	point, isPoint := shape.(orb.Point)
	switch {
	case len(data) == 0:
	case err != nil && !o.Has("footprintWKB"):
		return o.Set("footprintWKB", object.Quoted(base64.StdEncoding.EncodeToString(data)))
	case isPoint && !o.Has("decimalLongitude") && !o.Has("decimalLatitude"):
		if lon, lat := object.Float(point.Lon(), 64), object.Float(point.Lat(), 64); lon != "null" && lat != "null" {
			return o.Set("decimalLongitude", lon).Set("decimalLatitude", lat)
		}
	case err == nil && !isPoint && !o.Has("footprintWKT"):
		return o.Set("footprintWKT", object.Quoted(wkt.MarshalString(shape)))
	}
	return o
}

// pointWithDepth reads a WKB point that has a Z or an M as well, which the library doesn't.
func pointWithDepth(data []byte) (lon, lat string, ok bool) {
	if len(data) < 29 || data[0] > 1 {
		return "", "", false
	}
	order := []binary.ByteOrder{binary.BigEndian, binary.LittleEndian}[data[0]]
	coordinate := func(at int) string { return object.Float(math.Float64frombits(order.Uint64(data[at:])), 64) }
	lon, lat = coordinate(5), coordinate(13)
	return lon, lat, slices.Contains([]uint32{1001, 2001, 3001}, order.Uint32(data[1:])) && lon != "null" && lat != "null"
}
