package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// top is the way from this package to the top of the repository.
const top = "../.."

// A repository is what the documents can refer to. Its paths are from the top.
type repository struct {
	paths map[string]bool // of files and folders
	pages map[string]page // the Markdown files
	tests []string
}

var testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w*)\(`)

func readRepository(t *testing.T) *repository {
	t.Helper()
	r := &repository{paths: map[string]bool{}, pages: map[string]page{}}
	files := os.DirFS(top)
	err := fs.WalkDir(files, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() && name != "." && (d.Name() == "node_modules" || strings.HasPrefix(d.Name(), ".")) {
			return fs.SkipDir
		}
		r.paths[name] = true
		return r.read(files, name)
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *repository) read(files fs.FS, name string) error {
	switch {
	case strings.HasSuffix(name, ".md"):
		text, err := fs.ReadFile(files, name)
		r.pages[name] = page{name, codeBlock.ReplaceAllString(string(text), "\n")}
		return err
	case strings.HasSuffix(name, "_test.go"):
		text, err := fs.ReadFile(files, name)
		r.tests = append(r.tests, groups(testFunction, string(text))...)
		return err
	}
	return nil
}

// besideTheCode are the pages outside docs that are held to the same checks.
var besideTheCode = []string{"examples/README.md", "test/attack/README.md", "tools/checker/PROMISES.md"}

// manual returns the pages that describe the code as it is. The journal's entries describe it as it was.
func (r *repository) manual() (pages []page) {
	for name, p := range r.pages {
		if dir := path.Dir(name); dir == "." || dir == "docs" || slices.Contains(besideTheCode, name) {
			pages = append(pages, p)
		}
	}
	return pages
}

func (r *repository) hasEnd(end string) bool {
	for name := range r.paths {
		if strings.HasSuffix("/"+name, "/"+end) {
			return true
		}
	}
	return false
}

// A page is a Markdown file, less its blocks of code.
type page struct{ path, text string }

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```|\n(?:\n    [^\n]*)+")
	codeSpan    = regexp.MustCompile("`([^`]+)`")
	link        = regexp.MustCompile(`\]\(([^()\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*?) *$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// groups returns the first group of each match.
func groups(pattern *regexp.Regexp, text string) (found []string) {
	for _, m := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, m[1])
	}
	return found
}

func codeIn(text string) []string { return groups(codeSpan, text) }

func (p page) links() []string { return groups(link, codeSpan.ReplaceAllString(p.text, "")) }

// anchors returns those of the headings, as GitHub makes them: in lower case, with no punctuation, with hyphens for
// spaces, and with a number after each repeat.
func (p page) anchors() (anchors []string) {
	for _, h := range groups(heading, p.text) {
		plain := notInAnchor.ReplaceAllString(strings.ToLower(link.ReplaceAllString(h, "")), "")
		plain = strings.ReplaceAll(plain, " ", "-")
		anchor := plain
		for n := 1; slices.Contains(anchors, anchor); n++ {
			anchor = fmt.Sprintf("%s-%d", plain, n)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}
