package resave

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/test/corpus"
)

func TestCompare(t *testing.T) {
	for was, c := range map[string]struct{ same, byProgram, cut, edited string }{
		`true`:                   {same: "TRUE|True|WAHR|1", edited: "FALSE|0|yes"},
		`"F"`:                    {same: "FALSE", edited: "TRUE|f|M"},
		`55.50`:                  {same: "55.5|55,5|5.55E+01|55.500", cut: "56", edited: "-55.5|55.4"},
		`55.1`:                   {same: "55.100000000000001", edited: "55.1000001"},
		`4`:                      {same: "4.0|4,00", edited: "40|4.1|4%"},
		`120`:                    {cut: "1E+02", edited: "100|121|120.1"},
		`1234.56`:                {same: "1,234.56|1.234,56", cut: "1,235|1.234,6|1 235|1.23E+03", edited: "1230|12,35"},
		`55.12645`:               {cut: "55.13|55,13|55.1265|55|5.51E+01", edited: "55.12|55.14|56|55.126451|-55.13|north"},
		`-3.499`:                 {same: "(3.499)|3.499-", cut: "-3.50|-3.5|-3", edited: "-4|3.5"},
		`0.004`:                  {cut: "0.00|0", edited: "0.005"},
		`0.30000000000000004`:    {byProgram: "0.3"},
		`0.001234567891234`:      {byProgram: "0.001234568", cut: "0.0012"},
		`4.123456789012345678`:   {byProgram: "4.12345678901235|4.123456789|4.123456789012346", edited: "4.123456781"},
		`1234567890123`:          {byProgram: "1.23457E+12", edited: "1234567890120"},
		`"12345678901234567890"`: {byProgram: "1.23457E+19|1,23457E+19|12345678901234600000|12345678901234500000|12345678901234567168", edited: "12345678901234567891"},
		`"007"`:                  {byProgram: "7|7.0", edited: "07|0007|8"},
		`"7"`:                    {byProgram: "7.0", edited: "007"},
		`"37E5"`:                 {byProgram: "3.70E+06|3700000", edited: "37E6|37F5"},
		`"25%"`:                  {same: "25.00%|25,00 %", byProgram: "0.25", edited: "25|26%"},
		`"12,5"`:                 {byProgram: "12.5", cut: "12|125", edited: "126"},
		`"1-2"`:                  {byProgram: "2-Jan|01/02/27|2027-01-02", edited: "2-1|1-3|1-2-3"},
		`"=1+1"`:                 {byProgram: "2|#NAME?", edited: "two"},
		`"Tromsø"`:               {same: "Tromsø ", byProgram: "TromsÃ¸|Troms√∏|Troms?", edited: "Tromso|tromsø|Tromsø?"},
		`"a\nb"`:                 {same: "a\r\nb", edited: "a b"},
		`"10:30"`:                {same: "0.4375|10:30:00|10:30:00 AM|10:30:00 vorm.", edited: "10:30 PM|10:30:01|10:31"},
		`"09:05:30.6"`:           {byProgram: "09:05:30|09:05:31", cut: "09:05|9:05|9:05 AM|09:05:00|05:30.6", edited: "09:06|9:05 PM|09:05:30.7|09:05Z"},
		`"26:30"`:                {same: "26:30:00", edited: "02:30"},
		`"2021-03-04T10Z"`:       {byProgram: "2021-03-04 10:00:00+00:00", edited: "2021-03-04T11Z"},
		`"2021-03"`:              {same: "Mar-21|March 2021|3/2021", byProgram: "2021-03-01", cut: "2021", edited: "2021-03-02|Mar-20"},
		`"2020-03-14"`: {same: "3/14/20|14.03.2020|43904|2020/03/14", byProgram: "2020-03-14T00:00", cut: "2020-03|2020|Mar-20|14-Mar",
			edited: "2020-03-15|2021|2020-03-14T10:00|2020-03-14/15|1920-03-14"},
		`"2020-03-14T10:15+01:00"`: {same: "2020/03/14 10:15:00+01", byProgram: "2020-03-14T09:15Z",
			cut: "2020-03-14T10:15|2020-03-14T10:15:00|2020-03-14", edited: "2020-03-14T10:15+02:00|2020-03-14T10:15:30"},
		`"2020-03-14 22:15:30"`:   {cut: "3/14/2020 22:15|14.03.2020|3/14/20 10:15 PM|22:15:30", edited: "3/15/2020 22:15|unknown"},
		`"2021-03-04/2021-03-06"`: {cut: "2021-03-04", edited: "2021-03-04/2021-03-07|2021-03-06"},
	} {
		for want, cells := range map[string]string{"the same": c.same, "a program's": c.byProgram, "cut": c.cut, "an edit": c.edited} {
			for cell := range strings.FieldsFuncSeq(cells, func(r rune) bool { return r == '|' }) {
				if got := describe(compare(Cell{Value: quoted(cell)}, was, reading{})); got != want {
					t.Errorf("%s in place of %s is %s, and not %s", cell, was, got, want)
				}
			}
		}
	}
}

func describe(like likeness) string {
	switch {
	case like.relation == edited:
		return "an edit"
	case like.relation != lossy:
		return "the same"
	case like.loss.by < either:
		return "a program's"
	}
	return "cut"
}

func FuzzDecide(f *testing.F) {
	for _, text := range []string{"1,125", "3/4/21 10:30", "2021-03", `[{"a":"007"}]`, "25%", "TromsÃ¸", "1e5", "10:30"} {
		corpus.Add(f, text, text+"0")
	}
	f.Fuzz(func(t *testing.T, text, old string) {
		text, old = strings.ToValidUTF8(text, ""), strings.ToValidUTF8(old, "")
		was := quoted(old)
		if gjson.Valid(old) {
			was = compact(gjson.Parse(old))
		}
		for _, name := range []string{"eventDate", "x"} {
			var table Table
			edit, untouched := Cell{Value: quoted(text)}, Cell{Value: quoted(Plain(was))}
			table.Observe(name, edit, was)
			table.Observe(name, untouched, was)
			if v, err := table.Decide(name, edit, was, was); err == nil && v.Value != "" && !gjson.Valid(v.Value) {
				t.Errorf("the edit gives %s", v.Value)
			}
			if v, err := table.Decide(name, untouched, was, was); err != nil || v != (Verdict{}) {
				t.Errorf("the untouched cell gives %+v, %v", v, err)
			}
		}
	})
}
