package custody

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// Records sums up what a station keeps beside trees and commits. Stations put it in their pings, and ask each other when theirs differ.
type Records struct {
	_         struct{}   `cbor:",toarray"`
	Tags      chunk.Hash // the claims, the aliases that were handed on, which tagged roots are known, and which of those are marked as collected
	Tokens    chunk.Hash // which are used
	Directory uint64
}

// A registry keeps the claims, aliases and used tokens, and which roots have been built on. It asks no station for any.
type registry struct {
	*base
	records recordsLock
	summary summary
	holders atomic.Pointer[listedHolders]
	unsaved sync.Map // the invite keys that are noted as used, but may not be on disk → a pointer that is new for each note
}

// A recordsLock is held to change a claim or a redemption, or to give a root up.
type recordsLock struct {
	sync.Mutex
	// changes counts what may have changed a tagged root's name, or the aliases that were handed on.
	changes atomic.Int64

	claims mirror[claim, claimOutline]
	tokens mirror[Redemption, member.Member]
	synced bool // all claims that were noted are on the disk
}

// summary is the last Records, and what they were read under.
type summary struct {
	mu      sync.Mutex
	records Records
	tags    tagsVersion
	tokens  int64
	tagged  []taggedRoot

	handedOn handedOn
	readOver sync.Map // the roots that only this station knows to be built on

	differing sync.Map // the stations whose Records were last said to be others
	said      sync.Map // member.ID → when it last said what they are
}

func (s *summary) heardLately(id member.ID) bool {
	at, ok := s.said.Load(id)
	return ok && time.Since(at.(time.Time)) < peers.PingTimeout
}

// A tagsVersion changes whenever Records.Tags may have.
type tagsVersion struct {
	claims, names int64
	roster        chunk.Hash
	directory     uint64
}

// A taggedRoot is one that has a tag, and that this station lists as the shore's.
type taggedRoot struct {
	hash                chunk.Hash
	collected, unsealed bool
}

func (r taggedRoot) print() ([32]byte, chunk.Hash) {
	return r.hash, chunk.Sum(fmt.Append(r.hash[:], r.collected))
}

// Records returns this station's.
func (rg *registry) Records() Records {
	s := &rg.summary
	s.mu.Lock()
	defer s.mu.Unlock()
	rg.sumUp()
	return s.records
}

// sumUp brings the summary up to date. The caller holds its lock.
func (rg *registry) sumUp() {
	s, l := &rg.summary, &rg.records
	if now := l.tokens.version(rg.store); now != s.tokens || s.records.Tokens.IsZero() {
		s.tokens, s.records.Tokens = now, rg.sumTokens()
	}
	now := tagsVersion{claims: l.claims.version(rg.store), names: l.changes.Load(), roster: rg.roster().Digest()}
	if d := rg.host.Directory(); d != nil {
		now.directory = d.Digest()
	}
	if now == s.tags {
		return
	} else if now.names != s.tags.names {
		s.tagged = nil
	}
	// What can't be read is left out. The sum then differs from the other stations', as it should.
	claims, _ := rg.claimOutlines()
	s.tags, s.tagged, s.records.Directory = now, rg.lookUpTagged(rg.taggedBy(claims), s.tagged), now.directory
	handedOn := rg.sumHandedOn()
	s.records.Tags = chunk.Sum(slices.Concat(sumBuckets(claims, claimOutline.print), sumBuckets(s.tagged, taggedRoot.print), handedOn[:]))
}

// lookUpTagged returns those of the tagged roots that are the shore's. It doesn't look again at those that were.
func (rg *registry) lookUpTagged(tagged map[chunk.Hash]bool, were []taggedRoot) (found []taggedRoot) {
	for _, r := range were {
		if tagged[r.hash] {
			found = append(found, r)
			delete(tagged, r.hash)
		}
	}
	for h := range tagged {
		if named, _, _ := (history.Names{Store: rg.store}).Get(h); named.Version.IsSettled() && named.MadeOf == nil {
			found = append(found, taggedRoot{h, named.Collected, named.Unsealed})
		}
	}
	return found
}

// taggedRoots returns those that this station lists as the shore's. The caller must not change the slice.
func (rg *registry) taggedRoots() []taggedRoot {
	rg.summary.mu.Lock()
	defer rg.summary.mu.Unlock()
	rg.sumUp()
	return rg.summary.tagged
}

// sumTagged leaves out the roots whose seals this station lacks, so that it is told of them again.
func (rg *registry) sumTagged() bucketSums {
	return sumBuckets(slices.DeleteFunc(slices.Clone(rg.taggedRoots()), func(r taggedRoot) bool { return r.unsealed }), taggedRoot.print)
}

func (rg *registry) sumTokens() chunk.Hash {
	holders, _ := rg.records.tokens.all(rg.store)
	var invites []chunk.Hash
	for _, m := range holders {
		if !rg.isUnsaved(m.Invite) {
			invites = append(invites, chunk.Hash(m.Invite))
		}
	}
	return sumHashes(invites)
}

