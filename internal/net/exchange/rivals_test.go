package exchange

import (
	"context"
	"testing"

	"tidewater/internal/base/memory"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

func TestRivals_theSlowOneLoses(t *testing.T) {
	for name, slowIsAhead := range map[string]bool{"when_it_is_behind": false, "when_it_wakes_first": true} {
		t.Run(name, func(t *testing.T) {
			var all rivals
			slowCtx, cancelSlow := context.WithCancelCause(t.Context())
			nextCtx, cancelNext := context.WithCancelCause(t.Context())
			slow, next := &rival{cancelSlow}, &rival{cancelNext}
			all.markSlow(slowCtx, slow)
			bring := func(w *rival, node byte) {
				if all.brought(w, chunk.Hash{node}) {
					w.cancel(errOvertaken)
				}
			}
			bring(slow, 1)
			bring(slow, 1)
			if bring(next, 2); slowCtx.Err() != nil {
				t.Fatal("it has lost to a walk for other nodes")
			}
			first, second := next, slow
			if slowIsAhead {
				first, second = slow, next
			}
			bring(first, 3)
			if bring(second, 3); context.Cause(slowCtx) != errOvertaken || nextCtx.Err() != nil {
				t.Errorf("the slow one ends with %v, and the other with %v", context.Cause(slowCtx), nextCtx.Err())
			}
		})
	}
}

func TestBulkWalk_waitsForMemory(t *testing.T) {
	sh := newLoneShore(t, 4, 1, 2*memory.Small/entryBytes, 1)
	asker := sh.strangers()[0]
	all := must(asker.callAnswers.Take(patient, memory.Ceiling))
	defer all.Release()
	want := fetch.Want{From: sh.segments}
	brief, cancel := context.WithTimeout(patient, 2*custodianStall)
	defer cancel()
	if err := asker.Glancing().Ensure(brief, want); err == nil || sh.plainWalks() > 0 {
		t.Errorf("%d walks were made with no room for their answers: %v", sh.plainWalks(), err)
	}
	all.Release()
	if err := asker.Glancing().Ensure(patient, want); err != nil {
		t.Error(err)
	}
}
