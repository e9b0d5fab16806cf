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

// A recordsLock is held to change a claim or a redemption. It counts its holders, so that Records can tell when to read them again.
type recordsLock struct {
	sync.Mutex
	changes atomic.Int64
}

func (l *recordsLock) Unlock() {
	l.changes.Add(1)
	l.Mutex.Unlock()
}

// summary is the last Records, and what they were read under.
type summary struct {
	mu      sync.Mutex
	records Records
	changes int64
	roster  chunk.Hash

	handedOn handedOn
	readOver sync.Map // the roots that only this station knows to be built on

	differing sync.Map // the stations whose Records were last said to be others
	said      sync.Map // member.ID → when it last said what they are
}

func (s *summary) heardLately(id member.ID) bool {
	at, ok := s.said.Load(id)
	return ok && time.Since(at.(time.Time)) < peers.PingTimeout
}

// Records returns this station's. The station must have been started.
func (cu *Custodian) Records() Records {
	s := &cu.summary
	s.mu.Lock()
	defer s.mu.Unlock()
	changes, roster, directory := cu.records.changes.Load(), cu.roster().Digest(), cu.host.Directory().Digest()
	if s.changes != changes || s.roster != roster || s.records.Directory != directory {
		s.changes, s.roster, s.records = changes, roster, Records{Tags: cu.sumTags(), Tokens: cu.sumTokens(), Directory: directory}
	}
	return s.records
}

// sumTags leaves out what can't be read. The sum then differs from the other stations', as it should.
func (cu *Custodian) sumTags() chunk.Hash {
	claims, _ := cu.claims()
	var b []byte
	for _, c := range claims {
		b = append(b, c.Member.ID[:]...)
		for _, id := range slices.Sorted(maps.Keys(c.Tags)) {
			b = fmt.Appendf(b, "%q %x", id, slices.SortedFunc(slices.Values(c.Tags[id]), chunk.Hash.Compare))
			if alias, ok := c.Aliases[id]; ok {
				b = append(b, history.Marshal(alias)...)
			}
		}
		b = fmt.Appendf(b, "%q", slices.Sorted(maps.Keys(c.Withdrawn)))
		for _, m := range c.Merges {
			b = append(b, m.Alias.Hash[:]...)
		}
	}
	if sum := cu.sumHandedOn(); !sum.IsZero() {
		b = append(b, sum[:]...)
	}
	tagged, _ := cu.tagged()
	for _, h := range slices.SortedFunc(maps.Keys(tagged), chunk.Hash.Compare) {
		if named, _, _ := (history.Names{Store: cu.store}).Get(h); named.Version.IsSettled() && named.MadeOf == nil {
			b = fmt.Append(append(b, h[:]...), named.Collected)
		}
	}
	return chunk.Sum(b)
}

func (cu *Custodian) sumTokens() chunk.Hash {
	used, _ := cu.savedRedemptions()
	var b []byte
	for _, r := range used {
		b = append(b, r.Member.Invite[:]...)
	}
	return chunk.Sum(b)
}

// tagged returns the roots that are claimed, or have a shared tag.
func (cu *Custodian) tagged() (map[chunk.Hash]bool, error) {
	roots, err := cu.claimed()
	if d := cu.host.Directory(); d != nil {
		roots = slices.AppendSeq(roots, maps.Values(d.Tags()))
	}
	tagged := map[chunk.Hash]bool{}
	for _, h := range roots {
		tagged[h] = true
	}
	return tagged, err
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
		if len(peers.Up(cu.x, cu.untold())) > 0 && !cu.state.wantsInventory(soon) {
			cu.state.wantInventory(soon) // which ends by telling them
			cu.wake()
		}
		switch {
		case len(ids) == 0:
			pause = peers.HeartbeatInterval / 2
		case cu.inLargeFleet():
			pause = inventoryGap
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
