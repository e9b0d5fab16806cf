package boat

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

func got[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type keySigner struct{ *member.Identity }

func (s keySigner) PublicKey() [32]byte { return s.ID() }

// behindAPrefetch is a link that a moving prefetch fills until it ends.
type behindAPrefetch struct {
	core.Network
	p *Prefetcher
}

func (n behindAPrefetch) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	select {
	case <-n.p.done:
		return n.Network.Fetch(ctx, w, got)
	default:
		n.p.advances.Add(1)
		return op.ErrUnreachable
	}
}

// newShore starts a station, and returns it and a way to make boats.
func newShore(ctx context.Context, t *testing.T) (shore Boat, join func(func(*exchange.Exchange) core.Network) Boat) {
	return newShoreOn(ctx, t, nil)
}

// newShoreOn gives the boats a disk of their own kind, unless that is nil.
func newShoreOn(ctx context.Context, t *testing.T, disk vfs.FS) (shore Boat, join func(func(*exchange.Exchange) core.Network) Boat) {
	log := slog.New(slog.DiscardHandler)
	founder, l := got(member.Create(t.TempDir(), 4)), got(net.Listen("tcp", "127.0.0.1:0"))
	roster := got(member.NewRoster(founder.Atlas()).WithStation(founder, l.Addr().String(), "", time.Now()))
	open := func(self *member.Identity, network func(*exchange.Exchange) core.Network) Boat {
		dir, o := t.TempDir(), chunk.Options{Small: true}
		if self != founder {
			o.FS = disk
		}
		rosters, store := got(member.OpenRosterStore(dir, self.Atlas())), got(chunk.Open(filepath.Join(dir, "store"), o))
		got(rosters.Merge(roster))
		x := exchange.New(self, rosters, link.New(self, rosters, log), store, log)
		db := got(atlas.Open(ctx, core.Config{
			Store: store, Space: extsort.NewSpace(t.TempDir(), 16<<20), Bits: 4, Network: network(x), Ashore: self == founder,
			Signer: keySigner{self}, Authorize: func(*history.Run) error { return nil },
		}, atlas.Hooks{}))
		x.Serve(db)
		t.Cleanup(func() { x.Node.Close(); db.Close(); store.Close() })
		return Boat{DB: db, X: x}
	}
	shore = open(founder, func(x *exchange.Exchange) core.Network { return x })
	t.Cleanup(got(station.Start(shore.X, shore.DB, directory.New(shore.X), new(station.RestartMarker))).Close)
	go shore.X.Node.Serve(l)
	return shore, func(network func(*exchange.Exchange) core.Network) Boat {
		return open(got(member.Redeem(got(founder.Invite(member.Boat)))), network)
	}
}

func TestACallMovesTheHeadAfterAPrefetchThatHeldThatUp(t *testing.T) {
	ctx := op.WithTimeout(t.Context(), time.Minute)
	shore, join := newShore(ctx, t)
	founder := shore.X.Self
	got(shore.DB.Commit(ctx, strings.NewReader(`{"op":"put","doc":{"occurrenceID":"a"}}`), nil, ""))
	root := got(shore.Sync(ctx, founder.ID(), false)).Root

	p := &Prefetcher{next: make(chan history.Root, 1), done: make(chan struct{})}
	go func() {
		defer close(p.done)
		for !(<-p.next).Hash.IsZero() {
		}
	}()
	defer p.offer(history.Root{})
	b := join(func(x *exchange.Exchange) core.Network { return behindAPrefetch{x, p} })
	if _, _, err := b.DB.Keeper.Keep(ctx, index.Filter{}); err != nil {
		t.Fatal(err)
	}
	b.Prefetcher = p
	if _, err := b.Sync(ctx, founder.ID(), false); err != nil || b.DB.Head().Bases[0] != root.Hash {
		t.Errorf("the head is %v: %v", b.DB.Head(), err)
	}
}
