package atlas

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A deed is one edit of one record, under all the dots that repairs have given it.
type deed struct {
	by           *peer
	op           record.Op
	id           string
	field, value string
	dots         []record.Dot
	seen         map[*deed]bool
	lost         bool
}

func (d *deed) isIn(past *history.Past) bool { return slices.ContainsFunc(d.dots, past.Has) }

// A cruise is random edits, swaps, port calls, losses and repairs.
type cruise struct {
	t       *testing.T
	r       *rand.Rand
	station *peer
	boats   []*peer
	deeds   []*deed
	story   []string
}

func (c *cruise) tell(p *peer, format string, args ...any) {
	c.story = append(c.story, fmt.Sprintf("boat %d: ", slices.Index(c.boats, p))+fmt.Sprintf(format, args...))
}

func (c *cruise) edit(p *peer) {
	n := strconv.Itoa(len(c.story))
	d := &deed{by: p, id: fmt.Sprint("r", c.r.IntN(2)), field: fmt.Sprint("f", c.r.IntN(3)), value: n, seen: map[*deed]bool{}}
	d.op = []record.Op{record.Put, record.Put, record.Patch, record.Patch, record.Patch, record.Delete, record.Import}[c.r.IntN(7)]
	past := history.NewPast(ctx, p.reader, p.Head())
	for _, earlier := range c.deeds {
		d.seen[earlier] = earlier.isIn(past) || earlier.by == p && (!earlier.lost || len(earlier.dots) > 1) // a copy may be aside, or written again
	}
	var w Written
	var err error
	fields := fmt.Sprintf("%q:%s", d.field, d.value)
	if p.clock.Store(int64(len(c.story))); d.op == record.Import {
		var imported Imported
		imported, err = p.Import(ctx, lines(doc(d.id, fields), doc("unique"+n, "")), ImportOptions{})
		w.Root = imported.Root
	} else {
		line := map[record.Op]string{record.Put: put(d.id, fields), record.Patch: patch(d.id, fields), record.Delete: remove(d.id)}[d.op]
		w, err = p.Commit(ctx, lines(line, put("unique"+n, "")), nil, "") // or two runs could share a block
	}
	if errors.Is(err, op.ErrUnreachable) || errors.Is(err, op.ErrBadInput) {
		return
	}
	check(c.t, err)
	info := p.lastRun(w.Root)
	d.dots, c.deeds = []record.Dot{{Writer: info.Writer, Seq: info.Last}}, append(c.deeds, d)
	c.tell(p, "%s %s %s as %s/%d", d.op, d.id, fields, info.Writer, info.Last)
}

// damage has a boat lose one of its own pending runs, and give that up.
func (c *cruise) damage(p *peer) {
	_, parts, err := p.Outgoing(ctx)
	check(c.t, err)
	parts = slices.DeleteFunc(parts, func(part history.Part) bool {
		run := must(p.LoadRun(ctx, part.Info))
		return run.Author != p.cfg.Signer.PublicKey() || len(run.Blocks) == 0
	})
	if len(parts) == 0 {
		return
	}
	slices.SortFunc(parts, func(a, b history.Part) int { // writers are random
		return int(must(p.LoadRun(ctx, a.Info)).Commits[0].Time - must(p.LoadRun(ctx, b.Info)).Commits[0].Time)
	})
	lost := parts[c.r.IntN(len(parts))].Info
	p.loseBlocks(lost)
	check(c.t, p.Salvage(ctx, noneAshore))
	c.tell(p, "loses %s/%d, and carries %d", lost.Writer, lost.Last, len(p.Holdings().Carried))
	check(c.t, history.ScanMeta(p.store, copiedPrefix, func(_ string, note copied) error {
		return c.noteCopy(p, note)
	}))
	for _, d := range c.deeds {
		d.lost = d.lost || slices.Contains(d.dots, record.Dot{Writer: lost.Writer, Seq: lost.Last})
	}
}

func (c *cruise) noteCopy(p *peer, note copied) error {
	for _, info := range must(p.runIndex.Runs(note.Copy)) {
		_, _, _ = p.merger.ReadRun(ctx, info, func(dot record.Dot, e record.Edit) error {
			for _, d := range c.deeds {
				if dot.Time = 0; d.id == string(e.ID) && holdsDot(note.Copy, dot) && holdsDot(note.Original, d.dots[0]) && !slices.Contains(d.dots, dot) {
					d.dots = append(d.dots, dot)
				}
			}
			return nil
		})
	}
	return nil
}

