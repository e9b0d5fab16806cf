package intake_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/station/shore"
)

// TestScenarios runs the files in testdata on one station's intake, as package shore drives it.
// Call 1 hands in commit 1.
//
//	start c abcde         starts station c, with this roster; "roster abd" changes that
//	leads a               has a say on its stream that it leads, in a new term, perhaps as "firm" or "unfit"; if "mute", it answers no hello
//	deposal d a           has d say that a is deposed; "bench a bc" has a bench these stations
//	appoint a c           has a appoint c as its partner, and "works c 7 3" has c say that its try 7 is at three large calls, or "small" ones
//	goes-by c a 2         has c say that a is deposed, by the second deposal
//	stands-by b           has b say that it doesn't, or that it follows another: "for=a"
//	silent a              stops the heartbeats in which a goes on saying so
//	arriving a            says that a long message from a is getting on, and "order a" that an order has come
//	broke ab              ends these streams, or fails to open them
//	misses de             says that these stations, and no others, don't answer this one's pings
//	disk hangs            leaves the checks of this station's disk unanswered, until "disk works"
//	relay d 1             has d send this station its offer 1, and "answer a 1 for=d" has a answer that
//	submit 1              begins a call, which may be "large", "empty", or so "bulky" that it fills the station's share
//	withdraw 1            ends it, perhaps as one that "gave-up"
//	ticket a 1 7          has a give call 1 ticket 7, and "served a 5" say that it has served five; either may add "stuck=why"
//	moved a large         has a say that this lane has moved, or the "small" one
//	return a 1 why=text   has a return the offer; "for=d" says for want of whom
//	answer a 1 root=12    has a answer the call
//	unmet 1 why=text      says that the root won't do; "runs-held" that it does hold the call's commits
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return &world{Script: s} })
}

type world struct {
	*scenario.Script
	machine *shore.Machine
	self    member.ID
	says    map[member.ID]epoch.Heartbeat // on each stream
	silent  map[member.ID]bool
	terms   uint64
	hung    bool
	mute    bool
	leads   bool
	said    epoch.Heartbeat
}

func (w *world) Tick() {
	for _, id := range slices.SortedFunc(maps.Keys(w.says), member.ID.Compare) {
		if h, open := w.says[id]; open && !w.silent[id] && !(w.hung && id == w.self) {
			w.step(epoch.GotDown{From: id, Down: epoch.Down{Heartbeat: &h}})
		}
	}
	w.step(epoch.Tick{})
}

