package custody

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/gc"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// Tags are named on each peer, but the trees under them lie ashore. So a member
// claims the roots that it has tagged. A claim is accepted once most witnesses
// have it, and no station lets a root expire without hearing from most witnesses.
// Both majorities count only stations that have caught up, or the one that they share could have forgotten it.
var claimsMethod = link.Method{Name: "claims"}

const (
	claimPrefix = "station/claim/"
	// These bound what one member can make stations store.
	maxClaimedRoots = 1 << 15
	maxWithdrawn    = 1 << 12
	maxTagID        = 32
)

// A claim is the tags of one member, by id. Several copies of its folder may be in use, so
// claims only add up: none lets go of a tag by leaving it out, but only by withdrawing it.
type claim struct {
	Member    member.Member
	Tags      map[string][]chunk.Hash
	Withdrawn map[string]int64         // and when
	Aliases   map[string]history.Alias `cbor:",omitempty"` // of those tags whose roots need one
	Merges    []merged                 `cbor:",omitempty"`
	Unions    []history.Alias          `cbor:",omitempty"` // which only travel with it; see unions.go
}

// with returns the sum of two claims of one member. It forgets the oldest
// withdrawals, which at worst lets a station that missed one keep a root for ever.
func (c claim) with(o claim) claim {
	sum := claim{Member: o.Member, Tags: map[string][]chunk.Hash{}, Withdrawn: map[string]int64{}, Aliases: map[string]history.Alias{}}
	for _, part := range []claim{o, c} {
		for id, roots := range part.Tags { // only a hostile member gives one id different roots, but all stations must still agree
			sum.Tags[id] = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(sum.Tags[id], roots)), chunk.Hash.Compare))
		}
		for id, alias := range part.Aliases { // likewise
			if other, ok := sum.Aliases[id]; !ok || idOf(alias).Compare(idOf(other)) < 0 {
				sum.Aliases[id] = alias
			}
		}
		for id, at := range part.Withdrawn {
			sum.Withdrawn[id] = max(sum.Withdrawn[id], at)
		}
	}
	for id := range sum.Withdrawn {
		delete(sum.Tags, id)
	}
	for id, alias := range sum.Aliases {
		if at, withdrawn := sum.Withdrawn[id]; withdrawn && alias.Merged != nil { // the merge has another retention period
			sum.Merges = append(sum.Merges, merged{alias, at})
		}
		if _, stands := sum.Tags[id]; !stands {
			delete(sum.Aliases, id)
		}
	}
	newestFirst := slices.SortedFunc(maps.Keys(sum.Withdrawn), func(a, b string) int {
		return cmp.Or(cmp.Compare(sum.Withdrawn[b], sum.Withdrawn[a]), cmp.Compare(a, b))
	})
	for _, id := range newestFirst[min(len(newestFirst), maxWithdrawn):] {
		delete(sum.Withdrawn, id)
	}
	sum.Merges = latestMerges(slices.Concat(sum.Merges, c.Merges, o.Merges))
	return sum
}

func (c claim) equal(o claim) bool {
	return maps.Equal(c.Withdrawn, o.Withdrawn) && maps.EqualFunc(c.Tags, o.Tags, slices.Equal) &&
		maps.EqualFunc(c.Aliases, o.Aliases, func(a, b history.Alias) bool { return idOf(a) == idOf(b) }) &&
		slices.EqualFunc(c.Merges, o.Merges, func(a, b merged) bool { return a.compare(b) == 0 })
}

func (c claim) roots() []chunk.Hash { return slices.Concat(slices.Collect(maps.Values(c.Tags))...) }

// A claimOutline is what a station keeps in memory of a claim.
type claimOutline struct {
	member member.Member
	roots  []chunk.Hash
	// whole is the hash of all of it. sum leaves out the times, which are each station's own until it has asked the others.
	whole, sum chunk.Hash
}

func (claim) prefix() string { return claimPrefix }

func (c claim) outline() (member.ID, claimOutline) {
	b := c.Member.ID[:]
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
	sum := chunk.Sum(b)
	whole := fmt.Append(history.Marshal(c.Merges), sum, c.Member, c.Withdrawn) // which prints a map in order, as Marshal doesn't
	return c.Member.ID, claimOutline{c.Member, c.roots(), chunk.Sum(whole), sum}
}

