package assembler

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// fewRows is the most that a share may apply for even a slow processor to send what it derives within about a second.
// Doing it again takes longer, as the old segments may have to be fetched from the very same station.
const fewRows = 4096

// Benched says that a station is not to be waited for. Its unfinished shares go to others. What it has finished is made
// again as far as it would be slow to hand that over: all if it is out of reach, and its rows if its processor is slow.
func (a *Assembler) Benched(now epoch.Time, id member.ID, why epoch.Slowness) {
	if why.OutOfReach() && a.Sides.Apart(id, a.Here) && !slices.Contains(a.twin.benched, id) {
		a.twin.benched = append(a.twin.benched, id)
	}
	for _, st := range a.stages {
		for _, sh := range st.all[st.offered:] {
			switch stored, rests := sh.stored, sh.rests || !sh.lost; {
			case sh.owner != id:
			case sh.open() || why.OutOfReach():
				sh.away = sh.away || stored
				sh.lose(why.String())
				sh.rests = rests
			case !sendsRows(why) && (st.kind == epoch.Sort || sh.weight > fewRows):
				sh.lose(why.String())
				sh.stored, sh.rests = stored, rests
			}
		}
	}
	a.advance(now)
}

// Returned says that a station is off the bench. What it had built is in reach again, and nothing need wait for the stand-ins.
func (a *Assembler) Returned(now epoch.Time, id member.ID) {
	a.twin.benched = slices.DeleteFunc(a.twin.benched, func(other member.ID) bool { return other == id })
	for _, sh := range a.shares() {
		if sh.owner != id {
			continue
		} else if sh.away {
			sh.away, sh.stored = false, true
		}
		sh.back = sh.rests
		sh.regain()
	}
	a.advance(now)
}

// regain has a built share count as never lost, if its owner is back and the stand-ins are not done.
// The next stage then needs no new orders, each of which lists a whole side.
func (sh *share) regain() {
	if sh.back && sh.result != nil && !sh.hasRows() {
		sh.lost, sh.rests, sh.back = false, false, false
	}
}

// sendsRows reports whether others can pull rows from such a station at the usual speed. Rows are never flushed.
func sendsRows(why epoch.Slowness) bool { return why == 0 || why == epoch.SlowDisk }
