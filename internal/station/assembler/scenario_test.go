package assembler_test

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// TestScenarios runs the files in testdata. The stations are a to j, and the earlier
// letters are nearer. Segment D-abc has documents, I-abc part of an index, and the
// custodians of both are a, b and c. A job is named by its segments, with commas
// between, or as run1 if it sorts commit 1. D-abc@a is the rows of that job that station a holds.
//
//	epoch 1@g 2@h             starts an epoch on {0}, from commits that g and h have sorted; "3" alone is unsorted.
//	                          It may be "large" or "patient", or have a "partial" base, a job "found=D-abc@c", or stations
//	                          "down=gh", or leave alone its "sequencer=a". It is a replay if some segments are "lost=D-abc,I-def",
//	                          or the nodes of a root's "top=01". Some stations may be "across=abc", on the other side from its lead j
//	twinned                   says that the other side has the same root; it may have only a part of "D-abc", or have built "D-abc@e", or all "by=ab"
//	base                      makes the base whole
//	uncopied D-abc@h          says that h has built that old segment, and its custodians may not have it yet
//	divided D-abc D-def       answers Divide; D-abc<run1 needs only those rows, D-def*9 weighs 9 times as much,
//	                          and D-def^D-abc starts from an old segment with 8 times the entries of a usual task's rows
//	built a D-abc             reports a job built, perhaps "differently", with "no-segments" or with its rows "inline"
//	moves a D-abc             reports that it has moved; "moves ab D-abc" has two stations do so
//	awaits a D-abc run1@g     reports that it waits for those rows, which may be "gone"
//	lacks a D-abc             reports that it has not found an old segment, which may only be "late"
//	remaking                  says that another epoch is getting on with making lost segments again; it may be "published"
//	fails a D-abc             reports a failure, which may be that data is "missing" or that it is "early"
//	assembled                 answers Assemble; "wrong" says that the sums disagree
//	down ab, up ab, spare ab  lose stations, give them new streams, and mark them as better left alone
//	restart ab                gives them new streams, on which they list no jobs
//	distrust ab               marks them as having held up an earlier epoch
//	slow a                    benches a station for its processor
//	silent a, back a          benches one as silent, and takes it off the bench
//	bench a                   has it on the bench when work is given out
//	urgency                   has later orders show whether they are urgent
//	still                     shows whether it only waits for old segments
//	whole                     shows whether one side or the other has all of each segment
//	locations                 shows where readers would be told to look
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return &world{Script: s, Roster: "abcdefghij"} })
}

type world struct {
	*scenario.Script
	scenario.Roster
	assembler.Budget
	bench                                     map[member.ID]epoch.Slowness
	down, spared, suspected, stalled, benched []member.ID

	builders  map[chunk.Hash]assembler.Builder
	remade    epoch.Time
	repairing bool
	busy      []member.ID // stations whose jobs in other epochs move

	out       epoch.Outbox
	assembler *assembler.Assembler
	labels    map[epoch.Name]string
	ordered   map[string]epoch.Name // by label, which leaves out the old segments
	divide    epoch.Divide
	assemble  epoch.Assemble
	ended     string // the outcome that was last shown
	urgency   bool   // is shown
}

func (w *world) Up(id member.ID) bool                { return !slices.Contains(w.down, id) }
func (w *world) Spared(id member.ID) bool            { return slices.Contains(w.spared, id) }
func (w *world) Speed(member.ID) float64             { return 1 }
func (w *world) Suspected(id member.ID) bool         { return slices.Contains(w.suspected, id) }
func (w *world) Distance(id member.ID) time.Duration { return time.Duration(id[0]-'a') * time.Second }
func (w *world) Down() []member.ID                   { return w.down }

func (w *world) PassedOver(member.ID) bool                             { return false }
func (w *world) Size() int                                             { return len(w.Roster) }
func (w *world) Stalled(id member.ID)                                  { w.stalled = append(w.stalled, id) }
func (w *world) LackedSince(now epoch.Time, _ []chunk.Hash) epoch.Time { return now }

func (w *world) Repairing() bool        { return w.repairing }
func (w *world) Remade(bool) epoch.Time { return w.remade }

func (w *world) Benched(id member.ID) epoch.Slowness {
	if slices.Contains(w.benched, id) {
		return epoch.SlowProcessor
	}
	return w.bench[id]
}

func (w *world) Moved(id member.ID) epoch.Time {
	if slices.Contains(w.busy, id) {
		return w.Now
	}
	return 0
}

