package owner_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/owner"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/prolly"
)

// TestScenarios runs the files in testdata on the owner of station m, which follows
// sequencer s. Job E1 is of epoch E, and x@b is the rows named x that station b holds.
//
//	order E1 x@b y=p@c+q@d   gives a job its inputs, of which y is in two pieces; "hold" has it keep its rows, and "gap" names one
//	order E1 key=k urgent    has it make the lost segment at key k again
//	fetched E1               answers its Fetch; "built" its Build; either may add "fails", and the first "late"
//	pulled E1 b              ends a pull well; "at=k" breaks it at key k, and "gone=x" for want of rows x
//	moved E1                 says that its work has got somewhere
//	follow t                 changes the sequencer, and "follow" leaves it with none
//	join p                   names the partner. An order or a release may be "from=p", and an order have "second=pm" on that side
//	jobs                     shows what a new sequencer would be told
//	release E                ends an epoch, and "live E F" all but these
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine {
		w := &world{Script: s, attempts: map[string]epoch.Attempt{}, jobs: map[epoch.Attempt]string{}, pulls: map[string]int{}}
		w.owner = owner.New(member.ID{'m'}, &w.out)
		w.Do(scenario.Command{"follow", "s"})
		return w
	})
}

type world struct {
	*scenario.Script
	sequencer member.ID
	out       epoch.Outbox
	owner     *owner.Owner
	attempts  map[string]epoch.Attempt // the latest at each job
	jobs      map[epoch.Attempt]string
	pulls     map[string]int // the latest, by job and holder
}

func (w *world) Tick() {
	w.owner.Tick(w.Now)
	w.show()
}

func (w *world) Do(c scenario.Command) bool {
	defer w.show()
	attempt := w.attempts[c.Word(1)]
	var failure *epoch.Failure
	if c.Has("fails") {
		failure = new(epoch.Failure)
	} else if c.Has("late") {
		failure = &epoch.Failure{Kind: epoch.Late, Why: "lacks an old segment"}
	}
	switch c[0] {
	case "order":
		w.owner.Order(w.Now, w.sender(c), orderOf(c))
	case "fetched":
		w.owner.Fetched(w.Now, epoch.Fetched{Attempt: attempt, Failure: failure})
	case "pulled":
		w.owner.Pulled(w.Now, epoch.Pulled{Attempt: attempt, Pull: w.pulls[c[1]+c[2]], Done: len(c) == 3,
			Reached: []byte(c.Value("at")), Gone: scenario.Name(c.Value("gone"))})
	case "built":
		w.owner.Built(w.Now, epoch.Built{Attempt: attempt, Result: new(epoch.Result), Failure: failure})
	case "moved":
		w.owner.Moved(w.Now, epoch.Moved{Attempt: attempt})
	case "follow":
		w.sequencer = append(scenario.IDs(c.Word(1)), member.ID{})[0]
		w.owner.Follow(w.sequencer)
	case "join":
		w.owner.Join(w.Now, append(scenario.IDs(c.Word(1)), member.ID{})[0])
	case "jobs":
		w.Say("jobs: %s", scenario.Join(w.owner.Jobs(), " ", func(j epoch.Job) string { return scenario.Spell(j.Name) }))
	case "release":
		w.owner.Release(w.sender(c), scenario.Name(c[1]))
	case "live":
		var live []epoch.Name
		for _, word := range c[1:] {
			live = append(live, scenario.Name(word))
		}
		w.owner.KeepOnly(live)
	default:
		return false
	}
	return true
}

func (w *world) sender(c scenario.Command) member.ID {
	return append(scenario.IDs(c.Value("from")), w.sequencer)[0]
}

func orderOf(c scenario.Command) *epoch.Order {
	order := &epoch.Order{Epoch: scenario.Name(c[1][:1]), Name: scenario.Name(c[1]), Hold: c.Has("hold"), Urgent: c.Has("urgent")}
	order.Sides = epoch.NewSides(0, scenario.IDs(c.Value("second")))
	if c.Has("gap") {
		order.Gaps = epoch.AllBits(1)
	}
	if key := c.Value("key"); key != "" {
		order.Tasks = []prolly.Task{{Span: prolly.Span{Lo: []byte(key), Hi: []byte(key + "~")}}}
	}
	for _, word := range slices.DeleteFunc(slices.Clone(c[2:]), func(word string) bool { return !strings.Contains(word, "@") }) {
		input := epoch.Input{Name: scenario.Name(word[:1])}
		for source := range strings.SplitSeq(word[strings.Index(word, "=")+1:], "+") {
			name, holder, _ := strings.Cut(source, "@")
			input.Sources = append(input.Sources, epoch.Source{Name: scenario.Name(name), Holder: scenario.IDs(holder)[0]})
		}
		order.Inputs = append(order.Inputs, input)
	}
	return order
}

func (w *world) show() {
	for _, action := range w.out.Take() {
		switch a := action.(type) {
		case epoch.Fetch:
			job := scenario.Spell(a.Order.Name)
			w.attempts[job], w.jobs[a.Attempt] = a.Attempt, job
			w.Say("fetch the old segments of %s", job)
		case epoch.Pull:
			w.pulls[w.jobs[a.Attempt]+scenario.Letters(a.Holder)] = a.Pull
			w.Say("pull %s from %s for %s%s", scenario.Join(a.Names, " and ", scenario.Spell), a.Holder, w.jobs[a.Attempt],
				scenario.If(len(a.From) > 0, ", from key "+string(a.From)))
		case epoch.Build:
			w.Say("build %s%s", w.jobs[a.Attempt], scenario.If(a.Order.Hold, ", and hold its rows"))
		case epoch.Drop:
			w.Say("drop %s", w.jobs[a.Attempt])
		case epoch.SendUp:
			w.Say("report %s to %s: %s", scenario.Spell(a.Report.Name), a.To, describe(*a.Report))
		default:
			w.Say("%T", a)
		}
	}
}

func describe(r epoch.Report) string {
	switch {
	case r.Failure != nil:
		return "failed"
	case r.Gone:
		return scenario.Letters(r.Awaits.Holder) + " no longer has " + scenario.Spell(r.Awaits.Name)
	case r.Result != nil:
		return "built"
	case r.Lacks != "":
		return r.Lacks
	case r.Awaits != nil:
		return scenario.If(!r.Moved, "not ") + "moving, awaits " + scenario.Spell(r.Awaits.Name) + "@" + scenario.Letters(r.Awaits.Holder)
	}
	return scenario.If(!r.Moved, "not ") + "moving"
}
