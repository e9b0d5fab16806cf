package dwc

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

// columnOf returns one field of every record, as JSON with spaces between.
func columnOf(records []string, name string) string {
	var values []string
	for _, r := range records {
		values = append(values, cmp.Or(gjson.Get(r, name).Raw, "-"))
	}
	return strings.Join(values, " ")
}

// A reading is a table of some columns, and the values of the first or the refusal that it should give.
type reading struct {
	name, rows    string // rows are set off by "|"
	how           Spelling
	want, refusal string
}

// checkReadings reads each table as a file, gzipped, zipped and from a pipe, as each is read ahead in its own way.
func checkReadings(t *testing.T, cases []reading, fields ...string) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			rows := strings.Split(c.rows, "|")
			delimiter := ","
			if at := strings.IndexAny(rows[0], ";\t"); at >= 0 {
				delimiter = rows[0][at : at+1]
			}
			text := terms.IDField + delimiter + rows[0] + "\n"
			for i, r := range rows[1:] {
				text += fmt.Sprintf("r%d%s%s\n", i, delimiter, r)
			}
			for name, content := range map[string]string{
				"a.csv": text, "a.csv.gz": gzipped(t, text), "a.zip": zipped(t, map[string]string{"a.csv": text}), "-": text,
			} {
				path, o := name, Options{Spelling: c.how, Stdin: iotest.OneByteReader(strings.NewReader(content))}
				if name != "-" {
					path = writeFile(t, name, content)
				}
				var out strings.Builder
				_, err := Convert(t.Context(), path, o, &out)
				if c.refusal != "" {
					if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), c.refusal) {
						t.Fatalf("%s gives %s, %v; want a refusal with %q", name, &out, err, c.refusal)
					}
					continue
				}
				must(t, err)
				read := fields
				if read == nil {
					first, _, _ := strings.Cut(rows[0], delimiter)
					read = []string{first}
				}
				var got []string
				for _, f := range read {
					got = append(got, columnOf(strings.Split(strings.TrimSpace(out.String()), "\n"), f))
				}
				if got := strings.Join(got, " / "); got != c.want {
					t.Fatalf("%s gives %s, want %s", name, got, c.want)
				}
			}
		})
	}
}

