package assembler

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// An assembler takes rows and segments only from its lead's side. Of the other it knows just which stations are sound,
// and goes by that only for where copies are.
//
// A side may have no custodian of some group. Its stand-in then fetches the old segments, which their hashes vouch for.
// For a few rows it fetches only the nodes that those touch, as long as the other side has two sound custodians for the whole copies.

// up reports whether a station can be given a job.
func (a *Assembler) up(id member.ID) bool { return a.fleet.Up(id) && !a.Sides.Apart(id, a.Here) }

// crew counts those that can.
func (a *Assembler) crew() (n int) {
	for id := range a.fleet.Order(a.Name[:]) {
		if a.up(id) {
			n++
		}
	}
	return n
}

// AwaitsOthers reports whether some job is with another station than the lead. If that stands still, the lead will see to it.
func (a *Assembler) AwaitsOthers() bool {
	for _, sh := range a.busyShares() {
		if sh.open() && sh.owner != a.Here {
			return true
		}
	}
	return false
}

// sound reports whether a station, on either side, would be given the work on its own segments.
func (a *Assembler) sound(id member.ID) bool {
	return a.fleet.Up(id) && !a.fleet.PassedOver(id) && a.fleet.Benched(id) == 0 && !a.fleet.Suspected(id) && !a.fleet.Spared(id)
}

// partRows is the most rows of a task that leave most leaves of a usual segment untouched.
const partRows = 256

// noteParts works out which of a small share's tasks its owner need build only in part, and which the other side may.
func (a *Assembler) noteParts(st *stage, sh *share) {
	if !a.buildsInPart() {
		return
	}
	for i, t := range sh.tasks {
		if !st.keepsBounds(t) {
			continue
		}
		own, across := a.custodiansOf(st.tasks.Anchor(t), func(id member.ID) bool { return id == sh.owner && !a.fleet.Spared(id) })
		if across == 0 {
			sh.alone = withBit(sh.alone, i, len(sh.tasks))
		} else if !own && across > 1 && len(sh.inputs) == 0 && st.rowsOf(t) <= partRows && !a.hasBuilt(sh.owner, st.old(t)[0].Hash) {
			sh.partly = withBit(sh.partly, i, len(sh.tasks))
		}
	}
}

// hasBuilt reports whether a station has all of a segment, as its last builder. The other side may leave it to such a station too.
func (a *Assembler) hasBuilt(id member.ID, segment chunk.Hash) bool {
	b, ok := a.fleet.Builder(segment)
	return ok && b.Station == id
}

func (a *Assembler) buildsInPart() bool { return !a.Large && len(a.Sides.Second) > 0 && !a.remakes() }

// keepsBounds reports whether a task starts from just the segment that it replaces.
func (st *stage) keepsBounds(t int) bool {
	old := st.old(t)
	return len(old) == 1 && bytes.Equal(old[0].Anchor, st.tasks.Anchor(t))
}

// custodiansOf reports whether any of a key's custodians matches, and counts the sound ones on the other side.
func (a *Assembler) custodiansOf(key []byte, match func(member.ID) bool) (matched bool, across int) {
	rank := 0
	for id := range a.fleet.Order(key) {
		if matched = matched || match(id); a.Sides.Apart(id, a.Here) && a.sound(id) {
			across++
		}
		if rank++; rank == a.fleet.Copies() {
			break
		}
	}
	return matched, across
}

// nearShare is one over the part of a side that stands in for few rows. At most about that part of the groups needs it.
const nearShare = 8

