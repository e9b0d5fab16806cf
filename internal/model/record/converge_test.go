package record_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A commitSet has a bit for each commit of a world.
type commitSet uint32

func (s commitSet) has(n int) bool { return s&(1<<n) != 0 }

func (s commitSet) list() (ns []int) {
	for ; s != 0; s &= s - 1 {
		ns = append(ns, bits.TrailingZeros32(uint32(s)))
	}
	return ns
}

// A world is some commits to one record. A commit's place stands in for its twin, as both only order a fork.
type world struct {
	model.Generator
	changes []model.Change
	pasts   []commitSet
}

func newWorld(seed uint64) *world {
	return &world{Generator: model.Generator{
		Rand: rand.New(rand.NewPCG(seed, 1)), Values: map[string][]string{"sex": {"1", `"1"`}, "x": {"1", "2", "3"}, "Y": {"1"}, record.LatitudeField: {"1"}},
		Origins: []record.Dot{{Time: 1, Seq: 1}},
	}}
}

// some returns a few of the commits of a set, with their pasts.
func (w *world) some(of commitSet) (set commitSet) {
	for n := w.Rand.IntN(4); n > 0 && of != 0; n-- {
		picked := of.list()[w.Rand.IntN(len(of.list()))]
		set |= w.pasts[picked] | 1<<picked
	}
	return set
}

func (w *world) all() commitSet { return 1<<len(w.changes) - 1 }

// add makes a commit on any parent. Writers fork, clocks agree, and copies lie beside their originals.
func (w *world) add(old bool) {
	c, past, n := w.Change(old), w.some(w.all()), len(w.changes)
	c.Dot = record.Dot{Time: w.Rand.Int64N(2), Writer: record.Writer{byte(w.Rand.IntN(3))}}
	if n > 0 && w.Rand.IntN(7) == 0 {
		c = w.changes[w.Rand.IntN(n)]
		c.Original, c.Writer, c.Stays = c.Origin(), record.Writer{1, byte(n)}, !old
	}
	c.Seq, c.Twin = 1, uint32(n)
	for _, m := range past.list() {
		if w.changes[m].Writer == c.Writer {
			c.Seq = max(c.Seq, w.changes[m].Seq+1)
		}
	}
	w.changes, w.pasts, w.Origins = append(w.changes, c), append(w.pasts, past), append(w.Origins, c.Origin())
}

func covers(set commitSet) func(record.Dot) bool {
	return func(d record.Dot) bool { return set.has(int(d.Twin)) }
}

// build merges the states of two random subsets, themselves built like this, and applies the rest in a random order.
func (w *world) build(set commitSet, depth int) (state record.State) {
	var done commitSet
	if depth > 0 {
		a, b := w.some(set), w.some(set)
		state, done = must(record.Merge(nil, w.build(a, depth-1), w.build(b, depth-1), covers(a), covers(b))), a|b
	}
	for done != set {
		ready := slices.DeleteFunc((set &^ done).list(), func(n int) bool { return w.pasts[n]&^done != 0 })
		n := ready[w.Rand.IntN(len(ready))]
		state, done = must(record.Apply(nil, state, must(w.changes[n].Edit("r")), w.changes[n].Commit, covers(w.pasts[n]))), done|1<<n
	}
	return state
}

func (w *world) outcome(set commitSet) model.Cells {
	var changes []model.Change
	for _, n := range set.list() {
		changes = append(changes, w.changes[n])
	}
	return model.Outcome(changes, func(i, j int) bool { return w.pasts[changes[i].Twin].has(int(changes[j].Twin)) })
}

// check builds the state of a set in several ways, and holds it against the model.
func (w *world) check(set commitSet) (record.State, error) {
	state := w.build(set, 0)
	for depth := range 3 {
		if other := w.build(set, depth); !bytes.Equal(other, state) {
			return nil, fmt.Errorf("commits %b gave %x and %x", set, state, other)
		}
	}
	shares := must(state.Shares())
	again := must(record.Summarize(func(add func(record.Share) error) (err error) {
		for _, s := range slices.Backward(shares) {
			err = cmp.Or(err, add(must(record.ReadShare(s.AppendKey(nil), s.AppendValue(nil)))))
		}
		return err
	}))
	if !bytes.Equal(again, state) || !slices.IsSortedFunc(shares, func(a, b record.Share) int { return bytes.Compare(b.AppendKey(nil), a.AppendKey(nil)) }) {
		return nil, fmt.Errorf("the state %x has the shares %+v, which give %x", state, shares, again)
	}
	return state, cmp.Or(state.Validate(), w.outcome(set).Check(state, shares, state.Conflicts()))
}

