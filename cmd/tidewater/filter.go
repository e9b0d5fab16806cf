package main

import (
	"cmp"
	"reflect"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
)

const filterHelp = `All filters that are given must hold, and no filter means every record. A record
that lacks a filtered field, or whose value there can't be understood, doesn't
match. A time T is a year, a month, a date, or a date and time; without a zone
it is UTC.`

// addFilterFlags gives cmd the flags that fill f.
func addFilterFlags(cmd *cobra.Command, f *tidewater.Filter) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&f.Species, "species", nil, "scientificName is exactly `NAME`; repeat it for any of several")
	flags.Var((*text)(&f.BBox), "bbox", "position inside `W,S,E,N`, edges included; W > E crosses the antimeridian")
	flags.Var((*text)(&f.WKT), "wkt", "position inside this `POLYGON` or multipolygon")
	flags.Var((*text)(&f.From), "from", "eventDate at or after `T`")
	flags.Var((*text)(&f.To), "to", "eventDate before `T`")
	flags.Var((*text)(&f.MinDepth), "min-depth", "depth at least `METRES`")
	flags.Var((*text)(&f.MaxDepth), "max-depth", "depth at most `METRES`")
	flags.Var((*idBound)(&f.IDFrom), "id-from", "id at or after `A`, as UTF-8 bytes")
	flags.Var((*idBound)(&f.IDTo), "id-to", "id before `B`, as UTF-8 bytes")
	flags.StringArrayVar(&f.Where, "where", nil, "`FIELD=VALUE` holds; may be repeated")
}

// idBound is a flag whose empty value is a bound like any other. No id is
// empty, so the least id there can be, one zero byte, is the same bound.
type idBound string

func (b *idBound) String() string { return string(*b) }
func (b *idBound) Type() string   { return "string" }

func (b *idBound) Set(s string) error {
	*b = idBound(cmp.Or(s, "\x00"))
	return nil
}

func noFilter(f tidewater.Filter) bool { return reflect.ValueOf(f).IsZero() }

// describeFilter returns the flags that would give f.
func describeFilter(f tidewater.Filter) string {
	var words []string
	add := func(flag string, values ...string) {
		for _, v := range values {
			words = append(words, "--"+flag+"="+strconv.Quote(v))
		}
	}
	add("species", f.Species...)
	for _, part := range [][2]string{
		{"bbox", f.BBox}, {"wkt", f.WKT}, {"from", f.From}, {"to", f.To},
		{"min-depth", f.MinDepth}, {"max-depth", f.MaxDepth}, {"id-from", f.IDFrom}, {"id-to", f.IDTo},
	} {
		if part[1] != "" {
			add(part[0], strings.TrimPrefix(part[1], "\x00"))
		}
	}
	add("where", f.Where...)
	return cmp.Or(strings.Join(words, " "), "every record")
}