func (o claimOutline) print() ([32]byte, chunk.Hash)      { return o.member.ID, o.sum }
func (o claimOutline) wholePrint() ([32]byte, chunk.Hash) { return o.member.ID, o.whole }

// claimOutlines leaves out those of revoked members.
func (rg *registry) claimOutlines() ([]claimOutline, error) {
	all, err := rg.records.claims.all(rg.store)
	roster := rg.roster()
	return slices.DeleteFunc(all, func(o claimOutline) bool { return roster.Revoked(o.member) }), err
}

// sumClaims is for claimsBeyond on another station.
func (rg *registry) sumClaims() bucketSums {
	claims, _ := rg.claimOutlines() // what can't be read is sent
	return sumBuckets(claims, claimOutline.wholePrint)
}

// claimsBeyond returns the claims that a station with these sums may lack.
func (rg *registry) claimsBeyond(theirs bucketSums) ([]claim, error) {
	claims, err := rg.claimOutlines()
	if err != nil {
		return nil, err
	}
	return rg.records.claims.read(rg.store, differing[member.ID](claims, claimOutline.wholePrint, theirs))
}

func (rg *registry) claimOf(id member.ID) (claim, error) {
	c, _, err := history.ReadMeta[claim](rg.store, claimPrefix+id.Hex())
	return c, err
}

// newClaim checks what a member asks for, and reports whether it adds to what this station has.
func (rg *registry) newClaim(from member.Member, asked exchange.Claim) (c claim, news bool, err error) {
	c = claim{Member: from, Tags: asked.Tags, Aliases: asked.Aliases, Unions: asked.Unions, Withdrawn: map[string]int64{}}
	for _, id := range asked.Withdrawn {
		c.Withdrawn[id] = time.Now().Unix()
	}
	for _, alias := range asked.Merges {
		c.Merges = append(c.Merges, merged{alias, time.Now().Unix()})
	}
	if slices.ContainsFunc(slices.AppendSeq(asked.Withdrawn, maps.Keys(c.Tags)), func(id string) bool { return len(id) > maxTagID }) {
		return c, false, op.BadInput("a tag's id is longer than %d bytes", maxTagID)
	}
	old, err := rg.claimOf(from.ID)
	sum := old.with(c)
	if max(len(sum.Tags), len(sum.roots())) > maxClaimedRoots {
		return c, false, op.BadInput("a member can have at most %d roots retained; delete some tags", maxClaimedRoots)
	}
	if len(history.Marshal(sum.Aliases)) > exchange.MaxAliasBytes { // the roots under those tags are retained all the same
		c.Aliases = nil
		sum = old.with(c)
	}
	return c, !sum.equal(old), err
}

// A savedClaim is one station's answer to a claim.
type savedClaim struct {
	CaughtUp  bool
	Withdrawn []string     // tags that no longer stand
	Collected []chunk.Hash // of the claim's roots
	Retained  []chunk.Hash
}

// missesARootOf reports whether the station has not heard of one of a claim's roots, other than a merge.
func (a savedClaim) missesARootOf(c claim) bool {
	known := map[chunk.Hash]bool{}
	for _, root := range slices.Concat(a.Collected, a.Retained) {
		known[root] = true
	}
	for _, alias := range c.Aliases {
		known[alias.Hash] = true
	}
	return slices.ContainsFunc(c.roots(), func(root chunk.Hash) bool { return !known[root] })
}

// Claim is serveClaim for this station's own member.
func (rg *registry) Claim(ctx context.Context, asked exchange.Claim) (exchange.ClaimAnswer, error) {
	return rg.serveClaim(ctx, rg.x.Self.Member(), asked)
}

