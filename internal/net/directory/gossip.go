package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A new entry is sent to every station at once. A station that missed it gets it from a
// witness within a minute, and a boat or reader gets it from its station when it next calls.
var gossipMethod = link.Method{Name: "directory", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 4 << 20}

const gossipInterval = time.Minute

// gossip is both question and answer. Peers that agree exchange only a digest.
type gossip struct {
	Digest   uint64   `cbor:",omitempty"` // asks for Known, unless the callee's is the same
	Known    []uint64 `cbor:",omitempty"` // fingerprints: in a question those wanted, and in an answer all
	Sums     []uint64 `cbor:",omitempty"` // with Digest, of each bucket: asks for Known only of those that differ
	Alike    uint32   `cbor:",omitempty"` // a bit for each bucket that Known leaves out
	Scope    []byte   `cbor:",omitempty"` // packed: the question is only about those names
	IfFew    bool     `cbor:",omitempty"` // asks for nothing but Many, if there are more than fewNames
	Many     bool     `cbor:",omitempty"`
	News     []Entry  `cbor:",omitempty"`
	Differ   bool     `cbor:",omitempty"`
	Confirm  bool     `cbor:",omitempty"` // asks the callee to hear the witnesses first
	CaughtUp bool     `cbor:",omitempty"` // in an answer to a station

	Witnesses []member.ID `cbor:",omitempty"` // with which it had caught up, and which it still had when it had saved the news
}

// Serve has a station answer for the directory. joined lists the members that it knows to have redeemed a token.
func (d *Directory) Serve(joined func() ([]member.Member, error)) {
	d.joined = joined
	link.HandleCall(d.x.Node, gossipMethod, orAskAnother(d.serveGossip))
	link.HandleCall(d.x.Node, shareMethod, orAskAnother(d.serveShare))
	link.HandleCall(d.x.Node, membersMethod, orAskAnother(d.serveMembers))
	link.HandleCall(d.x.Node, callsMethod, d.serveCalls)
	link.HandleCall(d.x.Node, calledMethod, d.serveCalled)
}

// orAskAnother reports a station's own failure, such as a full disk, to a boat or reader as unreachable, so that it turns to another.
func orAskAnother[Q, A any](serve func(context.Context, member.Member, Q) (A, error)) func(context.Context, member.Member, Q) (A, error) {
	return func(ctx context.Context, from member.Member, q Q) (A, error) {
		answer, err := serve(ctx, from, q)
		if err != nil && from.Role != member.Station && !errors.Is(err, op.ErrBadInput) {
			err = op.Unreachable("%w", err)
		}
		return answer, err
	}
}

