package assembler_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
)

// TestScenarios runs the files in testdata. The stations are a to j, and the earlier
// letters are nearer. Segment D-abc has documents, I-abc part of an index, and the
// custodians of both are a, b and c. A job is named by its segments, with commas
// between, or as run1 if it sorts commit 1. D-abc@a is the rows of that job that station a holds.
//
//	epoch 1@g 2@h             starts an epoch on {0}, from commits that g and h have sorted; "3" alone is unsorted.
//	                          It may be "large", or have a "partial" base, a job "found=D-abc@c", or stations "down=gh"
//	base                      makes the base whole
//	divided D-abc D-def       answers Divide; D-abc<run1 needs only those rows, and D-def*9 weighs 9 times as much
//	built a D-abc             reports a job built, perhaps "differently", with "no-segments" or with its rows "inline"
//	copied a D-abc            reports it copied, and "done" both
//	moves a D-abc             reports that it has moved; "moves ab D-abc" has two stations do so
//	awaits a D-abc run1@g     reports that it waits for those rows, which may be "gone"
//	fails a D-abc             reports a failure, which may be that data is "missing" or that it is "early"
//	assembled                 answers Assemble; "wrong" says that the sums disagree
//	down ab, up ab, spare ab  lose stations, give them new streams, and mark them as better left alone
//	distrust ab               marks them as having held up an earlier epoch
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return &world{Script: s, Roster: "abcdefghij"} })
}

type world struct {
	*scenario.Script
	scenario.Roster
	down, spared, suspected []member.ID

	out       epoch.Outbox
	assembler *assembler.Assembler
	labels    map[epoch.Name]string
	divide    epoch.Divide
	assemble  epoch.Assemble
	ended     bool
}

func (w *world) Up(id member.ID) bool                { return !slices.Contains(w.down, id) }
func (w *world) Spared(id member.ID) bool            { return slices.Contains(w.spared, id) }
func (w *world) Suspected(id member.ID) bool         { return slices.Contains(w.suspected, id) }
func (w *world) Distance(id member.ID) time.Duration { return time.Duration(id[0]-'a') * time.Second }
func (w *world) Down() []member.ID                   { return w.down }

func (w *world) Suspect(id member.ID, _ epoch.Time) {
	w.Say("suspect %s", id)
}

func (w *world) Tick() {
	w.assembler.Tick(w.Now)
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
	case "built", "copied", "done", "moves", "awaits", "fails":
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
	case "up":
		for _, id := range scenario.IDs(c[1]) {
			w.down = slices.DeleteFunc(w.down, func(other member.ID) bool { return other == id })
			w.assembler.Attached(w.Now, id)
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

// job returns the name and the tasks of the job with a label.
func (w *world) job(label string) (name epoch.Name, tasks []prolly.Task) {
	if commits, sorts := strings.CutPrefix(label, "run"); sorts {
		name = epoch.NameOfRuns(scenario.Runs(commits, 1))
	} else {
		for anchor := range strings.SplitSeq(label, ",") {
			tasks = append(tasks, prolly.Task{Span: prolly.Span{Lo: []byte(anchor)}})
		}
		name = epoch.NameOfJob(epoch.Name{}, tasks)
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
	w.labels, w.down, w.spared, w.ended = map[epoch.Name]string{}, scenario.IDs(c.Value("down")), nil, false
	e := assembler.Epoch{Large: c.Has("large"), Log: scenario.Root("0").Log, Commits: epoch.Commits{Base: scenario.Root("0")}}
	if e.Partial = c.Has("partial"); e.Partial {
		e.Base = scenario.Partial(e.Base)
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
			e.Offers = append(e.Offers, epoch.Offer{Station: source.Holder, Runs: runs, Rows: epoch.Rows{Name: source.Name}})
		}
	}
	w.assembler = assembler.New(w.Now, e, w, &w.out)
}

func (w *world) divided(words []string) epoch.Divided {
	e := epoch.Divided{Stage: w.divide.Stage}
	for range w.divide.Inputs {
		e.Touches = append(e.Touches, epoch.NewBits(len(words)))
	}
	for t, word := range words {
		word, weight, _ := strings.Cut(word, "*")
		anchor, needs, _ := strings.Cut(word, "<")
		_, tasks := w.job(anchor)
		e.Tasks, e.Weights = append(e.Tasks, tasks...), append(e.Weights, 1000*int(cmp.Or(scenario.Number(weight), 1)))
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
	r := epoch.Report{Name: name, Copied: c[0] == "copied" || c[0] == "done", Moved: c[0] != "awaits", Gone: c.Has("gone")}
	switch c[0] {
	case "built", "done":
		r.Result = &epoch.Result{Sums: settle.Sums{Edits: uint64(len(tasks))}}
		if !c.Has("inline") && c[2][0] != 'I' {
			r.Result.Rows.Name = name
		}
		for _, t := range tasks {
			hash := chunk.Hash{1}
			if c.Has("differently") {
				hash[0]++
			}
			if !c.Has("no-segments") {
				r.Result.Segments = append(r.Result.Segments, prolly.Subtree{Hash: hash, Count: 1, Anchor: t.Span.Lo, Kind: prolly.Leaf})
			}
		}
	case "awaits":
		source, _ := w.source(c[3])
		r.Awaits = &source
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
			w.showOrder(a.To, a.Order)
		case epoch.Assemble:
			w.assemble = a
			sums := ""
			if a.Check != nil {
				sums = fmt.Sprintf(", once the sums of %d segments agree", a.Check.Sums.Edits)
			}
			w.Say("assemble %s into %s%s", scenario.Join(a.Segments, ",", func(s prolly.Subtree) string { return string(s.Anchor) }), scenario.Show(a.From), sums)
		default:
			w.Say("%T", a)
		}
	}
	root, failure := w.assembler.Root(), w.assembler.Failure()
	if root != nil && !w.ended {
		w.Say("root %s", scenario.Show(*root))
	} else if failure != nil && !w.ended {
		why := failure.Why[strings.LastIndex(failure.Why, ":")+1:] // without the last station to be tried
		w.Say("fail: %s", strings.NewReplacer(chunk.Hash{1}.Short(), "x", chunk.Hash{2}.Short(), "y").Replace(strings.TrimSpace(why)))
	}
	w.ended = root != nil || failure != nil
}

func (w *world) showOrder(to member.ID, o *epoch.Order) {
	label := cmp.Or(scenario.Join(o.Tasks, ",", func(t prolly.Task) string { return string(t.Span.Lo) }), "run"+scenario.Commits(o.Runs))
	w.job(label)
	manifest := scenario.Join(o.Inputs, " and ", func(in epoch.Input) string {
		return scenario.Join(in.Sources, "+", func(s epoch.Source) string { return w.labels[s.Name] + "@" + scenario.Letters(s.Holder) })
	})
	w.Say("order %s to do %s%s", to, label, scenario.If(manifest != "", ", from "+manifest))
}
