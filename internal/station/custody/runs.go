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
func (cu *Custodian) markedRuns(roster *member.Roster) history.Root {
	mark, _, err := history.ReadMeta[runsMark](cu.store, runsMarkKey)
	if err != nil || mark.Share != roster.ShareOf(cu.self) || !cu.store.Has(mark.Root.Log) {
		return cu.db.Empty()
	}
	return mark.Root
}

func (cu *Custodian) markRuns(root history.Root, roster *member.Roster) {
	var b chunk.Batch
	b.Set(runsMarkKey, history.Marshal(runsMark{root, roster.ShareOf(cu.self)}))
	_ = cu.store.Apply(&b) // an older mark only leaves more to check
}

func (cu *Custodian) unmarkRuns() {
	var b chunk.Batch
	b.Delete(runsMarkKey)
	_ = cu.store.Apply(&b) // the daily round doesn't go by it
}

// ignoresMarks reports whether the runs and the old logs must all be looked for again. For that, a station must hear a custodian of every writer.
func (j *job) ignoresMarks() bool {
	return j.Doubt != nil && (j.Doubt.Runs || j.Doubt.Routine && j.reachesEveryGroup())
}

func (j *job) runs(ctx context.Context) error {
	roster, since, fetching := j.x.Rosters.Roster(), j.Base, ctx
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

func (cu *Custodian) reachesEveryGroup() bool {
	inReach := func(id member.ID) bool { return !cu.x.Health.Down(id) && cu.x.Node.Connected(id) }
	return len(slices.DeleteFunc(peers.Others(cu.x), inReach)) < cu.roster().Copies()
}

// A soughtRuns is commits that may be in this station's share, apart from those of the known runs.
type soughtRuns struct {
	history.Stretch
	known []history.Info
	trunk uint64 // the last commit before any fork
}

// fetchRuns fetches this station's share of the runs that head has and since hasn't.
func (cu *Custodian) fetchRuns(ctx context.Context, since, head history.Root) (failure error) {
	var page []soughtRuns
	fetchPage := func() {
		if since == cu.db.Empty() || len(page) >= manyStretches {
			page = cu.lessSmallRuns(ctx, page)
		}
		failure = cmp.Or(failure, cu.fetchSought(ctx, page)) // what is lost must not keep the rest from being copied
		page = nil
	}
	err := history.DiffChains(ctx, cu.reader, since, head, func(old, now history.Chain) (err error) {
		for _, end := range now.Ends() {
			s := soughtRuns{Stretch: history.StretchTo(min(old.Trunk.Seq, now.Trunk.Seq), end), trunk: now.Trunk.Seq}
			if since == cu.db.Empty() {
				if s.known, err = cu.accountedFor(now, end); err != nil {
					return err
				}
			}
			if cu.mayBeShare(&s) {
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
	} else if ctx.Err() == nil && since != cu.db.Empty() {
		cu.doubt(share.Doubt{Runs: true}) // it may be the older log that is lost
	}
	return cmp.Or(err, failure)
}

func (cu *Custodian) fetchSought(ctx context.Context, sought []soughtRuns) error {
	if len(sought) == 0 {
		return nil
	}
	defer cu.db.RepairWork()()
	want := make([]history.Stretch, len(sought))
	for i, s := range sought {
		want[i] = s.Stretch
	}
	runs, failure := cu.db.Commits.FindRuns(ctx, want)
	failure = cmp.Or(failure, cu.noteElsewhere(want, runs))
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !cu.InCustody(r.Key()) || history.RunIndex{Store: cu.store}.Has(r) })
	rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	for batch := range slices.Chunk(runs, runsAtOnce) {
		if cu.keepRuns(ctx, batch) == nil {
			continue
		}
		for one := range slices.Chunk(batch, 1) {
			if err := cu.keepRuns(ctx, one); err != nil {
				return cmp.Or(failure, err) // the next try begins with others
			}
		}
	}
	return failure
}

// keepRuns fetches and shelves runs, with the logs that they build on.
func (cu *Custodian) keepRuns(ctx context.Context, runs []history.Info) error {
	bases := history.BasesOf(runs)
	collected := slices.DeleteFunc(slices.Clone(bases), func(h chunk.Hash) bool { return !cu.db.IsCollected(h) })
	held := cu.fetchLogs(ctx, collected, new(hashSet)) // HoldBase would go through every writer of each
	for _, h := range bases {
		if held && slices.Contains(collected, h) {
			continue
		}
		if err := cu.host.HoldBase(ctx, h); err != nil {
			return err
		}
	}
	if err := cu.shelveVouched(ctx, runs); err != nil {
		return err
	}
	return cu.db.Shelve(ctx, runs)
}

// A runSize is what decides the key of a writer's run. It doesn't depend on the roster.
type runSize struct {
	_                  struct{} `cbor:",toarray"`
	First, Last, Edits uint64
}

// mayBeShare moves the start of s to its first commit that could be in this station's share, and reports whether it has one.
func (cu *Custodian) mayBeShare(s *soughtRuns) bool {
	keepsSmall := cu.InCustody(s.Writer[:])
	for seq := range s.Missing(s.known) {
		if keepsSmall || cu.InCustody(history.LargeRunKey(s.Writer, seq)) {
			s.From = seq
			return true
		}
	}
	return false
}

// accountedFor returns, in order, the runs before any fork of a chain that this station holds or knows to be others'.
func (cu *Custodian) accountedFor(chain history.Chain, end history.Tip) ([]history.Info, error) {
	runs, err := history.RunIndex{Store: cu.store}.Runs(history.StretchTo(0, end))
	if err != nil {
		return nil, err
	}
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !r.Agrees(chain.Trunk) })
	runs, err = cu.appendElsewhere(runs, end.Writer)
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return chain.Forked() && r.Last > chain.Trunk.Seq })
	return history.ByWriter(runs)[end.Writer], err
}

