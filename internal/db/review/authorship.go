package review

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A cell is the hashes of a field's name and of its value, which is 0 if it has none.
type cell struct{ name, value uint64 }

func cellOf(name record.Name, value record.Text) cell {
	if value.IsNull() {
		return cell{name: xxh3.Hash(name)}
	}
	return cell{xxh3.Hash(name), xxh3.Hash(value.Bytes) | 1}
}

// alive is the cell of a record that is there, and dead of one that is not. A patch adds no record, so its author has
// saved in place of alive, which counts only if nobody else has added it.
var alive, dead, saved = cell{value: 1}, cell{}, cell{value: 3}

// buried is the value of a deleted record's field. No value has that hash, so whoever next writes or removes the field changes it.
const buried = 2

// An edit is what one commit wrote in a record.
type edit struct {
	commit int  // its place in the log, the newest first
	whole  bool // it removes the fields that it lacks
	cells  []cell
}

func appendEdit(dst []byte, commit int, e record.Edit) []byte {
	e = e.Simplified()
	dst = append(binary.BigEndian.AppendUint64(dst, uint64(commit)), byte(e.Op))
	for it := record.Iterate(e.Fields); e.Op != record.Delete && it.Next(); {
		c := cellOf(it.Name, it.Value)
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, c.name), c.value)
	}
	return dst
}

func readEdit(b []byte) edit {
	op := record.Op(b[8])
	e := edit{commit: int(binary.BigEndian.Uint64(b)), whole: op != record.Patch && op != record.Delete, cells: []cell{alive}}
	if op == record.Delete {
		e.cells[0] = dead
	}
	for pair := range slices.Chunk(b[9:], 16) {
		e.cells = append(e.cells, cell{binary.BigEndian.Uint64(pair), binary.BigEndian.Uint64(pair[8:])})
	}
	return e
}

// authorsOf returns, for each value that some edits gave a record, the commit that last changed its field to that. A revert
// gives a value back to the commit that had written it.
func authorsOf(before record.State, edits []edit, isRevert func(commit int) bool) map[cell]int {
	authors, now := map[cell]int{}, map[uint64]uint64{}
	if before.Live() {
		now[alive.name] = alive.value
		for it := record.Iterate(before.AppendShown(nil)); it.Next(); {
			c := cellOf(it.Name, it.Value)
			now[c.name] = c.value
		}
	}
	slices.SortFunc(edits, func(a, b edit) int { return b.commit - a.commit })
	for _, e := range edits {
		written := map[uint64]uint64{}
		for name, value := range now {
			if e.whole {
				written[name] = 0
			} else if e.cells[0] == dead && value != 0 {
				now[name] = buried
			}
		}
		for _, c := range e.cells {
			written[c.name] = c.value
		}
		for name, value := range written {
			c := cell{name, value}
			if _, wasSaved := authors[saved]; c == alive && (isRevert(e.commit) && wasSaved || !isRevert(e.commit) && !e.whole) {
				c = saved
			}
			if _, hasAuthor := authors[c]; now[name] != value && !(hasAuthor && isRevert(e.commit)) {
				authors[c] = e.commit
			}
			now[name] = value
		}
	}
	return authors
}

// cancelledAmong marks those of some commits, the newest first, that are undone, and the reverts that keep them so.
func cancelledAmong(commits []core.Logged) []bool {
	cancelled, undoers := make([]bool, len(commits)), map[record.Dot][]int{}
	for i, c := range commits {
		command := c.Origin() // a revert names its last commit
		command.Seq += uint64(c.After)
		for _, undoer := range undoers[command] {
			cancelled[i], cancelled[undoer] = true, true
		}
		if c.Kind == history.Revert && !cancelled[i] {
			undoers[c.Target] = append(undoers[c.Target], i)
		}
	}
	return cancelled
}