// reconcile may crash between its commit and its notes.
func (c *cruise) reconcile(p *peer) (made bool) {
	var notes chunk.Batch
	check(c.t, p.store.ScanMeta(copiedPrefix, func(key string, note []byte) error { notes.Set(key, note); return nil }))
	p.clock.Store(int64(len(c.story)))
	root, err := p.Reconcile(ctx)
	if !p.offline.Load() {
		check(c.t, err)
	}
	if !root.IsZero() {
		c.tell(p, "reconciles")
		if c.r.IntN(3) == 0 {
			check(c.t, p.persist(&notes))
			p.restart()
		}
	}
	return !root.IsZero()
}

// settle leaves out the carried commits that build on a lost one, as a station does.
func (c *cruise) settle(p *peer) {
	h, _, err := p.Outgoing(ctx)
	check(c.t, err)
	v := history.Version{Bases: h.Head.Bases, Tips: h.Tips()}
	if _, err := c.station.Merge(ctx, v, c.station.Head()); err != nil {
		v = h.Head.With(p.setAside(h)...)
	}
	check(c.t, p.Advance(ctx, c.station.settle(v)))
}

func (c *cruise) call(p *peer) {
	c.tell(p, "calls")
	p.online(func() {
		if c.settle(p); c.reconcile(p) {
			c.settle(p)
		}
		if c.r.IntN(2) == 0 {
			p.all(p.Head())
		}
	})
}

// judge demands each value and each record that no edit has both seen and replaced.
func (c *cruise) judge() {
	head := c.station.Head()
	past := history.NewPast(ctx, c.station.reader, head)
	for _, d := range c.deeds {
		if !d.isIn(past) {
			if !d.lost {
				c.t.Errorf("the edit %s has not settled", d.value)
			}
			continue
		}
		stands, valueStands := true, d.op != record.Delete
		for _, later := range c.deeds {
			if later.id == d.id && later.seen[d] && later.isIn(past) {
				stands = false
				valueStands = valueStands && !(later.op == record.Put || later.op == record.Patch && later.field == d.field || later.op == record.Import && later.by == d.by)
			}
		}
		state := must(c.station.Get(ctx, head, d.id))
		has := func(field, json string) bool {
			return slices.ContainsFunc(state.Values(), func(f record.Conflict) bool {
				return f.Field == field && slices.ContainsFunc(f.Values, func(v record.Value) bool { return string(v.JSON) == json })
			})
		}
		if stands && !has(record.DeletedField, fmt.Sprint(d.op == record.Delete)) || valueStands && !has(d.field, d.value) {
			c.t.Errorf("the edit %s has vanished from %s: %s", d.value, d.id, state.AppendJSON(nil, nil))
		}
	}
}

func TestNoRepairDestroysAValueThatNobodyHasReplaced(t *testing.T) {
	for seed := range uint64(sample(300) + 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSea(t, 4)
			c := &cruise{t: t, r: rand.New(rand.NewPCG(seed, 3)), station: s.add(), boats: []*peer{s.add(), s.add(), s.add()}}
			defer func() {
				if t.Failed() {
					t.Log("\n" + strings.Join(c.story, "\n"))
				}
			}()
			if seed%2 == 0 { // which the boats then lack
				c.station.commit(put("r0", ""), put("r1", ""))
			}
			root := c.station.settle()
			for _, p := range c.boats {
				check(t, p.Advance(ctx, root))
				p.offline.Store(true)
			}
			for range 12 + c.r.IntN(25) {
				switch p, n := c.boats[max(0, c.r.IntN(6)-3)], c.r.IntN(20); {
				case n < 11:
					c.edit(p)
				case n < 15:
					if other := c.boats[c.r.IntN(3)]; other != p {
						c.tell(p, "swaps with %d", slices.Index(c.boats, other))
						swap(p, other)
						swap(other, p)
						c.reconcile(p)
						c.reconcile(other)
					}
				case n < 18:
					c.damage(p)
				case n == 18:
					c.call(p)
				default:
					p.restart()
				}
			}
			for _, i := range slices.Concat(c.r.Perm(3), c.r.Perm(3)) {
				c.call(c.boats[i])
			}
			c.judge()
		})
	}
}

