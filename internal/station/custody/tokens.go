package custody

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

const redemptionPrefix = "station/token/"

// A Redemption is the member that a token made.
type Redemption struct {
	Member     member.Member
	Credential []byte
	Electorate chunk.Hash `cbor:",omitzero"` // names the witnesses to whom it was first put
}

// Genuine reports whether the token has really certified the member. A hostile station could otherwise use up any token that it is asked about.
func (r Redemption) Genuine(atlas member.ID) bool {
	m, err := member.Verify(atlas, r.Credential)
	return err == nil && m == r.Member
}

func (Redemption) prefix() string { return redemptionPrefix }

func (r Redemption) outline() (member.ID, member.Member) { return r.Member.Invite, r.Member }

// Redeem notes a redemption, and returns the first member that this station knows the token to have made.
func (cu *Custodian) Redeem(r Redemption) (Redemption, error) {
	if err := cu.mergeRedemptions([]Redemption{r}); err != nil {
		return Redemption{}, err
	}
	first, _, err := cu.Redeemed(r.Member.Invite)
	return first, err
}

// Redeemed returns the member that this station knows a token to have made, if any.
func (cu *Custodian) Redeemed(invite member.ID) (Redemption, bool, error) {
	return history.ReadMeta[Redemption](cu.store, redemptionPrefix+invite.Hex())
}

// CorrectRedemption replaces the member that is noted for a token.
func (cu *Custodian) CorrectRedemption(r Redemption) error {
	var b chunk.Batch
	b.Set(redemptionPrefix+r.Member.Invite.Hex(), history.Marshal(r))
	cu.records.Lock()
	cu.unsaved.Store(r.Member.Invite, new(r))
	err := cu.records.tokens.apply(cu.store, &b, []Redemption{r})
	cu.records.Unlock()
	if err != nil {
		return err
	}
	return cu.SaveRedemptions()
}

func (cu *Custodian) mergeRedemptions(news []Redemption) error {
	if err := cu.noteRedemptions(news); err != nil {
		return err
	}
	return cu.SaveRedemptions()
}

// SaveRedemptions syncs the store. The tokens that were noted before then count as saved.
func (cu *Custodian) SaveRedemptions() error {
	cu.records.Lock() // a token is marked before its note is applied
	noted := maps.Collect(cu.unsaved.Range)
	cu.records.Unlock()
	if err := cu.store.Sync(); err != nil || len(noted) == 0 {
		return err
	}
	cu.records.Lock()
	defer cu.records.Unlock()
	for invite, mark := range noted {
		cu.unsaved.CompareAndDelete(invite, mark)
	}
	cu.records.tokens.touch()
	return nil
}

// SaveRedemption fails if a token that Redeemed has found is noted only in memory, and the disk still won't take it.
func (cu *Custodian) SaveRedemption(invite member.ID) error {
	if !cu.isUnsaved(invite) {
		return nil
	}
	return cu.SaveRedemptions()
}

func (cu *Custodian) isUnsaved(invite member.ID) bool {
	_, unsaved := cu.unsaved.Load(invite)
	return unsaved
}

// redemptionsBeyond returns those that a station with these sums may lack.
// It leaves out those that a crash might undo, as other stations count them as copies.
func (cu *Custodian) redemptionsBeyond(theirs bucketSums) ([]Redemption, error) {
	holders, err := cu.records.tokens.all(cu.store)
	if err != nil {
		return nil, err
	}
	all, err := cu.records.tokens.read(cu.store, differing[member.ID](holders, printOfHolder, theirs))
	return slices.DeleteFunc(all, func(r Redemption) bool { return cu.isUnsaved(r.Member.Invite) }), err
}

