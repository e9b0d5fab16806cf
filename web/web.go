// Package web holds the page that a peer serves beside its HTTP API: plain
// JavaScript modules in static/, with no build step.
//
// The map's libraries and coastlines come from npm. `make web` copies them to
// static/lib, from where they are compiled into the binary, so that the page
// needs no internet. A binary built without them works, and its page says what
// is missing.
package web

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// Handler serves the page at / and its files under /static/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Path
		if name == "/" {
			name = "/static/index.html"
		}
		http.ServeFileFS(w, r, files, name)
	})
}
