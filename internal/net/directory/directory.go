// Package directory holds what people call things in an atlas: the names of
// members, and the tags that they share. It also knows when each member last called.
//
// Names and tags are a set of signed entries, so they may come from anyone, and
// merge to the same set in any order. Members keep them, to have them
// at sea. They are no part of a root, and nothing that settles depends on them.
package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

const (
	notePrefix = "directory/"
	namePrefix = "name/" // and an invite key, so that a name can be given before its member joins
	tagPrefix  = "tag/"

	// deletedMark precedes the root in the value of a deleted tag, whose name can never mean another.
	deletedMark = "deleted "

	MaxName = 64 // characters
)

// An Entry gives a key its value. The atlas key signs names, and a station signs tags.
type Entry struct {
	Key, Value string    // a deleted tag's value has deletedMark or, if an older build deleted it, is empty
	Owner      member.ID // who shared a tag
	Version    uint64    // more than that of the entry which it replaces; a name's is at least the Unix time in seconds
	Time       int64     // Unix milliseconds
	Credential []byte    // of the station
	Signature  []byte
}

func (e Entry) message() []byte {
	b := wire.AppendBytes(wire.AppendBytes([]byte("tidewater directory\x00"), e.Key), e.Value)
	return binary.AppendVarint(binary.AppendUvarint(append(b, e.Owner[:]...), e.Version), e.Time)
}

// beats orders the entries of one key. Of two with one version, the earlier stands.
func (e Entry) beats(o Entry) bool {
	return cmp.Or(cmp.Compare(e.Version, o.Version), cmp.Compare(o.Time, e.Time), bytes.Compare(e.Signature, o.Signature)) > 0
}

// root returns the root that a tag names, or did until it was deleted.
func (e Entry) root() string { return strings.TrimPrefix(e.Value, deletedMark) }

// moves reports whether e would have a tag name another root than held does, or free its name.
func (e Entry) moves(held Entry) bool {
	return strings.HasPrefix(held.Key, tagPrefix) && held.root() != "" && e.root() != held.root()
}

// leavesRoom reports whether e can have a successor. True versions are far below it,
// and the limit rises with the time, so that not even a hostile station has the last word.
func (e Entry) leavesRoom() bool { return e.Version <= 1<<32+uint64(max(time.Now().UnixMilli(), 0)) }

func (e Entry) fingerprint() uint64 {
	sum := chunk.Sum(e.Signature)
	return binary.BigEndian.Uint64(sum[:])
}

func (e Entry) genuine(atlas member.ID) bool {
	if strings.HasPrefix(e.Key, namePrefix) {
		return len(e.Credential) == 0 && atlas.Verify(e.message(), e.Signature)
	}
	station, err := member.Verify(atlas, e.Credential)
	if strings.HasPrefix(e.Key, endorsementPrefix) && !strings.HasPrefix(e.Key, endorsementsOf(station.ID)) {
		return false
	}
	return err == nil && station.Role == member.Station && station.ID.Verify(e.message(), e.Signature)
}

// A Directory is one peer's copy. It is safe for concurrent use.
type Directory struct {
	untold untoldCalls
	x      *exchange.Exchange
	load   func() error // most commands never need the entries

	checkTimeout time.Duration // of crossCheck, beyond its round trips

	joined   func() ([]member.Member, error) // nil unless this peer is a station
	caughtUp atomic.Pointer[func() bool]     // nil until this peer works as a station
	doubt    atomic.Pointer[func() bool]     // nil until this peer is opened as one

	unsaved  sync.Map   // key → Entry; see holdNames
	fetching sync.Mutex // held by FetchWanted

	mu        sync.Mutex
	entries   map[string]Entry
	prints    map[uint64]Entry // the same by fingerprint, or nil if they have changed since; it is never written to
	interest  interest
	unfetched bool   // there are new wants for FetchWanted
	digest    uint64 // of the entries, or 0 if they have changed since
}

