package dwc

import (
	"strings"
	"testing"
)

func TestHemisphereColumns(t *testing.T) {
	for name, c := range map[string]fileCase{
		"unknown_hemisphere": {givenCSV("occurrenceID,decimalLatitude,N/S,decimalLongitude,E/W\na,33.5,Sur,72.25,Oeste\n").
			gives(firstPlace), "[-33.5,-72.25]", "[33.5,72.25]", true},
		"hemisphere_of_the_end": {givenCSV("occurrenceID,Start Lat,N/S,Start Lon,E/W,End Lat,N/S,End Lon,E/W\na,55.5,N,3.25,W,,,,\n",
			"Start Lat=decimalLatitude", "Start Lon=decimalLongitude").gives(firstPlace), "[55.5,-3.25]", "[55.5,3.25]", false},
		"prefixed": {givenCSV("occurrenceID,start_lat,start_lat_dir,start_lon,start_lon_dir\na,55.5,S,3.25,W\n",
			"start_lat=decimalLatitude", "start_lon=decimalLongitude").gives(firstPlace), "[-55.5,-3.25]", "[55.5,3.25]", false},
	} {
		t.Run(name, c.check)
	}
}

// In each heading, * marks the latitude and then the longitude.
func TestCompanions(t *testing.T) {
	const chile = "[-33.5,-71.5]"
	for _, c := range [][3]string{
		{"*lat,lat_dir,*lon,lon_dir", "33.5,Sur,71.5,Oeste", chile},
		{"*lat,hemisferio,*lon,hemisferio", "33 30,S.,71 30,W.", chile},
		{"*ShootLat,ShootNS,*ShootLon,ShootEW,HaulLat,HaulNS,HaulLon,HaulEW", "33.5,S,71.5,W,1,N,1,E", chile},
		{"*lat_start,*lon_start,lat_end,lon_end,NS_end,EW_end,NS_start,EW_start", "33.5,71.5,1,1,N,E,S,W", chile},
		{"*start_lat,*start_lon,start_lat_dir,start_lon_dir,end_lat_dir", "33.5,71.5,S,W,N", chile},
		{"*lat1,*lon1,lat2,lon2,NS1,EW1,NS2,EW2", "33.5,71.5,1,1,S,W,N,E", chile},
		{"N/S,Start Lat,E/W,Start Lon,N/S,*End Lat,E/W,*End Lon", "N,1,E,1,S,33.5,W,71.5", chile},
		{"*Start lat deg,Start lat min,N/S,*Start lon deg,Start lon min,E/W,End lat deg,End lat min,N/S,End lon deg,End lon min,E/W",
			"33,30,S,71,30,W,1,1,N,1,1,E", chile},
		{"*LatDegShot,LatMinShot,LatMinHaul,*LonDegShot,LonMinShot,LonMinHaul", "-33,30,1,-71,30,1", chile},
		{"*y,a,*x,b", "33.5,S,71.5,W", chile},
		{"*Latitud (Sur),*Longitud (Oeste)", "33.5,71.5", chile},
		{"*lat,*lon,hemisphere", "33.5,71.5,southern", "[-33.5,71.5]"},
		{"*lat,*lon,wind", "33.5,71.5,W", "[33.5,71.5]"},
		{"*lat,*lon,dir", "33.5,71.5,SW", "[33.5,71.5]"},
		{"*lat,N/S,*lon,wind", "33.5,N,71.5,W", "[33.5,71.5]"},
		{"*lat,*lon,lat_ref,lat_min", "33.5,71.5,GPS,30", "[33.5,71.5]"},
		{"*lat,lat_dir,*lon", "33 30,etelä,71.5", "which is not known"},
		{"*lat,N/S,*lon,E/W", "33.5,W,71.5,S", "which is not known"},
		{"*lat,*Lon (O)", "33.5,71.5", "write E or W"},
	} {
		o := Options{Map: map[string]string{}}
		for i, marked := range strings.Split(c[0], "*")[1:] {
			heading, _, _ := strings.Cut(marked, ",")
			o.Map[heading] = []string{"decimalLatitude", "decimalLongitude"}[i]
		}
		text := "occurrenceID," + strings.ReplaceAll(c[0], "*", "") + "\na," + c[1] + "\n"
		if c[2][0] != '[' {
			refused(t, "a.csv", text, o, c[2])
		} else if got, _ := converted(t, writeFile(t, "a.csv", text), o); columnOf(got, "[decimalLatitude,decimalLongitude]") != c[2] {
			t.Errorf("%s gives %s, want %s", c[0], got, c[2])
		}
	}
}
