package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/recovery"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// sightWithout applies a boat's pending commits to its base by hand, as if those of one run had no edits.
func sightWithout(boat *Peer, lost history.Info) map[string]string {
	states, base := map[string]record.State{}, history.Version{Bases: boat.Head().Bases}
	for id := range boat.All(base) {
		states[id] = Must(boat.Views.Get(ctx, base, id))
	}
	for _, p := range history.PastFirst(Must(boat.Views.Unsettled(ctx)).Pending) {
		commits := Must(boat.ReadRun(ctx, p.Info, nil))
		Must(boat.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) (err error) {
			if c := commits[d.Seq-p.First]; p.Hash != lost.Hash && p.From <= d.Seq && d.Seq <= p.To && e.Op != record.Seen {
				if _, read := states[string(e.ID)]; !read {
					states[string(e.ID)] = Must(boat.Views.Get(ctx, base, string(e.ID)))
				}
				past := history.NewPast(ctx, boat.Reader(), c.Parent)
				states[string(e.ID)], err = record.Apply(nil, states[string(e.ID)], e, record.Commit{Dot: d, Original: c.Original, Exact: true, Hides: c.Hides}, past.Has)
			}
			return err
		}))
	}
	seen := map[string]string{}
	for id, state := range states {
		if state.Live() {
			seen[id] = Describe(id, state)
		}
	}
	return seen
}

func TestRepair_CostsOnlyTheLostRun(t *testing.T) {
	var repairs int
	for seed := range uint64(Sample(200) + 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := NewCrew(seed)
			station, boat, other := newVoyage(t)
			defer func() {
				if t.Failed() {
					t.Log("\n", c)
				}
			}()
			for range 40 {
				switch n := c.IntN(20); {
				case n < 10:
					if c.Act(boat); c.IntN(3) > 0 {
						Check(t, boat.Commits.Seal())
					}
				case n < 13:
					c.Act(other)
				case n == 13:
					c.Tell(boat, "takes the other's commits")
					Swap(other, boat)
				case n == 14:
					p := Pick(c.Rand, []*Peer{boat, other})
					c.Tell(p, "calls")
					p.Call(station)
				case n == 15:
					boat.Restart() // which ends its writers
				default:
					repairs += loseOneRun(c, boat)
				}
			}
			boat.Call(station)
			station.CheckSound(station.Head())
		})
	}
	if repairs < 5 {
		t.Errorf("only %d runs were lost", repairs)
	}
}

// loseOneRun has a boat lose a run that has never left it, if it has one, and returns how many it has lost.
func loseOneRun(c *Crew, boat *Peer) int {
	t := boat.Sea.T
	_, parts, err := boat.Commits.Outgoing(ctx)
	Check(t, err)
	parts = slices.DeleteFunc(parts, func(p history.Part) bool { return !boat.Commits.IsUnsent(p.Writer, p.First) })
	if len(parts) == 0 {
		return 0
	}
	slices.SortFunc(parts, func(a, b history.Part) int { return int(a.Time - b.Time) }) // writers are random
	lost := Pick(c.Rand, parts).Info
	want := sightWithout(boat, lost)
	c.Tell(boat, "loses commits %d to %d, the last %s", lost.First, lost.Last, lost.Tip.Short())
	unlist(boat, lost)
	repair(boat)
	if _, stranded := recovery.Stranded(ctx, boat.DB); stranded {
		t.Fatal("it is still stranded")
	}
	Same(t, Sight(boat, boat.Head()), want)
	return 1
}

