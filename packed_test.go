package tidewater

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAPackedAnswerUnpacksToTheSameNDJSON(t *testing.T) {
	t.Parallel()
	p, err := Init(t.TempDir(), 0, Options{})
	check(t, err)
	defer p.Close()
	for _, edits := range [][]string{
		append(puts(0, 3000),
			`{"op":"put","doc":{"occurrenceID":"bare"}}`,
			`{"op":"put","doc":{"occurrenceID":"a \"\n\\é","my \"field\"":{"a":[1.50,"\u00e9"]},"sex":""}}`,
			`{"op":"put","doc":{"occurrenceID":"large","locality":"`+strings.Repeat("x", 3*outputBytes)+`"}}`),
		{`{"op":"patch","id":"` + idOf(1) + `","unset":["scientificName"]}`, remove(2)},
	} {
		must(p.Commit(t.Context(), strings.NewReader(strings.Join(edits, "\n")), CommitOptions{}))
	}
	for _, q := range []Query{{Count: true}, {Limit: 7}, {Filter: Filter{Species: []string{"none"}}}, {}} {
		var want, packed, got bytes.Buffer
		must(p.Query(t.Context(), q, &want))
		q.Packed = true
		must(p.Query(t.Context(), q, &packed))
		check(t, Unpack(&got, bytes.NewReader(packed.Bytes())))
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("%+v: unpacked, the answer differs: %d bytes in place of %d", q, got.Len(), want.Len())
		}
		if want.Len() == 0 {
			continue
		}
		if packed.Len() >= want.Len() {
			t.Errorf("%+v: %d bytes were packed into %d", q, want.Len(), packed.Len())
		}
		if Unpack(io.Discard, bytes.NewReader(packed.Bytes()[:packed.Len()-1])) == nil {
			t.Errorf("%+v: an answer that was cut short passed for whole", q)
		}
	}
	if _, err := p.Query(t.Context(), Query{Packed: true, Fields: []string{"sex"}}, io.Discard); !errors.Is(err, ErrBadInput) {
		t.Errorf("Packed with Fields: %v", err)
	}
}