// New returns the directory in x's store.
func New(x *exchange.Exchange) *Directory {
	d := &Directory{x: x, checkTimeout: hedgeDelay, entries: map[string]Entry{}}
	d.load = sync.OnceValue(func() error {
		d.interest, _, _ = history.ReadMeta[interest](x.Store, interestKey) // names are wanted again as they are shown
		return history.ScanMeta(x.Store, notePrefix, func(_ string, e Entry) error {
			if e.leavesRoom() {
				d.entries[e.Key] = e
			}
			return nil
		})
	})
	return d
}

// SetCaughtUp gives a station's directory the function behind CaughtUp, or nil while it is not at work.
func (d *Directory) SetCaughtUp(f func() bool) { d.caughtUp.Store(&f) }

// SetDoubt gives a station's directory a function that reports whether it may lack entries or members that most witnesses once had.
func (d *Directory) SetDoubt(f func() bool) { d.doubt.Store(&f) }

func (d *Directory) inDoubt() bool {
	f := d.doubt.Load()
	return f != nil && (*f)()
}

// knows reports whether this station's word counts towards a majority.
func (d *Directory) knows() bool { return d.CaughtUp() && !d.inDoubt() }

// CaughtUp reports whether this peer is a station that has all that it ever acknowledged, so that it may
// count towards a majority. An answer asks it before it reads the entries.
func (d *Directory) CaughtUp() bool {
	if f := d.caughtUp.Load(); f != nil && *f != nil {
		return (*f)()
	}
	return d.x.Rosters.IsOnly(d.x.Self.ID())
}

func (d *Directory) get(key string) Entry {
	_ = d.load() // what can't be read comes again with the next exchange
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.entries[key]
}

// list returns the entries whose keys start with prefix, in no order.
func (d *Directory) list(prefix string) (found []Entry) {
	_ = d.load()
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, e := range d.entries {
		if strings.HasPrefix(key, prefix) {
			found = append(found, e)
		}
	}
	return found
}

// merge saves those of a station's entries, or of this peer's own, that are news, and returns them.
func (d *Directory) merge(entries ...Entry) (news []Entry, err error) {
	return d.mergeFrom(member.Station, entries)
}

func (d *Directory) mergeFrom(sender member.Role, entries []Entry) (news []Entry, err error) {
	for _, e := range entries {
		if !e.replaces(d.get(e.Key)) {
			continue
		} else if !e.genuine(d.x.Self.Atlas()) {
			return nil, op.BadInput("the directory entry %.80q has a false signature", e.Key)
		}
		// A boat may bring back a tag that the shore has lost. But only a station that
		// has caught up knows who is revoked, and what a revoked key signs now looks like what it signed before.
		if sender == member.Station || strings.HasPrefix(e.Key, namePrefix) || !e.isVote() && d.CaughtUp() && d.signerListed(e) {
			news = append(news, e)
		}
	}
	if err := d.save(news, Entry.replaces); err != nil {
		return nil, err
	}
	return news, nil
}

