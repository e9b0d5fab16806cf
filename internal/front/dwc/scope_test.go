package dwc

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

// An attempt is an import of a file.
type attempt struct {
	name, content string
	Options
}

func (a attempt) into(t *testing.T, p *tidewater.Peer) (Result, error) {
	return Import(t.Context(), p, writeFile(t, a.name, a.content), tidewater.ImportOptions{}, a.Options)
}

func TestRowsUnderNewIDs(t *testing.T) {
	const log = "scientificName,date,lat,lon,tag\nGadus morhua,14/03/2021,55.5,3.25,x1\nMolva molva,14/03/2021,55.5,3.25,x2\n"
	used := map[string]string{"date": "eventDate", "lat": "decimalLatitude", "lon": "decimalLongitude"}
	kept := attempt{"log.csv", log, Options{Map: map[string]string{"date": "date", "lat": "lat", "lon": "lon"}}}
	mapped, named := attempt{"log.csv", log, Options{Map: used}}, attempt{"log.csv", log, Options{Map: used, Dataset: "skua"}}
	for name, c := range map[string]struct {
		first, second attempt
		refusal       string
	}{
		"map_added":       {kept, mapped, "give the options of that import"},
		"map_dropped":     {mapped, kept, "give the options of that import"},
		"map_and_new_row": {kept, attempt{"log.csv", log + "Abra alba,15/03/2021,56,3,x3\n", mapped.Options}, "twice"},
		"id_columns":      {mapped, attempt{"log.csv", log, Options{Map: used, IDColumns: []string{"tag"}}}, "twice"},
		"dataset_added":   {mapped, named, `--dataset "log"`},
		"dataset_dropped": {named, mapped, `--dataset "skua"`},
		"dataset_changed": {named, attempt{"log.csv", log, Options{Map: used, Dataset: "tern"}}, `--dataset "skua"`},
		"both_added":      {kept, named, `--dataset "log"`},
		"file_renamed":    {mapped, attempt{"log (2).csv", log, mapped.Options}, `--dataset "log"`},
		"next_day":        {mapped, attempt{"log.csv", strings.NewReplacer("14/", "15/", "x", "y").Replace(log), mapped.Options}, ""},
		"other_rows":      {kept, attempt{"log.csv", strings.ReplaceAll(log, "x", "y"), mapped.Options}, ""},
		"id_prefix":       {mapped, attempt{"log.csv", log, Options{Map: used, IDPrefix: "b-"}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPeer(t)
			_, err := c.first.into(t, p)
			must(t, err)
			res, err := c.second.into(t, p)
			if c.refusal != "" {
				if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), c.refusal) {
					t.Fatalf("got %v", err)
				}
				_, err = p.Revert(t.Context(), tidewater.RevertOptions{Root: regexp.MustCompile(`\w{64}`).FindString(err.Error())})
				must(t, err)
				res, err = c.second.into(t, p)
			}
			if must(t, err); res.New != res.Records {
				t.Errorf("%d records are new", res.New)
			}
		})
	}
	t.Run("advice_comes_first", func(t *testing.T) {
		p, plain := newPeer(t), attempt{"log.csv", log, Options{}}
		_, err := plain.into(t, p)
		if advice, ok := errors.AsType[*HeadingError](err); !ok || len(advice.SuggestedMap) != 3 || !strings.Contains(err.Error(), "--map date=date") {
			t.Fatalf("got %v", err)
		}
		_, err = kept.into(t, p)
		must(t, err)
		if res, err := plain.into(t, p); err != nil || res.Unchanged != 2 {
			t.Errorf("once it is imported, the same file gives %+v, %v", res.ImportCounts, err)
		}
	})
}

