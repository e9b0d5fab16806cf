package dwc

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tidewater/internal/base/op"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// scopes tells the database how ids were made, so that it knows rows which it has under other ids.
type scopes struct {
	told   []string
	untold *importer.Scope // that of the row which is about to be written
	named  map[string]bool // the fields that tables have columns for
}

// noteScope takes in a row whose id is made under a name. keyed says that nothing but the name depends on its fields.
func (d *identifier) noteScope(name string, o object.Object, keyed bool) {
	if d.scopes == nil || len(d.scopes.told) == importer.MaxScopes || slices.Contains(d.scopes.told, name) {
		return
	}
	s := &importer.Scope{Columns: len(d.options.IDColumns) > 0, Prefix: d.options.IDPrefix, Name: object.ToUTF8(name), Package: d.options.Dataset == "" && name == norm.NFC.String(d.metadata)}
	s.Unread = slices.Sorted(maps.Values(d.formerly))
	for _, other := range []string{d.metadata, o.Text("datasetID"), o.Text("datasetName"), d.fileName} {
		if other = norm.NFC.String(other); other != "" && other != name && !slices.Contains(s.Others, other) {
			s.Others = append(s.Others, other)
		}
	}
	if mapping, same := d.advise(o, keyed); len(same) > 0 {
		s.Advice = fmt.Sprintf("%s; add %s, or to keep those columns as they are, %s", adviceOnIDs, mapFlags(mapping), mapFlags(same))
		d.sum.advised = mapping
	}
	d.scopes.told, d.scopes.untold = append(d.scopes.told, strings.Clone(name)), s
}

const adviceOnIDs = "some columns look like standard terms under other names, and to use them later would change the ids that are made, " +
	"so nothing was imported"

// advise returns the mapping that the summary would suggest, and one that keeps those of its columns that would change ids.
func (d *identifier) advise(o object.Object, keyed bool) (mapping, same map[string]string) {
	names := slices.Collect(maps.Keys(d.scopes.named))
	for _, f := range o {
		names = append(names, f.Name)
	}
	slices.Sort(names)
	mapping, same = suggestMap(slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })), map[string]string{}
	for from, to := range mapping {
		if _, decided := d.options.Map[from]; decided {
			delete(mapping, from)
		} else if d.isMadeOf(to, o, keyed) {
			same[from] = from
		}
	}
	return mapping, same
}

// isMadeOf reports whether a row's id would be made of a field, if it had that.
func (d *identifier) isMadeOf(name string, o object.Object, keyed bool) bool {
	switch name {
	case terms.IDField:
		return true
	case "datasetID", "datasetName":
		return d.options.Dataset == "" && d.metadata == "" && !o.Has("datasetID")
	case "scientificName", "eventID", "catalogNumber":
		return !keyed
	case "eventDate", "decimalLatitude", "decimalLongitude":
		return !keyed && !o.Has("eventID")
	}
	return false
}

// take returns the scope that the next line is to start with, or nil.
func (s *scopes) take() []byte {
	if s.untold == nil {
		return nil
	}
	text, _ := json.Marshal(s.untold) // plain data can't fail
	s.untold = nil
	return text
}

// withAdvice adds its mapping to a refusal that gives a scope's advice.
func (s *Summary) withAdvice(err error) error {
	if errors.Is(err, op.ErrBadInput) && strings.Contains(err.Error(), adviceOnIDs) {
		return &HeadingError{err, s.advised}
	}
	return err
}