// save stores those of some genuine entries that replace what is held.
func (d *Directory) save(news []Entry, replaces func(e, held Entry) bool) error {
	if len(news) == 0 {
		return nil
	}
	believed := map[string]bool{}
	for _, e := range news {
		if held := d.get(e.Key); e.moves(held) {
			believed[e.Key] = d.wasBelieved(held)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var b chunk.Batch
	saved := map[string]Entry{}
	for _, e := range news {
		old, again := saved[e.Key]
		if !again {
			old = d.entries[e.Key]
		}
		if replaces(e, old) {
			saved[e.Key] = e
			b.Set(notePrefix+e.Key, history.Marshal(e))
			if believed[e.Key] && !again && e.moves(old) {
				noteMove(&b, old)
			}
		}
	}
	if err := d.persist(&b); err != nil {
		return err
	}
	maps.Copy(d.entries, saved) // only now, as whoever sees an entry at a station takes it to be on disk
	d.digest, d.prints = 0, nil
	return nil
}

// replaces reports whether e takes the place of the entry that is held. No one station's word gives a tag another root: see arbitrate.
func (e Entry) replaces(held Entry) bool { return e.leavesRoom() && !e.moves(held) && e.beats(held) }

// signerRevoked is also true of a second member that a station's token has made.
func (d *Directory) signerRevoked(e Entry) bool {
	return d.x.Rosters.Roster().Admit(member.Claimed(e.Credential)) != nil
}

// signerListed reports whether a station of the roster signed e. A credential alone may come from a used token.
func (d *Directory) signerListed(e Entry) bool {
	_, listed := d.x.Rosters.Roster().Station(member.Claimed(e.Credential).ID)
	return listed && !d.signerRevoked(e)
}

func (d *Directory) successor(key, value string) Entry {
	return Entry{Key: key, Value: value, Version: d.get(key).Version + 1, Time: time.Now().UnixMilli()}
}

// Digest is the same for two peers that have the same entries.
func (d *Directory) Digest() uint64 {
	_ = d.load()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.digest == 0 {
		d.digest = 1
		for _, e := range d.entries {
			d.digest += e.fingerprint()
		}
	}
	return d.digest
}

// Name returns the name of the member that an invite key admits, or "".
func (d *Directory) Name(invite member.ID) string { return d.shown(namePrefix + invite.Hex()).Value }

// HasNames reports whether any member has one.
func (d *Directory) HasNames() bool { return d.hasManyNames() || len(d.list(namePrefix)) > 0 }

// Find returns the invite key that has a name, whatever its case. A revoked
// member's name may be given again, and then means the new member.
func (d *Directory) Find(name string) (invite member.ID, found bool) {
	for _, e := range d.list(namePrefix) {
		id, err := member.ParseID(strings.TrimPrefix(e.Key, namePrefix))
		if err == nil && strings.EqualFold(e.Value, name) && (!found || !d.revoked(id)) {
			invite, found = id, true
		}
	}
	return invite, found
}

// Ambiguous reports whether several members that are not revoked have a name. Folders that didn't know of each other's may have given it.
func (d *Directory) Ambiguous(name string) bool {
	bearers := 0
	for _, e := range d.list(namePrefix) {
		id, err := member.ParseID(strings.TrimPrefix(e.Key, namePrefix))
		if err == nil && strings.EqualFold(e.Value, name) && !d.revoked(id) {
			bearers++
		}
	}
	return bearers > 1
}

func (d *Directory) revoked(invite member.ID) bool {
	return d.x.Rosters.Roster().Revoked(member.Member{Invite: invite})
}

// CheckName says why a text can't be a member's name, or returns nil.
func CheckName(name string) error {
	_, notID := member.ParseID(name)
	if notID == nil || name == "" || utf8.RuneCountInString(name) > MaxName || name != strings.TrimSpace(name) ||
		!utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return op.BadInput("%q can't be a name: use 1 to %d printable characters, and nothing that looks like an id", name, MaxName)
	}
	return nil
}

// SetName names the member that an invite key admits. It needs the atlas key, and tells no other peer.
func (d *Directory) SetName(invite member.ID, name string) (e Entry, err error) {
	if err := CheckName(name); err != nil {
		return e, err
	}
	if other, taken := d.Find(name); taken && other != invite && !d.revoked(other) {
		return e, op.BadInput("the name %q has been given already; choose another, or revoke it first", name)
	}
	e = d.successor(namePrefix+invite.Hex(), name)
	e.Version = max(e.Version, uint64(max(e.Time/1000, 0))) // so that it also replaces those that this peer has not heard of
	if e.Signature, err = d.x.Self.SignAsAtlas("name a member", e.message()); err == nil {
		_, err = d.merge(e)
	}
	return e, err
}

// Tags returns the settled root of each shared tag that can be believed.
func (d *Directory) Tags() map[string]chunk.Hash {
	tags := map[string]chunk.Hash{}
	for _, e := range d.list(tagPrefix) {
		if root, err := chunk.ParseHash(e.Value); err == nil && !d.unproved(e) {
			tags[strings.TrimPrefix(e.Key, tagPrefix)] = root
		}
	}
	return tags
}

// Named reports whether a shared tag names a root, or did until it was deleted.
func (d *Directory) Named(name string, root chunk.Hash) bool {
	return d.get(tagPrefix+name).root() == root.String()
}
