package api

import (
	"cmp"
	"fmt"
	"html"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const htmlType = "text/html"

// ogcDefinition describes only the standard's paths, and from the landing page on, which is how GDAL looks for a layer's filters.
func ogcDefinition(r *http.Request) (doc map[string]any, err error) {
	if err := yaml.Unmarshal(openAPIDocument, &doc); err != nil {
		return nil, err
	}
	paths := map[string]any{}
	for name, operations := range doc["paths"].(map[string]any) {
		if rest, ok := strings.CutPrefix(name, "/ogc"); ok {
			paths[cmp.Or(rest, "/")] = operations
		}
	}
	doc["paths"], doc["servers"] = paths, []any{map[string]string{"url": address(r, "/ogc")}}
	return doc, nil
}

func (s *server) ogcAPI(out *reply, r *http.Request) error {
	doc, err := ogcDefinition(r)
	if err != nil {
		return err
	}
	return out.jsonAs(openAPIType, doc)
}

// ogcManual gives the same definition for people to read. It uses no template, as the linker would then keep every method
// of every type: that costs 10 MB of the binary, and 3 MiB of an idle boat.
func (s *server) ogcManual(out *reply, r *http.Request) error {
	doc, err := ogcDefinition(r)
	if err != nil {
		return err
	}
	shared, paths := objectAt(objectAt(doc, "components"), "parameters"), objectAt(doc, "paths")
	info := objectAt(doc, "info")
	out.header.Set("Content-Type", htmlType+"; charset=utf-8")
	fmt.Fprintf(out, manualHead, escapedAt(info, "title"), escapedAt(info, "description"), html.EscapeString(address(r, "/ogc")))
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		item := objectAt(paths, name)
		get := objectAt(item, "get")
		fmt.Fprintf(out, "<h2>GET %s</h2>\n<p>%s</p>\n<details><summary>Parameters</summary>\n<dl>\n", html.EscapeString(name), escapedAt(get, "summary"))
		own, _ := get["parameters"].([]any)
		common, _ := item["parameters"].([]any)
		for _, p := range slices.Concat(own, common) {
			parameter := p.(map[string]any)
			if ref, ok := parameter["$ref"].(string); ok {
				parameter = objectAt(shared, path.Base(ref))
			}
			fmt.Fprintf(out, "<dt><code>%s</code></dt><dd>%s</dd>\n", escapedAt(parameter, "name"), escapedAt(parameter, "description"))
		}
		fmt.Fprintln(out, "</dl>\n</details>")
	}
	_, err = fmt.Fprintln(out, "</html>") // a spool's failure sticks
	return err
}

func objectAt(object map[string]any, key string) map[string]any { return object[key].(map[string]any) }

func escapedAt(object map[string]any, key string) string {
	text, _ := object[key].(string)
	return html.EscapeString(text)
}

const manualHead = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>%[1]s: OGC API - Features</title>
<h1>%[1]s: OGC API - Features</h1>
<p>%[2]s</p>
<p>These paths are under <code>%[3]s</code>.</p>
`
