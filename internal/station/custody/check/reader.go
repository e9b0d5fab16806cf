package check

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// maxReadNodes bounds the nodes that are remembered as read. The versions of a tree share most of theirs, and
// so are read one after another.
const maxReadNodes = 1 << 18

// A Reader reads what this station holds, for one request. Each method reports whether all was there, and right.
type Reader struct {
	c      *Checker
	step   func()
	sound  map[chunk.Hash]bool // nodes under which all has been read
	Damage audit.Report        // what was damaged, and not just absent
}

// NewReader returns one that calls step for each chunk.
func (c *Checker) NewReader(ctx context.Context, step func()) *Reader {
	pause := c.pacer(ctx)
	return &Reader{c: c, sound: map[chunk.Hash]bool{}, step: func() {
		runtime.Gosched() // or on one processor each small request would wait for a preemption
		pause()
		step()
	}}
}

// Segment reads a segment.
func (r *Reader) Segment(ctx context.Context, h chunk.Hash) bool {
	err := r.trees(ctx, history.Tree(h))
	r.c.AuditIfMissing(h, err)
	return err == nil
}

// Run reads a run that is shelved.
func (r *Reader) Run(ctx context.Context, run history.Info) bool {
	chunks, err := r.c.db.ShelvedChunks(ctx, run)
	for i := 0; i < len(chunks) && err == nil; i++ {
		if r.step(); chunks[i] != run.Hash {
			_, err = chunk.GetOne(ctx, r.c.store, chunks[i])
		}
	}
	if err != nil {
		r.noteDamage(err, fmt.Sprintf("commits %d to %d of writer %s", run.First, run.Last, run.Writer))
	}
	return err == nil
}

// Root reads a root's chunk, log and top tree.
func (r *Reader) Root(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, r.c.store, h)
	if r.step(); err == nil {
		err = r.trees(ctx, append(history.Tree(root.Log), history.Tree(root.Top)...))
	}
	r.noteDamage(err, "the log or top tree of root "+h.Short())
	return err == nil
}

// OldLog reads the log of a collected root. It fails only for damage that is news. A log that no station has any more must not hold anything up.
func (r *Reader) OldLog(ctx context.Context, h chunk.Hash) bool {
	losses := r.c.store.Losses()
	root, err := history.LoadRoot(ctx, r.c.store, h)
	if r.step(); err == nil {
		err = r.trees(ctx, history.Tree(root.Log))
	}
	if err == nil || r.c.store.Losses() == losses {
		return true
	}
	r.noteDamage(err, "the log of collected root "+h.Short())
	return false
}

// trees reads all nodes of some trees, down to the segments if they are top trees.
func (r *Reader) trees(ctx context.Context, trees []prolly.Subtree) error {
	unread := func(sub prolly.Subtree) bool { return !r.sound[sub.Hash] }
	return prolly.Walk(ctx, r.c.store, trees, nil, unread, func(sub prolly.Subtree, node *prolly.Node) error {
		if r.step(); node.Kind() == prolly.Inner || node.Kind() == prolly.Top && node.Level() > 1 {
			if err := r.trees(ctx, node.Children(sub)); err != nil {
				return err
			}
		}
		if len(r.sound) >= maxReadNodes {
			clear(r.sound)
		}
		r.sound[sub.Hash] = true
		return prolly.SkipChildren
	})
}

func (r *Reader) noteDamage(err error, what string) {
	if missing, ok := errors.AsType[*chunk.MissingError](err); ok && missing.Damaged {
		r.Damage.Add(fmt.Sprintf("%s: on station %s, %v", what, r.c.x.Self.ID(), missing))
		r.c.Damaged()
	}
}
