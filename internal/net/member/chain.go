package member

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
)

// A used token can certify any key, so a credential doesn't show that a station is the one which its token made.
// The witnesses do: each keeps a warrant on the roster, which lists the stations that it vouches for. A peer lists a
// new station once two that it lists already have vouched for it, so each is on a chain back to the founder.
// A station that has retired still counts, as the chain may pass through it. Where a link is void or was never made,
// the atlas key mends the chain with a warrant of its own, which is enough by itself.

// A Mark stands for a station in a warrant. A thief can choose only its id, and would have to match 80 bits of that.
type Mark [markedInvite + markedID]byte

const (
	markedInvite, markedID = 6, 10
	// maxMarks bounds a warrant. It is sixteen times the stations of a large fleet.
	maxMarks = 4096
)

// Mark returns the member's.
func (m Member) Mark() Mark { return Mark(slices.Concat(m.Invite[:markedInvite], m.ID[:markedID])) }

func (m Mark) compare(o Mark) int { return bytes.Compare(m[:], o[:]) }

func appendMarks(b []byte, marks []Mark) []byte {
	b = binary.AppendUvarint(b, uint64(len(marks)))
	for _, m := range slices.SortedFunc(slices.Values(marks), Mark.compare) {
		b = append(b, m[:]...)
	}
	return b
}

// readMarks reads them, in ascending order.
func readMarks(r *wire.Reader) []Mark {
	marks := make([]Mark, r.Count(len(Mark{})))
	for i := range marks {
		if r.Fill(marks[i][:]); i >= maxMarks || i > 0 && marks[i-1].compare(marks[i]) >= 0 {
			r.Fail()
			return nil
		}
	}
	return marks
}

func (s *statement) vouchesFor(m Member) bool {
	_, found := slices.BinarySearchFunc(s.marks, m.Mark(), Mark.compare)
	return found
}

// WithWarrant has the station i vouch for some members, for all others that r lists, and for those that it has
// vouched for before. The caller must know that their tokens have made those members. It returns r itself if that
// adds nothing. Only the founder vouches for itself, which starts the chain.
func (r *Roster) WithWarrant(i *Identity, now time.Time, members ...Member) (*Roster, error) {
	old, byToken := r.statements[slot{kindWarrant, i.member.Invite}], map[[markedInvite]byte]Mark{}
	var before []Mark
	if old != nil {
		before = old.marks
	}
	add := func(m Mark) { byToken[[markedInvite]byte(m[:])] = m }
	for _, m := range before {
		add(m)
	}
	for _, m := range members {
		add(m.Mark())
	}
	for _, s := range r.ofKind(kindEntry) {
		if s.member != i.member {
			add(s.member.Mark())
		}
	}
	marks := slices.SortedFunc(maps.Values(byToken), Mark.compare)
	if slices.Equal(marks, before) {
		return r, nil
	}
	return r.state(warrantStatement(i, versionAfter(old, now), marks))
}

// WithKeyWarrant has the atlas key vouch for the stations that r lists and has not revoked. It returns r itself if that
// adds nothing. A token keeps its first mark, so that two folders with the key don't take turns to replace it.
func (r *Roster) WithKeyWarrant(i *Identity, now time.Time) (*Roster, error) {
	key, err := i.needAtlasKey("vouch for the stations")
	if err != nil {
		return nil, err
	}
	old := r.statements[slot{kind: kindKeyWarrant}]
	var marks []Mark
	if old != nil {
		marks = slices.Clone(old.marks)
	}
	before := len(marks)
	for _, s := range r.ofKind(kindEntry) {
		mark := s.member.Mark()
		sameToken := func(m Mark) bool { return bytes.Equal(m[:markedInvite], mark[:markedInvite]) }
		if !r.Revoked(s.member) && !slices.ContainsFunc(marks, sameToken) {
			marks = append(marks, mark)
		}
	}
	if len(marks) == before {
		return r, nil
	}
	return r.state(signStatement(i.atlas, key, kindKeyWarrant, appendMarks(binary.AppendUvarint(nil, versionAfter(old, now)), marks)))
}

