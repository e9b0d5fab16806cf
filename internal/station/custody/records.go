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
func (cu *Custodian) Records() Records {
	s := &cu.summary
	s.mu.Lock()
	defer s.mu.Unlock()
	cu.sumUp()
	return s.records
}

// sumUp brings the summary up to date. The caller holds its lock.
func (cu *Custodian) sumUp() {
	s, l := &cu.summary, &cu.records
	if now := l.tokens.version(cu.store); now != s.tokens || s.records.Tokens.IsZero() {
		s.tokens, s.records.Tokens = now, cu.sumTokens()
	}
	now := tagsVersion{claims: l.claims.version(cu.store), names: l.changes.Load(), roster: cu.roster().Digest()}
	if d := cu.host.Directory(); d != nil {
		now.directory = d.Digest()
	}
	if now == s.tags {
		return
	} else if now.names != s.tags.names {
		s.tagged = nil
	}
	// What can't be read is left out. The sum then differs from the other stations', as it should.
	claims, _ := cu.claimOutlines()
	s.tags, s.tagged, s.records.Directory = now, cu.lookUpTagged(cu.taggedBy(claims), s.tagged), now.directory
	handedOn := cu.sumHandedOn()
	s.records.Tags = chunk.Sum(slices.Concat(sumBuckets(claims, claimOutline.print), sumBuckets(s.tagged, taggedRoot.print), handedOn[:]))
}

// lookUpTagged returns those of the tagged roots that are the shore's. It doesn't look again at those that were.
func (cu *Custodian) lookUpTagged(tagged map[chunk.Hash]bool, were []taggedRoot) (found []taggedRoot) {
	for _, r := range were {
		if tagged[r.hash] {
			found = append(found, r)
			delete(tagged, r.hash)
		}
	}
	for h := range tagged {
		if named, _, _ := (history.Names{Store: cu.store}).Get(h); named.Version.IsSettled() && named.MadeOf == nil {
			found = append(found, taggedRoot{h, named.Collected, named.Unsealed})
		}
	}
	return found
}

// taggedRoots returns those that this station lists as the shore's. The caller must not change the slice.
func (cu *Custodian) taggedRoots() []taggedRoot {
	cu.summary.mu.Lock()
	defer cu.summary.mu.Unlock()
	cu.sumUp()
	return cu.summary.tagged
}

// sumTagged leaves out the roots whose seals this station lacks, so that it is told of them again.
func (cu *Custodian) sumTagged() bucketSums {
	return sumBuckets(slices.DeleteFunc(slices.Clone(cu.taggedRoots()), func(r taggedRoot) bool { return r.unsealed }), taggedRoot.print)
}

func (cu *Custodian) sumTokens() chunk.Hash {
	holders, _ := cu.records.tokens.all(cu.store)
	var invites []chunk.Hash
	for _, m := range holders {
		if !cu.isUnsaved(m.Invite) {
			invites = append(invites, chunk.Hash(m.Invite))
		}
	}
	return sumHashes(invites)
}

// tagged returns the roots that are claimed, or have a shared tag.
func (cu *Custodian) tagged() (map[chunk.Hash]bool, error) {
	roots, err := cu.claimed()
	return cu.withShared(roots), err
}

// taggedBy is tagged by the claims' outlines.
func (cu *Custodian) taggedBy(claims []claimOutline) map[chunk.Hash]bool {
	roots := cu.underLostShared()
	for _, c := range claims {
		roots = append(roots, c.roots...)
	}
	return cu.withShared(roots)
}

func (cu *Custodian) withShared(roots []chunk.Hash) map[chunk.Hash]bool {
	if d := cu.host.Directory(); d != nil {
		roots = slices.AppendSeq(roots, maps.Values(d.Tags()))
	}
	tagged := make(map[chunk.Hash]bool, len(roots))
	for _, h := range roots {
		tagged[h] = true
	}
	return tagged
}

