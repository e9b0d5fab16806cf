package dwc

import (
	"fmt"
	"strings"
	"testing"

	"tidewater"
)

func TestSummary_NamesALineThatIsNumberedPastTheSurvey(t *testing.T) {
	var lines strings.Builder
	for i := range surveyed + 2 {
		fmt.Fprintf(&lines, `{"occurrenceID":"h%d","n":%d}`+"\n", min(i, surveyed), i)
	}
	w, err := Import(t.Context(), newPeer(t), writeFile(t, "a.ndjson", lines.String()), tidewater.ImportOptions{}, Options{})
	if must(t, err); w.Numbered.Count != 1 || noted(w.Summary, "repeated_id") != 1 || !strings.Contains(w.Summary.String(), `"h10000"`) {
		t.Errorf("it numbers %+v, and says:\n%v", w.Numbered, w.Summary)
	}
}
