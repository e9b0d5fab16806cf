package exchange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

var (
	runsMethod   = link.Method{Name: "runs", Least: member.Reader, MaxConcurrent: 8}
	locateMethod = link.Method{Name: "locate", Least: member.Reader, MaxConcurrent: 8}
	rosterMethod = link.Method{Name: "roster", Least: member.Reader, MaxConcurrent: 4, MaxBytes: 4 << 20}
)

// reach says how far a station looks for an answer that it doesn't have.
type reach byte

const (
	itself reach = iota
	itsBoats
	everyone
)

// limit bounds a search of this reach on another's behalf. Only a station that is asking many asks for itsBoats.
func (r reach) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if r == itsBoats {
		return context.WithTimeout(ctx, relayTimeout)
	}
	return context.WithCancel(ctx)
}

type runsRequest struct {
	Want     []history.Stretch
	Reach    reach
	Timeout  time.Duration `cbor:",omitempty"` // the asker's, if it searches on a boat's word
	Patience op.Patience   `cbor:",omitzero"`
}

// Runs implements core.Network.
func (x *Exchange) Runs(ctx context.Context, want []history.Stretch) (runs []history.Info, err error) {
	err = RetryWatched(ctx, "find the commits", func(ctx context.Context, wait *op.Watchdog) (bool, error) {
		covered := func(found []history.Info, late []link.Target) (bool, error) {
			runs = history.Distinct(append(runs, wellFormed(found)...))
			if want = history.Uncovered(want, runs); len(want) == 0 {
				return true, nil
			}
			what := fmt.Sprintf("commits %d to %d of writer %s", want[0].From, want[0].To, want[0].Writer)
			if err := x.outlasted(ctx, what, want[0].Writer[:]); err != nil && x.isStation() && !x.mayYetAnswer(ctx, late) {
				wait.Forfeit()
				return true, err
			} else if len(late) > 0 {
				return false, notAnswered(what, late)
			}
			return x.isStation() && fetch.BestEffort(ctx) != nil, x.noneHas(what, want[0].Writer[:])
		}
		if x.isStation() {
			return covered(x.findRuns(ctx, want, everyone))
		}
		return x.viaStation(ctx, func(ctx context.Context, to link.Target, station bool) (bool, error) {
			req := runsRequest{Want: want, Reach: everyone, Patience: stationsPatience(ctx)}
			if station && fetch.IsOnABoatsWord(ctx) {
				req.Timeout = op.Timeout(ctx)
			}
			found, err := link.Call[runsRequest, []history.Info](ctx, x.Node, to, runsMethod, req)
			if err != nil {
				if station && len(want) > 0 {
					x.forfeitIfOutlasted(ctx, wait, err, want[0].Writer[:])
				}
				return false, err
			}
			return covered(describedBy(station, found), nil)
		})
	})
	return runs, err
}

// NobodyHas reports whether every station has answered that it lacks some of the commits, and no boat
// in reach has them. It also returns the runs that it found of the others, unchecked.
func (x *Exchange) NobodyHas(ctx context.Context, want []history.Stretch) (found []history.Info, lost bool) {
	held, err := x.heldRuns(ctx, want)
	if want = history.Uncovered(want, held); err != nil || len(want) == 0 {
		return held, false
	}
	found, _ = x.findRuns(ctx, want, everyone)
	found = append(found, held...)
	if want = history.Uncovered(want, found); len(want) == 0 {
		return found, false
	}
	described, all := x.askEveryStation(ctx, want) // that search passes over one that fails
	found = append(found, described...)
	return history.Distinct(found), all && len(history.Uncovered(want, found)) > 0
}