func TestGiveUp_AnyOneRunLeavesTheOthersToSettle(t *testing.T) {
	for seed := range uint64(Sample(100) + 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 1)), NewSea(t, 4)
			station, boats := s.Add(), []*Peer{s.Add(), s.Add(), s.Add()}
			type made struct {
				by   *Peer
				root chunk.Hash
			}
			records := map[string]made{}
			var versions []history.Version
			for n := range 25 {
				boat, id := boats[max(0, r.IntN(5)-2)], fmt.Sprint("r", n)
				switch r.IntN(10) {
				case 0, 1, 2:
					if other := boats[r.IntN(3)]; other != boat {
						Swap(boat, other)
						Swap(other, boat)
					}
					continue
				case 3:
					boat.Call(station)
					continue
				case 4:
					records[id] = made{boat, Import(boat, Doc(id, "")).Root}
				case 5:
					if len(versions) == 0 {
						continue
					}
					records[id] = made{boat, Must(boat.Commit(ctx, Lines(Put(id, "")), &versions[r.IntN(len(versions))], "")).Root}
				case 6:
					boat.Restart() // which ends its writer
					continue
				default:
					records[id] = made{boat, boat.CommitLines(Put(id, ""))}
				}
				Check(t, boat.Commits.Seal())
				versions = append(versions, boat.Head())
			}
			boat := boats[0]
			_, parts, err := boat.Commits.Outgoing(ctx)
			if Check(t, err); len(parts) == 0 {
				return
			}
			lost := parts[r.IntN(len(parts))].Info
			if r.IntN(2) == 0 {
				unlist(boat, lost)
			} else {
				boat.LoseBlocks(lost)
			}
			boat.Offline.Store(true)
			giveUp(boat)
			boat.Restart()
			if _, stranded := recovery.Stranded(ctx, boat.DB); stranded {
				t.Fatal("it is still stranded")
			}
			boat.Offline.Store(false)
			boats[1].Offline.Store(true)
			boats[2].Offline.Store(true)
			records["next"] = made{boat, boat.CommitLines(Put("next", ""))}
			h, _, err := boat.Commits.Outgoing(ctx)
			Check(t, err)
			aboard := boat.All(h.Head)
			Check(t, boat.Keeper.Advance(ctx, station.Settle(h.Head)))
			ashore := station.All(station.Head())
			for id, m := range records {
				if m.by == boat && m.root != lost.Tip && (aboard[id] == "" || ashore[id] == "") {
					t.Errorf("%s is %q aboard, and %q ashore", id, aboard[id], ashore[id])
				}
			}
			Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
			boats[1].Offline.Store(false)
			Swap(boat, boats[1])
			Swap(boats[1], boat)
			boat.All(boat.Head())
		})
	}
}

// A deed is one edit of one record, under the dots of its commit and of its copies.
type deed struct {
	by           *Peer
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
	*Crew
	t       *testing.T
	station *Peer
	boats   []*Peer
	deeds   []*deed
}

func (c *cruise) edit(p *Peer) {
	n := strconv.Itoa(len(c.Story))
	d := &deed{by: p, id: fmt.Sprint("r", c.IntN(2)), field: fmt.Sprint("f", c.IntN(3)), value: n, seen: map[*deed]bool{}}
	d.op = []record.Op{record.Put, record.Put, record.Patch, record.Patch, record.Patch, record.Delete, record.Import}[c.IntN(7)]
	past := history.NewPast(ctx, p.Reader(), p.Head())
	for _, earlier := range c.deeds {
		d.seen[earlier] = earlier.isIn(past)
	}
	var root chunk.Hash
	var err error
	fields := fmt.Sprintf("%q:%s", d.field, d.value)
	if p.Clock.Store(int64(len(c.Story))); d.op == record.Import {
		imported, importErr := TryImport(p, Doc(d.id, fields), Doc("unique"+n, ""))
		root, err = imported.Root, importErr
	} else {
		line := map[record.Op]string{record.Put: Put(d.id, fields), record.Patch: Patch(d.id, fields), record.Delete: Remove(d.id)}[d.op]
		w, commitErr := p.Commit(ctx, Lines(line, Put("unique"+n, "")), nil, "") // or two runs could share a block
		root, err = w.Root, commitErr
	}
	if errors.Is(err, op.ErrUnreachable) || errors.Is(err, op.ErrBadInput) {
		return
	}
	Check(c.t, err)
	info := p.LastRun(root)
	d.dots, c.deeds = []record.Dot{{Writer: info.Writer, Seq: info.Last}}, append(c.deeds, d)
	c.Tell(p, "%s %s %s as %s/%d", d.op, d.id, fields, info.Writer, info.Last)
}

// damage has a boat lose one of its own pending runs, and give that up.
func (c *cruise) damage(p *Peer) {
	_, parts, err := p.Commits.Outgoing(ctx)
	Check(c.t, err)
	parts = slices.DeleteFunc(parts, func(part history.Part) bool {
		return !recovery.IsOwn(ctx, p.DB, part.Info) || p.Head().Seq(part.Writer) == 0
	})
	if len(parts) == 0 {
		return
	}
	slices.SortFunc(parts, func(a, b history.Part) int { return int(a.Time - b.Time) }) // writers are random
	lost := Pick(c.Rand, parts).Info
	unlist(p, lost)
	if err := recovery.Repair(ctx, p.DB, recovery.RepairOptions{GiveUp: true}); errors.Is(err, op.ErrUnreachable) {
		p.Online(func() { giveUp(p) })
	} else {
		Check(c.t, err)
	}
	c.Tell(p, "loses %s/%d", lost.Writer, lost.Last)
	for _, d := range c.deeds {
		d.lost = d.lost || slices.ContainsFunc(d.dots, func(dot record.Dot) bool {
			return dot.Writer == lost.Writer && lost.First <= dot.Seq && dot.Seq <= lost.Last
		})
	}
	for _, part := range Must(p.Commits.PartsOf(ctx, p.Commits.Holdings())) {
		for seq := part.From; seq <= part.To; seq++ {
			dot := record.Dot{Writer: part.Writer, Seq: seq}
			if i := slices.IndexFunc(c.deeds, func(d *deed) bool { return d.dots[0] == part.Origin(dot) }); !slices.Contains(c.deeds[i].dots, dot) {
				c.deeds[i].dots = append(c.deeds[i].dots, dot)
			}
		}
	}
}

