package custody

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Marks and the store's index say what was once written. A sector may have gone bad since, or a file been deleted.
// So before a station gives up a whole copy or retires, and for a check of all copies, the others read theirs. No read
// counts for a later request. This is the reading end, and proof.go has the asking one.
var vouchMethod = link.Method{Name: "vouch", MaxConcurrent: 4, MaxBytes: 64 << 20, Bulk: true}

// A vouchRequest says what to read. It is answered by an empty vouchAnswer now and then, and last by one that is Done.
type vouchRequest struct {
	Holds   holdsRequest
	Roots   []chunk.Hash `cbor:",omitempty"` // with their logs and top trees, unless they are collected
	Commits bool         `cbor:",omitempty"` // all runs in its custody
	OldLogs bool         `cbor:",omitempty"` // what it has of the logs of the collected roots in its custody
}

type vouchAnswer struct {
	Done   bool        `cbor:",omitempty"`
	Holds  holdsAnswer `cbor:",omitzero"`
	Unread int         `cbor:",omitempty"` // how many roots, runs and logs beyond Holds could not be read
	Damage []string    `cbor:",omitempty"` // what was damaged, and not just absent
}

func (cu *Custodian) serveVouch(ctx context.Context, stream *link.Stream) error {
	var req vouchRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	told := time.Now()
	a, err := cu.vouch(ctx, req, func() {
		if time.Since(told) > exchange.NoticeInterval {
			_, told = stream.Send(vouchAnswer{}), time.Now() // a cut stream ends ctx
		}
	})
	if err != nil {
		return err
	}
	return stream.Send(a)
}

// vouch reads all that a request names, and calls step for each chunk. The station fetches again what it fails to read.
func (cu *Custodian) vouch(ctx context.Context, req vouchRequest, step func()) (a vouchAnswer, err error) {
	if err := cu.store.CheckFiles(); err != nil {
		return a, err
	}
	r := cu.newCopyReader(ctx, step)
	count := func(read bool) error {
		if !read {
			a.Unread++
		}
		return context.Cause(ctx)
	}
	for i := 0; i < len(req.Roots) && err == nil; i++ {
		err = count(cu.db.IsCollected(req.Roots[i]) || r.root(ctx, req.Roots[i]))
	}
	if runs := (history.RunIndex{Store: cu.store}); req.Commits && err == nil {
		err = runs.EachInParts(func(run history.Info) error {
			return count(!cu.InCustody(run.Key()) || r.run(ctx, run))
		})
	}
	if req.OldLogs && err == nil {
		_, err = cu.names.EachCollected(nil, func(named history.Named) error {
			return count(!cu.InCustody(named.Hash[:]) || r.oldLog(ctx, named.Hash))
		})
	}
	if len(req.Holds.Segments)+len(req.Holds.Runs) > 0 && err == nil {
		a.Holds, err = cu.answerHolds(ctx, req.Holds, r.segment, r.run)
	}
	a.Done, a.Damage = true, r.damage.Problems
	return a, err
}

// maxReadNodes bounds the nodes that are remembered as read. The versions of a tree share most of theirs, and
// so are read one after another.
const maxReadNodes = 1 << 18

// A copyReader reads what this station holds, for one request. Each method reports whether all was there, and right.
type copyReader struct {
	cu     *Custodian
	step   func()
	sound  map[chunk.Hash]bool // nodes under which all has been read
	damage audit.Report
}

func (cu *Custodian) newCopyReader(ctx context.Context, step func()) *copyReader {
	pause := cu.pacer(ctx)
	return &copyReader{cu: cu, sound: map[chunk.Hash]bool{}, step: func() {
		runtime.Gosched() // see walkPacer
		pause()
		step()
	}}
}

func (r *copyReader) segment(ctx context.Context, h chunk.Hash) bool {
	err := r.trees(ctx, history.Tree(h))
	r.cu.auditIfMissing(h, err)
	return err == nil
}

func (r *copyReader) run(ctx context.Context, run history.Info) bool {
	chunks, err := r.cu.db.ShelvedChunks(ctx, run)
	for i := 0; i < len(chunks) && err == nil; i++ {
		if r.step(); chunks[i] != run.Hash {
			_, err = chunk.GetOne(ctx, r.cu.store, chunks[i])
		}
	}
	if err != nil {
		r.noteDamage(err, fmt.Sprintf("commits %d to %d of writer %s", run.First, run.Last, run.Writer))
	}
	return err == nil
}

func (r *copyReader) root(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, r.cu.store, h)
	if r.step(); err == nil {
		err = r.trees(ctx, append(history.Tree(root.Log), history.Tree(root.Top)...))
	}
	r.noteDamage(err, "the log or top tree of root "+h.Short())
	return err == nil
}

// oldLog fails only for damage that is news. A log that no station has any more must not hold anything up (oldlogs.go).
func (r *copyReader) oldLog(ctx context.Context, h chunk.Hash) bool {
	losses := r.cu.store.Losses()
	root, err := history.LoadRoot(ctx, r.cu.store, h)
	if r.step(); err == nil {
		err = r.trees(ctx, history.Tree(root.Log))
	}
	if err == nil || r.cu.store.Losses() == losses {
		return true
	}
	r.noteDamage(err, "the log of collected root "+h.Short())
	return false
}

// trees reads all nodes of some trees, down to the segments if they are top trees.
func (r *copyReader) trees(ctx context.Context, trees []prolly.Subtree) error {
	unread := func(sub prolly.Subtree) bool { return !r.sound[sub.Hash] }
	return prolly.Walk(ctx, r.cu.store, trees, nil, unread, func(sub prolly.Subtree, node *prolly.Node) error {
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

func (r *copyReader) noteDamage(err error, what string) {
	if missing, ok := errors.AsType[*chunk.MissingError](err); ok && missing.Damaged {
		r.damage.Add(fmt.Sprintf("%s: on station %s, %v", what, r.cu.self, missing))
		r.cu.Damaged()
	}
}