func TestRandomEdits(t *testing.T) {
	t.Run("converge", func(t *testing.T) {
		for n := range uint64(10 * *histories) {
			seed := n / 2
			w := newWorld(seed)
			w.Unnamed = n%2 == 0
			for range 16 {
				w.add(w.Rand.IntN(10) < 3)
			}
			few := w.some(w.all())
			for _, set := range []commitSet{few, few | w.some(w.all()), w.all()} {
				state, err := w.check(set)
				if err = cmp.Or(err, checkResolving(state, false), checkResolving(state, true)); err != nil {
					t.Fatalf("seed %d, unnamed %t: %v", seed, w.Unnamed, err)
				}
			}
		}
	})
	t.Run("old_commits_keep_their_rule", func(t *testing.T) {
		for seed := range uint64(5 * *histories) {
			w := newWorld(seed)
			for range 12 {
				w.add(true)
			}
			state, err := w.check(w.all())
			if err = cmp.Or(err, w.checkOldRule(state)); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
	t.Run("read_back", func(t *testing.T) {
		w := newWorld(0)
		for range 30 {
			w.add(false)
		}
		for range 10 * *histories {
			e := must(w.Change(false).Edit("r"))
			back, err := new(record.Parser).ExactEdit(e.AppendExactJSON(nil))
			if err = cmp.Or(err, e.Validate()); err != nil || !bytes.Equal(back.Append(nil), e.Append(nil)) {
				t.Fatalf("%s came back as %s: %v", e.AppendExactJSON(nil), back.AppendExactJSON(nil), err)
			}
		}
	})
}

// checkResolving ends each of a state's conflicts as Peer.Resolve does, and expects just that one to go.
func checkResolving(state record.State, exact bool) error {
	for n := 1; state.HasConflict(); n++ {
		conflicts := state.Conflicts()
		first := conflicts[0]
		if last := first.Values[len(first.Values)-1]; first.Field != record.DeletedField &&
			string(last.JSON) != string(state.Lookup(record.NameOf(first.Field)).AppendJSON(nil)) {
			return fmt.Errorf("the last of %+v is not what is shown", first)
		}
		patch := model.Edit{Op: record.Patch, Values: map[string]string{}}
		if first.Field != record.DeletedField {
			patch.Values[first.Field] = string(first.Values[0].JSON)
		}
		edit, isRow := state.Keeping([]byte("r"))
		if !isRow || first.Field != record.DeletedField {
			edit = must(patch.Edit("r"))
		}
		// Values and marks that were drawn at random may be idle for any reason, so an edit may wake some that it doesn't name.
		mayWake := slices.ContainsFunc(must(state.Shares()), func(s record.Share) bool {
			return s.Undone || exact && s.Mark == record.MarkWithdrawn
		})
		// Other conflicts may end only if a value is behind another, or a fork is left with only the values of a copy of its twin.
		mayEnd := slices.ContainsFunc(must(state.Shares()), func(s record.Share) bool { return s.Copy || s.Behind != record.Dot{} })
		state = must(record.Apply(nil, state, edit, record.Commit{Dot: dot(100 + n), Exact: exact}, always))
		left := state.Conflicts()
		hasEnded := func(was record.Conflict) bool {
			return !slices.ContainsFunc(left, func(c record.Conflict) bool { return c.Field == was.Field })
		}
		othersStay := first.Field == record.DeletedField || !slices.ContainsFunc(conflicts[1:], hasEnded)
		if hasEnded(first) && (mayEnd || mayWake && othersStay) {
			continue
		}
		if len(left) != len(conflicts)-1 || len(left) > 0 && left[0].Field != conflicts[1].Field {
			return fmt.Errorf("resolving the first of %+v left %+v", conflicts, left)
		}
	}
	return nil
}

// checkOldRule states the rule of old commits by itself, with nothing that came with headers but the origin of a copy.
func (w *world) checkOldRule(state record.State) error {
	want := model.Cells{}
	for n, c := range w.changes {
		for field, value := range (model.Edit{Op: c.Op, Values: c.Values}).Written() {
			removed, displaced := false, false
			for m, later := range w.changes {
				_, named := later.Values[field]
				switch isMark := field == record.DeletedField; {
				case !w.pasts[m].has(n):
				case later.Op != record.Import:
					removed = removed || later.Op == record.Put || isMark || named
				case later.Origin().Writer == c.Origin().Writer || slices.Contains(later.Listed, c.Origin().Writer):
					removed = true
				default:
					removed, displaced = removed || isMark && value == "false", !isMark
				}
			}
			if !removed {
				want[model.Place{Field: field, Dot: c.Dot}] = model.Cell{Origin: c.Origin(), Value: value, Flagged: displaced}
			}
		}
	}
	if got := model.CellsOf(must(state.Shares())); !reflect.DeepEqual(got, want) {
		return fmt.Errorf("the record holds %v, want %v", got, want)
	}
	return nil
}