// tagged returns the roots that are claimed, or have a shared tag.
func (rg *registry) tagged() (map[chunk.Hash]bool, error) {
	roots, err := rg.claimed()
	return rg.withShared(roots), err
}

// taggedBy is tagged by the claims' outlines.
func (rg *registry) taggedBy(claims []claimOutline) map[chunk.Hash]bool {
	roots := rg.underLostShared()
	for _, c := range claims {
		roots = append(roots, c.roots...)
	}
	return rg.withShared(roots)
}

func (rg *registry) withShared(roots []chunk.Hash) map[chunk.Hash]bool {
	if d := rg.host.Directory(); d != nil {
		roots = slices.AppendSeq(roots, maps.Values(d.Tags()))
	}
	tagged := make(map[chunk.Hash]bool, len(roots))
	for _, h := range roots {
		tagged[h] = true
	}
	return tagged
}

// keepsTokens reports whether a station must have every used token. One that has retired must leave none behind.
func (rg *registry) keepsTokens(id member.ID) bool {
	e, _ := rg.roster().Station(id)
	return !rg.inLargeFleet() || e.Retired || slices.Contains(rg.roster().Witnesses(), id)
}

// Agrees reports whether another station's records are the same as this one's.
func (rg *registry) Agrees(id member.ID, theirs Records) bool {
	ours := rg.Records()
	return ours.Tags == theirs.Tags && ours.Directory == theirs.Directory &&
		(ours.Tokens == theirs.Tokens || !rg.keepsTokens(id) || !rg.keepsTokens(rg.self))
}

// Compare is Agrees for what a station has just said. If they differ, RecordsLoop asks it for them.
func (rg *registry) Compare(id member.ID, theirs Records) bool {
	if rg.summary.said.Store(id, time.Now()); rg.Agrees(id, theirs) {
		rg.summary.differing.Delete(id)
		return true
	}
	rg.summary.differing.Store(id, true)
	return false
}

// RecordsLoop asks the stations whose records differ from this one's, and those that the last inventory missed, as soon as they are up.
// It also tells those of its roots that were down when the others were told.
func (st *stocktaker) RecordsLoop(ctx context.Context) {
	var seenTo Records
	for pause := peers.HeartbeatInterval / 2; op.Sleep(ctx, st.x.Node.OnBeat(pause)) == nil; {
		if now := st.registry.Records(); now != seenTo {
			if _, err := st.registry.keepSharedAliases(ctx); err == nil {
				seenTo = now
			}
		}
		ids := slices.DeleteFunc(st.unheard(), func(id member.ID) bool { return st.x.Health.Down(id) && !st.registry.summary.heardLately(id) })
		st.registry.summary.differing.Range(func(id, _ any) bool {
			st.registry.summary.differing.Delete(id)
			if !slices.Contains(ids, id.(member.ID)) {
				ids = append(ids, id.(member.ID))
			}
			return !st.inLargeFleet() // most of them differ in the same way
		})
		var wg sync.WaitGroup
		for _, id := range ids {
			wg.Go(func() { st.askRecords(ctx, id) })
		}
		wg.Wait()
		st.tellReadOver(ctx)
		st.giveUpOutdated(ctx, false)
		if len(peers.Up(st.x, st.untold())) > 0 {
			st.driver.tell(func(m *share.Machine, _ epoch.Time) {
				if !m.WantsInventory(share.Soon) {
					m.WantInventory(share.Soon) // which ends by telling them
				}
			})
		}
		switch {
		case len(ids) == 0:
			pause = peers.HeartbeatInterval / 2
		case st.inLargeFleet():
			pause = share.InventoryGap
		default:
			pause = min(2*pause, maxRecordsRetry)
		}
	}
}

const maxRecordsRetry = 4 * time.Second

func (st *stocktaker) askRecords(ctx context.Context, id member.ID) {
	if err := st.pullRecords(ctx, id); err != nil && ctx.Err() == nil {
		st.log.Debug("no records", "peer", id, "error", err)
	}
}

// pullRecords fails unless it has taken in all the records that a station had when it was called.
func (st *stocktaker) pullRecords(ctx context.Context, id member.ID) error {
	pullCtx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	pullErr := st.host.Directory().Pull(pullCtx, id)
	req := inventoryRequest{Records: true}
	if !slices.Contains(peers.RecordKeepers(st.x), id) {
		req.Within = time.Nanosecond // that leaves the tagged roots; it tells all stations of its others, unless the witnesses have them
	}
	report, err := st.askInventory(ctx, id, req)
	st.registry.records.changes.Add(1) // the sum may have been taken just before a tagged root came as a head
	if err == nil && report.unstored {
		err = chunk.ErrDiskFull
	}
	return cmp.Or(pullErr, err)
}
