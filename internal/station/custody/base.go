package custody

import (
	"log/slog"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/check"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/station/homes"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// A base is what all parts of a custodian have in common.
type base struct {
	*marks.Marks
	host       Host
	x          *exchange.Exchange
	db         *atlas.DB
	store      *chunk.Store
	reader     fetch.Reader // searches the other stations for what the store lacks
	log        *slog.Logger
	self       member.ID
	homes      *homes.Keeper
	names      history.NameIndex
	checks     *check.Checker
	checkpoint checkpoint
}

func (ba *base) roster() *member.Roster { return ba.x.Rosters.Roster() }

// Homes returns the keeper of the station's map of homes.
func (ba *base) Homes() *homes.Keeper { return ba.homes }

// newest returns the station's head.
func (ba *base) newest() history.Root { return ba.host.Heads()[0] }

// Checks returns the part that checks the station's copies.
func (ba *base) Checks() *check.Checker { return ba.checks }

// InCustody reports whether this station is a custodian of a key.
func (ba *base) InCustody(key []byte) bool {
	return ba.roster().Keeps(ba.self, member.HashKey(key))
}

// keepsSegment is InCustody for a caller that remembers the answer, which holds until the roster's Placement changes.
func (ba *base) keepsSegment(anchor []byte) bool { return ba.keepsAnchor(member.HashKey(anchor)) }

func (ba *base) keepsAnchor(anchor member.KeyHash) bool {
	ba.homes.Pin(anchor)
	return ba.roster().Keeps(ba.self, anchor)
}

func (ba *base) inLargeFleet() bool { return len(ba.roster().Stations()) > member.SmallFleet }

// mostWitnesses reports whether something is true of most witnesses. This station counts like any other.
func (ba *base) mostWitnesses(are func(member.ID) bool) bool {
	witnesses := ba.roster().Witnesses()
	n := len(witnesses)
	return n-len(slices.DeleteFunc(witnesses, are)) >= quorum.Majority(n)
}

func (ba *base) forgetNotes(keys []string) {
	for batch := range slices.Chunk(keys, 4096) {
		var b chunk.Batch
		for _, key := range batch {
			b.Delete(key)
		}
		_ = ba.store.Apply(&b)
	}
}

// Retired reports whether this station has left the roster.
func (ba *base) Retired() bool {
	e, _ := ba.roster().Station(ba.self)
	return e.Retired
}

// remainingKeepers returns the other record keepers that have not retired.
func (ba *base) remainingKeepers() []member.ID {
	return slices.DeleteFunc(peers.RecordKeepers(ba.x), func(id member.ID) bool { e, _ := ba.roster().Station(id); return e.Retired })
}

// shoreRoots returns the retained roots that stations have settled.
func (ba *base) shoreRoots() (roots []history.Named, err error) {
	err = ba.eachShoreRoot(func(named history.Named) error {
		roots = append(roots, named)
		return nil
	})
	return roots, err
}

// eachShoreRoot calls f for the retained roots that stations have settled.
func (ba *base) eachShoreRoot(f func(history.Named) error) error {
	return ba.names.EachLive(func(named history.Named) error {
		if !named.IsShoreRoot() {
			return nil
		}
		return f(named)
	})
}

func hashesOf(roots []history.Named) []chunk.Hash {
	hashes := make([]chunk.Hash, len(roots))
	for i, named := range roots {
		hashes[i] = named.Hash
	}
	return hashes
}
