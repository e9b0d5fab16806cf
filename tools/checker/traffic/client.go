package traffic

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/tools/checker/history"
)

// A client is the one user of a peer.
type client struct {
	dice
	t       *Traffic
	peer    *Peer
	commits atomic.Int64
	busy    sync.RWMutex // held for reading while the client may write
	seen    []string     // hot records as they once were, to revert to
}

func (c *client) step() {
	type step struct {
		weight int
		do     func()
	}
	steps := []step{
		{60, c.edit}, {2, c.editMany}, {3, c.importNew}, {24, c.sync}, {8, c.swap},
		{12, c.queryHead}, {12, c.queryOld}, {3, c.get}, {5, c.conflicts}, {4, c.diff}, {3, c.merge},
		{6, c.keep}, {1, c.release}, {5, c.status}, {3, c.maintain},
	}
	if c.t.Surveyed > 0 {
		steps = []step{{30, c.edit}, {24, c.sync}, {1, c.queryNarrow}, {3, c.get}, {5, c.status}}
	}
	if !c.peer.isOlder() {
		steps = append(steps, step{5, c.syncNoWait}, step{4, c.syncQuick})
		if !c.peer.Station {
			steps = append(steps, step{4, c.syncMetered})
		}
		if c.t.Surveyed == 0 {
			steps = append(steps, step{6, c.syncAndFetch}, step{4, c.queryWhere})
		} else {
			steps = append(steps, step{1, c.syncAndFetch})
		}
	}
	total := 0
	for _, s := range steps {
		total += s.weight
	}
	draw := c.IntN(total)
	for _, s := range steps {
		if draw -= s.weight; draw < 0 {
			s.do()
			return
		}
	}
}

func (c *client) try(args ...string) *history.Call { return c.t.Try(c.peer, Brief, args...) }

// nearRoot returns a root that this peer can expect to read: its own, or one from the shore.
func (c *client) nearRoot() string {
	disk := c.peer.Disk()
	return c.t.pick(c.dice, func(r *root) bool { return r.ashore || r.disk == disk })
}

// anyRoot may also return a root that only some other peer holds.
func (c *client) anyRoot() string {
	if c.chance(70) {
		return c.nearRoot()
	}
	return c.t.pick(c.dice, func(*root) bool { return true })
}

// newCommit returns a call that commits the edits and a marker, on parent or else on the head.
func (c *client) newCommit(parent string, edits []string) *history.Call {
	disk := c.peer.Disk()
	name := fmt.Sprintf("%s/%d.%d", disk, c.t.Seed, c.commits.Add(1))
	call := &history.Call{Disk: disk, Args: []string{"commit", "-", "--json", "-m=" + name}, Stdin: append(edits, put(marker(name)))}
	if parent != "" {
		call.Args = append(call.Args, "--root="+parent)
	}
	return call
}

// nameOf returns the name that newCommit gave a commit and its marker.
func nameOf(commit *history.Call) string { return strings.TrimPrefix(commit.Args[3], "-m=") }

// look reads records to edit, and chooses the parent of the commit that edits them: the
// head, the root just read, or an old one. If the read fails, there are only puts to make.
func (c *client) look(filter []string) (parent string, docs []string, ok bool) {
	args := append([]string{"query"}, filter...)
	if c.chance(12) {
		if parent = c.nearRoot(); parent != "" {
			args = queryAt(parent, filter)
		}
	}
	read := c.t.Try(c.peer, Brief/4, args...)
	if read.Exit == 0 {
		docs = read.Stdout
	}
	if parent == "" && (c.t.Forgetful || c.chance(30)) {
		if parent = read.Report().Root; parent == "" {
			parent = c.try("status", "--json").Report().Root
		}
	}
	return parent, docs, parent != "" || !c.t.Forgetful
}

func idOf(doc string) string {
	var d struct{ OccurrenceID string }
	json.Unmarshal([]byte(doc), &d) // the judge reports garbage
	return d.OccurrenceID
}

func (c *client) edit() {
	parent, docs, ok := c.look(hotFilter())
	if !ok {
		return
	}
	var edits []string
	for range 1 + c.skewed(16) {
		edits = append(edits, c.hotEdit(docs))
	}
	if c.chance(3) {
		edits = append(edits, oneOf(c.dice, `{"op":"put","doc":`, remove("never/put"), c.patch("never/put")))
	}
	if c.chance(1) {
		edits = append(edits, put(oneOf(c.dice, `{"occurrenceID":"h/000","_x":1}`, `{"occurrenceID":""}`, `{"x":1}`, c.doc("h/"+strings.Repeat("x", 1023), 0))))
	}
	c.t.call(c.peer, c.newCommit(parent, edits), Brief)
}

func (c *client) hotEdit(docs []string) string {
	draw := c.IntN(100)
	switch {
	case draw < 10 && len(c.seen) > 0:
		return put(oneOf(c.dice, c.seen...))
	case draw < 35 || len(docs) == 0:
		return put(c.doc(c.hotID(), 0))
	}
	doc := docs[c.skewed(len(docs))]
	c.seen = append(c.seen[max(0, len(c.seen)-20):], doc)
	if draw < 45 {
		return remove(idOf(doc))
	}
	return c.patch(idOf(doc))
}

