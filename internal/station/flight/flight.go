package flight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A flight is a lead's reading and writing for one epoch.
type flight struct {
	*Runner
	*task.Scope
	inline [3]*extsort.Set // by stage, the rows that travel with its orders

	documents prolly.TaskList
	expected  func() (settle.Sums, error) // what the tasks of both stages must add up to; nil until all are listed

	proved   bool // the plan's root holds its base, whatever this side has said of the runs
	partners bool // the sequencer's own flight publishes the root

	framesMu sync.Mutex
	frames   []written // for its log and top tree
	began    time.Time
	planned  time.Time
	sorted   time.Time // the runs
	divided  time.Time // the indexes
	replays  []any     // what to log if it is a replay, once the sequencer goes ahead with its plan
}

func (r *Runner) beginFlight(number epoch.Flight) *flight {
	f := &flight{Runner: r, began: time.Now(), partners: number&epoch.PartnersFlight != 0}
	for i := range f.inline {
		f.inline[i] = r.merger.Space.NewSet()
	}
	f.Scope = r.tasks.NewScope(r.host.Step, r.db.Work()) // collections spare all that the flight writes
	f.Ctx, r.flights[number] = op.WithTimeout(f.Ctx, peers.FetchTimeout(r.x)), f
	var stalled func() bool
	f.Ctx, stalled = op.Watch(f.Ctx)
	r.tasks.Spawn(func(context.Context) { tellStalls(f.Ctx, number, stalled, r.host.Step) })
	return f
}

// stallInterval is how often a flight is looked at.
const stallInterval = 200 * time.Millisecond

// tellStalls tells the sequencer when a flight begins and ceases to wait for other stations, as that is no progress.
func tellStalls(ctx context.Context, number epoch.Flight, stalled func() bool, step func(epoch.Event)) {
	for told := false; op.Sleep(ctx, stallInterval) == nil; {
		if waits := stalled(); waits != told {
			told = waits
			step(epoch.Stalled{Flight: number, Waits: waits})
		}
	}
}

func (r *Runner) endFlight(number epoch.Flight) {
	f := r.flights[number]
	delete(r.flights, number)
	f.Close(func() {
		for _, rows := range f.inline {
			rows.Close()
		}
	})
}

type written struct {
	chunk.Frame
	lowest bool // it is of a top node that lists segments
}

// voteBytes is the most that a vote carries of those nodes. More would take longer than the round trip in which a call fetches its own.
const voteBytes = 256 << 10

// TakeFrames returns what some flights have written for their logs and top trees: what goes with the vote, and what follows it.
func (r *Runner) TakeFrames(flights []epoch.Flight) (voted, late []chunk.Frame) {
	var all []written
	for _, number := range flights {
		f := r.flights[number]
		f.framesMu.Lock()
		all, f.frames = append(all, f.frames...), nil
		f.framesMu.Unlock()
	}
	bytes := 0
	for _, w := range all {
		if w.lowest {
			bytes += len(w.Body)
		}
	}
	for _, w := range all {
		if w.lowest && bytes > voteBytes {
			late = append(late, w.Frame)
		} else {
			voted = append(voted, w.Frame)
		}
	}
	return voted, late
}

// Put implements chunk.Sink.
func (f *flight) Put(c, like chunk.Chunk) error {
	return builder.FrameSink{Store: f.store, Custody: f.custody, To: func(frame chunk.Frame) {
		f.framesMu.Lock()
		defer f.framesMu.Unlock()
		if !f.partners {
			f.frames = append(f.frames, written{frame, prolly.ListsSegments(c)})
		}
	}}.Put(c, like)
}

func (f *flight) plan(ctx context.Context, a epoch.Plan) epoch.Event {
	choose := f.choose
	if a.Replay != nil {
		choose = f.planReplay
	}
	planned, err := choose(ctx, a)
	if err == nil {
		planned.PackedPlan, err = builder.PackPlan(f.store, planned.Plan)
	}
	if a.Tip != nil {
		planned.Holds = f.ancestry.Summaries.Of(a.Tip.Hash).Holds
	}
	planned.Flight, planned.Err, f.planned = a.Flight, textOf(err), time.Now()
	return planned
}

