package traffic

import (
	"fmt"
	"strings"
	"time"

	"tidewater/tools/checker/history"
)

// This file has the calls that trials and visits are made of.

// Alone waits for a peer's client, and keeps it idle until release. Don't Hold meanwhile.
func (t *Traffic) Alone(p *Peer) (release func()) {
	c := t.client(p)
	c.busy.Lock()
	return c.busy.Unlock
}

// MustNot makes a call that has to fail, for the reason given.
func (t *Traffic) MustNot(p *Peer, why string, args ...string) {
	t.call(p, &history.Call{Args: args, MustNot: why}, Brief)
}

// Survey reads the markers of a peer's head, and returns that root.
func (t *Traffic) Survey(p *Peer, why string) string {
	return t.Must(p, why, append([]string{"query"}, markerFilter()...)...).Report().Root
}

// old is the reason why a call at an older root must succeed, or none if that may be collected.
func (t *Traffic) old(why string) (string, time.Duration) {
	if t.Forgetful {
		return "", Brief
	}
	return why, Patient
}

func (t *Traffic) atOld(p *Peer, why string, args ...string) *history.Call {
	why, timeout := t.old(why)
	return t.call(p, &history.Call{Args: args, Must: why}, timeout)
}

// Clash puts a record of its own on the head, to a new value each time, beside a hot one.
func (t *Traffic) Clash(p *Peer) *history.Call {
	c := t.client(p)
	d, parent := c.spareDice(), ""
	if t.Forgetful {
		parent = t.Try(p, Patient, "status", "--json").Report().Root
	}
	return t.call(p, c.newCommit(parent, []string{put(d.doc("h/clash", 6)), put(d.doc(d.hotID(), 0))}), Patient)
}

// SyncAt has a boat call at one station, and read the markers of the root that it gets. It does nothing while the traffic is held.
func (t *Traffic) SyncAt(p *Peer, addr string) {
	t.gate.RLock()
	defer t.gate.RUnlock()
	if call := t.Try(p, Brief, "sync", "--json", "--peer="+addr); call.Exit == 0 {
		t.Try(p, Brief, queryAt(call.Report().Root, markerFilter())...)
	}
}

// Merge merges two roots, and reads what that gives.
func (t *Traffic) Merge(p *Peer, why, a, b string) {
	if root := t.atOld(p, why, "merge", a, b, "--json").Report().Root; root != "" {
		t.atOld(p, why, queryAt(root, markerFilter())...)
		t.atOld(p, why, queryAt(root, hotFilter())...)
		t.atOld(p, why, "conflicts", "--root="+root)
	}
}

// Witness has a boat settle its commits in a fresh root, which the keeper then fetches whole.
func (t *Traffic) Witness(boat, keeper *Peer) bool {
	const why = "most witnesses are in reach"
	for range 5 {
		if t.Try(boat, 10*Brief, "sync", "--json", "--peer="+keeper.Addr).Report().Fresh {
			t.Survey(boat, why)
			t.Must(keeper, why, "sync", "--json")
			t.Must(keeper, why, "verify", "--json")
			return true
		}
		time.Sleep(time.Second)
	}
	return false
}

// The pile is one record with so many values side by side that they come to over 64 MiB.
const (
	PileHeight = 68
	pileID     = "g/pile"
	pileValue  = 1<<20 - 1<<10
)

// Pile commits large values for the pile, each on parent, and so concurrent with the others.
// One more is too large for a record.
func (t *Traffic) Pile(p *Peer, parent string, count int) {
	c := t.client(p)
	for i := range count + 1 {
		size := pileValue
		if i == count {
			size = 1 << 20
		}
		value := strings.Repeat(c.spareDice().noise(48<<10), 16)[:size]
		call := c.newCommit(parent, []string{put(fmt.Sprintf(`{"occurrenceID":%q,"scientificName":"Mola mola","extra":%q}`, pileID, value))})
		if i < count {
			call.Must = "a put needs nothing but its parent"
		}
		t.call(p, call, Patient)
	}
}