func TestRespellNumbers(t *testing.T) {
	const depth, lat = "minimumDepthInMeters", "decimalLatitude"
	checkReadings(t, []reading{
		{name: "plain by themselves", rows: depth + "\tx|1.234,5\t|1 234,5\t|1\u00a0234\t|1'234\t|1.234.567\t|12 m\t|１２\t|0,250\t",
			want: "1234.5 1234.5 1234 1234 1234567 12 12 0.250"},
		{name: "English", rows: depth + `|"1,234.5"|"1,200"|"1,23,456"|1.200`, want: "1234.5 1200 123456 1.200"},
		{name: "settled by a later cell", rows: depth + ";x|1.200;|35,5;", want: "1200 35.5"},
		{name: "settled by a much later cell", rows: depth + "\tx|1.200\t" + strings.Repeat("|\t"+strings.Repeat("x", 100_000), 9) + "|35,5\t",
			want: "1200 - - - - - - - - - 35.5"},
		{name: "settled by the position", rows: "individualCount;" + lat + "|2.000;56,5", want: "2000"},
		{name: "valid among points", rows: depth + ";" + lat + "|1.200;56.5", want: "1.200"},
		{name: "valid among commas", rows: depth + "," + lat + "|1.200,56.5", want: "1.200"},
		{name: "alone among commas", rows: depth + "|1.200", refusal: "--decimal comma"},
		{name: "alone among tabs", rows: depth + "\tx|1.200\t|850\t", refusal: "--decimal comma"},
		{name: "a quantity alone", rows: "organismQuantity|1.200|850", refusal: "--decimal comma"},
		{name: "an own column with commas", rows: "kg;x|1.200;|35,5;|many;", want: `"1200" "35,5" "many"`},
		{name: "an own column by --decimal", rows: "kg;x|1.200;|850;", how: Spelling{Decimal: "comma"}, want: `"1200" "850"`},
		{name: "an own column beside commas", rows: "kg;" + lat + "|1.200;56,5", refusal: `kg "1.200" may be 1.200 or 1200`},
		{name: "an own column beside points", rows: "kg;" + lat + "|1.200;56.5", want: `"1.200"`},
		{name: "an own column with points", rows: "kg;" + lat + "|1.200;56,5|1.5;56,5", want: `"1.200" "1.5"`},
		{name: "an own column of codes", rows: "site;" + lat + "|1.200;56,5|1.200b;56,5", want: `"1.200" "1.200b"`},
		{name: "a count among commas", rows: "individualCount," + lat + `|"1,000",56.5`, want: "1000"},
		{name: "a count alone", rows: `individualCount|"1,000"`, refusal: "--decimal comma"},
		{name: "a decimal comma among tabs", rows: depth + "\tx|1,200\t|5,5\t", want: "1.200 5.5"},
		{name: "nothing settles it", rows: depth + ";x|12;|1.200;", refusal: `line 3: ` + depth + ` "1.200" may be 1.200 or 1200`},
		{name: "nor a comma", rows: depth + `|"1,200"`, refusal: "--decimal comma"},
		{name: "nor a count", rows: "individualCount|2.000", refusal: "--decimal comma"},
		{name: "semicolons against points", rows: depth + ";" + lat + "|1,200;56.5", refusal: "--decimal comma"},
		{name: "both marks", rows: depth + ";x|35,5;|1.200;|12.5;", refusal: `"35,5" in line 2, "12.5" in line 4`},
		{name: "a late comma", rows: depth + "," + lat + `|1.200,56.5|"35,5",56.5`, refusal: "line 2"},
		{name: "both marks and no doubt", rows: depth + ";x|35,5;|12.5;", want: "35.5 12.5"},
		{name: "--decimal comma", rows: depth + ";x|35,5;|1.200;|12.5;", how: Spelling{Decimal: "comma"}, want: "35.5 1200 12.5"},
		{name: "--decimal point", rows: depth + ";x|1.200;|1,200;", how: Spelling{Decimal: "point"}, want: "1.200 1200"},
		{name: "no numbers", rows: depth + ";x|1.20.0;|12 34;|1,2,3;", want: `"1.20.0" "12 34" "1,2,3"`},
		{name: "quantities", rows: "organismQuantity;x|1.200;|2,5;|007;|1 200;|many;", want: `1200 2.5 "007" 1200 "many"`},
		{name: "a list of quantities", rows: `measurementValue|"1,2"|2.5|1.200|.5`, want: `"1,2" 2.5 1.200 ".5"`},
		{name: "only lists", rows: `measurementValue|"1,2"|"5,10"|3`, want: `"1,2" "5,10" 3`},
		{name: "no lists", rows: `measurementValue|"1,2"|"41,5"`, want: "1.2 41.5"},
		{name: "no lists among commas", rows: "organismQuantity\t" + lat + "|1,2\t56,5", want: "1.2"},
		{name: "a count among semicolons", rows: "individualCount;" + lat + "|1.000;56.5", refusal: "--decimal comma"},
		{name: "an export", rows: depth + `,_root|1.200,r|"35,5",r`, want: "1.200 35.5"},
		{name: "depth stays text", rows: "depth;x|1.200;|35,5;|0-10;|8;", want: `"1200" "35.5" "0-10" "8"`},
		{name: "a count beside points", rows: "individualCount," + lat + "|12.345,56.5", refusal: "may be 12.345 or 12345"},
		{name: "a round count beside points", rows: "individualCount," + lat + "|1.000,56.5|4,56.5", refusal: "--decimal comma"},
		{name: "a count beside commas", rows: "individualCount;" + lat + "|12,345;56,5", refusal: "may be 12345 or 12.345"},
		{name: "counts with fixed decimals", rows: "individualCount," + lat + "|1.000,56.5|4.000,56.5", want: "1.000 4.000"},
		{name: "counts with fractions", rows: "individualCount," + lat + "|12.345,56.5|4.5,56.5", want: "12.345 4.5"},
		{name: "rectangles", rows: "measurementValue,measurementType|37E9,area|25E3,cells|37F1,area|120,cells", want: `"37E9" 25E3 "37F1" 120`},
		{name: "only western rectangles", rows: "measurementValue|37E9|40E8", want: `"37E9" "40E8"`},
		{name: "a missing rectangle", rows: "measurementValue|37E9|-9", want: `"37E9" -9`},
		{name: "short codes", rows: "measurementValue|4E9|4F1", want: `"4E9" "4F1"`},
		{name: "exponents", rows: "measurementValue|1e5|1.5E3|37E+9", want: "1e5 1.5E3 37E+9"},
		{name: "months", rows: "month|March|okt.|3|Ju", want: `3 10 3 "Ju"`},
	})
}