// askEveryStation returns what the other stations hold of the stretches, and whether they have all answered.
func (x *Exchange) askEveryStation(ctx context.Context, want []history.Stretch) (found []history.Info, all bool) {
	var others []link.Target
	for _, s := range x.Rosters.Roster().Stations() {
		if s.ID != x.Self.ID() {
			others = append(others, link.Target{ID: s.ID})
		}
	}
	answers := 0
	askAll(ctx, x, others, runsMethod, runsRequest{Want: want, Reach: itself}, askAllTimeout, func(_ link.Target, runs []history.Info) bool {
		found, answers = append(found, wellFormed(runs)...), answers+1
		return false
	})
	return found, answers == len(others)
}

func wellFormed(runs []history.Info) []history.Info {
	return slices.DeleteFunc(runs, func(r history.Info) bool { return !r.WellFormed() })
}

// describedBy marks runs as hearsay unless a station described them.
func describedBy(station bool, runs []history.Info) []history.Info {
	for i := range runs {
		runs[i].Hearsay = runs[i].Hearsay || !station
	}
	return runs
}

func (x *server) serveRuns(ctx context.Context, _ member.Member, req runsRequest) ([]history.Info, error) {
	held, err := x.heldRuns(ctx, req.Want)
	if err != nil || req.Reach == itself || !x.isStation() {
		return held, err
	}
	ctx, cancel := req.Reach.limit(ctx)
	defer cancel()
	if ctx = op.OnBehalf(ctx, req.Patience); req.Timeout > 0 {
		ctx = fetch.OnABoatsWord(op.WithTimeout(ctx, min(req.Timeout, maxGather)))
	}
	found, late := x.findRuns(ctx, history.Uncovered(req.Want, held), req.Reach)
	if held = append(held, found...); len(held) > 0 || req.Reach != everyone || len(req.Want) == 0 {
		return held, nil
	} else if err := x.outlasted(ctx, "those commits", req.Want[0].Writer[:]); err != nil && !x.mayYetAnswer(ctx, late) {
		return nil, err
	} else if len(late) > 0 {
		return nil, notAnswered("them", late)
	}
	return held, nil
}

// heldRuns reads a writer's runs at a time, and stops once they can't fit in an answer.
func (x *Exchange) heldRuns(ctx context.Context, want []history.Stretch) (held []history.Info, err error) {
	size := 0
	for _, stretches := range history.JoinByWriter(want) {
		runs, err := x.library.HeldRuns(stretches)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, err
		}
		if size += len(history.Marshal(runs)); size > link.MaxMessage {
			return nil, errors.New("the runs of so many commits don't fit in one answer; ask for fewer")
		}
		held = append(held, runs...)
	}
	return held, nil
}

// maxLargeRuns bounds the commits that one search seeks one by one. Everyone is asked for any more.
const maxLargeRuns = 1024

