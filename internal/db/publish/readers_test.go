package publish

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/test/corpus"
)

// Whatever text a field has, the public form is a valid record, and a generalized one has no time of day.
func FuzzReaders(f *testing.F) {
	for _, text := range []string{
		"Dipturus (Raja) cf. batis var. alba (L.)", "2026-05-04T10:00/PT2H", "2026-W18/19", "LINESTRING(1 2,3e9 4)", "a|b…0123abcd",
		`[{"measurementType":"a","measurementValue":1,"b":"{\"recordedBy\":1}"}]`, "Published from atlas a under rules of serial 1 (source b",
	} {
		corpus.Add(f, text)
	}
	r, err := rules.Parse([]byte("{generalize: [{taxon: Dipturus batis, degrees: 1}], withhold: [{fields: [recordedBy]}, {dataset: D}], public: [own]}"))
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, text string) {
		value, _ := json.Marshal(text)
		doc := `{"occurrenceID":"a","decimalLatitude":1,"decimalLongitude":2,"scientificName":_,"eventDate":_,"footprintWKT":_,` +
			`"measurements":_,"own":_,"datasetName":_,"higherEventIDs":_,"verbatimLatitude":_,"verbatimLongitude":_}`
		e, err := new(record.Parser).Doc([]byte(strings.ReplaceAll(doc, "_", string(value))))
		if ParseStamp(text, time.Time{}); err != nil {
			return
		}
		s, p, taxa := stateOf(e.Fields), newPolicy(r, "", newHasher(nil, "")), newProtection(nil, r, history.Version{})
		whereaboutsOf(s).eachPlace(true, func(key) {})
		whereaboutsOf(s).eachShelf(true, nil, func(_ key, s spot) { s.meets(s.stretch) })
		p.datasets.ofRecord(e.ID, s)
		for _, cell := range []int32{taxa.cellOf(s), 1e6} {
			id, fields := p.publicForm(e.ID, s, mark{cell: cell}, taxa)
			err := record.Edit{Op: record.Put, ID: id, Fields: fields}.Validate()
			if date := textOf(stateOf(fields), record.NameOf("eventDate")); err != nil || cell > 0 && strings.ContainsAny(date, "Tt:. ") && !strings.HasSuffix(date, "/..") {
				t.Fatalf("%s: %v", record.AppendJSON(nil, id, fields), err)
			}
		}
	})
}
