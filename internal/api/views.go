package api

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
)

// A view is one opening of the layer. Each description of the collection names a new one in its links, which ties the pages to
// the schema: GDAL drops the fields that the schema lacks, and if it gets no schema it guesses one, both without a word.
// A client that asks for no schema, such as QGIS, is not affected.
type view struct {
	root string // of its schema
	err  error  // why that was not given
}

const (
	maxViews    = 4096 // the latest are remembered
	maxViewName = 64
)

type views struct {
	mu     sync.Mutex
	byName map[string]view
	order  []string
}

func (v *views) set(name string, to view) {
	if name == "" || len(name) > maxViewName {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byName == nil {
		v.byName = map[string]view{}
	}
	name = strings.Clone(name) // so as not to hold the whole request
	if _, known := v.byName[name]; !known {
		if v.order = append(v.order, name); len(v.order) > maxViews {
			delete(v.byName, v.order[0])
			v.order = v.order[1:]
		}
	}
	v.byName[name] = to
}

// root returns the root of a view's schema, or otherwise if none was asked for.
func (v *views) root(name, otherwise string) (string, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	known, asked := v.byName[name]
	switch {
	case !asked:
		return otherwise, nil
	case known.err != nil:
		return "", fmt.Errorf("the layer's fields are not known, so open it again: %w", known.err)
	}
	return known.root, nil
}

var viewAndID = regexp.MustCompile(`^((?:.*?&)?view=\w+)/(.+)$`)

// moveID moves a feature's id into the path. GDAL asks for one by adding /ID to the items link, although that ends in a view.
func moveID(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == collectionPath+"/items" {
			if parts := viewAndID.FindStringSubmatch(r.URL.RawQuery); parts != nil {
				if id, err := url.PathUnescape(parts[2]); err == nil {
					r = r.Clone(r.Context())
					r.URL.Path, r.URL.RawPath, r.URL.RawQuery = r.URL.Path+"/"+id, r.URL.Path+"/"+url.PathEscape(id), parts[1]
				}
			}
		}
		next.ServeHTTP(w, r)
	})
}
