package sequencer_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/station/sequencer"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// TestScenarios runs the files in testdata. Station a leads a fleet of five, and the head is {}.
// Call 12 hands in commits 1 and 2. Epochs are labelled E1, E2 and so on by their names, so an epoch
// that is made twice has one label. Each has one job in each stage, which d does, or else e.
// Plans, comparisons and top trees take no time. Only the lines in shown appear at first.
//
//	offer b 1          makes a call at b. It may be "large", "casual" or "forked", have "edits=9", build on
//	                   commit "after=2", have last waited "for=d", or conflict with commit 3 if its base has that, "conflict=3".
//	                   It may be a request to "recompute", or touch a segment that "needs=bce" as its custodians
//	ask b 9            makes a call without commits
//	uploading c 2s     says that c is taking a large call of so many "edits=9", which should end in that time
//	documents E1       finishes that stage, "indexes E1" the other, and "build E1" both
//	ending E1          builds its indexes, but leaves their top tree until "indexes E1"
//	slow-plan          makes the next plan last for ever; "stalls" says that it waits for data, and "computes" that it doesn't
//	no-base            fails that plan
//	two-shares         gives later stages a second job, whose owner says nothing
//	moves E1           says that its job has moved
//	lacks E1           says that its job has not found an old segment yet. If that is "named", it is the one that
//	                   large calls need which have "needs", and small ones which are "lost"
//	block E1 for=d     says that its job lacks data that only d has
//	voted fresh        ends the vote; or "stale", "hopeless" if most witnesses didn't answer, or "unsafe"
//	head 34            has the station learn of a root; each of its commits may have "edits=9"
//	slow-compare       makes the next comparison last until "compared"
//	gathered 34        ends the call that gathered its commits
//	down cd, up cd     end these stations' streams, and open new ones; the first may be "silent"
//	resign             has the sequencer cease to lead
//	succeed b          has b begin to lead, with no streams yet
//	firm               shows whether it would keep the lead
//	progress           shows which stations have been told of which lanes' moves since the last such command
//	refilling ab       says that these stations are not ready, as after the loss of their disks
//	copying c          says that c has fetched more of its share
//	conveying d        says that a long message to d, or from it, is getting on
//	misses b cd        says that b can't reach c and d
//	passed-over        shows the stations that get no work
//	roots              shows what collections must spare
//	copied abc 12      says that these stations have their shares of that root. All say so of a new head, unless it is "uncopied"
//	sides              has the fleet work on two sides from now on. Until then, all are on the sequencer's
//	signed E1          has the partner sign that epoch's root, or a "wrong" one, of which "by=e" has built a segment
//	refuses E1         has the partner fail at it, and "toils E1" say that it moves
//	spoils E1          builds that epoch, but its sums fail. "spoiled E1" has the partner say so of its side, where "by=e" may have built otherwise
//	full d             says that d can't write
//	missed b 1 12      has b ask for a replay from one root to another, of which some documents may be "lost", or its "lost top".
//	                   The root "-" is the empty one. A "slow" one is being planned until "no-commits" fails it
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(s *scenario.Script) scenario.Machine { return newWorld(s) })
}

var shown = []string{"cut", "vote", "answer", "return", "gather", "roots"}

const fleet = scenario.Roster("abcde")

type world struct {
	*scenario.Script
	out       epoch.Outbox
	sequencer *sequencer.Sequencer

	offered   map[rune]scenario.Command // that brought each commit
	heads     []history.Root
	needs     map[epoch.Name]string
	labels    map[epoch.Name]string
	orders    map[string]epoch.SendDown // the latest, by epoch and stage
	hellos    map[member.ID]*epoch.Hello
	ending    string                     // the epoch whose indexes have just been built by that command
	endings   map[string]epoch.Assembled // that are held back
	lost      bool                       // as the last request for a replay said
	topLost   bool                       // likewise
	pending   *epoch.Flight              // the replay whose plan is slow
	planning  *epoch.Flight              // the epoch whose plan is
	ballot    epoch.Vote
	lastPlan  epoch.Plan
	sides     epoch.Sides
	partner   member.ID
	assigned  map[string]*epoch.Assignment
	blamed    member.ID // by the next account
	sorted    string    // the commits that stations were ordered to sort
	twoShares bool
	spoils    bool // the next sums
	slow      bool // the next comparison
	compare   epoch.Compared
	moves     map[string]bool // since they were last shown
}

