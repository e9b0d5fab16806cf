package dwc

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A desk is an atlas whose exports are corrected.
type desk struct {
	*tidewater.Peer
	t *testing.T
}

func newDesk(t *testing.T, records ...string) desk {
	t.Parallel()
	return desk{newPeer(t, records...), t}
}

func (d desk) export(f export.Format) (content, root string) {
	return exported(d.t, d, tidewater.Query{}, f, export.Layout{RootColumn: true})
}

func (d desk) try(name, content string, how tidewater.ImportOptions, o Options) (Result, error) {
	how.Update, o.Name, o.Stdin = true, name, strings.NewReader(content)
	return Import(d.t.Context(), d, "-", how, o)
}

// values returns a field of every record, as JSON with bars between.
func (d desk) values(name string) string {
	lines, _ := d.export(export.NDJSON)
	var values []string
	for line := range strings.Lines(lines) {
		values = append(values, object.Parse(nil, line).Get(name))
	}
	return strings.Join(values, "|")
}

func (d desk) want(name, values string) {
	d.t.Helper()
	if got := d.values(name); got != values {
		d.t.Errorf("%s is %s, and not %s", name, got, values)
	}
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, and no refusal that says %q", err, words)
	}
}

func TestUpdateColumn(t *testing.T) {
	const depth, date, lat, code = "minimumDepthInMeters", "eventDate", "decimalLatitude", "catalogNumber"
	const damaged = "That is an edit"
	edited, untouched := tidewater.ImportOptions{Edited: lat}, tidewater.ImportOptions{Untouched: lat}
	for name, c := range map[string]struct {
		field, was, cells string
		want              string // if not as it was
		refusal           string
		how               tidewater.ImportOptions
		spelling          Spelling
		onlyExports       bool
		noExports         bool
	}{
		"zeros_gone":           {field: code, was: `"007"|"008"|"9"`, cells: "7|8|10", want: `"007"|"008"|"10"`},
		"zeros_kept_elsewhere": {field: code, was: `"007"|"008"`, cells: "7|008", want: `"7"|"008"`},
		"zeros_of_one_cell":    {field: code, was: `"007"|"8"`, cells: "7|8", refusal: `--edited "catalogNumber"`},
		"zeros_added":          {field: "eventID", was: `"1.1"|"1.2"|7`, cells: "1.10|1.2|007", want: `"1.10"|"1.2"|"007"`},
		"zeros_of_a_format":    {field: "eventID", was: `"1.1"|"1.25"|"2"`, cells: "1.10|1.25|2.00"},
		"verbatim":             {field: "verbatimEventDate", was: `"2021-03-04"|"2021-03-05"`, cells: "4 March 2021|2021-03-05", want: `"4 March 2021"|"2021-03-05"`},
		"verbatim_respelt":     {field: "verbatimEventDate", was: `"2021-03-04"|"2021-03-15"`, cells: "3/4/2021|3/15/2021"},
		"five_swapped": {field: date, was: `"2021-03-04"|"2021-03-05"|"2021-03-06"|"2021-03-07"|"2021-03-08"|"2021-03-09"`,
			cells: "3/4/2021|3/5/2021|3/6/2021|3/7/2021|3/8/2021|9/3/2021", refusal: "--date-format"},
		"only_the_start_read":              {field: date, was: `"2021-03-04T10:00Z/2021-03-04T11:00Z"`, cells: "2021/03/04 10:00:00+00", refusal: "is cut"},
		"codes_in_R":                       {field: "station", was: `"12E"|"0x1F"`, cells: "12|31", refusal: "in doubt: 2"},
		"exponents_in_readr":               {field: "station", was: `"37F2"|"5L"|"1.5d-2"`, cells: "3700|5|0.015", refusal: "in doubt: 3"},
		"commas_in_readr":                  {field: "nets", was: `"10,20"|"3,4,5"`, cells: "1020|345", refusal: "in doubt: 2"},
		"a_comma_removed":                  {field: "nets", was: `"10,20"|"3,4"`, cells: "1020|3,4", want: `"1020"|"3,4"`},
		"words_made_bits":                  {field: "gravid", was: `"yes"|"No"|"F"`, cells: "1|0|0", refusal: "in doubt: 3"},
		"words_recoded":                    {field: "gravid", was: `"yes"|"no"`, cells: "1|0", want: `"1"|"0"`, how: tidewater.ImportOptions{Edited: "gravid"}},
		"one_word_recoded":                 {field: "gravid", was: `"yes"|"no"`, cells: "1|no", want: `"1"|"no"`},
		"one_word_among_others":            {field: "gravid", was: `"no"|"unsure"|"2"`, cells: "0|unsure|2", want: `"0"|"unsure"|"2"`},
		"doubled_quotes":                   {field: "note", was: `"a 5\" net"|"\"big\""|"none"`, cells: `a 5"" net|""small""|a 3" net`, refusal: damaged},
		"doubled_quotes_of_lists":          {field: "tags", was: `["a",""]|["b"]`, cells: `[""a"",""""]|[""c"",""""]`, want: `["a",""]|["c",""]`},
		"quotes_doubled_twice":             {field: "tags", was: `["a"]|["b"]`, cells: `[""""a""""]|[""""c""""]`, want: `["a"]|["c"]`},
		"doubled_quotes_of_an_edit":        {field: "tags", was: `["a"]`, cells: `[""c""]`, want: `["c"]`},
		"doubled_quotes_of_an_edited_text": {field: "note", was: `"5\" net tron"`, cells: `5"" net torn`, refusal: damaged},
		"one_quote_doubled":                {field: "note", was: `"5\""|"6\""`, cells: `5""|6"`, want: `"5\"\""|"6\""`},
		"a_letter_removed":                 {field: "station", was: `"12E"|"13E"`, cells: "12|13E", want: `"12"|"13E"`},
		"padded_by_a_format":               {field: "heading", was: "3|45|104", cells: "003|045|104"},
		"formatted_beside_a_code":          {field: "station", was: `"7"|"9.5"|"010"`, cells: "7.00|9.50|010"},
		"a_coordinate_mended":              {field: lat, was: "0.005|5.25", cells: "5|5.25", want: "5|5.25"},
		"zeros_meant":                      {field: code, was: `"007"|"008"`, cells: "7|8", want: `"7"|"8"`, how: tidewater.ImportOptions{Edited: code}},
		"zeros_typed_again":                {field: code, was: `"01"|"02"|"03"|"04"|"05"|"06"|"07"`, cells: "1|2|3|4|5|6|07", refusal: "in doubt: 6"},
		"rounded":                          {field: lat, was: "55.123456|55.1034|55.25", cells: "55.12|55.1|55.25", refusal: `"55.123456", and the file has "55.12"`},
		"rounded_to_a_zero":                {field: lat, was: "55.1034|55.25", cells: "55.1|55.25", refusal: "--untouched"},
		"rounded_to_digits":                {field: depth, was: "123.456789|3.65432", cells: "123.457|3.65432", refusal: "--untouched"},
		"rounded_on_purpose":               {field: lat, was: "55.123456|56.123456", cells: "55.1|56.1", want: "55.1|56.1", how: edited},
		"rounded_by_a_format":              {field: lat, was: "55.123456|56.123456", cells: "55.1|57.1", refusal: damaged, how: untouched},
		"one_rounded":                      {field: lat, was: "55.123456|56.123456", cells: "55.1|56.123456", want: "55.1|56.123456"},
		"one_made_whole":                   {field: depth, was: "12.4|3.5", cells: "12|3.5", want: "12|3.5"},
		"unknown_column":                   {field: depth, was: "1", cells: "2", how: edited, refusal: "no values in such a column"},
		"pandas":                           {field: "individualCount", was: "4|5|", cells: "4.0|6.0|", want: "4|6|"},
		"nulls":                            {field: "sex", was: `"f"|"m"|"f"|`, cells: "null|NULL|NA|null", how: tidewater.ImportOptions{Untouched: "sex"}, onlyExports: true},
		"nulls_without_a_root":             {field: "sex", was: `"f"|"m"|"f"|`, cells: "null|NULL|NA|null", noExports: true},
		"cleared":                          {field: "sex", was: `"f"|"m"|"NA"`, cells: "|m|", refusal: "has been cleared", onlyExports: true},
		"cleared_throughout":               {field: "sex", was: `"f"|"m"`, cells: "|NA", refusal: "has been cleared", onlyExports: true},
		"cleared_on_purpose":               {field: "sex", was: `"f"|"m"|"NA"`, cells: "|m|", how: tidewater.ImportOptions{Edited: "sex"}, want: `|"m"|"NA"`, onlyExports: true},
		"NA_for_empty_cells":               {field: "countryCode", was: `"NO"|`, cells: "NO|NA", refusal: "R writes NA", onlyExports: true},
		"Namibia":                          {field: "countryCode", was: `"NO"||`, cells: "NO|NA|", want: `"NO"|"NA"|`},
		"decimal_commas":                   {field: depth, was: "1.125|12.5|3", cells: "1,125|12,5|2,250", want: "1.125|12.5|2.250"},
		"one_decimal_comma":                {field: depth, was: "1.125", cells: "1,125", onlyExports: true},
		"thousands":                        {field: depth, was: "1125|1234.5|3", cells: "1,125|1,234.5|2,250", want: "1125|1234.5|2250"},
		"a_thousand_times_less":            {field: depth, was: `1125|"12,5"`, cells: "1.125|12,5", want: `1.125|"12,5"`, onlyExports: true},
		"points_for_thousands":             {field: depth, was: "1.125|2.375|12.5", cells: "1125|2375|12.5", refusal: "thousands"},
		"points_gone": {field: lat, was: "55.123456|-3.6543|55.123456789012|55", cells: "55.123.456|-36543|5,51235E+13|56,5",
			want: "55.123456|-3.6543|55.123456789012|56.5"},
		"midnights":            {field: date, was: `"2021-03-04"|"2021-03-05"`, cells: "2021-03-04 00:00:00|2021-03-06 00:00:00", want: `"2021-03-04"|"2021-03-06"`},
		"a_point_moved":        {field: lat, was: "3.6543|55.123456", cells: "36.543|55.123.456"},
		"mark_in_doubt":        {field: depth, was: "1|2", cells: "1,125|2", refusal: "--decimal comma"},
		"mark_given":           {field: depth, was: "1|2", cells: "1,125|2", want: "1.125|2", spelling: Spelling{Decimal: "comma"}},
		"commas_in_any_column": {field: "temp", was: `4.5|4.5|"4.5"|"4.5"`, cells: "4,5|4,7|4,5|4,8", want: `4.5|4.7|"4.5"|"4.8"`},
		"american_dates": {field: date, was: `"2021-03-04"|"2021-03-14"|"2021-01-01"`, cells: "3/4/2021|3/14/2021|4/5/2021",
			want: `"2021-03-04"|"2021-03-14"|"2021-04-05"`},
		"day_and_month_swapped": {field: date, was: `"2021-03-04"|"2021-03-14"`, cells: "03/04/2021|14/03/2021", want: `"2021-04-03"|"2021-03-14"`},
		"order_in_doubt":        {field: date, was: `"2021-03-04"`, cells: "03/04/2021", refusal: "--date-format"},
		"order_given":           {field: date, was: `"2021-03-04"`, cells: "03/04/2021", spelling: Spelling{DateFormat: "MM/DD/YYYY"}},
		"a_short_cruise": {field: date, was: `"2021-03-04"|"2021-03-05"|"2021-03-06"|"2021-03-07"|"2021-03-08"`,
			cells: "3/4/2021|3/5/2021|3/6/2021|3/7/2021|3/8/2021", onlyExports: true},
		"short_years":           {field: date, was: `"1965-03-14"|"1965-03-14"`, cells: "14.03.65|15.03.66", want: `"1965-03-14"|"1966-03-15"`, onlyExports: true},
		"a_far_short_year":      {field: date, was: `"1965-03-14"`, cells: "14.03.21", refusal: "no century"},
		"untidy_dates":          {field: date, was: `"25/12/2020"|"12/25/2020"|"03/04/20"`, cells: "25/12/2020|12/25/2020|03/04/20", onlyExports: true},
		"months_gain_a_day":     {field: date, was: `"2021-03"|"2021-04"`, cells: "2021-03-01|2021-04-01"},
		"one_month_gets_a_day":  {field: date, was: `"2021-03"|"2021-04"`, cells: "2021-03-01|2021-04", want: `"2021-03-01"|"2021-04"`},
		"months_as_Excel_shows": {field: date, was: `"2021-03"|"2021-03"`, cells: "Mar-21|Apr-21", want: `"2021-03"|"2021-04"`},
		"seconds_cut":           {field: date, was: `"2020-05-05 10:11:42"|"2020-05-05T10:11:42"`, cells: "2020-05-05 10:11|2020-05-05T10:11:42", refusal: "is cut"},
		"an_end_is_changed": {field: date, was: `"2021-03-04/2021-03-06"|"2021-03-04/2021-03-06"`, cells: "2021-03-04|2021-03-04/2021-03-07",
			want: `"2021-03-04"|"2021-03-04/2021-03-07"`},
		"garbled":       {field: "locality", was: `"Tromsø"|"Bodø"|"Città"`, cells: "TromsÃ¸|BodÃ¸ øst|CittÃ\u00a0", want: `"Tromsø"|"Bodø øst"|"Città"`},
		"letters_lost":  {field: "locality", was: `"Łeba"|"Łeba"`, cells: "?eba|?eba port?", refusal: damaged},
		"spaces_mended": {field: "scientificName", was: `"Abra  alba"|"Abra "|"Abra "`, cells: "Abra alba|Abra|Abra ", want: `"Abra alba"|"Abra"|"Abra "`},
		"females_in_R":  {field: "sex", was: `"F"|"F"`, cells: "FALSE|M", want: `"F"|"M"`},
		"percentages":   {field: "organismQuantity", was: `"25%"|"5%"|"5%"`, cells: "0.25|0.05|0.3", refusal: damaged},
		"open_ranges":   {field: depth, was: "5|3|4", cells: "20-|(5)|4", want: `"20-"|"(5)"|4`},
		"accounts":      {field: "temp", was: "-5|-3", cells: "(5)|(4)", want: "-5|-4"},
		"codes_like_months": {field: code, was: `"2021-15"|"2021-11"|"2021-05"|"2021-10"`, cells: "2021-5|21-3-12|2021-5|2021-10",
			want: `"2021-5"|"21-3-12"|"2021-5"|"2021-10"`},
		"own_dates":          {field: "landed", was: `"2021-03-14"|"2021-03-14"`, cells: "3/14/21|3/15/21", want: `"2021-03-14"|"2021-03-15"`},
		"own_date_typed":     {field: "landed", was: `"2021-03-14"`, cells: "15.03.2021", want: `"2021-03-15"`},
		"codes_swapped":      {field: code, was: `"21-03-04"|"21-03-05"|"21-03-06"`, cells: "21-04-03|21-05-03|21-03-06", want: `"21-04-03"|"21-05-03"|"21-03-06"`},
		"all_codes_swapped":  {field: code, was: `"21-03-04"|"21-03-05"`, cells: "04-03-21|05-03-21", refusal: "another order"},
		"codes_with_months":  {field: code, was: `"OCT101"|"OCT102"|"May 6"`, cells: "OCT201|OCT202|June 5", want: `"OCT201"|"OCT202"|"June 5"`},
		"codes_made_dates":   {field: code, was: `"1-2"|"3-4"|"13-14"|"2-30"|"3-30"`, cells: "2-Jan|4-Mar|13-14|2-30|30-Mar"},
		"pandas_with_commas": {field: "station", was: `"10"|"11"|`, cells: "99,0|11,0|", want: `"99"|"11"|`},
		"bits":               {field: "alive", was: "true|true|5", cells: "0|1|1", want: "false|true|1"},
		"a_new_female_in_R":  {field: "sex", was: `"F"|`, cells: "FALSE|FALSE", want: `"F"|"F"`},
		"a_new_percentage":   {field: "cover", was: `"25%"|"5%"|`, cells: "0.25|0.05|0.5", refusal: damaged, onlyExports: true},
		"a_tag_mended": {field: "tag", was: `"9851210123456781"|"9851210123456793"`, cells: "9851210123456780|9851210123456793",
			want: `"9851210123456780"|"9851210123456793"`},
		"tags_rounded":               {field: "tag", was: `"9851210123456781"|"9851210123456792"|"1851210123456793"`, cells: "9851210123456780|9851210123456792|1851210123456793"},
		"odd_respellings":            {field: "note", was: `"5 PM"|"1 1/2"|"2021-03-04T24:00"`, cells: "05:00:00 PM|1.5|2021-03-05T00:00:00", onlyExports: true},
		"lists_of_GDAL":              {field: "tags", was: `[true]|["a","b"]|[1]`, cells: "(1:1)|(2:a,7)|(2:1,2)", want: `[true]|["a","7"]|[1,2]`},
		"a_list_reordered":           {field: "multimedia", was: `[{"a":1.50},{"a":2}]`, cells: `[{"a":2},{"a":1.5}]`, want: `[{"a":2},{"a":1.50}]`},
		"a_new_list":                 {field: "tags", was: `["a"]|`, cells: `["a"]|["c"]`, want: `["a"]|["c"]`, onlyExports: true},
		"an_edit_made_a_bit":         {field: "ok", was: `"yes"|"no"|"yes"`, cells: "1|0|0", refusal: damaged, how: tidewater.ImportOptions{Untouched: "ok"}},
		"a_new_word_made_a_bit":      {field: "ok", was: `"yes"|"no"|`, cells: "1|0|0", refusal: damaged, how: tidewater.ImportOptions{Untouched: "ok"}},
		"the_only_word_made_a_bit":   {field: "ok", was: `"yes"`, cells: "0", refusal: damaged},
		"a_word_beside_bits":         {field: "ok", was: `"yes"|"no"|"yes"`, cells: "1|0|maybe", want: `"yes"|"no"|"maybe"`, how: tidewater.ImportOptions{Untouched: "ok"}},
		"a_rounded_edit_is_taken":    {field: lat, was: "55.123456|56.123456", cells: "55.1|57.1", want: "55.123456|57.1", how: tidewater.ImportOptions{Edited: lat, Untouched: lat}},
		"an_edit_lost_zeros":         {field: code, was: `"007"|"008"|"009"`, cells: "7|8|10", refusal: damaged},
		"a_new_code_lost_zeros":      {field: code, was: `"007"|"008"|`, cells: "7|8|10", refusal: damaged},
		"long_codes_lost_none":       {field: code, was: `"007"|"008"|"009"|`, cells: "7|8|100|101", want: `"007"|"008"|"100"|"101"`},
		"a_short_code_is_taken":      {field: code, was: `"007"|"008"|"009"`, cells: "7|8|10", want: `"007"|"008"|"10"`, how: tidewater.ImportOptions{Edited: code}},
		"an_edit_read_by_R":          {field: "station", was: `"12E"|"13E"`, cells: "12|14", refusal: damaged, how: tidewater.ImportOptions{Untouched: "station"}},
		"an_edit_made_a_date":        {field: code, was: `"1-2"|"3-4"|"5-6"`, cells: "2-Jan|4-Mar|7-May", refusal: damaged},
		"an_edit_gained_a_day":       {field: date, was: `"2021-03"|"2021-04"|"2021-05"`, cells: "2021-03-01|2021-04-01|2021-06-01", refusal: damaged},
		"an_edit_lost_its_zone":      {field: date, was: `"2021-03-04T10:00+02:00"|"2021-03-04T11:00+02:00"`, cells: "2021-03-04T10:00|2021-03-04T12:00", refusal: damaged, how: tidewater.ImportOptions{Untouched: date}},
		"an_edit_lost_its_point":     {field: lat, was: "55.123456|56.123456|57.123456", cells: "55123456|56123456|58123456", refusal: damaged},
		"an_edited_tag_rounded":      {field: "tag", was: `"9851210123456781"|"9851210123456793"`, cells: "9.85121E+15|9.85122E+15", refusal: damaged},
		"quotes_doubled_and_typed":   {field: "note", was: `"5\" net"`, cells: `5"" net, 3" hole`, refusal: damaged},
		"an_edit_padded":             {field: "heading", was: "3|45|5", cells: "003|045|006", refusal: damaged},
		"an_edit_lost_its_last_zero": {field: "station", was: `"1.10"|"2.10"|"3.10"`, cells: "1.1|2.1|4.1", refusal: damaged},
		"an_edit_has_all_decimals":   {field: "station", was: `"1.50"|"2.50"|"3.20"`, cells: "1.5|2.5|4.75", want: `"1.50"|"2.50"|"4.75"`},
		"the_only_word_made_false":   {field: "ok", was: `"yes"`, cells: "false", refusal: damaged},
		"a_question":                 {field: "locality", was: `"Łeba"|"Hel"`, cells: "?eba|Hel?", want: `"Łeba"|"Hel?"`},
		"in_a_list": {field: "measurements", was: `[{"t":"a","v":1.50,"n":3},{"t":"b","v":2.50,"u":"NA"}]`,
			cells: `[{"n":"3","t":"a","v":1.5},{"t":"c","v":2.5}]`, want: `[{"t":"a","v":1.50,"n":3},{"t":"c","v":2.50,"u":"NA"}]`},
	} {
		for _, rooted := range []bool{true, false} {
			if !rooted && c.onlyExports || rooted && c.noExports {
				continue
			}
			t.Run(fmt.Sprintf("%s/root=%v", name, rooted), func(t *testing.T) {
				var records []string
				for i, value := range strings.Split(c.was, "|") {
					records = append(records, fmt.Sprintf(`{"occurrenceID":"r%d",%q:%s}`, i, c.field, cmp.Or(value, "null")))
				}
				d := newDesk(t, records...)
				if _, err := d.try("a.csv", d.sheetOf(c.field, c.cells, rooted), c.how, Options{Spelling: c.spelling}); c.refusal != "" {
					wantRefusal(t, err, c.refusal)
				} else {
					must(t, err)
				}
				d.want(c.field, cmp.Or(c.want, c.was))
			})
		}
	}
}

