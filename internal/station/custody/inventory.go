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
	Withholds  bool `cbor:",omitempty"` // likewise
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

// A stocktaker tells other stations which roots and records this one has, and takes in theirs.
type stocktaker struct {
	*base
	registry *registry
	prover   *prover
	driver   *driver

	inventory inventoryState
	takenBack atomic.Int64 // roots that had been collected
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
func (st *stocktaker) forgetAdopted() {
	var keys []string
	_ = st.store.ScanMeta(adoptedPrefix, func(key string, _ []byte) error { keys = append(keys, key); return nil })
	st.forgetNotes(keys)
}

// A hearing is when a station that had caught up was asked for its records, and gave them all.
type hearing struct {
	at time.Time
	// former is how many stations had retired. One that retires later may have given that station older roots.
	former int
}

// unheard returns the record keepers that have not given their records since an inventory was last due. Any of them may alone know of some root.
func (st *stocktaker) unheard() []member.ID {
	needed := st.inventory.needed.Load()
	if needed == nil {
		return nil // the first is still due
	}
	return slices.DeleteFunc(peers.RecordKeepers(st.x), func(id member.ID) bool {
		if e, _ := st.roster().Station(id); e.Retired && !st.registry.summary.heardLately(id) {
			return true // it has been switched off, however long its connection lingers
		}
		last, ok := st.inventory.asked.Load(id)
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

var errNotCaughtUp = op.Unreachable("most witnesses are down, catching up or in doubt, so it is not known which roots are tagged; status says what to do")

// takeInventory takes in the reports of the given stations and this one. It fails
// unless most witnesses answer, as then it may have missed a root or a tag. Only a collection gives its retention.
func (st *stocktaker) takeInventory(ctx context.Context, from []member.ID, retention time.Duration) (inventory, error) {
	began, keepers := time.Now(), peers.RecordKeepers(st.x)
	own, err := st.ownReport(ctx)
	if err == nil && retention > 0 {
		err = st.registry.renewOwnBuiltOn(retention)
	}
	if err != nil {
		return inventory{}, err
	}
	reports := map[member.ID]inventoryReport{st.self: own}
	var mu sync.Mutex
	var wg sync.WaitGroup
	var full error // this station's own disk has refused what another told it
	for _, id := range from {
		wg.Go(func() {
			report, err := st.askInventory(ctx, id, inventoryRequest{Records: slices.Contains(keepers, id), Retention: retention})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reports[id] = report
			} else if ctx.Err() == nil {
				st.log.Debug("no inventory report", "peer", id, "error", err)
				if errors.Is(err, chunk.ErrDiskFull) {
					full = err
				}
			}
		})
	}
	wg.Wait()
	if !peers.IsMajority(st.x, func(id member.ID) bool { _, ok := reports[id]; return ok }) {
		return inventory{}, cmp.Or(full, op.Unreachable("most witnesses don't answer, so it is not known which roots are retained"))
	}
	inv := inventory{everyone: len(reports) > len(from), unnamed: map[history.Root]member.ID{}}
	// With the records of every station there is nothing left to catch up on, if one that has caught up vouches for the roster.
	// So a station that doesn't serve can collect in a fleet of two.
	caughtUp := func(id member.ID) bool { return reports[id].CaughtUp && !reports[id].Withholds }
	others := peers.Others(st.x)
	all := !own.Withholds && !slices.ContainsFunc(others, func(id member.ID) bool {
		r, ok := reports[id]
		return !ok || r.Withholds || !slices.Contains(keepers, id)
	})
	inv.sure = st.mostWitnesses(caughtUp) || all && (own.CaughtUp || slices.ContainsFunc(others, caughtUp))
	var busy time.Duration
	for id, r := range reports {
		busy, inv.wanted = max(busy, r.Busy), append(inv.wanted, r.Wanted...)
		inv.behind = inv.behind || r.unstored
		for _, tip := range r.Tips {
			inv.wanted = append(inv.wanted, tip.Hash)
			if _, named, _ := (history.Names{Store: st.store}).Get(tip.Hash); !named {
				inv.unnamed[tip] = id
			}
		}
	}
	inv.busySince = began.Add(-busy)
	claimed, err := st.registry.claimed()
	inv.wanted = append(inv.wanted, claimed...)
	return inv, err
}

// Pull takes in, durably, all of another station's claims, used tokens and roots, whether or not
// either has caught up. It is how a station catches up.
func (st *stocktaker) Pull(ctx context.Context, id member.ID) error {
	st.inventory.asked.Delete(id)
	report, err := st.askInventory(ctx, id, inventoryRequest{Records: true})
	if err == nil && report.unstored {
		err = chunk.ErrDiskFull
	}
	return cmp.Or(err, st.store.Sync())
}

func (st *stocktaker) askInventory(ctx context.Context, id member.ID, req inventoryRequest) (report inventoryReport, err error) {
	forgot := st.inventory.forgot.Load()
	now, records, whole := hearing{time.Now(), len(st.roster().Former())}, req.Records, req.Within == 0
	if last, ok := st.inventory.asked.Load(id); ok && whole && last.(hearing).former == now.former {
		req.Within = time.Since(last.(hearing).at) + time.Minute
	}
	if records && (req.Within == 0 || st.registry.comparesTokensWith(id)) {
		req.Tokens = st.registry.sumHolders()
	}
	if records {
		req.Claims, req.Tagged, req.Aliases = st.registry.sumClaims(), st.registry.sumTagged(), st.registry.sumHandedOn()
	}
	if records && (req.Within == 0 || req.Within > recentSpan) {
		req.Collected, _ = st.names.CollectedSums() // without them, it is sent all
	}
	callCtx, timeout := op.Wait(op.WithTimeout(ctx, op.AtMost(ctx, inventoryTimeout+st.x.Slack())))
	defer timeout.End()
	stream, err := st.x.Node.Open(callCtx, link.Target{ID: id}, inventoryMethod)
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
	hear := sync.OnceValue(func() error { return st.host.Hear(ctx, report.Heads, id) })
	for err == nil {
		var page []listedRoot
		timeout.Advanced()
		err = stream.Recv(&page)
		early := len(roots) >= maxRootsHeld && report.Roster == st.roster().Digest() &&
			!slices.ContainsFunc(page, func(r listedRoot) bool { return !r.Collected })
		if !early || hear() != nil || st.listRoots(page, id) != nil {
			roots = append(roots, page...)
		}
	}
	if err != io.EOF || slices.ContainsFunc(report.Tips, func(r history.Root) bool { return !r.Valid() }) {
		return report, fmt.Errorf("no whole report: %w", err)
	}
	if report.Roster != st.roster().Digest() { // it decides who the witnesses are
		if err := st.x.ShareRosterNews(callCtx, link.Target{ID: id}); err != nil {
			return report, err
		}
	}
	if err := cmp.Or(st.registry.mergeClaims(report.Claims), st.registry.mergeRedemptions(report.Tokens), st.registry.renewBuiltOn(report.BuiltOn)); err != nil {
		return report, err
	}
	if disputed := st.registry.disputed(report.Tokens); len(disputed) > 0 {
		st.host.CheckTokens(disputed)
	}
	if err = hear(); err == nil {
		err = st.pullSeals(ctx, id, roots)
	}
	if err == nil {
		err = st.listRoots(roots, id)
	}
	for page := range slices.Chunk(aliases, aliasesAtOnce) {
		if err == nil {
			err = st.registry.keepAliases(page)
		}
	}
	// A full disk must not stand in the way of the collection that would empty it.
	if report.unstored = errors.Is(err, chunk.ErrDiskFull); report.unstored {
		return report, nil
	}
	if e, _ := st.roster().Station(id); err == nil && records && whole && (report.CaughtUp || e.Retired) {
		if st.inventory.asked.Store(id, now); st.inventory.forgot.Load() != forgot {
			st.inventory.asked.Delete(id) // it may have asked only for recent ones
		}
	}
	return report, err
}

// pullSeals asks a station for the seals of the roots that it retains, unless this one has them or has done with those roots.
func (st *stocktaker) pullSeals(ctx context.Context, from member.ID, roots []listedRoot) error {
	var retained []chunk.Hash
	for _, r := range roots {
		if !r.Collected && (r.Keep || !st.db.IsCollected(r.Root.Hash)) {
			retained = append(retained, r.Root.Hash)
		}
	}
	return st.x.PullSeals(ctx, from, retained...)
}

// listRoots names the roots of a station's list that are news, takes back those that it must keep, and has custody see
// to them. One without a seal is kept too, as its proof may come later, but is marked so that nobody believes it.
func (st *stocktaker) listRoots(roots []listedRoot, from member.ID) error {
	st.host.NamesLock().Lock()
	defer st.host.NamesLock().Unlock()
	defer st.db.Work()()
	names, inv := history.Names{Store: st.store}, &st.inventory
	if time.Since(inv.adoptedAt) > inventoryInterval && st.Safe() {
		st.forgetAdopted()
	}
	isSponsor := from == st.x.Seals.Sponsor()
	for _, r := range roots {
		known, ok, err := names.Get(r.Root.Hash)
		if err != nil {
			return err
		}
		takeBack, adoptedKey := known.Collected && !r.Collected, adoptedPrefix+r.Root.Hash.String()
		if takeBack && !r.Keep {
			if _, takeBack, err = st.store.Meta(adoptedKey); err != nil {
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
		isProved := func() bool { return isSponsor || ok && !known.Unsealed || st.x.Seals.Holds(r.Root.Hash) }
		if known.Unsealed && !takeBack && isProved() {
			var b chunk.Batch
			known.Unsealed = false
			names.Set(&b, known)
			if err := st.store.Apply(&b); err != nil {
				return err
			}
		}
		if ok && known.MadeOf == nil && !takeBack || !r.Root.Valid() || r.Root.Bits != st.db.Merger().Bits {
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
			st.takenBack.Add(1) // before the root is seen to be retained
		}
		if err = st.store.Put(r.Root.Chunk(), chunk.Chunk{}); err == nil {
			err = st.store.Apply(&b)
		}
		if err != nil {
			return err
		}
		if named.Collected {
			st.inventory.recent.noteIfRecent(named)
			st.driver.queueOldLog(named.Hash)
		} else {
			st.inventory.recent.add(r.Root)
			st.driver.tell(func(m *share.Machine, _ epoch.Time) { m.Named(named.Hash) })
		}
		if takeBack {
			st.takenBack.Add(1) // for a collection that has begun since
			st.driver.doubt(share.Doubt{})
		}
		st.registry.records.changes.Add(1) // it may have a tag
	}
	return nil
}

// ownReport reads how long work has been under way before it reads the roots, so
// that whatever an epoch has built is accounted for by one or the other.
func (st *stocktaker) ownReport(ctx context.Context) (r inventoryReport, err error) {
	r.CaughtUp, r.Withholds, r.Roster = st.host.CaughtUp(), st.host.Withholds(), st.roster().Digest()
	r.Busy = time.Since(st.db.BuildingSince())
	r.Tips = st.host.Unpublished()
	r.Heads = st.host.Heads()
	r.Wanted, err = st.needed(ctx)
	return r, err
}

// needed returns the roots that this station needs the others to retain.
func (st *stocktaker) needed(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := st.db.Roots.InUse(ctx)
	if err != nil {
		return nil, err
	}
	for _, head := range st.host.Heads() {
		roots = append(roots, head.Hash)
	}
	runs, err := st.host.Unsettled(ctx)
	return history.BasesOf(runs, append(roots, st.Checkpoint()...)...), err
}

// wanted returns the roots that this station knows to be needed or claimed.
func (st *stocktaker) wanted(ctx context.Context) ([]chunk.Hash, error) {
	needed, err := st.needed(ctx)
	if err != nil {
		return nil, err
	}
	claimed, err := st.registry.claimed()
	return append(needed, claimed...), err
}

func (st *stocktaker) serveInventory(ctx context.Context, stream *link.Stream) error {
	var req inventoryRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	report, err := st.ownReport(op.WithTimeout(ctx, inventoryTimeout))
	if err == nil && req.Retention > 0 {
		report.BuiltOn, _, err = st.registry.builtOnWithin(req.Retention)
	}
	if err == nil && req.Records {
		report.Claims, err = st.registry.claimsBeyond(req.Claims)
	}
	if err == nil && req.Records && (req.Within == 0 || req.Tokens != nil) {
		report.Tokens, err = st.registry.redemptionsBeyond(req.Tokens)
	}
	var aliases map[chunk.Hash]history.Alias
	if err == nil && req.Records && req.Aliases != st.registry.sumHandedOn() {
		aliases, err = st.registry.handedOnAliases()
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
		st.noteListTaken(stream.Peer().ID)
	}
	claims, err := st.registry.claimOutlines()
	if err != nil {
		return err
	}
	tagged, sent := st.registry.taggedBy(claims), map[chunk.Hash]bool{}
	var page []listedRoot
	pause := st.pacer(ctx)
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
	for _, h := range differing[chunk.Hash](st.registry.lookUpTagged(maps.Clone(tagged), st.registry.taggedRoots()), taggedRoot.print, req.Tagged) { // whatever their age
		sent[h] = true
		if err := send(st.listed(ctx, h)); err != nil {
			return err
		}
	}
	err = st.eachRootWithin(req.Within, req.Collected, func(named history.Named) error {
		if pause(); sent[named.Hash] || req.Within > 0 && time.Now().Unix()-named.Time > int64(req.Within/time.Second) {
			return nil
		}
		return send(st.describe(ctx, named))
	})
	if err != nil {
		return err
	}
	return stream.Send(page)
}