func newWorld(s *scenario.Script) *world {
	w := &world{Script: s, moves: map[string]bool{}, offered: map[rune]scenario.Command{}, heads: []history.Root{{}}, labels: map[epoch.Name]string{},
		needs: map[epoch.Name]string{}, orders: map[string]epoch.SendDown{}, hellos: map[member.ID]*epoch.Hello{}}
	for _, id := range fleet.Succession() {
		w.hellos[id] = &epoch.Hello{Ready: true}
	}
	w.Only(shown...)
	w.Do(scenario.Command{"succeed", "a"})
	w.Do(scenario.Command{"up", string(fleet)})
	return w
}

func (w *world) Tick() {
	w.sequencer.Tick(w.Now)
	w.carryOut()
}

func (w *world) Do(c scenario.Command) bool {
	defer w.carryOut()
	switch s := w.sequencer; c[0] {
	case "offer", "ask":
		s.Got(w.Now, c.Station(1), epoch.Up{Offer: w.offer(c)})
	case "documents", "indexes":
		if e, ok := w.endings[c[1]]; ok && c[0] == "indexes" {
			s.Assembled(w.Now, e)
		} else {
			w.finish(w.orders[c[1]+c[0]])
		}
	case "uploading":
		left, _ := time.ParseDuration(c[2])
		s.Got(w.Now, c.Station(1), epoch.Up{Upload: &epoch.Upload{Edits: scenario.Number(c.Value("edits")), Left: left}})
	case "ending":
		w.ending = c[1]
		w.finish(w.orders[c[1]+"indexes"])
	case "copied":
		w.copied(scenario.IDs(c[1]), scenario.Root(c[2]))
	case "missed":
		if w.lost, w.topLost, w.pending = c.Has("lost"), c.Has("top"), nil; c.Has("slow") {
			w.pending = new(epoch.Flight)
		}
		s.Got(w.Now, c.Station(1), epoch.Up{Replay: &epoch.Replay{Base: scenario.Root(strings.Trim(c[2], "-")), Root: scenario.Root(c[3])}})
	case "sides":
		w.assigned = map[string]*epoch.Assignment{}
		s.SetRoster(w.Now, twoSided{fleet})
	case "spoils":
		w.spoils = true
		w.Do(scenario.Command{"build", c[1]})
	case "signed", "refuses", "toils", "spoiled":
		s.Got(w.Now, w.partner, epoch.Up{Outcome: w.outcome(c)})
	case "full":
		for _, id := range scenario.IDs(c[1]) {
			s.Got(w.Now, id, epoch.Up{Disk: new("it is full")})
		}
	case "two-shares":
		w.twoShares = true
	case "slow-plan":
		w.planning = new(epoch.Flight)
	case "stalls", "computes":
		s.Stalled(epoch.Stalled{Flight: *w.planning, Waits: c[0] == "stalls"})
	case "no-base":
		s.Planned(w.Now, epoch.Planned{Flight: *w.planning, Err: "no peer has a top node"})
	case "no-commits":
		s.Planned(w.Now, epoch.Planned{Flight: *w.pending, Err: "its commits can't be found"})
	case "lacks":
		lacked := chunk.Sum(fmt.Append(nil, w.Now))
		if c.Has("named") {
			lacked = chunk.Hash{}
		}
		w.report(w.orders[c[1]+"documents"], epoch.Report{Lacks: "a segment is lost", Lacked: []chunk.Hash{lacked}})
	case "build":
		return w.Do(scenario.Command{"documents", c[1]}) && w.Do(scenario.Command{"indexes", c[1]})
	case "moves":
		w.report(w.orders[c[1]+"documents"], epoch.Report{Moved: true})
	case "block":
		w.report(w.orders[c[1]+"documents"], epoch.Report{Failure: &epoch.Failure{Kind: epoch.Missing, Why: "a segment is out of reach", WaitsFor: scenario.IDs(c.Value("for"))}})
	case "voted":
		w.learn(w.ballot.Root)
		s.Voted(w.Now, epoch.Voted{Number: w.ballot.Number, Safe: c[1] != "unsafe", Fresh: c[1] == "fresh", Hopeful: c[1] == "fresh" || c[1] == "stale"})
	case "head":
		for _, commit := range c[1] {
			if w.offered[commit] == nil {
				w.offered[commit] = c
			}
		}
		w.learn(scenario.Root(c[1]))
	case "slow-compare":
		w.slow = true
	case "compared":
		s.Compared(w.Now, w.compare)
	case "gathered":
		s.Gathered(w.Now, epoch.Gathered{Root: scenario.Root(c[1])})
	case "down":
		for _, id := range scenario.IDs(c[1]) {
			s.Closed(w.Now, id, c.Has("silent"))
		}
	case "up":
		for _, id := range scenario.IDs(c[1]) {
			s.Opened(w.Now, id, 0)
			s.Got(w.Now, id, epoch.Up{Hello: w.hellos[id]})
		}
	case "resign":
		s.Lead(w.Now, false)
	case "succeed":
		w.sequencer, w.endings = sequencer.New(c.Station(1), &w.out), map[string]epoch.Assembled{}
		w.sequencer.SetRoster(w.Now, fleet)
		w.sequencer.SetHeads(w.Now, w.heads)
		w.sequencer.Lead(w.Now, true)
	case "refilling":
		for _, id := range scenario.IDs(c[1]) {
			s.Got(w.Now, id, epoch.Up{Ready: new(false)})
		}
	case "copying":
		s.Got(w.Now, c.Station(1), epoch.Up{Copying: true})
	case "conveying":
		s.Got(w.Now, c.Station(1), epoch.Up{Conveying: true})
	case "misses":
		s.Got(w.Now, c.Station(1), epoch.Up{Misses: new(scenario.IDs(strings.Trim(c[2], "-")))})
	case "passed-over":
		w.Say("passed over: %s", cmp.Or(scenario.Join(s.ListPassedOver(), "", func(p epoch.PassedOver) string { return p.Station.String() }), "none"))
	case "progress":
		w.Say("progress: %s", cmp.Or(strings.Join(slices.Sorted(maps.Keys(w.moves)), "; "), "none"))
		w.moves = map[string]bool{}
	case "firm":
		w.Say("firm: %v", s.Firm())
	case "roots":
		w.Say("roots %s", scenario.Join(slices.Compact(s.Roots()), " ", scenario.Show))
	default:
		return false
	}
	if (c[0] == "voted" || c[0] == "head" || c[0] == "succeed") && !c.Has("uncopied") {
		w.copied(fleet.Succession(), w.heads...)
	}
	return true
}

