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
func (rg *registry) Redeem(r Redemption) (Redemption, error) {
	if err := rg.mergeRedemptions([]Redemption{r}); err != nil {
		return Redemption{}, err
	}
	first, _, err := rg.Redeemed(r.Member.Invite)
	return first, err
}

// Redeemed returns the member that this station knows a token to have made, if any.
func (rg *registry) Redeemed(invite member.ID) (Redemption, bool, error) {
	return history.ReadMeta[Redemption](rg.store, redemptionPrefix+invite.Hex())
}

// CorrectRedemption replaces the member that is noted for a token.
func (rg *registry) CorrectRedemption(r Redemption) error {
	var b chunk.Batch
	b.Set(redemptionPrefix+r.Member.Invite.Hex(), history.Marshal(r))
	rg.records.Lock()
	rg.unsaved.Store(r.Member.Invite, new(r))
	err := rg.records.tokens.apply(rg.store, &b, []Redemption{r})
	rg.records.Unlock()
	if err != nil {
		return err
	}
	return rg.SaveRedemptions()
}

func (rg *registry) mergeRedemptions(news []Redemption) error {
	if err := rg.noteRedemptions(news); err != nil {
		return err
	}
	return rg.SaveRedemptions()
}

// SaveRedemptions syncs the store. The tokens that were noted before then count as saved.
func (rg *registry) SaveRedemptions() error {
	rg.records.Lock() // a token is marked before its note is applied
	noted := maps.Collect(rg.unsaved.Range)
	rg.records.Unlock()
	if err := rg.store.Sync(); err != nil || len(noted) == 0 {
		return err
	}
	rg.records.Lock()
	defer rg.records.Unlock()
	for invite, mark := range noted {
		rg.unsaved.CompareAndDelete(invite, mark)
	}
	rg.records.tokens.touch()
	return nil
}

// SaveRedemption fails if a token that Redeemed has found is noted only in memory, and the disk still won't take it.
func (rg *registry) SaveRedemption(invite member.ID) error {
	if !rg.isUnsaved(invite) {
		return nil
	}
	return rg.SaveRedemptions()
}

func (rg *registry) isUnsaved(invite member.ID) bool {
	_, unsaved := rg.unsaved.Load(invite)
	return unsaved
}

// redemptionsBeyond returns those that a station with these sums may lack.
// It leaves out those that a crash might undo, as other stations count them as copies.
func (rg *registry) redemptionsBeyond(theirs bucketSums) ([]Redemption, error) {
	holders, err := rg.records.tokens.all(rg.store)
	if err != nil {
		return nil, err
	}
	all, err := rg.records.tokens.read(rg.store, differing[member.ID](holders, printOfHolder, theirs))
	return slices.DeleteFunc(all, func(r Redemption) bool { return rg.isUnsaved(r.Member.Invite) }), err
}

func (rg *registry) noteRedemptions(heard []Redemption) error {
	rg.records.Lock()
	defer rg.records.Unlock()
	var b chunk.Batch
	var news []Redemption
	for _, r := range heard {
		key := redemptionPrefix + r.Member.Invite.Hex()
		if _, used, err := rg.store.Meta(key); err != nil {
			return err
		} else if !used && r.Genuine(rg.x.Self.Atlas()) {
			b.Set(key, history.Marshal(r))
			rg.unsaved.Store(r.Member.Invite, new(r))
			news = append(news, r)
		}
	}
	return rg.records.tokens.apply(rg.store, &b, news)
}

// disputed returns the invite keys for which this station has noted other members than theirs.
func (rg *registry) disputed(theirs []Redemption) (invites []member.ID) {
	for _, r := range theirs {
		if ours, known, _ := rg.Redeemed(r.Member.Invite); known && ours.Member != r.Member {
			invites = append(invites, r.Member.Invite)
		}
	}
	return invites
}

// comparesTokensWith reports whether this station asks another for the tokens that it lacks. One that needn't
// keep them asks a single witness, or it would have nothing to go by when it is cut off, nor for boats to take to sea.
func (rg *registry) comparesTokensWith(id member.ID) bool {
	witnesses := peers.Up(rg.x, rg.roster().Witnesses())
	return rg.keepsTokens(rg.self) || len(witnesses) > 0 && id == witnesses[int(rg.self[0])%len(witnesses)]
}

// sumHolders is the same for two stations that have noted the same members. Records can't go by it, as
// witnesses that are evenly split over a token would never agree.
func (rg *registry) sumHolders() bucketSums {
	holders, _ := rg.records.tokens.all(rg.store) // what can't be read is sent
	return sumBuckets(holders, printOfHolder)
}

func printOfHolder(m member.Member) ([32]byte, chunk.Hash) {
	return m.Invite, chunk.Sum(slices.Concat(m.Invite[:], m.ID[:]))
}

// RevokedRedemptions returns those that have made a member which is now revoked.
func (rg *registry) RevokedRedemptions() ([]Redemption, error) {
	holders, listErr := rg.records.tokens.all(rg.store)
	var invites []member.ID
	roster := rg.roster()
	for _, m := range holders {
		if roster.Revoked(m) {
			invites = append(invites, m.Invite)
		}
	}
	revoked, err := rg.records.tokens.read(rg.store, invites)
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
func (rg *registry) Holders(known exchange.HolderRequest) (exchange.HolderPage, error) {
	h, err := rg.listHolders()
	if err != nil {
		return exchange.HolderPage{}, err
	}
	return h.list.Page(h.sums, known), nil
}

func (rg *registry) listHolders() (*listedHolders, error) {
	h, changes := rg.holders.Load(), rg.records.tokens.version(rg.store)
	if h == nil || h.changes != changes {
		members, err := rg.records.tokens.all(rg.store)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(members, func(a, b member.Member) int { return a.Invite.Compare(b.Invite) })
		list := exchange.ListHolders(members)
		h = &listedHolders{changes, list, list.Sums()}
		rg.holders.Store(h)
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
