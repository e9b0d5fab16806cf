package api

import (
	"bytes"
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
)

// GDAL's = ignores the case of ASCII letters. It leaves a condition on scientificName to the peer, and believes the answer.

// wantedNames returns the readings of the parameter scientificName, the likelier first. A form writes a space as +,
// while GDAL writes it as %20, and leaves a + as it is.
func wantedNames(rawQuery string) []string {
	for param := range strings.SplitSeq(rawQuery, "&") {
		key, value, _ := strings.Cut(param, "=")
		if name, _ := url.QueryUnescape(key); name != "scientificName" { // checkParams has parsed it
			continue
		}
		ofForm, _ := url.QueryUnescape(value)
		ofGDAL, _ := url.PathUnescape(value)
		if strings.Contains(value, "%20") || ofForm == ofGDAL {
			return []string{ofGDAL}
		}
		return []string{ofForm, ofGDAL}
	}
	return nil
}

// withNames narrows a filter to the records that have exactly one of some names.
func withNames(f tidewater.Filter, names []string) tidewater.Filter {
	allowed := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return strings.TrimSpace(name) == "" || len(f.Species) > 0 && !slices.Contains(f.Species, name)
	})
	if len(allowed) > 0 {
		f.Species = allowed
	} else if len(names) > 0 {
		f.Where = append(slices.Clip(f.Where), `scientificName="`+names[0]+`"`)
	}
	return f
}

// spellingsIn returns some names, and the others that a filter's records have for them in another case, at a view's
// root. The view remembers the last, for its later pages.
func (s *server) spellingsIn(ctx context.Context, viewName string, v view, f tidewater.Filter, names []string) ([]string, error) {
	sought := digestOf(f, names...)
	if v.sought == sought {
		return v.spellings, nil
	}
	if words := strings.Fields(names[0]); len(f.Taxon) == 0 && len(names) == 1 && len(words) > 0 && isPlainWord(words[0]) {
		f.Taxon, f.StatedOnly = words[:1], true // which ignores case too
	}
	var lines bytes.Buffer
	if _, err := s.db.Summary(ctx, tidewater.SummaryQuery{Filter: f, By: []string{"scientificName"}, Root: v.root}, &lines); err != nil {
		return nil, err
	}
	v.sought, v.spellings = sought, slices.Clone(names)
	for line := range bytes.Lines(lines.Bytes()) {
		spelt := gjson.GetBytes(line, "scientificName").Str
		if slices.ContainsFunc(names, func(name string) bool { return name != spelt && lowerASCII(name) == lowerASCII(spelt) }) {
			v.spellings = append(v.spellings, spelt)
		}
	}
	s.views.set(viewName, v)
	return v.spellings, nil
}

func lowerASCII(text string) string {
	return strings.Map(func(c rune) rune {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		return c
	}, text)
}

func isPlainWord(word string) bool {
	return !strings.ContainsFunc(lowerASCII(word), func(c rune) bool { return c < 'a' || c > 'z' })
}