// choose picks from the offers the commits that can be applied to the base now.
func (f *flight) choose(ctx context.Context, a epoch.Plan) (p epoch.Planned, err error) {
	if err := f.holdClaims(ctx, a); err != nil {
		return p, err
	}
	sorted, faults := f.sortOffers(ctx, a.Offers)
	var offered []history.Part
	holder := map[chunk.Hash]int{} // a run may be offered by each of its holders
	for i, o := range a.Offers {
		for _, r := range o.Runs {
			if _, seen := holder[r.Hash]; !seen && faults[i] == nil {
				offered, holder[r.Hash] = append(offered, r.Whole()), i
			}
		}
	}
	if err := f.store.Put(a.Base.Chunk(), chunk.Chunk{}); err != nil {
		return p, err
	}
	if a.Holding != nil {
		runs, err := f.runsToHold(ctx, a, offered)
		if err != nil {
			return p, err
		}
		f.ancestry.Remember(runs)
		for _, r := range runs {
			if _, seen := holder[r.Hash]; !seen {
				offered = append(offered, r.Whole())
			}
		}
	}
	var putOff []history.Info
	ancestry, why := f.ancestry.AtHand().OnClaims(), "it builds on commits that are not settled yet"
	if p.Plan, putOff, err = ancestry.Plan(ctx, a.Base, offered); err != nil {
		return p, err
	}
	if thorough := f.ancestry.OnClaims(); len(putOff) > 0 && a.Thorough {
		if plan, _, err := thorough.Plan(ctx, a.Base, offered); err == nil {
			ancestry, p.Plan = thorough, plan
		} else {
			why = err.Error()
		}
	}
	base := a.Base
	if p.Plan.Recomputes() && !base.Log.IsZero() && !a.Thorough {
		requests := slices.DeleteFunc(slices.Clone(offered), func(part history.Part) bool { return !history.Recomputes(part.Writer) })
		others := slices.DeleteFunc(slices.Clone(offered), func(part history.Part) bool { return history.Recomputes(part.Writer) })
		p.Plan, putOff, err = ancestry.Plan(ctx, base, others)
		putOff = append(putOff, history.RunsOf(requests)...)
	} else if p.Plan.Recomputes() && !base.Log.IsZero() {
		ancestry, base, p.From = f.ancestry.OnClaims(), f.db.Empty(), new(f.db.Empty())
		p.Plan, err = f.planAfresh(ctx, ancestry, a.Base, offered)
	}
	if err != nil {
		return p, err
	}
	if p.Log, err = p.Plan.Log(ctx, f.merger.Reader, f, base); err != nil {
		return p, err
	}
	f.proved = !ancestry.Assumes()
	next := history.Root{Log: p.Log}
	if p.Forked, err = next.Forked(ctx, f.merger.Reader); err != nil {
		return p, err
	}
	lacking, _ := ancestry.Lacks(ctx, next, history.EndsOf(offered)) // what can't be proved is lacking
	lacks := map[history.Tip]bool{}
	for _, t := range lacking {
		lacks[t] = true
	}
	if a.Holding != nil && slices.ContainsFunc(offered, func(part history.Part) bool {
		_, hasOffer := holder[part.Hash]
		return !hasOffer && lacks[part.EndTip()]
	}) {
		return p, errors.New("commits that an earlier sequencer settled can't be applied again: " + why)
	}
	p.Verdicts = make([]epoch.Verdict, len(a.Offers))
	for i, o := range a.Offers {
		v := &p.Verdicts[i]
		if faults[i] != nil {
			v.Why = faults[i].Error()
			continue
		}
		v.Why, v.Held = why, slices.DeleteFunc(slices.Clone(o.Runs), func(r history.Info) bool { return lacks[r.LastTip()] })
		v.PutOff = slices.ContainsFunc(putOff, func(r history.Info) bool {
			return slices.ContainsFunc(o.Runs, func(own history.Info) bool { return own.Hash == r.Hash })
		})
	}
	for i, part := range p.Plan.Parts {
		if at, ok := holder[part.Hash]; ok {
			p.Verdicts[at].Used = true
		} else {
			p.Unsorted = append(p.Unsorted, part.Info)
		}
		p.Plan.Parts[i].Marks = nil // owners have no use for them
	}
	if p.Plan.Repair != nil {
		p.Unsorted = append(p.Unsorted, history.RunsOf(p.Plan.Repair.Again)...)
		for _, chain := range p.Plan.Repair.Chains {
			f.log.Warn("a writer has signed two histories; settling both", "writer", chain.Trunk.Writer, "after", chain.Trunk.Seq, "commits", len(chain.Twigs))
		}
	}
	p.SetLots(a.Offers, func(i int) *epoch.Result { return sorted[i] })
	f.sortRest(ctx, &p)
	return p, context.Cause(ctx)
}