// Follow keeps a station's copy up to date until ctx ends.
func (d *Directory) Follow(ctx context.Context) {
	for pause := time.Second; ; pause = min(2*pause, gossipInterval) {
		d.endorse()
		if witnesses := d.x.Rosters.Roster().Witnesses(); len(witnesses) > 0 {
			_ = d.poll(ctx, []member.ID{witnesses[rand.N(len(witnesses))]}, 0, stationTimeout, func(ctx context.Context, id member.ID) (bool, error) {
				return d.exchange(ctx, id)
			}) // the next turn tries again
		}
		if op.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// fingerprints lists the entries that a peer of some role and scope keeps.
func (d *Directory) fingerprints(role member.Role, s *scope) (entries map[uint64]Entry, digest uint64) {
	entries, digest = map[uint64]Entry{}, 1
	for fingerprint, e := range d.byFingerprint() {
		if s.has(e.Key) && (role == member.Station || !e.isVote()) {
			entries[fingerprint], digest = e, digest+fingerprint
		}
	}
	return entries, digest
}

func (d *Directory) byFingerprint() map[uint64]Entry {
	_ = d.load()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.prints == nil {
		d.prints = make(map[uint64]Entry, len(d.entries))
		for _, e := range d.entries {
			d.prints[e.fingerprint()] = e
		}
	}
	return d.prints
}

// serveGossip saves what it is sent before it reads what it answers. A vote relies on that.
func (d *Directory) serveGossip(ctx context.Context, from member.Member, q gossip) (answer gossip, err error) {
	scope, err := unpackScope(q.Scope)
	if err != nil {
		return answer, err
	}
	if q.Confirm {
		if err := d.hear(ctx); err != nil {
			return answer, err
		}
	}
	witnesses := d.x.Rosters.Roster().Witnesses()
	caughtUp := from.Role == member.Station && d.knows()
	news, err := d.mergeFrom(from.Role, q.News)
	refused := slices.ContainsFunc(q.News, func(e Entry) bool { return e.moves(d.get(e.Key)) })
	if caughtUp && !refused && slices.Equal(witnesses, d.x.Rosters.Roster().Witnesses()) {
		answer.CaughtUp, answer.Witnesses = true, witnesses
	}
	if len(news) > 0 && from.Role != member.Station {
		d.spread(ctx, news...)
	}
	if len(news) > 0 {
		d.endorse()
	}
	if answer.Many = q.IfFew && d.hasManyNames(); answer.Many {
		return answer, err
	}
	entries, digest := d.fingerprints(from.Role, scope)
	for _, wanted := range q.Known {
		if e, ok := entries[wanted]; ok {
			answer.News = append(answer.News, e)
			delete(entries, wanted)
		}
	}
	if answer.Differ = q.Digest != 0 && q.Digest != digest; answer.Differ {
		answer.Alike = alikeBuckets(q.Sums, bucketSums(entries))
		dropBuckets(entries, answer.Alike)
		answer.Known = slices.Collect(maps.Keys(entries))
	}
	return answer, err
}

// Pull takes in, durably, all of another station's entries, whether or not either has caught up. It is how a station catches up.
func (d *Directory) Pull(ctx context.Context, from member.ID) error {
	_, err := d.exchange(ctx, from)
	if err == nil {
		d.crossCheck(ctx, from)
	}
	return err
}

// exchange leaves this peer and a station with the same entries, and reports whether that station had caught up.
// The station saves news before it says what it has.
func (d *Directory) exchange(ctx context.Context, with member.ID, news ...Entry) (caughtUp bool, err error) {
	return d.exchangeOrTake(ctx, with, false, news)
}

func (d *Directory) exchangeOrTake(ctx context.Context, with member.ID, onlyTake bool, news []Entry) (caughtUp bool, err error) {
	for whole := false; !whole && err == nil; {
		var c comparison
		if c, err = d.compare(ctx, with, news...); err == nil {
			caughtUp = d.counts(ctx, with, c.theirs)
			c.onlyTake = onlyTake
			whole, err = d.reconcile(ctx, c)
		}
	}
	return caughtUp, err
}

// exchangeWithRoster is exchange between stations, for names: what one means depends on who is revoked.
// The roster comes second, so that it is that of a station which has caught up.
func (d *Directory) exchangeWithRoster(ctx context.Context, with member.ID) (caughtUp bool, err error) {
	if caughtUp, err = d.exchange(ctx, with); err == nil {
		err = d.x.ShareRosterNews(ctx, link.Target{ID: with})
	}
	return caughtUp, err
}

// pullWithRoster is Pull for a boat or reader that also needs to know who is revoked.
func (d *Directory) pullWithRoster(ctx context.Context, from member.ID) error {
	shared := make(chan error, 1)
	go func() {
		err := d.x.ShareRoster(ctx, link.Target{ID: from})
		if err != nil && !exchange.IsRefusal(err) && !chunk.IsNoSpace(err) {
			err = op.Unreachable("%w", err) // see orAskAnother
		}
		shared <- err
	}()
	err := d.Pull(ctx, from)
	return cmp.Or(unlessUnsaved(err), <-shared, err)
}

// counts reports whether a station's answer counts towards a majority. One that has other witnesses doesn't,
// as the new ones may have caught up from it already. The two then compare rosters, for the next try.
func (d *Directory) counts(ctx context.Context, from member.ID, answer gossip) bool {
	same := slices.Equal(answer.Witnesses, d.x.Rosters.Roster().Witnesses())
	if answer.CaughtUp && !same {
		_ = d.x.ShareRosterNews(ctx, link.Target{ID: from})
	}
	return answer.CaughtUp && same
}

// A comparison is the first round trip of an exchange, which is small.
type comparison struct {
	with     member.ID
	ours     map[uint64]Entry
	theirs   gossip
	onlyTake bool // the rest is to send nothing
}

func (d *Directory) compare(ctx context.Context, with member.ID, news ...Entry) (comparison, error) {
	scope, ifFew := d.scope()
	ours, digest := d.fingerprints(d.x.Self.Role(), scope)
	q := gossip{Digest: digest, News: news, Scope: scope.pack(), IfFew: ifFew}
	if len(ours) > fewEntries {
		q.Sums = bucketSums(ours)
	}
	theirs, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: with}, gossipMethod, q)
	if err == nil && ifFew && theirs.Many {
		d.changeInterest(func(i *interest) { i.Many = true })
		return d.compare(ctx, with)
	}
	return comparison{with: with, ours: ours, theirs: theirs}, err
}

// entriesInAPiece take about 8 kB if they are tags. An answer counts only when it is whole, so a link that is limited or thin
// is asked for no more at a time.
const entriesInAPiece = 8

