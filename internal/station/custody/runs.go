package custody

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// A log gives only the numbers of a writer's commits. Whether a commit is in this station's share also depends on the
// size of its run (see history.Info.Key). So a writer's custodians look up all its commits, and note the large runs,
// which are others'. Any other station looks up only those that would be its own if they were large, and when there are
// many it first asks those custodians which are small (smallruns.go).
//
// A mark says how far that has come. It spares the work after a restart, and after a change of the roster that leaves
// the station's share as it was.
const (
	elsewherePrefix = "station/elsewhere/"
	runsMarkKey     = "station/runs-held"
)

const (
	// stretchesAtOnce bounds the writers whose runs are looked up together, and so the memory of their descriptions.
	stretchesAtOnce = 512
	runsAtOnce      = 256
)

// A runsMark says that the station holds a share of a root's runs.
type runsMark struct {
	Root  history.Root
	Share chunk.Hash
}

// markedRuns returns a root of whose runs this station is known to hold its share under a roster.
func (ba *base) markedRuns(roster *member.Roster) history.Root {
	mark, _, err := history.ReadMeta[runsMark](ba.store, runsMarkKey)
	if err != nil || mark.Share != roster.ShareOf(ba.self) || !ba.store.Has(mark.Root.Log) {
		return ba.db.Empty()
	}
	return mark.Root
}

func (ba *base) markRuns(root history.Root, roster *member.Roster) {
	var b chunk.Batch
	b.Set(runsMarkKey, history.Marshal(runsMark{root, roster.ShareOf(ba.self)}))
	_ = ba.store.Apply(&b) // an older mark only leaves more to check
}

func (ba *base) unmarkRuns() {
	var b chunk.Batch
	b.Delete(runsMarkKey)
	_ = ba.store.Apply(&b) // the daily round doesn't go by it
}

// ignoresMarks reports whether the runs and the old logs must all be looked for again. For that, a station must hear a custodian of every writer.
func (j *job) ignoresMarks() bool {
	return j.Doubt != nil && (j.Doubt.Runs || j.Doubt.Routine && j.reachesEveryGroup())
}

func (j *job) runs(ctx context.Context) error {
	roster, since, fetching := j.roster(), j.Base, ctx
	if since.Hash.IsZero() {
		if since = j.markedRuns(roster); j.ignoresMarks() || since == j.db.Empty() {
			since = j.db.Empty()
			j.unmarkRuns()
		}
	}
	if j.Stuck {
		fetching = j.leavingTimeToRebuild(ctx)
	}
	err := j.fetchRuns(fetching, since, j.Head)
	if err == nil {
		j.markRuns(j.Head, roster)
	}
	_, _ = j.host.Unsettled(ctx) // custody now answers for the runs that have settled, so they leave the inbox
	if audit := j.audit.Load(); j.Doubt != nil && j.Doubt.Marks {
		if err = cmp.Or(err, j.db.RepairRuns(ctx)); err == nil && audit != nil {
			j.store.PassAudit(*audit)
		}
	}
	return err
}

func (j *job) reachesEveryGroup() bool {
	inReach := func(id member.ID) bool { return !j.x.Health.Down(id) && j.x.Node.Connected(id) }
	return len(slices.DeleteFunc(peers.Others(j.x), inReach)) < j.roster().Copies()
}

// A soughtRuns is commits that may be in this station's share, apart from those of the known runs.
type soughtRuns struct {
	history.Stretch
	known []history.Info
	trunk uint64 // the last commit before any fork
}

// fetchRuns fetches this station's share of the runs that head has and since hasn't.
func (j *job) fetchRuns(ctx context.Context, since, head history.Root) (failure error) {
	var page []soughtRuns
	fetchPage := func() {
		if since == j.db.Empty() || len(page) >= manyStretches {
			page = j.lessSmallRuns(ctx, page)
		}
		failure = cmp.Or(failure, j.fetchSought(ctx, page)) // what is lost must not keep the rest from being copied
		page = nil
	}
	err := history.DiffChains(ctx, j.reader, since, head, func(old, now history.Chain) (err error) {
		for _, end := range now.Ends() {
			s := soughtRuns{Stretch: history.StretchTo(min(old.Trunk.Seq, now.Trunk.Seq), end), trunk: now.Trunk.Seq}
			if since == j.db.Empty() {
				if s.known, err = j.accountedFor(now, end); err != nil {
					return err
				}
			}
			if j.mayBeShare(&s) {
				page = append(page, s)
			}
		}
		if len(page) >= stretchesAtOnce {
			fetchPage()
		}
		return context.Cause(ctx)
	})
	if err == nil {
		fetchPage()
	} else if ctx.Err() == nil && since != j.db.Empty() {
		j.doubt(share.Doubt{Runs: true}) // it may be the older log that is lost
	}
	return cmp.Or(err, failure)
}

