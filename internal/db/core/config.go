package core

import (
	"context"
	"time"

	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/index"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// Config is what a database is made of. The caller owns the store and the space.
type Config struct {
	Store   *chunk.Store
	Space   *extsort.Space
	Bits    int            // one key in 2^Bits is an anchor
	Signer  history.Signer // nil if this peer may not write
	Network Network        // nil if there are no other peers
	Shore   Shore          // nil if queries are to read all that their keys select
	// Ashore is set for a peer that is always in touch, and so need not hold what its pending edits depend on.
	Ashore bool
	// Authorize refuses a run whose author was never allowed to write.
	Authorize func(*history.Run) error
	// Revoked, unless it is nil, reports whether this peer knows a member to be revoked.
	Revoked func(member.Member) bool
	// Retired, unless it is nil, reports whether this peer is a station that has left the roster.
	Retired func() bool
	// NoteDir is a folder that does not survive a reboot and is not part of any
	// backup; see head.Continuity. If it is empty, each process starts a new writer.
	NoteDir string
	// HadHead says that the folder is not new, so that a store without a head has lost it.
	HadHead bool
	// Salvage opens a store only to get its commits out, with neither Bits nor a Signer. It must have a head.
	Salvage bool
	// Place differs between a folder and a copy of it, as far as that can be told.
	Place string
	// Restored says that a backup has been copied over the folder, which leaves its Place as it is.
	Restored bool
	// BeforeLeaving, unless it is nil, is called before commits that no other peer has had go to one.
	BeforeLeaving func()
	// HasSeal, unless it is nil, reports whether this peer holds the seal of a settled root.
	HasSeal func(chunk.Hash) bool
	// Online reports whether this peer is in touch with a station. It may be nil if HasSeal is.
	Online func() bool
	// OthersWrite, unless it is nil, reports whether another member may have made roots. Only a peer that is alone asks.
	OthersWrite func() bool
	// MetAuthor, unless it is nil, is told of each member that is found to be some writer's.
	MetAuthor func(member.Member)
	// Shared has the tags that all members know, or is nil.
	Shared SharedTags
	// AwaitHead, unless it is nil, returns once the head may be read. It is called with no lock held.
	AwaitHead func(context.Context) error
	// BeforeHeadMoves, unless it is nil, is called before a sync or a swap adds a version's commits to the head, which
	// stays as it is if the call fails. It may read and fetch, and is called without the write lock.
	// A sync that adds nothing calls it too, so that it can make up for what it has missed.
	BeforeHeadMoves func(context.Context, history.Version) error
	// Trees, unless it is nil, returns more plain trees that a collection must keep whole.
	Trees func() ([]chunk.Hash, error)
	// Now is the clock by which commits are dated; nil for the system's. It may be wrong.
	Now func() time.Time
}

// A Shore has the custodians of a question's segments answer it.
type Shore interface {
	Ask(ctx context.Context, reader fetch.Reader, q sift.Question) (sift.Outcome, error)
}

// SharedTags name settled roots for every member.
type SharedTags interface {
	Tags() map[string]chunk.Hash
	// Seek asks ashore for a tag that Tags lacks. It fails unless the tag is then there, or is known not to exist.
	Seek(ctx context.Context, name string) error
	// Moved returns the tags that have changed their roots, each with its earlier one, until the user accepts that.
	Moved() (map[string]chunk.Hash, error)
}

// A Network is the other peers.
type Network interface {
	fetch.Remote
	// Weigh is Estimate, with the stored bytes too.
	Weigh(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error)
	// Runs describes runs that cover the stretches. Nothing in the answer has been checked.
	Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error)
	// Vouched returns those of the descriptions that two stations say are true, or the atlas's only one.
	Vouched(ctx context.Context, runs []history.Info) []history.Info
	// Locate returns the roots that other peers know by a prefix of hex digits, unchecked.
	// If too few stations answer to tell whether a root is gone, it charges the command for its wait since the last news.
	Locate(ctx context.Context, prefix string) ([]history.Named, error)
	// AnyHasCollected reports whether some other station has collected a root, so that a read of it may well be in vain.
	AnyHasCollected(ctx context.Context, root chunk.Hash) bool
	// Rebuild makes as many of an order's segments as it can get recipes for. own
	// has the entries of the records that the order's pending commits edit.
	Rebuild(ctx context.Context, order recipe.Order, own *extsort.Set) error
	// WeighRecipes returns about how many bytes Rebuild would fetch.
	WeighRecipes(ctx context.Context, order recipe.Order) (int64, error)
}
