package ask_test

import (
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/index"
	. "tidewater/test/harness"
)

func TestWaitingForSilentCustodiansStaysOnTheClock(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"station", "boat"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 5, 4)
			f.Load(1000)
			f.AwaitCopies()
			asker := f.Stations[0]
			if role == "boat" {
				asker = f.Join(role)
				asker.SyncWith(f.Stations[0].Addr())
			}
			db := asker.Core().DB
			q := sift.Question{Top: Must(db.Base(Patient, db.Head())).Top, Select: index.Selection{Range: index.Documents}}
			for _, s := range f.Stations[1:] {
				s.Gate.Paused.Lock()
				defer s.Gate.Paused.Unlock()
			}
			ctx := op.Begin(op.WithTimeout(Patient, time.Minute))
			o := Must(db.Config().Shore.Ask(ctx, db.Reader(), q))
			if lost := op.Read(ctx).Lost; len(o.Unanswered) == 0 || len(o.Answers) == 0 || lost == 0 {
				t.Errorf("with %d of %d segments unanswered, the clock shows %v", len(o.Unanswered), o.Segments, lost)
			}
		})
	}
}
