package index

import (
	"errors"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

const missingPrefix = "_missing="

// Missing returns the condition that a record has no value of a field, or only a blank one.
func Missing(field string) string { return missingPrefix + field }

// parseMissing is as wary of a slip as a condition is, for every record lacks a field that is misspelt.
// It always looks in lists: were _lists=false to widen a filter, Within would be wrong.
func parseMissing(text string) (*derived, error) {
	name, quoted := unquote(text)
	var c condition
	err := c.setField(name, quoted)
	if err == nil && !quoted && (name != strings.TrimSpace(name) || name == "" || strings.ContainsAny(name, ",=") && !c.IsMeasured()) {
		err = errors.New("give the name of one field; if this is one, put it in quotes")
	}
	if err != nil {
		return nil, op.BadInput("missing %q: %w", text, err)
	}
	holds := func(s record.State) bool {
		has := c.ofID || !s.Live()
		c.Each(s, func(r Reading) { has = has || !IsBlank(r.Value) })
		if !has && c.listed {
			c.eachListed(s, func(text []byte) { has = has || len(text) > 0 })
		}
		return !has
	}
	return &derived{holds, testFacet(missingPrefix+name, holds)}, nil
}

func (d *derived) isOfMissing() bool { return strings.HasPrefix(d.facet.Name, missingPrefix) }
