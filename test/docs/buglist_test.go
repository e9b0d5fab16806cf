package docs

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var rowOfKnownBugs = regexp.MustCompile(`(?m)^\| K(\d+) \|[^|]+\| \[(Fixed|No bug|Proved|Open)\]\(([^)]+)\)[^|]*\|([^|]+)\|$`)

// Each row has one end, and its tests exist. The known issues name an open row's test, or link to its account.
func TestRowsOfKnownBugs(t *testing.T) {
	r := readRepository(t)
	_, rows, _ := strings.Cut(r.pages["journal/bug-list.md"].text, "## The 205 rows")
	_, issues, _ := strings.Cut(r.pages["README.md"].text, "## Known issues")
	ends := map[string]int{}
	for _, row := range rowOfKnownBugs.FindAllStringSubmatch(rows, -1) {
		number, end, account := row[1], row[2], path.Join("journal", row[3])
		ends[number]++
		listed := strings.Contains(issues, "("+account+")")
		for _, code := range codeIn(row[4]) {
			if m := testName.FindStringSubmatch(code); m != nil && !slices.Contains(r.tests, m[1]) {
				t.Errorf("K%s names the test %s, which doesn't exist", number, code)
			}
			listed = listed || knownBug.MatchString(code) && strings.Contains(issues, code)
		}
		if end == "Open" && !listed {
			t.Errorf("K%s is open, and not in the known issues", number)
		}
	}
	for number := 1; number <= 205; number++ {
		if n := ends[strconv.Itoa(number)]; n != 1 {
			t.Errorf("K%d has %d ends, and must have one", number, n)
		}
	}
}
