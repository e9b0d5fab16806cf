package builder

import (
	"context"
	"fmt"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// unsigned signs runs that are only ever applied.
type unsigned struct{}

func (unsigned) PublicKey() (key [32]byte) { return key }
func (unsigned) Credential() []byte        { return nil }
func (unsigned) Sign([]byte) []byte        { return make([]byte, 64) }

func TestAJobListsNoMoreIDsOfConflictsThanFit(t *testing.T) {
	const writers = 15
	ctx, store, empty := t.Context(), must(chunk.Open(t.TempDir(), chunk.Options{Small: true})), history.NewRoot(16, chunk.Hash{}, chunk.Hash{})
	defer store.Close()
	merger := settle.Merger{Reader: fetch.Reader{Store: store}, Space: extsort.NewSpace(t.TempDir(), 64<<20), Bits: 16}
	put := func(c chunk.Chunk) chunk.Hash { return must(c.Hash, store.Put(c, chunk.Chunk{})) }
	put(empty.Chunk())
	var plan history.Plan
	for writer := range byte(writers) {
		var edits []record.Edit
		var digest history.EditDigest
		for n := range settle.MaxConflictIDs {
			edits = append(edits, must(new(record.Parser).Edit(fmt.Appendf(nil, `{"op":"put","doc":{"occurrenceID":"%01000d","n":%d}}`, n, writer))))
			digest.Add(edits[n])
		}
		run := history.Run{
			Nonce: history.Nonce{11: writer}, First: 1, Parent: history.Settled(empty.Hash),
			Commits: []history.Commit{{Edits: uint64(len(edits))}}, Blocks: []chunk.Hash{put(chunk.New(editblock.EncodeFast(edits)))},
		}
		run.Tip = run.CommitHash(run.Writer(), 0, chunk.Hash{}, digest.Sum())
		plan.Parts = append(plan.Parts, history.NewInfo(put(run.Sign(unsigned{})), &run, []chunk.Hash{run.Tip}).Whole())
	}
	lot := must(merger.Stage(ctx, history.RunsOf(plan.Parts)))
	defer lot.Rows.Close()
	work := settle.Job{
		Tasks: must(prolly.Plan(ctx, store, empty.Top, settle.NewBatch(ctx, store, empty, plan).Anchors(lot.Anchors), nil, settle.DocumentKeys)),
		Rows:  []*extsort.Set{lot.Rows},
		Build: func(ctx context.Context, t prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
			return prolly.BuildSegment(ctx, merger.Source(t), store, t.Span, t.Old, e)
		},
	}
	j := &job{Builder: &Builder{merger: merger}}
	result := must(j.applyDocuments(ctx, &epoch.Order{Commits: &epoch.Commits{Plan: plan, Base: empty}}, work, nil))
	counted, listed := 0, 0
	for _, c := range result.Conflicts {
		counted, listed = counted+int(c.Count), listed+len(c.IDs)
	}
	if counted != writers*settle.MaxConflictIDs || listed == 0 || 1000*listed > 1<<20 {
		t.Errorf("it counts %d conflicts, and lists %d ids of 1000 bytes", counted, listed)
	}
}
