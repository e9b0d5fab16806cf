package version_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/version"
	_ "tidewater/internal/front/control" // so that go test doesn't reuse a result after a change to what is described
)

// Off, or no change could fail a test. Turn it on after raising a version (journal/versions.md). It has no gain to measure.
var update = flag.Bool("update", false, "write the golden files of the versions that are dated today")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// dateOf finds a version in the list of changes.
func dateOf(t *testing.T, subject string, number int) string {
	entry := regexp.MustCompile(fmt.Sprintf(`(?m)^//\t(\d{4}-\d\d-\d\d) +%s %d +\S`, subject, number)).FindSubmatch(must(os.ReadFile("version.go")))
	if entry == nil {
		t.Fatalf("version.go has no dated line for %s %d", subject, number)
	}
	return string(entry[1])
}

// updating reports whether a version's golden files are to be written. After
// its day a version may be in use, and then a change needs a new number.
func updating(t *testing.T, subject string, number int) bool {
	date := dateOf(t, subject, number)
	return *update && date >= time.Now().UTC().Format(time.DateOnly)
}

func render(items map[string]string) []byte {
	var b bytes.Buffer
	for _, item := range slices.SortedFunc(maps.Keys(items), func(a, b string) int { return cmp.Or(cmp.Compare(items[a], items[b]), cmp.Compare(a, b)) }) {
		if items[item] != "" {
			fmt.Fprintf(&b, "# %s\n", items[item])
		}
		b.WriteString(item + "\n\n")
	}
	return b.Bytes()
}

func parse(text []byte) map[string]string {
	items := map[string]string{}
	for item := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		var label string
		if labelled, ok := strings.CutPrefix(item, "# "); ok {
			label, item, _ = strings.Cut(labelled, "\n")
		}
		items[item] = label
	}
	return items
}

func without(items, others map[string]string) map[string]string {
	items = maps.Clone(items)
	maps.DeleteFunc(items, func(item, _ string) bool { _, ok := others[item]; return ok })
	return items
}

func TestGoldenMessagesAndNotes(t *testing.T) {
	t.Parallel()
	found := describe(t, "../../..")
	for subject, number := range map[string]int{"folder": version.Folder, "protocol": version.Protocol, "shore": version.Shore, "socket": version.Socket} {
		file := fmt.Sprintf("testdata/%s-%d.txt", subject, number)
		if updating(t, subject, number) {
			check(t, os.WriteFile(file, render(found[subject]), 0o644))
		}
		text, err := os.ReadFile(file)
		if err != nil {
			t.Errorf("%v; run make golden", err)
			continue
		}
		golden := parse(text)
		if gone, added := without(golden, found[subject]), without(found[subject], golden); len(gone)+len(added) > 0 {
			t.Errorf("%s %d has changed. Raise its number in version.go, date its line there, and run make golden; see CONTRIBUTING.md.\n"+
				"--- Only in %s:\n%s--- Only in the source:\n%s", subject, number, file, render(gone), render(added))
		}
	}
}
