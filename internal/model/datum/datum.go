// Package datum knows which geodetic datums agree with WGS 84, and shifts positions from the common others.
//
// Records keep the coordinates that they were given, and the index compares those as plain numbers. So whatever
// promises WGS 84, such as a GeoJSON geometry, asks here first.
package datum

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// Field is the term that names a record's datum.
const Field = "geodeticDatum"

// likeWGS84 are the starts of names, and the EPSG codes, of the datums that lie within about two metres of WGS 84.
var likeWGS84 = strings.Fields(`wgs84 wgs1984 worldgeodeticsystem1984 worldgeodeticsystem84 crs84 gps googleearth googlemaps
	itrf grs80 nad83 nad1983 northamerican1983 northamericandatum1983 etrs89 etrs1989 etrf euref89
	europeanterrestrialreferencesystem1989 geocentricdatumaustralia newzealandgeodeticdatum2000
	gda94 gda1994 gda2020 nzgd2000 sirgas jgd2000 jgd2011 sweref99 rgf93 hartebeesthoek94 cgcs2000 isn93 isn2004 gr96
	4326 4979 4019 4148 4152 4167 4170 4171 4173 4258 4269 4283 4490 4612 4617 4619 4659 4674 4737 4747 4759 4764 4937
	5324 6318 6668 7844`)

// unstated are the ways to say that nobody knows. Such a position is taken as it is, like one that names no datum.
var unstated = strings.Fields(`unknown notrecorded notspecified unspecified notprovided notavailable na none null nodata`)

// A Shift takes a datum's ellipsoid to that of WGS 84.
type Shift struct {
	names            string  // as in likeWGS84
	axis, flattening float64 // the semi-major axis in metres, and the inverse of the flattening
	x, y, z          float64 // of the ellipsoid's centre, in metres
}

// MaxShift, in degrees of a great circle, is more than any of the shifts moves a point. It is about 1,100 m.
const MaxShift = 0.01

// shifts are from the EPSG data set, by the code of the transformation. They are good to some tens of metres.
var shifts = []Shift{
	{"4301 tokyo", 6377397.155, 299.1528128, -146.414, 507.337, 680.507},                                // 15484
	{"4230 ed50 ed1950 european1950 europeandatum1950", 6378388, 297, -87, -98, -121},                   // 1133
	{"4267 nad27 nad1927 northamerican1927 northamericandatum1927", 6378206.4, 294.97870, -8, 160, 176}, // 1173
	{"4277 osgb36 osgb1936", 6377563.396, 299.3249646, 375, -111, 431},                                  // 1195
	{"4202 agd66", 6378160, 298.25, -133, -48, 148},                                                     // 1108
	{"4203 agd84", 6378160, 298.25, -134, -48, 149},                                                     // 1109
	{"4272 nzgd49 nzgd1949", 6378388, 297, 84, -22, 209},                                                // 1151
	{"4284 pulkovo1942", 6378245, 298.3, 15, -130, -84},                                                 // 1291
	{"4618 sad69", 6378160, 298.25, -57, 1, -41},                                                        // 1864
	{"4248 psad56", 6378388, 297, -288, 175, -376},                                                      // 1201
	{"4275 ntf", 6378249.2, 293.46602, -168, -60, 320},                                                  // 1193
	{"4222 cape", 6378249.145, 293.4663077, -136, -108, -292},                                           // 1128
	{"4135 oldhawaiian", 6378206.4, 294.97870, 61, -285, -181},                                          // 15824
	{"4322 wgs72 wgs1972", 6378135, 298.26, 0, 0, 4.5},                                                  // 1237, less its rotation
}

// key returns a datum's name without case, punctuation, "of", or the authority before it.
func key(name string) string {
	name = strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(name), "d_"), " of ", " ") // "D_" is Esri's
	if strings.HasPrefix(name, "http") || strings.HasPrefix(name, "urn:") {
		name = name[strings.LastIndexAny(strings.TrimRight(name, "/"), "/:#")+1:]
	}
	name = strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return -1
	}, strings.TrimSuffix(name, ".0"))
	for _, authority := range []string{"epsg", "espg", "ogc", "gcs"} {
		name = strings.TrimPrefix(name, authority)
	}
	return name
}

// isOneOf reports whether a key starts with one of the names. A code must not go on in digits, and the name of a datum
// that is no more than a word must be all of the key: "Cape Canaveral" is not "Cape".
func isOneOf(key string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		rest, ok := strings.CutPrefix(key, name)
		isCode, isWord := name[0] <= '9', len(name) <= 4 && name != "itrf" && name != "etrf" && name[len(name)-1] > '9'
		return ok && (rest == "" || !isWord && !(isCode && rest[0] <= '9'))
	})
}

// IsOther reports whether a name is that of a datum which is not known to agree with WGS 84.
func IsOther(name string) bool {
	if name == "" || name == "WGS84" || name == "EPSG:4326" {
		return false
	}
	k := key(name)
	projected := strings.Contains(k, "utm") || strings.Contains(k, "mercator") // whose names start with their datum's
	return k != "" && !slices.Contains(unstated, k) && (projected || !isOneOf(k, likeWGS84))
}

// ToWGS84 returns a position on a named datum in WGS 84. One on a datum that it can't shift stays as it is.
func ToWGS84(name string, lon, lat float64) (_, _ float64) {
	if s := shiftFrom(name); s != nil {
		return s.Apply(lon, lat)
	}
	return lon, lat
}

// shiftFrom returns nil for a datum that needs no shift, or whose shift is not known.
func shiftFrom(name string) *Shift {
	if !IsOther(name) {
		return nil
	}
	k := key(name)
	for i := range shifts {
		if isOneOf(k, strings.Fields(shifts[i].names)) {
			return &shifts[i]
		}
	}
	return nil
}

// Apply returns a position in WGS 84, to a millionth of a degree.
func (s *Shift) Apply(lon, lat float64) (_, _ float64) {
	lon, lat = s.move(lon*math.Pi/180, lat*math.Pi/180)
	return degrees(lon), degrees(lat)
}

// FromWGS84 is the inverse of ToWGS84.
func FromWGS84(name string, lon, lat float64) (_, _ float64) {
	x, y := lon, lat
	for range 3 { // a shift hardly changes over its own length
		gotLon, gotLat := ToWGS84(name, x, y)
		if gotLon == lon && gotLat == lat {
			break
		}
		x, y = math.Round(math.Remainder(x+lon-gotLon, 360)*1e6)/1e6, math.Round((y+lat-gotLat)*1e6)/1e6
	}
	return x, y
}

func degrees(radians float64) float64 { return math.Round(radians*180/math.Pi*1e6) / 1e6 }

// move moves a point on the ellipsoid, in radians, by way of coordinates from the Earth's centre.
func (s *Shift) move(lon, lat float64) (_, _ float64) {
	eccentricity := func(flattening float64) float64 { return (2 - 1/flattening) / flattening } // squared
	e := eccentricity(s.flattening)
	radius := s.axis / math.Sqrt(1-e*math.Sin(lat)*math.Sin(lat))
	x := radius*math.Cos(lat)*math.Cos(lon) + s.x
	y := radius*math.Cos(lat)*math.Sin(lon) + s.y
	z := radius*(1-e)*math.Sin(lat) + s.z
	// This takes the point to lie on the ellipsoid of WGS 84. It is within 200 m of that, which costs under a metre.
	return math.Atan2(y, x), math.Atan2(z, math.Hypot(x, y)*(1-eccentricity(298.257223563)))
}