// twoSided has all the stations in one group.
type twoSided struct{ scenario.Roster }

func (r twoSided) Groups() [][]member.ID { return [][]member.ID{r.Succession()} }

func (w *world) outcome(c scenario.Command) *epoch.Outcome {
	a := w.assigned[c[1]]
	o := &epoch.Outcome{Flight: a.Flight, Moved: c[0] == "toils"}
	switch c[0] {
	case "signed":
		if o.Half = (&epoch.Half{Terms: seal.Terms{Root: a.Log}}); c.Has("wrong") {
			o.Half.Terms.Root[31], w.blamed = 1, append(scenario.IDs(c.Value("by")), member.ID{})[0]
		}
	case "refuses":
		o.Failure = &epoch.Failure{Why: "its disk is broken"}
	case "spoiled":
		w.blamed = append(scenario.IDs(c.Value("by")), member.ID{})[0]
		o.Failure, o.Account = &epoch.Failure{Kind: epoch.Wrong, Why: wrongSums}, w.account()
		for _, stage := range []epoch.Stage{epoch.Documents, epoch.Indexes} { // the empty segments that all jobs make here
			made := [2]uint64{xxh3.Hash(fmt.Appendf(nil, "de%d", stage)), xxh3.Hash(make([]byte, len(chunk.Hash{})+1))}
			o.Account.Works = append(o.Account.Works, epoch.Work{Station: w.partner, Stage: stage, Made: [][2]uint64{made}})
		}
	}
	return o
}

