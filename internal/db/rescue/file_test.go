package rescue_test

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/db/rescue"
	"tidewater/test/corpus"
)

// season returns a station, and the file of a boat's four commits, with what that gives.
func season(t *testing.T) (station *Peer, file string, want map[string]string) {
	station, boat, _ := newVoyage(t, Put("old", `"n":0`))
	boat.CommitLines(Put("a", `"place":"Bjørnøya"`), Put("b", `"n":1`))
	Import(boat, Doc("c", `"n":1`))
	boat.CommitLines(Patch("b", `"n":2`), Patch("old", `"n":1`))
	Revert(boat, boat.CommitLines(Remove("a")))
	return station, fileOf(boat), whatASyncGives(station, boat)
}

// without takes out the lines that match a pattern.
func without(pattern string) func(string) string {
	return func(file string) string {
		return regexp.MustCompile("(?m)^.*"+pattern+".*\n").ReplaceAllString(file, "")
	}
}

func replacing(old, new string) func(string) string {
	return func(file string) string { return strings.Replace(file, old, new, 1) }
}

func encodedAs(e encoding.Encoding) func(string) string {
	return func(file string) string {
		return Must(encoding.ReplaceUnsupported(e.NewEncoder()).String(strings.ReplaceAll(file, "\n", "\r\n")))
	}
}

func TestFile_Changed(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(string) string
		differs map[string]string // from a sync
		refusal string
	}{
		"not at all":          {change: func(file string) string { return file }},
		"with blank lines":    {change: func(file string) string { return "\n " + strings.ReplaceAll(file, "\n", "\n\n") }},
		"no last line break":  {change: strings.TrimSpace},
		"saved with CRLF":     {change: encodedAs(unicode.UTF8)},
		"saved with a BOM":    {change: encodedAs(unicode.UTF8BOM)},
		"saved in UTF-16":     {change: encodedAs(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM))},
		"saved in UTF-16 BE":  {change: encodedAs(unicode.UTF16(unicode.BigEndian, unicode.UseBOM))},
		"saved in ANSI":       {change: encodedAs(charmap.Windows1252), refusal: "line 3"},
		"saved in ASCII":      {change: func(f string) string { return regexp.MustCompile(`[^\x00-\x7f]`).ReplaceAllString(f, "?") }, refusal: "encoding"},
		"read as a code page": {change: func(f string) string { return Must(charmap.CodePage437.NewDecoder().String(f)) }, refusal: "encoding"},
		"with spaces":         {change: func(f string) string { return strings.ReplaceAll(f, `":`, `": `) }},

		"a value":             {change: replacing(`"n":2`, `"n":5`), differs: map[string]string{"b": Doc("b", `"n":5`)}},
		"without an edit":     {change: without(`"id":"old"`), differs: map[string]string{"old": Doc("old", `"n":0`)}},
		"without a record":    {change: without(`"b"`), differs: map[string]string{"b": ""}},
		"without a commit":    {change: without(`"import"`), differs: map[string]string{"c": ""}},
		"without a put":       {change: without(`"occurrenceID":"b"`), refusal: `no record "b" to patch`},
		"without a header":    {change: without(`"kind":"import"`), refusal: "header that is missing"},
		"without its start":   {change: without(`"begin"`), refusal: "first line is missing"},
		"without its end":     {change: without(`"end"`), refusal: "cut short"},
		"without any commit":  {change: without(`("op"|"date")`), refusal: "no commits"},
		"with one more edit":  {change: replacing(`{"op":"patch"`, Put("d", "")+"\n"+`{"op":"patch"`), refusal: "more edits"},
		"an id twice":         {change: replacing(`"id":"old"`, `"id":"b"`), refusal: "another edit of record"},
		"a bad edit":          {change: replacing(`"set":{"n":2}`, `"set":{"_n":2}`), refusal: "line 8"},
		"a header":            {change: replacing(`"header":"11"`, `"header":"ff"`), refusal: "line 2"},
		"twice in a row":      {change: func(file string) string { return file + file }, refusal: "each file by itself"},
		"after other edits":   {change: func(file string) string { return Put("d", "") + "\n" + file }, refusal: "by itself"},
		"of a later version":  {change: replacing(`"format":1`, `"format":2,"more":1`), refusal: "upgrade"},
		"its commits swapped": {change: swapCommits, refusal: "back in their order"},
	} {
		t.Run(name, func(t *testing.T) {
			station, file, want := season(t)
			head := station.Head()
			_, err := tryCommit(station, c.change(file))
			if c.refusal != "" {
				if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), c.refusal) || !station.Head().Equal(head) {
					t.Errorf("the file gives %v", err)
				}
				return
			}
			Check(t, err)
			maps.Copy(want, c.differs)
			maps.DeleteFunc(want, func(_, record string) bool { return record == "" })
			shows(station, want)
		})
	}
}

