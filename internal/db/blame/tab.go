package blame

import (
	"context"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

const (
	// mostCited is the most bytes of edits in a station's answer, which is one message. It leaves a longer history to the asker.
	mostCited = 32 << 20
	// citationBytes is about what an answer has besides each edit.
	citationBytes = 100
	// editCopies is how often an edit is in memory by the time that it is shown or sent.
	editCopies = 4
)

// A tab charges the edits that one history finds to the peer's budget of memory. A nil one counts nothing.
type tab struct {
	most int64 // bytes, beyond which the history ends with ErrNoAnswer; 0 for no limit

	mu    sync.Mutex
	bytes int64
	hold  *memory.Hold
}

func newTab(db *atlas.DB, most int64) *tab { return &tab{most: most, hold: db.Roots.Histories.Hold()} }

// add waits until there is room for an edit.
func (t *tab) add(ctx context.Context, e record.Edit) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytes += int64(e.Size() + citationBytes); t.most > 0 && t.bytes > t.most {
		return ErrNoAnswer
	}
	return t.hold.Resize(ctx, editCopies*t.bytes)
}

// clear must be called at the end, when nothing is being added.
func (t *tab) clear() {
	if t != nil {
		t.bytes = 0
		t.hold.Release()
	}
}
