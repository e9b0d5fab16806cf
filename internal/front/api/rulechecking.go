package api

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/front/dwc"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/rules"
)

// ruleChecking gives the dry run of an import the breaches in its rows, which the database finds only in what is written.
type ruleChecking struct{ tidewater.DB }

func (db ruleChecking) Import(ctx context.Context, rows io.Reader, o tidewater.ImportOptions) (tidewater.ImportResult, error) {
	inForce, err := dwc.RulesOf(op.Within(ctx, core.SeaTimeout), db.DB)
	found := rules.Breaches{First: []rules.Breach{}, Unchecked: err != nil}
	if inForce.HasChecks() {
		rows = io.TeeReader(rows, &lineWriter{each: func(line []byte) error {
			checkRow(inForce, string(bytes.TrimSpace(line)), o.Update, &found)
			return nil
		}})
	}
	result, err := db.DB.Import(ctx, rows, o)
	if err == nil && (found.Count > 0 || found.Unchecked) {
		result.Breaches = &found
	}
	return result, err
}

// checkRow doesn't miss a field in the row of an update, as its record keeps those that the file has no column for.
func checkRow(inForce *rules.Rules, line string, isUpdate bool, found *rules.Breaches) {
	row := object.Parse(nil, line)
	if !row.Has(terms.IDField) { // it tells of the file
		return
	}
	open := gjson.Get(row.Get("_cells"), "numbers").Array() // such as 1,250, which only the database can read
	inForce.CheckJSON(row.Text(terms.IDField), row.Get, func(b rules.Breach) {
		isOpen := slices.ContainsFunc(open, func(name gjson.Result) bool { return name.Str == b.Field })
		if !isOpen && (!isUpdate || b.Value != "" || row.Has(b.Field)) {
			found.Add(b)
		}
	})
}