// withNear adds a station near the lead to the stand-in of a task that will be built in part. Nothing of such a task is
// kept, so it matters only how soon it is done, and it takes the way to its owner as well as that to the old nodes.
func (c *candidates) withNear(able []*candidate, st *stage, t int) []*candidate {
	key := st.tasks.Anchor(t)
	if !st.keepsBounds(t) || st.rowsOf(t) > partRows {
		return able
	} else if own, across := c.custodiansOf(key, c.up); own || across < 2 {
		return able
	}
	if c.near == nil {
		c.near = []*candidate{}
		for id := range c.fleet.Order(nil) {
			if c.up(id) && c.sound(id) {
				c.near = append(c.near, c.of(id))
			}
		}
		slices.SortStableFunc(c.near, func(a, b *candidate) int { return cmp.Compare(a.distance, b.distance) })
		c.near = c.near[:(len(c.near)+nearShare-1)/nearShare]
	}
	if len(c.near) == 0 {
		return able
	}
	return append(able, c.near[xxh3.Hash(key)%uint64(len(c.near))])
}

func withBit(bits epoch.Bits, i, room int) epoch.Bits {
	if bits == nil {
		bits = epoch.NewBits(room)
	}
	bits.Set(i)
	return bits
}

// LocationsAlone is Locations for the segments of which the other side may have only a part, and those that a reader would not look for here.
func (a *Assembler) LocationsAlone() []epoch.Location {
	return a.locations(func(sh *share, i int) bool {
		return sh.alone.Has(i) || !sh.partly.Has(i) && !a.hasCustody(sh.owner, sh.stage.tasks.Anchor(sh.tasks[i]))
	})
}

func (a *Assembler) hasCustody(owner member.ID, key []byte) bool {
	rank := 0
	for id := range a.fleet.Order(key) {
		if rank++; id == owner || rank == a.fleet.Copies() {
			return id == owner
		}
	}
	return false
}

// Partly returns the anchors of the segments of which this side has only a part.
func (a *Assembler) Partly() (anchors [][]byte) {
	for _, at := range a.locations(func(sh *share, i int) bool { return sh.partly.Has(i) }) {
		anchors = append(anchors, at.Anchors...)
	}
	return anchors
}

// Complement takes the other side's Partly, once both have the root. The two leads may have seen the stations
// differently, so it has those segments built again that neither has whole.
func (a *Assembler) Complement(now epoch.Time, anchors [][]byte) {
	lacked := map[string]bool{}
	for _, anchor := range anchors {
		lacked[string(anchor)] = true
	}
	for st, sh := range a.shares() {
		for i := 0; i < len(sh.tasks) && len(lacked) > 0; i++ {
			if !lacked[string(st.tasks.Anchor(sh.tasks[i]))] {
				continue
			} else if sh.only = true; sh.partly.Has(i) {
				sh.void = true
				sh.lose("neither side has all of a segment")
			}
		}
	}
	a.advance(now)
}

// Whole reports whether every segment is on the disk of one side or the other, as far as is known.
func (a *Assembler) Whole() bool {
	for _, sh := range a.shares() {
		if sh.void && !sh.first().safe() {
			return false
		}
	}
	return true
}

// first returns the share that sh stands in for, or sh.
func (sh *share) first() *share {
	for sh.parent != nil {
		sh = sh.parent
	}
	return sh
}

// Account says who has made what so far.
func (a *Assembler) Account() (account epoch.Account) {
	if a.root != nil {
		account.Root = a.root.Hash
	}
	for i := range a.stages {
		st := &a.stages[i]
		for _, sh := range st.results() {
			work := epoch.Work{Station: sh.owner, Stage: st.kind}
			for _, t := range sh.tasks {
				made, hash := uint64(0), st.roots[t].Hash
				if old := st.old(t); len(old) != 1 || old[0].Hash != hash {
					made = xxh3.Hash(slices.Concat(hash[:], []byte{byte(st.roots[t].Kind)})) + st.roots[t].Count
				}
				work.Made = append(work.Made, [2]uint64{xxh3.Hash(st.tasks.Anchor(t)), made})
			}
			account.Took[epoch.Documents].Add(sh.result.Sums.Applied)
			account.Took[epoch.Indexes].Add(sh.result.Sums.Indexed)
			account.Works = append(account.Works, work)
		}
	}
	return account
}
