package peer

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/roster"
	"tidewater/internal/store/chunk"
)

// ServeOptions has the fields of tidewater.ServeOptions, which explains them.
type ServeOptions struct {
	Advertise, Site string
	ManualSync      bool
	NoSharing       bool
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
	p.Background.Go(func() {
		if err := p.Node.Serve(l); err != nil {
			p.Log.Error("stopped answering other peers", "error", err)
		}
	})
	if p.IsStation() {
		var later <-chan string
		if o.Advertise == "" {
			o.Advertise, later = p.ownAddr(l.Addr())
		}
		if err := roster.Enlist(p.Self, p.Rosters, o.Advertise, o.Site); err != nil && !chunk.IsNoSpace(err) { // see stayListed
			return err
		}
		if err := p.startStation(); err != nil {
			return err
		}
		p.Background.Go(func() { p.stayListed(o, later) })
		p.Background.Go(func() { p.Directory.Follow(p.Ctx) })
		p.Background.Go(p.indexLoop)
	} else {
		p.setPrivate(o.NoSharing)
		if tcp, ok := l.Addr().(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
			if err := p.Node.Announce(p.Ctx, tcp); err != nil {
				p.Log.Warn("other boats can't find this one by themselves yet", "error", err)
			}
			if !o.NoSharing {
				p.Exchange.Harbour.Share(tcp.Port)
				p.Background.Go(func() { p.Exchange.Harbour.Watch(p.Ctx) })
			}
		}
		p.Background.Go(func() { p.attend(o.ManualSync) })
	}
	p.Background.Go(p.Upkeep.Run)
	if !o.ManualSync {
		p.Syncer.Periodic.Store(true)
		p.Background.Go(p.autoSync)
	}
	if !o.ManualSync && p.Self.Role() == member.Boat {
		p.Background.Go(p.swapAtSea)
	}
	return nil
}

// privateKey notes whether this peer last served with NoSharing. That holds for its commands while it doesn't serve, too.
const privateKey = "private"

func (p *Peer) setPrivate(private bool) {
	if p.Exchange.Private.Swap(private) != private {
		p.Note(privateKey, private)
		_ = p.Store.Sync() // it holds while the peer serves in any case
	}
}

func (p *Peer) recallPrivate() {
	private, _, err := history.ReadMeta[bool](p.Store, privateKey)
	p.Exchange.Private.Store(private || err != nil)
}

// ownAddr returns the address to list a station at that was given none. On a machine that has none yet, as
// at boot, that is the one which it is listed at already, or else loopback. later gives each that it moves to.
func (p *Peer) ownAddr(listening net.Addr) (addr string, later <-chan string) {
	tcp, ok := listening.(*net.TCPAddr)
	if !ok || !tcp.IP.IsUnspecified() {
		return listening.String(), nil
	}
	port, first, found := strconv.Itoa(tcp.Port), reachableHost(""), make(chan string)
	p.Background.Go(func() {
		for last := first; op.Sleep(p.Ctx, p.Node.OnBeat(time.Second)) == nil; {
			if host := reachableHost(first); host != "" && host != last {
				select {
				case found <- net.JoinHostPort(host, port):
					last = host
				case <-p.Ctx.Done():
				}
			}
		}
	})
	if listed, _ := p.Rosters.Roster().Station(p.Self.ID()); first == "" && strings.HasSuffix(listed.Addr, ":"+port) {
		return listed.Addr, found
	}
	return net.JoinHostPort(cmp.Or(first, "127.0.0.1"), port), found
}

var InterfaceAddrs = addrsThatAreUp // tests replace it

// addrsThatAreUp puts those of interfaces with no carrier last.
func addrsThatAreUp() ([]net.Addr, error) {
	var running, idle []net.Addr
	all, err := net.Interfaces()
	for _, i := range all {
		if addrs, _ := i.Addrs(); i.Flags&net.FlagRunning != 0 { // one that has just gone has none
			running = append(running, addrs...)
		} else if i.Flags&net.FlagUp != 0 {
			idle = append(idle, addrs...)
		}
	}
	return append(running, idle...), err
}

// reachableHost returns an address of this machine that others may be able to dial, or "". It takes IPv4 if it can, and
// of those addresses the preferred one.
func reachableHost(preferred string) string {
	var v4, v6 string
	addrs, _ := InterfaceAddrs()
	for _, a := range addrs {
		switch ip, ok := a.(*net.IPNet); {
		case !ok || !ip.IP.IsGlobalUnicast():
		case ip.IP.To4() == nil:
			v6 = cmp.Or(v6, ip.IP.String())
		case v4 == "" || ip.IP.String() == preferred:
			v4 = ip.IP.String()
		}
	}
	return cmp.Or(v4, v6)
}

// stayListed renews this station's entry if a merge brings back an older one that it had forgotten, or its address changes.
func (p *Peer) stayListed(o ServeOptions, addr <-chan string) {
	for {
		changed := p.Rosters.Changed()
		again := 24 * time.Hour
		if err := roster.Enlist(p.Self, p.Rosters, o.Advertise, o.Site); err != nil {
			p.Log.Warn("can't list this station on the roster", "error", err)
			again = time.Minute // its disk may have room by then
		}
		select {
		case <-changed:
		case o.Advertise = <-addr:
		case <-time.After(again):
			p.Rosters.RenewSpare()
		case <-p.Ctx.Done():
			return
		}
	}
}

const indexInterval = time.Hour

// indexLoop keeps a station's part of the index of ids up, so that a history reads only the commits of the last hour or two.
func (p *Peer) indexLoop() {
	for op.Sleep(p.Ctx, indexInterval+rand.N(indexInterval/2)) == nil {
		if s := p.WorkingStation(); s != nil {
			if err := p.lookups.Update(p.Ctx, p.DB, s.Head().Hash); err != nil && p.Ctx.Err() == nil {
				p.Log.Debug("the index of ids was not brought up to date", "error", err) // a history does the rest
			}
		}
	}
}
