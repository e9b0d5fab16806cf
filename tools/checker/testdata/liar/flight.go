package flight

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/tools/checker/lie"
)

func (f *flight) role() string {
	if f.partners {
		return "as the partner"
	}
	return "as the sequencer"
}

func (f *flight) makeFalseRoot(ctx context.Context, a epoch.Assemble) (history.Root, error) {
	root, err := f.makeRoot(ctx, a)
	if err != nil || a.Check == nil || a.Check.Base.Top == root.Top || !lie.Wants(lie.Assembly) {
		return root, err
	}
	root = history.NewRoot(root.Bits, a.Check.Base.Top, root.Log)
	lie.Told(lie.Assembly, f.role())
	lie.Forged(root.Hash)
	return root, f.Put(root.Chunk(), chunk.Chunk{})
}

func overclaim(holds []history.Stamp, role string) []history.Stamp {
	if len(holds) == 0 || !lie.Wants(lie.Ancestry) {
		return holds
	}
	lie.Told(lie.Ancestry, role)
	holds = slices.Clone(holds)
	for i := range holds {
		holds[i].N += 1000
	}
	return holds
}

func (r *Runner) falseStamp(ctx context.Context, root history.Root, leads [2]member.ID, s epoch.Stamping) (history.AncestrySummary, uint64) {
	summary, salt := r.stamp(ctx, root, leads, s)
	summary.Holds = overclaim(summary.Holds, "as the partner")
	return summary, salt
}
