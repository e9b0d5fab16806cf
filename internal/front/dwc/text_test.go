package dwc

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/terms"
)

func TestQuirksOfTables(t *testing.T) {
	utf16 := "\xff\xfe"
	for _, r := range "occurrenceID\tlocality\r\na\tØ\r\n" {
		utf16 += string([]byte{byte(r), 0})
	}
	for _, c := range []struct {
		name, text, note string
		options          Options
		want             []string
	}{
		{name: "numbers", text: "occurrenceID,decimalLatitude,individualCount,catalogNumber,organismQuantity\n1,+07.50,\"3\",007,007\n2,−.5,NaN,NA,1e3\n",
			want: []string{`{"occurrenceID":"1","decimalLatitude":7.50,"individualCount":3,"catalogNumber":"007","organismQuantity":"007"}`,
				`{"occurrenceID":"2","decimalLatitude":-0.5,"organismQuantity":1e3}`}},
		{name: "not a number", text: "occurrenceID,individualCount\na,\"1,00,0\"\n", note: "not_a_number",
			want: []string{`{"occurrenceID":"a","individualCount":"1,00,0"}`}},
		{name: "European spreadsheet", text: "occurrenceID;maximumDepthInMeters;locality\r\na;5,5;Troms\xf8\r\n", note: "not_utf8",
			want: []string{`{"occurrenceID":"a","maximumDepthInMeters":5.5,"locality":"Tromsø"}`}},
		{name: "UTF-16", text: utf16, want: []string{`{"occurrenceID":"a","locality":"Ø"}`}},
		{name: "old Mac line ends", text: "occurrenceID,sex\ra,f\rb,m\r", want: []string{`{"occurrenceID":"a","sex":"f"}`, `{"occurrenceID":"b","sex":"m"}`}},
		{name: "Namibia", text: "occurrenceID,countryCode,country\na,NA,NA", want: []string{`{"occurrenceID":"a","countryCode":"NA"}`}},
		{name: "quotes", text: "occurrenceID,a,b\nx,5\" net,\"two\n\nlines, \"\"quoted\"\"\"\n",
			want: []string{`{"occurrenceID":"x","a":"5\" net","b":"two\n\nlines, \"quoted\""}`}},
		{name: "quotes among tabs", text: "occurrenceID\ta\tb\nx\t\"Big\" fish\t\"open\ny\t\"shut\"\t\\N\n",
			want: []string{`{"occurrenceID":"x","a":"\"Big\" fish","b":"\"open"}`, `{"occurrenceID":"y","a":"shut"}`}},
		{name: "headings", text: "dwc:OccurrenceId, SCIENTIFICNAME ,_id,a,a,,day/month\n1,2,3,4,5,6,7\n", note: "renamed_column",
			want: []string{`{"occurrenceID":"1","scientificName":"2","source_id":"3","a":"4","a_2":"5","column6":"6","day/month":"7"}`}},
		{name: "short row", text: "occurrenceID,a,b\nx,1\n", note: "short_row", want: []string{`{"occurrenceID":"x","a":"1"}`}},
		{name: "empty row", text: "occurrenceID,a\n,\n\nx,1,,\n", note: "empty_row", want: []string{`{"occurrenceID":"x","a":"1"}`}},
		{name: "repeated ids", text: "occurrenceID,n\na,1\na,2\na#2,3\na,4\n", note: "repeated_id",
			want: []string{`{"occurrenceID":"a","n":"1"}`, `{"occurrenceID":"a#2","n":"2"}`, `{"occurrenceID":"a#2#2","n":"3"}`, `{"occurrenceID":"a#3","n":"4"}`}},
		{name: "date in parts", text: "occurrenceID,year,month,day\na,2020,2,3\nb,2021,2,30\n", note: "made_date",
			want: []string{`{"occurrenceID":"a","year":2020,"month":2,"day":3,"eventDate":"2020-02-03"}`, `{"occurrenceID":"b","year":2021,"month":2,"day":30}`}},
		{name: "mapped", text: "decimalLatitude,key,species,lat,secret\nold,7,Gadus morhua,60.5,x\n",
			options: Options{Map: map[string]string{"species": "scientificName", "lat": "decimalLatitude", "secret": ""},
				IDColumns: []string{"key"}, Dataset: "cod", IDPrefix: "imr:"},
			want: []string{`{"occurrenceID":"imr:cod:7","key":"7","scientificName":"Gadus morhua","decimalLatitude":60.5,"decimalLatitude_2":"old"}`}},
		{name: "named by its file", text: "id,scientificName\n1,Cod\n", note: "made_id", want: []string{`{"occurrenceID":"trawl:1","id":"1","scientificName":"Cod"}`}},
	} {
		t.Run(c.name, func(t *testing.T) {
			for name, content := range map[string]string{"trawl.csv": c.text, "trawl-v1.2.txt.gz": gzipped(t, c.text)} {
				got, sum := converted(t, writeFile(t, name, content), c.options)
				wantRecords(t, got, c.want...)
				if c.note != "" && noted(sum, c.note) == 0 {
					t.Errorf("no note %s in:\n%v", c.note, sum)
				}
			}
		})
	}
}