// findRuns asks the writers' custodians, then those of each commit that may be a large run, and then whoever else is within reach.
// It also returns the stations that were still to answer when it gave up.
func (x *Exchange) findRuns(ctx context.Context, want []history.Stretch, r reach) (runs []history.Info, late []link.Target) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var mu sync.Mutex
	known := history.Found{}
	ask := func(to []member.ID, part []history.Stretch, r reach, limit time.Duration) []link.Target {
		mu.Lock()
		part = known.Uncovered(part)
		mu.Unlock()
		if len(part) == 0 {
			return nil
		}
		return askAllAndSlowBoats(ctx, x, targets(to), runsMethod, runsRequest{Want: part, Reach: r}, limit, func(from link.Target, described []history.Info) bool {
			_, station := x.Rosters.Roster().Station(from.ID)
			mu.Lock()
			defer mu.Unlock()
			described = describedBy(station, wellFormed(described))
			runs = append(runs, described...)
			known.Add(described)
			enough := known.Covers(part)
			if enough && known.Covers(want) {
				found()
			}
			return enough
		})
	}
	var custodians, ofLarge, stations, boats sync.WaitGroup
	if r == everyone {
		askCustodians := func(wg *sync.WaitGroup, stretches []history.Stretch, key func(history.Stretch) []byte) {
			shares, j := map[member.ID][]history.Stretch{}, job{x: x}
			for _, stretch := range stretches {
				holders, custodians := j.holders(key(stretch)), x.Rosters.Roster().Custodians(key(stretch))
				isAsked := func(id member.ID) bool { return shares[id] != nil && slices.Contains(custodians, id) }
				if len(holders) > 0 { // a request costs more than the runs in it
					id := holders[max(slices.IndexFunc(holders, isAsked), 0)]
					shares[id] = append(shares[id], stretch)
				}
			}
			for id, share := range shares {
				wg.Go(func() { ask([]member.ID{id}, share, itself, askAllTimeout) })
			}
			awaitFor(beforeBoats(ctx, custodianStall), wg)
		}
		askCustodians(&custodians, want, func(s history.Stretch) []byte { return s.Writer[:] })
		mu.Lock()
		commits := eachMissing(want, known)
		mu.Unlock()
		askCustodians(&ofLarge, commits, func(s history.Stretch) []byte { return history.LargeRunKey(s.Writer, s.From) })
		// A station that is slow has as long as the caller allows, while the search goes on.
		stations.Go(func() { late = ask(x.others(), want, itself, max(askAllTimeout, op.Timeout(ctx))) })
		// The first answer counts, so no boat is heard at once while a station may have the truth.
		awaitFor(beforeBoats(ctx, askAllTimeout), &stations)
		boats.Go(func() { ask(x.others(), want, itsBoats, askAllTimeout) })
		awaitFor(beforeBoats(ctx, askAllTimeout), &boats)
	}
	ask(x.Node.Attending(), want, itself, askAllTimeout)
	custodians.Wait()
	ofLarge.Wait()
	stations.Wait()
	boats.Wait()
	return history.Distinct(runs), late
}

// eachMissing returns a stretch for each of the wanted commits that none of the runs has.
func eachMissing(want []history.Stretch, known history.Found) (commits []history.Stretch) {
	for _, s := range want {
		for seq := range s.Missing(known[s.Writer]) {
			if commits = append(commits, history.Stretch{Writer: s.Writer, From: seq, To: seq}); len(commits) == maxLargeRuns {
				return commits
			}
		}
	}
	return commits
}

// beforeBoats returns how much of d a search gives a station before it goes on. On a boat's word,
// the four waits that may come before that boat is asked take half of the timeout at most.
func beforeBoats(ctx context.Context, d time.Duration) time.Duration {
	if timeout := op.Timeout(ctx); timeout > 0 && fetch.IsOnABoatsWord(ctx) {
		return min(d, timeout/8)
	}
	return d
}

// awaitFor waits for wg, but no longer than d.
func awaitFor(d time.Duration, wg *sync.WaitGroup) {
	ended := make(chan struct{})
	go func() { wg.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(d):
	}
}

type locateRequest struct {
	Prefix  string
	Reach   reach
	Timeout time.Duration `cbor:",omitempty"` // the asker's
	Again   bool          `cbor:",omitempty"` // its command has found the root only on boats before; the same answers end the search
}

