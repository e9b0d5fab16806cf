package share_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// TestScenarios runs the files in testdata on a station whose head is {0}. Segments are letters. The world has the
// marks, and a task that is not held up ends at once with what those show. "clock" has each line begin with its time.
//
//	start                    makes the machine; "once" one for a repair, and "audited" one that needs no audit, "head=12" at {012}
//	root 01 ab               says which segments of the station's share root {01} has; "top" that its top tree is lost
//	root 01 ab retained      also has the store name it, unknown to the machine
//	learn 01                 makes that the head, or with "late" only learns it; "named 01" is for an older one
//	where copy ab            says which step can get some segments, from now on; "where none ab" that none can
//	lose ab                  takes their marks
//	hold copy                keeps such tasks under way; "end copy" ends them, and "free copy" holds up no more
//	fail replay              has such tasks fail, "soon" for lack of evidence; "free" undoes that
//	fleet large slack lost=b sets the situation
//	doubt marks              and "doubt runs", "doubt except=01", "roster", "hurry", "moved copy", "inventory 2", "gone 01"
//	status                   shows what the machine says of itself
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return newWorld(s) })
}

func newWorld(s *scenario.Script) *world {
	return &world{Script: s, roots: map[chunk.Hash]*root{}, marked: map[byte]bool{}, where: map[byte]string{},
		held: map[string]bool{}, fails: map[string]error{}}
}

type root struct {
	history.Root
	segments      string
	topLost, gone bool
	retained      bool
}

type world struct {
	*scenario.Script
	machine   *share.Machine
	situation share.Situation
	clock     *time.Duration

	roots    map[chunk.Hash]*root
	marked   map[byte]bool
	where    map[byte]string
	held     map[string]bool
	fails    map[string]error
	underWay []share.Task
	begun    []share.Task
}

func (w *world) root(digits string) *root {
	r := scenario.Root(digits)
	if w.roots[r.Hash] == nil {
		w.roots[r.Hash] = &root{Root: r}
	}
	return w.roots[r.Hash]
}

func (w *world) say(format string, args ...any) {
	if w.clock != nil {
		format += fmt.Sprintf(" (at %v)", (w.Now - *w.clock).Truncate(time.Second))
	}
	w.Say(format, args...)
}

func (w *world) Do(c scenario.Command) bool {
	switch c[0] {
	case "start":
		config := share.Config{Once: c.Has("once"), InventoryInterval: 1000 * time.Hour, Checkpoint: []chunk.Hash{w.root("0").Hash}}
		if c.Has("audited") || config.Once {
			config.AuditIn = share.Daily
		}
		w.machine, w.root("0").retained = share.New(config), true
		w.machine.HeadsChanged(w.Now, []history.Root{w.root("0" + c.Value("head")).Root})
	case "clock":
		w.clock = new(w.Now)
	case "root":
		r := w.root(c[1])
		r.segments, r.topLost, r.retained = strings.TrimSuffix(c.Word(2), "top"), c.Has("top"), r.retained || c.Has("retained")
	case "where":
		for _, seg := range []byte(c[2]) {
			w.where[seg] = c[1]
		}
	case "lose":
		maps.DeleteFunc(w.marked, func(seg byte, _ bool) bool { return strings.Contains(c[1], string(seg)) })
	case "gone":
		w.root(c[1]).gone = true
	case "hold":
		w.held[c[1]] = true
	case "fail":
		if w.fails[c[1]] = op.Unreachable("no %s", c[1]); c.Has("soon") {
			w.fails[c[1]] = share.ErrTooSoon
		}
	case "free", "end":
		if c[0] == "free" {
			w.held[c[1]], w.fails[c[1]] = false, nil
		}
		w.endAll(func(t share.Task) bool { return t.Step.String() == c[1] })
	case "fleet":
		w.situation = share.Situation{Large: c.Has("large"), Serving: c.Has("serving"), Lost: scenario.IDs(c.Value("lost"))}
		if c.Has("slack") {
			w.situation.Slack = 15 * time.Second
		}
	case "status":
		m := w.machine
		w.Say("status: %swhole, %sready, lag %v%s", scenario.If(!m.Whole(), "not "), scenario.If(!m.Ready(), "not "), m.Lag(w.Now),
			scenario.If(m.Failure() != nil, "; "+strings.ReplaceAll(fmt.Sprint(m.Failure()), "\n", "; ")))
	default:
		if !w.event(c) {
			return false
		}
	}
	w.Tick()
	return true
}

func (w *world) event(c scenario.Command) bool {
	switch m := w.machine; c[0] {
	case "learn":
		w.root(c[1]).retained = true
		if m.Learned(w.Now, scenario.Root(c[1])); !c.Has("late") {
			m.HeadsChanged(w.Now, []history.Root{scenario.Root(c[1])})
		}
	case "named":
		w.root(c[1]).retained = true
		m.Named(scenario.Root(c[1]).Hash)
	case "base":
		m.CopyToo([]history.Root{w.root(c[1]).Root})
	case "doubt":
		d := share.Doubt{Marks: c.Has("marks"), Runs: c.Has("runs")}
		if digits := c.Value("except"); digits != "" {
			d.Except = map[chunk.Hash]bool{scenario.Root(digits).Hash: true}
		}
		m.Doubt(d)
	case "roster":
		m.RosterChanged(w.Now)
	case "hurry":
		m.Hurry(w.Now)
	case "inventory":
		m.WantInventory(share.Urgency(scenario.Number(c[1])))
	case "moved":
		for _, t := range w.underWay {
			if t.Step.String() == c[1] {
				m.Moved(w.Now, t.ID)
			}
		}
	default:
		return false
	}
	return true
}

