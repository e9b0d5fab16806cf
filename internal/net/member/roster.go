package member

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
)

const rosterVersion = 1

var (
	// ErrRevoked reports a member that the atlas key has revoked.
	ErrRevoked = errors.New("revoked")
	// ErrTokenUsed reports a station whose token another station redeemed first.
	ErrTokenUsed = errors.New("its token was already used by another station")
)

// Entry is what the roster says of one station.
type Entry struct {
	ID      ID
	Invite  ID
	Addr    string // empty until it first serves
	Site    string // empty if unknown
	Joined  time.Time
	Version uint64
	Retired bool
}

// A Roster lists an atlas's stations and revocations, and its number of copies.
// It is an immutable set of
// self-verifying statements, so it may come from anyone (see RosterStore.MergeFrom), and rosters merge to
// the same result in any order. Callers must not change the slices that it returns.
type Roster struct {
	atlas      ID
	statements map[slot]*statement
	homes      *Homes // of the store that it came from, or nil

	// The rest is derived from the statements.
	digest         chunk.Hash
	byID           map[ID]Entry
	active, former []Entry // oldest first
	placement      placement
	witnesses      []ID
	succession     []ID
}

// NewRoster returns the roster of an atlas with no station yet.
func NewRoster(atlas ID) *Roster { return newRoster(atlas, map[slot]*statement{}) }

func newRoster(atlas ID, statements map[slot]*statement) *Roster {
	r := &Roster{atlas: atlas, statements: statements, byID: make(map[ID]Entry)}
	r.digest = chunk.Sum(r.Encode())
	var entries []*statement
	for _, s := range statements {
		if s.kind == kindEntry && !r.Revoked(s.member) {
			entries = append(entries, s)
		}
	}
	slices.SortFunc(entries, func(a, b *statement) int {
		return cmp.Or(cmp.Compare(a.joined, b.joined), a.key.Compare(b.key))
	})
	for _, s := range entries {
		r.list(s)
	}
	if n := len(r.former); len(r.active) == 0 && n > 0 {
		// Retirements that were made apart have left nobody. The newest stays until another joins, as the older ones are likelier to be gone.
		last := r.former[n-1]
		last.Retired = false
		r.byID[last.ID], r.active, r.former = last, []Entry{last}, r.former[:n-1]
	}
	setting, changed := r.copiesSetting()
	r.placement = newPlacement(r.active, CopiesFor(setting, len(r.active)), changed)
	r.witnesses = r.placement.witnesses()
	r.succession = r.placement.after(r.witnesses)
	return r
}

func (r *Roster) list(s *statement) {
	e := Entry{
		ID: s.member.ID, Invite: s.key, Addr: s.addr, Site: s.site,
		Joined: time.Unix(0, s.joined), Version: s.version,
	}
	e.Retired = r.retired(s)
	if _, listed := r.byID[e.ID]; listed {
		return // one key with two tokens must not count as two copies
	}
	r.byID[e.ID] = e
	if e.Retired {
		r.former = append(r.former, e)
	} else {
		r.active = append(r.active, e)
	}
}

func (r *Roster) retired(entry *statement) bool {
	leave := r.statements[slot{kindLeave, entry.key}]
	return leave != nil && leave.member.ID == entry.member.ID || r.has(kindRetire, entry.key)
}

func (r *Roster) has(k kind, key ID) bool { return r.statements[slot{k, key}] != nil }

// Digest is equal for equal rosters.
func (r *Roster) Digest() chunk.Hash { return r.digest }

// Stations lists the active stations, oldest first.
func (r *Roster) Stations() []Entry { return slices.Clip(r.active) }

// Former lists the retired stations, which keep nothing new but may still be read.
func (r *Roster) Former() []Entry { return slices.Clip(r.former) }

// HasLeft reports whether a station has itself said that it has retired. One that was retired out of reach may still be at work.
func (r *Roster) HasLeft(e Entry) bool {
	leave := r.statements[slot{kindLeave, e.Invite}]
	return leave != nil && leave.member.ID == e.ID
}

// RevokedStations lists the stations that have been revoked, in order of invite key.
func (r *Roster) RevokedStations() (revoked []Member) {
	for _, s := range r.statements {
		if s.kind == kindEntry && r.Revoked(s.member) {
			revoked = append(revoked, s.member)
		}
	}
	slices.SortFunc(revoked, func(a, b Member) int { return a.Invite.Compare(b.Invite) })
	return revoked
}

