package assembler

import (
	"bytes"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Once an epoch is sealed, each segment is on a disk of either side. A share is then made again only if both
// builders of one of its segments are out of reach. Whatever that misses is replayed when a custodian finds no copy.
// A segment that this side has built only in part has one builder, so its share is made again once that is out of reach.

// twin is what is known of the other side's copy of the new segments.
type twin struct {
	built     bool
	elsewhere []epoch.Location // the segments that no custodian has built there
	builders  []member.ID      // nil if any of its stations may be one
	restarted []member.ID      // of its stations, those that have lost their jobs, and perhaps their disks
	news      int              // counts the changes in who is in reach
	heeded    int              // the news that loseParts has seen
}

// Twinned says that the other side has made the same root, and takes its LocationsAlone, and its Contributors or nil.
func (a *Assembler) Twinned(elsewhere []epoch.Location, builders []member.ID) {
	a.twin.built, a.twin.elsewhere, a.twin.builders = len(a.Sides.Second) > 0, elsewhere, builders
	a.twin.news++
}

// mayHaveBuilt is false of a station that had no part in the other side's work, as when it was cut off meanwhile.
func (t *twin) mayHaveBuilt(id member.ID) bool {
	return t.builders == nil || slices.Contains(t.builders, id)
}

// noteAttached takes the jobs that a station lists on a new stream.
func (a *Assembler) noteAttached(id member.ID, jobs []epoch.Job) {
	if a.twin.news++; a.Sides.Apart(id, a.Here) && !slices.Contains(a.twin.restarted, id) &&
		!slices.ContainsFunc(jobs, func(j epoch.Job) bool { return j.Epoch == a.Name }) {
		a.twin.restarted = append(a.twin.restarted, id)
	}
}

// HasTwin reports whether the other side has built all of every segment, and none of its builders has restarted.
func (a *Assembler) HasTwin() bool {
	for _, sh := range a.shares() {
		if sh.only {
			return false
		}
	}
	return a.twin.built && !slices.ContainsFunc(a.twin.restarted, a.twin.mayHaveBuilt)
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

// findsTwins doesn't know which of its custodians on the other side has built a segment, so it needs all that may have.
func (a *Assembler) findsTwins(sh *share) bool {
	unlisted := make(map[string]bool, len(sh.tasks))
	for _, t := range sh.tasks {
		unlisted[string(sh.stage.tasks.Anchor(t))] = true
	}
	for _, at := range a.twin.elsewhere {
		for _, anchor := range at.Anchors {
			if unlisted[string(anchor)] && a.isLostTwin(at.Station) {
				return false
			}
			delete(unlisted, string(anchor))
		}
	}
	for anchor := range unlisted {
		if lost, _ := a.custodiansOf([]byte(anchor), a.isLostTwin); lost {
			return false
		}
	}
	return true
}

// isLostTwin reports whether a station is of the other side, and what it has built may be out of reach.
func (a *Assembler) isLostTwin(id member.ID) bool {
	return a.Sides.Apart(id, a.Here) &&
		(!a.fleet.Up(id) || a.fleet.PassedOver(id) || a.fleet.Benched(id).OutOfReach() || slices.Contains(a.twin.restarted, id)) &&
		a.twin.mayHaveBuilt(id)
}

// loseParts gives up the shares that have only a part of a segment whose builder on the other side is lost. They are then built whole.
// It goes only by the builders that the other side has named, or a custodian that stays down would cost that in every epoch.
func (a *Assembler) loseParts() {
	if !a.twin.built || a.twin.heeded == a.twin.news {
		return
	}
	a.twin.heeded = a.twin.news
	for st, sh := range a.shares() {
		if sh.partly == nil || !sh.stored {
			continue
		}
		for i, t := range sh.tasks {
			if sh.partly.Has(i) && a.hasLostBuilder(st.tasks.Anchor(t)) {
				sh.excuse("it has only a part of a segment, and the other side's builder is out of reach")
				break
			}
		}
	}
}

func (a *Assembler) hasLostBuilder(anchor []byte) bool {
	return slices.ContainsFunc(a.twin.elsewhere, func(at epoch.Location) bool {
		return a.isLostTwin(at.Station) && slices.ContainsFunc(at.Anchors, func(other []byte) bool { return bytes.Equal(other, anchor) })
	})
}