func TestRespellDates(t *testing.T) {
	checkReadings(t, []reading{
		{name: "year first", rows: "eventDate|2021/03/04|2021-3-4|2021.03.04|2021/03|2021年3月4日",
			want: `"2021-03-04" "2021-03-04" "2021-03-04" "2021-03" "2021-03-04"`},
		{name: "valid", rows: "eventDate|2021-03-04 10:00|20210304|2021-W09|2007-11-13/15|2019/2020|2021",
			want: `"2021-03-04 10:00" "20210304" "2021-W09" "2007-11-13/15" "2019/2020" "2021"`},
		{name: "no dates", rows: "eventDate|2021-02-30|spring|2010/11|31/31/2020|44269", want: `"2021-02-30" "spring" "2010/11" "31/31/2020" "44269"`},
		{name: "day first", rows: "eventDate|03/04/2020|14/04/2020", want: `"2020-04-03" "2020-04-14"`},
		{name: "month first", rows: "eventDate|3/4/2020 2:05 PM|4/14/2020", want: `"2020-03-04T14:05" "2020-04-14"`},
		{name: "either", rows: "eventDate|03/03/2020", want: `"2020-03-03"`},
		{name: "in doubt", rows: "eventDate|14 April 2020|03.04.2020", refusal: `line 3: eventDate "03.04.2020" may be 2020-04-03 or 2020-03-04`},
		{name: "both orders", rows: "eventDate|14/04/2020|03/04/2020|04/14/2020", refusal: "both spellings"},
		{name: "both orders and no doubt", rows: "eventDate|14/04/2020|04/14/2020", want: `"2020-04-14" "2020-04-14"`},
		{name: "given", rows: "eventDate|03/04/2020|2020-01-02|2020/01/02", how: Spelling{DateFormat: "MM/DD/YYYY"},
			want: `"2020-03-04" "2020-01-02" "2020-01-02"`},
		{name: "given wrongly", rows: "eventDate|14/04/2020", how: Spelling{DateFormat: "MM/DD/YYYY"}, refusal: "--date-format DD/MM/YYYY"},
		{name: "no century", rows: "eventDate|14-Mar-21", refusal: "no century"},
		{name: "a century", rows: "eventDate|14-Mar-21|03/04/21|030421", how: Spelling{DateFormat: "DD/MM/19YY"},
			want: `"1921-03-14" "1921-04-03" "1921-04-03"`},
		{name: "a zone", rows: "eventDate|2021-03-14 10:00 CST", refusal: "time zone"},
		{name: "serial days", rows: "eventDate|44269", refusal: "--date-format excel"},
		{name: "from Excel", rows: "eventDate|44269|44269.5", how: Spelling{DateFormat: "excel"}, want: `"2021-03-14" "2021-03-14T12:00:00"`},
		{name: "left alone", rows: "eventDate|03/04/2020|14/3/21", how: Spelling{DateFormat: "none"}, want: `"03/04/2020" "14/3/21"`},
		{name: "another term", rows: "dateIdentified|03/04/2020|2020/04/03", want: `"03/04/2020" "2020-04-03"`},
		{name: "an export", rows: "eventDate,_root|03/04/2020,r|14/04/2020,r|2020-05-06,r", want: `"03/04/2020" "2020-04-14" "2020-05-06"`},
		{name: "an export in doubt", rows: `eventDate,_root|"03/04/2020",r`, want: `"03/04/2020"`},
		{name: "a respelt export in doubt", rows: "eventDate,_root|03/04/2020,r", refusal: "--date-format"},
		{name: "with quotes throughout", rows: `"eventDate","_root"|"03/04/2020","r"`, refusal: "--date-format"},
		{name: "with no century", rows: "eventDate,_root|03/14/20,r", refusal: "no century"},
		{name: "a respelt export", rows: "eventDate,_root|03/04/2020,r|14/04/2020,r", want: `"2020-04-03" "2020-04-14"`},
		{name: "no pattern", rows: "eventDate", how: Spelling{DateFormat: "German"}, refusal: "give a pattern"},
	})
}

