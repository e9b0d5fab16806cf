package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
)

// A view is one opening of the layer. Each description of the collection names a new one in its links, which ties the pages to
// the schema: GDAL drops the fields that the schema lacks, and if it gets no schema it guesses one, both without a word.
// A client that asks for no schema, such as QGIS, has none.
type view struct {
	root    string            // of its schema
	stale   *tidewater.Stale  // if that was an old head
	filter  [sha256.Size]byte // the digest of its filter
	records int64             // that match that
	layer   export.Layer
	err     error // why its schema was not given

	ofOneName bool              // its address has a scientificName, which is then no condition of GDAL's
	sought    [sha256.Size]byte // the digest of the last such condition and its filter,
	spellings []string          // and the names that meet it
}

func digestOf(f tidewater.Filter, names ...string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%#v%q", f, names))
}

const (
	maxViews    = 4096 // the latest are remembered
	maxViewName = 64
)

type views struct {
	mu     sync.Mutex
	byName map[string]view
	order  []string

	run             string // tells this server's names from those before a restart
	last, forgotten uint64 // the highest numbers of a view, and of one that is no longer in byName
}

func (v *views) newName() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.run == "" {
		v.run = rand.Text() + "_"
	}
	v.last++
	return v.run + strconv.FormatUint(v.last, 10)
}

// number returns 0 for a name that this server did not give.
func (v *views) number(name string) uint64 {
	digits, ok := strings.CutPrefix(name, v.run)
	if n, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && n <= v.last {
		return n
	}
	return 0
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
			v.forgotten = max(v.forgotten, v.number(v.order[0]))
			delete(v.byName, v.order[0])
			v.order = v.order[1:]
		}
	}
	v.byName[name] = to
}

// get returns a view, which has no root if no schema was asked for.
func (v *views) get(name string) (view, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	known, asked := v.byName[name]
	switch {
	case !asked && name != "" && v.number(name) <= v.forgotten:
		return view{}, op.BadInput("the layer was opened before a restart, or long ago, so open it again")
	case known.err != nil:
		return view{}, fmt.Errorf("the layer's fields are not known, so open it again: %w", known.err)
	}
	return known, nil
}

var viewAndID = regexp.MustCompile(`^((?:.*?&)?view=\w+)/(.*)$`)

type wantedID struct{}

// moveID moves a feature's id into the context. GDAL asks for one by adding /ID to the items link, although that ends in a view.
func moveID(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == collectionOf(r).path+"/items" {
			if parts := viewAndID.FindStringSubmatch(r.URL.RawQuery); parts != nil {
				r = r.Clone(context.WithValue(r.Context(), wantedID{}, parts[2]))
				r.URL.RawQuery = parts[1]
			}
		}
		next.ServeHTTP(w, r)
	})
}