func (w *world) Built(segment chunk.Hash, by assembler.Builder) { w.builders[segment] = by }

func (w *world) Took(member.ID, float64) {}

func (w *world) Holders([]byte) []member.ID { return nil }

func (w *world) Builder(segment chunk.Hash) (assembler.Builder, bool) {
	b, ok := w.builders[segment]
	return b, ok
}

func (w *world) Suspect(id member.ID, _ epoch.Time) {
	w.Say("suspect %s", id)
}

func (w *world) Tick() {
	w.assembler.Tick(w.Now)
	for _, id := range w.stalled {
		w.assembler.Stalled(w.Now, id)
	}
	w.stalled = nil
	w.show()
}

func (w *world) Do(c scenario.Command) bool {
	switch c[0] {
	case "epoch":
		w.start(c)
	case "base":
		w.assembler.SetBase(w.Now, scenario.Root("0"))
	case "divided":
		w.assembler.Divided(w.Now, w.divided(c[1:]))
	case "uncopied":
		anchor, builder, _ := strings.Cut(c[1], "@")
		w.Built(segment(anchor, "old").Hash, assembler.Builder{Station: scenario.IDs(builder)[0], Rows: usualRows})
	case "bench":
		w.benched = scenario.IDs(c.Word(1))
	case "slow", "silent":
		w.bench[c.Station(1)] = map[string]epoch.Slowness{"slow": epoch.SlowProcessor, "silent": epoch.Silent}[c[0]]
		w.assembler.Benched(w.Now, c.Station(1), w.bench[c.Station(1)])
	case "back":
		delete(w.bench, c.Station(1))
		w.assembler.Returned(w.Now, c.Station(1))
	case "busy":
		w.busy = scenario.IDs(c[1])
	case "remaking":
		w.remade, w.repairing = w.Now, c.Has("published")
	case "urgency":
		w.urgency = true
	case "whole":
		w.Say("whole %t", w.assembler.Whole())
	case "still":
		w.Say("still: %v", w.assembler.Lacks() != "")
	case "locations":
		for _, at := range w.assembler.Locations() {
			w.Say("find %s at %s", bytes.Join(at.Anchors, []byte(",")), at.Station)
		}
	case "built", "moves", "awaits", "lacks", "fails":
		for _, id := range scenario.IDs(c[1]) {
			w.assembler.Report(w.Now, id, w.report(c))
		}
	case "assembled":
		e := epoch.Assembled{Root: history.Root{Log: w.assemble.Log}, Err: scenario.If(c.Has("wrong"), "the sums disagree")}
		if w.assemble.Check == nil {
			e.Root = scenario.Partial(e.Root)
		}
		w.assembler.Assembled(w.Now, e)
	case "down":
		w.down = append(w.down, scenario.IDs(c[1])...)
		for _, id := range scenario.IDs(c[1]) {
			w.assembler.Lost(w.Now, id)
		}
	case "up", "restart":
		var jobs []epoch.Job
		for name := range w.labels {
			if c[0] == "up" {
				jobs = append(jobs, epoch.Job{Name: name})
			}
		}
		for _, id := range scenario.IDs(c[1]) {
			w.down = slices.DeleteFunc(w.down, func(other member.ID) bool { return other == id })
			w.assembler.Attached(w.Now, id, jobs)
		}
	case "twinned":
		var elsewhere []epoch.Location
		var builders []member.ID
		if names, ok := strings.CutPrefix(c.Word(1), "by="); ok {
			builders = scenario.IDs(names)
		} else if anchor, builder, ok := strings.Cut(c.Word(1), "@"); ok {
			elsewhere = []epoch.Location{{Station: scenario.IDs(builder)[0], Anchors: [][]byte{[]byte(anchor)}}}
		} else {
			w.assembler.Complement(w.Now, bytes.Fields([]byte(anchor)))
		}
		if w.assembler.Whole() {
			w.assembler.Twinned(elsewhere, builders)
		}
	case "distrust":
		w.suspected = scenario.IDs(c[1])
	case "spare":
		w.spared = scenario.IDs(c[1])
	default:
		return false
	}
	w.show()
	return true
}

const usualRows = 1000

// segment returns one version of a segment.
func segment(anchor, version string) prolly.Subtree {
	span := settle.DocumentKeys[0]
	if anchor[0] == 'I' {
		span = settle.DerivedKeys[0]
	}
	return prolly.Subtree{Hash: chunk.Sum([]byte(anchor + version)), Count: 8 * usualRows, Span: span, Anchor: []byte(anchor), Kind: prolly.Leaf}
}

