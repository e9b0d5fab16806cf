package main

import (
	"cmp"
	"errors"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/model/index"
)

const filterHelp = `All filters that are given must hold, and no filter means every record. A record
that lacks a filtered field, or whose value there can't be understood, doesn't
match. A time T is a year, a month, a date, or a date and time; without a zone
it is UTC.

A condition is a field, one of = != < <= > >=, and a value. Put it in quotes, or
the shell takes < and > for files. Numbers are compared exactly, dates by their
first instant, and a value in quotes of its own as text: --where 'locality>="M"'.
A field may be measurement:TYPE, as in --where 'measurement:length>50'.`

// neededFilterHelp is filterHelp for a command that never takes every record by default.
var neededFilterHelp = strings.Replace(filterHelp, "no filter means every record", "at least one must be given", 1)

// syncFilterHelp is filterHelp for a sync.
var syncFilterHelp = strings.Replace(filterHelp, "no filter means every record", "with none no query is fetched", 1)

// addFilterFlags gives cmd the flags that fill f.
func addFilterFlags(cmd *cobra.Command, f *tidewater.Filter) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&f.Species, "species", nil, "scientificName is exactly `NAME`; repeat it for any of several")
	flags.StringArrayVar(&f.Taxon, "taxon", nil, "in the species, genus or higher taxon `NAME`, whatever the case and authorship; repeat it for any of several")
	flags.BoolVar(&f.StatedOnly, "stated-only", false, "match a taxon only in the records that name it, with no classification")
	flags.StringArrayVar(&f.Dataset, "dataset", nil, "datasetID, datasetKey or datasetName is `NAME`; repeat it for any of several")
	flags.Var((*once)(&f.Event), "event", "of the event `ID`, or of one under it at any depth")
	flags.Var((*once)(&f.BBox), "bbox", "position inside `W,S,E,N`, edges included; W > E crosses the antimeridian")
	flags.Var((*once)(&f.WKT), "wkt", "position inside this `POLYGON` or multipolygon")
	flags.Var((*once)(&f.From), "from", "eventDate at or after `T`")
	flags.Var((*once)(&f.To), "to", "eventDate before `T`")
	flags.Var((*once)(&f.MinDepth), "min-depth", "depth at least `METRES`")
	flags.Var((*once)(&f.MaxDepth), "max-depth", "depth at most `METRES`")
	flags.Var((*idBound)(&f.IDFrom), "id-from", "id at or after `A`, as UTF-8 bytes")
	flags.Var((*idBound)(&f.IDTo), "id-to", "id before `B`, as UTF-8 bytes")
	flags.Var((*conditions)(&f.Where), "where", "this `CONDITION` holds, such as 'individualCount>=10'; may be repeated")
	flags.Var((*missing)(&f.Where), "missing", "the record lacks this `FIELD`, or has it blank; may be repeated")
	flags.Var((*absences)(&f.Where), "absences", "whether to list the records of something that was looked for and not found (default include)")
}

// addSearchFlags is addFilterFlags for a command that can make do with the records aboard.
func addSearchFlags(cmd *cobra.Command, f *tidewater.Filter) {
	addFilterFlags(cmd, f)
	cmd.Flags().BoolVar(&f.Aboard, "aboard", false, "take only the records that this peer holds, though others may match; needs no link")
}

// withAboard returns a command line with --aboard added, as a shell takes it.
func withAboard(args []string) string {
	words := []string{"tidewater"}
	for _, arg := range args {
		if !plainWord.MatchString(arg) {
			arg = "'" + strings.ReplaceAll(arg, "'", `'\''`) + "'"
		}
		words = append(words, arg)
	}
	end := len(words)
	if i := slices.Index(words, "--"); i >= 0 {
		end = i
	}
	return strings.Join(slices.Insert(words, end, "--aboard"), " ")
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// conditions is a flag that adds to a list, and unlike a plain one keeps what other flags have put there.
type conditions []string

func (c *conditions) String() string { return "" }
func (c *conditions) Type() string   { return "stringArray" }

func (c *conditions) Set(s string) error {
	*c = append(*c, s)
	return nil
}

// missing is a flag that adds a condition.
type missing []string

func (m *missing) String() string { return "" }
func (m *missing) Type() string   { return "stringArray" }

func (m *missing) Set(s string) error { return (*conditions)(m).Set(tidewater.Missing(s)) }

// absences is a flag that adds a condition.
type absences []string

func (a *absences) String() string { return "" }
func (a *absences) Type() string   { return "include|exclude|only" }

func (a *absences) Set(s string) error {
	more, err := index.Absences(s)
	*a = append(*a, more...)
	return err
}

// once is a text that can't be given twice, as the second would silently replace the first.
type once string

func (o *once) String() string { return string(*o) }
func (o *once) Type() string   { return "string" }

func (o *once) Set(s string) error {
	if *o != "" && string(*o) != s {
		return errors.New("it was given already, and can have only one value")
	}
	return (*text)(o).Set(s)
}

// idBound is a flag whose empty value is a bound like any other. No id is
// empty, so the least id there can be, one zero byte, is the same bound.
type idBound string

func (b *idBound) String() string { return string(*b) }
func (b *idBound) Type() string   { return "string" }

func (b *idBound) Set(s string) error { return (*once)(b).Set(cmp.Or(s, "\x00")) }

func noFilter(f tidewater.Filter) bool { return reflect.ValueOf(f).IsZero() }

// explainNothing says what may be a slip in a filter that has matched no record.
func (a *app) explainNothing(f tidewater.Filter, records int64) {
	if records == 0 {
		for _, doubt := range index.Doubts(index.Filter(f)) {
			a.note("tidewater: warning: nothing matches: %s", doubt)
		}
	}
}

// describeFilter returns the flags that would give f.
func describeFilter(f tidewater.Filter) string {
	if f.IDFrom == tidewater.AllTaxa().IDFrom {
		return "the whole classification"
	}
	var words []string
	add := func(flag string, values ...string) {
		for _, v := range values {
			words = append(words, "--"+flag+"="+strconv.Quote(v))
		}
	}
	add("species", f.Species...)
	add("taxon", f.Taxon...)
	if f.StatedOnly {
		words = append(words, "--stated-only")
	}
	add("dataset", f.Dataset...)
	for _, part := range [][2]string{
		{"event", f.Event}, {"bbox", f.BBox}, {"wkt", f.WKT}, {"from", f.From}, {"to", f.To},
		{"min-depth", f.MinDepth}, {"max-depth", f.MaxDepth}, {"id-from", f.IDFrom}, {"id-to", f.IDTo},
	} {
		if part[1] != "" {
			add(part[0], strings.TrimPrefix(part[1], "\x00"))
		}
	}
	add("where", f.Where...)
	return cmp.Or(strings.Join(words, " "), "every record")
}
