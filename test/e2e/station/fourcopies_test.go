package station_test

import (
	"errors"
	"testing"

	. "tidewater"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func segmentsOf(s *TestPeer) []prolly.Subtree {
	return Must(prolly.Segments(Patient, s.Core().DB.Merger().Reader, s.Core().WorkingStation().Head().Top, nil))
}

// awaitCopiesOfSegments collects until each segment is on just so many stations.
func awaitCopiesOfSegments(f *Fleet, want int) {
	f.AwaitAllCopies()
	Eventually(f.T, "each segment has its copies, and no more", func() bool {
		segments, held := segmentsOf(f.Stations[0]), 0
		for _, s := range f.Stations {
			s.CollectWith(Brief)
			for _, seg := range segments {
				if custody := s.Core().WorkingStation().Custody(); custody.HoldsWhole(seg.Hash) {
					held++
				} else if custody.InCustody(seg.Anchor) {
					f.T.Fatal("all is said to have its copies, while a custodian lacks a segment")
				}
			}
		}
		return held == want*len(segments)
	})
}

func TestSetCopies(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 7, 5)
	f.Load(300)
	founder, boat := f.Stations[0], f.Join("boat")
	if err := founder.SetCopies(Patient, 5); !errors.Is(err, ErrBadInput) {
		t.Errorf("five copies: %v", err)
	} else if boat.SetCopies(Patient, 4) == nil {
		t.Error("a member without the atlas key has set the number of copies")
	}

	Check(t, founder.SetCopies(Patient, 4))
	boat.MustCommit(Puts(300, 400)...)
	run := boat.LastRun()
	root := boat.MustSync().Root
	want := boat.All(root)
	if awaitCopiesOfSegments(f, 4); copiesOf(f, run) < 4 || Must(f.Stations[6].Status(Patient)).Copies != 4 {
		t.Errorf("a run has %d copies, or status doesn't say four", copiesOf(f, run))
	}
	Stop(f.Stations[4:]...)
	founder.Shows(root, want)
	Start(f.Stations[4:]...)

	Check(t, founder.SetCopies(Patient, CopiesBySize))
	awaitCopiesOfSegments(f, 3)
	f.Stations[1].Shows(root, want)
}
