package station

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

const headsKey = "station/heads"

// heads is the roots, settled by stations, that no other known root contains.
// There is one, except after a split. Their logs are on disk, and their top trees are or soon will be.
// The first is the head, and is only ever replaced by a root that contains it.
type heads struct {
	changing sync.Mutex
	changed  task.Bell
	missed   atomic.Pointer[[]history.Root] // the roots as they were when another last failed to join them
	stuck    atomic.Bool                    // this peer's own head has failed to follow
	readers  atomic.Int32                   // that wait for it to
	wanted   task.Bell                      // there is another of those
	proving  op.Lock                        // held while a root without a seal is settled again
	refuted  map[member.ID]error            // why a root that a station named was false; guarded by proving

	mu    sync.Mutex
	roots []history.Root
}

func (h *heads) list() []history.Root {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.roots
}

func (s *Station) loadHeads() (err error) {
	s.heads.refuted = map[member.ID]error{}
	if s.heads.roots, _, err = history.ReadMeta[[]history.Root](s.store, headsKey); len(s.heads.roots) == 0 {
		s.heads.roots = []history.Root{s.db.Empty()}
	}
	return err
}

// holdLog makes the store hold a root's chunk and log.
func (s *Station) holdLog(ctx context.Context, root history.Root, from ...[32]byte) error {
	if !root.Valid() || root.Bits != s.merger.Bits {
		return op.BadInput("root %s is not one of this atlas", root.Hash.Short())
	}
	if err := s.merger.Reader.Refresh(ctx, history.Tree(root.Log), nil, fetch.Leaves, from...); err != nil {
		return err
	}
	return s.store.Put(root.Chunk(), chunk.Chunk{})
}

// holdTop makes the store hold a root's chunk, log and top tree. While top nodes are on their way, it leaves the tree to them.
// Nor does it look at the nodes that the head has too. Custody sees to all that is left out so.
func (s *Station) holdTop(ctx context.Context, root history.Root, from member.ID) error {
	if err := s.holdLog(ctx, root, s.sourcesOfRoots(from)...); err != nil || !s.x.TopSender().IsZero() {
		return err
	}
	return s.merger.Reader.RefreshBeside(ctx, history.Tree(s.Head().Top), history.Tree(root.Top), fetch.Top, s.sourcesOfRoots(from)...)
}

// sourcesOfRoots says whom to ask for a root that a station has named. That is often the sequencer, which can't serve everyone.
func (s *Station) sourcesOfRoots(from member.ID) [][32]byte {
	if upstream := s.broadcast.Upstream(); !upstream.IsZero() {
		return [][32]byte{upstream, from}
	}
	return [][32]byte{from}
}

// holdBase is holdLog for a root known only by its hash. A commit's base is
// trusted for nothing: it is just a claim of which commits came before.
func (s *Station) holdBase(ctx context.Context, h chunk.Hash, from ...[32]byte) (history.Root, error) {
	if s.db.IsCollected(h) {
		from = slices.Concat(from, s.custody.LogHolders(h))
	}
	root, err := history.LoadRoot(ctx, s.merger.Reader.Source(nil, from...), h)
	if err != nil {
		return root, err
	}
	if err := s.holdLog(ctx, root, from...); err != nil {
		return root, err
	}
	return root, s.db.Roots.CheckBase(ctx, h)
}

// isUnknownRoot reports whether a root is not among those that this station has listed as settled.
func (s *Station) isUnknownRoot(h chunk.Hash) bool {
	named, listed, _ := history.Names{Store: s.store}.Get(h)
	return !listed || named.Unsealed
}

// hear learns those of another station's heads that are news.
func (s *Station) hear(ctx context.Context, roots []history.Root, from member.ID) error {
	ctx = op.WithTimeout(ctx, peers.FetchTimeout(s.x))
next:
	for _, root := range roots {
		heads := s.heads.list()
		if slices.Contains(heads, root) {
			continue
		}
		if err := s.holdLog(ctx, root, s.sourcesOfRoots(from)...); err != nil {
			s.noteMissed(ctx, root, heads, err)
			return err
		}
		for _, head := range heads {
			if old, err := s.supersedes(ctx, head, root); err != nil {
				return err
			} else if old {
				continue next
			}
		}
		if err := s.learn(ctx, root, from); err != nil {
			return err
		}
	}
	return nil
}

