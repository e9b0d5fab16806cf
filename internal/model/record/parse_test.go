package record_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func put(members string) string { return `{"op":"put","doc":{"occurrenceID":"a"` + members + `}}` }

// goodLines maps lines to their canonical form.
var goodLines = map[string]string{
	put(``): put(``),
	put(`,"z":1.10,"eventDate":"2020","n":-123456789012345678901234567890E+400`): put(`,"eventDate":"2020","n":-123456789012345678901234567890E+400,"z":1.10`),
	put(`,"x":null,"y":""`):                                          put(`,"y":""`),
	put(`,"x":"\u00e9\/é\ud800"`):                                    put(`,"x":"\u00e9\/é\ud800"`),
	put(`, "x" : [ 1 ,` + "\t" + `{ "a b" : "c \" d" , "_":null} ]`): put(`,"x":[1,{"a b":"c \" d","_":null}]`),
	put(`,"s\u0065x":true,"\u0001\n\/":false`):                       put(`,"sex":true,"\u0001\n/":false`),

	` {"doc":{"occurrence\u0049D":"\ud83d\udc1f\u0022"},"op":"put"}` + "\r\n": `{"op":"put","doc":{"occurrenceID":"🐟\""}}`,
	`{"op":"patch","id":"a"}`:                       `{"op":"patch","id":"a"}`,
	`{"op":"patch","id":"a","set":null,"unset":[]}`: `{"op":"patch","id":"a"}`,
	`{"unset":["y","y","z"],"set":{"z":null,"x":1,"w":null,"occurrenceID":"a"},"id":"a","op":"patch"}`: `{"op":"patch","id":"a","set":{"x":1},"unset":["w","y","z"]}`,
	`{"op":"delete","id":"a"}`: `{"op":"delete","id":"a"}`,
}

// badLines maps lines to a part of their error.
var badLines = map[string]string{
	``:                                  "must be a JSON object",
	`[]`:                                "must be a JSON object",
	`{}`:                                `"op"`,
	`{"op":"put"`:                       "ends too soon",
	`{"op":"upsert","id":"a"}`:          `"upsert"`,
	`{"op":"put"}`:                      "a put takes",
	`{"op":"put","doc":{}}`:             "no occurrenceID",
	`{"op":"put","doc":[]}`:             `"doc" must be`,
	`{"op":"delete","id":""}`:           "0 bytes",
	`{"op":"delete","id":1}`:            "must be a string",
	`{"op":"delete","id":"\udc00"}`:     "surrogate",
	`{"op":"delete","id":"a","set":{}}`: "a delete takes",
	`{"op":"delete","id":"a","id":"a"}`: "twice",
	`{"op":"delete","id":"a","why":1}`:  `unknown key "why"`,
	`{"op":"patch","set":{}}`:           "a patch takes",

	`{"op":"patch","id":"a","set":{"occurrenceID":"b"}}`:  "can't change",
	`{"op":"patch","id":"a","set":{"occurrenceID":null}}`: "must be a string",
	`{"op":"patch","id":"a","unset":["occurrenceID"]}`:    "can't change",
	`{"op":"patch","id":"a","unset":"x"}`:                 "array",
	`{"op":"patch","id":"a","unset":["_deleted"]}`:        "reserved",
	`{"op":"patch","id":"a","set":{"x":1},"unset":["x"]}`: "twice",

	put(``) + `x`:                      "unexpected 'x' at byte 40",
	put(``) + "\x00":                   "unexpected",
	put(`,"occurrenceID":"a"`):         "twice",
	put(`,"x":null,"\u0078":null`):     "twice",
	put(`,"\u005fx":1`):                "reserved",
	put(`,"x":01`):                     "unexpected",
	put(`,"x":1.`):                     "unexpected",
	put(`,"x":NaN`):                    "unexpected",
	put(`,"x":[1,]`):                   "unexpected",
	put(`,"x":"\x"`):                   "unexpected",
	put(`,"x":"\u12g4"`):               "unexpected",
	put(`,"x":"a` + "\t" + `"`):        "unexpected",
	put(`,"x":"` + "\xe9" + `"`):       "UTF-8",
	put(`,"` + "\xed\xa0\x80" + `":1`): "UTF-8",
}

