package custody

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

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
	*Custodian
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
	h := &handing{Custodian: cu, advanced: timeout.Advanced, retention: retention, held: map[chunk.Hash]bool{}}
	for {
		left, err := h.notHandedOn(op.WithTimeout(waitCtx, peers.FetchTimeout(cu.x)))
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

func (h *handing) notHandedOn(ctx context.Context) (left leftovers, err error) {
	if inv, err := h.takeInventory(ctx, peers.RecordKeepers(h.x), 0); err != nil {
		return left, err
	} else if !inv.sure {
		return left, errNotCaughtUp
	}
	offered := h.offerRoots(ctx)
	// A run that settles from here on is in the head by the time that it leaves the inbox.
	unsettled, err := h.host.Unsettled(ctx)
	if err != nil {
		return left, err
	}
	left.runs = h.handOnInbox(ctx, unsettled)
	head, quiet := h.newest(), left.runs == 0 && len(h.host.Heads()) == 1 && len(h.host.Unpublished()) == 0
	if len(h.host.Heads()) > 1 {
		left.runs++ // findSurplus won't see its latest runs
	}
	if !quiet {
		h.early = nil
	}
	if left.roots, left.records, err = h.handOnRoots(ctx, quiet); err != nil {
		return left, err
	} else if !offered {
		left.roots++
	}
	if !h.ownHeadHas(ctx, head) {
		left.runs++ // likewise
	}
	roots, err := h.shoreRoots()
	if err != nil {
		return left, err
	}
	l, err := h.list(ctx, hashesOf(roots), skipNothing, h.pacer(ctx))
	if err != nil {
		return left, err
	}
	sur, err := h.findSurplus(ctx, l)
	if err != nil {
		return left, err
	}
	sur.segments = slices.DeleteFunc(sur.segments, func(seg prolly.Subtree) bool { return !h.HoldsWhole(seg.Hash) })
	left.segments = len(sur.segments) - len(h.confirm(ctx, surplus{segments: sur.segments}).segments)
	left.runs += h.runsLeft(sur.runs, left.count() == 0, func(runs []history.Info) []history.Info {
		return h.confirm(ctx, surplus{runs: runs}).runs
	})
	if left.count() == 0 { // as it asks every station
		if left.roots, err = h.oldLogsNotHandedOn(ctx); err != nil {
			return left, err
		}
	}
	if left.count() == 0 {
		left = h.proveHandedOn(ctx, surplus{sur.segments, append(sur.runs, unsettled...)}, hashesOf(roots))
	}
	if left.count() == 0 {
		if left.records, err = h.handOnBuiltOn(ctx); err != nil {
			return left, err
		}
	}
	aliases, err := h.handOnAliases(ctx) // last, as it may have given out names meanwhile
	left.roots += aliases
	return left, err
}

// ownHeadHas reports whether this peer's own head is a settled root that holds another.
func (h *handing) ownHeadHas(ctx context.Context, root history.Root) bool {
	own := h.db.Head()
	if !own.IsSettled() {
		return false
	}
	base, err := history.LoadRoot(ctx, h.store, own.Bases[0])
	if err != nil {
		return false
	}
	contained, _ := h.db.Ancestry().Contains(ctx, base, root)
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
func (h *handing) handOnInbox(ctx context.Context, runs []history.Info) (left int) {
	if len(runs) == 0 {
		return 0
	}
	h.host.CopyRuns(ctx, runs)
	roster, held := h.roster(), h.confirm(ctx, surplus{runs: runs}).runs
	left = len(runs)
	for _, n := range h.countHolders(ctx, h.askHolds, roster, len(held), func(i int) []byte { return held[i].Key() }, func(req *holdsRequest, i int) {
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
func (h *handing) handOnRoots(ctx context.Context, quiet bool) (lacking, differing int, err error) {
	roots, err := h.shoreRoots()
	if err != nil {
		return 0, 0, err
	}
	if quiet && h.early == nil {
		h.early = map[chunk.Hash]bool{}
		for _, named := range roots {
			h.early[named.Hash] = true
		}
	}
	wanted, err := h.wanted(ctx)
	if err != nil {
		return 0, 0, err
	}
	keepers, expiredBefore := h.remainingKeepers(), time.Now().Add(-h.retention).Unix()+outdatedBy
	differs := map[member.ID]bool{} // and whether it has answered
	for start := 0; start == 0 || start < len(roots); start += holdsBatch {
		batch := roots[start:min(start+holdsBatch, len(roots))]
		answers := h.askKeeps(ctx, keepers, keepsRequest{Roots: hashesOf(batch), Tops: true})
		for _, id := range keepers {
			if a, answered := answers[id]; !answered || !h.Compare(id, a.Records) {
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
			if len(holders) < len(keepers) && !(isLate && areEnough(holders, h.roster().Witnesses())) {
				lacking, missed = lacking+len(keepers)-len(holders), append(missed, named)
			}
		}
		if collected, err = h.needless(ctx, collected); err == nil {
			_, err = h.giveUp(collected)
		}
		if err != nil {
			return 0, 0, err
		}
		var take []listedRoot
		for _, named := range missed {
			if listed, ok := h.listed(ctx, named.Hash); ok && !listed.Collected {
				listed.Keep = true
				take = append(take, listed)
			}
		}
		if len(take) > 0 {
			h.askKeeps(ctx, keepers, keepsRequest{Take: take})
		}
	}
	if lacking > 0 {
		return lacking, len(differs), nil
	}
	return 0, h.handOnRecords(ctx, differs), nil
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

// handOnRecords has those of the differing stations that have answered fetch this one's records, and counts the rest.
// While tags keep coming, no two sums need ever be equal. It is enough that the others have all that is here.
func (h *handing) handOnRecords(ctx context.Context, answered map[member.ID]bool) (left int) {
	up := slices.DeleteFunc(slices.Collect(maps.Keys(answered)), func(id member.ID) bool { return !answered[id] })
	return len(answered) - len(h.askKeeps(ctx, up, keepsRequest{Pull: true}))
}

// areEnough reports whether a root's holders include most witnesses, and would still have it if one were lost.
func areEnough(holders, witnesses []member.ID) bool {
	lacking := slices.DeleteFunc(slices.Clone(witnesses), func(id member.ID) bool { return slices.Contains(holders, id) })
	return len(holders) >= 2 && len(witnesses)-len(lacking) >= quorum.Majority(len(witnesses))
}

// handOnAliases gives the remaining record keepers the unions and merges that this station has named, and those that
// were handed on to it. It counts those that some of them still lack.
func (h *handing) handOnAliases(ctx context.Context) (left int, err error) {
	keepers := h.remainingKeepers()
	if h.aliases == nil || !slices.Equal(keepers, h.keepers) {
		h.keepers, h.aliases = keepers, map[chunk.Hash]bool{}
	}
	first := len(h.aliases) == 0 // to hand on those that keep coming is no progress
	due := map[chunk.Hash]history.Alias{}
	add := func(a history.Alias) error {
		if id := idOf(a); !h.aliases[id] {
			due[id] = a
		}
		return nil
	}
	if err := h.db.Roots.EachAlias(ctx, add); err != nil {
		return 0, err
	} else if err := (history.Aliases{Store: h.store}).EachFrom(handedOnPrefix, add); err != nil {
		return 0, err
	} else if err := h.eachLiveUnion(add); err != nil {
		return 0, err
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(due)), aliasesAtOnce) {
		var req keepsRequest
		for _, id := range ids {
			req.Aliases = append(req.Aliases, due[id])
		}
		if left > 0 || len(h.askKeeps(ctx, keepers, req)) < len(keepers) {
			left += len(ids)
			continue
		}
		for _, id := range ids {
			h.aliases[id] = true
		}
		if first {
			h.advanced()
		}
	}
	return left, nil
}

// handOnBuiltOn gives the remaining record keepers the notes of a station that retires, and counts those that lack them.
// Their retention may be another, so it leaves none out.
func (h *handing) handOnBuiltOn(ctx context.Context) (left int, err error) {
	var notes []handedBuiltOn
	now, keepers := time.Now().Unix(), h.remainingKeepers()
	err = history.ScanMetaInPages(h.store, builtOnPrefix, func(key string, n builtOn) error {
		if h, err := chunk.ParseHash(strings.TrimPrefix(key, builtOnPrefix)); err == nil {
			notes = append(notes, handedBuiltOn{h, now - n.Time, n.Lag})
		}
		return nil
	})
	for batch := range slices.Chunk(notes, maxBuiltOn) {
		left = max(left, len(keepers)-len(h.askKeeps(ctx, keepers, keepsRequest{BuiltOn: batch})))
	}
	return left, history.SkipUnreadable(err)
}

// oldLogsNotHandedOn counts those that the other stations have yet to look for, since this one retired.
func (h *handing) oldLogsNotHandedOn(ctx context.Context) (left int, err error) {
	if collected, err := h.names.CollectedSums(); err != nil || len(collected) == 0 {
		return 0, err
	}
	up := peers.Up(h.x, peers.Others(h.x))
	answers := h.askAnyKeeps(ctx, up, keepsRequest{LogsUnder: h.roster().Digest()})
	left = max(len(up)-len(answers), 0)
	for _, a := range answers {
		left += a.LogsLeft
	}
	if left < h.logsLeft {
		h.advanced()
	}
	h.logsLeft = left
	return left, nil
}
