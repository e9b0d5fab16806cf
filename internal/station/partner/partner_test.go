package partner_test

import (
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/partner"
	"tidewater/internal/station/scenario"
)

// Both lanes may have the same commits on the same base, and give their jobs to different stations.
func TestDismiss_releasesTheOwnersOfAllFlightsWithTheName(t *testing.T) {
	var out epoch.Outbox
	ids, runs := scenario.IDs("abcd"), scenario.Runs("1", 1)
	p := partner.New(ids[1], &out)
	p.SetRoster(scenario.Roster("abcd"))
	p.Appoint(0, ids[0], epoch.Appointment{Partner: ids[1], Sides: epoch.NewSides(1, ids[1:])})
	for i, holder := range ids[2:] {
		p.GotDown(0, epoch.Down{Assignment: &epoch.Assignment{Flight: epoch.Flight(i + 1)}})
		number := out.Take()[0].(epoch.Plan).Flight
		p.Step(0, number, epoch.Planned{Flight: number, Plan: history.Plan{Parts: []history.Part{runs[0].Whole()}},
			Lots: []epoch.Lot{{Runs: runs, Holders: []member.ID{holder}}}})
		out.Take()
	}
	for i, want := range []string{"", "cd"} {
		p.GotDown(0, epoch.Down{Dismiss: new(epoch.Flight(i + 1))})
		released := ""
		for _, action := range out.Take() {
			if sent, ok := action.(epoch.SendDown); ok && sent.Release != nil {
				released += scenario.Letters(sent.To)
			}
		}
		if released != want {
			t.Errorf("dismissing flight %d released %q, not %q", i+1, released, want)
		}
	}
}
