package dwc

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func parquetOfRows[T any](t testing.TB, rows ...T) string {
	var b bytes.Buffer
	must(t, parquet.Write(&b, rows))
	return b.String()
}

type groupOfTerms[Number any] struct {
	ID       string  `parquet:"occurrenceID"`
	Name     string  `parquet:"scientificName"`
	Latitude *Number `parquet:"decimalLatitude"`
}

func TestParquetWithItsTermsInGroups(t *testing.T) {
	type obis struct {
		Key         string                 `parquet:"_id"`
		Source      *groupOfTerms[string]  `parquet:"source"`
		Interpreted *groupOfTerms[float64] `parquet:"interpreted"`
		Flags       []string               `parquet:"flags,list"`
	}
	path := writeFile(t, "obis.parquet", parquetOfRows(t,
		obis{"1", &groupOfTerms[string]{"a", "Abra alba", new("55.5")}, &groupOfTerms[float64]{"a", "Abra alba", new(55.5)}, nil},
		obis{"2", &groupOfTerms[string]{"b", "Syndosmya alba", new("555")}, &groupOfTerms[float64]{"b", "Abra alba", nil}, []string{"NO_COORD"}},
		obis{"3", nil, &groupOfTerms[float64]{"c", "Abra", nil}, nil}))
	got, _ := converted(t, path, Options{})
	wantRecords(t, got, `{"source_id":"1","occurrenceID":"a","scientificName":"Abra alba","decimalLatitude":55.5}`,
		`{"source_id":"2","occurrenceID":"b","scientificName":"Abra alba","flags":["NO_COORD"],
		  "source.scientificName":"Syndosmya alba","source.decimalLatitude":"555"}`,
		`{"source_id":"3","occurrenceID":"c","scientificName":"Abra"}`)
	got, _ = converted(t, path, Options{Map: map[string]string{
		"source.scientificName": "scientificName", "interpreted.scientificName": "acceptedNameUsage", "source.decimalLatitude": "", "flags": "",
	}})
	wantRecords(t, got[1:2], `{"source_id":"2","occurrenceID":"b","scientificName":"Syndosmya alba","acceptedNameUsage":"Abra alba"}`)

	got, _ = converted(t, path, Options{Map: map[string]string{"_id": "occurrenceID"}})
	if ids, names := columnOf(got, "occurrenceID"), columnOf(got, "scientificName"); ids != `"1" "2" "3"` || names != `"Abra alba" "Abra alba" "Abra"` {
		t.Errorf("by its key, the records are %s", got)
	}

	type pair struct {
		Host     groupOfTerms[float64] `parquet:"host"`
		Parasite groupOfTerms[float64] `parquet:"parasite"`
	}
	two := parquetOfRows(t, pair{groupOfTerms[float64]{"h", "Gadus", nil}, groupOfTerms[float64]{"p", "Anisakis", nil}})
	refused(t, "a.parquet", two, Options{}, `the groups host, parasite each have ids or names; keep all but one as they are, as with --map "host=host"`)
	got, _ = converted(t, writeFile(t, "a.parquet", two), Options{Map: map[string]string{"host": "host"}})
	wantRecords(t, got, `{"occurrenceID":"p","scientificName":"Anisakis","host":{"occurrenceID":"h","scientificName":"Gadus"}}`)

	type flat struct {
		ID   string                `parquet:"occurrenceID"`
		Host groupOfTerms[float64] `parquet:"host"`
	}
	path = writeFile(t, "a.parquet", parquetOfRows(t, flat{"p", groupOfTerms[float64]{"h", "Gadus", new(55.5)}}))
	got, _ = converted(t, path, Options{})
	wantRecords(t, got, `{"occurrenceID":"p","host":{"occurrenceID":"h","scientificName":"Gadus","decimalLatitude":55.5}}`)
	got, _ = converted(t, path, Options{Map: map[string]string{"host.decimalLatitude": "decimalLatitude"}})
	wantRecords(t, got, `{"occurrenceID":"p","host.occurrenceID":"h","host.scientificName":"Gadus","decimalLatitude":55.5}`)
}

func TestParquetWithMeasurementsUnderExtensions(t *testing.T) {
	type fact struct {
		Occurrence *string `parquet:"occurrenceID"`
		Event      string  `parquet:"eventID"`
		Type       string  `parquet:"measurementType"`
		Value      string  `parquet:"measurementValue"`
	}
	type obis[Row any] struct {
		Interpreted groupOfTerms[float64] `parquet:"interpreted"`
		Extensions  struct {
			Facts []Row    `parquet:"http://rs.iobis.org/obis/terms/ExtendedMeasurementOrFact,list"`
			Other []string `parquet:"other,list"`
		} `parquet:"extensions"`
	}
	cod := obis[fact]{Interpreted: groupOfTerms[float64]{"a", "Gadus", nil}}
	cod.Extensions.Facts, cod.Extensions.Other = []fact{{new("a"), "h1", "length", "62"}, {nil, "h1", "area", "2"}}, []string{"x"}
	got, _ := converted(t, writeFile(t, "obis.parquet", parquetOfRows(t, cod)), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","scientificName":"Gadus","extensions":{"other":["x"]},"measurements":[
		{"measurementType":"length","measurementValue":"62"},{"eventID":"h1","measurementType":"area","measurementValue":"2"}]}`)

	odd := obis[struct{ Size int }]{Interpreted: cod.Interpreted}
	odd.Extensions.Facts = []struct{ Size int }{{62}}
	refused(t, "obis.parquet", parquetOfRows(t, odd), Options{}, "none of the standard's fields")
}
