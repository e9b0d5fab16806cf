package assembler

import (
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// fewRows is the most that a share may apply for even a slow processor to send what it derives within about a second.
// Doing it again takes longer, as the old segments may have to be fetched from the very same station.
const fewRows = 4096

// Benched says that a station is not to be waited for. Its unfinished shares go to others. What it has finished is made
// again as far as it would be slow to hand that over: all if it is out of reach, and its rows if its processor is slow.
// One that is only slow keeps everything until the budget allows.
func (a *Assembler) Benched(now epoch.Time, id member.ID, why epoch.Slowness) {
	a.twin.news++
	for _, st := range a.stages {
		for _, sh := range st.all[st.offered:] {
			if sh.owner != id || sh.cancelled || !sh.open() && sh.isSentBy(why) {
				continue
			} else if why != epoch.Silent && !a.fleet.Blame(now, id) {
				a.unpaid = append(a.unpaid, id)
				return
			}
			if !sh.lost {
				sh.benchedAt = now
			}
			stored, rests := sh.stored, sh.rests || !sh.lost
			sh.excuse(why.String())
			if sh.rests, sh.stored = rests, stored; why.OutOfReach() {
				sh.stored, sh.away = false, sh.away || stored
			}
		}
	}
	a.advance(now)
}

// benchUnpaid tries again those that the budget did not allow.
func (a *Assembler) benchUnpaid(now epoch.Time) {
	unpaid := a.unpaid
	a.unpaid = nil
	for _, id := range unpaid {
		if why := a.fleet.Benched(id); why != 0 {
			a.Benched(now, id, why)
		}
	}
}

// Returned says that a station is off the bench. What it had built is in reach again, and nothing need wait for the stand-ins.
func (a *Assembler) Returned(now epoch.Time, id member.ID) {
	a.twin.news++
	for _, sh := range a.shares() {
		if sh.owner != id {
			continue
		} else if sh.away {
			sh.away, sh.stored = false, true
		}
		if sh.rests && sh.result != nil {
			a.regain(sh)
		} else if sh.rests {
			a.reopen(now, sh)
		}
	}
	a.advance(now)
}

// isSentBy reports whether a station that is benched for some reason, or none, would hand over a share's rows soon enough.
func (sh *share) isSentBy(why epoch.Slowness) bool {
	return sendsRows(why) || !why.OutOfReach() && sh.stage.kind != epoch.Sort && sh.weight <= fewRows
}

// sendsRows reports whether others can pull rows from such a station at the usual speed. Rows are never flushed.
func sendsRows(why epoch.Slowness) bool { return why == 0 || why == epoch.SlowDisk }
