package quorum

import (
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

func TestRetryBeginsTheNextHearingAtOnce(t *testing.T) {
	self, other := member.ID{1}, member.ID{2}
	w := NewWitness(Config{Self: self, Heads: func() []history.Root { return nil }}, Roster{Witnesses: []member.ID{self, other}, Others: []member.ID{other}})
	asks := func(actions []Action) bool {
		return slices.ContainsFunc(actions, func(a Action) bool { _, ok := a.(Recall); return ok })
	}
	w.Start(0, 1, RestartMarker{}, false)
	if !asks(w.Tick(0)) || asks(w.Retry(0)) {
		t.Fatal("there is not exactly one hearing at first")
	}
	w.Recalled(0, Recall{Hearing: 1, To: other}, Recollection{}, false)
	if asks(w.Tick(0)) || !asks(w.Retry(0)) {
		t.Error("the next hearing does not wait for a tick, or does for a retry")
	}
}
