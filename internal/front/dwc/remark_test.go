package dwc

import (
	"strings"
	"testing"

	"tidewater/internal/front/terms"
)

// sheetOf returns a workbook of rows whose cells are set off by "|". One that starts with "=" is a number.
func sheetXML(rows []string) string {
	sheet := ""
	for _, r := range rows {
		sheet += "<row>"
		for text := range strings.SplitSeq(r, "|") {
			if n, ok := strings.CutPrefix(text, "="); ok {
				sheet += "<c><v>" + n + "</v></c>"
			} else {
				sheet += `<c t="str"><v>` + text + "</v></c>"
			}
		}
		sheet += "</row>"
	}
	return "<worksheet>" + sheet + "</worksheet>"
}

func sheetOf(t *testing.T, rows ...string) string { return bookOf(t, rows) }

// bookOf returns a workbook whose sheets are named a, b and so on.
func bookOf(t *testing.T, sheets ...[]string) string {
	files, index, links := map[string]string{}, "", ""
	for i, rows := range sheets {
		name := string(rune('a' + i))
		files["xl/"+name+".xml"] = sheetXML(rows)
		index += `<sheet name="` + name + `" id="` + name + `"/>`
		links += `<Relationship Id="` + name + `" Target="` + name + `.xml"/>`
	}
	files[workbookFile] = "<workbook><sheets>" + index + "</sheets></workbook>"
	files["xl/_rels/workbook.xml.rels"] = "<Relationships>" + links + "</Relationships>"
	return zipped(t, files)
}

// tablesOf returns such rows in each format, by the name of its file.
func tablesOf(t *testing.T, rows ...string) map[string]string {
	text := strings.Join(rows, "\n") + "\n"
	return map[string]string{
		"a.csv": strings.ReplaceAll(text, "|", ","), "a.txt": strings.ReplaceAll(text, "|", "\t"), "a.xlsx": sheetOf(t, rows...),
	}
}

func TestLastRowThatMayBeAStatistic(t *testing.T) {
	for table, lasts := range map[string][]string{
		"occurrenceID|scientificName|eventDate|individualCount\na|Cod|2020-01-01|1": {
			"SD|||0.5", "Mean|2||1.5", "Max||2020-01-01|2", "Total|All||3", "Total|Total||3", "Mean count|||2", "n=2|||",
			"Min|||1\nMax|||2\nSource: IMR",
		},
		"locality|occurrenceID|scientificName\nBergen|1|Cod":         {"Mean|1.5|"},
		"scientificName|individualCount\nCod|1":                      {"MAX|1"},
		"scientificName|eventDate|individualCount\nCod|2020-01-01|1": {"Mean|2020-01-01|1"},
	} {
		for _, last := range lasts {
			for file, content := range tablesOf(t, strings.Split(table+"\n"+last, "\n")...) {
				t.Run(last+"/"+file, func(t *testing.T) {
					label, _, _ := strings.Cut(last, "|")
					refused(t, file, content, Options{}, ` 3: "`+label+`" may be a record, or a statistic`)
				})
			}
		}
	}
}

func TestLinesThatAreNoData(t *testing.T) {
	const head, a, b = "occurrenceID|scientificName|decimalLatitude|individualCount", "a|Cod|55|1", "b|Ling|56|2"
	for name, c := range map[string]struct {
		rows    []string
		ids     string
		skipped int64
	}{
		"a title":               {[]string{"Trawl survey", "|||", head, a}, `"a"`, 1},
		"details":               {[]string{"Vessel|Skua", "Sorted by|scientificName", "Year|2021", head, a}, `"a"`, 3},
		"groups of headings":    {[]string{"Record||Values|", head, a}, `"a"`, 1},
		"comments":              {[]string{"# columns|occurrenceID|scientificName|sex|year", head, a, "# by Ann| Bob", b, "#end"}, `"a" "b"`, 3},
		"units":                 {[]string{head, "||degrees_north|n", a}, `"a"`, 1},
		"units in brackets":     {[]string{head, "-|(Latin)|[°N]|-", a}, `"a"`, 1},
		"a total":               {[]string{head, a, b, "Total||111|3"}, `"a" "b"`, 1},
		"a total under a name":  {[]string{head, a, "|Total||1"}, `"a"`, 1},
		"footers":               {[]string{head, a, "", "Checked on board", "Source: IMR", "(1 row)"}, `"a"`, 3},
		"a fence":               {[]string{"```csv", head, a, "```"}, `"a"`, 2},
		"records that look odd": {[]string{head, "#1|Cod||", "Total|Cod|55|1", "Note: x|Cod||", "Haul 3|||", "# 4|Cod|55|1"}, `"#1" "Total" "Note: x" "Haul 3" "# 4"`, 0},
		"ids with a hash":       {[]string{"occurrenceID|scientificName", "#A 1|Cod", "# 1a|Ling"}, `"#A 1" "# 1a"`, 0},
		"short rows":            {[]string{head, "#A 1|Cod", a, "Source|Cod", b, "Generated 1|Cod|"}, `"#A 1" "a" "Source" "b" "Generated 1"`, 0},
		"more totals":           {[]string{head, a, "Total count|||1", "Sum total|||1"}, `"a"`, 2},
		"marks of the end":      {[]string{head, a, "END_DATA", "*END_DATA*|||", "[EOF]|||", "-- end of file --"}, `"a"`, 4},
		"statistics":            {[]string{head, a, "Median||55|1", "Std. dev.||0|0", "Maximum||55|1"}, `"a"`, 3},
		"sums that failed":      {[]string{head, a, "Mean|#DIV/0!|55|1", "Mean|NA|55|1", "Total|-|-|1", "NA|Mean|55|1"}, `"a"`, 4},
		"ids like statistics":   {[]string{head, a, "SD|Cod|55|1", b, "Max|Cod|55|1", "END_DATA|Cod||", "n|||"}, `"a" "SD" "b" "Max" "END_DATA" "n"`, 0},
		"a country like one":    {[]string{"countryCode|occurrenceID|scientificName", "SE|1|Cod", "SE|2|"}, `"1" "2"`, 0},
		"a table with no names": {[]string{"occurrenceID|individualCount", "Moby|1", "Max|2", "Flo|1"}, `"Moby" "Max" "Flo"`, 0},
		"more units":            {[]string{head, "||WGS84|ind/m2", a}, `"a"`, 1},
		"a remark first":        {[]string{"remarks|occurrenceID|scientificName", "# of fish unknown|a|Cod"}, `"a"`, 0},
		"a record like units":   {[]string{head, "a|Cod|-|n", b}, `"a" "b"`, 0},
	} {
		for file, content := range tablesOf(t, c.rows...) {
			t.Run(name+"/"+file, func(t *testing.T) {
				got, sum := converted(t, writeFile(t, file, content), Options{})
				if ids := columnOf(got, terms.IDField); ids != c.ids || noted(sum, "not_data") != c.skipped {
					t.Errorf("got %s, and the summary\n%v", ids, sum)
				}
			})
		}
	}
}