// A machine that is resumed from a snapshot of its memory gives other commits the numbers of the lost ones.
func TestACloneOfAWriterDoesNotPassForTheCommitsThatWereGivenUp(t *testing.T) {
	for try := range 18 { // where both branches settle, their hashes decide which has the plain numbers
		commits, both := 1+try%3, try >= 3
		s := newSea(t, 4)
		station, boat, clone, other := s.add(), s.add(), s.add(), s.add()
		boat.commit(put("contested", ""))
		swap(boat, clone)
		clone.cfg.Signer = boat.cfg.Signer
		clone.restart()
		clone.state.Own, clone.continuity.last = boat.state.Own, boat.state.Own.Tip
		for n := range commits {
			clone.commit(patch("contested", fmt.Sprint(`"n":`, 10+n)))
		}
		boat.commit(put("lost", ""))
		lost := boat.lastRun(boat.commit(put("lost too", "")))
		boat.commit(put("kept", `"n":1`), patch("contested", `"n":1`))
		if check(t, boat.Seal()); both {
			swap(boat, other)
		}
		boat.loseBlocks(lost)
		other.offline.Store(true)
		check(t, boat.Salvage(ctx, noneAshore))
		boat.commit(patch("kept", `"m":2`))
		other.offline.Store(false)
		other.call(station)
		clone.call(station)
		boat.call(station)
		must(boat.Reconcile(ctx))
		if got := boat.all(boat.Head())["kept"]; got != doc("kept", `"m":2,"n":1`) {
			t.Errorf("after %d commits of the clone, the boat has %s", commits, got)
		}
		if !must(boat.Get(ctx, boat.Head(), "contested")).HasConflict() {
			t.Errorf("the last of %d values of the clone has vanished", commits)
		}
		s.close()
	}
}

func TestTheFirstOfTwoLostRunsBringsNothingBack(t *testing.T) {
	s := newSea(t, 4)
	station, boat, other := s.add(), s.add(), s.add()
	first := boat.lastRun(boat.commit(put("mistake", "")))
	swap(boat, other)
	second := boat.lastRun(boat.commit(put("unsent", "")))
	boat.commit(remove("mistake"))
	check(t, boat.Seal())
	boat.loseBlocks(first)
	boat.loseBlocks(second)
	other.offline.Store(true)
	check(t, boat.Salvage(ctx, noneAshore))
	other.online(func() { other.call(station) })
	boat.call(station)
	if must(boat.Reconcile(ctx)); len(boat.all(boat.Head())) > 0 {
		t.Error("the deleted record is back")
	}
}

func TestAValueThatIsWrittenAgainDoesNotHideItsCorrection(t *testing.T) {
	s := newSea(t, 4)
	station, boat, other, third := s.add(), s.add(), s.add(), s.add()
	lost := boat.lastRun(boat.commit(put("a", `"n":1`)))
	swap(boat, other)
	boat.commit(put("a", `"n":2`))
	check(t, boat.Seal())
	boat.loseBlocks(lost)
	other.offline.Store(true)
	check(t, boat.Salvage(ctx, noneAshore))
	boat.call(station)
	third.call(station)
	third.clock.Store(100)
	third.commit(patch("a", `"n":3`))
	other.online(func() { other.call(station) })
	boat.clock.Store(200)
	boat.call(station)
	if must(boat.Reconcile(ctx)).IsZero() {
		t.Fatal("nothing was written again")
	}
	boat.call(station)
	third.call(station)
	if got := station.all(station.Head())["a"]; got != doc("a", `"n":3`) {
		t.Errorf("the shore shows %s", got)
	}
}

func TestAnotherBoatsEditDoesNotHideAPatchThatIsLeftToBeCarried(t *testing.T) {
	_, boats := port(t, 2)
	boat, other := boats[0], boats[1]
	id := boat.farOff()
	lost := boat.lastRun(boat.commit(put(id, ""), put("unheard of", "")))
	boat.commit(patch(id, `"n":1`), patch("unheard of", `"n":1`))
	check(t, boat.Seal())
	boat.loseBlocks(lost)
	check(t, boat.Salvage(ctx, noAnswer))
	other.commit(put(id, `"m":1`))
	swap(other, boat)
	listed := ""
	check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
		if string(r.ID) == id {
			listed = fmt.Sprintf("%s", r.Edits)
		}
		return nil
	}))
	if !strings.Contains(listed, `"n":1`) || !strings.Contains(listed, `"m":1`) {
		t.Errorf("the pending edits are %s", listed)
	}
}