// serveClaim saves a claim on most witnesses. Each station collects in its own time, so all that are up are told of one that is news.
// A root is late if it has been collected and no station retains it. If one does, the others take it back.
func (rg *registry) serveClaim(ctx context.Context, from member.Member, asked exchange.Claim) (answer exchange.ClaimAnswer, err error) {
	if len(asked.Ask) > 0 {
		answer.Retained, _, err = rg.sortRoots(asked.Ask)
		return answer, err
	}
	c, news, err := rg.newClaim(from, asked)
	if err != nil {
		return answer, err
	}
	own, err := rg.serveClaims(ctx, from, c)
	if err != nil {
		return answer, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchange.ClaimTimeout/2)
	defer cancel()
	to := peers.RecordKeepers(rg.x)
	if news || own.missesARootOf(c) && !slices.ContainsFunc(peers.Others(rg.x), rg.x.Health.Down) { // it takes all to say that a root is lost
		to = append(to, peers.Up(rg.x, peers.Others(rg.x))...)
	} else if up := peers.Up(rg.x, to); rg.mostWitnesses(func(id member.ID) bool { return id == rg.self || slices.Contains(up, id) }) {
		to = up // every sync repeats the claim, and must not wait for a silent station
	}
	slices.SortFunc(to, member.ID.Compare)
	answers, accepted := rg.spreadClaim(ctx, slices.Compact(to), c, own, cmp.Or(asked.Linger, exchange.ClaimTimeout))
	if !accepted {
		return answer, op.Unreachable("most witnesses are down or still catching up")
	}
	retained := map[chunk.Hash]bool{}
	for _, a := range answers {
		answer.Late, answer.Withdrawn = append(answer.Late, a.Collected...), append(answer.Withdrawn, a.Withdrawn...)
		for _, root := range a.Retained {
			retained[root] = true
		}
	}
	answer.Late = slices.DeleteFunc(answer.Late, func(root chunk.Hash) bool { return retained[root] })
	slices.SortFunc(answer.Late, chunk.Hash.Compare)
	slices.Sort(answer.Withdrawn)
	answer.Late, answer.Withdrawn = slices.Compact(answer.Late), slices.Compact(answer.Withdrawn)
	answer.Unknown = slices.DeleteFunc(c.roots(), func(root chunk.Hash) bool {
		_, late := slices.BinarySearchFunc(answer.Late, root, chunk.Hash.Compare)
		return late || retained[root]
	})
	answer.Everyone = len(answer.Unknown) > 0 && !slices.ContainsFunc(peers.Others(rg.x), func(id member.ID) bool { _, ok := answers[id]; return !ok })
	return answer, nil
}

// spreadClaim reports whether most witnesses have saved a claim. Once they have, the others have until linger has passed since the start.
func (rg *registry) spreadClaim(ctx context.Context, to []member.ID, c claim, own savedClaim, linger time.Duration) (answers map[member.ID]savedClaim, accepted bool) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	came := make(chan map[member.ID]savedClaim, len(to))
	for _, id := range to {
		wg.Go(func() { came <- peers.AskEach[claim, savedClaim](ctx, rg.x, []member.ID{id}, claimsMethod, c) })
	}
	answers = map[member.ID]savedClaim{}
	for left, lingering := len(to), time.After(linger); ; {
		answers[rg.self] = own
		accepted = rg.mostWitnesses(func(id member.ID) bool { return answers[id].CaughtUp })
		if left == 0 || accepted && lingering == nil {
			return answers, accepted
		}
		select {
		case answer := <-came:
			maps.Copy(answers, answer)
			left--
		case <-lingering:
			lingering = nil
		}
	}
}

// serveClaims saves a claim. This station will collect none of its roots that it retains.
func (rg *registry) serveClaims(_ context.Context, _ member.Member, c claim) (answer savedClaim, err error) {
	answer.CaughtUp = rg.host.CaughtUp()
	if err := rg.mergeClaims([]claim{c}); err != nil {
		return answer, err
	} else if err := rg.keepUnions(c.Member.ID, c.Unions); err != nil {
		return answer, err
	}
	saved, err := rg.claimOf(c.Member.ID)
	if err != nil {
		return answer, err
	}
	for id := range c.Tags {
		if _, stands := saved.Tags[id]; !stands {
			answer.Withdrawn = append(answer.Withdrawn, id)
		}
	}
	answer.Retained, answer.Collected, err = rg.sortRoots(c.roots())
	return answer, err
}

// sortRoots returns those of some roots that this station retains as the shore's, and those that it has collected.
func (rg *registry) sortRoots(roots []chunk.Hash) (retained, collected []chunk.Hash, err error) {
	for _, root := range roots {
		if named, known, err := (history.Names{Store: rg.store}).Get(root); err != nil {
			return nil, nil, err
		} else if named.Collected {
			collected = append(collected, root)
		} else if known && named.MadeOf == nil {
			retained = append(retained, root)
		}
	}
	return retained, collected, nil
}