// Locate implements core.Network. It goes on asking until somebody knows such a
// root, as the only boat that does may be between two stations.
func (x *Exchange) Locate(ctx context.Context, prefix string) (found []history.Named, err error) {
	began, lost := time.Now(), time.Duration(0)
	search := locateRequest{Prefix: prefix, Reach: everyone, Again: foundOnlyOnBoats(ctx, prefix)}
	defer func() {
		if err == nil { // a boat's answer doesn't make up for the vain wait for a station
			op.Charge(ctx, lost)
		}
	}()
	err = RetryWatched(ctx, "find root "+prefix, func(ctx context.Context, watchdog *op.Watchdog) (bool, error) {
		if x.isStation() {
			var own []history.Named
			if x.library != nil {
				own, _ = x.known(ctx, prefix) // the caller has read it, and knows if that fails
				own = x.withAliases(ctx, prefix, own)
			}
			if found = x.locate(ctx, search, own, watchdog.Advanced); !slices.ContainsFunc(found, saysWhatItIs) {
				return false, errors.New("no peer in reach knows it")
			} else if ctx.Err() != nil && missesARetainer(ctx, found) {
				found = nil
				return false, errors.New("the peer that retains it has not answered")
			}
			found = x.renewSeals(ctx, found)
			conclude(ctx, watchdog, found)
			return true, nil
		}
		return x.viaStation(ctx, func(ctx context.Context, to link.Target, station bool) (bool, error) {
			var err error
			if lost = 0; !station {
				lost = time.Since(began)
			}
			req := search
			if station {
				req.Timeout = op.Timeout(ctx)
			}
			found, err = link.Call[locateRequest, []history.Named](ctx, x.Node, to, locateMethod, req)
			x.learnSigners(ctx, to, found)
			x.hearAnswer(found, station)
			if err == nil && !slices.ContainsFunc(found, saysWhatItIs) {
				err = fmt.Errorf("%s knows of no such root", to)
			} else if err == nil {
				hear(ctx, to.ID, found)
				if !conclude(ctx, watchdog, found) { // all its time stays on the clock
					lost = 0
				}
			}
			return err == nil, err
		})
	})
	return x.markUnsealed(found), err
}

// AnyHasCollected implements core.Network. In a large fleet only the witnesses are asked.
func (x *Exchange) AnyHasCollected(ctx context.Context, root chunk.Hash) (found bool) {
	ids := x.others()
	if len(ids) > member.SmallFleet {
		ids = x.Rosters.Roster().Witnesses()
	}
	began, limit := time.Now(), custodianStall
	defer func() { op.Charge(ctx, time.Since(began)) }()
	for _, id := range ids {
		if !x.isStation() { // it has yet to dial most of them, over the same link
			limit = max(limit, min(custodianStall+4*x.rtt(id), askAllTimeout))
		}
	}
	askAll(ctx, x, targets(slices.DeleteFunc(ids, x.Health.Down)), locateMethod, locateRequest{Prefix: root.String(), Reach: itself}, op.AtMost(ctx, limit), func(_ link.Target, known []history.Named) bool {
		found = slices.ContainsFunc(known, isCollected)
		return found
	})
	return found
}

func isPending(n history.Named) bool {
	return saysWhatItIs(n) && !n.Collected && len(n.Version.Tips) > 0
}

// known returns this peer's own answer. An old disk may lack that a root was taken back, so until
// a station has caught up, its word that one is collected is hearsay.
func (x *Exchange) known(ctx context.Context, prefix string) ([]history.Named, error) {
	doubted := x.isCatchingUp()
	found, err := x.library.Known(ctx, prefix)
	found = slices.Clone(found) // the list is the library's
	for i, n := range found {
		found[i].Hearsay = n.Hearsay || n.Collected && doubted
	}
	return x.showSeals(found), err
}

func (x *Exchange) isCatchingUp() bool {
	caughtUp := x.CaughtUp.Load()
	return caughtUp != nil && !(*caughtUp)()
}

// isExpiredMerge reports whether an answer comes from a station's alias of a merge that it no longer offers.
func isExpiredMerge(n history.Named) bool { return n.Collected && n.ToMerge() }

// withAliases adds to a station's own answer what it has been told of other peers' unions and merges.
func (x *Exchange) withAliases(ctx context.Context, prefix string, own []history.Named) []history.Named {
	if !x.isStation() {
		return own
	}
	aliases, _ := history.Aliases{Store: x.Store}.Find(ctx, prefix) // the other stations have them too
	return append(own, slices.DeleteFunc(aliases, func(alias history.Named) bool {
		return isExpiredMerge(alias) && x.isCatchingUp() || slices.ContainsFunc(own, func(n history.Named) bool {
			return n.Hash == alias.Hash && (!n.Collected || n.Version.IsSettled() && n.MadeOf == nil)
		})
	})...)
}

