package export

import (
	"context"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/model/tally"
)

// A Checklist counts the records of an answer by their scientific names.
type Checklist struct {
	tidewater.QueryResult
	Names   []NameCount // in the order of their bytes, and then of their years
	Unnamed int64       // records that are in no line
}

// A NameCount is one line of a checklist.
type NameCount struct {
	Name     string `json:"scientificName"`
	Year     int    `json:"year,omitempty"` // in a checklist by year, unless the records have no usable date
	Records  int64  `json:"records"`
	Absences int64  `json:"absences,omitempty"` // those of the records that say that it was not found
}

// AskChecklist lists names as they are spelled, so that each one works as a filter by species.
func AskChecklist(ctx context.Context, db tidewater.DB, f tidewater.Filter, root string, byYear bool) (c Checklist, err error) {
	by := []string{"scientificName", tally.Absent}
	if byYear {
		by = slices.Insert(by, 1, "year")
	}
	var groups strings.Builder
	if c.QueryResult, err = db.Summary(ctx, tidewater.SummaryQuery{Filter: f, Root: root, By: by}, &groups); err != nil {
		return Checklist{}, err
	}
	for group := range strings.Lines(groups.String()) {
		c.add(gjson.Parse(group))
	}
	return c, nil
}

// add takes the next group of a summary.
func (c *Checklist) add(group gjson.Result) {
	name, year, records := group.Get("scientificName"), int(group.Get("year").Int()), group.Get("records").Int()
	if name.Type != gjson.String {
		c.Unnamed += records
		return
	}
	if n := len(c.Names); n == 0 || c.Names[n-1].Name != name.Str || c.Names[n-1].Year != year {
		c.Names = append(c.Names, NameCount{Name: name.Str, Year: year})
	}
	line := &c.Names[len(c.Names)-1]
	if line.Records += records; group.Get(tally.Absent).Bool() {
		line.Absences += records
	}
}
