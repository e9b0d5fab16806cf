package dwc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/terms"
)

func TestSummary_NamesALineThatIsDroppedPastTheSurvey(t *testing.T) {
	var lines strings.Builder
	for i := range surveyed + 2 {
		fmt.Fprintf(&lines, `{"occurrenceID":"h%d","n":%d}`+"\n", min(i, surveyed), i)
	}
	w, err := Import(t.Context(), newPeer(t), writeFile(t, "a.ndjson", lines.String()), tidewater.ImportOptions{}, Options{})
	if must(t, err); w.Dropped.Count != 1 || noted(w.Summary, "replaced_id") != 1 || !strings.Contains(w.Summary.String(), `"h10000"`) {
		t.Errorf("it drops %+v, and says:\n%v", w.Dropped, w.Summary)
	}
}

func TestSummary_NamesTheRecordOfARowThatIsMendedToAnotherID(t *testing.T) {
	for name, rest := range map[string]string{"among_others": "Solea solea,h1\n", "alone": ""} {
		t.Run(name, func(t *testing.T) {
			p, text := newPeer(t), "scientificName,eventID\nGadus morrhua,h1\n"+rest
			must(t, givenCSV(text).into(t, p))
			lines, _ := converted(t, writeFile(t, "log.csv", text), Options{})
			old := gjson.Get(lines[0], terms.IDField).Str
			w, err := Import(t.Context(), p, writeFile(t, "log.csv", strings.Replace(text, "rr", "r", 1)), tidewater.ImportOptions{}, Options{})
			if must(t, err); noted(w.Summary, "gone") != 1 || !strings.Contains(w.Summary.String(), old) {
				t.Errorf("it should name %s, and says:\n%v", old, w.Summary)
			}
		})
	}
}