// runsToHold returns the runs that a plan needs beyond its offers to hold all of a.Holding. Mostly there are none, and nothing is fetched.
func (f *flight) runsToHold(ctx context.Context, a epoch.Plan, offered []history.Part) ([]history.Info, error) {
	// The base comes from a backup. If the plan adds nothing to it, nothing else would read it before it was the tip.
	if err := f.host.HoldTop(ctx, a.Base, f.self); err != nil {
		return nil, err
	}
	plan, _, err := f.ancestry.AtHand().Plan(ctx, a.Base, offered)
	if err != nil {
		return nil, err
	}
	runs, err := f.host.RunsBeyond(ctx, a.Base, *a.Holding, history.EndsOf(plan.Parts)...)
	if err != nil {
		return nil, err
	}
	return runs, f.host.HoldBasesOf(ctx, runs)
}

// holdClaims checks a base that is another station's word. The partner also fetches the logs that the runs build on.
func (f *flight) holdClaims(ctx context.Context, a epoch.Plan) error {
	if a.Claimed {
		if err := f.host.HoldClaimed(ctx, a.Base, cmp.Or(a.Sequencer, f.self)); err != nil {
			return err
		}
	}
	if a.Sequencer.IsZero() {
		return nil
	}
	var runs []history.Info
	for _, o := range a.Offers {
		runs = append(runs, o.Runs...)
	}
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !slices.ContainsFunc(r.Parent.Bases, f.host.IsUnknown) })
	if err := f.host.HoldBasesOf(ctx, runs, a.Sequencer); err != nil || a.Holding == nil {
		return err
	}
	return f.host.HoldLog(ctx, *a.Holding)
}

// planReplay finds the lost segments or top nodes of a root and, if there are any, the commits that lead to it from the base.
func (f *flight) planReplay(ctx context.Context, a epoch.Plan) (p epoch.Planned, err error) {
	root := *a.Replay
	if err := cmp.Or(f.host.HoldTop(ctx, a.Base, f.self), f.host.HoldLog(ctx, root)); err != nil {
		return p, err
	}
	survey := f.custody.NewSurvey(a.Hidden)
	if p.TopLost = f.custody.TopLost(ctx, a.Base, root); !p.TopLost {
		if p.Lost, err = survey.Lost(ctx, a.Base, root); err != nil || len(p.Lost) == 0 {
			return p, err
		}
	}
	if whole := survey.WholeBefore(ctx, a.Base, a.Checkpoints); whole != a.Base {
		if a.Base, p.From = whole, &whole; !p.TopLost {
			if p.Lost, err = survey.Lost(ctx, whole, root); err != nil {
				return p, err
			}
		}
	}
	if _, recomputed, err := history.RecomputedApart(ctx, f.merger.Reader, a.Base, root); err != nil {
		return p, err
	} else if recomputed { // the base may be the wrong root that it replaced
		a.Base, p.From = f.db.Empty(), new(f.db.Empty())
	}
	parts, err := f.partsBeyond(ctx, a.Base, root)
	if err != nil {
		return p, err
	}
	if p.Plan, _, err = f.ancestry.OnClaims().Plan(ctx, a.Base, parts); err != nil {
		return p, err
	}
	if p.Log, err = p.Plan.Log(ctx, f.merger.Reader, f, a.Base); err != nil {
		return p, err
	} else if p.Log != root.Log {
		return p, fmt.Errorf("the commits in reach don't lead from root %s to root %s", a.Base.Hash.Short(), root.Hash.Short())
	}
	p.Unsorted = history.RunsOf(p.Plan.All())
	for i := range p.Plan.Parts {
		p.Plan.Parts[i].Marks = nil
	}
	f.replays = []any{"root", root.Hash.Short(), "from", a.Base.Hash.Short(), "segments", len(p.Lost), "top", p.TopLost, "runs", len(p.Unsorted)}
	p.Forked, err = root.Forked(ctx, f.merger.Reader)
	return p, err
}

// partsBeyond returns the commits of root that base lacks. Unless a writer has forked, it needs only the descriptions of their runs.
func (r *Runner) partsBeyond(ctx context.Context, base, root history.Root) (parts []history.Part, err error) {
	var lacked []history.Stretch
	var tips []history.Tip
	forked := false
	err = history.DiffChains(ctx, r.merger.Reader, base, root, func(old, now history.Chain) error {
		if forked = forked || now.Forked(); old.Trunk.Seq < now.Trunk.Seq {
			lacked, tips = append(lacked, history.StretchTo(old.Trunk.Seq, now.Trunk)), append(tips, now.Trunk)
		}
		return nil
	})
	if err == nil && forked {
		if tips, err = r.ancestry.Beyond(ctx, base, root); err == nil {
			return r.db.Gather(ctx, base, tips)
		}
	}
	if err != nil {
		return nil, err
	}
	runs, err := r.db.Commits.FindRuns(ctx, lacked)
	byWriter := history.ByWriter(runs)
	for i, tip := range tips {
		own, ok := history.Cover(byWriter[tip.Writer], lacked[i].From-1, tip)
		if !ok {
			return nil, cmp.Or(err, op.Unreachable("no peer in reach has the commits of writer %s", tip.Writer))
		}
		parts = append(parts, own...)
	}
	return parts, nil
}

