package dwc

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater"
)

func (d desk) bring(content string, how tidewater.ImportOptions, o Options) (Result, error) {
	o.Name, o.Stdin = "log.csv", strings.NewReader(content)
	return Import(d.t.Context(), d, "-", how, o)
}

func (d desk) mustBring(content string, o Options) Result {
	d.t.Helper()
	r, err := d.bring(content, tidewater.ImportOptions{}, o)
	must(d.t, err)
	return r
}

func (d desk) wantCount(f tidewater.Filter, want int64) {
	d.t.Helper()
	r, err := d.Query(d.t.Context(), tidewater.Query{Filter: f, Count: true}, io.Discard)
	if must(d.t, err); r.Records != want {
		d.t.Errorf("%+v has %d records, want %d", f, r.Records, want)
	}
}

const (
	logHeadings = "scientificName,eventDate,decimalLatitude,decimalLongitude,individualCount\n"
	logOfThree  = logHeadings + "Gadus morrhua,2020-05-05,55.25,3.5,44\nSolea solea,2020-05-06,55.5,3.5,1\nAbra alba,2020-05-06,56,3,2\n"
)

func TestImport_OfAMendedRowWithoutAnID(t *testing.T) {
	for name, c := range map[string]struct {
		mends []string
		how   Options
	}{
		"name":           {mends: []string{"morrhua", "morhua"}},
		"name_and_count": {mends: []string{"morrhua", "morhua", ",44", ",45"}},
		"date":           {mends: []string{"05-05", "05-04"}},
		"place":          {mends: []string{"55.25,3.5", "55.35,-3.5"}},
		"every_name":     {mends: []string{"morrhua", "morhua", "Solea solea", "Solea", "Abra alba", "Abra"}},
		"an_id_column":   {[]string{"morrhua", "morhua"}, Options{IDColumns: []string{"scientificName"}}},
	} {
		t.Run(name, func(t *testing.T) {
			d, mended := newDesk(t), strings.NewReplacer(c.mends...).Replace(logOfThree)
			d.mustBring(logOfThree, c.how)
			before := d.values("occurrenceID")
			_, err := d.bring(mended, tidewater.ImportOptions{}, c.how)
			wantRefusal(t, err, "give --corrects")
			d.want("occurrenceID", before)
			r, err := d.bring(mended, tidewater.ImportOptions{Corrects: true}, c.how)
			if must(t, err); r.Removed != r.New || r.Gone != nil {
				t.Errorf("it counts %+v and %+v", r.ImportCounts, r.ImportResult)
			}
			d.wantCount(tidewater.Filter{}, 3)
			if r := d.mustBring(mended, c.how); r.Unchanged != 3 {
				t.Errorf("the same file again counts %+v", r.ImportCounts)
			}
		})
	}
	for name, mends := range map[string][]string{
		"name_and_date":  {"morrhua,2020", "morhua,2021"},
		"name_and_place": {"morrhua", "morhua", "55.25", "55.35"},
		"date_and_count": {"05-05", "05-04", ",44", ",45"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.mustBring(logOfThree, Options{})
			_, err := d.bring(strings.NewReplacer(mends...).Replace(logOfThree), tidewater.ImportOptions{}, Options{})
			wantRefusal(t, err, "delete that record first")
			d.wantCount(tidewater.Filter{}, 3)
		})
	}
	t.Run("whose_id_ends_in_its_count", func(t *testing.T) {
		d := newDesk(t)
		var log strings.Builder
		for n := range 100 {
			fmt.Fprintf(&log, "Gadus,2020-05-05,55.%02d5,3,%d\n", n, n%10)
		}
		d.mustBring(logHeadings+log.String(), Options{})
		_, err := d.bring(logHeadings+strings.ReplaceAll(log.String(), "Gadus", "Gadus morhua"), tidewater.ImportOptions{Corrects: true}, Options{})
		must(t, err)
		d.wantCount(tidewater.Filter{}, 100)
	})
	t.Run("that_was_edited", func(t *testing.T) {
		d := newDesk(t)
		d.mustBring(logOfThree, Options{})
		_, err := d.Update(t.Context(), tidewater.Update{Selection: tidewater.Selection{Filter: tidewater.Filter{To: "2020-05-06"}}, Unset: []string{count}})
		must(t, err)
		_, err = d.bring(strings.Replace(logOfThree, "rr", "r", 1), tidewater.ImportOptions{Corrects: true}, Options{})
		wantRefusal(t, err, "has been edited since")
	})
	t.Run("is_not_the_next_days", func(t *testing.T) {
		d := newDesk(t)
		d.mustBring(logOfThree, Options{})
		d.mustBring(strings.NewReplacer("-05-", "-06-", ",44", ",12", ",1\n", ",7\n").Replace(logOfThree), Options{})
		d.wantCount(tidewater.Filter{}, 6)
	})
}

