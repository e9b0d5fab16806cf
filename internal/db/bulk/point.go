package bulk

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/paulmach/orb/encoding/wkt"

	"tidewater/internal/base/op"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
	"tidewater/internal/model/spelling"
)

// geometryColumn names a file's points in refusals and options.
const geometryColumn = "geometry"

var axes = [2]string{record.LongitudeField, record.LatitudeField}

const (
	// gisRounding is how far a point moves, in degrees, when it is saved with the seven decimals that GDAL gives GeoJSON.
	gisRounding = 0.51e-7
	// samePlace is how far a point may lie from the coordinates that are typed for it: about a metre.
	samePlace = 1e-5
)

// position returns where a record with some changes is in WGS 84, and on its own datum.
func position(state record.State, changes map[string]string) (wgs84, own [2]float64, ok bool) {
	for i, field := range axes {
		var err error
		own[i], err = strconv.ParseFloat(spelling.Decimal(resave.Plain(cmp.Or(changes[field], valueIn(state, field))), false), 64)
		if err != nil {
			return wgs84, own, false
		}
	}
	wgs84[0], wgs84[1] = datum.ToWGS84(datumOf(state, changes), own[0], own[1])
	return wgs84, own, true
}

func datumOf(state record.State, changes map[string]string) string {
	return resave.Plain(cmp.Or(changes[datum.Field], valueIn(state, datum.Field)))
}

func (e *entry) isAt(place [2]float64, within float64) bool {
	return math.Abs(e.Point[0]-place[0]) <= within && math.Abs(e.Point[1]-place[1]) <= within
}

func degrees(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

// xy are the headings that GDAL gives a point's coordinates.
var xy = []string{"X", "Y"}

// takePointFrom makes some cells the row's point, if they are the WKT or the two coordinates of one in degrees.
func (r *row) takePointFrom(columns []string) {
	var rest []byte
	texts := make([]string, len(columns))
	for it := record.Iterate(r.fields); it.Next(); {
		if at := slices.Index(columns, it.Name.String()); at >= 0 {
			texts[at] = string(it.Value.Bytes)
		} else {
			rest = record.AppendField(rest, it.Name, it.Value)
		}
	}
	if len(texts) == len(xy) {
		texts[0] = "POINT(" + spelling.Decimal(texts[0], true) + " " + spelling.Decimal(texts[1], true) + ")"
	}
	if p, err := wkt.UnmarshalPoint(texts[0]); err == nil && math.Abs(p.Lon()) <= 180 && math.Abs(p.Lat()) <= 90 {
		r.Point, r.fields = p[:], rest
	}
}

// isPlacedBy reports whether some cells have the very point that was exported.
func (e entry) isPlacedBy(columns []string) bool {
	e.Point = nil
	if e.takePointFrom(columns); e.Point == nil {
		return false
	}
	cells, was := e.pointCells()
	return cells[0].Value == was[0] && cells[1].Value == was[1]
}

// pointCells returns the two coordinates of an entry's point, and those that were exported.
func (e *entry) pointCells() (cells [2]resave.Cell, was [2]string) {
	exported, own, placed := position(e.was, nil)
	for i, x := range e.Point {
		if cells[i].Value = degrees(x); placed {
			was[i] = degrees(exported[i])
		}
		if placed && (math.Abs(x-exported[i]) <= gisRounding || e.isAt(own, gisRounding)) { // or it was made of the coordinates
			cells[i].Value = was[i]
		}
	}
	return cells, was
}

func (s *sheet) observePoint(e *entry) (differs bool) {
	if e.Point == nil {
		return false
	}
	cells, was := e.pointCells()
	for i, c := range cells {
		differs = s.table.Observe(geometryColumn, c, was[i]) || differs
	}
	if !differs {
		s.points.stayed++
	} else if was[0] != "" {
		s.points.moved++
	}
	return differs
}

// hasMovedPoint reports whether somebody has moved an entry's point.
func (s *sheet) hasMovedPoint(e *entry) bool {
	cells, was := e.pointCells()
	var loss resave.Verdict
	for i, c := range cells {
		v, _ := s.table.Decide(geometryColumn, c, was[i], "") // a number can always be read
		if v.Value != "" {
			return true
		} else if v.Damaged {
			loss = v
		} else if v.Loss != "" && !loss.Doubt {
			loss = v
		}
	}
	s.noteLoss(e, geometryColumn, loss)
	return false
}

// decidePoint adds to a row's changes the coordinates of a point that was moved, and returns the fields left untouched.
func (s *sheet) decidePoint(e *entry, changes map[string]string, untouched []string) ([]string, error) {
	if e.Point == nil {
		return untouched, nil
	}
	if s.hasMovedPoint(e) {
		typed, _, ok := position(e.was, changes)
		onlyPoint := changes[axes[0]] == "" && changes[axes[1]] == ""
		switch doubt := s.doubtOfPoints(untouched); {
		case onlyPoint && doubt != "" && !s.table.IsMeant(geometryColumn):
			s.noteLoss(e, geometryColumn, resave.Verdict{
				Loss: doubt, Doubt: !slices.Contains(s.table.Untouched, geometryColumn),
				Cell: degrees(e.Point[1]) + ", " + degrees(e.Point[0]), Was: degrees(typed[1]) + ", " + degrees(typed[0]),
			})
		case onlyPoint:
			e.followPoint(changes)
		case !ok || !e.isAt(typed, samePlace):
			return nil, op.BadInput("record %q has its point moved to %v, %v and its coordinates changed to another place, so nothing "+
				"was changed; make them agree, or put one of them back", e.id, e.Point[1], e.Point[0])
		}
	}
	untouched = slices.DeleteFunc(untouched, func(field string) bool { return slices.Contains(axes[:], field) })
	for _, field := range axes {
		if changes[field] == "" {
			untouched = append(untouched, field)
		}
	}
	return untouched, nil
}

// doubtOfPoints says why a row's point may not have been moved on purpose, or returns "".
func (s *sheet) doubtOfPoints(untouched []string) string {
	switch {
	case s.roots == nil && slices.Contains(untouched, axes[0]):
		return "the point is not at the row's coordinates, and may never have been"
	case s.geometry != nil && s.points.stayed == 0 && s.points.moved > 1:
		return "every point has moved, as if they were saved on another datum"
	}
	return ""
}

// followPoint changes the coordinates to those of the point, on the record's own datum.
func (e *entry) followPoint(changes map[string]string) {
	var to [2]float64
	to[0], to[1] = datum.FromWGS84(datumOf(e.was, changes), e.Point[0], e.Point[1])
	_, from, placed := position(e.was, nil)
	for i, field := range axes {
		if !placed || math.Abs(to[i]-from[i]) > gisRounding {
			changes[field] = degrees(to[i])
		}
	}
}