// editMany makes a commit that takes a while to upload and to settle.
func (c *client) editMany() {
	count := min(bulkRecords, oneOf(c.dice, c.t.Large, c.t.Large/10))
	start := c.IntN(bulkRecords - count + 1)
	parent, docs, ok := c.look(idRange(bulkID(start), bulkID(start+count)))
	if !ok {
		return
	}
	exists := map[string]bool{}
	for _, doc := range docs {
		exists[idOf(doc)] = true
	}
	var edits []string
	for i, deletes := start, oneOf(c.dice, 5, 5, 90); i < start+count; i++ {
		switch id := bulkID(i); {
		case exists[id] && c.chance(deletes):
			edits = append(edits, remove(id))
		case exists[id] && c.chance(15):
			edits = append(edits, c.patch(id))
		default:
			edits = append(edits, put(c.doc(id, 450)))
		}
	}
	c.t.call(c.peer, c.newCommit(parent, edits), Brief)
	c.sync()
}

// importNew adds only new ids: an import can't name its parent, and then its past doesn't matter.
func (c *client) importNew() { c.t.call(c.peer, c.newImport(c.dice), Brief) }

func (c *client) newImport(d dice) *history.Call {
	disk := c.peer.Disk()
	name := fmt.Sprintf("%s/%d.%d", disk, c.t.Seed, c.commits.Add(1))
	docs := []string{marker(name)}
	for i := range 1 + d.skewed(c.t.Large/5) {
		docs = append(docs, d.doc(fmt.Sprintf("i/%s/%d", name, i), 0))
	}
	return &history.Call{Disk: disk, Args: []string{"import", "-", "--json"}, Stdin: docs}
}

func (c *client) other(station bool) *Peer {
	peers := slices.DeleteFunc(c.t.peers(), func(p *Peer) bool { return p == c.peer || p.Station != station || p.Addr == "" })
	if len(peers) == 0 {
		return nil
	}
	return oneOf(c.dice, peers...)
}

func (c *client) sync() { c.syncWith() }

func (c *client) syncNoWait() {
	c.put("")
	c.syncWith("--no-wait")
}

// syncQuick reads its own commit over the root that the sync has moved to.
func (c *client) syncQuick() {
	c.put("")
	c.syncWith("--quick")
	c.try(append([]string{"query"}, hotFilter()...)...)
}

// syncMetered has a limit that may end it in any of its stages.
func (c *client) syncMetered() {
	c.put("")
	c.syncWith(append(oneOf(c.dice, nil, nil, []string{"--quick"}), fmt.Sprint("--max-bytes=", 1000+c.skewed(60_000)))...)
}

// syncAndFetch tells a sync of the query that follows it.
func (c *client) syncAndFetch() {
	filter := c.t.filter(c.dice)
	if c.syncWith(slices.Concat(filter, oneOf(c.dice, nil, nil, []string{"--no-wait"}))...); c.t.Surveyed > 0 {
		c.try(append([]string{"query"}, filter...)...)
	} else {
		c.queryTwice(append([]string{"query"}, filter...))
	}
}

func (c *client) syncWith(flags ...string) {
	args := append([]string{"sync", "--json"}, flags...)
	if p := c.other(true); p != nil && !c.peer.Station && c.chance(40) {
		args = append(args, "--peer="+p.Addr)
	}
	c.t.Try(c.peer, oneOf(c.dice, Brief, 2*Brief), args...)
}

func (c *client) swap() {
	if p := c.other(false); p != nil && !c.peer.Station {
		c.t.call(c.peer, &history.Call{Args: []string{"sync", "--json", "--peer=" + p.Addr}, Other: p.Disk(), OtherRevoked: p.Revoked.Load()}, Brief)
	}
}

func (c *client) queryHead() { c.queryTwice(append([]string{"query"}, c.filter()...)) }

func (c *client) queryWhere() {
	c.queryTwice(slices.Concat([]string{"query"}, oneOf(c.dice, hotFilter(), c.filter()), c.conditions()))
}

func (c *client) queryOld() {
	if root := c.anyRoot(); root != "" {
		c.queryTwice(queryAt(root, c.filter()))
	}
}

// queryTwice often repeats a query as a scan of the same root, and sometimes as a count or a stream.
func (c *client) queryTwice(args []string) {
	call := c.try(args...)
	if _, named := call.Flag("root"); call.Exit == 0 && c.chance(30) {
		if !named {
			args = queryAt(call.Report().Root, args[1:])
		}
		c.try(append(args, "--scan")...)
		if c.chance(50) {
			c.try(append(args, oneOf(c.dice, "--count", "--stream"))...)
		}
	}
}

func (c *client) get() {
	if root := c.nearRoot(); root != "" {
		c.try("get", c.hotID(), "--root="+root)
	}
}