func (d desk) sheetOf(field, cells string, rooted bool) string {
	_, root := d.export(export.CSV)
	rows := [][]string{{terms.IDField, field, terms.RootColumn}}
	for i, cell := range strings.Split(cells, "|") {
		rows = append(rows, []string{fmt.Sprint("r", i), cell, root})
	}
	for i := 0; i < len(rows) && !rooted; i++ {
		rows[i] = rows[i][:2]
	}
	var text strings.Builder
	must(d.t, csv.NewWriter(&text).WriteAll(rows))
	return text.String()
}

func TestASheetThatIsTypedMendsSpellings(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","eventDate":"25/12/2020","decimalLatitude":"55,5","decimalLongitude":"−3.5","eventID":"H7 "}`)
	d.update("a.csv", "occurrenceID,eventDate,decimalLatitude,decimalLongitude,eventID\na,2020-12-25,55.5,-3.5,H7\n")
	for field, value := range map[string]string{"eventDate": `"2020-12-25"`, "decimalLatitude": "55.5", "decimalLongitude": "-3.5", "eventID": `"H7"`} {
		d.want(field, value)
	}
}

func TestASheetThatIsTypedMendsSpellingsBesideARecodedCell(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","eventDate":"25/12/2020","ok":"yes","jar":"5L"}`, `{"occurrenceID":"b","ok":"no","jar":"2L"}`)
	d.update("a.csv", "occurrenceID,eventDate,ok,jar\na,2020-12-25,true,5\nb,,no,2L\n")
	d.want("eventDate", `"2020-12-25"|`)
}