// supersedes reports whether a makes b needless as a head.
func (s *Station) supersedes(ctx context.Context, a, b history.Root) (bool, error) {
	if a == b {
		return true, nil
	}
	maximal, err := s.ancestry.MaximalRoots(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), []chunk.Hash{a.Hash, b.Hash})
	return len(maximal) == 1 && maximal[0] == a, err
}

// learn takes in a settled root if it is proved, durably, with what holdTop gets of it.
func (s *Station) learn(ctx context.Context, root history.Root, from member.ID) (err error) {
	heads := s.heads.list()
	if slices.Contains(heads, root) {
		return nil
	}
	defer func() {
		if err != nil && !errors.Is(err, roots.ErrMadeUp) {
			s.noteMissed(ctx, root, heads, err)
		}
	}()
	ctx = op.WithTimeout(ctx, peers.FetchTimeout(s.x))
	if err := s.admit(ctx, root, from); err != nil {
		return err
	}
	if err := s.holdTop(ctx, root, from); err != nil {
		return err
	}
	s.heads.changing.Lock()
	defer s.heads.changing.Unlock()
	roots, err := s.headsWith(ctx, root)
	if err != nil {
		return err
	}
	var b chunk.Batch
	names := history.Names{Store: s.store}
	for _, old := range s.heads.list() {
		names.AddRoot(&b, old.Hash) // its retention starts when it is last a head
	}
	names.AddRoot(&b, root.Hash)
	s.ancestry.Summaries.Save(&b, root.Hash)
	b.Set(headsKey, history.Marshal(roots))
	if err := s.persist(&b); err != nil {
		return err
	}
	s.custody.Learned(root)
	s.heads.mu.Lock()
	s.heads.roots = roots
	s.heads.mu.Unlock()
	s.heads.changed.Ring()
	if slices.Contains(roots, root) { // or it would take the place of a later root at a busy follower
		s.broadcast.Learned(root)
	}
	return nil
}

// headsWith returns the heads once root is among them, in the place of the first that it supersedes.
func (s *Station) headsWith(ctx context.Context, root history.Root) (roots []history.Root, err error) {
	old := s.heads.list()
	for _, head := range old {
		if stays, err := s.supersedes(ctx, head, root); err != nil || stays {
			return old, err
		}
		if goes, err := s.supersedes(ctx, root, head); err != nil {
			return nil, err
		} else if !goes {
			roots = append(roots, head)
		} else if !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	if !slices.Contains(roots, root) {
		roots = append(roots, root)
	}
	return roots, nil
}

// followLoop keeps this peer's own head on the station's.
func (s *Station) followLoop(ctx context.Context) {
	for {
		changed, heard := s.heads.changed.Listen(), s.witness.heard.Listen()
		head := s.Head().Hash
		moving, waiting := op.Waits(ctx)
		s.following.Store(&followed{began: time.Now(), waiting: waiting})
		s.followHead(moving)
		s.following.Store(&followed{root: head})
		s.ownHeadIsLevel(ctx) // while the roots that it goes by are still retained
		if s.heartbeat.InLargeFleet() {
			s.restUnlessWanted(ctx, heard)
		}
		if !task.Await(ctx, 5*time.Second, changed, heard) {
			return
		}
	}
}

// followRest is how far this peer's own head may lag in a large fleet while no command reads it. To move it takes a
// flush, and hundreds of stations would each make one for every root.
const followRest = 5 * time.Second

func (s *Station) restUnlessWanted(ctx context.Context, heard <-chan struct{}) {
	if wanted := s.heads.wanted.Listen(); s.heads.readers.Load() == 0 {
		task.Await(ctx, followRest, wanted, heard)
	}
}

// EndRest gives this peer's own head a moment to follow the station's, if it may have been left behind. s may be nil.
func (s *Station) EndRest(ctx context.Context) {
	if s != nil && s.following.Load() != nil && s.heartbeat.InLargeFleet() {
		ctx, cancel := context.WithTimeout(ctx, followTimeout)
		defer cancel()
		s.awaitFollowed(ctx)
	}
}

// followed is the root that followLoop last went by or, while it is at work, when it began.
type followed struct {
	root    chunk.Hash
	began   time.Time
	waiting func() bool // for a long write, or for other stations
}

// followTimeout is how long a command waits for followLoop if that is itself waiting. A slow disk gets until it is taken to hang.
const followTimeout = time.Second

// awaitFollowed gives this peer's own head a moment to follow the station's, so that it has what a boat has just been told is settled.
func (s *Station) awaitFollowed(ctx context.Context) {
	s.heads.readers.Add(1)
	defer s.heads.readers.Add(-1)
	s.heads.wanted.Ring()
	head, since := s.Head().Hash, time.Now()
	for f := s.following.Load(); f != nil && f.root != head && f.root != s.Head().Hash; f = s.following.Load() {
		if !f.began.IsZero() && f.began.Before(since) {
			since = f.began
		}
		timeout := followTimeout
		if f.waiting == nil || !f.waiting() {
			timeout = max(timeout, op.AtMost(ctx, hungAfter))
		}
		if time.Since(since) > timeout || op.Sleep(ctx, time.Millisecond) != nil {
			return
		}
	}
}

func (s *Station) followHead(ctx context.Context) {
	err := s.db.Keeper.Advance(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), s.Head())
	stuck := err != nil && ctx.Err() == nil && !errors.Is(err, keep.ErrDiverged) && !errors.Is(err, core.ErrForked)
	if s.heads.stuck.Store(stuck); stuck {
		s.log.Warn("can't move this peer's head", "error", err)
	}
}

