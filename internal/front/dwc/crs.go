package dwc

import (
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/object"
	"tidewater/internal/model/datum"
)

const unstatedCRS = "an unstated system"

// crsName returns the code or the name of a coordinate system, which may be PROJJSON, a GeoJSON crs, or a string.
func crsName(crs gjson.Result) string {
	if crs.Type == gjson.Null {
		return unstatedCRS
	}
	if kind := crs.Get("type").Str; strings.HasSuffix(kind, "CRS") && kind != "GeographicCRS" && kind != "CompoundCRS" {
		return fmt.Sprintf("the %s %s", kind, crs.Get("name").Str) // whose name may start with that of its datum
	}
	if strings.Contains(crs.Get("properties.href").Str, "/epsg/4326/") { // a link, as GeoJSON of 2008 allows
		return "EPSG:4326"
	}
	for _, path := range []string{"components.0", "id.code", "properties.name", "properties.code", "name"} {
		if part := crs.Get(path); part.IsObject() {
			return crsName(part)
		} else if part.Exists() && crs.IsObject() {
			return part.String()
		}
	}
	return crs.String()
}

func errOtherCRS(name string) error {
	if name == unstatedCRS {
		return fmt.Errorf("its coordinates are in %s; if they are longitudes and latitudes in WGS 84, "+
			"say so, as with ogr2ogr -a_srs EPSG:4326", name)
	}
	return fmt.Errorf("its coordinates are in %s, and not longitudes and latitudes in WGS 84; "+
		"convert it, as with ogr2ogr -t_srs EPSG:4326", object.Clip(name, 80))
}

// checkCRS refuses the crs member of a GeoJSON object unless it agrees with WGS 84. Null is as good as none.
func checkCRS(crs gjson.Result) error {
	if crs.Type != gjson.Null && datum.IsOther(crsName(crs)) {
		return errOtherCRS(crsName(crs))
	}
	return nil
}
