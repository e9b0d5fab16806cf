package docs

import (
	"bytes"
	"go/parser"
	"go/token"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// layers are those of docs/design.md, from the bottom up. The top folder's is "".
var layers = []string{"base", "store", "model", "merge", "db", "net", "station", "peer", "", "front"}

// layerOf returns the height of a folder's layer, or -1 if it is in none.
func layerOf(dir string) int {
	rest, internal := strings.CutPrefix(dir, "internal/")
	if layer, _, _ := strings.Cut(rest, "/"); internal {
		return slices.Index(layers, layer)
	} else if dir == "." {
		return slices.Index(layers, "")
	}
	return -1
}

func TestLayers(t *testing.T) {
	checked := 0
	for name := range readRepository(t).paths {
		own := layerOf(path.Dir(name))
		if own < 0 || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(top, name), nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			rest, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`)+"/", "tidewater/")
			dir := path.Clean(rest)
			if !ours || dir == "internal/net/member" && own >= slices.Index(layers, "model") {
				continue
			}
			if checked++; layerOf(dir) > own {
				t.Errorf("%s imports %s, of a layer above its own", name, spec.Path.Value)
			}
		}
	}
	if checked == 0 {
		t.Error("no import was checked")
	}
}

// A stack overflow ends the process, and gjson.Valid recurses as deep as its input nests.
func TestOnlyOnePlaceValidatesWithGJSON(t *testing.T) {
	var callers []string
	for name := range readRepository(t).paths {
		if layerOf(path.Dir(name)) < 0 && !strings.HasPrefix(name, "cmd/") || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			continue
		}
		if source, err := os.ReadFile(path.Join(top, name)); err != nil {
			t.Fatal(err)
		} else if bytes.Contains(source, []byte("gjson.Valid")) {
			callers = append(callers, name)
		}
	}
	if !slices.Equal(callers, []string{"internal/model/record/depth.go"}) {
		t.Errorf("gjson.Valid is in %v; call record.ValidJSON", callers)
	}
}
