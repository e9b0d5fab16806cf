package seal

import (
	"slices"
	"sync"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// The store's metadata that this package owns.
const (
	notePrefix = "seal/"        // and a root: its note
	sponsorKey = "seal-sponsor" // see Keeper.Sponsor
)

// A note is what a peer has been shown of one root.
type note struct {
	Seal Seal `cbor:",omitzero"` // that was proof when it came
	Word Seal `cbor:",omitzero"` // of one other station, which waits for a second
}

// A Keeper checks and stores one peer's seals. It is safe for concurrent use.
type Keeper struct {
	Self    *member.Identity
	Rosters *member.RosterStore
	Store   *chunk.Store
	// Summaries, unless it is nil, is given the ancestry summary of each seal that is taken.
	Summaries *history.AncestrySummaries

	writing sync.Mutex
	mu      sync.Mutex
	unsaved map[chunk.Hash]note // that the disk has refused
}

// maxUnsaved is far more roots than a peer with a full disk is working with.
const maxUnsaved = 1024

// read takes a note that is damaged for none. Its seal is then asked for again.
func (k *Keeper) read(root chunk.Hash) note {
	k.mu.Lock()
	n, ok := k.unsaved[root]
	k.mu.Unlock()
	if !ok {
		n, _, _ = history.ReadMeta[note](k.Store, notePrefix+root.String())
	}
	return n
}

// write keeps a note in memory if it can't be saved, as a peer with a full disk must still read and hand its commits over.
// It puts no mere word in the place of a seal that has come meanwhile.
func (k *Keeper) write(b *chunk.Batch, root chunk.Hash, n note) {
	k.writing.Lock()
	defer k.writing.Unlock()
	if !n.Word.IsZero() {
		n.Seal = k.read(root).Seal
	}
	b.Set(notePrefix+root.String(), history.Marshal(n))
	err := k.Store.Apply(b)
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(k.unsaved, root); err != nil {
		if k.unsaved == nil || len(k.unsaved) >= maxUnsaved {
			k.unsaved = map[chunk.Hash]note{}
		}
		k.unsaved[root] = n
	}
}

func (k *Keeper) isActive(id member.ID) bool {
	e, listed := k.Rosters.Roster().Station(id)
	return listed && !e.Retired
}

// IsCurrent reports whether a peer with this one's roster takes s as proof, if its signatures are true.
func (k *Keeper) IsCurrent(s Seal) bool {
	ids := s.signers()
	if len(ids) == 1 {
		return len(s.Signatures[0]) > 0 && k.Rosters.IsOnly(ids[0])
	}
	return k.isActive(ids[0]) && k.isActive(ids[1])
}

// Take takes in what a station shows of a root. It ignores whatever is false, or is no use.
func (k *Keeper) Take(s Seal) { k.take(s, k.IsCurrent(s)) }

// TakeAtSea takes in what a boat or reader shows. No seal can be renewed at sea, so two signers also count if they have
// retired, or if they joined after this peer sailed, warrants prove them, and their credentials are given.
func (k *Keeper) TakeAtSea(s Seal, credentials []byte) {
	first, second := k.tokenOf(s.Terms.Leads[0], credentials), k.tokenOf(s.Terms.Leads[1], credentials)
	apart := !first.IsZero() && !second.IsZero() && first != second // a token can certify any number of keys
	k.take(s, k.IsCurrent(s) || apart && k.Self.Role() != member.Station)
}

// tokenOf returns the invite key of a station that is proved, and not known to be shut out, or zero.
func (k *Keeper) tokenOf(id member.ID, credentials []byte) member.ID {
	roster := k.Rosters.Roster()
	if e, listed := roster.Station(id); listed {
		return e.Invite
	}
	for credential := range slices.Chunk(credentials[:min(len(credentials), 2*member.CredentialSize)], member.CredentialSize) {
		m, err := member.Verify(k.Self.Atlas(), credential)
		if err == nil && m.ID == id && m.Role == member.Station && roster.Admit(m) == nil && k.Rosters.IsProved(m) {
			return m.Invite
		}
	}
	return member.ID{}
}

// Credentials returns those of a seal's signers, for TakeAtSea.
func (k *Keeper) Credentials(s Seal) (credentials []byte) {
	for _, id := range s.signers() {
		credentials = append(credentials, k.Rosters.Roster().CredentialOf(id)...)
	}
	return credentials
}

func (k *Keeper) take(s Seal, isProof bool) {
	signer := s.Terms.Leads[0]
	if s.IsZero() || !isProof && !(s.isWord() && signer != k.Self.ID() && k.isActive(signer)) {
		return
	}
	n := k.read(s.Terms.Root)
	isNews := !k.IsCurrent(n.Seal) && (isProof || n.Word.Terms.Leads[0] != signer)
	isBetter := n.Seal.Listed && !s.Listed && k.IsCurrent(s) // as the leads' seal has an ancestry summary
	if !isNews && !isBetter || !s.IsSigned() {
		return
	}
	var b chunk.Batch
	switch {
	case isProof:
		if n = (note{Seal: s}); k.Summaries != nil && !s.Listed {
			k.Summaries.Add(s.Terms.Root, s.Terms.Ancestry)
			k.Summaries.Save(&b, s.Terms.Root)
		}
	case k.isActive(n.Word.Terms.Leads[0]):
		n = note{Seal: pair(n.Word, s)}
	default:
		n.Word = s
	}
	k.write(&b, s.Terms.Root, n)
}

// Of returns the best that this peer can show of a root, which may be zero. A station that lists the root and has no
// current seal gives its own word, along with another's if it has one.
func (k *Keeper) Of(root chunk.Hash) Seal {
	n := k.read(root)
	if k.IsCurrent(n.Seal) || !k.isActive(k.Self.ID()) || !k.lists(root) {
		return n.Seal
	}
	own := Word(k.Self, root)
	if !k.isActive(n.Word.Terms.Leads[0]) {
		return own
	}
	n = note{Seal: pair(own, n.Word)}
	k.write(new(chunk.Batch), root, n)
	return n.Seal
}

func (k *Keeper) lists(root chunk.Hash) bool {
	named, listed, _ := history.Names{Store: k.Store}.Get(root)
	return listed && named.Version.IsSettled() && named.IsVouchedFor()
}

// Holds reports whether this peer has had proof of a root from signers that it doesn't know to be revoked.
func (k *Keeper) Holds(root chunk.Hash) bool {
	s, roster := k.read(root).Seal, k.Rosters.Roster()
	return !s.IsZero() && (k.IsCurrent(s) || !slices.ContainsFunc(roster.RevokedStations(), func(m member.Member) bool {
		return slices.Contains(s.signers(), m.ID)
	}))
}

// Believes reports whether a root may be taken in as one that the shore has settled: it is sealed, or is listed here already.
func (k *Keeper) Believes(root chunk.Hash) bool { return k.Holds(root) || k.lists(root) }

// Sponsor returns the station that was the atlas's only one when this one joined, until this one has caught up.
// Nobody else can vouch for the roots of that time.
func (k *Keeper) Sponsor() member.ID {
	id, _, _ := history.ReadMeta[member.ID](k.Store, sponsorKey)
	return id
}

// SetSponsor notes that station or, if id is zero, that there is none any more.
func (k *Keeper) SetSponsor(id member.ID) error {
	if id == k.Sponsor() {
		return nil
	}
	var b chunk.Batch
	if b.Set(sponsorKey, history.Marshal(id)); id.IsZero() {
		b.Delete(sponsorKey)
	}
	return k.Store.Apply(&b)
}

// Inherit notes, as part of b, a root that this peer took on one station's word before there were seals.
// It goes on believing that, but can't prove it to others.
func Inherit(b *chunk.Batch, root chunk.Hash, station member.ID) {
	b.Set(notePrefix+root.String(), history.Marshal(note{Seal: Seal{Terms: Terms{Root: root, Leads: [2]member.ID{station}}}}))
}

// keysAtOnce keeps a batch of deletions far below the store's limit.
const keysAtOnce = 4096

// Collect drops the seals of the roots that have been collected, and of those that this peer neither lists nor has any of.
func Collect(store *chunk.Store, spared []chunk.Hash) error {
	var stale []string
	err := store.ScanMetaInPages(notePrefix, "", func(key string, _ []byte) error {
		root, _ := chunk.ParseHash(key[len(notePrefix):])
		named, listed, err := history.Names{Store: store}.Get(root)
		if err == nil && (named.Collected || !listed && !store.Has(root)) && !slices.Contains(spared, root) {
			stale = append(stale, key)
		}
		return nil
	})
	for keys := range slices.Chunk(stale, keysAtOnce) {
		var b chunk.Batch
		for _, key := range keys {
			b.Delete(key)
		}
		if err == nil {
			err = store.Apply(&b)
		}
	}
	return err
}
