package intake_test

import (
	"fmt"
	"testing"

	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/station/shore"
)

// TestScenarios runs the files in testdata on one station's intake, as package shore drives it.
// Call 1 hands in commit 1.
//
//	start c abcde         starts station c, with this roster; "roster abd" changes that
//	leads a               has a say on its stream that it leads, and "stands-by a" that it doesn't
//	broke ab              ends these streams, or fails to open them
//	submit 1              begins a call, which may be "large", "empty", or so "bulky" that it fills the station's share
//	withdraw 1            ends it
//	ticket a 1 7          has a give call 1 ticket 7, and "served a 5" say that it has served five
//	return a 1 why=text   has a return the offer; "for=d" says for want of whom
//	answer a 1 root=12    has a answer the call
//	unmet 1 why=text      says that the root won't do; "runs-held" that it does hold the call's commits
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return &world{Script: s} })
}

type world struct {
	*scenario.Script
	machine *shore.Machine
}

func (w *world) Tick() { w.step(epoch.Tick{}) }

func (w *world) Do(c scenario.Command) bool {
	hear := func(m epoch.Down) { w.step(epoch.GotDown{From: c.Station(1), Down: m}) }
	switch first, second := scenario.Number(c.Word(1)), scenario.Number(c.Word(2)); c[0] {
	case "start":
		w.machine = shore.New(c.Station(1), scenario.Roster(c[2]), []history.Root{{}})
		w.machine.Step(w.Now, epoch.Opened{From: member.ID{'z'}}) // to hear when it begins or ceases to lead
		w.Tick()
	case "roster":
		w.step(epoch.RosterChanged{Roster: scenario.Roster(c[1])})
	case "leads", "stands-by":
		hear(epoch.Down{Leading: new(c[0] == "leads")})
	case "broke":
		for _, id := range scenario.IDs(c[1]) {
			w.step(epoch.Broke{To: id})
		}
	case "submit":
		offer := epoch.Offer{Call: first, Runs: scenario.Runs(scenario.If(!c.Has("empty"), c[1]), 1)}
		offer.Rows.Name = scenario.Name(scenario.If(c.Has("large"), c[1]))
		if c.Has("bulky") {
			offer.Rows.Cover.Cells = bulk
		}
		w.step(epoch.Submit{Offer: offer})
	case "withdraw":
		w.step(epoch.Withdraw{Call: first})
	case "ticket":
		hear(epoch.Down{Queue: &epoch.Queue{Call: second, Ticket: scenario.Number(c[3])}})
	case "served":
		hear(epoch.Down{Queue: &epoch.Queue{Served: second}})
	case "return":
		hear(epoch.Down{Returned: &epoch.Returned{Call: second, Why: c.Value("why"), WaitsFor: scenario.IDs(c.Value("for"))}})
	case "answer":
		hear(epoch.Down{Answer: &epoch.Answer{Root: scenario.Root(c.Value("root")), Calls: []epoch.Settled{{Call: second}}}})
	case "unmet":
		w.step(epoch.Unmet{Call: first, Why: c.Value("why"), RunsHeld: c.Has("runs-held")})
	default:
		return false
	}
	return true
}

var bulk = make([]byte, 64<<20)

func (w *world) step(e epoch.Event) {
	for _, action := range w.machine.Step(w.Now, e) {
		switch a := action.(type) {
		case epoch.Dial:
			w.Say("dial %s", a.To)
		case epoch.HangUp:
			w.Say("hang up on %s", a.To)
		case epoch.SendDown:
			w.Say("lead%s", scenario.If(!*a.Leading, " no more"))
		case epoch.SendUp:
			if o := a.Offer; o == nil {
				w.Say("follow %s", a.To)
			} else {
				w.Say("offer %d to %s%s%s", o.Call, a.To, scenario.If(len(o.Runs) == 0, ", without commits"),
					scenario.If(len(o.WaitsFor) > 0, ", waiting for "+scenario.Letters(o.WaitsFor...)))
			}
		case epoch.Tell:
			w.Say("tell %d:%s%s%s", a.Call, scenario.If(a.Place > 0, fmt.Sprint(" place ", a.Place)),
				scenario.If(a.Waiting != "", " "+a.Waiting), scenario.If(a == epoch.Tell{Call: a.Call}, " under way"))
		case epoch.Finish:
			w.Say("finish %d with %s", a.Call, scenario.Show(a.Answer.Root))
		default:
			w.Say("%T", a)
		}
	}
}