func TestRespellPositions(t *testing.T) {
	const pair, four = "decimalLatitude;decimalLongitude|", "decimalLatitude;N/S;decimalLongitude;lon_dir|"
	checkReadings(t, []reading{
		{name: "NMEA", rows: pair + "0030.2000N;00015.0000W|5530,2 S;315.0E|553012N;0031520W", want: "0.503333 -55.503333 55.503333 / -0.25 3.25 -3.255556"},
		{name: "degrees with letters", rows: pair + "30.2N;015.0W|55°30'\u00a0N;3d15mW|55-30.0N;3 15 West", want: "30.2 55.5 55.5 / -15 -3.25 -3.25"},
		{name: "fine degrees", rows: pair + "55.1234567N;003.1234567W|S 0,00000012°;3.123456789 East", want: "55.1234567 -0.00000012 / -3.1234567 3.123456789"},
		{name: "hemisphere columns", rows: four + "55.1234567;S;3.50;w|-55.5;S;3;E|55 30;south;3;", want: "-55.1234567 -55.5 -55.5 / -3.50 3 3"},
		{name: "NMEA's columns", rows: four + "5530.2;N;15.0;W", want: "55.503333 / -0.25"},
		{name: "a sign against its letter", rows: four + "-55.5;N;3;E", refusal: `disagrees with N/S "N"`},
		{name: "lost zeros", rows: four + "30.2;N;15.0;W|5530.2;N;315.0;W", refusal: `line 2: decimalLatitude "30.2" may be degrees`},
		{name: "half of each", rows: pair + "5530.2N;3.25", refusal: `decimalLongitude "3.25" may be degrees`},
		{name: "--positions gps", rows: four + "30.2;N;15.0;W|-5530.2;;315.0;", how: Spelling{Positions: "gps"}, want: "0.503333 -55.503333 / -0.25 3.25"},
		{name: "too many minutes", rows: pair + "5570.0;315.0", how: Spelling{Positions: "gps"}, refusal: "out of range"},
		{name: "no hemisphere", rows: pair + "0030.2000;00015.0000", refusal: "--positions gps"},
		{name: "nor zeros", rows: pair + "5530.2;315.0", refusal: "--positions gps"},
		{name: "--positions degrees", rows: pair + "0030.2;00015.0", how: Spelling{Positions: "degrees"}, want: "30.2 / 15.0"},
		{name: "one column for both", rows: "decimalLatitude;decimalLongitude;hemisphere|55.5;3;S|55.5;3;SW", want: "-55.5 -55.5 / 3 -3"},
		{name: "Ost or oeste", rows: four + "55.5;N;3;O", refusal: "hemisphere O"},
		{name: "an export", rows: "decimalLatitude,NS,decimalLongitude,_root|0.5,S,3,r", want: "0.5 / 3"},
		{name: "a range", rows: pair + "55-56;3-15W", want: `"55-56" / -3.25`},
		{name: "a slip", rows: pair + "55.5;3|5530.2;3|north;-003.25", want: `55.5 5530.2 "north" / 3 3 -3.25`},
	}, "decimalLatitude", "decimalLongitude")

	o := Options{Map: map[string]string{"lat_deg": "decimalLatitude", "lon_deg": "decimalLongitude"}}
	got, _ := converted(t, writeFile(t, "a.csv", "occurrenceID,lat_deg,lat_min,lon_deg,lon_min,lon_sec,EW\na,-55,30.2,0,15,36,W\n"), o)
	if got := columnOf(got, "[decimalLatitude,decimalLongitude]"); got != "[-55.503333,-0.26]" {
		t.Errorf("columns of minutes give %s", got)
	}
}

