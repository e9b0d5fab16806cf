package dwc

import (
	"errors"
	"runtime/debug"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
)

// An overflow of the stack ends the process, and so the test.
func TestConvert_NeverRecursesIntoDeepJSON(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	deep := strings.Repeat("[", 900_000)
	line := `{"occurrenceID":"a","year":2020,"x":` + deep + "}\n"
	_, err := Import(t.Context(), newPeer(t), writeFile(t, "a.ndjson", line), tidewater.ImportOptions{}, Options{})
	if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), "nests more than 256 deep") {
		t.Errorf("an import gives %.200v", err)
	}
	for name, file := range map[string]struct {
		content string
		refused bool
	}{
		"read.ndjson":   {line, true},
		"list.json":     {content: "[" + line + "]", refused: true},
		"shape.geojson": {content: `{"type":"Feature","properties":{"occurrenceID":"a"},"geometry":{"coordinates":` + deep + "}}", refused: true},
		"cell.csv":      {content: "occurrenceID,scientificName,measurements\na,Mola mola," + deep + "\n"},
	} {
		var out strings.Builder
		_, err := Convert(t.Context(), writeFile(t, name, file.content), Options{}, &out)
		if file.refused != errors.Is(err, op.ErrBadInput) || !file.refused && !strings.Contains(out.String(), deep) {
			t.Errorf("%s gives %d bytes, and %.200v", name, out.Len(), err)
		}
	}
}
