package main

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

// A roster stands in for a member.Roster, whose keys are random. Each station
// and the two or three after it are a group, and the oldest are the witnesses.
type roster struct {
	version          int
	ids              []member.ID // of the active stations, oldest first
	seats            int         // for witnesses
	retired, revoked []member.ID
}

func (w *world) newRoster() *roster {
	r := &roster{version: len(w.rosters), seats: w.seats}
	for _, st := range w.fleet {
		switch {
		case st.revoked:
			r.revoked = append(r.revoked, st.id)
		case st.retired:
			r.retired = append(r.retired, st.id)
		default:
			r.ids = append(r.ids, st.id)
		}
	}
	return r
}

// idOf gives ids an order other than that of age.
func idOf(number int) (id member.ID) {
	binary.BigEndian.PutUint64(id[:], hashOf("station", uint64(number)))
	binary.BigEndian.PutUint16(id[len(id)-2:], uint16(number))
	return id
}

func numberOf(id member.ID) int { return int(binary.BigEndian.Uint16(id[len(id)-2:])) }

func (r *roster) Succession() []member.ID { return slices.Clone(r.ids) }

// sites is how many the stations are at, in turn.
const sites = 3

func (r *roster) SiteOf(id member.ID) string { return string(rune('a' + numberOf(id)%sites)) }

func (r *roster) Copies() int { return member.CopiesFor(member.CopiesBySize, len(r.ids)) }

func (r *roster) Groups() (groups [][]member.ID) {
	for first := range r.ids {
		groups = append(groups, slices.Concat(r.ids[first:], r.ids[:first])[:min(r.Copies(), len(r.ids))])
	}
	return groups
}

func (r *roster) Order(key []byte) iter.Seq[member.ID] {
	h := xxh3.Hash(key)
	// The group is that of the next station by number, so a change of roster moves only some keys.
	group, _ := slices.BinarySearchFunc(r.ids, int(h>>8%uint64(numberOf(r.ids[len(r.ids)-1])+1)),
		func(id member.ID, n int) int { return cmp.Compare(numberOf(id), n) })
	size := min(r.Copies(), len(r.ids))
	return func(yield func(member.ID) bool) {
		for k := range r.ids {
			if k < size {
				k = (k + int(h&0xff)) % size
			}
			if !yield(r.ids[(group+k)%len(r.ids)]) {
				return
			}
		}
	}
}

// firstOf returns the first n stations in a key's order that are not among some.
func (r *roster) firstOf(key []byte, n int, except []member.ID) (ids []member.ID) {
	for id := range r.Order(key) {
		if len(ids) == n {
			break
		} else if !slices.Contains(except, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *roster) custodians(key []byte) []member.ID { return r.firstOf(key, r.Copies(), nil) }

func (r *roster) custodiansOf(it *item) []member.ID {
	if it.roster != r {
		it.roster, it.custodians = r, r.custodians(it.key)
	}
	return it.custodians
}

func (r *roster) witnesses() []member.ID { return slices.Clip(r.ids[:min(r.seats, len(r.ids))]) }

func (r *roster) forQuorum(self member.ID) quorum.Roster {
	return quorum.Roster{Witnesses: r.witnesses(), Others: r.firstOf(self[:], len(r.ids), []member.ID{self}), Retired: r.retired, Revoked: r.revoked}
}