func TestParse(t *testing.T) {
	var p record.Parser // one for all, as nothing may carry over
	for line, want := range goodLines {
		if e, err := p.Edit([]byte(line)); err != nil || string(e.AppendJSON(nil)) != want {
			t.Errorf("%s\n got %s, %v\nwant %s", line, e.AppendJSON(nil), err, want)
		}
	}
	for line, want := range badLines {
		if _, err := p.Edit([]byte(line)); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\n got %v\nwant bad input that says %s", line, err, want)
		}
	}
}

func TestLimitsAreExact(t *testing.T) {
	padded := func(n int) string {
		const frame = `{"occurrenceID":"\n","\t":"`
		return frame + strings.Repeat("x", n-len(frame)-2) + `"}`
	}
	nested := func(n int) string {
		return `{"occurrenceID":"a","x":` + strings.Repeat("[", n) + strings.Repeat("]", n) + `}`
	}
	named := func(n int) string { return `{"occurrenceID":"` + strings.Repeat("i", n) + `"}` }
	for limit, doc := range map[int]func(int) string{record.MaxSize: padded, record.MaxDepth: nested, record.MaxID: named} {
		var p record.Parser
		if e, err := p.Doc([]byte(doc(limit))); err != nil || e.Validate() != nil {
			t.Errorf("at the limit of %d: %v, %v", limit, err, e.Validate())
		}
		if _, err := p.Doc([]byte(doc(limit + 1))); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("over the limit of %d: %v", limit, err)
		}
	}
}

