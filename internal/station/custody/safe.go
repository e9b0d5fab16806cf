package custody

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The shore is safe when all that it must keep is everywhere that it should be:
//
//   - every commit, settled or only handed over, on its custodians;
//   - every retained root: its name, log and top tree on every station, and its segments on their custodians;
//   - the claims, the aliases that were handed on and the directory on every station, and the used tokens on every record keeper (records.go).
//
// all_copies is that every station says Safe when it is asked, and that their Records agree. HandOn waits for the same of all that one
// station has, and a check of all copies for the same of one root. A collection drops only what is none of these, or is safe elsewhere.
var keepsMethod = link.Method{Name: "keeps", MaxConcurrent: 4, MaxBytes: 64 << 20, Bulk: true}

// A keepsRequest asks after all but segments and single runs, which a holdsRequest does.
type keepsRequest struct {
	Records Records      // the asker's
	Take    []listedRoot // to be retained from now on
	Roots   []chunk.Hash
	// Retained asks whether this is the sum of the roots that the station retains.
	Retained chunk.Hash      `cbor:",omitzero"`
	Tops     bool            `cbor:",omitempty"` // asks which of Roots it has with their logs and top trees, for which it may walk those
	Commits  *history.Root   // asks after the station's share of this root's commits
	Aliases  []history.Alias `cbor:",omitempty"` // to be kept for a station that retires
	// LogsUnder asks how many logs of collected roots the station has yet to look for under this roster.
	LogsUnder chunk.Hash `cbor:",omitzero"`
	// Pull has the station fetch and save the asker's records before it answers.
	Pull bool `cbor:",omitempty"`
	// BuiltOn is to be noted, as the asker may be gone at the next collection.
	BuiltOn []handedBuiltOn `cbor:",omitempty"`
}

type keepsAnswer struct {
	Records   Records
	Roots     []int // with Tops, the positions of those that it retains, with their logs and top trees
	Collected []int // and of those that it has collected
	Unknown   []int // and of those that it has not heard of
	Alike     bool  `cbor:",omitempty"` // it retains the same roots
	Commits   bool
	LogsLeft  int `cbor:",omitempty"`
	// Failing says that its disk has failed the request, and nothing else. It will ask for all roots itself, and is not safe until it has them.
	Failing bool `cbor:",omitempty"`
}

// Safe reports whether this station holds its share of all that is retained, and has heard from every record keeper what that is.
// It must also have told the others of the roots that they would not hear of otherwise.
func (cu *Custodian) Safe() bool {
	return len(cu.unheard()) == 0 && len(cu.untold()) == 0 && cu.inventory.outdated.allLookedInto() && cu.Whole()
}

func (cu *Custodian) serveKeeps(ctx context.Context, from member.Member, req keepsRequest) (keepsAnswer, error) {
	cu.Compare(from.ID, req.Records)
	if e, _ := cu.roster().Station(from.ID); (req.Pull || len(req.Aliases) > 0) && !e.Retired {
		return keepsAnswer{}, op.Unreachable("this station has not heard that the caller has retired")
	}
	if req.Pull {
		if err := cu.pullRecords(ctx, from.ID); err != nil {
			return keepsAnswer{}, err
		}
	}
	a, err := cu.answerKeeps(ctx, from.ID, req)
	if err != nil {
		cu.log.Debug("can't take in or look up another station's roots", "peer", from.ID, "error", err)
		cu.inventory.forget()
		a = keepsAnswer{Failing: true}
	}
	return a, nil
}

func (cu *Custodian) answerKeeps(ctx context.Context, from member.ID, req keepsRequest) (a keepsAnswer, err error) {
	_ = cu.pullSeals(ctx, from, req.Take) // or they come with another station's list
	if err := cu.listRoots(req.Take, from); err != nil {
		return a, err
	} else if err := cu.keepAliases(req.Aliases); err != nil {
		return a, err
	} else if err := cu.keepBuiltOn(req.BuiltOn); err != nil {
		return a, err
	}
	whole := map[chunk.Hash]bool{}
	for i, h := range req.Roots {
		named, known, err := history.Names{Store: cu.store}.Get(h)
		switch {
		case err != nil:
			return a, err
		case !known || named.MadeOf != nil:
			a.Unknown = append(a.Unknown, i)
		case named.Collected:
			a.Collected = append(a.Collected, i)
		case !req.Tops || cu.collector.mayDropRetained():
		case ask(cu.driver, func(m *share.Machine) bool { return m.Holds(h) }) || cu.holdsTopBeside(ctx, h, whole):
			a.Roots = append(a.Roots, i)
		}
	}
	if !req.Retained.IsZero() {
		roots, err := cu.shoreRoots()
		a.Alike = err == nil && sumHashes(hashesOf(roots)) == req.Retained
	}
	if !req.LogsUnder.IsZero() {
		a.LogsLeft = cu.oldLogsLeft(req.LogsUnder)
	}
	a.Records, a.Commits = cu.Records(), req.Commits != nil && cu.holdsCommitsOf(ctx, *req.Commits)
	return a, cu.store.Sync()
}

