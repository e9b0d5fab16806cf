package directory

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A shared tag names one root for ever, so no station signs one until the witnesses have agreed on its root.
// They do so by Paxos. A witness's two votes on a name are entries, which only stations keep, so that
// they are saved, and caught up with, as all others are:
//
//  1. A station writes a ballot that beats all that it knows, and reads the entries of most witnesses.
//  2. It writes a proposal with that ballot: the root of the best proposal that it read, or else its own. It reads again.
//  3. It does that once more, as a witness may have been wiped, and have caught up before the others had the proposal.
//  4. If it has seen no better ballot, the root is agreed: whoever writes a better one will read this proposal.
//
// Version and Time number a ballot. Time is random, so that no two are equal.
const (
	ballotPrefix   = "ballot/"
	proposalPrefix = "proposal/"

	maxBallots    = 8    // in one request
	maxSharedTags = 1000 // of one member
)

var shareMethod = link.Method{Name: "directory.share", Least: member.Boat, MaxConcurrent: 1, MaxBytes: 1 << 10}

type share struct {
	Name   string
	Root   chunk.Hash    // zero to delete the tag
	Linger time.Duration `cbor:",omitempty"` // how long to wait for the stations beyond a majority
}

func (e Entry) isVote() bool {
	return strings.HasPrefix(e.Key, ballotPrefix) || strings.HasPrefix(e.Key, proposalPrefix)
}

// Share gives a settled root a tag that every member knows, or deletes the tag if root is zero.
// If it fails for want of stations, that may still come about.
func (d *Directory) Share(ctx context.Context, name string, root chunk.Hash) error {
	return d.Ashore(ctx, "have the witnesses agree on the tag "+strconv.Quote(name), func(ctx context.Context, id member.ID) error {
		e, err := link.Call[share, Entry](ctx, d.x.Node, link.Target{ID: id}, shareMethod, share{name, root, d.LingerFor(ctx, id)})
		if err == nil {
			err = d.take(ctx, e)
		}
		return err
	})
}

// serveShare returns the tag's entry once most witnesses have it. It may be asked again after any failure.
func (d *Directory) serveShare(ctx context.Context, from member.Member, q share) (e Entry, err error) {
	if !utf8.ValidString(q.Name) && !q.Root.IsZero() {
		return e, op.BadInput("%q can't be a tag, as it is not UTF-8", q.Name)
	}
	if err := d.load(); err != nil { // the entry that can't be read may be this tag's
		return e, err
	}
	if err := d.hear(ctx); err != nil {
		return e, err
	}
	if q.Root.IsZero() {
		e, err = d.deletion(q.Name, from)
	} else {
		e, err = d.tagging(ctx, q.Name, q.Root.String(), from.ID)
	}
	if err == nil {
		_, err = d.merge(e)
	}
	if err == nil && e.moves(d.get(e.Key)) {
		err = op.Unreachable("the stations differ on the tag %q", q.Name)
	}
	if err == nil {
		err = d.announce(ctx, e, min(cmp.Or(q.Linger, stationTimeout), stationTimeout))
	}
	if err == nil && !q.Root.IsZero() && e.Value != q.Root.String() {
		err = errTaken(q.Name)
	}
	return e, err
}

// announce has most witnesses endorse a tag, and then tells every station of it all.
func (d *Directory) announce(ctx context.Context, tag Entry, linger time.Duration) error {
	d.endorse()
	if err := d.tellWitnesses(ctx, tag); err != nil {
		return err
	}
	return d.tell(ctx, majority(d.x.Rosters.Roster().Witnesses()), linger, append(d.endorsements(tag), tag)...)
}

// tellWitnesses has most witnesses save an entry, and then takes in all of theirs.
func (d *Directory) tellWitnesses(ctx context.Context, e Entry) error {
	witnesses := d.x.Rosters.Roster().Witnesses()
	return d.poll(ctx, witnesses, majority(witnesses), 0, func(ctx context.Context, id member.ID) (bool, error) {
		return d.exchange(ctx, id, e)
	})
}