func TestColumnsThatAreAddedToAnExport(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","cover":"kelp","Tag #":"T-1"}`)
	_, root := d.export(export.CSV)
	r := d.update("a.csv", "occurrenceID,% cover,Tag,FID,X,_root\na,17,yes,COD-4,1,"+root+"\n")
	for field, value := range map[string]string{"cover": `"kelp"`, "% cover": `"17"`, "Tag #": `"T-1"`, "Tag": `"yes"`, "FID": `"COD-4"`, "X": ""} {
		d.want(field, value)
	}
	if !strings.Contains(r.Summary.String(), "numbered the rows") {
		t.Error(r.Summary)
	}
}

func TestDatesThatOnlyTheirExportSettlesAreListed(t *testing.T) {
	var records, cells []string
	for i := range 5 {
		records = append(records, fmt.Sprintf(`{"occurrenceID":"r%d","eventDate":"2021-03-0%d"}`, i, 4+i))
		cells = append(cells, fmt.Sprintf("3/%d/2021", 4+i))
	}
	d := newDesk(t, records...)
	if r := d.update("a.csv", d.sheetOf("eventDate", strings.Join(cells, "|"), true)); noted(r.Summary, "unwritten") != 5 {
		t.Error(r.Summary)
	}
}

func TestARenamedColumnThatIsEditedThroughout(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","wetWeight":1,"dry weight":1,"Länge":1}`)
	_, root := d.export(export.CSV)
	d.update("a.csv", "occurrenceID,wetweight,dry_weight,LÃ¤nge,_root\na,2,2,2,"+root+"\n")
	for _, field := range []string{"wetWeight", "dry weight", "Länge"} {
		d.want(field, "2")
	}
}

