package dwc

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func zipped(t testing.TB, files map[string]string) string {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	for name, content := range files {
		f, err := z.Create(name)
		must(t, err)
		_, err = f.Write([]byte(content))
		must(t, err)
	}
	must(t, z.Close())
	return b.String()
}

func gzipped(t testing.TB, content string) string {
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	_, err := z.Write([]byte(content))
	must(t, err)
	must(t, z.Close())
	return b.String()
}

// converted returns a file's records as lines.
func converted(t testing.TB, path string, o Options) ([]string, Summary) {
	t.Helper()
	var out strings.Builder
	sum, err := Convert(t.Context(), path, o, &out)
	must(t, err)
	return strings.FieldsFunc(out.String(), func(r rune) bool { return r == '\n' }), sum
}

// canonical sorts a record's fields with another JSON library than the product's.
func canonical(t testing.TB, record string) string {
	t.Helper()
	d := json.NewDecoder(strings.NewReader(record))
	d.UseNumber()
	var v map[string]any
	if err := d.Decode(&v); err != nil {
		t.Fatalf("%v in %s", err, record)
	}
	text, err := json.Marshal(v)
	must(t, err)
	return string(text)
}

func wantRecords(t testing.TB, got []string, want ...string) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d records, want %d; the first are %q", len(got), len(want), got[:min(len(got), 5)])
	}
	for i := range got {
		if got[i] != want[i] && canonical(t, got[i]) != canonical(t, want[i]) {
			t.Fatalf("record %d:\n got %s\nwant %s", i, canonical(t, got[i]), canonical(t, want[i]))
		}
	}
}

func noted(s Summary, kind string) int64 {
	for _, n := range s.Notes {
		if n.Kind == kind {
			return n.Count
		}
	}
	return 0
}