// holdsCommitsOf reports whether this station's share of a root's commits has been found complete, under the present roster.
func (cu *Custodian) holdsCommitsOf(ctx context.Context, root history.Root) bool {
	held := ask(cu.driver, (*share.Machine).RunsHeld)
	if held.Hash.IsZero() {
		return false
	}
	contained, _ := cu.db.Ancestry().Contains(op.WithTimeout(ctx, peers.FetchTimeout(cu.x)), held, root)
	return contained
}

// askKeeps returns the answers of the stations whose disks are not failing.
func (cu *Custodian) askKeeps(ctx context.Context, ids []member.ID, req keepsRequest) map[member.ID]keepsAnswer {
	answers := cu.askAnyKeeps(ctx, ids, req)
	maps.DeleteFunc(answers, func(_ member.ID, a keepsAnswer) bool { return a.Failing })
	return answers
}

func (cu *Custodian) askAnyKeeps(ctx context.Context, ids []member.ID, req keepsRequest) map[member.ID]keepsAnswer {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	req.Records = cu.Records()
	return peers.AskEach[keepsRequest, keepsAnswer](ctx, cu.x, peers.Up(cu.x, ids), keepsMethod, req)
}

// NoOtherKnows reports whether all the other stations say that they have not heard of a root.
func (cu *Custodian) NoOtherKnows(ctx context.Context, root chunk.Hash) bool {
	others := peers.Others(cu.x)
	answers := cu.askKeeps(ctx, others, keepsRequest{Roots: []chunk.Hash{root}})
	return !slices.ContainsFunc(others, func(id member.ID) bool { return len(answers[id].Unknown) == 0 })
}

// Retired reports whether this station has left the roster.
func (cu *Custodian) Retired() bool {
	e, _ := cu.roster().Station(cu.self)
	return e.Retired
}

// leftovers is what would lose a copy if this station were switched off.
type leftovers struct {
	segments, runs int
	roots          int  // counted for each record keeper that lacks them
	records        int  // the record keepers whose records differ
	outdated       bool // the others have read for so long that more may have come
}

func (l leftovers) count() int { return l.segments + l.runs + l.roots + l.records }

func (l leftovers) String() string {
	return fmt.Sprintf("the others still lack %d of its segments, %d of its runs of commits and %d copies of its roots, and %d of them differ in tags, names or used tokens",
		l.segments, l.runs, l.roots, l.records)
}

// A handing is what the passes of one HandOn have in common.
type handing struct {
	advanced  func()
	retention time.Duration
	// early is the roots that this station retained once it had no more work. Others keep coming while the fleet is busy.
	early map[chunk.Hash]bool
	// held is the runs that their custodians have been found to hold. A station may have so many that asking after all outlasts a timeout.
	held      map[chunk.Hash]bool
	rechecked int // the most of those that one pass has found again
	// first is the runs that the first pass asked after. To find those that keep coming is no progress.
	first map[chunk.Hash]bool
	// aliases is those that all of keepers have taken.
	aliases  map[chunk.Hash]bool
	keepers  []member.ID
	logsLeft int // when it last asked
	proof    proof
}

