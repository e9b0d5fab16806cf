package directory

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/atlas"
	"tidewater/internal/chunk"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// A new entry is sent to every station at once. A station that missed it gets it from a
// witness within a minute, and a boat or reader gets it from its station when it next calls.
var (
	gossipMethod = link.Method{Name: "directory", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 4 << 20}
	shareMethod  = link.Method{Name: "directory.share", Least: member.Boat, MaxConcurrent: 1, MaxBytes: 1 << 10}
)

const (
	firstProtocol  = 2 // that has these methods
	gossipInterval = time.Minute
	stationTimeout = 3 * time.Second // for a call to many stations, some of which are sure to be away
	maxSharedTags  = 1000            // of one member
)

// gossip is both question and answer. Peers that agree exchange only a digest.
type gossip struct {
	Digest uint64   `cbor:",omitempty"` // asks for Known, unless the callee's is the same
	Known  []uint64 `cbor:",omitempty"` // fingerprints: in a question those wanted, and in an answer all
	News   []Entry  `cbor:",omitempty"`
	Differ bool     `cbor:",omitempty"`
}

// Serve has a station answer for the directory. joined lists the members that it knows to have redeemed a token.
func (d *Directory) Serve(joined func() ([]member.Member, error)) {
	link.HandleCall(d.x.Node, gossipMethod, d.serveGossip)
	link.HandleCall(d.x.Node, shareMethod, d.serveShare)
	link.HandleCall(d.x.Node, membersMethod, func(ctx context.Context, _ member.Member, q membersQuestion) ([]Call, error) {
		return d.gather(ctx, q, joined)
	})
}

// Follow keeps a station's copy up to date until ctx ends.
func (d *Directory) Follow(ctx context.Context) {
	for pause := time.Second; ; pause = min(2*pause, gossipInterval) {
		if witnesses := d.x.Book.Roster().Witnesses(); len(witnesses) > 0 {
			d.each(ctx, []member.ID{witnesses[rand.N(len(witnesses))]}, d.exchange)
		}
		if op.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (d *Directory) fingerprints() (entries map[uint64]Entry, digest uint64) {
	entries, digest = map[uint64]Entry{}, 1
	for _, e := range d.list("") {
		entries[e.fingerprint()], digest = e, digest+e.fingerprint()
	}
	return entries, digest
}

func (d *Directory) serveGossip(ctx context.Context, from member.Member, q gossip) (answer gossip, err error) {
	news, err := d.merge(q.News...)
	if len(news) > 0 && from.Role != member.Station {
		d.spread(ctx, news...)
	}
	entries, digest := d.fingerprints()
	for _, wanted := range q.Known {
		if e, ok := entries[wanted]; ok {
			answer.News = append(answer.News, e)
			delete(entries, wanted)
		}
	}
	if answer.Differ = q.Digest != 0 && q.Digest != digest; answer.Differ {
		for fingerprint := range entries {
			answer.Known = append(answer.Known, fingerprint)
		}
	}
	return answer, err
}

// Pull takes in, durably, all of another station's entries, whether or not either has caught up. It is how a station catches up.
func (d *Directory) Pull(ctx context.Context, from member.ID) error { return d.exchange(ctx, from) }

// exchange leaves this peer and a station with the same entries.
func (d *Directory) exchange(ctx context.Context, with member.ID) error {
	rest, err := d.compare(ctx, with)
	if err != nil {
		return err
	}
	return rest(ctx)
}

// compare is the first round trip of an exchange, which is small. rest does what remains.
func (d *Directory) compare(ctx context.Context, with member.ID) (rest func(context.Context) error, err error) {
	ours, digest := d.fingerprints()
	theirs, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: with}, gossipMethod, gossip{Digest: digest})
	return func(ctx context.Context) error {
		if !theirs.Differ {
			return nil
		}
		var q gossip
		for _, fingerprint := range theirs.Known {
			if _, held := ours[fingerprint]; !held {
				q.Known = append(q.Known, fingerprint)
			}
			delete(ours, fingerprint)
		}
		for _, e := range ours {
			q.News = append(q.News, e)
		}
		answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: with}, gossipMethod, q)
		if err == nil {
			_, err = d.merge(answer.News...)
		}
		return err
	}, err
}

var errOldStation = errors.New("the station runs a tidewater that has no names or shared tags; upgrade it there")

// station picks another station to ask.
func (d *Directory) station(ctx context.Context) (member.ID, error) {
	id, err := d.x.Nearest(ctx)
	if err == nil && d.x.Node.Versions()[id].Protocol < firstProtocol {
		err = errOldStation
	}
	return id, err
}

// Refresh exchanges entries with the nearest station. It fails only if none answers within limit,
// and so also tells whether this peer is at sea.
func (d *Directory) Refresh(ctx context.Context, limit time.Duration) error {
	briefly, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	id, err := d.station(briefly)
	if errors.Is(err, errOldStation) {
		return nil
	} else if err != nil {
		return err
	}
	rest, err := d.compare(briefly, id)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, op.AtMost(ctx, op.FirstContactTimeout))
		defer cancel()
		_ = rest(ctx) // the next call tries again
	}
	return err
}