// logOf makes a log of one site from rows such as "Gadus 1 44": a species, a day and a count.
func logOf(rows string) string {
	log := logHeadings
	for row := range strings.SplitSeq(rows, ", ") {
		cells := strings.Fields(row)
		log += fmt.Sprintf("%s,2020-01-0%s,55.25,3.5,%s\n", cells[0], cells[1], cells[2])
	}
	return log
}

func TestImport_DeletesOnlyARowThatIsSurelyMended(t *testing.T) {
	corrects, replace := tidewater.ImportOptions{Corrects: true}, tidewater.ImportOptions{Replace: true}
	for name, c := range map[string]struct {
		logs          []string
		how           tidewater.ImportOptions
		records, gone int64
	}{
		"part_of_a_haul":    {[]string{"Gadus 1 3, Solea 1 4, Raja 1 5, Zeuss 1 1", "Gadus 1 3, Zeus 1 1"}, corrects, 4, 2},
		"late_catch":        {[]string{"Gadus 1 3, Solea 1 4, Raja 1 5", "Gadus 1 3, Zeus 1 1"}, corrects, 4, 2},
		"two_for_one":       {[]string{"Gadus 1 3, Solea 1 4", "Gadus 1 3, Raja 1 4, Zeus 1 4"}, corrects, 4, 1},
		"two_names":         {[]string{"Gadus 1 3, Soleaa 1 4, Rajaa 1 5", "Gadus 1 3, Solea 1 4, Raja 1 5"}, corrects, 3, 0},
		"next_day":          {[]string{"Gadus 1 3, Solea 1 1, Raja 1 5", "Gadus 2 3, Solea 2 1, Raja 2 2"}, corrects, 6, 3},
		"next_day_replaces": {[]string{"Gadus 1 3, Solea 1 1, Raja 1 5", "Gadus 2 7, Solea 2 1, Raja 2 2"}, replace, 6, 3},
		"rolling":           {[]string{"Gadus 1 1, Zeus 2 4", "Zeus 2 4, Gadus 3 1"}, tidewater.ImportOptions{}, 3, 1},
		"rolling_corrects":  {[]string{"Gadus 1 1, Zeus 2 4", "Zeus 2 4, Gadus 3 1"}, corrects, 3, 1},
		"last_date":         {[]string{"Gadus 1 1, Zeus 2 4", "Gadus 1 1, Zeus 3 4"}, corrects, 2, 0},
		"mended_back":       {[]string{"Gadus 1 3, Zeus 1 1", "Gadus 1 3, Zeuss 1 1", "Gadus 1 3, Zeus 1 1"}, corrects, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d, gone := newDesk(t), int64(0)
			for _, rows := range c.logs {
				r, err := d.bring(logOf(rows), c.how, Options{})
				if must(t, err); r.Gone != nil {
					gone = r.Gone.Count
				}
			}
			if d.wantCount(tidewater.Filter{}, c.records); gone != c.gone {
				t.Errorf("%d rows are gone, want %d", gone, c.gone)
			}
		})
	}
}

// haulsOf makes a log with a cod in each of some hauls.
func haulsOf(hauls string) string {
	log := "scientificName,eventID,eventDate,individualCount\n"
	for haul := range strings.FieldsSeq(hauls) {
		log += "Gadus," + haul + ",2020-01-01,30\n"
	}
	return log
}