func (d *driver) keep(ctx context.Context, a epoch.Keep) {
	defer d.db.Work()()
	if a.From != d.self && d.isUnknownRoot(a.Root.Hash) {
		_ = d.holdTop(op.WithTimeout(ctx, peers.FetchTimeout(d.x)), a.Root, a.From) // without it, the epochs are done again
	}
}

func (d *driver) compare(ctx context.Context, a epoch.Compare) epoch.Event {
	ctx, e := op.WithTimeout(ctx, peers.FetchTimeout(d.x)), epoch.Compared{Tip: a.Tip, Head: a.Head}
	held, err := d.supersedes(ctx, a.Tip, a.Head)
	if err != nil {
		e.Err = err.Error()
	}
	if held || err != nil {
		return e
	}
	e.Ahead = 1
	newer, _ := d.supersedes(ctx, a.Head, a.Tip)
	if a.Weigh || !newer {
		e.Ahead = cmp.Or(d.editsBeyond(ctx, a.Tip, a.Head), 1)
	}
	if !newer {
		e.Behind = cmp.Or(d.editsBeyond(ctx, a.Head, a.Tip), e.Ahead)
	}
	// A request to recompute costs as much as all edits together.
	inTip, inHead, _ := history.RecomputedApart(ctx, d.merger.Reader, a.Tip, a.Head)
	if inTip {
		e.Behind = math.MaxUint64
	} else if inHead {
		e.Ahead = math.MaxUint64
	}
	return e
}

// editsBeyond estimates the edits of root that base lacks, from the descriptions of their runs. It is 0 if they can't be had.
func (s *Station) editsBeyond(ctx context.Context, base, root history.Root) (edits uint64) {
	var lacked []history.Stretch
	err := history.DiffLogs(ctx, s.merger.Reader, base, root, func(ours, theirs history.Tip) error {
		if ours.Seq < theirs.Seq {
			lacked = append(lacked, history.Stretch{Writer: theirs.Writer, From: ours.Seq + 1, To: theirs.Seq})
		}
		return nil
	})
	if err != nil {
		return 0
	}
	runs, _ := s.db.Commits.FindRuns(ctx, lacked)
	return epoch.Offer{Runs: runs}.Edits()
}
