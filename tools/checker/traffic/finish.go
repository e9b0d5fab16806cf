package traffic

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/checker/history"
)

const healed = "every fault is over"

func each(peers []*Peer, do func(*Peer)) {
	var wg sync.WaitGroup
	for _, p := range peers {
		wg.Go(func() { do(p) })
	}
	wg.Wait()
}

// Recall learns the roots of an earlier history, so that Finish reads those still unread.
func (t *Traffic) Recall(h *history.History) {
	peers := t.peers()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recalled = map[string]bool{}
	for _, c := range h.Calls {
		t.recalled[c.Disk] = true
		if i := slices.IndexFunc(peers, func(p *Peer) bool { return p.Disk() == c.Disk }); i >= 0 && c.Exit == 0 && c.Report().Root != "" {
			t.learn(peers[i], c, c.Report())
		}
	}
}

// Deliver syncs every member, and reports whether all succeeded. The fleet must be healed.
func (t *Traffic) Deliver() bool {
	var group errgroup.Group
	for _, p := range t.peers() {
		if !p.Revoked.Load() {
			group.Go(func() error { return t.Must(p, healed, "sync", "--json").Err() })
		}
	}
	return group.Wait() == nil
}

// AwaitCopies waits until every station is at one root and says that all has its copies, and that the checkpoint doesn't lag.
// The fleet must be healed and take no writes.
func (t *Traffic) AwaitCopies() bool {
	stations := slices.DeleteFunc(t.peers(), func(p *Peer) bool { return !p.Station })
	for deadline := time.Now().Add(Patient); ; time.Sleep(300 * time.Millisecond) {
		var root string
		var lagging *history.Call
		for _, p := range stations {
			status := t.Try(p, Patient, "status", "--json")
			if r := status.Report(); !r.AllCopies || r.CheckpointLag > 0 || root != "" && r.Root != root {
				lagging = status
				break
			}
			root = status.Report().Root
		}
		if lagging == nil {
			return true
		}
		if time.Now().After(deadline) {
			t.History.Note(history.Trouble, "%v after the last fault, %s still lags or lacks copies: %s", Patient, lagging.Disk, lagging.Stdout)
			return false
		}
	}
}

// awaitOrphans waits until a station's head holds each commit that Sail left behind. No sync
// waits for those, so one could otherwise settle after the final root was chosen. It only
// reads, as the stations must settle them unasked.
func (t *Traffic) awaitOrphans(station *Peer) {
	t.mu.Lock()
	missing := slices.Clone(t.orphans)
	t.mu.Unlock()
	for deadline := time.Now().Add(Patient); len(missing) > 0; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.History.Note(history.Trouble, "%v after the last fault, %s still lacks the handed-over commits %v", Patient, station.Disk(), missing)
			return
		}
		markers := strings.Join(t.Try(station, Brief, append([]string{"query"}, markerFilter()...)...).Stdout, "\n")
		missing = slices.DeleteFunc(missing, func(name string) bool {
			return strings.Contains(markers, strconv.Quote(history.MarkerPrefix+name))
		})
	}
}

// Repair has every peer mend what it holds. The fleet must be healed.
func (t *Traffic) Repair() {
	each(t.peers(), func(p *Peer) { t.Must(p, healed, "repair", "--json") })
}

// Tag names the root that a peer is at, and tells the stations. If the disk survives, Finish
// reads that root in full. The fleet must be healed and take no writes.
func (t *Traffic) Tag(p *Peer) {
	hash := t.Must(p, healed, "sync", "--json").Report().Root
	if hash == "" || t.Must(p, healed, "tag", "at-"+hash[:8], hash).Exit != 0 || t.Must(p, healed, "sync", "--json").Exit != 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tagged = append(t.tagged, root{hash: hash, peer: p, disk: p.Disk()})
}

// ReadTagged reads in full each root that Tag has named on a disk that survives. The fleet must be healed.
func (t *Traffic) ReadTagged() {
	for _, r := range t.tagged {
		if r.survived() {
			t.Must(r.peer, "this peer tagged the root", queryAt(r.hash, nil)...)
		}
	}
}

func (r root) survived() bool { return r.peer.isOpen() && r.peer.Disk() == r.disk }

// Finish ends a run on a healed fleet whose commits have all been delivered. It records the
// root that each peer ends at, verifies and reads it, and reads the markers of every root.
func (t *Traffic) Finish() {
	peers := t.peers()
	t.awaitOrphans(peers[0])
	each(peers, func(p *Peer) {
		t.mustSync(p, healed, true)
		t.call(p, &history.Call{Args: []string{"status", "--json"}, Must: healed, Final: true}, Patient)
	})
	t.Repair()
	t.AwaitCopies()
	final := t.Survey(peers[0], healed)
	if final == "" {
		return
	}
	first, last := peers[0], peers[len(peers)-1]
	var wg sync.WaitGroup
	wg.Go(func() { t.examine(first, final); t.ReadTagged(); t.readRest(first, final) })
	wg.Go(func() { t.examine(last, final); t.verifyAfar(first, last, final) })
	wg.Go(func() { t.readIndexes(peers[len(peers)/2], final) })
	wg.Wait()
}

// examine verifies the final root on one peer, and reads it in every way.
func (t *Traffic) examine(p *Peer, final string) {
	d := t.newClient(p).dice
	t.Must(p, healed, "verify", "--json")
	t.Must(p, healed, "conflicts", "--root="+final)
	t.Must(p, healed, "query", "--scan")
	if hot := t.Must(p, healed, queryAt(final, hotFilter())...).Stdout; len(hot) > 0 {
		call := &history.Call{Args: []string{"history", idOf(hot[d.skewed(len(hot))]), "--json", "--root=" + final}, Must: healed, Forgetful: t.Forgetful}
		t.call(p, call, Patient)
	}
	for range 4 {
		t.Must(p, healed, queryAt(final, t.filter(d))...)
	}
}

// verifyAfar has the custodians check a root where it lies, and a peer recompute it from its commits.
func (t *Traffic) verifyAfar(first, last *Peer, root string) {
	t.Must(last, healed, "verify", "--json", "--ashore", "--root="+root)
	t.Must(first, healed, "verify", "--json", "--all-copies", "--root="+root)
	t.Must(last, healed, "verify", "--json", "--commits", "--root="+root)
}

// readRest reads the markers of the roots still unread, and of the commits whose roots
// only the log knows.
func (t *Traffic) readRest(station *Peer, final string) {
	log := t.Must(station, healed, "log", "--json", "--root="+final, "--limit=1000000")
	t.mu.Lock()
	for _, entry := range log.Report().Commits {
		// In a fleet of many recorders, each reads the roots of its own commits.
		if disk, _, _ := strings.Cut(entry.Message, "/"); t.recalled == nil || t.recalled[disk] {
			t.note(entry.Root, station, station.Disk()).ashore = true
		}
	}
	var unread []root
	for _, r := range t.roots {
		if !r.read {
			unread = append(unread, *r)
		}
	}
	t.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(4)
	for _, r := range unread {
		group.Go(func() error {
			args := queryAt(r.hash, markerFilter())
			switch survived := r.survived(); {
			case t.Forgetful || !survived && !r.ashore:
				t.Try(station, Brief/4, args...)
			case survived:
				return t.Must(r.peer, "this peer returned the root, and "+healed, args...).Err()
			default:
				return t.Must(station, "the root reached the shore, and "+healed, args...).Err()
			}
			return nil
		})
	}
	group.Wait() // the judge reports the failures
}