func TestImport_CorrectsAMendedHaul(t *testing.T) {
	for name, logs := range map[string][2]string{
		"in_its_place":     {haulsOf("h1 hh2 h3"), haulsOf("h1 h2 h3")},
		"to_one_that_is":   {haulsOf("h1 h2") + "Zeus,hh2,2020-01-01,70\n", haulsOf("h1 h2") + "Zeus,h2,2020-01-01,70\n"},
		"from_one_that_is": {haulsOf("h1 h2") + "Zeus,h2,2020-01-01,70\n", haulsOf("h1 h2") + "Zeus,h3,2020-01-01,70\n"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.mustBring(logs[0], Options{})
			_, err := d.bring(logs[1], tidewater.ImportOptions{Corrects: true}, Options{})
			must(t, err)
			d.wantCount(tidewater.Filter{}, 3)
		})
	}
}

func TestImport_RefusesWhatMayBeTheNextHoursLog(t *testing.T) {
	hoursOf := func(hours string) string {
		log := "scientificName,eventDate,eventTime,individualCount\n"
		for hour := range strings.FieldsSeq(hours) {
			log += "Gadus,2020-01-01," + hour + ":00,30\n"
		}
		return log
	}
	for _, logs := range [][2]string{{"11 12 13 14", "12 13 14 15"}, {"11", "12"}} {
		t.Run(logs[1], func(t *testing.T) {
			d := newDesk(t)
			d.mustBring(hoursOf(logs[0]), Options{})
			before := d.values("eventTime")
			_, err := d.bring(hoursOf(logs[1]), tidewater.ImportOptions{}, Options{})
			wantRefusal(t, err, "eventTime")
			d.want("eventTime", before)
			d.mustBring(hoursOf(logs[0]+" 16"), Options{}) // it only grows
		})
	}
}

func TestImport_TellsALaterOccasionUnderAMadeIDFromAMendedRow(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string // each row is a species, a haul, a day, an hour and a count
		refused       bool
	}{
		"hauls_count_from_1":  {"Gadus 1 1 9 2, Raja 1 1 9 3, Zeus 2 1 9 5", "Gadus 1 2 9 2, Solea 1 2 9 4, Abra 2 2 9 1", true},
		"and_a_day_is_kept":   {"Gadus 1 1 9 2, Solea 1 2 9 3, Zeus 2 2 9 5", "Solea 1 2 9 3, Zeus 2 2 9 5, Gadus 1 3 9 2", true},
		"and_a_day_goes_on":   {"Gadus 2 1 9 2, Raja 2 1 9 3, Zeus 1 2 9 5", "Zeus 1 2 9 5, Gadus 2 2 9 2", true},
		"only_one_id_recurs":  {"Gadus 1 1 9 2, Raja 1 1 9 3", "Gadus 1 1 9 7, Solea 1 1 9 4", true},
		"days_of_one_site":    {"Phoca p 1 9 11, Phoca p 2 9 12, Phoca p 3 9 13", "Phoca p 2 9 12, Phoca p 3 9 13, Phoca p 4 9 40", true},
		"with_no_hours":       {"Phoca p 1 9 11, Phoca p 1 9 12, Phoca p 1 9 13", "Phoca p 1 9 12, Phoca p 1 9 13, Phoca p 1 9 14", true},
		"the_newest_first":    {"Phoca p 1 9 13, Phoca p 1 8 12, Phoca p 1 7 11", "Phoca p 1 10 40, Phoca p 1 9 13, Phoca p 1 8 12", true},
		"a_date_is_mended":    {"Gadus 1 7 9 2, Raja 1 1 9 3, Zeus 2 2 9 5", "Gadus 1 1 9 2, Raja 1 1 9 3, Zeus 2 2 9 5", false},
		"the_day_has_begun":   {"Gadus 1 1 9 2, Raja 2 1 9 3, Zeus 1 2 9 5", "Raja 2 1 9 3, Zeus 1 2 9 5, Gadus 1 2 9 2", true},
		"each_species_once":   {"Gadus p 1 7 2, Raja p 1 8 3", "Raja p 1 8 3, Gadus p 1 9 2", true},
		"a_time_is_added":     {"Gadus 1 1 9 2, Raja 1 1 9 3", "Gadus 1 1T10:30 9 2, Raja 1 1 9 3", false},
		"one_row_and_more":    {"Gadus 1 1 9 2", "Gadus 1 1 9 3, Raja 1 1 9 3", false},
		"a_repeat_is_mended":  {"Phoca p 1 7 11, Phoca p 1 8 12, Phoca p 1 9 13", "Phoca p 1 7 11, Phoca p 1 8 21, Phoca p 1 9 13", false},
		"and_the_log_grows":   {"Phoca p 1 7 11, Phoca p 1 8 12", "Phoca p 1 7 17, Phoca p 1 8 12, Phoca p 1 9 13", false},
		"it_grows_at_its_top": {"Phoca p 1 8 12, Phoca p 1 7 11", "Phoca p 1 9 13, Phoca p 1 8 12, Phoca p 1 7 17", false},
	} {
		t.Run(name, func(t *testing.T) {
			table := func(rows string) string {
				table := "scientificName,eventID,eventDate,hour,individualCount\n"
				for row := range strings.SplitSeq(rows, ", ") {
					cells := strings.Fields(row)
					cells[2] = "2026-05-0" + cells[2]
					table += strings.Join(cells, ",") + "\n"
				}
				return table
			}
			d := newDesk(t)
			d.mustBring(table(c.first), Options{})
			_, err := d.bring(table(c.second), tidewater.ImportOptions{}, Options{})
			if c.refused {
				wantRefusal(t, err, "give --corrects")
				_, err = d.bring(table(c.second), tidewater.ImportOptions{Corrects: true}, Options{})
			}
			must(t, err)
		})
	}
}

