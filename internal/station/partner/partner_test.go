package partner_test

import (
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/partner"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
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

func TestAppoint_againKeepsTheBuildersOfFinishedEpochs(t *testing.T) {
	var out epoch.Outbox
	ids, segment := scenario.IDs("abcd"), chunk.Hash{1}
	p := partner.New(ids[1], &out)
	p.SetRoster(scenario.Roster("abcd"))
	p.Appoint(0, ids[0], epoch.Appointment{Partner: ids[1], Sides: epoch.NewSides(1, ids[1:])})
	p.GotDown(0, epoch.Down{Assignment: &epoch.Assignment{Flight: 1}})
	for actions := out.Take(); len(actions) > 0; actions = append(actions[1:], out.Take()...) {
		switch a := actions[0].(type) {
		case epoch.Plan:
			p.Step(0, a.Flight, epoch.Planned{Plan: history.Plan{Parts: make([]history.Part, 1)}})
		case epoch.Divide:
			divided := epoch.Divided{Stage: a.Stage, Weights: []int{1000}, Touches: make([]epoch.Bits, 1)}
			divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte("D-bcd")}})
			p.Step(0, a.Flight, divided)
		case epoch.SendDown:
			built := prolly.Subtree{Hash: segment, Count: 1, Kind: prolly.Leaf, Anchor: []byte("D-bcd")}
			p.GotUp(0, a.To, epoch.Up{Report: &epoch.Report{Epoch: a.Order.Epoch, Name: a.Order.Name, Result: &epoch.Result{Segments: []prolly.Subtree{built}}}})
		case epoch.Assemble:
			p.Step(0, a.Flight, epoch.Assembled{})
		}
	}
	p.Appoint(time.Second, member.ID{}, epoch.Appointment{}) // its stream breaks
	p.Appoint(time.Second, ids[0], epoch.Appointment{Number: 2, Partner: ids[1], Sides: epoch.NewSides(2, ids[1:])})
	for _, at := range []time.Duration{time.Minute, time.Hour} {
		p.Tick(at)
		if _, known := p.Builder(segment); known != (at == time.Minute) {
			t.Errorf("after %v it knows the builder: %v", at, known)
		}
	}
}

func TestHolders_goByTheRosterThatTheSequencerNames(t *testing.T) {
	ids, key := scenario.IDs("abcdef"), []byte("D-fedcba")
	for _, c := range []struct{ heldBy, filling, want string }{
		{"", "", ""},
		{"abcde", "def", "ed"},
		{"abcde", "", "fed"},
		{"abc", "def", "cba"},
		{"unknown", "f", "ed"},
	} {
		p := partner.New(ids[1], new(epoch.Outbox))
		for _, roster := range []scenario.Roster{"ab", "abc", "abcde", "abcdef"} {
			p.SetRoster(roster)
		}
		p.Appoint(0, ids[0], epoch.Appointment{Partner: ids[1], Sides: epoch.NewSides(1, ids[1:])})
		muster, assignment := epoch.Muster{}, epoch.Assignment{Flight: 1}
		for _, id := range scenario.IDs(c.filling) {
			muster = append(muster, epoch.Standing{Station: id, Filling: true})
		}
		if c.heldBy != "" {
			assignment.HeldBy = epoch.NameOfRoster(scenario.Roster(c.heldBy))
		}
		p.GotDown(0, epoch.Down{Muster: &muster})
		p.GotDown(0, epoch.Down{Assignment: &assignment})
		if got := scenario.Letters(p.Holders(key)...); got != c.want {
			t.Errorf("held by %q while %q are filling, the holders are %q, not %q", c.heldBy, c.filling, got, c.want)
		}
	}
}

func TestAJobWaitsForASegmentThatTheSequencerIsMakingAgain(t *testing.T) {
	var out epoch.Outbox
	ids, now := scenario.IDs("abcd"), time.Duration(0)
	p := partner.New(ids[1], &out)
	p.SetRoster(scenario.Roster("abcd"))
	p.Appoint(now, ids[0], epoch.Appointment{Partner: ids[1], Sides: epoch.NewSides(1, ids[1:])})
	for _, id := range ids[1:] {
		p.GotUp(now, id, epoch.Up{Join: &epoch.Join{}})
	}
	p.GotDown(now, epoch.Down{Assignment: &epoch.Assignment{Flight: 1}})
	failsWithin := func(d time.Duration, remaking bool) bool {
		for end := now + d; now < end; now += time.Second {
			p.GotDown(now, epoch.Down{Remaking: remaking})
			p.Tick(now)
			for _, action := range out.Take() {
				switch a := action.(type) {
				case epoch.Plan:
					p.Step(now, a.Flight, epoch.Planned{Plan: history.Plan{Parts: make([]history.Part, 1)}})
				case epoch.Divide:
					divided := epoch.Divided{Stage: a.Stage, Weights: []int{1000}}
					divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte("D-bcd")}})
					p.Step(now, a.Flight, divided)
				case epoch.SendDown:
					p.GotUp(now, a.To, epoch.Up{Report: &epoch.Report{Epoch: a.Order.Epoch, Name: a.Order.Name, Lacks: "lost", Lacked: []chunk.Hash{{1}}}})
				case epoch.SendUp:
					if a.Outcome.Failure != nil {
						return true
					}
				}
			}
		}
		return false
	}
	if failsWithin(5*time.Minute, true) {
		t.Error("it gave up while the segment was being made")
	} else if !failsWithin(time.Minute, false) {
		t.Error("it waits for ever")
	}
}