// Level reads the pile once it has all settled, and replaces it by one small value.
func (t *Traffic) Level(p *Peer, why string) {
	root := t.Must(p, why, "sync", "--json").Report().Root
	if root == "" {
		return
	}
	t.atOld(p, why, queryAt(root, markerFilter())...)
	t.atOld(p, why, "get", pileID, "--root="+root)
	t.atOld(p, why, "conflicts", "--root="+root)
	c := t.client(p)
	call := c.newCommit(root, []string{put(c.spareDice().doc(pileID, 0))})
	call.Must, _ = t.old(why)
	t.call(p, call, Patient)
	t.Must(p, why, "sync", "--json")
}

// WriteInVain makes a commit that must be refused.
func (t *Traffic) WriteInVain(p *Peer, why string) {
	call := t.client(p).newCommit("", nil)
	call.MustNot = why
	t.call(p, call, Brief)
}

// Read queries a peer's head for its markers, and then with some filters. All must succeed.
func (t *Traffic) Read(p *Peer, why string, filters int) {
	t.Survey(p, why)
	for d := t.client(p).spareDice(); filters > 0; filters-- {
		t.Must(p, why, append([]string{"query"}, d.filter()...)...)
	}
}

// LieAtAnchor commits on a boat that syncs only when told to, and has others read that root.
// The boat then reads, merges, keeps and releases, none of which may move its head.
func (t *Traffic) LieAtAnchor(p, boat, station *Peer) {
	const why = "the boat that holds the root is up"
	root := t.Put(p, why).Report().Root
	if root == "" {
		return
	}
	t.Must(p, why, "status", "--json")
	t.Must(station, why, queryAt(root, markerFilter())...)
	t.Must(boat, why, queryAt(root, hotFilter())...)
	t.Put(boat, why)
	if other := t.Must(boat, why, "sync", "--json").Report().Root; other != "" {
		t.atOld(p, why, "merge", root, other, "--json")
	}
	t.KeepHot(p)
	t.Must(p, why, "release", "--all")
	t.Must(p, why, "gc")
	t.call(p, &history.Call{Args: []string{"status", "--json"}, Must: why, Unmoved: true}, Patient)
}

// Tour makes the kinds of call that may otherwise always fail, as they are made only among faults.
func (t *Traffic) Tour(p *Peer, why string) {
	c := t.client(p)
	before, call := t.Survey(p, why), c.newImport(c.spareDice())
	call.Must = why
	if after := t.call(p, call, Patient).Report().Root; before != "" && after != "" {
		t.Survey(p, why)
		t.atOld(p, why, "diff", before, after)
	}
	t.Must(p, why, "sync", "--json")
	t.Must(p, why, append([]string{"keep", "--json"}, hotFilter()...)...)
}

// Stock rewrites some of the bulk records in a commit on parent, and notes where that leaves the head.
func (t *Traffic) Stock(p *Peer, parent string, count int) (commit *history.Call) {
	commit = t.client(p).stretch(parent, min(count, bulkRecords))
	t.Must(p, "a peer can always tell its status", "status", "--json")
	return commit
}

// Sail has a boat hand its pending commit to a station without waiting, and calls gone at once.
// The boat must sync only when told to, as its head must stay where its last status showed it.
func (t *Traffic) Sail(p, station *Peer, commit *history.Call, why string, gone func()) {
	sync := t.Must(p, why, "sync", "--json", "--no-wait", "--peer="+station.Addr)
	gone()
	if commit.Exit == 0 && sync.Exit == 0 {
		t.mu.Lock()
		t.orphans = append(t.orphans, nameOf(commit))
		t.mu.Unlock()
	}
	t.call(p, &history.Call{Args: []string{"status", "--json"}, Must: why, Unmoved: true}, Patient)
}

// FetchAhead commits and syncs with a filter. It returns a function that makes that query, which must need no link.
func (t *Traffic) FetchAhead(p *Peer, why string) (query func()) {
	var filter []string
	for d := t.client(p).spareDice(); len(filter) == 0; {
		filter = d.filter()
	}
	t.Put(p, why)
	t.call(p, &history.Call{Args: append([]string{"sync", "--json"}, filter...), Must: why, MustBeFresh: true}, Patient)
	return func() { t.Must(p, "its sync has fetched the data", append([]string{"query"}, filter...)...) }
}

