package custody

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// Pings spread only the heads. Before a station collects, and when it may have
// missed something, it takes an inventory: it asks the others which roots there are,
// which they need, and what work they have under way.
var inventoryMethod = link.Method{Name: "stock", MaxConcurrent: 4, MaxBytes: 64 << 10}

const (
	inventoryTimeout = 5 * time.Second // for each message
	inventoryPage    = 512
	aliasPage        = 64
	// maxRootsHeld is how many roots wait for the end of a report. Beyond that, collected ones are named as they come.
	maxRootsHeld = inventoryPage
)

type inventoryRequest struct {
	Records bool          // send the claims, tokens and roots too
	Within  time.Duration // only the roots that were heads this recently; 0 for all, and the tokens
	// The caller needs none of the claims, used tokens or older tagged roots in a bucket whose sum is the same.
	// Unless it asks for all roots, it gets tokens only if it gives their sums.
	Claims, Tokens, Tagged bucketSums `cbor:",omitempty"`
	Aliases                chunk.Hash `cbor:",omitzero"` // with Records, the aliases that were handed on too, unless this is their sum
	// Collected has the sums of the roots that the caller has collected. It needs none of a bucket whose sum is the same.
	Collected map[history.Bucket]uint64 `cbor:",omitempty"`
	Retention time.Duration             `cbor:",omitempty"` // if the caller is about to collect
}

// A inventoryReport is followed by any pages of aliases, and then by pages of listedRoot.
type inventoryReport struct {
	CaughtUp   bool // before it read the rest
	Roster     chunk.Hash
	Busy       time.Duration // how long its oldest work has been under way, repairs aside
	Heads      []history.Root
	Tips       []history.Root       // that it is working on as sequencer; they may be unknown to any other
	Wanted     []chunk.Hash         // roots to retain
	Claims     []claim              `cbor:",omitempty"`
	Tokens     []Redemption         `cbor:",omitempty"`
	BuiltOn    map[chunk.Hash]int64 `cbor:",omitempty"` // within that retention, and how many seconds ago
	AliasPages int                  `cbor:",omitempty"`

	unstored bool // the disk that it was asked for is too full to take in its roots
}

type listedRoot struct {
	_         struct{} `cbor:",toarray"`
	Root      history.Root
	Age       int64 // in seconds, as clocks differ
	Collected bool
	Keep      bool // it has a tag, or is being handed on, so a station that has collected it takes it back
}

// inventoryState is when this station last took an inventory, and what it has to tell others.
type inventoryState struct {
	asked  sync.Map                  // member.ID → its last hearing
	forgot atomic.Int64              // how often those have been forgotten
	needed atomic.Pointer[time.Time] // when the last one began that was due, and not just routine
	recent recentRoots
	spread spreadState

	outdated outdated

	offered   atomic.Pointer[time.Time] // when offerRoots last began, and found nothing left to do
	adoptedAt time.Time                 // when a note under adoptedPrefix was last written; NamesLock guards it
}

// forget has the station ask every record keeper for all its roots again.
func (s *inventoryState) forget() {
	s.forgot.Add(1)
	s.asked.Clear()
}

// adoptedPrefix has the roots that this station has marked as collected on the word of one report, as the next may retain them.
const adoptedPrefix = "station/adopted/"

// forgetAdopted is for when every record keeper has been heard. A note that stays only makes the station keep more.
func (cu *Custodian) forgetAdopted() {
	var keys []string
	_ = cu.store.ScanMeta(adoptedPrefix, func(key string, _ []byte) error { keys = append(keys, key); return nil })
	cu.forgetNotes(keys)
}

func (cu *Custodian) forgetNotes(keys []string) {
	for batch := range slices.Chunk(keys, 4096) {
		var b chunk.Batch
		for _, key := range batch {
			b.Delete(key)
		}
		_ = cu.store.Apply(&b)
	}
}

// A hearing is when a station that had caught up was asked for its records, and gave them all.
type hearing struct {
	at time.Time
	// former is how many stations had retired. One that retires later may have given that station older roots.
	former int
}

