package tidewater

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// ServeOptions say how a peer appears to the others.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/serve.go.
type ServeOptions struct {
	Advertise  string // HOST:PORT at which others reach a station; by default, where it listens
	Site       string // stations in one site are taken to fail together
	ManualSync bool   // exchange commits only on Sync
}

// Serve answers other members on l, and starts the peer's background work: a
// station's custody, a boat's link to the shore, and syncing unless that is
// manual. It returns once the peer is ready. Close stops it.
func (p *Peer) Serve(l net.Listener, o ServeOptions) error {
	p.mu.Lock()
	again := p.serving
	p.serving = true
	p.mu.Unlock()
	if again {
		return errors.New("this peer is serving already")
	}
	p.background.Go(func() {
		if err := p.node.Serve(l); err != nil {
			p.log.Error("stopped answering other peers", "error", err)
		}
	})
	if p.isStation() {
		var later <-chan string
		if o.Advertise == "" {
			o.Advertise, later = p.ownAddr(l.Addr())
		}
		if err := p.enlist(o.Advertise, o.Site); err != nil {
			return err
		}
		if err := p.startStation(); err != nil {
			return err
		}
		p.background.Go(func() { p.stayListed(o, later) })
		p.background.Go(func() { p.directory.Follow(p.ctx) })
	} else {
		if tcp, ok := l.Addr().(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
			if err := p.node.Announce(p.ctx, tcp.Port); err != nil {
				p.log.Warn("other boats won't find this one by themselves", "error", err)
			}
		}
		p.background.Go(p.attend)
	}
	p.background.Go(p.keepUp)
	if !o.ManualSync {
		p.syncer.periodic.Store(true)
		p.background.Go(p.autoSync)
	}
	if !o.ManualSync && p.self.Role() == member.Boat {
		p.background.Go(p.swapAtSea)
	}
	return nil
}

// ownAddr returns the address to list a station at that was given none. On a machine that has none yet, as
// at boot, that is the one which it is listed at already, or else loopback. later then gives the first that comes.
func (p *Peer) ownAddr(listening net.Addr) (addr string, later <-chan string) {
	tcp, ok := listening.(*net.TCPAddr)
	if !ok || !tcp.IP.IsUnspecified() {
		return listening.String(), nil
	}
	port := strconv.Itoa(tcp.Port)
	if host := reachableHost(); host != "" {
		return net.JoinHostPort(host, port), nil
	}
	found := make(chan string, 1)
	p.background.Go(func() {
		for op.Sleep(p.ctx, time.Second) == nil {
			if host := reachableHost(); host != "" {
				found <- net.JoinHostPort(host, port)
				return
			}
		}
	})
	if listed, _ := p.rosters.Roster().Station(p.self.ID()); strings.HasSuffix(listed.Addr, ":"+port) {
		return listed.Addr, found
	}
	return net.JoinHostPort("127.0.0.1", port), found
}

var interfaceAddrs = net.InterfaceAddrs // tests replace it

// reachableHost returns an address of this machine that others may be able to dial, or "".
func reachableHost() string {
	addrs, _ := interfaceAddrs()
	for _, a := range addrs {
		if ip, ok := a.(*net.IPNet); ok && ip.IP.IsGlobalUnicast() && ip.IP.To4() != nil {
			return ip.IP.String()
		}
	}
	return ""
}

// stayListed renews this station's entry if a merge brings back an older one that it had forgotten, or it gets an address.
func (p *Peer) stayListed(o ServeOptions, addr <-chan string) {
	for {
		changed := p.rosters.Changed()
		if err := p.enlist(o.Advertise, o.Site); err != nil {
			p.log.Warn("can't list this station on the roster", "error", err)
		}
		select {
		case <-changed:
		case o.Advertise = <-addr:
		case <-time.After(24 * time.Hour):
			p.rosters.RenewSpare()
		case <-p.ctx.Done():
			return
		}
	}
}

const (
	// attendInterval is how often a boat with no link tries for one.
	attendInterval = 2 * time.Second
	attendTimeout  = 6 * time.Second

	// An automatic sync waits for a lull in writing, but not for ever.
	writeLull    = time.Second
	maxWriteWait = 30 * time.Second
	// Without writes, a boat moves its head this often, and at sea looks for other boats.
	refreshInterval = 30 * time.Second
	atSeaInterval   = 5 * time.Second
)

// attend keeps a boat connected to a station whenever it has a link. Calls then
// start without a handshake, and the shore can ask the boat for a last copy.
func (p *Peer) attend() {
	for {
		ctx, cancel := context.WithTimeout(p.ctx, attendTimeout)
		station, err := p.x.Nearest(ctx)
		cancel()
		if p.adrift.Store(err != nil); err == nil {
			p.noteWrite() // a link has appeared
			_ = p.node.Attend(p.ctx, station)
		}
		if op.Sleep(p.ctx, attendInterval/2+rand.N(attendInterval/2)) != nil {
			return
		}
	}
}

// autoSync syncs after writes, when a link appears, and now and then.
func (p *Peer) autoSync() {
	for pause := writeLull; p.awaitWrites(pause); {
		pause = refreshInterval/2 + rand.N(refreshInterval/2) // boats that started together fall out of step
		if p.isStation() && len(p.db.Holdings().Tips()) == 0 {
			continue // its head follows the shore's by itself
		}
		_, err := p.sync(p.ctx, SyncOptions{}, true)
		if err == nil || p.ctx.Err() != nil {
			continue
		}
		pause = atSeaInterval
		if !errors.Is(err, op.ErrUnreachable) && !errors.Is(err, context.Canceled) {
			p.log.Warn("automatic sync failed", "error", err)
		}
	}
}

// swapAtSea swaps commits with the boats nearby for as long as no station is in reach.
func (p *Peer) swapAtSea() {
	for op.Sleep(p.ctx, atSeaInterval) == nil {
		if p.online() {
			continue
		}
		for _, boat := range p.x.Neighbours(p.ctx) {
			if _, err := p.boat.Swap(p.ctx, boat); err != nil && p.ctx.Err() == nil {
				p.log.Debug("no swap with a boat nearby", "error", err)
			}
		}
	}
}

// awaitWrites waits at most d for a write, and then for a lull. It reports false once the peer is closing.
func (p *Peer) awaitWrites(d time.Duration) bool {
	var first time.Time
	for {
		select {
		case <-p.ctx.Done():
			return false
		case <-time.After(d):
			return true
		case <-p.wrote:
		}
		if d = writeLull; first.IsZero() {
			first = time.Now()
		} else if time.Since(first) > maxWriteWait && !p.x.Alone() {
			return true
		}
	}
}

// online reports whether this peer is in touch with a station.
func (p *Peer) online() bool {
	for _, s := range p.rosters.Roster().Stations() {
		if s.ID == p.self.ID() && p.isOnlyStation() || s.ID != p.self.ID() && p.node.Connected(s.ID) {
			return true
		}
	}
	return false
}
