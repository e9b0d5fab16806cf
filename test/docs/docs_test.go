// Package docs checks that what the Markdown files name exists: links, anchors, tests, paths and functions.
// It also holds the packages to the layers that the design gives.
package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestLinks(t *testing.T) {
	r := readRepository(t)
	for _, p := range r.pages {
		for _, link := range p.links() {
			u, err := url.Parse(link)
			if err != nil {
				t.Errorf("%s: %v", p.path, err)
				continue
			}
			if u.IsAbs() {
				continue
			}
			target := p.path
			if u.Path != "" {
				target = path.Join(path.Dir(p.path), u.Path)
			}
			if !r.paths[target] {
				t.Errorf("%s links to %s, which doesn't exist", p.path, link)
			} else if to, ok := r.pages[target]; ok && u.Fragment != "" && !slices.Contains(to.anchors(), u.Fragment) {
				t.Errorf("%s links to %s, which has no such heading", p.path, link)
			}
		}
	}
}

// A test's name may have … for any text, and a subtest after a slash, which is not checked.
var testName = regexp.MustCompile(`^((?:Test|Fuzz|Benchmark)[A-Z…][\w…]*)(?:/\S+)?$`)

func TestNamedTests(t *testing.T) {
	r := readRepository(t)
	for _, p := range r.manual() {
		for _, code := range codeIn(p.text) {
			if m := testName.FindStringSubmatch(code); m != nil {
				name := regexp.MustCompile("^" + strings.ReplaceAll(m[1], "…", ".*") + "$")
				if !slices.ContainsFunc(r.tests, name.MatchString) {
					t.Errorf("%s names the test %s, which doesn't exist", p.path, code)
				}
			}
		}
	}
}

var (
	wholePath = regexp.MustCompile(`^(?:cmd|docs|examples|internal|journal|packaging|test|tools|web)/[\w./-]*$`)
	// The end of a source file's path is enough where the text has named its folder.
	endOfPath = regexp.MustCompile(`^[\w/-]+\.(?:go|txtar)$`)
)

func TestNamedPaths(t *testing.T) {
	r := readRepository(t)
	for _, p := range r.manual() {
		for _, code := range codeIn(p.text) {
			if wholePath.MatchString(code) && !r.paths[path.Clean(code)] || endOfPath.MatchString(code) && !r.hasEnd(code) {
				t.Errorf("%s names the path %s, which doesn't exist", p.path, code)
			}
		}
	}
}

// A step through the code is a row of a table that starts with a file, and then some of its functions.
var step = regexp.MustCompile("(?m)^\\| `([\\w/]+\\.go)` \\|([^|]*)\\|")

func TestStepsThroughTheCode(t *testing.T) {
	r := readRepository(t)
	steps := step.FindAllStringSubmatch(r.pages["docs/design.md"].text, -1)
	if len(steps) == 0 {
		t.Fatal("docs/design.md has no steps")
	}
	for _, s := range steps {
		declared := functionsOf(t, s[1])
		for _, name := range codeIn(s[2]) {
			if !slices.Contains(declared, name) {
				t.Errorf("docs/design.md names %s in %s, which has no such function", name, s[1])
			}
		}
	}
}

// functionsOf returns the functions of a Go file, with methods as Type.Method.
func functionsOf(t *testing.T, name string) (functions []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path.Join(top, name), nil, parser.SkipObjectResolution)
	if err != nil {
		t.Error(err)
		return nil
	}
	for _, d := range file.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Recv == nil {
			functions = append(functions, f.Name.Name)
		} else if ok {
			receiver := strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")
			functions = append(functions, receiver+"."+f.Name.Name)
		}
	}
	return functions
}

var knownBug = regexp.MustCompile(`^TestKnownBug\w+$`)

// A test that is expected to fail shows an open bug or a proved limit.
func TestKnownIssues(t *testing.T) {
	const bugs, limits = "README.md", "journal/proved-limits.md"
	r := readRepository(t)
	entries := map[string]int{}
	for _, list := range []string{bugs, limits} {
		for _, code := range codeIn(r.pages[list].text) {
			if !knownBug.MatchString(code) {
				continue
			}
			entries[code]++
			if !slices.Contains(r.tests, code) {
				t.Errorf("%s has an entry for %s, which is gone", list, code)
			}
		}
	}
	for _, name := range r.tests {
		if knownBug.MatchString(name) && entries[name] != 1 {
			t.Errorf("%s and %s have %d entries for %s, and must have one", bugs, limits, entries[name], name)
		}
	}
}

func TestJournalIndex(t *testing.T) {
	r := readRepository(t)
	links := r.pages["journal/README.md"].links()
	for name := range r.pages {
		if dir, file := path.Split(name); dir == "journal/" && file != "README.md" && !slices.Contains(links, file) {
			t.Errorf("journal/README.md doesn't list %s", file)
		}
	}
}
