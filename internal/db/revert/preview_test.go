package revert_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/revert"
	"tidewater/internal/db/review"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// differences counts what a diff gives from a version to the head.
func differences(p *Peer, from history.Version) (d revert.Preview) {
	Check(p.Sea.T, p.Views.Diff(p.Sea.T.Context(), view.DiffQuery{From: from, To: p.Head()}, func(r view.Difference) error {
		if d.Records++; !r.After.Live() {
			d.Removed++
		} else if !r.Before.Live() {
			d.Restored++
		}
		return nil
	}))
	return d
}

func TestPreview_IsTheDiffThatFollows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(Sample(int(*seeds))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice, s := rand.New(rand.NewPCG(seed, 85)), NewSea(t, 4)
			station, skua, tern := s.Add(), s.Add(), s.Add()
			starts, roots := []history.Version{station.Head()}, []chunk.Hash{scribble(dice, skua, nil)}
			for range 4 + dice.IntN(16) {
				p := Pick(dice, []*Peer{skua, skua, tern})
				if roots = append(roots, scribble(dice, p, roots)); dice.IntN(3) == 0 {
					p.Call(station)
					starts = append(starts, station.Head())
				}
			}
			for _, p := range []*Peer{skua, tern, skua} {
				p.Call(station)
			}
			for range 6 {
				commits, root := commitsOf(skua, Pick(dice, []*Peer{skua, tern}), Pick(dice, starts)), Pick(dice, roots)
				run := func(o revert.Options) revert.Result { return Must(try(skua, root, o)) }
				if len(commits) > 0 && dice.IntN(3) > 0 {
					run = func(o revert.Options) revert.Result { return Must(revert.RunAll(t.Context(), skua.DB, commits, o)) }
				}
				from, said := skua.Head(), run(revert.Options{DryRun: true}).Preview
				roots = append(roots, run(revert.Options{Previewed: &said}).Root)
				got := revert.Preview{Records: said.Records, Removed: said.Removed, Restored: said.Restored}
				if want := differences(skua, from); got != want {
					t.Fatalf("the preview is %+v, and the diff %+v", said, want)
				}
			}
		})
	}
}

// One member adds records, and another only corrects and deletes them. The station undoes the work of either.
func TestReview_CountsNoRecordAsAddedByACorrector(t *testing.T) {
	t.Parallel()
	for seed := range uint64(Sample(int(*seeds))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice, s := rand.New(rand.NewPCG(seed, 85)), NewSea(t, 4)
			station, adder, corrector := s.Add(), s.Add(), s.Add()
			since := station.Head()
			for range 20 {
				p, id := Pick(dice, []*Peer{adder, corrector}), Pick(dice, someIDs)
				field := fmt.Sprintf(`"%c":%d`, 'x'+dice.IntN(3), dice.IntN(4))
				switch live, roll := Must(p.Views.Get(t.Context(), p.Head(), id)).Live(), dice.IntN(10); {
				case roll < 2 && len(commitsOf(station, p, since)) > 0:
					Must(revert.RunAll(t.Context(), station.DB, commitsOf(station, p, since), revert.Options{}))
				case roll < 8 && live:
					p.CommitLines(Patch(id, field))
				case roll < 9 && live:
					p.CommitLines(Remove(id))
				case p == adder:
					p.CommitLines(Put(id, field))
				}
				if dice.IntN(4) > 0 {
					p.Call(station)
				}
				added := int64(0)
				for _, h := range Must(review.HandIns(t.Context(), station.DB, review.Query{Since: since, To: station.Head()})) {
					if h.Member.ID == adder.Config().Signer.PublicKey() {
						added = h.Added
					}
				}
				if want := differences(station, since).Restored; added != want {
					t.Fatalf("%d of the %d new records count for the only member who has added any", added, want)
				}
			}
		})
	}
}

func TestReview_CountsARecordAsAddedByThePatchThatSavedIt(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]func(station, other *Peer){
		"an undone delete": func(station, other *Peer) {
			from := station.Head()
			other.CommitLines(Remove("r"))
			other.Call(station)
			Must(revert.RunAll(t.Context(), station.DB, commitsOf(station, other, from), revert.Options{}))
		},
		"a put": func(station, other *Peer) {
			other.CommitLines(Put("r", `"n":6`))
			other.Call(station)
		},
	} {
		s := NewSea(t, 4)
		station, saver, other := s.Add(), s.Add(), s.Add()
		other.CommitLines(Put("r", `"n":1`))
		other.Call(station)
		saver.Call(station)
		other.CommitLines(Remove("r"))
		other.Call(station)
		since := station.Head()
		saver.CommitLines(Patch("r", `"n":5`))
		saver.Call(station)
		other.Call(station)
		later(station, other)
		for _, h := range Must(review.HandIns(t.Context(), station.DB, review.Query{Since: since, To: station.Head()})) {
			if isSaver := h.Member.ID == saver.Config().Signer.PublicKey(); isSaver != (h.Added == 1) {
				t.Errorf("after %s, a member has added %d records, and has saved one: %t", name, h.Added, isSaver)
			}
		}
	}
}