func TestRespellByHeading(t *testing.T) {
	const lat, lon, depth = "decimalLatitude", "decimalLongitude", "minimumDepthInMeters"
	for _, c := range []struct{ field, rows, want, refusal string }{
		{field: lon, rows: "Longitude (W)|3.50|0|3 15|3.5E", want: "-3.50 0 -3.25 3.5"},
		{field: lon, rows: "lon_west|-3.5|-4", want: "-3.5 -4"},
		{field: lon, rows: "LonW|3.5|-4", refusal: "what a minus means"},
		{field: lon, rows: "Lon (°E)|3.5|-4", want: "3.5 -4"},
		{field: lon, rows: "Lon (E/W)|3.5|-4", want: "3.5 -4"},
		{field: lon, rows: "Lon (W negative)|3.5", want: "3.5"},
		{field: lon, rows: "Lon W;EW|3.5;E|3.5;", want: "3.5 -3.5"},
		{field: lon, rows: "lon|degrees_west|3.5", want: "-3.5"},
		{field: lat, rows: "Lat S|33.5", want: "-33.5"},
		{field: lat, rows: "Lat S (ship)|33.5", want: "-33.5"},
		{field: lat, rows: "Lat (S)|33.5", want: "-33.5"},
		{field: lat, rows: "lat(s)|33.5", want: "-33.5"},
		{field: lat, rows: "Latitude(S)|33.5", want: "-33.5"},
		{field: lat, rows: "Latitude(s)|33.5|-4", want: "33.5 -4"},
		{field: lat, rows: "Latitude(s) S|33.5", want: "-33.5"},
		{field: lat, rows: "Ship's latitude|33.5", want: "33.5"},
		{field: lat, rows: "South Bay lat|33.5", want: "33.5"},
		{field: depth, rows: "Foot rope depth|10", want: "10"},
		{field: lat, rows: "Lat (d m s)|33 30 0", want: "33.5"},
		{field: lat, rows: "lat_s;lat_e|33.5;33.6", want: "33.5"},
		{field: lat, rows: "southLatitude;northLatitude|33.5;33.6", want: "33.5"},
		{field: depth, rows: "Depth (ft)|100|12 m|deep|1 000", want: `30.48 12 "deep" 304.8`},
		{field: depth, rows: "depth_fathoms|10", want: "18.288"},
		{field: depth, rows: "Depth of 5 mm net (m)|10", want: "10"},
		{field: depth, rows: "Depth 20cm core|10", want: "10"},
		{field: depth, rows: "FM depth [m]|10", want: "10"},
		{field: depth, rows: "Depth 2 m trawl ft|10", want: "3.048"},
		{field: depth, rows: "Depth (ft) (max)|10", want: "3.048"},
		{field: depth, rows: "depth_1_ft|10", want: "3.048"},
		{field: depth, rows: "Depth1 ft max|10", want: "3.048"},
		{field: lon, rows: "Lon (- for W)|3.5|-4", want: "3.5 -4"},
		{field: lon, rows: "Lon (W -ve)|3.5", want: "3.5"},
		{field: lon, rows: "Lon - W|3.5", want: "-3.5"},
		{field: lon, rows: "Long_W84|3.5", want: "3.5"},
		{field: lon, rows: "Lon w/ offset|3.5", want: "3.5"},
		{field: lon, rows: "lon w/e|3.5", want: "3.5"},
		{field: depth, rows: "Depth (m)|10.0", want: "10.0"},
		{field: depth, rows: "Depth|[cm]|250", want: "2.5"},
		{field: "depth", rows: "DepthFeet|10", want: `"3.048"`},
	} {
		rows := strings.Split(c.rows, "|")
		heading, _, _ := strings.Cut(rows[0], ";")
		text, o := "scientificName;"+rows[0]+"\n", Options{Map: map[string]string{heading: c.field}}
		for _, r := range rows[1:] {
			if !unitText().MatchString(r) {
				text += "Cod"
			}
			text += ";" + r + "\n"
		}
		if c.refusal != "" {
			refused(t, "a.csv", text, o, c.refusal)
		} else if got, _ := converted(t, writeFile(t, "a.csv", text), o); columnOf(got, c.field) != c.want {
			t.Errorf("%s gives %s, want %s", c.rows, columnOf(got, c.field), c.want)
		}
	}

	o := Options{Map: map[string]string{"Lat S": lat, "Depth (ft)": depth}}
	got, _ := converted(t, writeFile(t, "a.xlsx", sheetOf(t, "occurrenceID|Lat S|Depth (ft)", "a|=33.5|=10")), o)
	wantRecords(t, got, `{"occurrenceID":"a","decimalLatitude":-33.5,"minimumDepthInMeters":3.048}`)
	refused(t, "a.json", `[{"occurrenceID":"a","Lat S":-33.5,"Depth (ft)":10}]`, o, `"Depth (ft)" gives a unit`)
	line := importedLines(t, writeFile(t, "a.csv", "scientificName,Lat S,Depth (ft)\nCod,33.5,10\n"), o)[0]
	if was := gjson.Get(line, "_was").Raw; was != `{"decimalLatitude":33.5,"minimumDepthInMeters":10}` {
		t.Errorf("the literal reading is %s", was)
	}
}