func (c *client) conflicts() {
	if root := c.anyRoot(); root != "" {
		c.try("conflicts", "--root="+root)
	}
}

func (c *client) diff() {
	if a, b := c.anyRoot(), c.nearRoot(); a != "" && b != "" {
		c.try("diff", a, b)
	}
}

func (c *client) merge() {
	if a, b := c.anyRoot(), c.nearRoot(); a != "" && b != "" {
		c.try("merge", a, b, "--json")
	}
}

func (c *client) keep() {
	filter := oneOf(c.dice, hotFilter(), hotFilter(), markerFilter(), []string{"--species=" + c.species()}, c.filter())
	if !c.peer.Station && len(filter) > 0 {
		c.try(append([]string{"keep", "--json"}, filter...)...)
	}
}

func (c *client) release() {
	c.try(append([]string{"release"}, oneOf(c.dice, []string{"--all"}, hotFilter())...)...)
}
func (c *client) status()   { c.try("status", "--json") }
func (c *client) maintain() { c.try(oneOf(c.dice, "gc", "gc", "repair"), "--json") }

// spareDice are for calls that are made beside the client's steps.
func (c *client) spareDice() dice {
	return dice{rand.New(rand.NewPCG(c.t.Seed, uint64(c.commits.Add(1))))}
}

// Put commits new values for a few hot records on the head. If why isn't empty, it must succeed.
func (t *Traffic) Put(p *Peer, why string) *history.Call { return t.client(p).put(why) }

func (c *client) put(why string) *history.Call {
	t, p, d := c.t, c.peer, c.spareDice()
	parent := ""
	if t.Forgetful {
		parent = t.Try(p, Patient, "status", "--json").Report().Root
	}
	call := c.newCommit(parent, []string{put(d.doc(d.hotID(), 0)), put(d.doc(d.hotID(), 0))})
	call.Must = why
	return t.call(p, call, Patient)
}

// Burst keeps a peer committing and syncing until stop, so that a fault finds it in the act.
func (t *Traffic) Burst(p *Peer) (stop func()) {
	var stopped atomic.Bool
	var wg sync.WaitGroup
	c := t.client(p)
	wg.Go(func() {
		for !stopped.Load() && c.put("").Exit == 0 {
		}
	})
	wg.Go(func() {
		for !stopped.Load() && c.try("sync", "--json").Exit == 0 {
		}
	})
	return func() { stopped.Store(true); wg.Wait() }
}

// Repeat runs a command over and over until stop, so that a fault finds it under way.
func (t *Traffic) Repeat(p *Peer, command string) (stop func()) {
	var stopped atomic.Bool
	var wg sync.WaitGroup
	wg.Go(func() {
		for !stopped.Load() && t.Try(p, Brief, command).Exit != history.Unknown {
		}
	})
	return func() { stopped.Store(true); wg.Wait() }
}

// PortCall commits, syncs and queries the new root, all of which must succeed.
func (t *Traffic) PortCall(p *Peer, why string) { t.portCall(p, why, false) }

// FreshPortCall is a PortCall whose root must also be fresh.
func (t *Traffic) FreshPortCall(p *Peer, why string) { t.portCall(p, why, true) }

func (t *Traffic) mustSync(p *Peer, why string, fresh bool) *history.Call {
	return t.call(p, &history.Call{Args: []string{"sync", "--json"}, Must: why, MustBeFresh: fresh}, Patient)
}

func (t *Traffic) portCall(p *Peer, why string, fresh bool) {
	d := t.client(p).spareDice()
	t.Put(p, why)
	if sync := t.mustSync(p, why, fresh); sync.Exit == 0 {
		t.Must(p, why, append([]string{"query"}, t.filter(d)...)...)
	}
}

// KeepHot keeps the hot records, and reports whether it could.
func (t *Traffic) KeepHot(p *Peer) bool {
	return t.Try(p, 5*time.Second, append([]string{"keep", "--json"}, hotFilter()...)...).Exit == 0
}

// WorkOffline puts, reads and patches hot records, which must succeed as the peer keeps them.
func (t *Traffic) WorkOffline(p *Peer) {
	const why = "the records are kept"
	c := t.client(p)
	d := c.spareDice()
	t.Put(p, why)
	read := t.Must(p, why, append([]string{"query"}, hotFilter()...)...)
	if read.Exit != 0 || len(read.Stdout) == 0 {
		return
	}
	call := c.newCommit(read.Report().Root, []string{d.patch(idOf(oneOf(d, read.Stdout...))), remove(idOf(oneOf(d, read.Stdout...)))})
	call.Must = why
	t.call(p, call, Patient)
	t.Must(p, why, append([]string{"query", "--species=" + d.species()}, hotFilter()...)...)
}

// Unload syncs a peer between two steps of its client. If that succeeds, the peer has
// nothing pending, and is left closed so that it stays so.
func (t *Traffic) Unload(p *Peer) bool {
	defer t.Alone(p)()
	if t.Try(p, 3*Brief, "sync", "--json").Exit != 0 {
		return false
	}
	p.Close()
	return true
}