func TestImport_RefusesToCorrectByWhatMayBeTheNextDaysLog(t *testing.T) {
	const hauls = "scientificName,eventID,individualCount\nGadus,%[1]s,3\nSolea,%[1]s,1\n"
	for name, logs := range map[string][2]string{
		"one_row":                 {logOf("Gadus 1 3"), logOf("Gadus 2 3")},
		"every_date":              {logOf("Gadus 1 3, Solea 1 1, Raja 1 5"), logOf("Gadus 2 3, Solea 2 1, Raja 2 5")},
		"day_before":              {logOf("Gadus 2 3, Solea 2 1"), logOf("Gadus 1 3, Solea 1 1")},
		"newest_first":            {logOf("Zeus 2 4, Gadus 1 1"), logOf("Gadus 3 1, Zeus 2 4")},
		"an_older_row":            {logOf("Raja 1 5, Gadus 2 1, Zeus 3 4"), logOf("Raja 1 5, Zeus 3 4, Gadus 4 1")},
		"last_hauls":              {haulsOf("h1 h2 h3"), haulsOf("h2 h3 h4")},
		"last_hauls_newest_first": {haulsOf("h3 h2 h1"), haulsOf("h4 h3 h2")},
		"next_haul":               {fmt.Sprintf(hauls, "h1"), fmt.Sprintf(hauls, "h2")},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.mustBring(logs[0], Options{})
			before := d.values("occurrenceID")
			for _, corrects := range []bool{false, true} {
				_, err := d.bring(logs[1], tidewater.ImportOptions{Corrects: corrects}, Options{})
				wantRefusal(t, err, "delete that record first")
				d.want("occurrenceID", before)
			}
		})
	}
}