func TestPackageRevisions(t *testing.T) {
	revisions := func(term, title string, ids ...string) func(*testing.T) (string, error) {
		return func(t *testing.T) (string, error) {
			p := newPeer(t, `{"occurrenceID":"theirs.1.2:1"}`)
			for i, id := range ids {
				err := given{name: "survey.zip", content: zipped(t, map[string]string{
					terms.MetaFile: metaOfTables("Occurrence o.txt " + term + " scientificName"),
					"o.txt":        "id,name\n1,Gadus morhua\n" + strings.Repeat("2,Abra alba\n", i),
					"eml.xml":      `<eml packageId="` + id + `"><dataset><title>Survey` + strings.Repeat(title, i) + `</title></dataset></eml>`,
				})}.into(t, p)
				if err != nil {
					return "", err
				}
			}
			lines, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{})
			return gjson.Get(lines, `..#(scientificName)#.occurrenceID`).Raw, nil
		}
	}
	wantOutcomes(t, map[string]outcome{
		"EML":            {revisions("-", "", "edi.123.9", "edi.123.10", "edi.123.11"), `["edi.123.9:1","edi.123.9:2","edi.123.9:2#2"]`},
		"early_IPT":      {revisions("-", "", "u/eml-1.xml", "u/eml-2.xml"), `["u/eml-1.xml:1","u/eml-1.xml:2"]`},
		"own_ids":        {revisions(terms.IDField, "", "edi.123.4", "edi.123.5"), `["1","2"]`},
		"other_title":    {revisions("-", " II", "edi.123.4", "edi.123.5"), `refused: --dataset "edi.123.4"`},
		"other_form":     {revisions("-", "", "first", "second"), `refused: --dataset "first"`},
		"not_own_import": {revisions("-", "", "theirs.1.3"), `refused: --dataset "theirs.1.2"`},
		"other_package":  {revisions("-", " II", "edi.123.4", "edi.124.4"), `["edi.123.4:1","edi.124.4:1","edi.124.4:2"]`},
	})
}

func TestAFormattedID(t *testing.T) {
	book := func(format, name string) given {
		files := bookWith(terms.IDField, "7", format, "styles.xml")
		files["xl/a.xml"] = strings.Replace(files["xl/a.xml"], "Cod", name, 1)
		return given{name: "a.xlsx", content: zipped(t, files)}
	}
	after := func(files ...given) func(*testing.T) (string, error) {
		return func(t *testing.T) (string, error) { return importAll(t, "#.[occurrenceID,scientificName]", files...) }
	}
	wantOutcomes(t, map[string]outcome{
		"first_import":  {after(book("0000", "Cod")), `[["0007","Cod"]]`},
		"imported_as_7": {after(book("General", "Cod"), book("0000", "Cod"), book("0000", "Ling")), `[["7","Ling"]]`},
		"another_table": {after(givenCSV("occurrenceID,scientificName\n7,Ling\n"), book("0000", "Cod")), `[["0007","Cod"],["7","Ling"]]`},
		"not_own_import": {func(t *testing.T) (string, error) {
			d := desk{newPeer(t), t}
			d.commit(`{"op":"put","doc":{"occurrenceID":"7","scientificName":"Cod"}}`)
			return "", book("0000", "Cod").into(t, d.Peer)
		}, `refused: has the row "0007" as "7"`},
	})
}

func TestARowThatWasMisreadIsMended(t *testing.T) {
	const tables = "Occurrence fish.txt - occurrenceID scientificName"
	p := newPeer(t, `{"occurrenceID":"a","eventID":"h1","scientificName":"Cod","occurrence":[{"scientificName":"Abra","eventID":"h1"}]}`,
		`{"occurrenceID":"b","eventID":"h1","scientificName":"Ling","occurrence":[{"scientificName":"Abra","eventID":"h1"}]}`)
	res, err := attempt{name: "a.zip", content: zipped(t, map[string]string{
		terms.MetaFile: metaOfTables("Event e.txt eventID", tables, "Occurrence more.txt - scientificName"),
		"e.txt":        "id\nh1\n", "fish.txt": "id,key,name\nh1,a,Cod\nh1,b,Ling\n", "more.txt": "id,name\nh1,Abra\n",
	})}.into(t, p)
	if err != nil || res.Changed != 2 || res.New != 1 {
		t.Errorf("got %+v, %v", res.ImportCounts, err)
	}
}

func TestARowCarriesTheReadingOfFolderVersion8(t *testing.T) {
	events := writeFile(t, "e.csv", "eventID,parentEventID,eventDate,eventTime\nh,s,2021-03-14,10:30\ns,c,,\n")
	line := importedLines(t, writeFile(t, "o.csv", "occurrenceID,eventID,eventDate\na,h,14/03/2021\n"), Options{Events: events})[0]
	if !strings.Contains(line, `"_was":{"eventTime":null}`) {
		t.Errorf("the line is %s", line)
	}
}

func TestCodesThatDifferOnlyInTheirFormat(t *testing.T) {
	p := newPeer(t)
	for i, year := range []string{"23", "24"} {
		book := zipped(t, bookWith("eventID", "1", `"`+year+`-"000`, "styles.xml"))
		if _, err := (attempt{"cruise" + year + ".xlsx", book, Options{Dataset: "skua"}}).into(t, p); errors.Is(err, tidewater.ErrBadInput) != (i > 0) {
			t.Errorf("haul %s-001 gives %v", year, err)
		}
	}
}