func TestRespellNames(t *testing.T) {
	checkReadings(t, []reading{
		{name: "Windows-1252", rows: "scientificName|Cod\xa0|\xa0Gadus\xa0morhua|\xa0|NA\xa0", want: `"Cod" "Gadus morhua" - -`},
		{name: "UTF-8", rows: "scientificName|Gadus\u202f morhua\u200b|Gadus  mor\u00adhua\x00|Abra Mu\u0308ller",
			want: `"Gadus morhua" "Gadus morhua" "Abra Müller"`},
		{name: "places", rows: "locality|North\u00a0Sea|a  b|東京\u3000湾", want: "\"North Sea\" \"a  b\" \"東京\u3000湾\""},
		{name: "an export", rows: "scientificName,_root|Gadus\u00a0morhua,r", want: "\"Gadus\u00a0morhua\""},
		{name: "other text", rows: "remarks|5\xa0m\xa0", want: "\"5\u00a0m\""},
	})
	const record = "{\"occurrenceID\":\"a\",\"scientificName\":\"Gadus\u00a0morhua\",\"eventDate\":\"2021/03/14\",\"individualCount\":\"1,000\"}"
	got, _ := converted(t, writeFile(t, "a.json", "["+record+"]"), Options{})
	wantRecords(t, got, record)
}