func (cu *Custodian) noteRedemptions(heard []Redemption) error {
	cu.records.Lock()
	defer cu.records.Unlock()
	var b chunk.Batch
	var news []Redemption
	for _, r := range heard {
		key := redemptionPrefix + r.Member.Invite.Hex()
		if _, used, err := cu.store.Meta(key); err != nil {
			return err
		} else if !used && r.Genuine(cu.x.Self.Atlas()) {
			b.Set(key, history.Marshal(r))
			cu.unsaved.Store(r.Member.Invite, new(r))
			news = append(news, r)
		}
	}
	return cu.records.tokens.apply(cu.store, &b, news)
}

// disputed returns the invite keys for which this station has noted other members than theirs.
func (cu *Custodian) disputed(theirs []Redemption) (invites []member.ID) {
	for _, r := range theirs {
		if ours, known, _ := cu.Redeemed(r.Member.Invite); known && ours.Member != r.Member {
			invites = append(invites, r.Member.Invite)
		}
	}
	return invites
}

// comparesTokensWith reports whether this station asks another for the tokens that it lacks. One that needn't
// keep them asks a single witness, or it would have nothing to go by when it is cut off, nor for boats to take to sea.
func (cu *Custodian) comparesTokensWith(id member.ID) bool {
	witnesses := peers.Up(cu.x, cu.roster().Witnesses())
	return cu.keepsTokens(cu.self) || len(witnesses) > 0 && id == witnesses[int(cu.self[0])%len(witnesses)]
}

// sumHolders is the same for two stations that have noted the same members. Records can't go by it, as
// witnesses that are evenly split over a token would never agree.
func (cu *Custodian) sumHolders() bucketSums {
	holders, _ := cu.records.tokens.all(cu.store) // what can't be read is sent
	return sumBuckets(holders, printOfHolder)
}

func printOfHolder(m member.Member) ([32]byte, chunk.Hash) {
	return m.Invite, chunk.Sum(slices.Concat(m.Invite[:], m.ID[:]))
}

// RevokedRedemptions returns those that have made a member which is now revoked.
func (cu *Custodian) RevokedRedemptions() ([]Redemption, error) {
	holders, listErr := cu.records.tokens.all(cu.store)
	var invites []member.ID
	roster := cu.roster()
	for _, m := range holders {
		if roster.Revoked(m) {
			invites = append(invites, m.Invite)
		}
	}
	revoked, err := cu.records.tokens.read(cu.store, invites)
	return revoked, cmp.Or(listErr, err)
}

// KnowsOtherWriter reports whether a station's store has noted the join of another member that may write, or can't tell.
func KnowsOtherWriter(store *chunk.Store, self member.ID) (knows bool) {
	err := history.ScanMeta(store, redemptionPrefix, func(_ string, r Redemption) error {
		knows = knows || r.Member.ID != self && r.Member.Role >= member.Boat
		return nil
	})
	return knows || err != nil
}

// listedHolders is the last answer to Holders, and the count of changes that it was read under.
type listedHolders struct {
	changes int64
	list    *exchange.HolderList
	sums    exchange.HolderSums
}

// Holders lists the members that tokens have made, as far as the caller's list differs.
func (cu *Custodian) Holders(known exchange.HolderRequest) (exchange.HolderPage, error) {
	h, err := cu.listHolders()
	if err != nil {
		return exchange.HolderPage{}, err
	}
	return h.list.Page(h.sums, known), nil
}

func (cu *Custodian) listHolders() (*listedHolders, error) {
	h, changes := cu.holders.Load(), cu.records.tokens.version(cu.store)
	if h == nil || h.changes != changes {
		members, err := cu.records.tokens.all(cu.store)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(members, func(a, b member.Member) int { return a.Invite.Compare(b.Invite) })
		list := exchange.ListHolders(members)
		h = &listedHolders{changes, list, list.Sums()}
		cu.holders.Store(h)
	}
	return h, nil
}

// Joined lists the members that a station's store knows to have redeemed a token.
func Joined(store *chunk.Store) (all []member.Member, err error) {
	err = history.ScanMeta(store, redemptionPrefix, func(_ string, r Redemption) error {
		all = append(all, r.Member)
		return nil
	})
	return all, err
}