// HandOn waits until the other stations hold all that this one does, and have read it. This one must have retired.
func (cu *Custodian) HandOn(ctx context.Context, retention time.Duration) error {
	waitCtx, timeout := op.Wait(ctx)
	defer timeout.End()
	most, least, why := 0, -1, "the other stations don't answer"
	h := &handing{advanced: timeout.Advanced, retention: retention, held: map[chunk.Hash]bool{}}
	for {
		left, err := cu.notHandedOn(op.WithTimeout(waitCtx, peers.FetchTimeout(cu.x)), h)
		if err != nil {
			h.early = nil // it may be cut off, and settle roots by itself
		}
		n := left.count()
		if err == nil && n == 0 && left.outdated {
			continue
		} else if err == nil && n == 0 {
			return nil
		}
		if err == nil && (n < least || least < 0) {
			least, most = n, max(most, n)
			timeout.Advanced()
			op.Report(ctx, op.Progress{Stage: "handing on", Done: int64(most - n), Total: int64(most)})
		}
		if waitCtx.Err() == nil {
			if why = left.String(); err != nil {
				why = err.Error()
			}
		}
		if op.Sleep(waitCtx, share.Delay/2) == nil {
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return op.Unreachable("this station has retired, but keep it running and run retire again: %s; status names any station that is down or can't write", why)
	}
}

func (cu *Custodian) notHandedOn(ctx context.Context, h *handing) (left leftovers, err error) {
	if inv, err := cu.takeInventory(ctx, peers.RecordKeepers(cu.x), 0); err != nil {
		return left, err
	} else if !inv.sure {
		return left, errNotCaughtUp
	}
	offered := cu.offerRoots(ctx)
	// A run that settles from here on is in the head by the time that it leaves the inbox.
	unsettled, err := cu.host.Unsettled(ctx)
	if err != nil {
		return left, err
	}
	left.runs = cu.handOnInbox(ctx, unsettled)
	head, quiet := cu.newest(), left.runs == 0 && len(cu.host.Heads()) == 1 && len(cu.host.Unpublished()) == 0
	if len(cu.host.Heads()) > 1 {
		left.runs++ // findSurplus won't see its latest runs
	}
	if !quiet {
		h.early = nil
	}
	if left.roots, left.records, err = cu.handOnRoots(ctx, h, quiet); err != nil {
		return left, err
	} else if !offered {
		left.roots++
	}
	if !cu.ownHeadHas(ctx, head) {
		left.runs++ // likewise
	}
	roots, err := cu.shoreRoots()
	if err != nil {
		return left, err
	}
	l, err := cu.list(ctx, hashesOf(roots), skipNothing, cu.pacer(ctx))
	if err != nil {
		return left, err
	}
	sur, err := cu.findSurplus(ctx, l)
	if err != nil {
		return left, err
	}
	sur.segments = slices.DeleteFunc(sur.segments, func(seg prolly.Subtree) bool { return !cu.HoldsWhole(seg.Hash) })
	left.segments = len(sur.segments) - len(cu.confirm(ctx, surplus{segments: sur.segments}).segments)
	left.runs += h.runsLeft(sur.runs, left.count() == 0, func(runs []history.Info) []history.Info {
		return cu.confirm(ctx, surplus{runs: runs}).runs
	})
	if left.count() == 0 { // as it asks every station
		if left.roots, err = cu.oldLogsNotHandedOn(ctx, h); err != nil {
			return left, err
		}
	}
	if left.count() == 0 {
		left = cu.proveHandedOn(ctx, h, surplus{sur.segments, append(sur.runs, unsettled...)}, hashesOf(roots))
	}
	if left.count() == 0 {
		if left.records, err = cu.handOnBuiltOn(ctx); err != nil {
			return left, err
		}
	}
	aliases, err := cu.handOnAliases(ctx, h) // last, as it may have given out names meanwhile
	left.roots += aliases
	return left, err
}

// ownHeadHas reports whether this peer's own head is a settled root that holds another.
func (cu *Custodian) ownHeadHas(ctx context.Context, root history.Root) bool {
	own := cu.db.Head()
	if !own.IsSettled() {
		return false
	}
	base, err := history.LoadRoot(ctx, cu.store, own.Bases[0])
	if err != nil {
		return false
	}
	contained, _ := cu.db.Ancestry().Contains(ctx, base, root)
	return contained
}

// runsAskedAtOnce is how many runs custodians can look up in a fraction of a second.
const runsAskedAtOnce = 256

// runsLeft counts the settled runs that a custodian lacks. It asks again after those that were held in an earlier pass only if nothing else is left.
func (h *handing) runsLeft(runs []history.Info, last bool, confirm func([]history.Info) []history.Info) (left int) {
	if h.first == nil {
		h.first = map[chunk.Hash]bool{}
		for _, run := range runs {
			h.first[run.Hash] = true
		}
	}
	var open, held []history.Info
	for _, run := range runs {
		if h.held[run.Hash] {
			held = append(held, run)
		} else {
			open = append(open, run)
		}
	}
	ask := func(batch []history.Info) (news bool) {
		safe := confirm(batch)
		for _, run := range safe {
			news, h.held[run.Hash] = news || h.first[run.Hash] && !h.held[run.Hash], true
		}
		left += len(batch) - len(safe)
		return news
	}
	for batch := range slices.Chunk(open, runsAskedAtOnce) {
		if ask(batch) {
			h.advanced()
		}
	}
	found := 0
	for batch := range slices.Chunk(held, runsAskedAtOnce) {
		if !last || left > 0 {
			break
		}
		ask(batch)
		if found += len(batch); left == 0 && found > h.rechecked {
			h.rechecked = found
			h.advanced()
		}
	}
	return left
}

// handOnInbox relays the unsettled runs, and counts those that still depend on this station. One may never
// settle, so it is enough that all its custodians hold it, and that two of them will go on trying.
func (cu *Custodian) handOnInbox(ctx context.Context, runs []history.Info) (left int) {
	if len(runs) == 0 {
		return 0
	}
	cu.host.CopyRuns(ctx, runs)
	roster, held := cu.roster(), cu.confirm(ctx, surplus{runs: runs}).runs
	left = len(runs)
	for _, n := range cu.countHolders(ctx, cu.askHolds, roster, len(held), func(i int) []byte { return held[i].Key() }, func(req *holdsRequest, i int) {
		req.InInbox, req.Runs = true, append(req.Runs, commits{First: held[i].First, Tip: held[i].LastTip()})
	}) {
		if n >= min(2, len(roster.Stations())) {
			left--
		}
	}
	return left
}

// handOnRoots counts the retained roots and the records that the remaining record keepers lack, and tells them of those roots.
// One that has collected a root takes it back, unless most have collected it and it has no tag. This station then gives it up too.
// Nor need it take back one that has expired here as well: on a busy fleet, some station has always just collected one.
// A root that has come since this station was quiet is another's to spread, so it need only be as safe without this station as a fresh one is.
func (cu *Custodian) handOnRoots(ctx context.Context, h *handing, quiet bool) (lacking, differing int, err error) {
	roots, err := cu.shoreRoots()
	if err != nil {
		return 0, 0, err
	}
	if quiet && h.early == nil {
		h.early = map[chunk.Hash]bool{}
		for _, named := range roots {
			h.early[named.Hash] = true
		}
	}
	wanted, err := cu.wanted(ctx)
	if err != nil {
		return 0, 0, err
	}
	keepers, expiredBefore := cu.remainingKeepers(), time.Now().Add(-h.retention).Unix()+outdatedBy
	differs := map[member.ID]bool{} // and whether it has answered
	for start := 0; start == 0 || start < len(roots); start += holdsBatch {
		batch := roots[start:min(start+holdsBatch, len(roots))]
		answers := cu.askKeeps(ctx, keepers, keepsRequest{Roots: hashesOf(batch), Tops: true})
		for _, id := range keepers {
			if a, answered := answers[id]; !answered || !cu.Compare(id, a.Records) {
				differs[id] = answered
			}
		}
		var missed, collected []history.Named
		for i, named := range batch {
			holders, collectors := whoHas(answers, i)
			if len(collectors) > 0 {
				collected = append(collected, named)
			}
			if len(holders) > 0 && named.Time < expiredBefore && !slices.Contains(wanted, named.Hash) {
				holders, collectors = append(holders, collectors...), nil
			}
			isLate := h.early != nil && !h.early[named.Hash] && len(collectors) == 0
			if len(holders) < len(keepers) && !(isLate && areEnough(holders, cu.roster().Witnesses())) {
				lacking, missed = lacking+len(keepers)-len(holders), append(missed, named)
			}
		}
		if collected, err = cu.needless(ctx, collected); err == nil {
			_, err = cu.giveUp(collected)
		}
		if err != nil {
			return 0, 0, err
		}
		var take []listedRoot
		for _, named := range missed {
			if listed, ok := cu.listed(ctx, named.Hash); ok && !listed.Collected {
				listed.Keep = true
				take = append(take, listed)
			}
		}
		if len(take) > 0 {
			cu.askKeeps(ctx, keepers, keepsRequest{Take: take})
		}
	}
	if lacking > 0 {
		return lacking, len(differs), nil
	}
	return 0, cu.handOnRecords(ctx, differs), nil
}

// whoHas returns the stations that retain the root at a position of their request, and those that have collected it.
func whoHas(answers map[member.ID]keepsAnswer, root int) (holders, collectors []member.ID) {
	for id, a := range answers {
		if _, held := slices.BinarySearch(a.Roots, root); held {
			holders = append(holders, id)
		} else if _, collected := slices.BinarySearch(a.Collected, root); collected {
			collectors = append(collectors, id)
		}
	}
	return holders, collectors
}

// remainingKeepers returns the other record keepers that have not retired.
func (cu *Custodian) remainingKeepers() []member.ID {
	return slices.DeleteFunc(peers.RecordKeepers(cu.x), func(id member.ID) bool { e, _ := cu.roster().Station(id); return e.Retired })
}

// handOnRecords has those of the differing stations that have answered fetch this one's records, and counts the rest.
// While tags keep coming, no two sums need ever be equal. It is enough that the others have all that is here.
func (cu *Custodian) handOnRecords(ctx context.Context, answered map[member.ID]bool) (left int) {
	up := slices.DeleteFunc(slices.Collect(maps.Keys(answered)), func(id member.ID) bool { return !answered[id] })
	return len(answered) - len(cu.askKeeps(ctx, up, keepsRequest{Pull: true}))
}

// areEnough reports whether a root's holders include most witnesses, and would still have it if one were lost.
func areEnough(holders, witnesses []member.ID) bool {
	lacking := slices.DeleteFunc(slices.Clone(witnesses), func(id member.ID) bool { return slices.Contains(holders, id) })
	return len(holders) >= 2 && len(witnesses)-len(lacking) >= quorum.Majority(len(witnesses))
}

// offerRoots tells every station of the retained roots that most witnesses have not heard of, such as those that this one settled
// while it was cut off. In a large fleet only the witnesses are asked which roots there are. It reports whether there were none.
func (cu *Custodian) offerRoots(ctx context.Context) (done bool) {
	began, witnesses := time.Now(), cu.roster().Witnesses()
	if !cu.offersRoots() {
		return true
	}
	var within time.Duration
	if last := cu.inventory.offered.Load(); last != nil {
		within = time.Since(*last) + time.Minute
	}
	var roots []chunk.Hash
	collected, _ := cu.names.CollectedSums() // it has no use for those
	done = cu.eachRootWithin(within, collected, func(named history.Named) error {
		if !named.Collected {
			roots = append(roots, named.Hash)
		}
		return nil
	}) == nil
	for batch := range slices.Chunk(roots, holdsBatch) {
		answers := cu.askKeeps(ctx, witnesses, keepsRequest{Roots: batch})
		if !cu.mostWitnesses(func(id member.ID) bool { _, answered := answers[id]; return answered }) {
			return false
		}
		unknown := map[int]int{}
		for _, a := range answers {
			for _, i := range a.Unknown {
				unknown[i]++
			}
		}
		var take []listedRoot
		for i, h := range batch {
			if 2*unknown[i] <= len(answers) {
				continue
			}
			if listed, ok := cu.listed(ctx, h); ok {
				listed.Age = 0 // so that a station which is away finds it among the recent ones
				take = append(take, listed)
			}
		}
		if len(take) > 0 { // the witnesses are told last, as that ends it
			cu.askKeeps(ctx, slices.DeleteFunc(peers.Others(cu.x), func(id member.ID) bool { return slices.Contains(witnesses, id) }), keepsRequest{Take: take})
			cu.askKeeps(ctx, witnesses, keepsRequest{Take: take})
			done = false
		}
	}
	if done {
		cu.inventory.offered.Store(&began)
	}
	return done && cu.spreadRoots(ctx) // last, as a witness may have caught up just before it answered
}

// listed describes one of the shore's roots to another station.
func (cu *Custodian) listed(ctx context.Context, h chunk.Hash) (_ listedRoot, ok bool) {
	named, known, _ := history.Names{Store: cu.store}.Get(h)
	if !known {
		return listedRoot{}, false
	}
	return cu.describe(ctx, named)
}

// describe is listed for a caller that has read the name.
func (cu *Custodian) describe(ctx context.Context, named history.Named) (_ listedRoot, ok bool) {
	if !named.IsShoreRoot() {
		return listedRoot{}, false
	}
	root, ok := cu.inventory.recent.root(named.Hash)
	if !ok || !cu.store.Has(named.Hash) {
		var err error
		root, err = history.LoadRoot(ctx, cu.store, named.Hash)
		ok = err == nil
	}
	return listedRoot{Root: root, Age: max(time.Now().Unix()-named.Time, 0), Collected: named.Collected}, ok
}