func TestRespellJoinedTables(t *testing.T) {
	const dir = "testdata/literal/"
	got, _ := converted(t, dir+"catch.csv", Options{Events: dir + "hauls.csv", Measurements: dir + "lengths.csv"})
	const want = `["2021-03-14",55.503333,[1200]] ["2021-03-15",55.503333,[3.5,1200]] ["2021-03-16",55.503333,[3.5,1200]]`
	if got := columnOf(got, "[eventDate,decimalLatitude,measurements.#.measurementValue]"); got != want {
		t.Errorf("got %s", got)
	}
}

// A cell that is stored as a number has no spelling to doubt, and says nothing of those that are stored as text.
func TestRespellWorkbook(t *testing.T) {
	got, _ := converted(t, writeFile(t, "a.xlsx", sheetOf(t, "occurrenceID|minimumDepthInMeters|eventDate|decimalLatitude|NS",
		"a|=1.234|14.03.2021|=5530.2|S", "b|1.200|04.03.2021", "c|35,5")), Options{})
	const want = `[1.234,"2021-03-14",-55.503333] [1200,"2021-03-04"] [35.5]`
	if got := columnOf(got, "[minimumDepthInMeters,eventDate,decimalLatitude]"); got != want {
		t.Errorf("got %s", got)
	}
}

func TestUnitsInHeadings(t *testing.T) {
	for want, headings := range map[string][]string{
		"0.762": {"Depth (in)", "Depth [in.]", "Depth in inches"},
		"9.144": {"Depth at 3 nm (ft)", "Depth at start in feet", "depth2_ft", "Depth 2 (ft)", "Depth (max) ft", "Profondeur (pieds)", "Depth <ft>"},
		"30": {"Depth at 3 nm", "depth_at_3nm", "Depth @ 500 ft", "Depth within 12 nmi", "Depth at km 12", "Depth (in m)", "Depth (bottom)",
			"Depth (in) (m)", "Depth m (in)"},
		"": {"Depth (brazas)", "Depth [dbar]", "depth_in", "Depth 3 nm"},
	} {
		for _, heading := range headings {
			text, o := "occurrenceID,"+heading+"\na,30\n", Options{Map: map[string]string{heading: "maximumDepthInMeters"}}
			if want == "" {
				refused(t, "a.csv", text, o, "line 2: maximumDepthInMeters \"30\" is under")
			} else if got, _ := converted(t, writeFile(t, "a.csv", text), o); columnOf(got, "maximumDepthInMeters") != want {
				t.Errorf("30 under %q gives %s, want %s", heading, got, want)
			}
		}
	}
}

func TestUnitsInHeadings_inBesideOut(t *testing.T) {
	for heading, lines := range map[string]string{"Depth (in)": "Depth (in),Depth (out)", "Depth": "Depth,Depth2\n,in,out"} {
		if got, err := givenCSV("occurrenceID,"+lines+"\na,40,45\n", heading+"=minimumDepthInMeters").gives("0.minimumDepthInMeters")(t); got != "40" {
			t.Errorf("40 under %q is %s, %v", lines, got, err)
		}
	}
}

func TestDegrees_keepTheirDigits(t *testing.T) {
	if got := Degrees("decimalLatitude", "55.1234567S"); got != "-55.1234567" {
		t.Errorf("got %s", got)
	}
}

func TestRespellDates_ofAnUntouchedExport(t *testing.T) {
	in := given{name: "a.ndjson", content: `{"occurrenceID":"a","eventDate":"3/4/2021"}` + "\n" + `{"occurrenceID":"b","eventDate":"14-Mar-21"}`}
	for _, f := range []export.Format{export.CSV, export.Archive} {
		if got, err := in.exportedAs(t, f, "").gives("#.eventDate")(t); got != `["3/4/2021","14-Mar-21"]` {
			t.Errorf("%v gives %s, %v", f, got, err)
		}
	}
}