// lacked returns the fingerprints of the entries that only the station has, in order.
func (c comparison) lacked() []uint64 {
	return slices.DeleteFunc(slices.Sorted(slices.Values(c.theirs.Known)), func(fingerprint uint64) bool {
		_, held := c.ours[fingerprint]
		return held
	})
}

// Weigh returns about how many bytes a Pull would bring, going by a few of the entries. It saves none.
func (d *Directory) Weigh(ctx context.Context, from member.ID) (bytes int64, err error) {
	c, err := d.compare(ctx, from)
	lacked := c.lacked()
	if err != nil || len(lacked) == 0 {
		return 0, err
	}
	sample := lacked[:min(len(lacked), entriesInAPiece)]
	answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: from}, gossipMethod, gossip{Known: sample})
	for _, e := range answer.News {
		senders := 1
		if strings.HasPrefix(e.Key, tagPrefix) { // see crossCheck
			senders = len(d.x.Rosters.Roster().Witnesses())
		}
		bytes += int64(senders * len(history.Marshal(e)))
	}
	return bytes * int64(len(lacked)) / int64(len(sample)), err
}

// reconcile is the rest of an exchange. It is not whole if the station has replaced a wanted entry meanwhile.
func (d *Directory) reconcile(ctx context.Context, c comparison) (whole bool, err error) {
	if !c.theirs.Differ {
		return true, nil
	}
	dropBuckets(c.ours, c.theirs.Alike)
	q := gossip{Known: c.lacked()}
	for _, fingerprint := range c.theirs.Known {
		delete(c.ours, fingerprint)
	}
	room := gossipMethod.MaxBytes / 2 // what doesn't fit goes with a later exchange
	for _, e := range c.ours {
		if room -= int64(len(history.Marshal(e))); room > 0 && !c.onlyTake {
			q.News = append(q.News, e)
		}
	}
	if d.x.Node.Limited() || d.x.Node.Lag() >= link.ThinLag {
		for ; len(q.Known) > entriesInAPiece; q.Known = q.Known[entriesInAPiece:] {
			if whole, err = d.trade(ctx, c.with, gossip{Known: q.Known[:entriesInAPiece]}); !whole || err != nil {
				return whole, err
			}
		}
	}
	return d.trade(ctx, c.with, q)
}

// trade sends a station news, and takes the entries that are wanted.
func (d *Directory) trade(ctx context.Context, with member.ID, q gossip) (whole bool, err error) {
	answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: with}, gossipMethod, q)
	if err == nil {
		err = d.noteUnchecked(answer.News)
	}
	if err == nil {
		err = d.take(ctx, answer.News...)
	}
	if whole = len(answer.News) >= len(q.Known); whole && errors.Is(err, chunk.ErrDiskFull) {
		d.holdNames(answer.News)
		err = fmt.Errorf("%w: %w", errUnsaved, err)
	}
	return whole, err
}

// take merges a station's entries, and has the witnesses decide on those that would move a tag.
func (d *Directory) take(ctx context.Context, entries ...Entry) error {
	if _, err := d.merge(entries...); err != nil {
		return err
	}
	return d.arbitrate(ctx, slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		return !e.moves(d.get(e.Key)) || !e.leavesRoom() || !e.genuine(d.x.Self.Atlas())
	}))
}

// arbitrate takes those of some entries that most witnesses hold. A true tag is on most witnesses before anybody is
// told of it, and they keep it. So this puts right a peer that heard a false one first, or missed what an older build did to the name.
func (d *Directory) arbitrate(ctx context.Context, disputed []Entry) error {
	if len(disputed) == 0 {
		return nil
	}
	var q gossip
	for _, e := range disputed {
		q.Known = append(q.Known, e.fingerprint())
	}
	var mu sync.Mutex
	witnesses, holders := d.x.Rosters.Roster().Witnesses(), map[string]int{}
	_ = d.poll(ctx, witnesses, 0, stationTimeout, func(ctx context.Context, id member.ID) (bool, error) { // it needs no answer, so it can't fail
		answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: id}, gossipMethod, q)
		held := map[string]bool{}
		for _, e := range answer.News {
			held[string(e.Signature)] = true
		}
		mu.Lock()
		defer mu.Unlock()
		for signature := range held {
			holders[signature]++
		}
		return false, err
	})
	endorsed := map[[2]string]bool{} // by key and root; save holds the lock
	for _, e := range disputed {
		for _, tag := range []Entry{e, d.get(e.Key)} {
			endorsed[[2]string{tag.Key, tag.root()}] = d.endorsed(tag)
		}
	}
	return d.save(disputed, func(e, held Entry) bool {
		n := holders[string(e.Signature)]
		// A tie goes to the only root that most witnesses have signed for. Otherwise it goes against
		// a revoked signer or, between two, against the entry that was made to beat the other.
		winsTie := d.signerRevoked(held) && (!d.signerRevoked(e) || held.beats(e))
		if ours, theirs := endorsed[[2]string{held.Key, held.root()}], endorsed[[2]string{e.Key, e.root()}]; ours != theirs {
			winsTie = theirs
		}
		return e.moves(held) && (n >= majority(witnesses) || 2*n == len(witnesses) && winsTie)
	})
}