// LacksAWarrant reports whether a station that should keep one has none, as when it has missed an upgrade.
func (r *Roster) LacksAWarrant() bool {
	return slices.ContainsFunc(r.active, func(e Entry) bool { return r.KeepsWarrant(e.ID) && !r.has(kindWarrant, e.Invite) })
}

// Vouches reports whether a station's warrant has m.
func (r *Roster) Vouches(station ID, m Member) bool {
	w := r.statements[slot{kindWarrant, r.byID[station].Invite}]
	return w != nil && w.vouchesFor(m)
}

// Warrant encodes a station's warrant as a roster. It is nil if there is none.
func (r *Roster) Warrant(station Member) []byte {
	if s := r.statements[slot{kindWarrant, station.Invite}]; s != nil {
		return (&Roster{statements: map[slot]*statement{s.slot: s}}).Encode()
	}
	return nil
}

// ofKind lists statements in order of key.
func (r *Roster) ofKind(k kind) (list []*statement) {
	for at, s := range r.statements {
		if at.kind == k {
			list = append(list, s)
		}
	}
	slices.SortFunc(list, func(a, b *statement) int { return a.key.Compare(b.key) })
	return list
}

// A jury is the stations whose warrants count for a peer.
type jury struct {
	warrants []*statement
	byKey    *statement // the atlas key's, or nil
	// current is the other stations that the peer lists, and that have neither retired nor been revoked.
	current []ID
	self    ID
	// taken reports whether the peer has noted another member for a token. One warrant is then not enough.
	taken func(Member) bool
	// believed has the marks that a station vouched for while it was the only other one.
	believed *sync.Map
}

func (b *RosterStore) juryOf(r *Roster) jury {
	j := jury{taken: func(Member) bool { return false }, believed: &b.believed, byKey: r.statements[slot{kind: kindKeyWarrant}]}
	if own := b.own.Load(); own != nil {
		j.self, j.taken = own.self, own.taken
	}
	for _, s := range r.ofKind(kindEntry) {
		if s.member.ID != j.self && !r.Revoked(s.member) && !r.retired(s) {
			j.current = append(j.current, s.member.ID)
		}
	}
	for _, s := range r.ofKind(kindWarrant) {
		if !r.Revoked(s.member) || len(j.current) == 0 { // there is then nobody else to go by
			j.warrants = append(j.warrants, s)
		}
	}
	return j
}

// recalling has a station go by a warrant of its own that it has forgotten in a restore, even if it has made a newer one.
func (j jury) recalling(news []*statement) jury {
	for _, s := range news {
		if s.kind == kindWarrant && s.member.ID == j.self {
			j.warrants = append(j.warrants, s)
		}
	}
	return j
}

// vouchers returns the stations other than m that vouch for it. One key with two tokens counts once.
func (j jury) vouchers(m Member) (ids []ID) {
	for _, w := range j.warrants {
		if w.member.ID != m.ID && w.vouchesFor(m) && !slices.Contains(ids, w.member.ID) {
			ids = append(ids, w.member.ID)
		}
	}
	return ids
}

// proves reports whether two stations vouch for m, or this one or the atlas key does, or one does and there is no other to ask.
func (j jury) proves(m Member) bool {
	ids := j.vouchers(m)
	if len(ids) > 1 && len(j.current) > 0 || slices.Contains(ids, j.self) || j.byKey != nil && j.byKey.vouchesFor(m) {
		return true
	}
	_, believed := j.believed.Load(m.Mark())
	return (believed || len(ids) > 0 && !slices.ContainsFunc(j.current, func(id ID) bool { return id != ids[0] })) && !j.taken(m)
}

// believeOnly notes whom the only other station vouches for. They may serve only after another has been listed,
// and stations that don't list each other can't catch up, and so can't vouch either.
func (j jury) believeOnly() {
	for _, w := range j.warrants {
		if len(j.current) == 1 && w.member.ID == j.current[0] {
			for _, m := range w.marks {
				j.believed.Store(m, true)
			}
		}
	}
}

// hasChain is false for a roster from before there were warrants, and for one that has been lost.
// The warrant that a station has added to such a roster by itself doesn't count.
func (r *Roster) hasChain(self ID) bool {
	return slices.ContainsFunc(r.ofKind(kindWarrant), func(w *statement) bool { return w.member.ID != self || w.vouchesFor(w.member) })
}

