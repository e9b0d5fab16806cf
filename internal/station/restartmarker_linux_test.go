package station

import (
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

func TestARunningWitnessBeginsALifeWhenTheClockJumpsForward(t *testing.T) {
	rosters, err := member.OpenRosterStore(t.TempDir(), member.ID{})
	if err != nil {
		t.Fatal(err)
	}
	s := &Station{x: &exchange.Exchange{Rosters: rosters}, marker: new(RestartMarker), log: slog.New(slog.DiscardHandler), opened: time.Now()}
	s.witness.machine = quorum.NewWitness(quorum.Config{}, quorum.Roster{})
	s.witness.machine.Start(0, 1, quorum.RestartMarker{}, false)
	s.witness.started.Store(true)
	life := func() int64 { return readWitness(s, (*quorum.Witness).Lives)[s.self] }
	for jump, doubts := range map[time.Duration]bool{time.Second: false, -time.Hour: false, time.Hour: true} {
		before := life()
		s.marker.text.Booted -= int64(jump)
		if began := life() != before; began != doubts {
			t.Errorf("after a jump of %v, a life has begun: %v", jump, began)
		}
	}
}