func TestErrorsNameTheFileAndLine(t *testing.T) {
	long := gzipped(t, "occurrenceID\n"+strings.Repeat("a\n", 50))
	for _, c := range []struct {
		file, text, want string
		options          Options
	}{
		{file: "a.csv", text: "occurrenceID,a\nx,\"1\n2\"\ny,1,2\n", want: "a.csv, line 4: 3 cells under 2 headings"},
		{file: "a.csv", text: "occurrenceID,a\nx,1\ny,\"open\nz,1\n", want: "a.csv, line 3: a quote opens and never closes"},
		{file: "a.csv", text: "occurrenceID,a\ny,\"open\nz,\"b\"\n", want: "a.csv, line 2: text follows a closing quote"},
		{file: "a.csv", text: "occurrenceID,a\ny," + strings.Repeat("x", maxRecord), want: "a.csv, line 2: the record has"},
		{file: "a.csv", text: "occurrenceID\n" + strings.Repeat("x", maxID+1), want: "a.csv, line 2: the id has 1025 bytes"},
		{file: "a.csv", text: "", want: "a.csv is empty"},
		{file: "a.csv", text: "fish,lat\n", want: "--map COLUMN=scientificName"},
		{file: "a.csv", text: "eventID,eventDate\n", want: "add --events"},
		{file: "a.csv", text: "occurrenceID\n", options: Options{Map: map[string]string{"lat": "x"}}, want: `a.csv has no column "lat"`},
		{file: "a.csv.gz", text: long[:len(long)-5], want: "unexpected EOF"},
		{file: "a.ndjson", text: "{\"occurrenceID\":\"a\"}\n\n{\"occurrenceID\":", want: "a.ndjson, line 3: not a JSON object"},
		{file: "a.ndjson", text: `{"occurrenceID":7}`, want: "a.ndjson, line 1: occurrenceID must be a string"},
		{file: "a.ndjson", text: `{"occurrenceID":"a","_x":1}`, want: `a.ndjson, line 1: the name "_x" is reserved`},
		{file: "a.zip", text: "PK\x03\x04", want: "a.zip: zip: not a valid zip file"},
		{file: "a.parquet", text: "PAR1", want: "a.parquet"},
	} {
		_, err := Convert(t.Context(), writeFile(t, c.file, c.text), c.options, io.Discard)
		if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want bad input with %q", err, c.want)
		}
	}
}

func TestMadeIDsSurviveInsertionsAndCorrections(t *testing.T) {
	ids := func(dataset, rows string) (ids []string) {
		lines, _ := converted(t, writeFile(t, "a.csv", "\"\",scientificName,eventDate,individualCount\n"+rows), Options{Dataset: dataset})
		for _, line := range lines {
			ids = append(ids, gjson.Get(line, terms.IDField).Str)
		}
		return ids
	}
	const rows = "1,Cod,2020,1\n2,Cod,2020,1\n3,Ling,2020,5\n"
	before, after := ids("a", rows), ids("a", "1,Hake,2020,1\n2,Cod,2020,1\n3,Cod,2020,9\n4,Ling,2020,6\n")
	if !slices.Equal(before, after[1:]) || before[0] == before[1] || slices.Contains(before, after[0]) {
		t.Errorf("ids went from %q to %q", before, after)
	}
	if other := ids("b", rows); other[0] == before[0] {
		t.Errorf("two data sets share the id %q", other[0])
	}
}

func TestManyRepeatsOfOneID(t *testing.T) {
	lines, _ := converted(t, writeFile(t, "a.csv", "occurrenceID\n"+strings.Repeat("a\n", 600)), Options{Memory: 300 * idBytes})
	for i, line := range lines[1:] {
		if want := fmt.Sprintf(`{"occurrenceID":"a#%d"}`, i+2); line != want {
			t.Fatalf("got %s, want %s", line, want)
		}
	}
}