// call leaves out the carried commits that build on a lost one, as a station does.
func (c *cruise) call(p *Peer) {
	c.Tell(p, "calls")
	p.Online(func() {
		h, _, err := p.Commits.Outgoing(ctx)
		Check(c.t, err)
		v := history.Version{Bases: h.Head.Bases, Tips: h.Tips()}
		if _, err := c.station.Roots.Merge(ctx, v, c.station.Head()); err != nil {
			v = h.Head
		}
		if Check(c.t, p.Keeper.Advance(ctx, c.station.Settle(v))); c.IntN(2) == 0 {
			p.All(p.Head())
		}
	})
}

// judge demands each value and each record that no edit has both seen and replaced.
func (c *cruise) judge() {
	head := c.station.Head()
	past := history.NewPast(ctx, c.station.Reader(), head)
	for _, d := range c.deeds {
		if !d.isIn(past) {
			if !d.lost {
				c.t.Errorf("the edit %s has not settled", d.value)
			}
			continue
		}
		stands, valueStands, deleted := true, d.op != record.Delete, false
		for _, later := range c.deeds {
			if later.id == d.id && later.seen[d] && later.isIn(past) {
				stands, deleted = false, deleted || later.op == record.Delete
				replaces := later.op == record.Put || later.op == record.Patch && later.field == d.field || later.op == record.Import && later.by == d.by
				valueStands = valueStands && !replaces
			}
		}
		state := Must(c.station.Views.Get(ctx, head, d.id))
		has := func(field, json string) bool {
			return slices.ContainsFunc(state.Values(), func(f record.Conflict) bool {
				return f.Field == field && slices.ContainsFunc(f.Values, func(v record.Value) bool { return string(v.JSON) == json })
			})
		}
		// A row that was deleted at sea keeps its values too, but they are idle if it lay over another record.
		valueStands = valueStands && !(deleted && slices.ContainsFunc(Must(state.Shares()), func(s record.Share) bool {
			return s.Undone && bytes.Contains(s.Fields, record.AppendField(nil, record.NameOf(d.field), record.Text{Bytes: []byte(d.value)}))
		}))
		if stands && !has(record.DeletedField, fmt.Sprint(d.op == record.Delete)) || valueStands && !has(d.field, d.value) {
			c.t.Errorf("the edit %s has vanished from %s: %s", d.value, d.id, state.AppendJSON(nil, nil))
		}
	}
}

func TestGiveUp_DestroysNoValueThatNobodyHasReplaced(t *testing.T) {
	for seed := range uint64(Sample(300) + 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := NewSea(t, 4)
			c := &cruise{Crew: NewCrew(seed), t: t, station: s.Add(), boats: []*Peer{s.Add(), s.Add(), s.Add()}}
			defer func() {
				if t.Failed() {
					t.Log("\n" + strings.Join(c.Story, "\n"))
				}
			}()
			if seed%2 == 0 { // which the boats then lack
				c.station.CommitLines(Put("r0", ""), Put("r1", ""))
			}
			root := c.station.Settle()
			for _, p := range c.boats {
				Check(t, p.Keeper.Advance(ctx, root))
				p.Offline.Store(true)
			}
			for range 12 + c.IntN(25) {
				switch p, n := c.boats[max(0, c.IntN(6)-3)], c.IntN(20); {
				case n < 11:
					c.edit(p)
				case n < 15:
					if other := c.boats[c.IntN(3)]; other != p {
						c.Tell(p, "swaps with peer %d", slices.Index(s.Peers, other))
						Swap(p, other)
						Swap(other, p)
					}
				case n < 18:
					c.damage(p)
				case n == 18:
					c.call(p)
				default:
					p.Restart()
				}
			}
			for _, i := range slices.Concat(c.Perm(3), c.Perm(3)) {
				c.call(c.boats[i])
			}
			c.judge()
		})
	}
}