func TestHeadings(t *testing.T) {
	got, _ := converted(t, writeFile(t, "a.csv", "\ufeffsep=;\r\noccurrenceID;a,b,c\r\nx;1,2\r\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"x","a,b,c":"1,2"}`)
	got, _ = converted(t, writeFile(t, "a.csv", "Catch, 2021\nart;n\nCod;1\n\nGadus morhua Linnaeus, 1758;\n"), Options{Map: map[string]string{"art": "scientificName"}})
	if names := columnOf(got, "scientificName"); names != `"Cod" "Gadus morhua Linnaeus, 1758"` {
		t.Errorf("got %s", names)
	}
	got, _ = converted(t, writeFile(t, "a.csv", "species,rank,period\nAbra,genus,night\nAbra alba,species,day\n"),
		Options{Map: map[string]string{"species": "scientificName"}})
	if names := columnOf(got, "scientificName"); names != `"Abra" "Abra alba"` {
		t.Errorf("a record whose values are terms leaves %s", names)
	}
	got, _ = converted(t, writeFile(t, "a.csv", "locality,vernacularName,scientificName\nSomme,seal,\n"), Options{})
	if places := columnOf(got, "locality"); places != `"Somme"` {
		t.Errorf("a place that is named like a total leaves %s", places)
	}
	const head = "occurrenceID,scientificName,decimalLatitude\n"
	refused(t, "a.csv", "a,Cod,55\n"+head+"b,Cod,56\n", Options{}, "line 1: this looks like a record")
	refused(t, "a.csv", "Title\n\n"+head+"b,Cod,56,x\n", Options{}, "line 4: 4 cells")
	refused(t, "a.csv", "Title\n\nspecies,lat\nCod,55\n", Options{}, "line 3: no column is occurrenceID")
	refused(t, "a.csv", "Occurrence Id,Life Stage\n", Options{}, `try --map "Life Stage=lifeStage" --map "Occurrence Id=occurrenceID"`)
	refused(t, "a.xlsx", sheetOf(t, "occurrenceID|sex", "a|f", "occurrenceID|sex"), Options{}, "row 3: the headings come again")
}

func TestDescriptions(t *testing.T) {
	const head, a = "occurrenceID|scientificName|eventDate|individualCount|depth", "a|Cod|2020-05-05|1|10"
	for second, want := range map[string]string{
		"Unique id|Latin name|Date of the haul|Number caught|Depth in feet": `"a" / "3.048"`,
		"required|required|required|optional|optional":                      `"a" / "10"`,
		"|Species|When it was caught||":                                     `"a" / "10"`,
		"Kennung|Art|Datum|Anzahl|Tiefe":                                    "",
		"b|Ling|unknown|unknown|":                                           `"b" "a" / - "10"`,
		"b1|Ling|spring|many|":                                              `"b1" "a" / - "10"`,
	} {
		for file, content := range tablesOf(t, head, second, a) {
			if want == "" {
				refused(t, file, content, Options{}, " 2: this may be a record, or descriptions")
			} else if got, _ := converted(t, writeFile(t, file, content), Options{}); columnOf(got, terms.IDField)+" / "+columnOf(got, "depth") != want {
				t.Errorf("%s with %q gives %s", file, second, got)
			}
		}
	}
}

func TestALineOfTypesGivesNoUnits(t *testing.T) {
	for _, types := range []string{"[text]|[float]", "[chr]|[dbl]", "|(double)"} {
		wantInEachTable(t, []string{"occurrenceID|maximumDepthInMeters", types, "a|120"}, `{"occurrenceID":"a","maximumDepthInMeters":120}`)
	}
	refused(t, "a.csv", "occurrenceID,maximumDepthInMeters\n[text],[dbar]\na,120\n", Options{}, "leaves its unit unclear")
}