func (j *job) fetchSought(ctx context.Context, sought []soughtRuns) error {
	if len(sought) == 0 {
		return nil
	}
	defer j.db.RepairWork()()
	want := make([]history.Stretch, len(sought))
	for i, s := range sought {
		want[i] = s.Stretch
	}
	runs, failure := j.db.Commits.FindRuns(ctx, want)
	failure = cmp.Or(failure, j.noteElsewhere(want, runs))
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !j.InCustody(r.Key()) || history.RunIndex{Store: j.store}.Has(r) })
	rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	for batch := range slices.Chunk(runs, runsAtOnce) {
		if j.keepRuns(ctx, batch) == nil {
			continue
		}
		for one := range slices.Chunk(batch, 1) {
			if err := j.keepRuns(ctx, one); err != nil {
				return cmp.Or(failure, err) // the next try begins with others
			}
		}
	}
	return failure
}

// keepRuns fetches and shelves runs, with the logs that they build on.
func (j *job) keepRuns(ctx context.Context, runs []history.Info) error {
	bases := history.BasesOf(runs)
	collected := slices.DeleteFunc(slices.Clone(bases), func(h chunk.Hash) bool { return !j.db.IsCollected(h) })
	held := j.fetchLogs(ctx, collected, new(hashSet)) // HoldBase would go through every writer of each
	for _, h := range bases {
		if held && slices.Contains(collected, h) {
			continue
		}
		if err := j.host.HoldBase(ctx, h); err != nil {
			return err
		}
	}
	if err := j.shelveVouched(ctx, runs); err != nil {
		return err
	}
	return j.db.Shelve(ctx, runs)
}

// A runSize is what decides the key of a writer's run. It doesn't depend on the roster.
type runSize struct {
	_                  struct{} `cbor:",toarray"`
	First, Last, Edits uint64
}

// mayBeShare moves the start of s to its first commit that could be in this station's share, and reports whether it has one.
func (j *job) mayBeShare(s *soughtRuns) bool {
	keepsSmall := j.InCustody(s.Writer[:])
	for seq := range s.Missing(s.known) {
		if keepsSmall || j.InCustody(history.LargeRunKey(s.Writer, seq)) {
			s.From = seq
			return true
		}
	}
	return false
}

// accountedFor returns, in order, the runs before any fork of a chain that this station holds or knows to be others'.
func (j *job) accountedFor(chain history.Chain, end history.Tip) ([]history.Info, error) {
	runs, err := history.RunIndex{Store: j.store}.Runs(history.StretchTo(0, end))
	if err != nil {
		return nil, err
	}
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !r.Agrees(chain.Trunk) })
	runs, err = j.appendElsewhere(runs, end.Writer)
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return chain.Forked() && r.Last > chain.Trunk.Seq })
	return history.ByWriter(runs)[end.Writer], err
}

// appendElsewhere appends what has been noted of a writer's runs that are not in this station's share.
func (ba *base) appendElsewhere(runs []history.Info, w record.Writer) ([]history.Info, error) {
	err := history.ScanMeta(ba.store, fmt.Sprintf("%s%s/", elsewherePrefix, w), func(_ string, size runSize) error {
		if run := (history.Info{Writer: w, First: size.First, Last: size.Last, Edits: size.Edits}); !ba.InCustody(run.Key()) {
			runs = append(runs, run)
		}
		return nil
	})
	return runs, err
}

// noteElsewhere notes those of the runs that make up the stretches of this station's writers, and are not in its share.
func (j *job) noteElsewhere(stretches []history.Stretch, runs []history.Info) error {
	byWriter := history.ByWriter(runs)
	for _, s := range stretches {
		if !j.InCustody(s.Writer[:]) {
			continue
		}
		var b chunk.Batch
		for _, p := range history.Tail(byWriter[s.Writer], s.From-1, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End}) {
			if !p.Hearsay && !j.InCustody(p.Key()) {
				b.Set(fmt.Sprintf("%s%s/%x", elsewherePrefix, p.Writer, p.First), history.Marshal(runSize{First: p.First, Last: p.Last, Edits: p.Edits}))
			}
		}
		if err := j.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}

// HeldChunks returns those of a run's chunks that the store holds, and whether that is all of them.
func (ba *base) HeldChunks(ctx context.Context, h chunk.Hash) (held []chunk.Hash, all bool) {
	c, err := chunk.GetOne(ctx, ba.store, h)
	if err != nil {
		return nil, false
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return nil, false
	}
	held = slices.DeleteFunc(slices.Clone(run.Blocks), func(b chunk.Hash) bool { return !ba.store.Has(b) })
	return append(held, h), len(held) == len(run.Blocks)
}

// HoldsRun reports whether the store holds all of a run's chunks.
func (ba *base) HoldsRun(ctx context.Context, r history.Info) bool {
	_, all := ba.HeldChunks(ctx, r.Hash)
	return all
}