func TestImport_TellsTheNextDaysCountsFromAFewMendedCells(t *testing.T) {
	for name, c := range map[string]struct {
		prefix, first, second string // each table is a date, and its counts
		refused               bool
	}{
		"all_else_is_zero":    {"", "- 5 0 0", "- 7 0 0", true},
		"two_rows":            {"", "- 5 6", "- 7 8", true},
		"two_rows_two_dates":  {"", "2020-08-03 1 1", "2020-08-04 1 1", true},
		"two_of_six":          {"site", "2020-08 3 6 9 12 15 18", "2020-08 4 7 9 12 15 18", true},
		"half":                {"", "2020-08 3 6 9 12 15 18", "2020-08 4 7 8 12 15 18", true},
		"zeros_on_one_day":    {"", "2020-08-03 3 6 9 0 0 0 0 0 0 0", "2020-08-03 4 7 8 0 0 0 0 0 0 0", true},
		"all_else_is_blank":   {"", "- 5 6 7 _ _ _ _ _ _ _ _ _ _ _ _", "- 8 9 4 _ _ _ _ _ _ _ _ _ _ _ _", true},
		"another_is_counted":  {"", "- 5 _ _", "- _ 7 _", true},
		"the_only_count":      {"", "- 5 _", "- 7 _", false},
		"one_mended":          {"", "- 5 6 7", "- 8 6 7", false},
		"two_mended_of_ten":   {"", "- 2 3 4 5 6 7 8 9 11 12", "- 21 31 4 5 6 7 8 9 11 12", false},
		"half_mended_one_day": {"", "2020-08-03 3 6 9 12 15 18", "2020-08-03 4 7 8 12 15 18", false},
		"one_among_zeros":     {"", "2020-08-03 5 0 0", "2020-08-03 7 0 0", false},
	} {
		t.Run(name, func(t *testing.T) {
			table := func(text string) string {
				cells, table := strings.Fields(text), "occurrenceID,eventDate,individualCount\n"
				for i, n := range cells[1:] {
					table += fmt.Sprintf("%s%d,%s,%s\n", c.prefix, i+1, strings.TrimPrefix(cells[0], "-"), strings.TrimPrefix(n, "_"))
				}
				return table
			}
			d := newDesk(t)
			d.mustBring(table(c.first), Options{})
			before := d.values(count) + d.values("eventDate")
			_, err := d.bring(table(c.second), tidewater.ImportOptions{}, Options{})
			if kept := d.values(count)+d.values("eventDate") == before; kept != c.refused {
				t.Errorf("the first table is kept: %v, after %v", kept, err)
			}
			if c.refused {
				wantRefusal(t, err, "give --corrects")
				_, err = d.bring(table(c.second), tidewater.ImportOptions{Corrects: true}, Options{})
			}
			must(t, err)
		})
	}
}

func TestImport_GivesRecordsTheNameOfItsDataset(t *testing.T) {
	named, skua := Options{Dataset: "Skua 2026"}, tidewater.Filter{Dataset: []string{"Skua 2026"}}
	for name, table := range map[string]string{
		"made_ids":     "scientificName\nGadus\n",
		"own_ids":      "occurrenceID\na\n",
		"another_name": "occurrenceID,datasetName\na,Trawls\n",
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.mustBring(table, named)
			if d.wantCount(skua, 1); d.mustBring(table, named).Unchanged != 1 {
				t.Error("the same file changes its record")
			}
		})
	}
	t.Run("with_no_field_free", func(t *testing.T) {
		d := newDesk(t)
		d.mustBring("occurrenceID,datasetName,datasetID,datasetKey\na,b,c,d\n", named)
		d.wantCount(tidewater.Filter{Dataset: []string{"b"}}, 1)
	})
	t.Run("but_not_to_unchanged_rows", func(t *testing.T) {
		d := newDesk(t)
		d.mustBring("occurrenceID,n\na,1\nb,2\n", Options{})
		if r := d.mustBring("occurrenceID,n\na,1\nb,3\n", named); r.Unchanged != 1 || r.Changed != 1 {
			t.Errorf("it counts %+v", r.ImportCounts)
		}
		_, err := d.bring("occurrenceID,n\na,1\nb,3\n", tidewater.ImportOptions{Replace: true}, named)
		must(t, err)
		d.wantCount(skua, 2)
	})
}

func TestImport_CountsOnlyLiveRecordsAsGone(t *testing.T) {
	d := newDesk(t)
	table := func(rows int) string {
		text := "occurrenceID\n"
		for i := range rows {
			text += fmt.Sprintf("r%04d\n", i)
		}
		return text
	}
	d.mustBring(table(1600), Options{})
	_, err := d.Delete(t.Context(), tidewater.Selection{Filter: tidewater.Filter{IDFrom: "r0601"}})
	must(t, err)
	if gone := d.mustBring(table(1), Options{}).Gone; gone.Count != 600 || gone.AtMost {
		t.Errorf("%d are gone, or at most that: %v", gone.Count, gone.AtMost)
	}
}
