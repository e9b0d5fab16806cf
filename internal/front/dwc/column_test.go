package dwc

import (
	"testing"

	"tidewater/internal/front/terms"
)

func TestAColumnDoesNotTakeTheNameOfALaterOne(t *testing.T) {
	for _, headings := range []string{"prey:sex,sex", "Sex,sex", "prey:sex,dwc:sex"} {
		refused(t, "a.csv", "occurrenceID,"+headings+"\na,male,female\n", Options{}, "would both be sex")
	}
	refused(t, "a.zip", zipped(t, map[string]string{"o.txt": "a,http://example.org/absent,absent\n", "meta.xml": `<archive><core rowType="Occurrence">` +
		`<files><location>o.txt</location></files><field index="0" term="occurrenceID"/><field index="1" term="` + terms.IRISpace + `occurrenceStatus"/>` +
		`<field index="2" term="` + terms.DwcSpace + `occurrenceStatus"/></core></archive>`}), Options{}, "dwciri:occurrenceStatus=NAME")

	table := writeFile(t, "a.csv", "occurrenceID,prey:sex,sex\na,male,female\n")
	got, _ := converted(t, table, Options{Map: map[string]string{"prey:sex": "preySex"}})
	wantRecords(t, got, `{"occurrenceID":"a","preySex":"male","sex":"female"}`)
	got, _ = converted(t, table, Options{Map: map[string]string{"prey:sex": "sex"}}) // as earlier builds read it
	wantRecords(t, got, `{"occurrenceID":"a","sex":"male","sex_2":"female"}`)
	if _, sum := converted(t, writeFile(t, "a.csv", "dwc:occurrenceID,prey:sex\na,male\n"), Options{}); noted(sum, "renamed_column") != 1 {
		t.Errorf("the summary is %v", sum)
	}
}