// unheard returns the record keepers that have not given their records since an inventory was last due. Any of them may alone know of some root.
func (cu *Custodian) unheard() []member.ID {
	needed := cu.inventory.needed.Load()
	if needed == nil {
		return nil // the first is still due
	}
	return slices.DeleteFunc(peers.RecordKeepers(cu.x), func(id member.ID) bool {
		if e, _ := cu.roster().Station(id); e.Retired && !cu.summary.heardLately(id) {
			return true // it has been switched off, however long its connection lingers
		}
		last, ok := cu.inventory.asked.Load(id)
		return ok && !last.(hearing).at.Before(*needed)
	})
}

// takeStock takes an inventory from the record keepers, and reports whether it then had roots to tell others of.
func (j *job) takeStock(ctx context.Context) (again bool, err error) {
	if j.Stuck { // that the others list their roots must not renew the search for what is lost
		var done func()
		ctx, done = op.Aside(ctx)
		defer done()
	}
	began := time.Now()
	if _, err = j.takeInventory(ctx, peers.RecordKeepers(j.x), 0); j.Urgency > share.Sometime {
		j.inventory.needed.Store(&began)
	}
	return err == nil && !j.offerRoots(ctx), err
}

// An inventory is what the stations reported.
type inventory struct {
	busySince time.Time // all work that began before then has ended, repairs aside
	everyone  bool      // answered
	sure      bool      // most witnesses have caught up and answered, or all stations have answered, so no accepted claim is missing
	behind    bool      // there are roots whose top trees this station could not take in
	wanted    []chunk.Hash
	unnamed   map[history.Root]member.ID // sequencers' tips that aren't published, and whose they are
}

var errNotCaughtUp = op.Unreachable("most witnesses are down or still catching up, so it is not known which roots are tagged")

// mostWitnesses reports whether something is true of most witnesses. This station counts like any other.
func (cu *Custodian) mostWitnesses(are func(member.ID) bool) bool {
	witnesses := cu.roster().Witnesses()
	n := len(witnesses)
	return n-len(slices.DeleteFunc(witnesses, are)) >= quorum.Majority(n)
}

// takeInventory takes in the reports of the given stations and this one. It fails
// unless most witnesses answer, as then it may have missed a root or a tag. Only a collection gives its retention.
func (cu *Custodian) takeInventory(ctx context.Context, from []member.ID, retention time.Duration) (inventory, error) {
	began, keepers := time.Now(), peers.RecordKeepers(cu.x)
	own, err := cu.ownReport(ctx)
	if err == nil && retention > 0 {
		err = cu.renewOwnBuiltOn(retention)
	}
	if err != nil {
		return inventory{}, err
	}
	reports := map[member.ID]inventoryReport{cu.self: own}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range from {
		wg.Go(func() {
			report, err := cu.askInventory(ctx, id, inventoryRequest{Records: slices.Contains(keepers, id), Retention: retention})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reports[id] = report
			} else if ctx.Err() == nil {
				cu.log.Debug("no inventory report", "peer", id, "error", err)
			}
		})
	}
	wg.Wait()
	if !peers.IsMajority(cu.x, func(id member.ID) bool { _, ok := reports[id]; return ok }) {
		return inventory{}, op.Unreachable("most witnesses don't answer, so it is not known which roots are retained")
	}
	inv := inventory{everyone: len(reports) > len(from), unnamed: map[history.Root]member.ID{}}
	// With the records of every station there is nothing left to catch up on, if one that has caught up vouches for the roster.
	// So a station that doesn't serve can collect in a fleet of two.
	caughtUp := func(id member.ID) bool { return reports[id].CaughtUp }
	others := peers.Others(cu.x)
	all := !slices.ContainsFunc(others, func(id member.ID) bool { _, ok := reports[id]; return !ok || !slices.Contains(keepers, id) })
	inv.sure = cu.mostWitnesses(caughtUp) || all && (own.CaughtUp || slices.ContainsFunc(others, caughtUp))
	var busy time.Duration
	for id, r := range reports {
		busy, inv.wanted = max(busy, r.Busy), append(inv.wanted, r.Wanted...)
		inv.behind = inv.behind || r.unstored
		for _, tip := range r.Tips {
			inv.wanted = append(inv.wanted, tip.Hash)
			if _, named, _ := (history.Names{Store: cu.store}).Get(tip.Hash); !named {
				inv.unnamed[tip] = id
			}
		}
	}
	inv.busySince = began.Add(-busy)
	claimed, err := cu.claimed()
	inv.wanted = append(inv.wanted, claimed...)
	return inv, err
}

