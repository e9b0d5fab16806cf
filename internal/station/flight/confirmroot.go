package flight

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/opinion"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// While the sequencer puts an epoch's segments in the top tree, the next station in line does so too, and writes
// the log. It is sent the plan, and then the tasks with their new segments, in batches.

var confirmRootMethod = link.Method{Name: "confirm.root", MaxBytes: math.MaxInt64}

// tasksPerBatch is about how many go in one message.
const tasksPerBatch = 2048

// A builtBatch is some tasks that replace whole segments of the base, and what each has made.
type builtBatch struct {
	Tasks    epoch.Tasks
	Segments epoch.Segments
}

// An assembly is a root, with the sums of the tasks and segments that it was made of.
type assembly struct {
	Root              history.Root
	Segments, Anchors settle.Digest
}

// askToAssemble has another station begin on the root.
func (f *flight) askToAssemble(ctx context.Context, c *epoch.Check) *opinion.Poll[assembly] {
	commits := epoch.Commits{PackedPlan: f.packed, Base: c.Base}
	if !commits.Packed() {
		commits.Plan = c.Plan
	}
	send := func(_ context.Context, stream *link.Stream) error {
		if err := stream.Queue(commits); err != nil {
			return err
		} else if err := sendBuilt(stream, &c.Documents); err != nil {
			return err
		}
		return sendBuilt(stream, &c.Indexes)
	}
	stations := f.panel.Others(slices.Values(f.x.Rosters.Roster().Succession()))
	return opinion.Ask[assembly](ctx, f.panel, stations, opinion.Question{Method: confirmRootMethod, Send: send})
}

func sendBuilt(stream *link.Stream, built *prolly.Rebuilt) error {
	var batch builtBatch
	i := 0
	for seg := range built.Segments() {
		t, _ := built.At(i, nil)
		if i++; len(batch.Tasks) >= tasksPerBatch && (len(t.Old) == 0 || bytes.Equal(t.Old[0].Anchor, t.Span.Lo)) {
			if err := stream.Send(batch); err != nil {
				return err
			}
			batch = builtBatch{}
		}
		batch.Tasks, batch.Segments = append(batch.Tasks, t), append(batch.Segments, seg)
	}
	return stream.Queue(batch)
}

// agreedRoot returns the root on which two stations agree. If that is not the one that this station has made, it fetches theirs.
func (f *flight) agreedRoot(ctx context.Context, poll *opinion.Poll[assembly], own history.Root, total settle.Sums) (history.Root, error) {
	agreed, err := poll.Agreed(assembly{own, total.Segments, total.Anchors})
	if err != nil {
		return own, err
	} else if agreed.Segments != total.Segments || agreed.Anchors != total.Anchors || !agreed.Root.Valid() {
		return own, fmt.Errorf("%w: the root's segments are not those that were built", settle.ErrSums)
	} else if agreed.Root != own {
		err = f.host.HoldTop(ctx, agreed.Root, poll.Last())
	}
	return agreed.Root, err
}

func (r *Runner) serveConfirmRoot(ctx context.Context, stream *link.Stream) error {
	defer r.db.Work()()
	return opinion.Give(ctx, r.panel, stream, func(ctx context.Context, progress *opinion.Progress) (assembly, error) {
		stream.Watch(epoch.MovedInterval, progress.Moved)
		return r.assembleAgain(ctx, stream, builder.FrameSink{Store: r.store, Custody: r.custody, To: func(chunk.Frame) { progress.Moved() }})
	})
}

// assembleAgain keeps the nodes that it makes, as the next epoch starts from them.
func (r *Runner) assembleAgain(ctx context.Context, stream *link.Stream, sink chunk.Sink) (a assembly, _ error) {
	var c epoch.Commits
	if err := stream.Recv(&c); err != nil {
		return a, err
	} else if !c.Base.Valid() || !c.Plan.WellFormed() {
		return a, op.BadInput("the epoch is malformed")
	}
	merger, sequencer := r.merger, stream.Peer().ID
	merger.Tops = merger.Reader.Source(nil, sequencer)
	plan, err := builder.PlanOf(ctx, merger.Tops, &c)
	if err != nil {
		return a, err
	}
	log, err := plan.Log(ctx, merger.Tops, sink, c.Base)
	for top := c.Base.Top; err == nil; {
		var batch builtBatch
		if err = stream.Recv(&batch); err == io.EOF {
			a.Root = history.NewRoot(merger.Bits, top, log)
			return a, nil
		} else if err != nil || len(batch.Tasks) == 0 {
			continue
		}
		if err := merger.Reader.Refresh(ctx, history.Tree(c.Base.Top), builder.SpansOf(batch.Tasks), fetch.Top, sequencer); err != nil {
			return a, err
		}
		var sums settle.Sums
		if sums, err = merger.SumBuilt(ctx, c.Base, batch.Tasks, batch.Segments); err == nil {
			a.Segments.Add(sums.Segments)
			a.Anchors.Add(sums.Anchors)
			top, err = merger.EditTop(ctx, sink, top, batch.Tasks, batch.Segments)
		}
	}
	return a, err
}