func TestNDJSONValuesAreNeverTouched(t *testing.T) {
	const rest = `"n":12345678901234567890.10,"sex":"NA","decimalLatitude":"5","s":"\u00e9 ","list":[1, {"a":null}]}`
	text := `{"occurrenceID":"a",` + rest + "\r\n\n" + `{"occurrenceID":"a","decimalLatitude":1,"decimalLongitude":2,"eventDate":"2020"}`
	var sum Summary
	got, err := io.ReadAll(newPassThrough(iotest.OneByteReader(strings.NewReader(text)), "a", Options{}, &sum))
	if err != nil || string(got) != text || sum.Checked != 2 || sum.NoPlace != 1 || sum.NoDate != 1 {
		t.Errorf("passed on %q, %v, and found:\n%v", got, err, sum)
	}
	lines, _ := converted(t, "-", Options{Stdin: strings.NewReader(text), IDPrefix: "p:"})
	if want := `{"occurrenceID":"p:a",` + rest; lines[0] != want {
		t.Errorf("got %s, want %s", lines[0], want)
	}
}

func TestShiftedSplitAndCutRowsAreRefused(t *testing.T) {
	const commas, tabs = "occurrenceID,decimalLatitude,decimalLongitude,remarks\n", "occurrenceID\tremarks\tlocality\r\n"
	for text, want := range map[string]string{
		commas + "a,55.1,3.2,\nb,55,1,3.2,\n":  "line 3: 5 cells under 4",
		commas + "a,55,1,3.2,\nb,55.1,3.2,\n":  "line 2: 5 cells under 4",
		commas + "a,55,1,3.2,\n":               "line 2: 5 cells under 4",
		commas + "a,55,1,3.2,\nb,56,25,3.2,\n": "line 2: 5 cells under 4",
		commas + "a,55.1,3.2,\nb,5":            "line 3: the file ends after 2",
		tabs + "a\t\"net\ntorn\"\r\n":          "line 2: a quote opens",
		tabs + "a\t\t\"North\nof\nBergen\r\n":  "line 2: a quote opens",
	} {
		refused(t, "a.csv", text, Options{}, want)
	}
	got, _ := converted(t, writeFile(t, "a.csv", commas+"a,55.1,3.2,x,\nb,56.1,3.2,,\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","decimalLatitude":55.1,"decimalLongitude":3.2,"remarks":"x"}`, `{"occurrenceID":"b","decimalLatitude":56.1,"decimalLongitude":3.2}`)
}

func TestAnUploadsIDsDoNotDependOnTheWorkingFolder(t *testing.T) {
	upload := func(name, dataset string) (string, error) {
		var out strings.Builder
		_, err := Convert(t.Context(), "-", Options{Name: name, Dataset: dataset, Stdin: strings.NewReader("id,scientificName\n1,Cod\n")}, &out)
		return gjson.Get(out.String(), terms.IDField).Str, err
	}
	if id, err := upload("occurrence.csv", ""); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), "--dataset") {
		t.Errorf("a file with a common name got the id %q, %v", id, err)
	}
	for want, given := range map[string][2]string{"home/data:1": {"data.csv", "home/data"}, "trawl:1": {"trawl.csv"}, "2020/data:1": {"2020/data.csv"}} {
		if id, err := upload(given[0], given[1]); id != want {
			t.Errorf("%q got the id %q, %v", given, id, err)
		}
	}
}

func TestRowsThatWouldMakeUpARecordAreRefused(t *testing.T) {
	const head, sound = "occurrenceID,remarks,decimalLatitude,locality\n", "a,,55.1,Bergen\n"
	for text, want := range map[string]string{
		head + sound + "b,net\ntorn,55.1,Bergen\n":      "line 3: this row seems to go on",
		head + "b,net\nwas\ntorn,55.1,Bergen\n" + sound: "line 2: this row seems to go on",
		head + "b,,55.1,North of\nBergen\n" + sound:     "line 2: this row seems to go on",
		head + "a,x\nb,x,55.1\n" + sound:                "line 2: this row seems to go on",
		head + "1,a,x,55.1,\n2,b,y,56.1,\n":             "line 2: 5 cells under 4", // as R's write.table numbers them
		head + sound + "\ufeff" + head + sound:          "line 3: the headings come again",
		head + sound + "b,,55.1,Ber\x00\x00\x00\x00":    "line 3: the file ends in zero bytes",
	} {
		refused(t, "a.csv", text, Options{}, want)
	}
	for _, untidy := range []string{
		head + "a,x,55.1\nb,x,55.1\nc,x,55.1,Bergen\nd,x\n", // some programs leave out the empty cells at a row's end
		"occurrenceID,year,month\na,2020,1,\nb,2020,2,\n",
		"year,occurrenceID\n2019,a,\n2020,b,\n2019,c,\n", // R gives no two rows one number
		"haul;occurrenceID\n1;a;\n2;b;\n2;c;\n",
	} {
		if got, _ := converted(t, writeFile(t, "a.csv", untidy), Options{}); len(got) != strings.Count(untidy, "\n")-1 {
			t.Errorf("%q gave %q", untidy, got)
		}
	}
}

// Each of these sound files has the bytes of a damaged one. The change that its refusal asks for lets it in, and still not one that is damaged further on.
func TestASoundFileThatLooksDamagedIsImportedAsItsRefusalSays(t *testing.T) {
	const five, a = "occurrenceID,x,y,z,remarks\n", `{"occurrenceID":"a","x":"1","y":"2"}`
	for _, c := range []struct{ text, advice, from, to, want, damage string }{
		{"occurrenceID,x,y\na,1,2,\n", "else at its end", "y\n", "y,\n", a, "b,1,5,2,\n"},
		{"occurrenceID,x,y\na,1,2,\nb,3,4,\n", "else at its end", "y\n", "y,\n", a, "c,1,5,2,\n"},
		{"occurrenceID,x,y\na,1,2\nb,3,4,\n", "else at its end", "y\n", "y,\n", a, "c,1,5,2,\n"},
		{"occurrenceID,x,y\n1,a,1,2\n", "at its start", "occ", ",occ", a, "2,b,1,5,2\n"},
		{"x;occurrenceID;y\n1;a;2;\n2;b;3;\n", "else at its end", "y\n", "y;\n", a, "3;c;x;4;\n"},
		{five + "a,1,2", "end the line", "2", "2\n", a, "b,1"},
		{five + "a,1,2\nb,1,2\nc,1,2,3,4\n", "all its cells", "2\n", "2,,\n", a, "d,1,2\n2,3,4\n"},
		{"occurrenceID\tx\ty\na\t\"net\ntorn\"\t2\nc\t1\n", "quotes around the first heading", "occurrenceID", `"occurrenceID"`,
			`{"occurrenceID":"a","x":"net\ntorn","y":"2"}`, "b\t\"net\n"},
		{"occurrenceID\tx\ty\na\t\"net\ttorn\"\t2\nc\t1\n", "quotes around the first heading", "occurrenceID", `"occurrenceID"`,
			`{"occurrenceID":"a","x":"net\ttorn","y":"2"}`, "b\tnet\ttorn\t2\n"},
	} {
		refused(t, "a.csv", c.text, Options{}, c.advice)
		repaired := strings.ReplaceAll(c.text, c.from, c.to)
		got, _ := converted(t, writeFile(t, "a.csv", repaired), Options{})
		wantRecords(t, got[:1], c.want)
		refused(t, "a.csv", repaired+c.damage, Options{}, "a.csv, line")
	}
}

func TestDialects_thatOnlyTheRowsShow(t *testing.T) {
	for _, text := range []string{
		"occurrenceID\tx\ty\na\t\"net\ntorn\"\t2\nb\t\"x\ty\"\t\n",                                     // pandas
		"\"occurrenceID\"\t\"x\"\t\"y\"\n\"1\"\t\"a\"\t\"net\ntorn\"\t2\n\"2\"\t\"b\"\t\"x\ty\"\tNA\n", // R's write.table
	} {
		got, _ := converted(t, writeFile(t, "a.txt", text), Options{})
		wantRecords(t, got, `{"occurrenceID":"a","x":"net\ntorn","y":"2"}`, `{"occurrenceID":"b","x":"x\ty"}`)
	}
	got, _ := converted(t, writeFile(t, "a.txt", "occurrenceID\tx\ty\r\na\t\t\"North\nof\nBergen\"\r\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","y":"North\nof\nBergen"}`)
	// Ditto marks pair up as quotes would.
	got, _ = converted(t, writeFile(t, "a.txt", "occurrenceID\tx\ty\na\t\"\t1\nb\t\"\t2\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","x":"\"","y":"1"}`, `{"occurrenceID":"b","x":"\"","y":"2"}`)
	refused(t, "a.txt", "occurrenceID\tx\ty\na\t\"\t1\nc\tnet\nb\t\"\t2\n", Options{}, "a quote opens")
}

func TestKnownBugASoundTableThatLooksDamagedIsRefused(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"trailing_delimiter": {got: givenCSV("occurrenceID,x,y\na,1,2,\n").gives(allIDs), want: `["a"]`, wrong: "4 cells under 3 headings"},
		"short_last_row":     {got: givenCSV("occurrenceID,x,y\na,1").gives(allIDs), want: `["a"]`, wrong: "the file ends after 2"},
	})
}
