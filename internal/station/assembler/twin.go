package assembler

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Once an epoch is sealed, each segment is on a disk of either side. A share is then made again only if both
// builders of one of its segments are out of reach. Whatever that misses is replayed when a custodian finds no copy.

// twin is what is known of the other side's copy of the new segments.
type twin struct {
	built     bool
	elsewhere []epoch.Location // the segments that no custodian has built there
	restarted []member.ID      // of its stations, those that have lost their jobs, and perhaps their disks
	news      int              // counts the changes in who is in reach
}

// Twinned says that the other side has made the same root, and takes its LocationsAlone.
func (a *Assembler) Twinned(elsewhere []epoch.Location) {
	a.twin.built, a.twin.elsewhere = len(a.Sides.Second) > 0, elsewhere
	a.twin.news++
}

// noteAttached takes the jobs that a station lists on a new stream.
func (a *Assembler) noteAttached(id member.ID, jobs []epoch.Job) {
	if a.twin.news++; a.Sides.Apart(id, a.Here) && !slices.Contains(a.twin.restarted, id) &&
		!slices.ContainsFunc(jobs, func(j epoch.Job) bool { return j.Epoch == a.Name }) {
		a.twin.restarted = append(a.twin.restarted, id)
	}
}

// HasTwin reports whether the other side has built all of every segment, and none of its stations has restarted.
func (a *Assembler) HasTwin() bool {
	for _, sh := range a.shares() {
		if sh.only {
			return false
		}
	}
	return a.twin.built && a.twin.restarted == nil
}

// twinned reports whether the other side has all of a share's segments in reach.
func (sh *share) twinned() bool {
	a := sh.stage.of
	if !a.twin.built || sh.result == nil || sh.only {
		return false
	} else if sh.judgedAt != a.twin.news {
		sh.judgedAt, sh.hasTwins = a.twin.news, a.findsTwins(sh)
	}
	return sh.hasTwins
}

// findsTwins doesn't know which of its custodians on the other side has built a segment, so it needs them all.
func (a *Assembler) findsTwins(sh *share) bool {
	isLost := func(id member.ID) bool {
		return a.Sides.Apart(id, a.Here) &&
			(!a.fleet.Up(id) || a.fleet.PassedOver(id) || a.fleet.Benched(id).OutOfReach() || slices.Contains(a.twin.restarted, id))
	}
	unlisted := make(map[string]bool, len(sh.tasks))
	for _, t := range sh.tasks {
		unlisted[string(sh.stage.tasks.Anchor(t))] = true
	}
	for _, at := range a.twin.elsewhere {
		for _, anchor := range at.Anchors {
			if unlisted[string(anchor)] && isLost(at.Station) {
				return false
			}
			delete(unlisted, string(anchor))
		}
	}
	for anchor := range unlisted {
		if lost, _ := a.custodiansOf([]byte(anchor), isLost); lost {
			return false
		}
	}
	return true
}