// Listed counts the stations that the roster has ever listed, retired and revoked ones too.
func (r *Roster) Listed() (n int) {
	for at := range r.statements {
		if at.kind == kindEntry {
			n++
		}
	}
	return n
}

// ListsMoreThan reports whether r lists a station whose token an encoded roster knows nothing of.
func (r *Roster) ListsMoreThan(encoded []byte) bool {
	theirs, _ := parseStatements(encoded)
	shared := slices.DeleteFunc(theirs, func(s *statement) bool { return s.kind != kindEntry || !r.has(kindEntry, s.key) })
	return len(shared) < r.Listed()
}

// Station finds an active or retired station. Revoked ones are not found.
func (r *Roster) Station(id ID) (Entry, bool) {
	e, ok := r.byID[id]
	return e, ok
}

// SiteOf returns a station's site, or "".
func (r *Roster) SiteOf(id ID) string { return r.byID[id].Site }

// Revoked reports whether m is revoked, or came from the same token as a
// member that is.
func (r *Roster) Revoked(m Member) bool {
	if r.names(m.ID) || r.names(m.Invite) || r.has(kindBar, m.Invite) {
		return true
	}
	holder := r.statements[slot{kindEntry, m.Invite}]
	return holder != nil && r.names(holder.member.ID)
}

// Admit says why a member with a true credential must not be served, or nil.
func (r *Roster) Admit(m Member) error {
	if r.Revoked(m) {
		return fmt.Errorf("%s %s is %w", m.Role, m.ID, ErrRevoked)
	}
	if holder := r.statements[slot{kindEntry, m.Invite}]; holder != nil && holder.member.ID != m.ID {
		return fmt.Errorf("station %s: %w, %s; ask for a new one", m.ID, ErrTokenUsed, holder.member.ID)
	}
	return nil
}

// Encode returns the roster's canonical bytes.
func (r *Roster) Encode() []byte {
	size := 1 + binary.MaxVarintLen64
	for _, s := range r.statements {
		size += 2 + len(s.raw)
	}
	b := binary.AppendUvarint(append(make([]byte, 0, size), rosterVersion), uint64(len(r.statements)))
	for _, at := range slices.SortedFunc(maps.Keys(r.statements), slot.compare) {
		b = wire.AppendBytes(b, r.statements[at].raw)
	}
	return b
}

// MergeEncoded merges an encoded roster, verifying only the statements that are news.
func (r *Roster) MergeEncoded(b []byte) (*Roster, error) {
	news, err := r.newsIn(b, (*Roster).knows)
	if err != nil {
		return nil, err
	}
	return r.with(news), nil
}

// newsIn returns the statements of an encoded roster that are not old, with their signatures checked.
func (r *Roster) newsIn(b []byte, old func(*Roster, *statement) bool) ([]*statement, error) {
	if chunk.Sum(b) == r.digest {
		return nil, nil
	}
	all, err := parseStatements(b)
	if err != nil {
		return nil, fmt.Errorf("reading a roster: %w", err)
	}
	news := slices.DeleteFunc(all, func(s *statement) bool { return old(r, s) })
	for _, s := range news {
		if err := s.verify(r.atlas); err != nil {
			return nil, fmt.Errorf("reading a roster: %w", err)
		}
	}
	return news, nil
}

// parseStatements checks all of an encoded roster but its signatures.
func parseStatements(b []byte) ([]*statement, error) {
	r := wire.NewReader(b)
	if r.Byte() != rosterVersion {
		r.Fail()
	}
	all := make([]*statement, r.Count(ed25519.SignatureSize))
	revoked := make(map[shortID]bool)
	for i := range all {
		s, err := parseStatement(r.Bytes())
		if err != nil || i > 0 && all[i-1].compare(s.slot) >= 0 {
			return nil, wire.ErrMalformed
		}
		if s.kind == kindRevoke {
			revoked[s.key.short()] = true
		} else if s.kind == kindBar && !revoked[s.member.ID.short()] {
			return nil, fmt.Errorf("it bars the token of %s, which is not revoked", s.member.ID)
		}
		all[i] = s
	}
	return all, r.Close()
}

// knows reports whether adding s would change nothing.
func (r *Roster) knows(s *statement) bool {
	old := r.statements[s.slot]
	return old != nil && !s.beats(old)
}

// with adds statements of distinct slots that r does not know.
func (r *Roster) with(news []*statement) *Roster {
	if len(news) == 0 {
		return r
	}
	statements := maps.Clone(r.statements)
	for _, s := range news {
		statements[s.slot] = s
	}
	return r.restated(statements)
}

