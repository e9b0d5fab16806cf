package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
)

// fileType is that of a file to import. Like JSON's, no other site can send it without asking first.
const fileType = "application/octet-stream"

var importParams = []string{"name", "dry_run", "replace", "corrects", "ask", "message", "map", "sheet", "dataset", "id_prefix", "title", "licence", "citation",
	"decimal", "date_format", "positions", "update", "parent", "event_records", "id_columns", "edited", "untouched"}

func importFile(db tidewater.FullDB, out *reply, r *http.Request) error {
	p := r.URL.Query()
	how := tidewater.ImportOptions{Message: p.Get("message"), Parent: p.Get("parent"), Edited: p.Get("edited"), Untouched: p.Get("untouched")}
	o := dwc.Options{
		Stdin: r.Body, Name: p.Get("name"), Sheet: p.Get("sheet"), Dataset: p.Get("dataset"), IDPrefix: p.Get("id_prefix"),
		Credit:   tidewater.Credit{Title: p.Get("title"), Licence: p.Get("licence"), Citation: p.Get("citation")},
		Spelling: dwc.Spelling{Decimal: p.Get("decimal"), DateFormat: p.Get("date_format"), Positions: p.Get("positions")},
	}
	if strings.ContainsAny(o.Name, `/\`) {
		return op.BadInput("name must be a file's name without its folder, not %q", o.Name)
	}
	var err error
	for name, flag := range map[string]*bool{
		"dry_run": &how.DryRun, "replace": &how.Replace, "corrects": &how.Corrects, "ask": &how.Ask,
		"update": &how.Update, "event_records": &o.EventRecords,
	} {
		if *flag, err = boolOf(p, name); err != nil {
			return err
		}
	}
	if p.Has("id_columns") {
		o.IDColumns = strings.Split(p.Get("id_columns"), ",")
	}
	if o.Map, err = dwc.ParseMap(p["map"]); err != nil {
		return err
	}
	return out.result(dwc.Import(r.Context(), db, "-", how, o))
}

// check lists the flaws that edits would write.
func (s *server) check(out *reply, r *http.Request) error {
	var body struct {
		Edits []json.RawMessage `json:"edits"`
	}
	err := readBody(r, &body)
	return out.result(map[string]any{"flaws": list(flawsOf(body.Edits))}, err)
}

// maxWarnings bounds the flaws that are listed for a commit.
const maxWarnings = 100

func flawsOf(edits []json.RawMessage) (flaws []dwc.Flaw) {
	for _, edit := range edits {
		if flaws = append(flaws, dwc.EditFlaws(string(edit))...); len(flaws) >= maxWarnings {
			return flaws[:maxWarnings]
		}
	}
	return flaws
}

func (s *server) flaws(out *reply, r *http.Request) error {
	p := r.URL.Query()
	wanted, err := windowOf(p, 1000)
	if err != nil {
		return err
	}
	flaws, count := []dwc.Flaw{}, int64(0)
	res, err := dwc.EachFlaw(r.Context(), s.db, filterOf(p), p.Get("root"), func(f dwc.Flaw) error {
		if wanted.has(count) {
			flaws = append(flaws, f)
		}
		count++
		return nil
	})
	return out.result(withStale(map[string]any{"root": res.Root, "flaws": flaws, "count": count}, res.Stale), err)
}

func (s *server) credits(out *reply, r *http.Request) error {
	p := r.URL.Query()
	res, err := s.db.Query(r.Context(), tidewater.Query{Filter: filterOf(p), Root: p.Get("root"), Count: true, Credits: true}, out)
	if err == nil && res.Credits.Incomplete && p.Get("partial") != "true" {
		err = part("Some commits are out of reach, so a data set may be missing.")
	}
	return out.result(struct {
		*tidewater.Credits
		Stale *tidewater.Stale `json:"stale,omitempty"`
	}{res.Credits, res.Stale}, err)
}