func isCollected(n history.Named) bool  { return n.Collected }
func saysWhatItIs(n history.Named) bool { return !n.Cached() }

// MostHaveCollected reports whether more than half of the other witnesses say that they have collected a root.
// It takes two at least, as one may have a wrong clock.
func (x *Exchange) MostHaveCollected(ctx context.Context, root chunk.Hash) bool {
	witnesses := slices.DeleteFunc(x.Rosters.Roster().Witnesses(), func(id member.ID) bool { return id == x.Self.ID() })
	needed, ayes, against := max(len(witnesses)/2+1, 2), 0, 0
	askAll(ctx, x, targets(witnesses), locateMethod, locateRequest{Prefix: root.String(), Reach: itself}, custodianStall, func(_ link.Target, known []history.Named) bool {
		if len(known) == 1 && known[0].Collected && !known[0].Hearsay {
			ayes++
		} else {
			against++
		}
		return ayes >= needed || against > len(witnesses)-needed
	})
	return ayes >= needed
}

func (x *server) serveLocate(ctx context.Context, _ member.Member, req locateRequest) ([]history.Named, error) {
	found, err := x.known(ctx, req.Prefix)
	if h, notWhole := chunk.ParseHash(req.Prefix); len(found) == 0 && notWhole == nil && !x.isStation() && history.HasTop(ctx, x.Store, h) {
		return []history.Named{history.OnlyCached(h)}, err // it can't say what the root stands for, but may have the last copy in its cache
	}
	if err != nil || req.Reach == itself || !x.isStation() {
		return found, err
	}
	ctx, cancel := req.Reach.limit(ctx)
	defer cancel()
	if len(found) == 0 || slices.ContainsFunc(found, isCollected) {
		found = x.locate(op.WithTimeout(ctx, max(req.Timeout, 0)), req, x.withAliases(ctx, req.Prefix, found), func() {})
	}
	if req.Reach == everyone {
		found = x.renewSeals(ctx, found)
	}
	return found, nil
}

// distinctPrefix is how many digits it takes for two roots to have them in common only by a very rare chance.
const distinctPrefix = 8

// retainerTimeout bounds the search for a peer that retains a root, once most witnesses have said that they collected it.
const retainerTimeout = time.Second

