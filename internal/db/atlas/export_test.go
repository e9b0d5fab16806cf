package atlas

import (
	"context"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// The tests are an external package, so that they can use those over atlas. This is all that they see of its inside.

const (
	SmallCommitBytes = smallCommitBytes
	PartBytes        = partBlocks * blockBytes
	LargeRun         = largeRun
	StartsAtOnce     = startsAtOnce
	LookupKeys       = lookupKeys

	StateKey, KeepPrefix, PinsKey, TagPrefix = stateKey, keepPrefix, pinsKey, tagPrefix
)

var (
	KeepKey     = keepKey
	TellsOfPast = tellsOfPast
)

type Inside struct{ db *DB }

func (db *DB) Inside() Inside { return Inside{db} }

// OwnWriter returns the last commit of this folder's writer of edits.
func (db *DB) OwnWriter() own { return db.state.Own }

// GoOnAs has this folder continue a writer, as a copy of a machine with its memory would.
func (db *DB) GoOnAs(last own) { db.state.Own, db.continuity.last = last, last.Tip }

func (in Inside) SetHead(v history.Version)  { in.db.state.Head = v }
func (in Inside) SetSigner(s history.Signer) { in.db.cfg.Signer = s }
func (in Inside) WriteMu() *op.Lock          { return &in.db.writeMu }
func (in Inside) KeepMu() *op.Lock           { return &in.db.keepMu }
func (in Inside) Ancestry() history.Ancestry { return in.db.ancestry }

// FreshAncestry returns one that remembers no runs.
func (in Inside) FreshAncestry() history.Ancestry {
	return history.NewAncestry(in.db.reader, in.db.store, library{in.db})
}

func (in Inside) HashOf(ctx context.Context, v history.Version) (chunk.Hash, error) {
	return in.db.hashOf(ctx, v)
}

func (in Inside) MergeRoots(ctx context.Context, a, b history.Root) (history.Root, error) {
	return in.db.mergeRoots(ctx, a, b)
}

func (in Inside) StandIn(ctx context.Context, h chunk.Hash) (history.Version, error) {
	return in.db.standIn(ctx, h, nil)
}

func (in Inside) CoverLocally(ctx context.Context, base history.Root, tips []history.Tip) ([]history.Part, []history.Stretch, error) {
	return in.db.coverLocally(ctx, base, tips, nil)
}

func (in Inside) PrepareParent(ctx context.Context, parent history.Version) error {
	return in.db.prepareParent(ctx, parent, func() error { return nil })
}

// CommitUnchecked commits edits whether or not they make sense, or the head can then be read.
func (in Inside) CommitUnchecked(ctx context.Context, parent history.Version, edits [][]byte) (chunk.Hash, error) {
	return in.db.commitSmall(ctx, parent, history.Header{Kind: history.Edit, Exact: true}, "", edits)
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
