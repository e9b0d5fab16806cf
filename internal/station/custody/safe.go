package custody

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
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
func (st *stocktaker) Safe() bool {
	return st.knowsAllRoots() && st.driver.Whole()
}

func (st *stocktaker) knowsAllRoots() bool {
	return len(st.unheard()) == 0 && len(st.untold()) == 0 && st.inventory.outdated.allLookedInto()
}

// KeepsUp reports whether new roots are coming, and this station is not far behind them. It proves nothing.
func (cu *Custodian) KeepsUp() bool {
	return ask(cu.driver, func(m *share.Machine) bool { return m.KeepsUp(time.Since(cu.driver.began)) })
}

// AwaitSafe reports whether, before ctx ends, the station has checked its copies and is Safe, but for the roots that it learns of
// meanwhile. It must have heard of root.
func (cu *Custodian) AwaitSafe(ctx context.Context, root history.Root) bool {
	asked := cu.moment()
	safe := func() bool { return cu.knowsAllRoots() && cu.wholeAsOf(asked) && cu.holdsCommitsOf(ctx, root) }
	for !safe() || cu.checks.CheckShare(ctx) != nil || !safe() { // the checks may find damage
		if op.Sleep(ctx, epoch.TickInterval) != nil {
			return false
		}
	}
	return cu.Persist() == nil
}

func (cu *Custodian) moment() (asked share.Moment) {
	cu.driver.tell(func(m *share.Machine, now epoch.Time) { asked = m.Asked(now) })
	return asked
}

func (cu *Custodian) wholeAsOf(asked share.Moment) bool {
	return !cu.collector.mayDropRetained() && ask(cu.driver, func(m *share.Machine) bool { return m.WholeAsOf(asked) })
}

// catchUp is check.Host.CatchUp. Its moment is that of the first question, or of the first since a doubt.
func (cu *Custodian) catchUp() func() bool {
	var asked *share.Moment
	return func() bool {
		if asked == nil || ask(cu.driver, func(m *share.Machine) bool { return m.DoubtedSince(*asked) }) {
			asked = new(cu.moment())
		}
		return cu.wholeAsOf(*asked)
	}
}

// Persist makes durable what Safe has counted. A segment is synced with its mark, but a root's name, log and top tree may
// still be in the store's buffer. Call it after Safe, for an answer that somebody will act on.
func (cu *Custodian) Persist() error { return cu.store.Sync() }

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
func (st *stocktaker) askKeeps(ctx context.Context, ids []member.ID, req keepsRequest) map[member.ID]keepsAnswer {
	answers := st.askAnyKeeps(ctx, ids, req)
	maps.DeleteFunc(answers, func(_ member.ID, a keepsAnswer) bool { return a.Failing })
	return answers
}

func (st *stocktaker) askAnyKeeps(ctx context.Context, ids []member.ID, req keepsRequest) map[member.ID]keepsAnswer {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	req.Records = st.registry.Records()
	return peers.AskEach[keepsRequest, keepsAnswer](ctx, st.x, peers.Up(st.x, ids), keepsMethod, req)
}

// NoOtherKnows reports whether the other stations say that they have not heard of a root. So many may fail to answer.
func (st *stocktaker) NoOtherKnows(ctx context.Context, root chunk.Hash, mayMiss int) bool {
	others := peers.Others(st.x)
	answers := st.askKeeps(ctx, others, keepsRequest{Roots: []chunk.Hash{root}})
	for _, a := range answers {
		if len(a.Unknown) == 0 {
			return false
		}
	}
	return len(answers)+mayMiss >= len(others)
}

// offerRoots tells every station of the retained roots that most witnesses have not heard of, such as those that this one settled
// while it was cut off. In a large fleet only the witnesses are asked which roots there are. It reports whether there were none.
func (st *stocktaker) offerRoots(ctx context.Context) (done bool) {
	began, witnesses := time.Now(), st.roster().Witnesses()
	if !st.offersRoots() {
		return true
	}
	var within time.Duration
	if last := st.inventory.offered.Load(); last != nil {
		within = time.Since(*last) + time.Minute
	}
	var roots []chunk.Hash
	collected, _ := st.names.CollectedSums() // it has no use for those
	done = st.eachRootWithin(within, collected, func(named history.Named) error {
		if !named.Collected {
			roots = append(roots, named.Hash)
		}
		return nil
	}) == nil
	for batch := range slices.Chunk(roots, holdsBatch) {
		answers := st.askKeeps(ctx, witnesses, keepsRequest{Roots: batch})
		if !st.mostWitnesses(func(id member.ID) bool { _, answered := answers[id]; return answered }) {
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
			if listed, ok := st.listed(ctx, h); ok {
				listed.Age = 0 // so that a station which is away finds it among the recent ones
				take = append(take, listed)
			}
		}
		if len(take) > 0 { // the witnesses are told last, as that ends it
			st.askKeeps(ctx, slices.DeleteFunc(peers.Others(st.x), func(id member.ID) bool { return slices.Contains(witnesses, id) }), keepsRequest{Take: take})
			st.askKeeps(ctx, witnesses, keepsRequest{Take: take})
			done = false
		}
	}
	if done {
		st.inventory.offered.Store(&began)
	}
	return done && st.spreadRoots(ctx) // last, as a witness may have caught up just before it answered
}

// listed describes one of the shore's roots to another station.
func (st *stocktaker) listed(ctx context.Context, h chunk.Hash) (_ listedRoot, ok bool) {
	named, known, _ := history.Names{Store: st.store}.Get(h)
	if !known {
		return listedRoot{}, false
	}
	return st.describe(ctx, named)
}

// describe is listed for a caller that has read the name.
func (st *stocktaker) describe(ctx context.Context, named history.Named) (_ listedRoot, ok bool) {
	if !named.IsShoreRoot() {
		return listedRoot{}, false
	}
	root, ok := st.inventory.recent.root(named.Hash)
	if !ok || !st.store.Has(named.Hash) {
		var err error
		root, err = history.LoadRoot(ctx, st.store, named.Hash)
		ok = err == nil
	}
	return listedRoot{Root: root, Age: max(time.Now().Unix()-named.Time, 0), Collected: named.Collected}, ok
}
