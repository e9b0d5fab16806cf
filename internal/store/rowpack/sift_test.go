package rowpack

import (
	"bytes"
	"strings"
	"testing"

	"tidewater/test/corpus"
)

var siftCases = map[string]struct {
	text string
	left int
}{
	"hex":            {"sum\x41b2d9e315344ae2b4c14f5aa648691b4d.", 7},
	"base64":         {"img/P1psrN6M5ZlfjfjwCt3bVzgAYeP5-HF2@", 7},
	"uuid":           {"\x04w776bbb30-256f-6b5d-e4de-387bb0d405ff\x9d", 5},
	"end_of_a_uuid":  {"\x1fd15-2f3a-2998-b8ad-4a050f0ebe63", 3},
	"recurring_uuid": {strings.Repeat("776bbb30-256f-6b5d-e4de-387bb0d405ff ", 3), 3 + 2*37},
	"words":          {"a_long_name_of_an_institution_with_no_spaces", 44},
	"marks":          {"\xf7\xf7\x00\xf7", 7},
}

func TestSift(t *testing.T) {
	for name, c := range siftCases {
		if plain, _ := new(Sifter).Sift(nil, nil, []byte(c.text)); len(plain) != c.left {
			t.Errorf("%s: %q is left", name, plain)
		}
	}
}

func FuzzSift(f *testing.F) {
	var all []byte
	for _, c := range siftCases {
		all = append(all, c.text...)
		corpus.Add(f, []byte(c.text), []byte{0, 2, 0xab, 0, 0})
	}
	corpus.Add(f, append(all, strings.Repeat("0a1", 100)...), all)
	var s Sifter
	f.Fuzz(func(t *testing.T, text, garbage []byte) {
		_, _ = s.Unsift(nil, text, garbage)
		plain, noise := s.Sift(nil, nil, text)
		if got, err := s.Unsift(nil, plain, noise); err != nil || !bytes.Equal(got, text) {
			t.Errorf("%q came back as %q: %v", text, got, err)
		}
	})
}