// Pull takes in, durably, all of another station's claims, used tokens and roots, whether or not
// either has caught up. It is how a station catches up.
func (cu *Custodian) Pull(ctx context.Context, id member.ID) error {
	cu.inventory.asked.Delete(id)
	report, err := cu.askInventory(ctx, id, inventoryRequest{Records: true})
	if err == nil && report.unstored {
		err = chunk.ErrDiskFull
	}
	return cmp.Or(err, cu.store.Sync())
}

func (cu *Custodian) askInventory(ctx context.Context, id member.ID, req inventoryRequest) (report inventoryReport, err error) {
	forgot := cu.inventory.forgot.Load()
	now, records, whole := hearing{time.Now(), len(cu.roster().Former())}, req.Records, req.Within == 0
	if last, ok := cu.inventory.asked.Load(id); ok && whole && last.(hearing).former == now.former {
		req.Within = time.Since(last.(hearing).at) + time.Minute
	}
	if records && (req.Within == 0 || cu.comparesTokensWith(id)) {
		req.Tokens = cu.sumHolders()
	}
	if records {
		req.Claims, req.Tagged, req.Aliases = cu.sumClaims(), cu.sumTagged(), cu.sumHandedOn()
	}
	if records && (req.Within == 0 || req.Within > recentSpan) {
		req.Collected, _ = cu.names.CollectedSums() // without them, it is sent all
	}
	callCtx, timeout := op.Wait(op.WithTimeout(ctx, op.AtMost(ctx, inventoryTimeout+cu.x.Slack())))
	defer timeout.End()
	stream, err := cu.x.Node.Open(callCtx, link.Target{ID: id}, inventoryMethod)
	if err != nil {
		return report, err
	}
	defer stream.Close()
	if err = stream.Send(req); err == nil {
		err = stream.Recv(&report)
	}
	var aliases []history.Alias
	for i := 0; i < report.AliasPages && err == nil; i++ {
		var page []history.Alias
		timeout.Advanced()
		if err = stream.Recv(&page); err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		aliases = append(aliases, page...)
	}
	var roots []listedRoot
	hear := sync.OnceValue(func() error { return cu.host.Hear(ctx, report.Heads, id) })
	for err == nil {
		var page []listedRoot
		timeout.Advanced()
		err = stream.Recv(&page)
		early := len(roots) >= maxRootsHeld && report.Roster == cu.roster().Digest() &&
			!slices.ContainsFunc(page, func(r listedRoot) bool { return !r.Collected })
		if !early || hear() != nil || cu.listRoots(page, id) != nil {
			roots = append(roots, page...)
		}
	}
	if err != io.EOF || slices.ContainsFunc(report.Tips, func(r history.Root) bool { return !r.Valid() }) {
		return report, fmt.Errorf("no whole report: %w", err)
	}
	if report.Roster != cu.roster().Digest() { // it decides who the witnesses are
		if err := cu.x.ShareRosterNews(callCtx, link.Target{ID: id}); err != nil {
			return report, err
		}
	}
	if err := cmp.Or(cu.mergeClaims(report.Claims), cu.mergeRedemptions(report.Tokens), cu.renewBuiltOn(report.BuiltOn)); err != nil {
		return report, err
	}
	if disputed := cu.disputed(report.Tokens); len(disputed) > 0 {
		cu.host.CheckTokens(disputed)
	}
	if err = hear(); err == nil {
		err = cu.pullSeals(ctx, id, roots)
	}
	if err == nil {
		err = cu.listRoots(roots, id)
	}
	for page := range slices.Chunk(aliases, aliasesAtOnce) {
		if err == nil {
			err = cu.keepAliases(page)
		}
	}
	// A full disk must not stand in the way of the collection that would empty it.
	if report.unstored = errors.Is(err, chunk.ErrDiskFull); report.unstored {
		return report, nil
	}
	if e, _ := cu.roster().Station(id); err == nil && records && whole && (report.CaughtUp || e.Retired) {
		if cu.inventory.asked.Store(id, now); cu.inventory.forgot.Load() != forgot {
			cu.inventory.asked.Delete(id) // it may have asked only for recent ones
		}
	}
	return report, err
}