// appendElsewhere appends what has been noted of a writer's runs that are not in this station's share.
func (cu *Custodian) appendElsewhere(runs []history.Info, w record.Writer) ([]history.Info, error) {
	err := history.ScanMeta(cu.store, fmt.Sprintf("%s%s/", elsewherePrefix, w), func(_ string, size runSize) error {
		if run := (history.Info{Writer: w, First: size.First, Last: size.Last, Edits: size.Edits}); !cu.InCustody(run.Key()) {
			runs = append(runs, run)
		}
		return nil
	})
	return runs, err
}

// noteElsewhere notes those of the runs that make up the stretches of this station's writers, and are not in its share.
func (cu *Custodian) noteElsewhere(stretches []history.Stretch, runs []history.Info) error {
	byWriter := history.ByWriter(runs)
	for _, s := range stretches {
		if !cu.InCustody(s.Writer[:]) {
			continue
		}
		var b chunk.Batch
		for _, p := range history.Tail(byWriter[s.Writer], s.From-1, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End}) {
			if !p.Hearsay && !cu.InCustody(p.Key()) {
				b.Set(fmt.Sprintf("%s%s/%x", elsewherePrefix, p.Writer, p.First), history.Marshal(runSize{First: p.First, Last: p.Last, Edits: p.Edits}))
			}
		}
		if err := cu.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}

// HeldChunks returns those of a run's chunks that the store holds, and whether that is all of them.
func (cu *Custodian) HeldChunks(ctx context.Context, h chunk.Hash) (held []chunk.Hash, all bool) {
	c, err := chunk.GetOne(ctx, cu.store, h)
	if err != nil {
		return nil, false
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return nil, false
	}
	held = slices.DeleteFunc(slices.Clone(run.Blocks), func(b chunk.Hash) bool { return !cu.store.Has(b) })
	return append(held, h), len(held) == len(run.Blocks)
}

// HoldsRun reports whether the store holds all of a run's chunks.
func (cu *Custodian) HoldsRun(ctx context.Context, r history.Info) bool {
	_, all := cu.HeldChunks(ctx, r.Hash)
	return all
}