const wrongSums = "the sums do not agree"

// account differs from the sequencer's at most in one segment more.
func (w *world) account() *epoch.Account {
	if w.blamed.IsZero() {
		return new(epoch.Account)
	}
	return &epoch.Account{Works: []epoch.Work{{Station: w.blamed, Stage: epoch.Documents, Made: [][2]uint64{{1, 1}}}}}
}

func (w *world) copied(stations []member.ID, roots ...history.Root) {
	var hashes []chunk.Hash
	for _, root := range roots {
		hashes = append(hashes, root.Hash)
	}
	for _, id := range stations {
		w.hellos[id].Holds = hashes
		w.sequencer.Got(w.Now, id, epoch.Up{Holds: hashes})
	}
}

func (w *world) offer(c scenario.Command) *epoch.Offer {
	offer := &epoch.Offer{Call: scenario.Number(c[2]), Casual: c.Has("casual"), WaitsFor: scenario.IDs(c.Value("for"))}
	if c[0] == "offer" {
		for _, commit := range c[2] {
			w.offered[commit] = c
		}
		offer.Runs = scenario.Runs(c[2], w.edits(c[2][:1]))
	}
	if c.Has("recompute") {
		offer.Runs[0].Writer[0], offer.Runs[0].Writer[1] = 0xff, 0xff
	}
	if mib := scenario.Number(c.Value("mib")); mib > 0 {
		offer.Chunks = [][]byte{make([]byte, mib<<20)}
	}
	if c.Has(lostRow) {
		offer.Chunks = [][]byte{[]byte(lostRow)}
	}
	if c.Has("large") {
		offer.Held, w.needs[epoch.NameOfRuns(offer.Runs)] = true, c.Value("needs")
	} else if offer.Chunks == nil && len(offer.Runs) > 0 {
		offer.Chunks = [][]byte{{}}
	}
	return offer
}

func (w *world) edits(commits string) (n uint64) {
	for _, commit := range commits {
		n += cmp.Or(scenario.Number(w.offered[commit].Value("edits")), 1)
	}
	return n
}

// beyond returns the commits of a that b lacks.
func beyond(a, b history.Root) string {
	return strings.Map(func(commit rune) rune {
		if b.Log[commit-'0'] == 1 {
			return -1
		}
		return commit
	}, scenario.Digits(a))
}

func (w *world) learn(root history.Root) {
	if !slices.ContainsFunc(w.heads, func(head history.Root) bool { return beyond(root, head) == "" }) {
		w.heads = append(slices.DeleteFunc(slices.Clone(w.heads), func(head history.Root) bool { return beyond(head, root) == "" }), root)
		w.sequencer.SetHeads(w.Now, w.heads)
	}
}

func (w *world) report(sent epoch.SendDown, r epoch.Report) {
	r.Epoch, r.Name = sent.Order.Epoch, sent.Order.Name
	w.sequencer.Got(w.Now, sent.To, epoch.Up{Report: &r})
}

const lostRow = "lost"

func needsLost(rows epoch.Rows) bool {
	return len(rows.Inline) > 0 && string(rows.Inline[0]) == lostRow
}

// firstAsk is the least number that the scenarios give to a call without commits.
const firstAsk = 90

func (w *world) finish(sent epoch.SendDown) {
	result := &epoch.Result{Rows: epoch.Rows{Name: sent.Order.Name}}
	for _, t := range sent.Order.Tasks {
		result.Segments = append(result.Segments, prolly.Subtree{Anchor: t.Span.Lo})
	}
	if commits := sent.Order.Commits; commits != nil {
		for _, part := range commits.Plan.Parts {
			for _, other := range scenario.Runs(w.offered[rune(part.Hash[0])].Value("conflict"), 1) {
				if strings.Contains(scenario.Digits(commits.Base), string(other.Hash[:1])) {
					result.Conflicts = append(result.Conflicts, settle.Conflicts{Writer: part.Writer, Count: 1}, settle.Conflicts{Writer: other.Writer, Count: 1})
				}
			}
		}
	}
	_, held := w.needs[sent.Order.Name] // its rows were there already
	w.report(sent, epoch.Report{Result: result, Moved: !held})
}