// pullSeals asks a station for the seals of the roots that it retains, unless this one has them or has done with those roots.
func (cu *Custodian) pullSeals(ctx context.Context, from member.ID, roots []listedRoot) error {
	var retained []chunk.Hash
	for _, r := range roots {
		if !r.Collected && (r.Keep || !cu.db.IsCollected(r.Root.Hash)) {
			retained = append(retained, r.Root.Hash)
		}
	}
	return cu.x.PullSeals(ctx, from, retained...)
}

// listRoots names the roots of a station's list that are news, takes back those that it must keep, and has custody see
// to them. One without a seal is kept too, as its proof may come later, but is marked so that nobody believes it.
func (cu *Custodian) listRoots(roots []listedRoot, from member.ID) error {
	cu.host.NamesLock().Lock()
	defer cu.host.NamesLock().Unlock()
	defer cu.db.Work()()
	names, inv := history.Names{Store: cu.store}, &cu.inventory
	if time.Since(inv.adoptedAt) > inventoryInterval && cu.Safe() {
		cu.forgetAdopted()
	}
	isSponsor := from == cu.x.Seals.Sponsor()
	for _, r := range roots {
		known, ok, err := names.Get(r.Root.Hash)
		if err != nil {
			return err
		}
		takeBack, adoptedKey := known.Collected && !r.Collected, adoptedPrefix+r.Root.Hash.String()
		if takeBack && !r.Keep {
			if _, takeBack, err = cu.store.Meta(adoptedKey); err != nil {
				return err
			}
		}
		if lead := known.Time - (time.Now().Unix() - r.Age); ok && known.MadeOf == nil && !known.Collected && lead > outdatedBy {
			if r.Collected {
				inv.outdated.add(known.Hash)
			} else if !r.Keep {
				inv.outdated.watch(known.Hash, lead)
			}
		}
		isProved := func() bool { return isSponsor || ok && !known.Unsealed || cu.x.Seals.Holds(r.Root.Hash) }
		if known.Unsealed && !takeBack && isProved() {
			var b chunk.Batch
			known.Unsealed = false
			names.Set(&b, known)
			if err := cu.store.Apply(&b); err != nil {
				return err
			}
		}
		if ok && known.MadeOf == nil && !takeBack || !r.Root.Valid() || r.Root.Bits != cu.db.Merger().Bits {
			continue
		}
		named := history.Named{Hash: r.Root.Hash, Version: history.Settled(r.Root.Hash), Time: time.Now().Unix() - r.Age, Collected: r.Collected}
		named.Unsealed = !isProved()
		if ok && !known.Collected || takeBack {
			named.Time, named.Collected = max(named.Time, known.Time), false
		}
		var b chunk.Batch
		if names.Set(&b, named); named.Collected {
			b.Set(adoptedKey, []byte{1})
			inv.adoptedAt = time.Now()
		} else if takeBack {
			b.Delete(adoptedKey)
			cu.collector.takenBack.Add(1) // before the root is seen to be retained
		}
		if err = cu.store.Put(r.Root.Chunk(), chunk.Chunk{}); err == nil {
			err = cu.store.Apply(&b)
		}
		if err != nil {
			return err
		}
		if named.Collected {
			cu.inventory.recent.noteIfRecent(named)
			cu.queueOldLog(named.Hash)
		} else {
			cu.inventory.recent.add(r.Root)
			cu.driver.tell(func(m *share.Machine, _ epoch.Time) { m.Named(named.Hash) })
		}
		if takeBack {
			cu.collector.takenBack.Add(1) // for a collection that has begun since
			cu.doubt(share.Doubt{})
		}
		cu.records.changes.Add(1) // it may have a tag
	}
	return nil
}

