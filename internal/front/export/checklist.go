package export

import (
	"cmp"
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

// AskChecklist returns the checklist of a filter's matches.
func AskChecklist(ctx context.Context, db tidewater.DB, f tidewater.Filter, root string, byYear bool) (c Checklist, err error) {
	by := []string{"scientificName", tally.Absent}
	if byYear {
		by = slices.Insert(by, 1, "year")
	}
	var groups strings.Builder
	if c.QueryResult, err = db.Summary(ctx, tidewater.SummaryQuery{Filter: f, Root: root, By: by}, &groups); err != nil {
		return Checklist{}, err
	}
	var lines []NameCount
	for text := range strings.Lines(groups.String()) {
		group := gjson.Parse(text)
		name := group.Get("scientificName")
		line := NameCount{Name: name.Str, Year: int(group.Get("year").Int()), Records: group.Get("records").Int()}
		if group.Get(tally.Absent).Bool() {
			line.Absences = line.Records
		}
		if name.Type == gjson.String {
			lines = append(lines, line)
		} else {
			c.Unnamed += line.Records
		}
	}
	slices.SortFunc(lines, compareLines)
	for _, line := range lines {
		if n := len(c.Names) - 1; n >= 0 && compareLines(c.Names[n], line) == 0 {
			c.Names[n].Records += line.Records
			c.Names[n].Absences += line.Absences
		} else {
			c.Names = append(c.Names, line)
		}
	}
	return c, nil
}

func compareLines(a, b NameCount) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Year, b.Year))
}
