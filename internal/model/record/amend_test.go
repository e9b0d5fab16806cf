package record_test

import (
	"bytes"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func TestAnAmendmentTurnsAStateIntoTheNext(t *testing.T) {
	old := stateOf(t, always, fish)
	for line, amends := range map[string]bool{
		recount: true,
		`{"op":"patch","id":"a","set":{"scientificName":"Gadus ogac","aside":1,"zone":2,"habitat":"mud"}}`: true,
		`{"op":"put","doc":{"occurrenceID":"a","scientificName":"Gadus morhua"}}`:                          false,
		`{"op":"delete","id":"a"}`: false,
	} {
		next := stateOf(t, always, fish, line)
		amendment, ok := next.AppendAmendment(nil, old)
		if ok != amends || record.IsAmendment(next) {
			t.Fatalf("after %s there is an amendment: %v", line, ok)
		}
		if ok && (!record.IsAmendment(amendment) || len(amendment) > len(next)/3 || !bytes.Equal(old.AppendAmended(nil, amendment), next)) {
			t.Errorf("after %s the amendment is %q", line, amendment)
		}
	}
}

func FuzzAmendment(f *testing.F) {
	corpus.Add(f, []byte(stateOf(f, always, fish)), []byte(stateOf(f, always, fish, recount)))
	f.Fuzz(func(t *testing.T, old, next []byte) {
		record.State(old).AppendAmended(nil, next) // must not panic
		if record.State(old).Validate() != nil || record.State(next).Validate() != nil {
			return
		}
		if amendment, ok := record.State(next).AppendAmendment(nil, old); ok && !bytes.Equal(record.State(old).AppendAmended(nil, amendment), next) {
			t.Errorf("the amendment %q gives another state", amendment)
		}
	})
}