// expire gives up the old roots that are neither wanted nor claimed. No claim
// can be saved meanwhile, so each is either in time or is told that it was not.
func (rg *registry) expire(ctx context.Context, retention time.Duration, wanted []chunk.Hash) error {
	rg.records.Lock()
	defer rg.records.Unlock()
	defer rg.records.changes.Add(1)
	under, _ := rg.keepSharedAliases(ctx) // a full disk must not stand in the way
	wanted = append(under, wanted...)
	claimed, err := rg.claimed()
	var retained []history.Named
	err = cmp.Or(err, rg.names.EachLive(func(named history.Named) error {
		if named.Version.IsSettled() && !named.Collected {
			retained = append(retained, named)
		}
		return nil
	}))
	if err == nil {
		_, err = gc.ExpireAmong(ctx, rg.db, retained, retention, append(claimed, wanted...))
	}
	return cmp.Or(err, rg.expireMerges(retention), rg.expireUnions(retention))
}

// mergeClaims adds claims of different members to those that are here, durably.
func (rg *registry) mergeClaims(claims []claim) error {
	rg.records.Lock()
	defer rg.records.Unlock()
	var b chunk.Batch
	var news []claim
	for _, c := range claims {
		old, err := rg.claimOf(c.Member.ID)
		if err != nil {
			return err
		}
		sum := old.with(c)
		if !sum.equal(old) {
			b.Set(claimPrefix+c.Member.ID.Hex(), history.Marshal(sum))
			rg.indexAliases(&b, old, sum)
			news = append(news, sum)
		}
		// A copy of the member's folder may still have a tag that is withdrawn. It gets a whole retention period to say so.
		for id, roots := range old.Tags {
			if _, stands := sum.Tags[id]; !stands {
				if err := (history.Names{Store: rg.store}).Renew(&b, roots...); err != nil {
					return err
				}
			}
		}
	}
	if len(news) == 0 && rg.records.synced { // every sync repeats its boat's claim
		return nil
	}
	err := rg.records.claims.apply(rg.store, &b, news)
	if err == nil {
		err = rg.store.Sync()
	}
	rg.records.synced = err == nil
	return err
}

// indexAliases lets the aliases of a member's claim be found by their hashes, as part of b.
func (rg *registry) indexAliases(b *chunk.Batch, old, now claim) {
	aliases := history.Aliases{Store: rg.store}
	for id, alias := range old.Aliases {
		if kept, ok := now.Aliases[id]; !ok || kept.Hash != alias.Hash {
			aliases.Delete(b, tagSource(now.Member.ID, id), alias)
		}
	}
	for id, alias := range now.Aliases {
		if was, ok := old.Aliases[id]; !ok || idOf(was) != idOf(alias) {
			aliases.Set(b, tagSource(now.Member.ID, id), alias)
		}
	}
	rg.indexMerged(b, mergeSource(now.Member.ID), old.Merges, now.Merges)
}

// indexMerged does that for one sorted list of aliases.
func (rg *registry) indexMerged(b *chunk.Batch, source string, old, now []merged) {
	aliases := history.Aliases{Store: rg.store}
	for _, m := range old {
		if _, kept := slices.BinarySearchFunc(now, m, merged.compare); !kept {
			aliases.Delete(b, source, m.Alias)
		}
	}
	for _, m := range now {
		if _, had := slices.BinarySearchFunc(old, m, merged.compare); !had {
			aliases.Set(b, source, m.Alias)
		}
	}
}

func (rg *registry) claims() (claims []claim, err error) {
	roster := rg.roster()
	err = history.ScanMeta(rg.store, claimPrefix, func(_ string, c claim) error {
		claims = append(claims, c)
		return nil
	})
	return slices.DeleteFunc(claims, func(c claim) bool { return roster.Revoked(c.Member) }), err
}

// claimed returns the roots that members have tagged, and those from which a shared tag's is made again.
func (rg *registry) claimed() (roots []chunk.Hash, err error) {
	claims, err := rg.claims()
	for _, c := range claims {
		roots = append(roots, c.roots()...)
	}
	return append(roots, rg.underLostShared()...), err
}

func (rg *registry) underLostShared() (roots []chunk.Hash) {
	for _, h := range rg.lostShared() {
		for _, a := range (history.Aliases{Store: rg.store}).Of(h, handedOnPrefix) {
			roots = append(roots, a.Version.Bases...)
		}
	}
	return roots
}