func errTaken(name string) error {
	return op.BadInput("the shared tag %q names another root; choose another name", name)
}

func (d *Directory) sign(e Entry, owner member.ID) Entry {
	e.Owner, e.Credential = owner, d.x.Self.Credential()
	e.Signature = d.x.Self.Sign(e.message())
	return e
}

func (d *Directory) deletion(name string, by member.Member) (Entry, error) {
	switch old := d.get(tagPrefix + name); {
	case strings.HasPrefix(old.Value, deletedMark) && old.Owner == by.ID: // the answer to its first request may have been lost
		return old, nil
	case old.Value == "" || strings.HasPrefix(old.Value, deletedMark):
		return old, op.BadInput("there is no shared tag %q", name)
	case old.Owner != by.ID && by.Role != member.Station:
		return old, op.BadInput("member %s shared the tag %q, and only that member or a station can delete it", old.Owner, name)
	default:
		return d.sign(d.successor(old.Key, deletedMark+old.Value), by.ID), nil
	}
}

// tagging returns the entry for a name. That is another member's, if the witnesses turn out to have agreed on its root.
func (d *Directory) tagging(ctx context.Context, name, root string, owner member.ID) (Entry, error) {
	switch old := d.get(tagPrefix + name); {
	case old.Value == root:
		return old, nil
	case old.root() == root:
		return d.sign(d.successor(old.Key, root), owner), nil
	case strings.HasPrefix(old.Value, deletedMark):
		return old, op.BadInput("the shared tag %q named another root before it was deleted, and may have been cited; choose another name", name)
	case old.Value != "":
		return old, errTaken(name)
	case old.Key == "" && len(slices.DeleteFunc(d.list(tagPrefix), func(t Entry) bool { return t.Owner != owner })) >= maxSharedTags:
		return old, op.BadInput("a member can share at most %d tags", maxSharedTags)
	}
	e := d.successor(tagPrefix+name, "") // before the vote, so that it undoes no deletion that comes after that
	agreed, err := d.agree(ctx, name, root, owner)
	e.Value = agreed.Value
	return d.sign(e, agreed.Owner), err
}

// agree returns the proposal that the witnesses have agreed on for a name.
func (d *Directory) agree(ctx context.Context, name, root string, owner member.ID) (Entry, error) {
	for try := range maxBallots {
		ballot := d.successor(ballotPrefix+name, "")
		ballot.Time = rand.Int64()
		ballot = d.sign(ballot, owner)
		won, err := d.vote(ctx, ballot, ballot)
		if won {
			best := d.get(proposalPrefix + name)
			if d.isCollected(best.Value) { // a tag would have retained it, so that proposal has come to nothing
				best = Entry{}
			}
			proposal := Entry{Key: proposalPrefix + name, Value: cmp.Or(best.Value, root), Version: ballot.Version, Time: ballot.Time}
			proposal = d.sign(proposal, cmp.Or(best.Owner, owner))
			if won, err = d.vote(ctx, ballot, proposal); won {
				won, err = d.vote(ctx, ballot, proposal)
			}
			if won {
				return proposal, nil
			}
		}
		if err == nil {
			err = op.Sleep(ctx, rand.N(20*time.Millisecond<<try))
		}
		if err != nil {
			return Entry{}, err
		}
	}
	return Entry{}, op.Unreachable("other members are sharing the tag %q just now; try again", name)
}

func (d *Directory) isCollected(root string) bool {
	hash, _ := chunk.ParseHash(root) // no root has the zero hash
	named, _, _ := history.Names{Store: d.x.Store}.Get(hash)
	return named.Collected
}

// vote has most witnesses save an entry, and reports whether none of them then had a better ballot.
func (d *Directory) vote(ctx context.Context, ballot, e Entry) (won bool, err error) {
	if _, err = d.merge(e); err == nil {
		err = d.tellWitnesses(ctx, e)
	}
	return err == nil && bytes.Equal(d.get(ballot.Key).Signature, ballot.Signature), err
}