// job returns the name and the tasks of the job with a label.
func (w *world) job(label string) (name epoch.Name, tasks []prolly.Task) {
	if commits, sorts := strings.CutPrefix(label, "run"); sorts {
		name = epoch.NameOfRuns(scenario.Runs(commits, 1))
	} else {
		var all []int
		for anchor := range strings.SplitSeq(label, ",") {
			all, tasks = append(all, len(tasks)), append(tasks, prolly.Task{Span: prolly.Span{Lo: []byte(anchor)}})
		}
		name = epoch.NameOfJob(epoch.Name{}, new(prolly.ListTasks(tasks...)), all)
	}
	w.labels[name] = label
	return name, tasks
}

func (w *world) source(text string) (epoch.Source, []prolly.Task) {
	label, holder, _ := strings.Cut(text, "@")
	name, tasks := w.job(label)
	return epoch.Source{Name: name, Holder: scenario.IDs(holder)[0]}, tasks
}

func (w *world) start(c scenario.Command) {
	w.labels, w.down, w.spared, w.ended = map[epoch.Name]string{}, scenario.IDs(c.Value("down")), nil, ""
	w.ordered, w.bench, w.Budget = map[string]epoch.Name{}, map[member.ID]epoch.Slowness{}, assembler.Budget{}
	w.builders = map[chunk.Hash]assembler.Builder{}
	e := assembler.Epoch{Large: c.Has("large"), Patient: c.Has("patient"), Log: scenario.Root("0").Log, Commits: epoch.Commits{Base: scenario.Root("0")}}
	if other := c.Value("across"); other != "" {
		e.Here, e.Sides = scenario.IDs("j")[0], epoch.NewSides(0, scenario.IDs(other))
	}
	e.Spare = append(scenario.IDs(c.Value("sequencer")), member.ID{})[0]
	if e.Partial = c.Has("partial"); e.Partial {
		e.Base = scenario.Partial(e.Base)
	}
	for anchor := range strings.FieldsFuncSeq(c.Value("lost"), func(r rune) bool { return r == ',' }) {
		e.Remake = append(e.Remake, segment(anchor, "new"))
	}
	if published := c.Value("top"); published != "" {
		e.RemakeRoot = &history.Root{Log: scenario.Root(published).Log}
	}
	for _, word := range c[1:] {
		if found, ok := strings.CutPrefix(word, "found="); ok {
			source, tasks := w.source(found)
			job := epoch.Job{Name: source.Name}
			for _, t := range tasks {
				job.Anchors = append(job.Anchors, t.Span.Lo)
			}
			e.Found = append(e.Found, assembler.Found{Owner: source.Holder, Job: job})
		} else if commit := scenario.Number(word[:1]); commit > 0 {
			runs := scenario.Runs(word[:1], 1)
			if e.Log[commit], e.Plan.Parts = 1, append(e.Plan.Parts, runs[0].Whole()); len(word) == 1 {
				e.Unsorted = append(e.Unsorted, runs...)
				continue
			}
			source, _ := w.source("run" + word)
			e.Lots = append(e.Lots, epoch.Lot{Holders: []member.ID{source.Holder}, Runs: runs})
		}
	}
	w.assembler = assembler.New(w.Now, e, w, &w.out)
	for _, action := range w.out.Take() { // a station that has the rows says so at once
		sent, _ := action.(epoch.SendDown)
		if slices.ContainsFunc(e.Lots, func(lot epoch.Lot) bool {
			return lot.Holders[0] == sent.To && epoch.NameOfRuns(lot.Runs) == sent.Order.Name
		}) {
			w.assembler.Report(w.Now, sent.To, epoch.Report{Name: sent.Order.Name, Result: &epoch.Result{Rows: epoch.Rows{Name: sent.Order.Name}}})
		} else {
			w.out.Do(action)
		}
	}
}

func (w *world) divided(words []string) epoch.Divided {
	e := epoch.Divided{Stage: w.divide.Stage}
	for range w.divide.Inputs {
		e.Touches = append(e.Touches, epoch.NewBits(len(words)))
	}
	for t, word := range words {
		word, weight, _ := strings.Cut(word, "*")
		word, needs, _ := strings.Cut(word, "<")
		anchor, old, _ := strings.Cut(word, "^")
		_, tasks := w.job(anchor)
		if old != "" {
			tasks[0].Old = []prolly.Subtree{segment(old, "old")}
		}
		e.Tasks.Add(tasks[0])
		e.Weights = append(e.Weights, max(usualRows*int(scenario.Number(cmp.Or(weight, "1"))), epoch.TaskRows))
		for i, in := range w.divide.Inputs {
			if in.Rows.Held() && strings.HasPrefix(w.labels[in.Rows.Name], needs) {
				e.Touches[i].Set(t)
			}
		}
	}
	return e
}