// ownReport reads how long work has been under way before it reads the roots, so
// that whatever an epoch has built is accounted for by one or the other.
func (cu *Custodian) ownReport(ctx context.Context) (r inventoryReport, err error) {
	r.CaughtUp, r.Roster = cu.host.CaughtUp(), cu.roster().Digest()
	r.Busy = time.Since(cu.db.BuildingSince())
	r.Tips = cu.host.Unpublished()
	r.Heads = cu.host.Heads()
	r.Wanted, err = cu.needed(ctx)
	return r, err
}

// needed returns the roots that this station needs the others to retain.
func (cu *Custodian) needed(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := cu.db.Roots.InUse(ctx)
	if err != nil {
		return nil, err
	}
	for _, head := range cu.host.Heads() {
		roots = append(roots, head.Hash)
	}
	runs, err := cu.host.Unsettled(ctx)
	return history.BasesOf(runs, append(roots, cu.Checkpoint()...)...), err
}

// wanted returns the roots that this station knows to be needed or claimed.
func (cu *Custodian) wanted(ctx context.Context) ([]chunk.Hash, error) {
	needed, err := cu.needed(ctx)
	if err != nil {
		return nil, err
	}
	claimed, err := cu.claimed()
	return append(needed, claimed...), err
}

func (cu *Custodian) serveInventory(ctx context.Context, stream *link.Stream) error {
	var req inventoryRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	report, err := cu.ownReport(op.WithTimeout(ctx, inventoryTimeout))
	if err == nil && req.Retention > 0 {
		report.BuiltOn, _, err = cu.builtOnWithin(req.Retention)
	}
	if err == nil && req.Records {
		report.Claims, err = cu.claimsBeyond(req.Claims)
	}
	if err == nil && req.Records && (req.Within == 0 || req.Tokens != nil) {
		report.Tokens, err = cu.redemptionsBeyond(req.Tokens)
	}
	var aliases map[chunk.Hash]history.Alias
	if err == nil && req.Records && req.Aliases != cu.sumHandedOn() {
		aliases, err = cu.handedOnAliases()
	}
	pages := slices.Collect(slices.Chunk(slices.Collect(maps.Values(aliases)), aliasPage))
	if report.AliasPages = len(pages); err == nil {
		err = stream.Send(report)
	}
	for i := 0; i < len(pages) && err == nil; i++ {
		err = stream.Send(pages[i])
	}
	if err != nil || !req.Records {
		return err
	}
	if req.Within == 0 {
		cu.noteListTaken(stream.Peer().ID)
	}
	claims, err := cu.claimOutlines()
	if err != nil {
		return err
	}
	tagged, sent := cu.taggedBy(claims), map[chunk.Hash]bool{}
	var page []listedRoot
	pause := cu.pacer(ctx)
	send := func(listed listedRoot, ok bool) error {
		if ok {
			listed.Keep = tagged[listed.Root.Hash]
			page = append(page, listed)
		}
		if len(page) < inventoryPage {
			return nil
		}
		defer func() { page = page[:0] }()
		return stream.Send(page)
	}
	for _, h := range differing[chunk.Hash](cu.lookUpTagged(maps.Clone(tagged), cu.taggedRoots()), taggedRoot.print, req.Tagged) { // whatever their age
		sent[h] = true
		if err := send(cu.listed(ctx, h)); err != nil {
			return err
		}
	}
	err = cu.eachRootWithin(req.Within, req.Collected, func(named history.Named) error {
		if pause(); sent[named.Hash] || req.Within > 0 && time.Now().Unix()-named.Time > int64(req.Within/time.Second) {
			return nil
		}
		return send(cu.describe(ctx, named))
	})
	if err != nil {
		return err
	}
	return stream.Send(page)
}
