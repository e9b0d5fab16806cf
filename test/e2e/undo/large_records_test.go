package undo_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func photoField(n int) string {
	return fmt.Sprintf(`"photo%02d":"%s"`, n, strings.Repeat("x", 1_000_000))
}

// withPhotos returns a station whose record has had so many concurrent patches of a megabyte.
func withPhotos(t *testing.T, photos int) *TestPeer {
	return addPhotos(NewFleet(t, 1, 3).Stations[0], photos)
}

func addPhotos(s *TestPeer, photos int) *TestPeer {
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

func TestRecordBeyondItsSummary_isSearchedWhole(t *testing.T) {
	f := NewFleet(t, 1, 3)
	s, reader := addPhotos(f.Stations[0], 17), f.Join("reader")
	check := func(p *TestPeer) {
		t.Helper()
		for condition, want := range map[string]int64{"vesselCallSign=Skua": 1, "vesselCallSign=Tern": 0, Missing("vesselCallSign"): 0, Missing("zone"): 1} {
			for _, count := range []bool{true, false} {
				q := Query{Filter: Filter{Where: []string{condition}}, Count: count}
				if got := Must(p.Query(Patient, q, io.Discard)).Records; got != want {
					t.Errorf("%s has %d records; counted: %v", condition, got, count)
				}
			}
		}
		var groups strings.Builder
		if Must(p.Summary(Patient, SummaryQuery{By: []string{"vesselCallSign"}}, &groups)); !strings.Contains(groups.String(), "Skua") {
			t.Errorf("the groups are %s", &groups)
		}
	}
	check(s)
	before := s.MustSync().Root
	reader.MustSync()
	check(reader)
	s.MustCommit(SetA(`"vesselCallSign":"Tern"`))
	if stat := Must(s.DiffWith(Patient, DiffQuery{From: before, Stat: true}, io.Discard)); stat.Fields["vesselCallSign"] != 1 {
		t.Errorf("the diff counts %+v", stat)
	}
}