func TestValidateRefusesWhatParsingCannotGive(t *testing.T) {
	field := func(name record.Name, text string, quoted bool) []byte {
		return record.AppendField(nil, name, record.Text{Bytes: []byte(text), Quoted: quoted})
	}
	x, y := record.NameOf("x"), record.NameOf("y")
	for what, fields := range map[string][]byte{
		"unsorted":       append(field(y, "1", false), field(x, "1", false)...),
		"repeated":       append(field(x, "1", false), field(x, "1", false)...),
		"cut short":      field(x, "12", false)[:5],
		"null in a put":  field(x, "", false),
		"spelled null":   field(x, "null", false),
		"spelled string": field(x, `"a"`, false),
		"spelled term":   field(record.Name("\xff\x03sex"), "1", false),
		"unknown code":   field(record.Name{0xfe}, "1", false),
		"the id":         field(record.NameOf(record.IDField), "1", false),
		"reserved":       field(record.NameOf("_x"), "1", false),
		"whitespace":     field(x, "[ ]", false),
		"injection":      field(x, `","y":"`, true),
		"half an escape": field(x, `\`, true),
		"too large":      field(x, strings.Repeat("x", record.MaxSize), true),
	} {
		if err := (record.Edit{Op: record.Put, ID: []byte("a"), Fields: fields}).Validate(); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestFold(t *testing.T) {
	const (
		del    = `{"op":"delete","id":"a"}`
		patch1 = `{"op":"patch","id":"a","set":{"w":1,"x":1,"z":1},"unset":["y"]}`
		patch2 = `{"op":"patch","id":"a","set":{"v":2,"y":2},"unset":["x"]}`
	)
	for _, c := range [][3]string{
		{put(`,"sex":0,"x":0,"y":0,"z":0`), patch2, put(`,"sex":0,"v":2,"y":2,"z":0`)},
		{patch1, patch2, `{"op":"patch","id":"a","set":{"v":2,"w":1,"y":2,"z":1},"unset":["x"]}`},
		{patch1, put(``), put(``)},
		{del, put(``), put(``)},
		{put(``), del, del},
	} {
		if e, err := record.Fold(mustEdit(t, c[0]), mustEdit(t, c[1])); err != nil || string(e.AppendJSON(nil)) != c[2] {
			t.Errorf("%s then %s is %s, %v", c[0], c[1], e.AppendJSON(nil), err)
		}
	}
	half := `"` + strings.Repeat("x", record.MaxSize/2) + `"`
	for _, c := range [][2]string{{del, patch1}, {put(`,"x":` + half), `{"op":"patch","id":"a","set":{"y":` + half + `}}`}} {
		if _, err := record.Fold(mustEdit(t, c[0]), mustEdit(t, c[1])); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%.40s then %.40s: %v", c[0], c[1], err)
		}
	}
}

func decodeJSON(text []byte) (v any, err error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	err = d.Decode(&v)
	return v, err
}

// FuzzValue holds the scanner against encoding/json.
func FuzzValue(f *testing.F) {
	for _, value := range []string{`-0.5e+1`, `"0123456\"89é\u0041"`, ` [true, {"a" : [null]}] `, `{"a":1,}`, "\"\x7f\x1f\""} {
		corpus.Add(f, []byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		e, err := new(record.Parser).Doc([]byte(`{"occurrenceID":"a","x":[` + string(value) + `]}`))
		whole := []byte("[" + string(value) + "]")
		var want bytes.Buffer
		if json.Compact(&want, whole) != nil || !utf8.Valid(whole) || len(whole) > record.MaxDepth {
			return // FuzzEditLine checks that bad lines are refused
		}
		if _, got, _ := record.CutField(e.Fields); err != nil || !bytes.Equal(got.Bytes, want.Bytes()) {
			t.Fatalf("%q became %q: %v", whole, got.Bytes, err)
		}
	})
}

func FuzzEditLine(f *testing.F) {
	for _, lines := range []map[string]string{goodLines, badLines} {
		for line := range lines {
			corpus.Add(f, []byte(line))
		}
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		e, err := new(record.Parser).Edit(line)
		if err != nil {
			if !errors.Is(err, op.ErrBadInput) {
				t.Fatal(err)
			}
			return
		}
		if !json.Valid(line) || !utf8.Valid(line) || e.Validate() != nil {
			t.Fatalf("accepted %q; Validate says %v", line, e.Validate())
		}
		checkCanonical(t, e)
		if e.Op == record.Put {
			given, _ := decodeJSON(line)
			printed, _ := decodeJSON(e.AppendJSON(nil))
			maps.DeleteFunc(given.(map[string]any)["doc"].(map[string]any), func(_ string, v any) bool { return v == nil })
			if !reflect.DeepEqual(given, printed) {
				t.Fatalf("%s became %s", line, e.AppendJSON(nil))
			}
		}
	})
}

// checkCanonical checks that a valid edit survives both of its forms.
func checkCanonical(t *testing.T, e record.Edit) {
	b := e.Append(nil)
	decoded, err := record.DecodeEdit(b)
	parsed := mustEdit(t, string(e.AppendJSON(nil)))
	if e.Op == record.Import && parsed.Op == record.Put { // an import has no JSON of its own, and prints as a put
		parsed.Op = record.Import
	}
	if err != nil || len(b) != e.Size() || !bytes.Equal(decoded.Append(nil), b) || !bytes.Equal(parsed.Append(nil), b) {
		t.Fatalf("%q decodes to %q and parses to %q: %v", e, decoded, parsed, err)
	}
}

func FuzzDecodeEdit(f *testing.F) {
	for line := range goodLines {
		corpus.Add(f, mustEdit(f, line).Append(nil))
	}
	corpus.Add(f, []byte("\x04\x010\x00")) // an import
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := record.DecodeEdit(b)
		if e.AppendJSON(nil); err == nil && e.Validate() == nil {
			checkCanonical(t, e)
		}
	})
}

func TestOnlyAnImportListsWriters(t *testing.T) {
	plain := mustEdit(t, `{"op":"put","doc":{"occurrenceID":"a","eventDate":"2020","x":1}}`)
	listing := plain.Replacing(record.Writer{0xab})
	if listing.Validate() == nil {
		t.Error("a put may list writers")
	}
	listing.Op = record.Import
	const want = "\x04\x01a\x27\x03\x092020\xff\x01_\x31ab0000000000000000000000\xff\x01x\x021"
	if err := listing.Validate(); err != nil || string(listing.Append(nil)) != want || string(listing.AppendJSON(nil)) != string(plain.AppendJSON(nil)) {
		t.Errorf("the import is %q, or %s: %v", listing.Append(nil), listing.AppendJSON(nil), err)
	}
	for _, list := range []string{"", "ab", strings.Repeat("z", 24), strings.Repeat("0", 24*(record.MaxReplaced+1))} {
		listing.Fields = record.AppendField(nil, record.NameOf("_"), record.Text{Bytes: []byte(list), Quoted: true})
		if listing.Validate() == nil {
			t.Errorf("an import may list %.30q", list)
		}
	}
}
