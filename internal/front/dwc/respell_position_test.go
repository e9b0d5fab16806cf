package dwc

import "testing"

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