func TestCodesThatAProgramHasMadeNumbersInJSON(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","station":"10"}`, `{"occurrenceID":"b","station":"11"}`)
	layer, _ := d.export(export.GeoJSON)
	d.update("a.geojson", layer, `"10"`, "99", `"11"`, "11")
	d.want("station", `"99"|"11"`)
}

func TestDatesThatAProgramHasMadeMillisecondsInJSON(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","eventDate":"2020-03-13"}`, `{"occurrenceID":"b","eventDate":"2020-04"}`,
		`{"occurrenceID":"c","eventDate":"2020-03-13T01:00:01+01:00"}`)
	layer, _ := d.export(export.GeoJSON)
	d.update("a.geojson", layer, `"2020-03-13"`, "1584057600000", `"2020-04"`, "1585699200000", `"2020-03-13T01:00:01+01:00"`, "1584057601000")
	d.want("eventDate", `"2020-03-13"|"2020-04"|"2020-03-13T01:00:01+01:00"`)
}

func TestMillisecondsOfYearsAndEditedDates(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","eventDate":"2019"}`, `{"occurrenceID":"b","eventDate":"1970-01-01"}`, `{"occurrenceID":"c","sex":"male"}`)
	layer, _ := d.export(export.GeoJSON)
	if r := d.update("a.geojson", layer, `"2019"`, "1546300800000", `"1970-01-01"`, "0"); r.Changed != 0 {
		t.Errorf("%d records have changed", r.Changed)
	}
	for old, edited := range map[string]string{`"2019"`: "1584144000000", `"1970-01-01"`: "1583926201123", `"male"`: `"male","eventDate":1585699200000`} {
		_, err := d.try("a.geojson", strings.Replace(layer, old, edited, 1), tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "milliseconds since 1970")
	}
}
