package traffic

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/tools/checker/history"
)

// Traffic is the clients of some peers. Set the exported fields, then Add peers.
type Traffic struct {
	Binary  string
	History *history.Writer
	Seed    uint64
	// Forgetful says that peers collect old roots within the run. Those then needn't stay
	// readable, so every commit names its parent, lest its past be lost.
	Forgetful bool
	// Large is the number of edits in a large commit.
	Large int
	// Surveyed is the number of records that the large profile starts with, or else zero. Clients
	// then leave out the calls whose cost grows with the atlas.
	Surveyed int
	// Pace is the mean pause between a client's steps.
	Pace time.Duration

	gate    sync.RWMutex // held for reading during each step
	workers sync.WaitGroup

	mu      sync.Mutex
	clients []*client
	roots   []*root // in the order seen
	known   map[string]*root
	tagged  []root
	stopped bool
	// orphans names the commits that were handed over by a boat, and to a station, that are both lost.
	orphans []string
	// surveys counts the large profile's commits.
	surveys int
	// recalled holds the disks of an earlier history, if there was one.
	recalled map[string]bool
}

// A root is one that some call returned.
type root struct {
	hash string
	peer *Peer
	disk string
	// ashore is true if a sync returned it as settled.
	ashore bool
	// tried and read say how far the reading of its markers got.
	tried, read bool
}

// Add makes a peer known. Its client is idle until Drive.
func (t *Traffic) Add(p *Peer) {
	c := t.newClient(p)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clients = append(t.clients, c)
}

func (t *Traffic) newClient(p *Peer) *client {
	name := fnv.New64()
	name.Write([]byte(p.Disk()))
	return &client{t: t, peer: p, dice: dice{rand.New(rand.NewPCG(t.Seed, name.Sum64()))}}
}

// Remove forgets a peer that will never return.
func (t *Traffic) Remove(p *Peer) {
	p.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clients = slices.DeleteFunc(t.clients, func(c *client) bool { return c.peer == p })
}

func (t *Traffic) peers() (peers []*Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.clients {
		peers = append(peers, c.peer)
	}
	return peers
}

func (t *Traffic) client(p *Peer) *client {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.clients, func(c *client) bool { return c.peer == p }); i >= 0 && !t.stopped {
		return t.clients[i]
	}
	return nil
}

// Drive starts a peer's client. Beside it run a writer, so that commits go on while the client
// waits out a fault, and a reader of the markers of the roots that the two get.
func (t *Traffic) Drive(p *Peer) {
	repeat := func(pause time.Duration, step func(*client)) {
		for c := t.client(p); c != nil; c = t.client(p) {
			t.gate.RLock()
			if c.busy.RLock(); p.isOpen() {
				step(c)
			}
			c.busy.RUnlock()
			t.gate.RUnlock()
			for end := time.Now().Add(rand.N(2 * pause)); time.Now().Before(end) && t.client(p) != nil; {
				time.Sleep(min(time.Until(end), time.Second))
			}
		}
	}
	pace := t.Pace
	if p.Station {
		pace *= 4
	}
	t.workers.Go(func() { repeat(pace, (*client).step) })
	t.workers.Go(func() { repeat(8*pace, func(c *client) { c.put("") }) })
	t.workers.Go(func() { repeat(t.Pace/2, func(*client) { t.readNewest(p) }) })
}

// Hold waits for the steps under way, and starts no more until resume.
func (t *Traffic) Hold() (resume func()) {
	t.gate.Lock()
	return t.gate.Unlock
}

// Stop ends the clients.
func (t *Traffic) Stop() {
	t.mu.Lock()
	t.stopped = true
	t.mu.Unlock()
	t.workers.Wait()
}

// Restart lets clients be driven again after Stop.
func (t *Traffic) Restart() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopped = false
}

// Try makes a call that may fail.
func (t *Traffic) Try(p *Peer, timeout time.Duration, args ...string) *history.Call {
	return t.call(p, &history.Call{Args: args}, timeout)
}

// Must makes a call that has to succeed, for the reason given.
func (t *Traffic) Must(p *Peer, why string, args ...string) *history.Call {
	return t.call(p, &history.Call{Args: args, Must: why}, Patient)
}

func (t *Traffic) call(p *Peer, c *history.Call, timeout time.Duration) *history.Call {
	t.run(p, c, timeout)
	report := c.Report()
	if c.Exit != 0 || report.Root == "" {
		return c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learn(p, c, report)
	return c
}

// learn notes what a successful call says of its root. The caller holds t.mu.
func (t *Traffic) learn(p *Peer, c *history.Call, report history.Report) {
	r := t.note(report.Root, p, c.Disk)
	r.ashore = r.ashore || (c.Args[0] == "sync" || c.Args[0] == "recompute") && c.Other == "" && report.Settled
	r.read = r.read || c.Args[0] == "query" && slices.Contains(c.Args, markerFilter()[0])
}

// note returns a root, which is first seen now if it is new. The caller holds t.mu.
func (t *Traffic) note(hash string, p *Peer, disk string) *root {
	if t.known == nil {
		t.known = map[string]*root{}
	}
	if t.known[hash] == nil {
		t.known[hash] = &root{hash: hash, peer: p, disk: disk}
		t.roots = append(t.roots, t.known[hash])
	}
	return t.known[hash]
}

// readNewest tries once to read the markers of the latest root that p returned. Reading
// early catches roots that are later collected, or lost with a disk; Finish reads the rest.
func (t *Traffic) readNewest(p *Peer) {
	t.mu.Lock()
	hash := ""
	for _, r := range slices.Backward(t.roots) {
		if r.peer == p && !r.tried && !r.read {
			r.tried, hash = true, r.hash
			break
		}
	}
	t.mu.Unlock()
	if hash != "" {
		t.Try(p, Brief/2, queryAt(hash, markerFilter())...)
	}
}

func queryAt(root string, filter []string) []string {
	return append([]string{"query", "--root=" + root}, filter...)
}

// pick returns a root that passes the test, more likely a recent one, or "" if there is none.
func (t *Traffic) pick(d dice, test func(*root) bool) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	roots := slices.DeleteFunc(slices.Clone(t.roots), func(r *root) bool { return !test(r) })
	if len(roots) == 0 {
		return ""
	}
	return roots[len(roots)-1-d.skewed(len(roots))].hash
}