// Refresh exchanges entries with the nearest station, if that can be done within limit.
func (d *Directory) Refresh(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	id, err := d.x.Nearest(ctx)
	if err == nil {
		err = d.Pull(ctx, id)
	}
	return err
}

// hear takes in every tag that most witnesses have acknowledged.
func (d *Directory) hear(ctx context.Context) error {
	witnesses := d.x.Rosters.Roster().Witnesses()
	return d.poll(ctx, witnesses, enoughToRead(witnesses), 0, func(ctx context.Context, id member.ID) (bool, error) { return d.exchange(ctx, id) })
}

// Seek asks ashore for a shared tag that this peer doesn't know. If it returns nil and Tags lacks the name, there is no such tag.
func (d *Directory) Seek(ctx context.Context, name string) error {
	known := func() bool { _, known := d.Tags()[name]; return known }
	err := d.seek(ctx, "find out whether there is a shared tag "+strconv.Quote(name), known)
	if tag := d.get(tagPrefix + name); err == nil && tag.Value == tag.root() && d.unproved(tag) {
		return op.Unreachable("too few witnesses in reach confirm the shared tag %q; sync and try again, or give the root's hash", name)
	}
	return err
}

// SeekMember is Seek for a member's name, and Find.
func (d *Directory) SeekMember(ctx context.Context, name string) error {
	d.wantAll()
	return d.seek(ctx, "find out whether a member is called "+strconv.Quote(name), func() bool { _, known := d.Find(name); return known })
}

// HearNames takes in the names that the witnesses have, and the roster. It fails unless enough of them answer and have caught up.
func (d *Directory) HearNames(ctx context.Context) error {
	return d.Ashore(ctx, "ask the witnesses", func(ctx context.Context, id member.ID) error {
		if id == d.x.Self.ID() {
			witnesses := d.x.Rosters.Roster().Witnesses()
			return d.poll(ctx, witnesses, enoughToRead(witnesses), 0, d.exchangeWithRoster)
		} else if err := d.confirm(ctx, id); err != nil {
			return err
		}
		return d.pullWithRoster(ctx, id)
	})
}

// confirm has a station hear the witnesses.
func (d *Directory) confirm(ctx context.Context, station member.ID) error {
	_, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: station}, gossipMethod, gossip{Confirm: true})
	return err
}

func (d *Directory) seek(ctx context.Context, what string, known func() bool) error {
	err := d.Ashore(ctx, what, func(ctx context.Context, id member.ID) (err error) {
		switch {
		case known():
			return nil
		case id == d.x.Self.ID():
			return d.hear(ctx)
		}
		if err = d.confirm(ctx, id); err == nil {
			err = d.Pull(ctx, id)
		}
		return err
	})
	if known() {
		return nil
	}
	return err
}

// spread sends entries to every station that it can reach.
func (d *Directory) spread(ctx context.Context, news ...Entry) {
	_ = d.tell(ctx, 0, op.AtMost(ctx, stationTimeout), news...) // it needs no answer, so it can't fail
}

// tell sends entries to every station, and fails unless so many witnesses have them.
func (d *Directory) tell(ctx context.Context, need int, linger time.Duration, news ...Entry) error {
	return d.poll(ctx, d.stations(), need, linger, func(ctx context.Context, id member.ID) (bool, error) {
		answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: id}, gossipMethod, gossip{News: news})
		return d.counts(ctx, id, answer), err
	})
}

// Publish sends a new entry ashore, if that can be done at once. Otherwise it goes with the next exchange.
func (d *Directory) Publish(ctx context.Context, e Entry) {
	if d.x.Self.Role() == member.Station {
		d.spread(ctx, e)
	} else {
		_, _ = d.Reach(ctx, op.AtMost(ctx, stationTimeout))
	}
}

// HandOnName is Publish for a station that has retired, and so may make no next exchange.
func (d *Directory) HandOnName(ctx context.Context, e Entry) error {
	if err := d.tell(ctx, 1, op.AtMost(ctx, stationTimeout), e); err != nil {
		return op.Unreachable("this station has retired, and no other has the name yet; give it again when one is in reach: %v", err)
	}
	return nil
}