// carryOut shows the sequencer's actions, and answers those that take no time.
func (w *world) carryOut() {
	for actions := w.out.Take(); len(actions) > 0; actions = append(actions[1:], w.out.Take()...) {
		switch a := actions[0].(type) {
		case epoch.Plan:
			if a.Replay != nil && w.pending != nil {
				*w.pending = a.Flight
			} else if w.planning != nil && *w.planning == 0 {
				*w.planning = a.Flight
			} else {
				w.sequencer.Planned(w.Now, w.plan(a))
			}
		case epoch.Divide:
			task := prolly.Task{Span: prolly.Span{Lo: fmt.Appendf(nil, "de%d", a.Stage)}}
			touches := make([]epoch.Bits, len(a.Inputs))
			for i, in := range a.Inputs {
				if group := w.needs[in.Rows.Name]; group != "" {
					task.Old, touches[i] = []prolly.Subtree{{Anchor: []byte(group)}}, epoch.Bits{1}
				} else if needsLost(in.Rows) {
					task.Old = []prolly.Subtree{{Anchor: task.Span.Lo}}
				}
			}
			e := epoch.Divided{Flight: a.Flight, Stage: a.Stage, Tasks: prolly.ListTasks(task), Weights: []int{1e7}, Touches: touches}
			if w.twoShares {
				e.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: fmt.Appendf(nil, "ed%d", a.Stage)}})
				e.Weights = append(e.Weights, 1e7)
			}
			for _, rows := range a.Sorted {
				e.Needs = append(e.Needs, map[bool]epoch.Bits{true: {1}}[needsLost(rows)])
			}
			w.sequencer.Divided(w.Now, e)
		case epoch.Assemble:
			root := history.Root{Hash: a.Log, Log: a.Log}
			if a.Check == nil {
				root = scenario.Partial(root)
			}
			if e := (epoch.Assembled{Flight: a.Flight, Root: root}); w.spoils && a.Check != nil {
				w.spoils = false
				w.sequencer.Assembled(w.Now, epoch.Assembled{Flight: a.Flight, Err: wrongSums, Wrong: true})
			} else if w.ending != "" {
				w.endings[w.ending], w.ending = e, ""
			} else {
				w.sequencer.Assembled(w.Now, e)
			}
		case epoch.Countersign:
			w.sequencer.Sealed(w.Now, epoch.Sealed{Flight: a.Flight})
		case epoch.Compare:
			w.compare = epoch.Compared{Tip: a.Tip, Head: a.Head, Ahead: w.edits(beyond(a.Head, a.Tip)), Behind: w.edits(beyond(a.Tip, a.Head))}
			if !w.slow {
				w.sequencer.Compared(w.Now, w.compare)
			}
			w.slow = false
		case epoch.Vote:
			w.ballot = a
			w.Say("vote on %s", scenario.Show(a.Root))
			for _, base := range a.Bases {
				w.Say("copy %s too", scenario.Show(base))
			}
		case epoch.Gather:
			w.Say("gather the commits of %s that %s lacks", scenario.Show(a.Root), scenario.Show(a.Base))
		case epoch.SendDown:
			w.deliver(a)
		}
	}
}

func (w *world) planReplay(a epoch.Plan) epoch.Planned {
	p := epoch.Planned{Flight: a.Flight}
	without := scenario.If(len(a.Hidden) > 0, ", without asking "+scenario.Letters(a.Hidden...))
	if w.Say("survey what %s adds to %s%s", scenario.Show(*a.Replay), scenario.Show(a.Base), without); !w.lost {
		return p
	}
	p.Lost, p.Unsorted = []prolly.Subtree{{Span: settle.DocumentKeys[0], Anchor: []byte("de1")}}, scenario.Runs(beyond(*a.Replay, a.Base), w.edits(beyond(*a.Replay, a.Base)))
	for _, run := range p.Unsorted {
		p.Plan.Parts = append(p.Plan.Parts, run.Whole())
	}
	if p.TopLost = w.topLost; p.TopLost {
		p.Lost, p.Log = nil, a.Replay.Log
	}
	w.labels[epoch.NameOfReplay(epoch.Replay{Base: a.Base, Root: *a.Replay}, a.Flight, w.Now)] = fmt.Sprint("E", len(w.labels)+1)
	return p
}