func (f *flight) divide(ctx context.Context, a epoch.Divide) epoch.Event {
	defer f.scheduler.Hurry()()
	if a.Stage == epoch.Indexes {
		f.divided = time.Now()
	} else if f.sorted = time.Now(); f.replays != nil {
		f.metrics.replays.Inc()
		f.log.Warn("replaying commits, as no station in reach has some segments", f.replays...)
	}
	e, err := f.findTasks(ctx, a)
	if e.Flight, e.Stage, e.Err = a.Flight, a.Stage, textOf(err); err == nil {
		if work := f.prepare(ctx, a, e.Tasks); e.Tasks.Len() >= manyTasks {
			f.tasks.Spawn(func(context.Context) {
				if op.Sleep(ctx, ordersTime) == nil {
					work()
				}
			})
		}
	}
	return e
}

// From manyTasks on, a stage leaves the sequencer's station idle for long enough to prepare the next step.
const manyTasks = 512

// ordersTime lets the orders of a stage leave before that.
const ordersTime = 300 * time.Millisecond

// prepare returns what can be done while a stage is being built, and would otherwise hold up the fleet after it.
func (f *flight) prepare(ctx context.Context, a epoch.Divide, tasks prolly.TaskList) (work func()) {
	if a.Stage == epoch.Documents {
		f.documents = tasks
		return func() { f.readAhead(ctx, a.Base.Top) }
	}
	f.expected = sync.OnceValues(func() (settle.Sums, error) {
		return f.cachingMerger().SumLists(ctx, a.Base, f.documents, tasks)
	})
	return func() { _, _ = f.expected() }
}

func (f *flight) check(ctx context.Context, c *epoch.Check) error {
	expected, err := f.expected()
	if err != nil {
		return err
	}
	return f.merger.CheckAgainst(ctx, c.Base, c.Plan, expected, c.Segments, c.Sums)
}

// findTasks works out the segments that a stage's rows touch, and which rows each needs.
func (f *flight) findTasks(ctx context.Context, a epoch.Divide) (e epoch.Divided, err error) {
	var anchors []settle.Anchor
	var added, removed, blocks [][]byte
	tops := f.cachingMerger().Tops
	covers := covers{src: tops, byTop: map[chunk.Hash]*covered{}}
	for _, in := range a.Inputs {
		anchors, added, removed = append(anchors, in.Anchors...), append(added, in.Added...), append(removed, in.Removed...)
		blocks = append(blocks, in.Rows.Inline...)
		covers.add(in.Rows)
	}
	within := settle.DerivedKeys
	if a.Stage == epoch.Documents {
		within, added, removed = settle.DocumentKeys, settle.NewBatch(ctx, f.merger.Reader, a.Base, a.Plan).Anchors(anchors), nil
	}
	if err := builder.AddBlocks(f.inline[a.Stage], blocks); err != nil {
		return e, err
	}
	keys, err := builder.KeysOf(f.inline[a.Stage])
	if err != nil {
		return e, err
	}
	touched := &touchedKeys{inline: keys, held: prolly.Sweep{Spans: covers.all(ctx)}, within: within}
	if e.Tasks, err = prolly.PlanList(ctx, tops, a.Base.Top, added, removed, touched); err != nil {
		return e, err
	}
	gaps := make(chan epoch.Bits, 1)
	go func(tasks prolly.TaskList) { gaps <- f.findGaps(ctx, &tasks) }(e.Tasks)
	e.Weights, e.Mains = weigh(&e.Tasks, keys, a.Inputs)
	f.placeSplits(ctx, a.Base, &e.Tasks, func(t int) int { return e.Weights[t] - epoch.TaskRows })
	touches := covers.against(&e.Tasks, scatteredRuns*(len(f.x.Rosters.Roster().Succession())+1))
	for _, in := range a.Inputs {
		e.Touches = append(e.Touches, touches(in.Rows))
	}
	if len(a.Sorted) > 0 {
		e.Needs, err = f.trace(&e.Tasks, keys, a.Sorted)
	}
	e.Gaps = <-gaps
	return e, cmp.Or(err, context.Cause(ctx))
}