func (w *world) report(c scenario.Command) epoch.Report {
	name, tasks := w.job(c[2])
	name = cmp.Or(w.ordered[c[2]], name)
	r := epoch.Report{Name: name, Moved: c[0] != "awaits" && c[0] != "lacks", Gone: c.Has("gone")}
	switch c[0] {
	case "built":
		r.Result = &epoch.Result{Sums: settle.Sums{Edits: uint64(len(tasks))}}
		if !c.Has("inline") && c[2][0] != 'I' {
			r.Result.Rows.Name = name
		}
		for _, t := range tasks {
			if !c.Has("no-segments") {
				r.Result.Segments = append(r.Result.Segments, segment(string(t.Span.Lo), "new"+scenario.If(c.Has("differently"), "er")))
			}
		}
	case "awaits":
		source, _ := w.source(c[3])
		r.Awaits = &source
	case "lacks":
		if r.Lacks = "an old segment has not been found"; !c.Has("late") {
			r.Lacked = []chunk.Hash{segment(c[2], "old").Hash}
		}
	case "fails":
		if r.Failure = (&epoch.Failure{Why: "its disk is full"}); c.Has("missing") {
			r.Failure = &epoch.Failure{Kind: epoch.Missing, Why: "nobody in reach has the old segment"}
		} else if c.Has("early") {
			r.Failure.Kind = epoch.Early
		}
	}
	return r
}

func (w *world) show() {
	for _, action := range w.out.Take() {
		switch a := action.(type) {
		case epoch.Divide:
			w.divide = a
			w.Say("divide the %s of %s", a.Stage, scenario.Show(a.Base))
		case epoch.SendDown:
			if a.Cancel != nil {
				w.Say("cancel %s at %s", w.labels[a.Cancel.Name], a.To)
			} else {
				w.showOrder(a.To, a.Order)
			}
		case epoch.Assemble:
			w.assemble = a
			sums := ""
			if a.Check != nil {
				sums = fmt.Sprintf(", once the sums of %d segments agree", a.Check.Sums.Edits)
			}
			w.Say("assemble %s into %s%s", scenario.Join(slices.Collect(a.Built.Segments()), ",", func(s prolly.Subtree) string { return string(s.Anchor) }), scenario.Show(a.From), sums)
		default:
			w.Say("%T", a)
		}
	}
	outcome := scenario.If(w.assembler.Replayed(), "replayed")
	if failure := w.assembler.Failure(); failure != nil {
		why := failure.Why[strings.LastIndex(failure.Why, ":")+1:] // without the last station to be tried
		outcome = "fail: " + hashes.ReplaceAllString(strings.TrimSpace(why), "#")
	} else if root := w.assembler.Root(); root != nil {
		outcome = "root " + scenario.Show(*root)
	}
	if outcome != w.ended {
		w.Say("%s", outcome)
	}
	w.ended = outcome
}

var hashes = regexp.MustCompile(`\b[0-9a-f]{12}\b`)

func (w *world) showOrder(to member.ID, o *epoch.Order) {
	label := cmp.Or(scenario.Join(o.Tasks, ",", func(t prolly.Task) string { return string(t.Span.Lo) }), "run"+scenario.Commits(o.Runs))
	w.job(label)
	w.labels[o.Name], w.ordered[label] = label, o.Name
	manifest := scenario.Join(o.Inputs, " and ", func(in epoch.Input) string {
		return scenario.Join(in.Sources, "+", func(s epoch.Source) string { return w.labels[s.Name] + "@" + scenario.Letters(s.Holder) })
	})
	found := scenario.Join(o.Locations, " and ", func(at epoch.Location) string {
		return string(bytes.Join(at.Anchors, []byte(","))) + " at " + scenario.Letters(at.Station)
	})
	w.Say("order %s to do %s%s%s", to, label+scenario.If(o.Partly != nil, " in part")+scenario.If(w.urgency && o.Urgent, " at once"), scenario.If(manifest != "", ", from "+manifest), scenario.If(found != "", "; it finds "+found))
}
