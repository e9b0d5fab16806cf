package blame

import (
	"context"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

const (
	// mostHeld is the most bytes of edits that a history keeps in memory. A station's answer is one message, so it leaves
	// a longer history to the asker.
	mostHeld = 32 << 20
	// citationBytes is about what an answer has besides each edit.
	citationBytes = 100
	// editCopies is how often an edit is in memory by the time that it is shown or sent.
	editCopies = 4
)

// A tab charges the edits that one history finds to the peer's budget of memory. A nil one counts nothing.
type tab struct {
	needsAll bool // beyond mostHeld, the history ends with ErrNoAnswer

	mu    sync.Mutex
	bytes int64
	hold  *memory.Hold
}

func newTab(db *atlas.DB) *tab { return &tab{hold: db.Roots.Histories.Hold()} }

// add waits until there is room for a change's edit. Beyond mostHeld, it leaves that edit in its run for Each.
func (t *tab) add(ctx context.Context, c *Change) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	size := int64(c.Edit.Size() + citationBytes)
	if t.bytes += size; t.bytes <= mostHeld {
		return t.hold.Resize(ctx, editCopies*t.bytes)
	} else if t.needsAll {
		return ErrNoAnswer
	}
	c.Edit, c.unread = record.Edit{}, size
	return nil
}

// clear must be called at the end, when nothing is being added.
func (t *tab) clear() {
	if t != nil {
		t.bytes = 0
		t.hold.Release()
	}
}

// Each passes f the changes of a record's history in turn, with their edits, and lets go of each.
func Each(ctx context.Context, db *atlas.DB, id string, changes []Change, f func(Change) error) error {
	tab := newTab(db)
	defer tab.clear()
	var held int64
	for _, c := range changes {
		held += int64(c.Edit.Size()) + c.unread
	}
	if err := tab.hold.Resize(ctx, editCopies*min(held, mostHeld)); err != nil {
		return err
	}
	for i := range changes {
		if changes[i].unread > 0 {
			if err := readAgain(ctx, db, id, changes[i:]); err != nil {
				return err
			}
		}
		if err := f(changes[i]); err != nil {
			return err
		}
		changes[i].Edit = record.Edit{}
	}
	return nil
}

// readAgain gives the first change its edit, and those right after it that are of the same run and fit.
func readAgain(ctx context.Context, db *atlas.DB, id string, changes []Change) error {
	run, bySeq := changes[0].Run, map[uint64]*Change{}
	for i, size := 0, int64(0); i < len(changes) && changes[i].unread > 0 && changes[i].Run.Hash == run.Hash && size < mostHeld; i++ {
		bySeq[changes[i].Dot.Seq], size = &changes[i], size+changes[i].unread
	}
	_, err := db.SkimRun(ctx, *run, func(d record.Dot, e record.Edit) error {
		if c := bySeq[d.Seq]; c != nil && e.Op != record.Seen && string(e.ID) == id {
			c.Edit, c.unread = e.Clone(), 0
		}
		return nil
	})
	if err == nil && changes[0].unread > 0 {
		return op.Unreachable("commit %s could not be read again", changes[0].Hash.Short())
	}
	return err
}
