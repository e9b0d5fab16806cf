package tidewater

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/record"
)

// The head can move between listing a conflict and resolving it. So a peer
// notes which values it has listed, and a resolution that names no root replaces no others.

const (
	shownKey = "shown-conflicts"
	// maxShown bounds the note. Of a longer list it has the start.
	maxShown = 4096
)

// A shownConflict is the hashes of a record's field and of its values. Without values, the conflict has been resolved.
type shownConflict struct {
	Field  uint64
	Values []uint64
}

type shownConflicts []shownConflict

func shownKeyOf(id, field string) uint64 { return xxh3.HashStringSeed(field, xxh3.HashString(id)) }

func (s *shownConflicts) add(id string, c record.Conflict) {
	if len(*s) == maxShown {
		return
	}
	shown := shownConflict{Field: shownKeyOf(id, c.Field)}
	for _, v := range c.Values {
		shown.Values = append(shown.Values, xxh3.Hash(v.JSON))
	}
	slices.Sort(shown.Values)
	shown.Values = slices.Compact(shown.Values)
	*s = append(*s, shown)
}

// noteShown puts conflicts at the start of the note. A full disk is no reason to fail a read, so it reports nothing.
func (p *Peer) noteShown(latest shownConflicts) {
	if len(latest) == 0 {
		return
	}
	p.shownMu.Lock()
	defer p.shownMu.Unlock()
	earlier, _, _ := history.ReadNote[shownConflicts](p.store, shownKey)
	var all shownConflicts
	taken := map[uint64]bool{}
	for _, c := range slices.Concat(latest, earlier) {
		if !taken[c.Field] && len(c.Values) > 0 && len(all) < maxShown {
			all = append(all, c)
		}
		taken[c.Field] = true
	}
	if note := history.Marshal(all); !bytes.Equal(note, history.Marshal(earlier)) {
		var b chunk.Batch
		b.Set(shownKey, note)
		_ = p.store.Apply(&b)
	}
}

func (p *Peer) lastShown(id, field string) (shownConflict, bool) {
	all, _, _ := history.ReadNote[shownConflicts](p.store, shownKey)
	key := shownKeyOf(id, field)
	if i := slices.IndexFunc(all, func(c shownConflict) bool { return c.Field == key }); i >= 0 {
		return all[i], true
	}
	return shownConflict{}, false
}