func (w *world) plan(a epoch.Plan) epoch.Planned {
	if a.Replay != nil {
		return w.planReplay(a)
	}
	w.lastPlan = a
	p, has := epoch.Planned{Flight: a.Flight}, scenario.Digits(a.Base)
	take := func(run history.Info) {
		has, p.Plan.Parts = has+string(run.Hash[:1]), append(p.Plan.Parts, run.Whole())
	}
	if a.Holding != nil {
		p.Unsorted = scenario.Runs(beyond(*a.Holding, a.Base), 1)
	}
	for _, o := range a.Offers {
		v := epoch.Verdict{Why: "its past is missing"}
		for _, run := range o.Runs {
			p.Unsorted = slices.DeleteFunc(p.Unsorted, func(other history.Info) bool { return other.Hash == run.Hash })
			switch c := w.offered[rune(run.Hash[0])]; {
			case strings.Contains(has, string(run.Hash[:1])):
			case c.Has("forked") && !a.Thorough:
				v.PutOff = true
				continue
			case !strings.Contains(has, c.Value("after")):
				continue
			default:
				take(run)
				v.Used = true
			}
			v.Held = append(v.Held, run)
		}
		p.Verdicts = append(p.Verdicts, v)
	}
	for _, run := range p.Unsorted {
		take(run)
	}
	p.SetLots(a.Offers, func(i int) *epoch.Result {
		return &epoch.Result{Rows: epoch.Rows{Inline: [][]byte{a.Offers[i].Chunks[0][:min(len(a.Offers[i].Chunks[0]), len(lostRow))]}}}
	})
	p.Log = scenario.Root(has).Log
	name := epoch.NameOf(a.Base, p.Log, w.sides)
	w.labels[name] = cmp.Or(w.labels[name], fmt.Sprint("E", len(w.labels)+1))
	w.Say("cut %s: %s + {%s}", w.labels[name], scenario.Show(a.Base), scenario.Commits(history.RunsOf(p.Plan.Parts)))
	return p
}