// Recompute has a station ask for that, and returns the new root, or "" if it failed, as it may only if why is
// empty. It calls settled at once. A commit on the new root then lets the judge tell which later roots hold the request.
func (t *Traffic) Recompute(p *Peer, why string, settled func()) (root string) {
	call := t.call(p, &history.Call{Args: []string{"recompute", "--json"}, Must: why}, Patient)
	if root = call.Report().Root; call.Exit != 0 || root == "" {
		return ""
	}
	settled()
	t.call(p, t.client(p).newCommit(root, nil), Brief)
	t.Try(p, Brief, queryAt(root, markerFilter())...)
	return root
}

// Collect has every station collect now.
func (t *Traffic) Collect() {
	each(t.peers(), func(p *Peer) {
		if p.Station {
			t.Try(p, Patient, "gc", "--json")
		}
	})
}

// LateTag is the name of a tag that may reach the stations after they have collected its root.
const LateTag = "made-at-sea"

// ClaimLate brings that tag ashore. Unless the sync warns of it, the root must be whole.
func (t *Traffic) ClaimLate(p *Peer, root string) {
	sync := t.Must(p, healed, "sync", "--json")
	if told := strings.Contains(sync.Stderr+strings.Join(sync.Stdout, ""), LateTag); !told {
		t.Must(p, "this peer tagged the root, and sync didn't say that the tag came too late", queryAt(root, nil)...)
	}
}

func (c *client) stretch(parent string, count int) *history.Call {
	d := c.spareDice()
	var edits []string
	for i := d.IntN(bulkRecords - count + 1); len(edits) < count; i++ {
		edits = append(edits, put(d.doc(bulkID(i), 450)))
	}
	return c.t.call(c.peer, c.newCommit(parent, edits), Patient)
}

// Stretch rewrites some of the bulk records in a commit on parent, and settles that by a sync with the given flags.
func (t *Traffic) Stretch(p *Peer, parent string, flags ...string) {
	t.client(p).stretch(parent, 300)
	t.Must(p, healed, append([]string{"sync", "--json"}, flags...)...)
}

// Batch makes a large commit on the head.
func (t *Traffic) Batch(p *Peer) {
	parent := ""
	if t.Forgetful {
		parent = t.Try(p, Patient, "status", "--json").Report().Root
	}
	t.client(p).stretch(parent, min(t.Large, bulkRecords))
}

// CallAcross has a boat bring a large commit to each of some peers, whatever builds they run.
func (t *Traffic) CallAcross(boat *Peer, others ...*Peer) {
	t.Batch(boat)
	each(others, func(p *Peer) {
		call := &history.Call{Args: []string{"sync", "--json", "--peer=" + p.Addr}}
		if !p.Station {
			call.Other = p.Disk()
		}
		if p != boat && t.call(boat, call, Brief).Exit == 0 {
			t.Try(boat, Brief, "query")
		}
	})
}

// Commands returns one of each kind of call that reads or writes a folder, for Make.
func (t *Traffic) Commands(p *Peer) []*history.Call {
	c := t.client(p)
	calls := []*history.Call{c.newCommit("", nil)}
	for _, args := range [][]string{{"status", "--json"}, append([]string{"query"}, hotFilter()...), {"sync", "--json"}, {"gc"}, {"repair"}} {
		calls = append(calls, &history.Call{Args: args})
	}
	return calls
}

// Make makes a call on a peer that has no client.
func (t *Traffic) Make(p *Peer, call *history.Call) { t.run(p, call, Brief) }

// Ask makes any call, and records it.
func (t *Traffic) Ask(p *Peer, call *history.Call, timeout time.Duration) { t.run(p, call, timeout) }

// Salvage tries each way of reading and mending a root, some of which may be lost for good.
// It reports whether all the root's commits were found.
func (t *Traffic) Salvage(p *Peer, root string) (whole bool) {
	for _, args := range [][]string{
		queryAt(root, []string{"--scan"}), queryAt(root, []string{"--from=0001-01-01"}), queryAt(root, []string{"--count"}),
		{"conflicts", "--root=" + root}, {"log", "--json", "--root=" + root, "--limit=1000000"}, {"history", "h/000", "--json", "--root=" + root},
		{"merge", root, "--json"}, {"repair", "--json"}, {"gc", "--json"}, {"sync", "--json"},
		{"verify", "--json", "--root=" + root}, {"verify", "--json", "--ashore", "--root=" + root},
	} {
		t.call(p, &history.Call{Args: args, Forgetful: t.Forgetful}, Brief)
	}
	return t.Try(p, Brief, "verify", "--json", "--commits", "--root="+root).Exit == 0
}