func (cu *Custodian) inLargeFleet() bool { return len(cu.roster().Stations()) > member.SmallFleet }

// keepsTokens reports whether a station must have every used token. One that has retired must leave none behind.
func (cu *Custodian) keepsTokens(id member.ID) bool {
	e, _ := cu.roster().Station(id)
	return !cu.inLargeFleet() || e.Retired || slices.Contains(cu.roster().Witnesses(), id)
}

// Agrees reports whether another station's records are the same as this one's.
func (cu *Custodian) Agrees(id member.ID, theirs Records) bool {
	ours := cu.Records()
	return ours.Tags == theirs.Tags && ours.Directory == theirs.Directory &&
		(ours.Tokens == theirs.Tokens || !cu.keepsTokens(id) || !cu.keepsTokens(cu.self))
}

// Compare is Agrees for what a station has just said. If they differ, RecordsLoop asks it for them.
func (cu *Custodian) Compare(id member.ID, theirs Records) bool {
	if cu.summary.said.Store(id, time.Now()); cu.Agrees(id, theirs) {
		cu.summary.differing.Delete(id)
		return true
	}
	cu.summary.differing.Store(id, true)
	return false
}

// RecordsLoop asks the stations whose records differ from this one's, and those that the last inventory missed, as soon as they are up.
// It also tells those of its roots that were down when the others were told.
func (cu *Custodian) RecordsLoop(ctx context.Context) {
	var seenTo Records
	for pause := peers.HeartbeatInterval / 2; op.Sleep(ctx, pause) == nil; {
		if now := cu.Records(); now != seenTo {
			if _, err := cu.keepSharedAliases(ctx); err == nil {
				seenTo = now
			}
		}
		ids := slices.DeleteFunc(cu.unheard(), func(id member.ID) bool { return cu.x.Health.Down(id) && !cu.summary.heardLately(id) })
		cu.summary.differing.Range(func(id, _ any) bool {
			cu.summary.differing.Delete(id)
			if !slices.Contains(ids, id.(member.ID)) {
				ids = append(ids, id.(member.ID))
			}
			return !cu.inLargeFleet() // most of them differ in the same way
		})
		var wg sync.WaitGroup
		for _, id := range ids {
			wg.Go(func() { cu.askRecords(ctx, id) })
		}
		wg.Wait()
		cu.tellReadOver(ctx)
		cu.giveUpOutdated(ctx, false)
		if len(peers.Up(cu.x, cu.untold())) > 0 {
			cu.driver.tell(func(m *share.Machine, _ epoch.Time) {
				if !m.WantsInventory(share.Soon) {
					m.WantInventory(share.Soon) // which ends by telling them
				}
			})
		}
		switch {
		case len(ids) == 0:
			pause = peers.HeartbeatInterval / 2
		case cu.inLargeFleet():
			pause = share.InventoryGap
		default:
			pause = min(2*pause, maxRecordsRetry)
		}
	}
}

const maxRecordsRetry = 4 * time.Second

func (cu *Custodian) askRecords(ctx context.Context, id member.ID) {
	if err := cu.pullRecords(ctx, id); err != nil && ctx.Err() == nil {
		cu.log.Debug("no records", "peer", id, "error", err)
	}
}

// pullRecords fails unless it has taken in all the records that a station had when it was called.
func (cu *Custodian) pullRecords(ctx context.Context, id member.ID) error {
	pullCtx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	pullErr := cu.host.Directory().Pull(pullCtx, id)
	req := inventoryRequest{Records: true}
	if !slices.Contains(peers.RecordKeepers(cu.x), id) {
		req.Within = time.Nanosecond // that leaves the tagged roots; it tells all stations of its others, unless the witnesses have them
	}
	report, err := cu.askInventory(ctx, id, req)
	cu.records.changes.Add(1) // the sum may have been taken just before a tagged root came as a head
	if err == nil && report.unstored {
		err = chunk.ErrDiskFull
	}
	return cmp.Or(pullErr, err)
}