// restated returns the roster of the same atlas and peer that has other statements.
func (r *Roster) restated(statements map[slot]*statement) *Roster {
	next := newRoster(r.atlas, statements)
	next.homes = r.homes
	return next
}

// Merge returns all that either roster knows: r itself if o adds nothing, as a
// roster of another atlas never does.
func (r *Roster) Merge(o *Roster) *Roster {
	if o.digest == r.digest || o.atlas != r.atlas {
		return r
	}
	return r.with(slices.DeleteFunc(slices.Collect(maps.Values(o.statements)), r.knows))
}

// state adds a statement made on this peer.
func (r *Roster) state(raw []byte) (*Roster, error) {
	s, err := parseStatement(raw)
	if err == nil {
		err = s.verify(r.atlas)
	}
	if err != nil {
		return nil, err
	}
	if r.knows(s) {
		return r, nil
	}
	return r.with([]*statement{s}), nil
}

// WithStation lists i at an address and site; it returns r itself if r already
// does. A station calls it again after every merge, because a restored disk
// with a slow clock may have made an entry that lost to one it had forgotten.
// A retired station stays retired.
func (r *Roster) WithStation(i *Identity, addr, site string, now time.Time) (*Roster, error) {
	if i.Role() != Station {
		return nil, fmt.Errorf("%s is a %s: only stations are listed in the roster", i.ID(), i.Role())
	}
	if len(addr) > maxName || len(site) > maxName {
		return nil, op.BadInput("an address or site name may have %d bytes at most", maxName)
	}
	old := r.statements[slot{kindEntry, i.member.Invite}]
	if old != nil && old.member.ID != i.ID() {
		return nil, r.Admit(i.member)
	}
	next := r
	if old == nil || old.addr != addr || old.site != site {
		var err error
		if next, err = r.state(entryStatement(i, old, addr, site, now)); err != nil {
			return nil, err
		}
	}
	if err := next.Admit(i.member); err != nil {
		return nil, err
	}
	return next, nil
}

// entry finds a station's entry by full or short id, or returns nil.
func (r *Roster) entry(id ID) *statement {
	for _, s := range r.statements {
		if s.kind == kindEntry && s.member.ID.short() == id.short() {
			return s
		}
	}
	return nil
}

// Lists reports whether the roster has ever listed a station, by full or short id.
func (r *Roster) Lists(id ID) bool { return r.entry(id) != nil }

// WithRetired retires a station for good, by full or short id. A station may
// retire itself; the holder of the atlas key may retire any.
func (r *Roster) WithRetired(i *Identity, id ID) (*Roster, error) {
	s := r.entry(id)
	if s == nil {
		return nil, op.BadInput("%s is not a station in this peer's roster: sync, or check the id", id)
	}
	if s.member.ID == i.ID() {
		return r.state(signStatement(i.atlas, i.key, kindLeave, i.credential))
	}
	key, err := i.needAtlasKey("retire another station")
	if err != nil {
		return nil, err
	}
	return r.state(signStatement(i.atlas, key, kindRetire, s.key[:]))
}

// WithRevoked revokes a member or an invite key for good, by full or short id.
// A station's invite key is barred with it. The roster doesn't list boats or
// readers, so theirs is barred by whoever knows it: see WithBarred.
func (r *Roster) WithRevoked(i *Identity, id ID) (*Roster, error) {
	key, err := i.needAtlasKey("revoke")
	if err != nil {
		return nil, err
	}
	if id.short() == i.ID().short() || id.short() == i.member.Invite.short() {
		return nil, op.BadInput("%s is this peer, which could then tell nobody: move %s to another member's folder and revoke from there", id, atlasKeyFile)
	}
	next, err := r.state(signStatement(i.atlas, key, kindRevoke, id[:len(shortID{})]))
	if s := r.entry(id); s != nil && err == nil {
		next = next.WithBarred(s.credential)
	}
	return next, err
}

// WithBarred bars the invite key of a revoked member, so that its token makes
// no new one. The caller must know that the token made this member, as it can certify any key. It returns r itself
// if the credential is false, its member is not revoked, or its invite is barred already.
func (r *Roster) WithBarred(credential []byte) *Roster {
	if m, ok := claim(credential); ok && r.names(m.ID) && !r.has(kindBar, m.Invite) {
		if next, err := r.state(barStatement(credential)); err == nil {
			return next
		}
	}
	return r
}
