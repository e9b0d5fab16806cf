package settle

import (
	"context"
	"errors"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/store/prolly"
)

// dropping loses every eighth entry that it is to write, after the sums have taken it.
type dropping struct {
	prolly.Edits
	written int
}

func (d *dropping) Apply(old []byte) ([]byte, error) {
	value, err := d.Edits.Apply(old)
	if d.written++; d.written%8 == 0 {
		value = nil
	}
	return value, err
}

func TestASegmentThatHasDroppedEntriesIsRefused(t *testing.T) {
	s, _, base, plan := busyPlan(t)
	faults := map[string]func(context.Context, Job, prolly.Task, prolly.Edits) (prolly.Subtree, error){
		"written": func(ctx context.Context, sound Job, task prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
			return sound.Build(ctx, task, &dropping{Edits: e})
		},
		"old": func(ctx context.Context, sound Job, task prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
			built, err := sound.Build(ctx, task, e)
			if err != nil || built.Count < 2 {
				return built, err
			}
			var last []byte
			if err := prolly.Scan(ctx, s.Reader, []prolly.Subtree{built}, nil, func(key, _ []byte) error { last = append(last[:0], key...); return nil }); err != nil {
				return built, err // another worker has failed
			}
			task.Old = []prolly.Subtree{built}
			return sound.Build(ctx, task, prolly.Changes([]prolly.Change{{Key: last}}))
		},
	}
	for name, build := range faults {
		for _, stage := range []string{"documents", "indexes"} {
			spoil := func(at string, job Job) Job {
				if sound := job; at == stage {
					job.Build = func(ctx context.Context, t prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
						return build(ctx, sound, t, e)
					}
				}
				return job
			}
			lot, batch, changes := must(s.Stage(ctx, history.RunsOf(plan.All()))), NewBatch(ctx, s.Reader, base, plan), s.Space.NewSet()
			outcome, err := s.Documents(ctx, spoil("documents", must(s.localJob(ctx, base, batch.Anchors(lot.Anchors), nil, lot.Rows, DocumentKeys))), batch, changes)
			if err == nil {
				_, err = s.Indexes(ctx, spoil("indexes", must(s.localJob(ctx, base, outcome.Added, outcome.Removed, changes, DerivedKeys))))
			}
			if !errors.Is(err, ErrSums) {
				t.Errorf("with %s entries of the %s dropped: %v", name, stage, err)
			}
			lot.Rows.Close()
			changes.Close()
		}
	}
}
