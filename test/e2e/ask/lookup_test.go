package ask_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	. "tidewater/test/harness"
)

// tooOldToSearch returns a fleet in which only the index of ids can give the history of a record, and that history.
func tooOldToSearch(t *testing.T) (*Fleet, []string) {
	f := NewFleet(t, 5, 9)
	f.Load(100)
	s := f.Stations[0]
	for n := range 40 { // each by a new writer, so in many shards
		Must(s.Commit(Patient, strings.NewReader(Patch(7, fmt.Sprint(`"n":`, n))), CommitOptions{Parent: f.Loaded}))
	}
	old := s.MustSync().Root
	s.Rewrite(8, 1)
	want := editsOf(Must(s.History(Patient, IDOf(7), "")))
	if len(want) != 42 {
		t.Fatalf("the history has %d edits", len(want))
	}
	f.AwaitAllCopies()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(f.Loaded, old)
	for _, s := range f.Stations {
		s.Core().DB.Roots.MostSearched.Store(0)
	}
	return f, want
}

func TestHistoryByIndex(t *testing.T) {
	t.Parallel()
	f, want := tooOldToSearch(t)
	faulty, asker, boat := f.Stations[4], f.Stations[1], f.Join("boat")
	boat.Core().DB.Roots.MostSearched.Store(0)
	var later history.Info
	answer := func(commits ...history.Stretch) {
		faulty.Core().Node.Handle(inquiry.LookupMethod, func(_ context.Context, s *link.Stream) error {
			return s.Send(inquiry.Reply{Found: &inquiry.Found{Commits: commits}})
		})
	}
	for _, c := range []struct {
		name  string
		apply func()
	}{
		{"all_up", func() {}},
		{"after_another_edit", func() {
			boat.MustCommit(Patch(7, `"later":1`))
			want = append(editsOf(Must(boat.History(Patient, IDOf(7), "")))[:1], want...)
			later = boat.LastRun()
			boat.MustSync()
			asker.MustSync()
		}},
		{"one_hides_edits", func() { answer() }},
		{"one_names_false_commits", func() {
			answer(history.Stretch{To: 1 << 60}, history.Stretch{Writer: later.Writer, To: 1 << 60})
		}},
		{"one_is_silent", func() {
			faulty.Core().Node.Handle(inquiry.LookupMethod, func(ctx context.Context, _ *link.Stream) error { <-ctx.Done(); return nil })
		}},
		{"one_has_restarted", func() {
			f.Stations[2].Restart()
			f.Stations[2].MustServe(ServeOptions{}).Core().DB.Roots.MostSearched.Store(0)
		}},
		{"two_are_down", func() { f.AwaitAllCopies(); f.Drop(faulty); f.Drop(f.Stations[3]) }},
	} {
		c.apply()
		for _, p := range []*TestPeer{asker, boat} {
			if h, err := p.History(Patient, IDOf(7), ""); err != nil || !slices.Equal(editsOf(h), want) {
				t.Errorf("%s: the history has %d edits, and should have %d: %v", c.name, len(h.Changes), len(want), err)
			}
		}
	}
}

func TestABoatsHistoryPassesOverAStationThatFallsSilent(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 9)
	f.Load(100)
	boat := f.Join("boat")
	var asked atomic.Bool
	for _, s := range f.Stations {
		s.Core().Node.Handle(inquiry.CommitsMethod, func(ctx context.Context, _ *link.Stream) error {
			if !asked.Swap(true) {
				<-ctx.Done()
			}
			return errors.New("declined") // after which a boat finds the answer itself
		})
	}
	_, err := boat.History(WithTimeout(context.Background(), 8*time.Second), IDOf(7), f.Loaded)
	Check(t, err)
}

// It changes a limit for the whole process, and so runs alone. The stations work for several times that limit.
func TestABoatsHistoryOutlastsALongIndexing(t *testing.T) {
	defer func(usual time.Duration) { inquiry.LongestSearch = usual }(inquiry.LongestSearch)
	inquiry.LongestSearch = 200 * time.Millisecond
	f := NewFleet(t, 1, 9)
	f.Load(10)
	var asked atomic.Int32
	f.Stations[0].Core().Node.Handle(inquiry.CommitsMethod, func(ctx context.Context, s *link.Stream) (err error) {
		for indexing := asked.Add(1) < 3; indexing && err == nil; time.Sleep(10 * time.Millisecond) {
			err = s.Send(inquiry.CommitsReply{Moved: true})
		}
		return errors.New("declined")
	})
	if Must(f.Join("boat").History(Patient, IDOf(7), f.Loaded)); asked.Load() < 3 {
		t.Error("the boat did not wait for the station's answer")
	}
}