// An ownStation is the one whose store this is.
type ownStation struct {
	self  ID
	taken func(Member) bool
}

// BelongsTo says which station's store it is, and gives it a function that reports whether that has noted another member for a token.
func (b *RosterStore) BelongsTo(self ID, taken func(Member) bool) {
	b.own.Store(&ownStation{self, taken})
}

// IsProved reports whether a member with a station's credential is listed, or will be once it has served.
func (b *RosterStore) IsProved(m Member) bool {
	r := b.Roster()
	if holder, listed := r.holder(m.Invite); listed {
		return holder == m.ID
	}
	return b.juryOf(r).proves(m)
}

// MergeFrom merges a roster, or part of one, from another peer. It leaves out what a used token can forge: the
// statements of a station that is not proved, and bars unless a listed station sends them.
func (b *RosterStore) MergeFrom(sender ID, encoded []byte) (changed bool, err error) {
	news, err := b.Roster().newsIn(encoded, func(r *Roster, s *statement) bool {
		held := r.statements[s.slot]
		return held != nil && held.print == s.print
	})
	if err != nil || len(news) == 0 {
		return false, err
	}
	return b.change(func(r *Roster) *Roster { return b.followChain(r, sender, news) })
}

// followChain takes statements in rounds, as each new station's warrant may prove more.
func (b *RosterStore) followChain(r *Roster, sender ID, news []*statement) *Roster {
	// Nothing can be proved to a peer with no chain once all its stations have left. It believes the first that it meets.
	believes := !r.hasChain(b.juryOf(r).self) && slices.ContainsFunc(news, func(s *statement) bool { return s.isEntryOf(sender) })
	for {
		_, fromStation := r.Station(sender)
		next := r.withAll(news, func(s *statement) bool { return r.isOwnWord(s) || s.kind == kindBar && fromStation })
		if next == r { // whoever has left is known by now
			j := b.juryOf(r).recalling(news)
			j.believeOnly()
			next = r.withAll(news, func(s *statement) bool {
				return s.kind == kindEntry && (j.proves(s.member) || believes && len(j.current) == 0 && !j.taken(s.member))
			}).withTrueHolders(j, news)
		}
		if next == r {
			return r
		}
		r = next
	}
}

// isOwnWord reports whether a statement needs no station to vouch for it. It is then the atlas key's, a listed
// station's about itself, or about a token that has been ended, and so lists nobody.
func (r *Roster) isOwnWord(s *statement) bool {
	holder, _ := r.holder(s.key)
	return s.credential == nil || r.isEnded(s.key) || s.kind != kindBar && holder == s.member.ID
}

// KeepsWarrant reports whether a station should. Beside the witnesses, the oldest three do. A roster from before
// there were warrants lists those, if it lists any current station.
func (r *Roster) KeepsWarrant(id ID) bool {
	oldest := r.active[:min(len(r.active), 3)]
	return slices.Contains(r.witnesses, id) || slices.ContainsFunc(oldest, func(e Entry) bool { return e.ID == id })
}

// Anchors returns the marks for a token: those of the stations that keep warrants.
func (r *Roster) Anchors() (marks []Mark) {
	for _, e := range r.active {
		if r.KeepsWarrant(e.ID) {
			marks = append(marks, Member{ID: e.ID, Invite: e.Invite}.Mark())
		}
	}
	return marks
}

// MergeAnchored takes a newcomer's first roster. anchors are the stations that its token names, from which the rest must follow.
func (b *RosterStore) MergeAnchored(sender ID, encoded []byte, anchors []Mark) error {
	blank := NewRoster(b.Roster().atlas) // a join that was cut short may have saved these very statements
	news, err := blank.newsIn(encoded, func(*Roster, *statement) bool { return false })
	if err != nil {
		return err
	}
	named := slices.DeleteFunc(slices.Clone(news), func(s *statement) bool {
		return s.kind != kindEntry || !slices.Contains(anchors, s.member.Mark())
	})
	if len(named) < len(anchors) {
		return op.Unreachable("station %s has not heard of all the stations that the token names; join at another", sender)
	}
	_, err = b.change(func(r *Roster) *Roster { return b.followChain(r.with(named), sender, news) })
	return err
}
