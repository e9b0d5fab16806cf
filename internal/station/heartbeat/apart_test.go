package heartbeat

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/task"
)

func TestAStationStaysApartUntilItsHeadsAreTakenIn(t *testing.T) {
	self, err := member.Create(t.TempDir(), 4)
	if err != nil {
		t.Fatal(err)
	}
	rosters, err := member.OpenRosterStore(t.TempDir(), self.Atlas())
	if err != nil {
		t.Fatal(err)
	}
	x := exchange.New(self, rosters, link.New(self, rosters, nil), nil, slog.New(slog.DiscardHandler))
	defer x.Node.Close()
	synctest.Test(t, func(t *testing.T) {
		other := member.ID{1}
		host := &behindHost{takes: map[member.ID]time.Duration{other: time.Second}, heard: map[member.ID]bool{}}
		m := &Monitor{host: host, x: x, broadcast: new(broadcast.Relay), tasks: &task.Group{Ctx: t.Context()}}
		x.Health.Failed(other)
		m.noteIfApart(other)
		x.Health.Answered(other)
		m.hearInTurn(other, Ping{Heads: newHeads})
		if synctest.Wait(); !m.IsApart(other) {
			t.Error("it counts as in touch while its root is being fetched")
		}
		if m.tasks.Wait(); m.IsApart(other) {
			t.Error("it stays apart afterwards")
		}
	})
}
