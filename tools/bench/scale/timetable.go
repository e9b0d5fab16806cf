//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
)

// A phase is a part of the script that can be run alone.
type phase struct {
	name   string
	length time.Duration // on 250 stations of one core that meet their targets; see journal/scale-timetable.md
	play   func(*machine, context.Context)
}

const (
	burstLength = 90 * time.Second
	endLength   = 3 * time.Minute
	herdLength  = 90 * time.Second
	// steadyOverhead is for preparing the first steady calls, and for the last ones to end.
	steadyOverhead = 135 * time.Second
)

func (s *script) allPhases() []phase {
	return []phase{
		{"up", 45 * time.Second, (*machine).up},
		{"tenth", 5 * time.Minute, (*machine).tenth},
		{"load", 7 * time.Minute, (*machine).load},
		{"lone", 4 * time.Minute, (*machine).lone},
		{"idle", time.Minute + s.Idle, (*machine).idle},
		{"burst", burstLength + 40*time.Second, burst{baseline: true}.play},
		{"filters", burstLength, burst{filters: true}.play},
		{"power", burstLength + time.Minute, burst{cued: true, probed: true}.play},
		{"move", 45 * time.Second, (*machine).move},
		{"slow", burstLength, burst{strike: (*machine).slowYoungest}.play},
		{"thin", burstLength + 15*time.Second, burst{cued: true}.play},
		{"slow-thin", burstLength + 15*time.Second, burst{cued: true, strike: (*machine).slowYoungest}.play},
		{"silent", burstLength, burst{strike: (*machine).pauseSequencer}.play},
		{"cut", burstLength + time.Minute, burst{cued: true, probed: true}.play},
		{"steady", s.SteadyFor + steadyOverhead, (*machine).steady},
		{"herd", herdLength, (*machine).herd},
		{"herd-many", herdLength, (*machine).herd},
		{"end", endLength, (*machine).end},
		{"down", 0, (*machine).down},
	}
}

// timetable returns the phases of this take.
func (s *script) timetable() (chosen []phase, err error) {
	var names []string
	all := s.allPhases()
	for _, p := range all {
		names = append(names, p.name)
	}
	for pair := range strings.FieldsFuncSeq(s.Minutes, func(r rune) bool { return r == ',' }) {
		name, text, _ := strings.Cut(pair, "=")
		length, err := time.ParseDuration(text)
		if err != nil || !slices.Contains(names, name) {
			return nil, fmt.Errorf("--minutes takes pairs such as load=10m, not %q", pair)
		}
		all[slices.Index(names, name)].length = length
	}
	for name := range strings.SplitSeq(s.Phases, ",") {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("unknown phase %q: use some of %s", name, strings.Join(names, ","))
		}
		chosen = append(chosen, all[slices.Index(names, name)])
	}
	return chosen, nil
}

// longest is when a phase is cut short. Early phases are worth more, so they may take some time from later ones.
func (p phase) longest() time.Duration { return p.length * 3 / 2 }

// essential phases are never cut short.
func (p phase) essential() bool {
	return slices.Contains([]string{"up", "move", "end", "down"}, p.name)
}

// allowance returns how long a phase may take, if it begins when so much of the budget is spent.
func (s *script) allowance(p phase, spent time.Duration) time.Duration {
	if p.name == "steady" { // which can be of any length
		return min(p.longest(), s.spare(spent, "herd,end"))
	}
	return min(p.longest(), s.spare(spent, "end"))
}

// spare returns what is left of the budget if some phases are still to have their minutes.
func (s *script) spare(spent time.Duration, phases string) time.Duration {
	if s.Budget == 0 {
		return 24 * time.Hour
	}
	last := *s
	last.Phases = phases
	reserved, _ := last.timetable() // validate has read --minutes
	for _, later := range reserved {
		spent += later.length
	}
	return s.Budget - spent
}

// play runs a phase within its allowance, or leaves it out if that is under half of what it needs.
func (m *machine) play(ctx context.Context, p phase) {
	if m.phase = p; !m.startClock(ctx, p.name+phaseBegins) {
		return
	}
	least := p.length / 2
	if p.name == "steady" {
		least = steadyOverhead + m.Every
	}
	if !p.essential() && m.allowed < least {
		m.cutShort(ctx, "was left out, as the budget is spent")
		return
	}
	p.play(m, ctx)
}

// startClock has all machines agree on when the phase must be over.
func (m *machine) startClock(ctx context.Context, barrier string) bool {
	closed, err := m.meet(ctx, barrier, arrival{Until: time.Now().Add(grace)})
	m.allowed = m.allowance(m.phase, closed.At.Sub(m.layout.Began))
	m.deadline = closed.At.Add(m.allowed)
	return err == nil
}

var errCutShort = errors.New("the phase's time was up")

// inTime makes work end at the phase's deadline.
func (m *machine) inTime(work func(context.Context, step) error) func(context.Context, step) error {
	return m.until(m.deadline, work)
}

// inBudget makes work end only when the phase end must begin. Calls have their own limit, however long it took to prepare them.
func (m *machine) inBudget(work func(context.Context, step) error) func(context.Context, step) error {
	return m.until(m.budgetFor("end"), work)
}

// budgetFor returns the last moment at which some phases can begin.
func (m *machine) budgetFor(phases string) time.Time { return m.layout.Began.Add(m.spare(0, phases)) }

func (m *machine) until(deadline time.Time, work func(context.Context, step) error) func(context.Context, step) error {
	return func(ctx context.Context, s step) error {
		timed, cancel := context.WithDeadlineCause(ctx, deadline, errCutShort)
		defer cancel()
		err := work(timed, s)
		if context.Cause(timed) == errCutShort {
			m.cutShort(ctx, "fell behind, and was cut short")
		}
		return err
	}
}

func (m *machine) cutShort(ctx context.Context, how string) {
	text := m.Take + "/" + m.phase.name + " " + how
	m.post(cutTopic, text, text)
	m.announce(ctx, "%s", text)
}

func planCommand(_ context.Context, args []string) error {
	s := new(script)
	fs := cli.Flags("plan")
	s.addFlags(fs)
	fs.Parse(args)
	if err := s.validate(); err != nil {
		return err
	}
	chosen, _ := s.timetable() // validate has tried it
	fmt.Printf("%-10s %7s %7s %9s\n", "phase", "begins", "minutes", "cut after")
	var spent time.Duration
	for _, p := range chosen {
		cut, length := "never", p.length
		if allowed := max(0, s.allowance(p, spent)); !p.essential() {
			cut, length = fmt.Sprintf("%.1f", allowed.Minutes()), min(length, allowed)
		}
		fmt.Printf("%-10s %7.1f %7.1f %9s\n", p.name, spent.Minutes(), p.length.Minutes(), cut)
		if spent += length; length < p.length {
			fmt.Printf("  %s DOES NOT FIT the budget\n", p.name)
		}
	}
	fmt.Printf("%.1f minutes in all. The phases are:", spent.Minutes())
	for _, p := range s.allPhases() {
		fmt.Print(" ", p.name)
	}
	fmt.Println()
	return nil
}
