package assembler

import (
	"sync"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Work that is done again makes other work late. So shares are taken from owners that may just be late only
// as the budget allows, and none for standing still while many do: those all wait for something else.

// stallTimeout is how long a share may go without moving, beyond the time for which it had moved.
// The long jobs of a busy fleet thus get more.
const stallTimeout = 10 * time.Second

// busyTimeout takes its place while other jobs of the same owner move, as the share may only be waiting for the core.
const busyTimeout = 3 * stallTimeout

// A share that does move gets moveTimeout, and rowTimeout for each of its rows, or its owner could
// hold up the lane for ever. Each later owner of the same work gets twice as long as the last.
const (
	moveTimeout = 30 * time.Second
	rowTimeout  = time.Millisecond
)

// standsStill reports whether an open share has not moved for some part of its timeout.
func (a *Assembler) standsStill(now epoch.Time, sh *share, part time.Duration) bool {
	timeout := stallTimeout
	if moved := a.fleet.Moved(sh.owner); moved > sh.moved && now-moved <= stallTimeout {
		timeout = busyTimeout
	}
	return now-sh.moved > (timeout+member.Slack(a.fleet.Size())+sh.moved-sh.sent)/part
}

// neverEnds reports whether it has taken too long, whatever it does.
func (a *Assembler) neverEnds(now epoch.Time, sh *share) bool {
	return now-sh.began > (moveTimeout+member.Slack(a.fleet.Size())+time.Duration(sh.rows())*rowTimeout)<<len(sh.parent.atFault())
}

// isJammed reports whether so many owners' shares stand still that the cause is not theirs. They stop at different moments.
func (a *Assembler) isJammed(now epoch.Time) bool {
	still := map[member.ID]bool{}
	for _, sh := range a.busyShares() {
		if sh.open() && !sh.early && a.standsStill(now, sh, 2) {
			still[sh.owner] = true
		}
	}
	return len(still) > max(3, a.fleet.Size()/8)
}

// Tick gives up on a share that is overdue. It takes one at a time, so that each is paid for before the next is judged.
func (a *Assembler) Tick(now epoch.Time) {
	a.benchUnpaid(now)
	jammed := sync.OnceValue(func() bool { return a.isJammed(now) })
	for st, sh := range a.busyShares() {
		if sh.open() && a.givesUp(now, st, sh, jammed) {
			break
		}
	}
	a.advance(now)
}

func (a *Assembler) givesUp(now epoch.Time, st *stage, sh *share, jammed func() bool) bool {
	switch straggles := st.straggles(now, sh); {
	case st.trails(now, sh) && a.fleet.Blame(now, sh.owner):
		sh.excuse("it is well behind the others")
		return true
	case sh.lacks != "":
		return a.awaitOld(now, sh)
	case straggles:
		return a.blameStraggler(now, sh)
	case !a.standsStill(now, sh, 1) && !a.neverEnds(now, sh):
	case sh.early || sh.lacksRows():
		sh.began, sh.sent, sh.moved = now, now, now
	default:
		return a.blameSource(now, st, sh, jammed()) || (!jammed() || a.neverEnds(now, sh)) && a.blameOwner(now, sh)
	}
	return false
}

func (a *Assembler) blameStraggler(now epoch.Time, sh *share) bool {
	if !a.fleet.Blame(now, sh.owner) {
		return false
	}
	sh.excuse("it is far slower than the others")
	a.fleet.Suspect(sh.owner, now)
	return true
}

// blameSource has the rows made again for which an overdue share waits, and reports whether it did. Unless many shares
// wait, that is tried only once, and not for an owner that is suspected: if new rows don't help, the fault is its own.
func (a *Assembler) blameSource(now epoch.Time, st *stage, sh *share, jammed bool) bool {
	const why = "it does not send its rows"
	if sh.awaits == nil || !jammed && (sh.blamed || a.fleet.Suspected(sh.owner)) || st.sourceOf(*sh.awaits) == nil ||
		!a.fleet.Blame(now, sh.awaits.Holder) {
		return false
	}
	st.loseSource(*sh.awaits, why)
	if sh.began, sh.sent, sh.moved, sh.blamed = now, now, now, true; sh.parent == nil {
		loseAll(a.stages[:st.kind], sh.awaits.Holder, why)
	}
	a.fleet.Suspect(sh.awaits.Holder, now)
	return true
}

// blameOwner takes the owner's other shares too, as each would cost another wait. That is not so if the share stands in for a lost
// one: a fleet that is redoing work is behind already, and each loss would then bring more work, more delays and more losses.
func (a *Assembler) blameOwner(now epoch.Time, sh *share) bool {
	const why = "it has stopped getting anywhere"
	if !a.fleet.Blame(now, sh.owner) {
		return false
	} else if a.fleet.Suspect(sh.owner, now); sh.parent != nil {
		sh.lose(why)
		return true
	}
	loseAll(a.stages[:], sh.owner, why)
	a.fleet.Stalled(sh.owner)
	return true
}
