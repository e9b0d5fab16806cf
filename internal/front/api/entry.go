package api

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/front/dwc"
	"tidewater/internal/model/rules"
)

// fileType is that of a file to import. Like JSON's, no other site can send it without asking first.
const fileType = "application/octet-stream"

var importParams = []string{"name", "dry_run", "replace", "corrects", "ask", "message", "map", "sheet", "dataset", "id_prefix", "title", "licence", "citation",
	"decimal", "date_format", "positions", "update", "parent", "event_records", "id_columns", "edited", "untouched", "previewed"}

func importFile(db tidewater.DB, out *reply, r *http.Request) error {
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
	if p.Has("previewed") {
		counts := json.NewDecoder(strings.NewReader(p.Get("previewed")))
		if counts.DisallowUnknownFields(); counts.Decode(&how.Previewed) != nil {
			return op.BadInput("previewed must be a JSON object with the counts new, changed, unchanged and contested")
		}
	}
	if p.Has("id_columns") {
		o.IDColumns = strings.Split(p.Get("id_columns"), ",")
	}
	if o.Map, err = dwc.ParseMap(p["map"]); err != nil {
		return err
	}
	if how.DryRun {
		db = ruleChecking{db}
	}
	return out.result(dwc.Import(r.Context(), db, "-", how, o))
}

// check lists the flaws that edits would write.
func (s *server) check(out *reply, r *http.Request) error {
	var body struct {
		Edits editLines `json:"edits"`
	}
	if err := readBody(r, &body); err != nil {
		return err
	}
	inForce, _ := dwc.RulesOf(op.Within(r.Context(), core.SeaTimeout), s.db) // the write itself says if they are out of reach
	return out.json(map[string]any{"flaws": list(flawsOf(body.Edits.String(), inForce))})
}

// maxWarnings bounds the flaws that are listed for a commit.
const maxWarnings = 100

func flawsOf(edits string, inForce *rules.Rules) (flaws []dwc.Flaw) {
	for edit := range strings.Lines(edits) {
		if flaws = slices.Concat(flaws, dwc.EditFlaws(edit), dwc.EditBreaches(inForce, edit)); len(flaws) >= maxWarnings {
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
	// They are listed by id, as the order of an answer depends on which indexes are aboard.
	flaws, count := []dwc.Flaw{}, int64(0)
	trim := func() {
		slices.SortStableFunc(flaws, func(a, b dwc.Flaw) int { return strings.Compare(a.ID, b.ID) })
		if int64(len(flaws))-wanted.skip > wanted.limit {
			flaws = flaws[:wanted.skip+wanted.limit]
		}
	}
	res, err := dwc.EachFlaw(r.Context(), s.db, filterOf(p), p.Get("root"), func(f dwc.Flaw) error {
		f.ID, f.Field, f.Value = strings.Clone(f.ID), strings.Clone(f.Field), strings.Clone(f.Value) // apart from their block
		if flaws, count = append(flaws, f), count+1; int64(len(flaws)/2)-wanted.skip > wanted.limit {
			trim()
		}
		return nil
	})
	trim()
	flaws = flaws[min(wanted.skip, int64(len(flaws))):]
	return out.result(struct {
		about
		Flaws []dwc.Flaw `json:"flaws"`
		Count int64      `json:"count"`
	}{out.describe(res), flaws, count}, err)
}

func (s *server) credits(out *reply, r *http.Request) error {
	p := r.URL.Query()
	res, err := s.db.Query(r.Context(), tidewater.Query{Filter: filterOf(p), Root: p.Get("root"), Count: true, Credits: true}, out)
	if err == nil && res.Credits.Incomplete && p.Get("partial") != "true" {
		err = part("Some commits are out of reach, so a data set may be missing.")
	}
	return out.result(struct {
		*tidewater.Credits
		about
	}{res.Credits, out.describe(res)}, err)
}
