//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// A cruise is the model of the random drills: some records that one peer at a time edits, imports and reverts.
// No value is written twice, so a field that has a commit's value has not been written since, or that was undone.
type cruise struct {
	prefix    string
	dice      *rand.Rand
	sightings map[string]sighting
	undoable  []change
	serial    int
}

// A sighting is a record. The zero value is one that was never added.
type sighting struct {
	counts [3]int
	live   bool
	// ended tells one deletion from another.
	ended int
	// row tells one whole write from another. withdrawn says that the row was undone after its delete, and so stays away.
	row       int
	withdrawn bool
}

// A change is what the command that printed a root did to its records.
type change struct {
	root          string
	before, after map[string]sighting
}

func (x *exercise) newCruises(count int) (cruises []*cruise) {
	for i := range count {
		cruises = append(cruises, &cruise{prefix: fmt.Sprint("e/", i), dice: x.ownDice(), sightings: map[string]sighting{}})
	}
	return cruises
}

// ownDice returns dice for another goroutine.
func (x *exercise) ownDice() *rand.Rand { return rand.New(rand.NewPCG(x.dice.Uint64(), 0)) }

func (s sighting) doc(id string) string {
	return record(id, fmt.Sprintf(`"n0":%d,"n1":%d,"n2":%d`, s.counts[0], s.counts[1], s.counts[2]))
}

func (c *cruise) next() int { c.serial++; return c.serial }

func (c *cruise) fresh() sighting {
	counts := [3]int{c.next(), c.next(), c.next()}
	return sighting{counts: counts, live: true, row: counts[0]}
}

func (c *cruise) liveIDs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.sightings)), func(id string) bool { return !c.sightings[id].live })
}

// holds demands all the records of some cruises at a peer's head.
func (x *exercise) holds(m *machine, promise int, why string, cruises ...*cruise) {
	for _, c := range cruises {
		var docs []string
		for _, id := range c.liveIDs() {
			docs = append(docs, c.sightings[id].doc(id))
		}
		x.do(m, prints(promise, why, docs...), "query", "--id-from="+c.prefix+"/", "--id-to="+c.prefix+"0")
	}
}

// work gives random commands on a peer whose head has all of the cruise.
func (x *exercise) work(m *machine, c *cruise, commands int) {
	for range commands {
		switch draw := c.dice.IntN(10); {
		case draw < 4 && len(c.undoable) > 0:
			x.revertAny(m, c)
		case draw < 9 && len(c.liveIDs()) > 0:
			x.editAny(m, c)
		default:
			x.importNew(m, c)
		}
	}
}

func (c *cruise) enter(root string, after map[string]sighting) {
	before := map[string]sighting{}
	for id := range after {
		before[id] = c.sightings[id]
	}
	maps.Copy(c.sightings, after)
	c.undoable = append(c.undoable, change{root, before, after})
}

func (x *exercise) importNew(m *machine, c *cruise) {
	var rows []string
	after := map[string]sighting{}
	for range 2 + c.dice.IntN(3) {
		id := fmt.Sprint(c.prefix, "/", c.next())
		after[id] = c.fresh()
		rows = append(rows, after[id].doc(id))
	}
	c.enter(x.feed(m, done(33, "the ids are new"), rows, "import", "-", "--json").Report().Root, after)
}

func (x *exercise) editAny(m *machine, c *cruise) {
	var edits []string
	ids, after := c.liveIDs(), map[string]sighting{}
	for _, i := range c.dice.Perm(len(ids))[:min(len(ids), 1+c.dice.IntN(3))] {
		id := ids[i]
		s := c.sightings[id]
		switch draw, field := c.dice.IntN(8), c.dice.IntN(len(s.counts)); draw {
		case 0:
			s = sighting{ended: c.next(), row: s.row}
			edits = append(edits, fmt.Sprintf(`{"op":"delete","id":%q}`, id))
		case 1:
			s = c.fresh()
			edits = append(edits, puts([]string{s.doc(id)})...)
		default:
			s.counts[field] = c.next()
			edits = append(edits, fmt.Sprintf(`{"op":"patch","id":%q,"set":{"n%d":%d}}`, id, field, s.counts[field]))
		}
		after[id] = s
	}
	c.enter(x.feed(m, done(6, "the records exist"), edits, "commit", "-", "--json").Report().Root, after)
}

// revertAny undoes one of the last commands, whoever gave it. That may be a revert.
func (x *exercise) revertAny(m *machine, c *cruise) {
	i := len(c.undoable) - 1 - c.dice.IntN(min(len(c.undoable), 5))
	target, after := c.undoable[i], map[string]sighting{}
	c.undoable = slices.Delete(c.undoable, i, i+1)
	for id := range target.after {
		if s := c.sightings[id].without(target.before[id], target.after[id]); s != c.sightings[id] {
			after[id] = s
		}
	}
	c.enter(x.do(m, done(59, "the root is that of one command"), "revert", target.root, "--json").Report().Root, after)
	x.holds(m, 59, "a revert undoes its commit, but for what was written since", c)
}

// without returns the record once a change from before to after is undone.
func (s sighting) without(before, after sighting) sighting {
	if s == after {
		return before
	} else if before == (sighting{}) && s.ended > 0 && s.row == after.row {
		s.withdrawn = true
	}
	for i := range s.counts {
		if s.live && before.live && after.live && s.counts[i] == after.counts[i] {
			s.counts[i] = before.counts[i]
		}
	}
	return s
}