func swapCommits(file string) string {
	lines := slices.Collect(strings.Lines(file))
	return strings.Join(slices.Concat(lines[:1], lines[4:6], lines[1:4], lines[6:]), "")
}

func TestFile_CutAnywhereIsRefused(t *testing.T) {
	station, file, _ := season(t)
	head := station.Head()
	for n := 1; n < len(strings.TrimSpace(file)); n++ {
		_, err := tryCommit(station, file[:n])
		if !errors.Is(err, op.ErrBadInput) || n > strings.Index(file, "\n") && !strings.Contains(err.Error(), "cut short") || !station.Head().Equal(head) {
			t.Fatalf("its first %d bytes give %v", n, err)
		}
	}
}

func TestFile_IsEmptyWithNothingPending(t *testing.T) {
	_, boat, _ := newVoyage(t, Put("a", ""))
	if boat.CommitLines(Put("b", "")); fileOf(boat, "a") != "" || fileOf(boat.Sea.Peers[2]) != "" {
		t.Error("a file without commits has lines")
	}
}

func FuzzCommit(f *testing.F) {
	corpus.Add(f, `{"rescue":"begin","format":1}`+"\n"+`{"rescue":"commit","edits":1}`+"\n"+Put("a", "")+"\n"+`{"rescue":"end"}`)
	corpus.Add(f, `{"rescue":{"side":1,"import":""},`+Put("a", "")[1:])
	f.Fuzz(func(t *testing.T, input string) {
		station := NewSea(t, 4).Add()
		if _, err := tryCommit(station, input); err == nil {
			station.CheckSound(station.Head())
		} else if !errors.Is(err, op.ErrBadInput) && !errors.Is(err, op.ErrUnreachable) || !station.Head().IsSettled() {
			t.Error(err)
		}
	})
}

func sideLine(how, edit string) string { return `{"rescue":` + how + `,` + edit[1:] }

// These are lines as pending --edits printed them up to folder version 5.
func TestSides(t *testing.T) {
	long := `"pad":"` + strings.Repeat("x", 100<<10) + `"`
	for name, c := range map[string]struct {
		lines   []string
		want    string
		refusal string
	}{
		"concurrent": {lines: []string{sideLine(`{"side":0}`, Patch("a", `"n":1`)), sideLine(`{"side":1}`, Patch("a", `"n":2`))},
			want: Doc("a", `"n":2`) + " n=1|2"},
		"on an older root":       {lines: []string{sideLine(`{"side":0,"root":"OLDER"}`, Patch("a", `"n":1`))}, want: Doc("a", `"n":1`) + " n=0|1"},
		"an import":              {lines: []string{sideLine(`{"side":0,"import":""}`, Put("a", `"m":1`))}, want: Doc("a", `"m":1`) + " m=1|null n=0|null"},
		"a delete after a patch": {lines: []string{Patch("a", `"n":1`), sideLine(`{"side":0,"after":true}`, Remove("a"))}},
		"long lines":             {lines: []string{Put("a", long), sideLine(`{"side":0}`, Patch("a", long))}, want: Doc("a", long)},

		"a patch of no record": {lines: []string{sideLine(`{"side":0}`, Put("a", "")), Patch("b", "")}, refusal: "line 2: there is no record"},
		"an id twice":          {lines: []string{sideLine(`{"side":0}`, Put("a", "")), sideLine(`{"side":0}`, Put("a", ""))}, refusal: "two edits"},
		"an unknown key":       {lines: []string{Put("a", long), sideLine(`{"edge":0}`, Put("a", ""))}, refusal: "line 2"},
		"a put that is after":  {lines: []string{sideLine(`{"side":0,"after":true}`, Put("a", ""))}, refusal: `"after"`},
		"a delete's import":    {lines: []string{sideLine(`{"side":0,"import":""}`, Remove("a"))}, refusal: `"import"`},
	} {
		t.Run(name, func(t *testing.T) {
			station, boat, _ := newVoyage(t, Put("a", `"n":-1`))
			older := station.Head().Bases[0].String()
			station.CommitLines(Patch("a", `"n":0`))
			base := station.Settle().Hash.String()
			boat.Clock.Store(100)
			head, file := boat.Head(), strings.ReplaceAll(strings.Join(c.lines, "\r\n"), "OLDER", older)
			_, err := rescue.Commit(ctx, boat.DB, strings.NewReader(file), rescue.Options{Parent: base})
			if c.refusal != "" {
				if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), c.refusal) || !boat.Head().Equal(head) {
					t.Errorf("the lines give %v", err)
				}
			} else if Check(t, err); Sight(boat, boat.Head())["a"] != c.want {
				t.Errorf("the record is %.200s", Sight(boat, boat.Head())["a"])
			}
		})
	}
}