// touchedKeys selects where a stage's rows may lie. The cells of held rows may reach beyond the keys that the stage can change.
type touchedKeys struct {
	inline prolly.Keys
	held   prolly.Sweep
	within prolly.Spans
}

func (k *touchedKeys) Overlaps(lo, hi []byte) bool {
	return k.held.Overlaps(lo, hi) && k.within.Overlaps(lo, hi) || k.inline.Overlaps(lo, hi)
}

// weigh estimates the work of each task from the keys of the inline rows, and a sample of those of the others.
func weigh(tasks *prolly.TaskList, inline [][]byte, inputs []*epoch.Result) (weights []int, mains []epoch.Main) {
	weights = slices.Repeat([]int{epoch.TaskRows}, tasks.Len())
	for _, key := range inline {
		if t := taskOf(tasks, key); t >= 0 {
			weights[t]++
		}
	}
	sampled := map[int]int{}
	for i, in := range inputs {
		clear(sampled)
		for _, key := range in.Rows.Sample {
			sampled[taskOf(tasks, key)] += settle.SampleEvery
		}
		if delete(sampled, -1); mains == nil && len(sampled) > 0 {
			mains = make([]epoch.Main, tasks.Len())
		}
		for t, rows := range sampled {
			if weights[t] += rows; rows > mains[t].Rows {
				mains[t] = epoch.Main{Input: i, Rows: rows}
			}
		}
	}
	return weights, mains
}

// makeRoot makes a partial root, or a whole one if the sums agree.
func (f *flight) makeRoot(ctx context.Context, a epoch.Assemble) (history.Root, error) {
	defer f.scheduler.Hurry()()
	if a.Check != nil {
		if err := f.check(ctx, a.Check); err != nil {
			return history.Root{}, err
		}
	}
	return f.cachingMerger().AssembleList(ctx, f, a.From, a.Built, a.Log)
}

// proofTime bounds the search for runs that only a summary waits for.
const proofTime = 2 * time.Second

// inherit gives a root its base's ancestry summary, if it is proved to hold that. A station on this side may have passed a false description.
func (f *flight) inherit(ctx context.Context, root, base history.Root) {
	if f.proved {
		f.ancestry.Summaries.Inherit(root.Hash, base.Hash)
	} else if f.replays == nil {
		ctx, cancel := op.Limit(ctx, proofTime+f.x.Slack())
		defer cancel()
		_, _ = f.ancestry.Beyond(ctx, root, base) // which notes what it proves
	}
}

func (f *flight) assemble(ctx context.Context, a epoch.Assemble) epoch.Event {
	if f.looksForGaps() { // the next epoch may do so before this one is published
		f.x.Builders.Note(builder.HintsOf(a.Locations))
	}
	root, err := f.makeRoot(ctx, a)
	e := epoch.Assembled{Flight: a.Flight, Root: root}
	if e.Err, e.Wrong = textOf(err), errors.Is(err, settle.ErrSums); err != nil {
		return e
	}
	f.inherit(ctx, root, a.From)
	if a.Check == nil && f.partners {
		return e
	} else if a.Check == nil {
		f.framesMu.Lock()
		defer f.framesMu.Unlock()
		f.frames = f.frames[:len(f.frames)-1] // no other station is told of a partial root
		return e
	}
	if a.Built.Len() >= manyTasks {
		f.tops.turn()
	}
	planning, sorting := f.planned.Sub(f.began).Round(time.Millisecond), f.sorted.Sub(f.planned).Round(time.Millisecond)
	if f.partners {
		f.log.Info("made the root as partner", "root", e.Root.Hash.Short(), "took", time.Since(f.began).Round(time.Millisecond), "planning", planning, "sorting", sorting)
		return e
	}
	var edits uint64
	for _, p := range a.Check.Plan.All() {
		edits += p.Edits
	}
	documents, indexes := f.divided.Sub(f.began), time.Since(f.divided)
	f.metrics.round(edits, documents, indexes)
	f.log.Info("settled", "root", e.Root.Hash.Short(), "runs", len(a.Check.Plan.Parts), "edits", edits, "segments", a.Check.Documents.Len()+a.Check.Indexes.Len(),
		"documents", documents.Round(time.Millisecond), "indexes", indexes.Round(time.Millisecond), "planning", planning, "sorting", sorting)
	return e
}