func (w *world) Tick() {
	for again := w.machine != nil; again; {
		actions := w.machine.Next(w.Now, w.situation)
		for _, action := range actions {
			w.show(action)
		}
		w.endAll(func(t share.Task) bool { return !w.held[t.Step.String()] })
		again = len(actions) > 0
	}
}

func (w *world) show(action share.Action) {
	switch a := action.(type) {
	case share.Task:
		w.underWay, w.begun = append(w.underWay, a), append(w.begun, a)
		w.say("%v%s", a.Step, w.describe(a))
	case share.Cancel:
		w.endAll(func(t share.Task) bool {
			if t.ID == a.ID {
				w.say("cancel the %v", t.Step)
			}
			return t.ID == a.ID
		}, errors.New("cancelled"))
	case share.Holds:
		w.say("holds %s", scenario.Join(a.Heads, " ", func(h chunk.Hash) string { return scenario.Show(w.roots[h].Root) }))
	case share.Complaint:
		w.say("complain%s", scenario.If(a.Err == nil, " no more")+scenario.If(a.Err != nil, fmt.Sprint(" of failure ", a.Failures)))
	}
}

func (w *world) describe(t share.Task) (text string) {
	for _, sh := range t.Shares {
		if text += " " + scenario.Show(w.roots[sh.Root.Hash].Root); t.Step != share.List {
			text += string(slices.Compact(lettersOf(sh))) + scenario.If(sh.TopLost, "top")
		}
	}
	switch {
	case t.Step == share.Copy && t.GiveWay > w.Now:
		text += fmt.Sprint(", giving way for ", (t.GiveWay - w.Now).Round(time.Second))
	case t.Step == share.Runs:
		text += " of " + scenario.Show(t.Head) + scenario.If(!t.Base.Hash.IsZero(), " beyond "+scenario.Show(t.Base)) +
			scenario.If(t.Doubt != nil && (t.Doubt.Runs || t.Doubt.Routine), ", ignoring the mark")
	}
	return text
}

func lettersOf(sh share.Share) (letters []byte) {
	for _, seg := range sh.Segments {
		letters = append(letters, seg.Hash[0])
	}
	return letters
}

func (w *world) endAll(ends func(share.Task) bool, cancelled ...error) {
	for _, t := range slices.Clone(w.underWay) {
		if !ends(t) {
			continue
		}
		result := share.Result{Err: errors.Join(cancelled...)}
		if result.Err == nil {
			result = w.do(t)
		}
		w.underWay = slices.DeleteFunc(w.underWay, func(other share.Task) bool { return other.ID == t.ID })
		w.machine.Ended(w.Now, t.ID, result)
	}
}

func (w *world) do(t share.Task) (result share.Result) {
	if result.Err = w.fails[t.Step.String()]; result.Err != nil {
		return result
	}
	for _, sh := range t.Shares {
		result.Shares = append(result.Shares, w.doShare(t.Step, sh))
	}
	for _, h := range slices.SortedFunc(maps.Keys(w.roots), chunk.Hash.Compare) {
		if t.Step == share.Retained && w.roots[h].retained && !w.roots[h].gone {
			result.Roots = append(result.Roots, h)
		}
	}
	return result
}

func (w *world) doShare(step share.Step, sh share.Share) share.Share {
	r, letters := w.roots[sh.Root.Hash], string(lettersOf(sh))
	switch step {
	case share.Diff:
		letters = strings.Trim(r.segments, w.roots[sh.Base.Hash].segments)
	case share.List:
		letters, sh.Root, sh.Age.Time = r.segments, r.Root, int64(len(scenario.Digits(r.Root)))
	case share.Rescue:
		letters = strings.Map(func(seg rune) rune { return map[bool]rune{true: seg, false: -1}[seg < 'a'] }, letters) // capitals are orphans
	case share.Replay, share.Remake, share.Rebuild:
		r.topLost = false
		for _, seg := range []byte(letters) {
			w.where[seg] = "fetch"
		}
	}
	sh.Segments, sh.Lost, sh.Err, sh.Gone, sh.TopLost = nil, 0, nil, r.gone, r.topLost && step != share.Diff
	for _, seg := range slices.Compact([]byte(letters)) {
		if w.marked[seg] = w.marked[seg] || w.where[seg] == step.String(); w.marked[seg] {
			continue
		} else if w.where[seg] != "fetch" {
			sh.Lost++
		}
		sh.Segments = append(sh.Segments, prolly.Subtree{Hash: chunk.Hash{seg}})
	}
	if sh.TopLost || step != share.List && len(sh.Segments) > 0 {
		sh.Err = op.Unreachable("part of %s is not found", scenario.Show(r.Root))
	}
	return sh
}