// deliver shows a message, and has its station keep what it would list in its next hello.
func (w *world) deliver(m epoch.SendDown) {
	hello := w.hellos[m.To]
	keep := func(live func(epoch.Name) bool) {
		hello.Jobs = slices.DeleteFunc(hello.Jobs, func(j epoch.Job) bool {
			if !live(j.Epoch) {
				w.Say("release a job of %s at %s", w.labels[j.Epoch], m.To)
			}
			return !live(j.Epoch)
		})
	}
	switch {
	case m.Order != nil && m.Order.Stage == epoch.Sort:
		if _, held := w.needs[m.Order.Name]; !held {
			w.sorted += scenario.Commits(m.Order.Runs)
		}
		w.finish(m)
	case m.Order != nil:
		w.orders[w.labels[m.Order.Epoch]+m.Order.Stage.String()] = m
		had := slices.ContainsFunc(hello.Jobs, func(j epoch.Job) bool { return j.Name == m.Order.Name })
		if !had {
			hello.Jobs = append(hello.Jobs, epoch.Job{Epoch: m.Order.Epoch, Name: m.Order.Name, Anchors: [][]byte{m.Order.Tasks[0].Span.Lo}})
		}
		w.Say("order the %s of %s from %s%s", m.Order.Stage, w.labels[m.Order.Epoch], m.To, scenario.If(had, ", which has that job"))
	case m.Appointment != nil && m.To == fleet.Succession()[0]:
		w.sides, w.partner = m.Appointment.Sides, m.Appointment.Partner
		apart := slices.DeleteFunc(fleet.Succession(), func(id member.ID) bool { return !w.sides.Apart(id, m.To) })
		w.Say("appoint %s to lead %s", scenario.If(w.partner.IsZero(), "nobody")+strings.Trim(scenario.Letters(w.partner), "\x00"), scenario.Letters(apart...))
	case m.Assignment != nil:
		a := m.Assignment
		label := w.labels[epoch.NameOf(a.Base, a.Log, w.sides)]
		w.assigned[label] = a
		w.Say("assign %s to %s%s", label, m.To, scenario.If(a.After != 0, ", on its own last root"))
	case m.Explain != nil:
		w.sequencer.Got(w.Now, m.To, epoch.Up{Outcome: &epoch.Outcome{Flight: *m.Explain, Account: w.account()}})
	case m.Bench != nil && m.To == fleet.Succession()[0]:
		w.Say("bench %s", scenario.Join(*m.Bench, "", func(b epoch.Benched) string { return b.Station.String() + ": " + b.Why.String() }))
	case m.Live != nil:
		hello.Backup = nil
		keep(func(name epoch.Name) bool { return slices.Contains(*m.Live, name) })
	case m.Release != nil:
		if w.sides.Apart(m.To, fleet.Succession()[0]) {
			w.Say("free the other side's station %s of %s", m.To, w.labels[*m.Release])
		}
		keep(func(name epoch.Name) bool { return name != *m.Release })
		hello.Uncopied = slices.DeleteFunc(hello.Uncopied, func(u epoch.Uncopied) bool { return u.Name == *m.Release })
	case m.Uncopied != nil:
		hello.Uncopied = append(hello.Uncopied, *m.Uncopied)
	case m.Replayed != nil:
		w.Say("replayed %s for %s%s", scenario.Show(history.Root{Log: m.Replayed.Root}), m.To, scenario.If(m.Replayed.Err != "", ", in vain"))
	case m.Held != nil && m.To == fleet.Succession()[0]:
		w.Say("held")
	case m.Lag != nil && m.To == fleet.Succession()[0]:
		w.Say("lag: %s", scenario.If(*m.Lag > 0, "long")+scenario.If(*m.Lag == 0, "none"))
	case m.Backup != nil:
		hello.Backup = m.Backup
		w.Say("back up [%s] at %s", scenario.Join(m.Backup.Epochs, " ", func(b epoch.Batch) string { return w.labels[b.Name] }), m.To)
	case m.Moved != nil && !m.Moved.Small && !m.Moved.Large:
		w.moves[m.To.String()+" again"] = true
	case m.Moved != nil:
		w.moves[m.To.String()+scenario.If(m.Moved.Small, " small")+scenario.If(m.Moved.Large, " large")] = true
	case m.Queue != nil && m.Queue.Ticket > 0:
		w.Say("ticket %d for call %d%s", m.Queue.Ticket, m.Queue.Call, scenario.If(m.Queue.Stuck != "", ", but "+m.Queue.Stuck))
	case m.Queue != nil && m.Queue.Stuck != "":
		w.Say("warn %s that %s", m.To, m.Queue.Stuck)
	case m.Queue != nil:
		w.Say("tell %s that %d are served", m.To, m.Queue.Served)
	case m.Returned != nil:
		w.Say("return %d%s%s", m.Returned.Call, scenario.If(m.Returned.Why != "", ": "+m.Returned.Why),
			scenario.If(len(m.Returned.WaitsFor) > 0, "; it waits for "+scenario.Letters(m.Returned.WaitsFor...)))
	case m.Answer != nil:
		for _, c := range m.Answer.Calls {
			w.Say("answer %d at %s with %s%s%s%s", c.Call, m.To, scenario.Show(m.Answer.Root), scenario.If(!m.Answer.Fresh, ", not fresh"),
				scenario.If(len(c.Conflicts) > 0, ", and its conflicts"), scenario.If(c.Call < firstAsk && !c.Counted, ", uncounted"))
		}
		w.Say("source of the root: the %s", map[bool]string{true: "broadcast", false: "sequencer"}[m.Answer.Spreading])
	}
}
