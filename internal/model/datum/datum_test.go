package datum

import (
	"math"
	"testing"
)

func TestIsOther(t *testing.T) {
	for name, want := range map[string]bool{
		"": false, "WGS 1984": false, "epsg:4326": false, "4326.0": false, "EPSG:4326 (WGS84)": false, "GCS_WGS_1984": false,
		"http://www.opengis.net/def/crs/EPSG/0/4326": false, "NAD83(2011)": false, "ITRF2014": false, "not recorded": false,
		"EPSG:4301": true, "ED50": true, "NAD27": true, "WGS72": true, "EPSG:43260": true, "EPSG:32631": true, "local": true,
		"WGS 84 / UTM zone 31N": true,
	} {
		if IsOther(name) != want {
			t.Errorf("%q: want %v", name, want)
		}
	}
}

// The expected positions are those of GDAL 3.6's gdaltransform.
func TestToWGS84(t *testing.T) {
	for name, c := range map[string][4]float64{
		"Tokyo": {139.5, 35.25, 139.496806, 35.253280}, "ED50": {3, 55, 2.998573, 54.999286},
		"EPSG:4267": {-70, 42, -69.999430, 41.999970}, "NZGD49": {174, -41, 174.000186, -40.998259},
		"WGS84": {3, 55, 3, 55}, "Cape Canaveral": {-80, 28, -80, 28},
	} {
		if lon, lat := ToWGS84(name, c[0], c[1]); math.Hypot(lon-c[2], lat-c[3]) > 1e-4 {
			t.Errorf("%s gives %v, %v", name, lon, lat)
		}
	}
}

func TestLongNames(t *testing.T) {
	for _, name := range []string{"D_WGS_1984", "World Geodetic System of 1984", "North American Datum of 1983",
		"Geocentric Datum of Australia 1994", "European Terrestrial Reference System 1989"} {
		if IsOther(name) {
			t.Errorf("%s is taken for another datum", name)
		}
	}
	want, _ := ToWGS84("NAD27", -70, 42)
	if lon, _ := ToWGS84("North American Datum of 1927", -70, 42); lon != want {
		t.Errorf("its long name shifts NAD27 to %v, and not to %v", lon, want)
	}
}
