package assembler

import (
	"slices"

	"tidewater/internal/station/epoch"
)

// A lost share races its stand-ins, and the loser is cancelled.

// regain has a built share count as never lost, if its stand-ins have not all finished. The next stage then needs no
// new orders, each of which lists a whole side.
func (a *Assembler) regain(sh *share) {
	if a.serves(sh) && !sh.hasRows() {
		sh.lost, sh.rests, sh.excused, sh.spared = false, false, false, false
	}
}

// reopen gives a large share back to an owner that was benched only for a moment, and so is ahead of its stand-ins.
func (a *Assembler) reopen(now epoch.Time, sh *share) {
	if !a.Large || sh.cancelled || sh.built() || now-sh.benchedAt > busySpell {
		return
	}
	sh.lost, sh.rests, sh.excused = false, false, false
	sh.stage.openAt[sh.owner]++
	sh.stage.newlyLost = true // for cancelLosers
	a.send(now, sh.stage, sh) // its sources may have changed
}

// serves reports whether an owner hands over a built share's rows sooner than others would make them again.
func (a *Assembler) serves(sh *share) bool {
	return !a.fleet.PassedOver(sh.owner) && sh.isSentBy(a.fleet.Benched(sh.owner))
}

// cancelLosers ends the jobs of a stage that nothing waits for any more. The next stage may be nil.
func (a *Assembler) cancelLosers(st, next *stage) {
	pulled := next != nil && (!next.divided || len(next.openAt) > 0)
	for _, sh := range st.all[st.offered:] {
		if sh.result != nil || sh.cancelled || sh.owner.IsZero() || !sh.lost && sh.parent == nil || sh.isAwaited(pulled) {
			continue
		}
		sh.cancelled, sh.spared = true, sh.open()
		sh.excuse("its work was not needed")
		// The same station may have been given the same work again.
		if !slices.ContainsFunc(st.named[sh.name], func(other *share) bool { return other.owner == sh.owner && !other.cancelled }) {
			a.out.Do(epoch.SendDown{To: sh.owner, Flight: a.Flight, Down: epoch.Down{Cancel: &epoch.Cancel{Epoch: a.Name, Name: sh.name}}})
		}
	}
}

// isAwaited reports whether an unbuilt share's segments would be of use, or its rows if those are pulled.
func (sh *share) isAwaited(pulled bool) bool {
	segments, rows, fed := true, pulled, false
	for ; sh != nil; sh = sh.parent {
		if sh.parent != nil && sh.parent.open() {
			return false
		}
		segments = segments && !sh.isDone()
		rows = rows && (fed || !sh.hasRows())
		fed = fed || sh.feeds
	}
	return segments || rows
}

// isDone reports whether nothing of a share need be made again, unless its rows are wanted.
func (sh *share) isDone() bool {
	if sh.stage.kind == epoch.Sort {
		return sh.built()
	}
	return sh.safe()
}
