package history

import (
	"cmp"
	"slices"

	"tidewater/internal/model/record"
)

// InstalmentBytes bounds the descriptions of runs that travel in one message, or are saved in one batch.
// Each parent lists every pending writer, so those of a long voyage grow as writers times runs.
const InstalmentBytes = 8 << 20

// Size returns at most how many bytes the description takes.
func (i Info) Size() int { return 288 + len(i.Marks) + 40*len(i.Parent.Bases) + 80*len(i.Parent.Tips) }

// Instalments cuts a list where its descriptions would pass limit bytes. Only an empty list gives an empty instalment.
func Instalments[R interface{ Size() int }](runs []R, limit int) (instalments [][]R) {
	start, size := 0, 0
	for i, r := range runs {
		if size += r.Size(); size > limit && i > start {
			instalments, start, size = append(instalments, runs[start:i:i]), i, r.Size()
		}
	}
	return append(instalments, runs[start:])
}

// A described is an Info, or a Part.
type described interface {
	Size() int
	description() Info
}

func (i Info) description() Info { return i }

// A command is runs that may be the parts of one import or revert.
type command[R described] struct {
	runs []R
	size int
}

func (c *command[R]) Size() int { return c.size }

// maxCommandBytes bounds the descriptions of one command that stay together, as a station takes only so many at once.
const maxCommandBytes = 4 * InstalmentBytes

// goesOnWith reports whether a run may be the next part. Those have one commit each, one time, and nothing else between them.
func (c *command[R]) goesOnWith(next Info) bool {
	last := c.runs[len(c.runs)-1].description()
	return last.First == last.Last && next.First == next.Last && next.Prev == last.Tip && next.Time == last.Time &&
		next.Parent.Equal(last.Parent.With(last.LastTip())) && c.size+next.Size() <= maxCommandBytes
}

// WholeInstalments is Instalments for runs that are to settle, each after its past. It keeps the parts of a command
// together, so that no root has only some of them.
func WholeInstalments[R described](runs []R, limit int) (instalments [][]R) {
	var commands []*command[R]
	latest := map[record.Writer]*command[R]{}
	for _, r := range runs {
		info := r.description()
		c := latest[info.Writer]
		if c == nil || !c.goesOnWith(info) {
			c = new(command[R])
			commands, latest[info.Writer] = append(commands, c), c
		}
		c.runs, c.size = append(c.runs, r), c.size+r.Size()
	}
	for _, some := range Instalments(commands, limit) {
		var instalment []R
		for _, c := range some {
			instalment = append(instalment, c.runs...)
		}
		instalments = append(instalments, slices.Clip(instalment))
	}
	return instalments
}

// PastFirst moves ahead of each part those others that have a commit which it names, and keeps the order
// otherwise. Unlike [Order] it reads no log, as what a parent's bases hold is ashore already.
func PastFirst(parts []Part) []Part {
	byWriter := map[record.Writer][]int{}
	for i, p := range parts {
		byWriter[p.Writer] = append(byWriter[p.Writer], i)
	}
	for _, own := range byWriter {
		slices.SortStableFunc(own, func(a, b int) int { return cmp.Compare(parts[a].Last, parts[b].Last) })
	}
	ordered, visited, named := make([]Part, 0, len(parts)), make([]bool, len(parts)), map[Tip]bool{}
	var visit func(int)
	visitHolder := func(t Tip) {
		if named[t] {
			return
		}
		own := byWriter[t.Writer]
		from, _ := slices.BinarySearchFunc(own, t.Seq, func(i int, seq uint64) int { return cmp.Compare(parts[i].Last, seq) })
		if at := slices.IndexFunc(own[from:], func(i int) bool { return parts[i].First <= t.Seq && parts[i].Agrees(t) }); at >= 0 {
			visit(own[from+at])
		}
		named[t] = true
	}
	visit = func(i int) {
		if visited[i] {
			return
		}
		visited[i] = true
		visitHolder(parts[i].PrevTip())
		for _, t := range parts[i].Parent.Tips {
			visitHolder(t)
		}
		ordered = append(ordered, parts[i])
	}
	for i := range parts {
		visit(i)
	}
	return ordered
}