func (d *Directory) stations() (ids []member.ID) {
	for _, s := range d.x.Book.Roster().Stations() {
		ids = append(ids, s.ID)
	}
	return ids
}

// each calls f for each of some stations at once, and counts those that answer. This peer counts without a call.
func (d *Directory) each(ctx context.Context, stations []member.ID, f func(context.Context, member.ID) error) (answered int) {
	ctx, cancel := context.WithTimeout(ctx, stationTimeout)
	defer cancel()
	var wg sync.WaitGroup
	errs := make([]error, len(stations))
	for i, id := range stations {
		if id != d.x.Self.ID() {
			wg.Go(func() { errs[i] = f(ctx, id) })
		}
	}
	wg.Wait()
	return len(slices.DeleteFunc(errs, func(err error) bool { return err != nil }))
}

// spread sends entries to every station that it can reach.
func (d *Directory) spread(ctx context.Context, news ...Entry) {
	d.each(ctx, d.stations(), func(ctx context.Context, id member.ID) error {
		_, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: id}, gossipMethod, gossip{News: news})
		return err
	})
}

type share struct {
	Name string
	Root chunk.Hash // zero to delete the tag
}

// ask puts a question to the nearest station, or to this peer if it is one.
func ask[Q, A any](ctx context.Context, d *Directory, m link.Method, q Q) (answer A, err error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(op.Timeout(ctx), op.FirstContactTimeout)+3*stationTimeout)
	defer cancel()
	id := d.x.Self.ID()
	if d.x.Self.Role() != member.Station {
		id, err = d.station(ctx)
	}
	if err == nil {
		answer, err = link.Call[Q, A](ctx, d.x.Node, link.Target{ID: id}, m, q)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = op.Unreachable("no station answered in time")
	}
	return answer, err
}

// Share gives a settled root a tag that every member knows, or deletes the tag if root is zero.
func (d *Directory) Share(ctx context.Context, name string, root chunk.Hash) error {
	e, err := ask[share, Entry](ctx, d, shareMethod, share{name, root})
	if err == nil {
		_, err = d.merge(e)
	}
	return err
}

// serveShare hears from most witnesses before it signs, to refuse a name that is taken, and
// afterwards, in case another member took it meanwhile. That is no consensus: within one such call, both may be told that they have it.
func (d *Directory) serveShare(ctx context.Context, from member.Member, q share) (e Entry, err error) {
	consult := func() error {
		if witnesses := d.x.Book.Roster().Witnesses(); d.each(ctx, witnesses, d.exchange) <= len(witnesses)/2 {
			return op.Unreachable("most witnesses don't answer, so it is not known whether the tag %q is free", q.Name)
		}
		return nil
	}
	if err := atlas.CheckTagName(q.Name, true); err != nil && !q.Root.IsZero() {
		return e, err
	}
	if err := d.load(); err != nil { // the entry that can't be read may be this tag's
		return e, err
	}
	if err := consult(); err != nil {
		return e, err
	}
	old, taken := d.get(tagPrefix+q.Name), op.BadInput("the shared tag %q names another root; choose another name", q.Name)
	if e = d.successor(tagPrefix+q.Name, ""); !q.Root.IsZero() {
		e.Value = q.Root.String()
	}
	switch {
	case old.Value == "" && e.Value == "":
		return e, op.BadInput("there is no shared tag %q", q.Name)
	case old.Value == e.Value:
		return old, nil
	case old.Value != "" && e.Value != "":
		return e, taken
	case old.Value != "" && old.Owner != from.ID && from.Role != member.Station:
		return e, op.BadInput("member %s shared the tag %q, and only that member or a station can delete it", old.Owner, q.Name)
	case old.Key == "" && len(slices.DeleteFunc(d.list(tagPrefix), func(t Entry) bool { return t.Owner != from.ID })) >= maxSharedTags:
		return e, op.BadInput("a member can share at most %d tags", maxSharedTags)
	}
	e.Owner, e.Credential = from.ID, d.x.Self.Credential()
	e.Signature = d.x.Self.Sign(e.message())
	if _, err := d.merge(e); err != nil {
		return e, err
	}
	d.spread(ctx, e)
	if err = consult(); err == nil && d.get(e.Key).Value != e.Value {
		err = taken
	}
	return d.get(e.Key), err
}

// Publish sends a new entry ashore, if that can be done at once. Otherwise it goes with the next exchange.
func (d *Directory) Publish(ctx context.Context, e Entry) {
	if d.x.Self.Role() == member.Station {
		d.spread(ctx, e)
	} else {
		_ = d.Refresh(ctx, stationTimeout)
	}
}
