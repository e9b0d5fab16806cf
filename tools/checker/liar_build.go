//go:build linux

package main

import (
	"embed"
	"path"
)

//go:embed testdata/liar
var liarSource embed.FS

// liarEdits make the product into a station that lies whenever package lie tells it to.
func liarEdits() []edit {
	const (
		link    = "tidewater/internal/net/link/"
		settle  = "tidewater/internal/merge/settle/"
		station = "tidewater/internal/station/"
		flight  = station + "flight/"
	)
	edits := []edit{
		{settle + "stage.go", "w.rows.Add(w.key, w.row)", `w.rows.Add(w.key, spoil("sorted-rows", w.row))`},
		{settle + "batch.go", "\t\treturn state, nil\n", "return spoil(`documents`, state), nil\n"},
		{settle + "build.go", "was, is := digestOf(old), digestOf(state)",
			`truth := state; state = spoil("derived-rows", state); was, is := digestOf(old), digestOf(state)`},
		{settle + "build.go", "return state, e.deriver.Moves(", "return truth, e.deriver.Moves("},
		{settle + "tally.go", "return value, err", `return spoil("segments", value), err`},
		{flight + "flight.go", "root, err := f.makeRoot(ctx, a)", "root, err := f.makeFalseRoot(ctx, a)"},
		{flight + "flight.go", "f.ancestry.Summaries.Of(a.Tip.Hash).Holds", "overclaim(f.ancestry.Summaries.Of(a.Tip.Hash).Holds, f.role())"},
		{flight + "sign.go", "r.stamp(ctx, root, leads, *s)", "r.falseStamp(ctx, root, leads, *s)"},
		{link + "stream.go", "func (s *Stream) Queue(v any) error {", "func (s *Stream) Queue(v any) error { v = Tamper(s.Peer(), v)"},
		{station + "station.go", "s.driver.start()", "s.startLying(); s.driver.start()"},
		{station + "station.go", "s.serveVote)", "s.serveFalseBallot)"},
		{station + "portcall.go", "return stream.Send(exchange.Notice{Result: &result})",
			"return stream.Send(exchange.Notice{Result: new(c.callFresh(ctx, result))})"},
	}
	for _, pkg := range []string{link, settle, station, flight} {
		source, _ := liarSource.ReadFile("testdata/liar/" + path.Base(pkg) + ".go") // without it, the build fails
		edits = append(edits, edit{pkg + "liar.go", "", string(source)})
	}
	return edits
}