func (w *world) Do(c scenario.Command) bool {
	hear := func(m epoch.Down) { w.step(epoch.GotDown{From: c.Station(1), Down: m}) }
	switch first, second := scenario.Number(c.Word(1)), scenario.Number(c.Word(2)); c[0] {
	case "start":
		w.machine = shore.New(c.Station(1), scenario.Roster(c[2]), []history.Root{{}})
		w.self, w.says, w.silent, w.leads = c.Station(1), map[member.ID]epoch.Heartbeat{}, map[member.ID]bool{}, false
		w.Tick()
	case "roster":
		w.step(epoch.RosterChanged{Roster: scenario.Roster(c[1])})
	case "leads", "stands-by":
		w.terms++
		h := epoch.Heartbeat{Firm: c.Has("firm"), Unfit: c.Has("unfit"), Term: w.terms}
		if named := scenario.IDs(c.Value("for") + scenario.If(c[0] == "leads", c[1])); len(named) > 0 {
			h.Sequencer = named[0]
		}
		w.says[c.Station(1)], w.silent[c.Station(1)] = h, false
		w.mute = c.Has("mute")
		hear(epoch.Down{Heartbeat: &h})
	case "deposal":
		w.step(epoch.GotUp{From: c.Station(1), Up: epoch.Up{Deposal: &epoch.Deposal{Station: c.Station(2), Left: 24 * time.Hour}}})
	case "appoint":
		hear(epoch.Down{Appointment: &epoch.Appointment{Partner: c.Station(2), Sides: epoch.NewSides(1, scenario.IDs(c[2]))}})
	case "works", "goes-by":
		h := w.says[c.Station(1)]
		if inHand := (epoch.InHand{Try: epoch.Flight(second), Calls: int(scenario.Number(c[3]))}); c.Has("small") {
			h.Small = inHand
		} else if c[0] == "works" {
			h.Large = inHand
		} else {
			h.Deposal = epoch.Deposal{Station: c.Station(2), Number: scenario.Number(c[3]), Left: 24 * time.Hour}
		}
		w.says[c.Station(1)] = h
		hear(epoch.Down{Heartbeat: &h})
	case "bench":
		var bench epoch.Bench
		for _, id := range scenario.IDs(c[2]) {
			bench = append(bench, epoch.Benched{Station: id, Why: epoch.SlowDisk})
		}
		hear(epoch.Down{Bench: &bench})
	case "misses":
		w.step(epoch.ReachChanged{Unreached: scenario.IDs(c[1])})
	case "heads":
		w.step(epoch.HeadsChanged{Heads: make([]history.Root, len(c)-1)})
	case "silent":
		w.silent[c.Station(1)] = true
	case "arriving":
		w.step(epoch.Arriving{From: c.Station(1)})
	case "order":
		hear(epoch.Down{Order: new(epoch.Order)})
	case "relay":
		w.machine.Step(w.Now, epoch.Opened{From: c.Station(1)})
		w.step(epoch.GotUp{From: c.Station(1), Up: epoch.Up{Offer: &epoch.Offer{Call: second, Runs: scenario.Runs(c[2], 1)}}})
	case "disk":
		if w.hung = c[1] == "hangs"; !w.hung {
			w.step(epoch.DiskChecked{})
		}
	case "broke":
		for _, id := range scenario.IDs(c[1]) {
			delete(w.says, id)
			w.step(epoch.Broke{To: id})
		}
	case "submit":
		offer := epoch.Offer{Call: first, Runs: scenario.Runs(scenario.If(!c.Has("empty"), c[1]), 1)}
		offer.Held = c.Has("large")
		if c.Has("middling") {
			offer.Runs[0].Edits = 10_000
		}
		if c.Has("bulky") {
			offer.Chunks = [][]byte{bulk}
		}
		w.step(epoch.Submit{Offer: offer})
	case "withdraw":
		w.step(epoch.Withdraw{Call: first, GaveUp: c.Has("gave-up")})
	case "ticket":
		hear(epoch.Down{Queue: &epoch.Queue{Call: second, Ticket: scenario.Number(c[3]), Stuck: c.Value("stuck")}})
	case "served":
		hear(epoch.Down{Queue: &epoch.Queue{Served: second, Stuck: c.Value("stuck")}})
	case "moved":
		hear(epoch.Down{Moved: &epoch.Lanes{Small: c.Has("small"), Large: c.Has("large")}})
	case "return":
		hear(epoch.Down{Returned: &epoch.Returned{Call: second, Why: c.Value("why"), WaitsFor: scenario.IDs(c.Value("for"))}})
	case "answer":
		m := epoch.Down{Answer: &epoch.Answer{Root: scenario.Root(c.Value("root")), Calls: []epoch.Settled{{Call: second}}}}
		copy(m.For[:], c.Value("for"))
		hear(m)
	case "unmet":
		w.step(epoch.Unmet{Call: first, Why: c.Value("why"), RunsHeld: c.Has("runs-held")})
	default:
		return false
	}
	return true
}

var bulk = make([]byte, 64<<20)

func (w *world) step(e epoch.Event) {
	actions := w.machine.Step(w.Now, e)
	if w.leads != w.machine.Leading() {
		w.leads = !w.leads
		w.Say("lead%s", scenario.If(!w.leads, " no more"))
	}
	for _, action := range actions {
		switch a := action.(type) {
		case epoch.Dial:
			w.Say("dial %s", a.To)
		case epoch.HangUp:
			delete(w.says, a.To)
			w.Say("hang up on %s", a.To)
		case epoch.CheckDisk:
			if !w.hung {
				defer w.step(epoch.DiskChecked{})
			}
		case epoch.SendDown:
			if a.Answer != nil {
				w.Say("pass the answer on to %s", a.To)
			} else if h := a.Heartbeat; h != nil && *h != w.said {
				w.said = *h
				w.Say("say that the sequencer is %s, in term %d", cmp.Or(strings.Trim(scenario.Letters(h.Sequencer), "\x00"), "unknown"), h.Term)
			}
		case epoch.SendUp:
			if o := a.Offer; a.Deposal != nil {
				w.Say("report %s to %s", a.Deposal.Station, a.To)
			} else if o == nil {
				if w.Say("follow %s", a.To); !w.mute {
					defer w.step(epoch.GotDown{From: a.To, Down: epoch.Down{Live: new([]epoch.Name)}})
				}
			} else {
				w.Say("offer %d to %s%s%s%s", o.Call, a.To, scenario.If(!o.Via.IsZero(), ", for "+scenario.Letters(o.Station)), scenario.If(len(o.Runs) == 0, ", without commits"),
					scenario.If(len(o.WaitsFor) > 0, ", waiting for "+scenario.Letters(o.WaitsFor...)))
			}
		case epoch.Tell:
			w.Say("tell %d:%s%s%s", a.Call, scenario.If(a.Place > 0, fmt.Sprint(" place ", a.Place)),
				scenario.If(a.Waiting != "", " "+a.Waiting), scenario.If(a == epoch.Tell{Call: a.Call}, " under way"))
		case epoch.Overdue:
			w.Say("depose %s", a.Awaited)
		case epoch.Advanced:
			w.Say("advance %d", a.Call)
		case epoch.Finish:
			w.Say("finish %d with %s", a.Call, scenario.Show(a.Answer.Root))
		default:
			w.Say("%T", a)
		}
	}
}
