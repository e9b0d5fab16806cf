package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestConsentCoversOnlyWhatWasCounted(t *testing.T) {
	t.Parallel()
	marked := func(n int, by string) string {
		return strings.ReplaceAll(records("a", n, 0), "}\n", `,"by":"`+by+`"}`+"\n")
	}
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.ndjson")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, c := range []struct {
		args      []string
		questions int
		conflict  string // the field, if each of the first twelve records is to have one
	}{
		{[]string{"delete", "--id-from", "a"}, 1, "_deleted"},
		{[]string{"commit", file(puts(marked(12, "boat")))}, 1, "by"},
		{[]string{"import", file(marked(30, "boat")), "--replace"}, 2, ""},
	} {
		t.Run(c.args[0], func(t *testing.T) {
			t.Parallel()
			shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
			shore.must(records("a", 12, 0), "import", "-")
			boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
			boat.serve()
			boat.must("", "sync")
			_, screen := boat.answering(func() {
				shore.must(puts(marked(30, "shore")), "commit", "-")
				shore.must("", "sync")
				boat.must("", "sync")
			}, "y\nn\n", c.args...)
			if strings.Count(screen, "Go on?") != c.questions {
				t.Errorf("the terminal has %q", screen)
			}
			if n := boat.must("", "query", "--count"); n != "30" {
				t.Errorf("%s of 30 records are left", n)
			}
			if c.conflict == "" && boat.must("", "query", "--where=by=shore", "--count") != "30" {
				t.Error("records were replaced without consent")
			} else if listed := boat.must("", "conflicts"); c.conflict != "" && strings.Count(listed, `"field":"`+c.conflict+`"`) != 12 {
				t.Errorf("the conflicts are %s", listed)
			}
		})
	}
}
