package dwc

import (
	"errors"
	"strings"
	"testing"

	"tidewater"
)

// An outcome is a reading or an export, and what it must give: a text, or "refused: " and a part of the refusal.
type outcome struct {
	got  func(*testing.T) (string, error)
	want string
}

func wantOutcomes(t *testing.T, cases map[string]outcome) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, err := c.got(t)
			why, refused := strings.CutPrefix(c.want, "refused: ")
			if refused && !(errors.Is(err, tidewater.ErrBadInput) && strings.Contains(err.Error(), why)) || !refused && (err != nil || got != c.want) {
				t.Errorf("got %s, %v; want %s", got, err, c.want)
			}
		})
	}
}

func TestInherit(t *testing.T) {
	const (
		position = "decimalLatitude,decimalLongitude"
		events   = "eventID,parentEventID,eventDate,eventTime," + position + ",geodeticDatum,coordinateUncertaintyInMeters," +
			"minimumDepthInMeters,maximumDepthInMeters\nstation,,2021-03-04,10:30Z,35.0,139.5,Tokyo,1500,0,50\n" +
			"haul,station,2021-03-04,,35,139.5,,,,\ntimed,station,,11:00Z,,,,,,\n"
		details = "0.[eventTime,geodeticDatum,coordinateUncertaintyInMeters,maximumDepthInMeters]"
	)
	row := func(columns, cells string) func(*testing.T) (string, error) {
		return givenCSV("occurrenceID,eventID,"+columns+"\na,"+cells+"\n").with(events, "").gives(details)
	}
	wantOutcomes(t, map[string]outcome{
		"repeated":            {row("eventDate,"+position, "station,2021-03-04,35.00,139.5"), `["10:30Z","Tokyo",1500,50]`},
		"repeated_twice":      {row("eventDate,"+position, "haul,2021-03-04,35,139.5"), `["10:30Z","Tokyo",1500,50]`},
		"time_alone":          {row("eventDate", "timed,2021-03-04"), `["11:00Z","Tokyo",1500,50]`},
		"other_day":           {row("eventDate", "haul,2021-03-05"), `["Tokyo",1500,50]`},
		"own_time":            {row("eventDate", "timed,2021-03-04T12:00Z"), `["Tokyo",1500,50]`},
		"other_place":         {row(position, "haul,35,139.6"), `["10:30Z",50]`},
		"same_on_other_datum": {row(position+",geodeticDatum", "station,35,139.5,WGS84"), `["10:30Z","WGS84",50]`},
		"datum_without_place": {row("geodeticDatum", "station,WGS84"), `["10:30Z","Tokyo",1500,50]`},
		"datum_of_a_cruise": {givenCSV("occurrenceID,eventID,"+position+"\na,c,55,3\n").
			with("eventID,geodeticDatum,footprintWKT\nc,ED50,POINT(2 54)\n", "").gives("0.[geodeticDatum,footprintWKT]"), `["ED50"]`},
		"datum_further_up":      {row("geodeticDatum", "haul,WGS84"), `["10:30Z","Tokyo",1500,50]`},
		"too_certain":           {row("coordinateUncertaintyInMeters", "station,10"), `["10:30Z","Tokyo",1500,50]`},
		"less_certain":          {row("coordinateUncertaintyInMeters", "station,4000"), `["10:30Z","Tokyo",4000,50]`},
		"part_of_the_depth":     {row("minimumDepthInMeters", "haul,0"), `["10:30Z","Tokyo",1500,50]`},
		"part_of_another_depth": {row("minimumDepthInMeters", "haul,5"), `["10:30Z","Tokyo",1500]`},
	})
}
