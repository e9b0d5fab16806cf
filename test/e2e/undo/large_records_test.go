package undo_test

import (
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func photoField(n int) string {
	return fmt.Sprintf(`"photo%02d":"%s"`, n, strings.Repeat("x", 1_000_000))
}

// withPhotos returns a station whose record has had so many concurrent patches of a megabyte.
func withPhotos(t *testing.T, photos int) *TestPeer {
	s := NewFleet(t, 1, 3).Stations[0]
	base := s.MustCommit(PutA(`"vesselCallSign":"Skua"`))
	for n := range photos {
		Must(s.Commit(Patient, strings.NewReader(SetA(photoField(n))), CommitOptions{Parent: base}))
	}
	return s
}

func TestRecordBeyondItsSummary(t *testing.T) {
	t.Run("is_read_whole", func(t *testing.T) {
		s := withPhotos(t, 18)
		for _, when := range []string{"pending", "settled"} {
			for _, doc := range []string{s.All("")[0], string(Must(s.Get(Patient, "a", "")).Doc)} {
				if photos := strings.Count(doc, `"photo`); photos != 18 || !strings.Contains(doc, `"vesselCallSign":"Skua"`) {
					t.Errorf("%s, it has %d photos, and ends in %s", when, photos, doc[len(doc)-30:])
				}
			}
			s.MustSync()
		}
	})
	t.Run("or_not_at_all", func(t *testing.T) {
		if _, err := withPhotos(t, 51).Ask(Patient, Query{}); err == nil || !strings.Contains(err.Error(), `record "a" larger`) {
			t.Errorf("the query gives %v", err)
		}
	})
}

func TestKnownBugFiltersMissFieldsBeyondASummary(t *testing.T) {
	knownbug.Expect(t, "it finds 0 records", func(t *testing.T) {
		if found := Must(withPhotos(t, 17).Ask(Patient, Query{Filter: Filter{Where: []string{"vesselCallSign=Skua"}}})); len(found) != 1 {
			t.Errorf("it finds %d records", len(found))
		}
	})
}

func TestLargeRowComesAgainAfterItsRevert(t *testing.T) {
	for _, photos := range []int{2, 6} {
		s := NewFleet(t, 1, 3).Stations[0]
		var fields []string
		for n := range photos {
			fields = append(fields, photoField(n))
		}
		doc := DocA(strings.Join(fields, ","))
		root := Must(s.Import(Patient, strings.NewReader(doc), ImportOptions{})).Root
		if Must(s.Revert(Patient, RevertOptions{Root: root})); s.Has("a") {
			t.Errorf("the record of %d photos outlasts its revert", photos)
		}
		Must(s.Import(Patient, strings.NewReader(doc), ImportOptions{}))
		if r := Must(s.Get(Patient, "a", "")); string(r.Doc) != doc || r.Conflicted {
			t.Errorf("the record has %d of its %d bytes, and is in conflict: %v", len(r.Doc), len(doc), r.Conflicted)
		}
	}
}