// locate adds other peers' answers to this station's own. Each station collects in its own time and by its own
// clock, so the word that a root was collected doesn't end the search, and is hearsay unless most witnesses give it.
func (x *Exchange) locate(ctx context.Context, req locateRequest, own []history.Named, renew func()) (found []history.Named) {
	prefix, r := req.Prefix, req.Reach
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(x.locateLimit, cancel)
	defer limit.Stop()
	whole, witnesses := len(prefix) == 2*len(chunk.Hash{}), x.Rosters.Roster().Witnesses()
	collected, expired := map[chunk.Hash]int{}, map[chunk.Hash]int{} // by how many witnesses
	// A pending root is checked against its commits, so once half the stations have answered, a boat's word will do.
	// Nor does a prefix wait for the rest, unless it is so short that one of their boats may well have another such root.
	willDo := func(n history.Named) bool {
		return len(prefix) >= distinctPrefix && (isPending(n) || !whole && !n.Hearsay && !n.Collected)
	}
	began, unheard := time.Now(), len(x.others())+1
	half, share := unheard/2, op.Share(ctx, x.locateLimit)
	// Half of the stations can't say that a commit's base is gone, and the next search asks who retains it. So while
	// no more have answered, this one leaves the time to that.
	stations, hurried := unheard, false
	undecided := func(n history.Named) bool {
		return n.Collected && !n.Hearsay && collected[n.Hash] <= len(witnesses)/2 && len(prefix) >= distinctPrefix &&
			slices.ContainsFunc(n.Version.Tips, func(t history.Tip) bool { return t.Hash == n.Hash })
	}
	take := func(from member.ID, named []history.Named) (enough bool) {
		found = append(found, named...)
		if from != x.Self.ID() {
			hear(ctx, from, named)
		}
		if _, station := x.Rosters.Roster().Station(from); station {
			unheard--
		}
		if r == everyone && share < x.locateLimit && slices.ContainsFunc(found, undecided) {
			if 2*unheard >= stations {
				hurried = true
				limit.Reset(max(share, retainerTimeout) - time.Since(began))
			} else if hurried {
				hurried = false
				limit.Reset(x.locateLimit - time.Since(began))
			}
		}
		if r == everyone && share < x.locateLimit && unheard <= half && len(collected) == 0 && slices.ContainsFunc(found, willDo) {
			limit.Reset(share - time.Since(began))
		}
		for _, n := range named {
			if isExpiredMerge(n) && slices.Contains(witnesses, from) {
				expired[n.Hash]++
			}
			if n.Hearsay {
				continue
			}
			if enough = enough || whole && !n.Collected; n.Collected && slices.Contains(witnesses, from) {
				if collected[n.Hash]++; r == everyone && collected[n.Hash] == len(witnesses)/2+1 {
					if op.Reached(ctx, word{root: n.Hash, collected: true}, 1) {
						renew() // a retainer must have its time, or the root would be called collected too soon
					}
					limit.Reset(retainerTimeout)
				}
			}
		}
		return enough || req.Again && slices.ContainsFunc(found, func(n history.Named) bool {
			return !n.Collected && collected[n.Hash] > len(witnesses)/2
		})
	}
	to := x.Node.Attending()
	if r == everyone {
		to = append(to, x.others()...)
	} else if len(own) > 0 {
		limit.Reset(retainerTimeout / 2) // a silent boat must not keep this station's own answer from the asker
	}
	if take(x.Self.ID(), own) {
		return found
	}
	askAllAndSlowBoats(ctx, x, targets(to), locateMethod, locateRequest{Prefix: prefix, Reach: itsBoats}, x.locateLimit, func(from link.Target, named []history.Named) bool {
		_, station := x.Rosters.Roster().Station(from.ID)
		x.hearAnswer(named, station)
		return take(from.ID, named)
	})
	if root, err := chunk.ParseHash(prefix); err == nil && r == everyone && collected[root] > len(witnesses)/2 && x.mayHideBoats(began) {
		found = append(found, history.PerhapsCached(root))
	}
	for i, n := range found {
		if r == everyone && n.Collected && n.Version.IsSettled() && collected[n.Hash] <= len(witnesses)/2 {
			found[i].Hearsay = true
		} else if r == everyone && isExpiredMerge(n) {
			found[i].Hearsay = expired[n.Hash] <= len(witnesses)/2
		}
	}
	return found
}

func markHearsay(answers []history.Named, fromStation bool) {
	for i := range answers {
		answers[i].Hearsay = answers[i].Hearsay || !fromStation
		if !fromStation && answers[i].ToMerge() { // or any boat could have the asker merge what it likes
			answers[i].MadeOf = nil
		}
	}
}

// ShareRoster leaves this peer and another with all that either knows of the roster.
func (x *Exchange) ShareRoster(ctx context.Context, with link.Target) error {
	theirs, err := link.Call[[]byte, []byte](ctx, x.Node, with, rosterMethod, x.Rosters.Roster().Encode())
	sender := member.Member{ID: with.ID}
	if err == nil && with.ID.IsZero() {
		sender, err = x.Node.Connect(ctx, with)
	}
	if err == nil {
		_, err = x.Rosters.MergeFrom(sender.ID, theirs)
	}
	return err
}

func (x *server) serveRoster(_ context.Context, from member.Member, theirs []byte) ([]byte, error) {
	_, err := x.Rosters.MergeFrom(from.ID, theirs)
	return x.Rosters.Roster().Encode(), err
}
