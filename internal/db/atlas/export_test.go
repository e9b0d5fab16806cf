package atlas

import (
	"context"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/roots"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// The tests are an external package, so that they can use those over atlas. This is all that they see of its inside.

const (
	SmallCommitBytes = head.SmallCommitBytes
	PartBytes        = head.PartBlocks * head.BlockBytes
	LargeRun         = view.LargeRun
	StartsAtOnce     = core.StartsAtOnce
	LookupKeys       = view.LookupKeys

	StateKey, KeepPrefix, PinsKey, TagPrefix = head.StateKey, view.KeepPrefix, head.PinsKey, roots.TagPrefix
)

var (
	KeepKey     = view.KeepKey
	TellsOfPast = roots.TellsOfPast
)

type Inside struct{ db *DB }

func (db *DB) Inside() Inside { return Inside{db} }

// OwnWriter returns the last commit of this folder's writer of edits.
func (db *DB) OwnWriter() head.Own {
	s, _ := db.Commits.State()
	return s.Own
}

// GoOnAs has this folder continue a writer, as a copy of a machine with its memory would.
func (db *DB) GoOnAs(last head.Own) {
	s, _ := db.Commits.State()
	s.Own = last
	db.Commits.Assume(s)
	db.Commits.Continuity.Note(last.Tip)
}

func (in Inside) SetHead(v history.Version) {
	s, _ := in.db.Commits.State()
	s.Head = v
	in.db.Commits.Assume(s)
}

func (in Inside) SetSigner(s history.Signer) { in.db.cfg.Signer = s }

func (in Inside) WriteMu() *op.Lock { return &in.db.Commits.WriteMu }

func (in Inside) KeepMu() *op.Lock { return &in.db.Keeper.KeepMu }

func (in Inside) Ancestry() history.Ancestry { return in.db.Ancestry() }

// FreshAncestry returns one that remembers no runs.
func (in Inside) FreshAncestry() history.Ancestry {
	return history.NewAncestry(in.db.reader, in.db.store, core.Library{Core: in.db.Core})
}

func (in Inside) HashOf(ctx context.Context, v history.Version) (chunk.Hash, error) {
	return in.db.Roots.HashOf(ctx, v)
}

func (in Inside) MergeRoots(ctx context.Context, a, b history.Root) (history.Root, error) {
	return in.db.MergeRoots(ctx, a, b)
}

func (in Inside) StandIn(ctx context.Context, h chunk.Hash) (history.Version, error) {
	return in.db.Roots.StandIn(ctx, h, nil)
}

func (in Inside) CoverLocally(ctx context.Context, base history.Root, tips []history.Tip) ([]history.Part, []history.Stretch, error) {
	return in.db.CoverLocally(ctx, base, tips, nil)
}

func (in Inside) PrepareParent(ctx context.Context, parent history.Version) error {
	return in.db.prepareParent(ctx, parent, func() error { return nil })
}

// CommitUnchecked commits edits whether or not they make sense, or the head can then be read.
func (in Inside) CommitUnchecked(ctx context.Context, parent history.Version, edits [][]byte) (chunk.Hash, error) {
	return in.db.Commits.CommitSmall(ctx, parent, history.Header{Kind: history.Edit, Exact: true}, "", edits)
}

func (in Inside) CommitOnCollected(ctx context.Context, edits io.Reader, parent history.Version) (Written, error) {
	l, err := in.db.ReadLines(ctx, edits, "")
	if err != nil {
		return Written{}, err
	}
	defer l.Close()
	l.collected = true
	return l.commit(ctx, &parent)
}

// CommitOn is Commit on the root that ref stands for.
func (db *DB) CommitOn(ctx context.Context, edits io.Reader, ref, message string) (Written, error) {
	l, err := db.ReadLines(ctx, edits, message)
	if err != nil {
		return Written{}, err
	}
	defer l.Close()
	return l.Commit(ctx, ref)
}
