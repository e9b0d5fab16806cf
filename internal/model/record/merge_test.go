package record_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
)

var histories = flag.Int("histories", 300, "random histories for TestRandomHistories")

// A replica is a root twice over: in the model, and as stored states.
type replica struct {
	model  model.Root
	states map[string]record.State
	has    map[int]bool // the commits it holds, by number: the truth, kept without dots
}

type commit struct {
	model.Commit
	id        string
	ancestors map[int]bool
}

type history struct {
	t       *testing.T
	rng     *rand.Rand
	commits []commit
}

func (h *history) apply(r replica, n int) replica {
	c := h.commits[n]
	next := replica{model.Apply(r.model, c.Commit), map[string]record.State{}, map[int]bool{n: true}}
	maps.Copy(next.states, r.states)
	maps.Copy(next.has, r.has)
	e, err := c.Edits[c.id].Edit(c.id)
	if err = cmp.Or(err, e.Validate()); err != nil {
		h.t.Fatal(err)
	}
	state, err := record.Apply(nil, r.states[c.id], e, record.Commit{Dot: c.Dot, Old: true}, c.Past.Covers)
	if err != nil {
		h.t.Fatal(err)
	}
	next.states[c.id] = state
	h.check(state, next.model.Records[c.id])
	return next
}

func (h *history) merge(a, b replica) replica {
	next := replica{model.Merge(a.model, b.model), map[string]record.State{}, map[int]bool{}}
	maps.Copy(next.has, a.has)
	maps.Copy(next.has, b.has)
	for id, want := range next.model.Records {
		ab, err := record.Merge(nil, a.states[id], b.states[id], a.model.Log.Covers, b.model.Log.Covers)
		ba, _ := record.Merge(nil, b.states[id], a.states[id], b.model.Log.Covers, a.model.Log.Covers)
		if err != nil || !bytes.Equal(ab, ba) {
			h.t.Fatalf("merging gave %x one way and %x the other: %v", ab, ba, err)
		}
		next.states[id] = ab
		h.check(ab, want)
	}
	return next
}

// check compares every view of a state with the model's record.
func (h *history) check(s record.State, want model.Record) {
	t := h.t
	if err := s.Validate(); err != nil {
		t.Fatalf("%x: %v", s, err)
	}
	if got := model.From(s.Values()); !reflect.DeepEqual(got, want) {
		t.Fatalf("state holds %v, want %v", got, want)
	}
	conflicts := want.Conflicts()
	if got := model.From(s.Conflicts()); !reflect.DeepEqual(got, conflicts) || s.HasConflict() != (len(conflicts) > 0) {
		t.Fatalf("conflicts are %v, want %v", got, conflicts)
	}
	if s.Live() != want.Live() {
		t.Fatalf("Live is %v for %v", s.Live(), want)
	}
	var doc map[string]json.RawMessage
	visible := want.Visible()
	if err := json.Unmarshal(s.AppendJSON(nil, []byte("a")), &doc); err != nil || len(doc) != len(visible)+1 {
		t.Fatalf("shows %s, want %v: %v", doc, visible, err)
	}
	for _, name := range fieldNames {
		if string(doc[name]) != visible[name] || string(s.Field(name)) != visible[name] {
			t.Fatalf("%s is %s in JSON and %s alone, want %s", name, doc[name], s.Field(name), visible[name])
		}
	}
}

var (
	fieldNames  = []string{"eventDate", "sex", "x", "a longer name"}
	fieldValues = []string{"null", "0", `"0"`, `""`, "1.0", `[1,{"a":null}]`, `"` + strings.Repeat("long", 20) + `"`}
)

func (h *history) commit(w record.Writer, r replica) replica {
	e := model.Edit{Op: []record.Op{record.Put, record.Patch, record.Patch, record.Delete, record.Import, record.Import}[h.rng.IntN(6)], Values: map[string]string{}}
	for n := h.rng.IntN(4); n > 0 && e.Op != record.Delete; n-- {
		e.Values[fieldNames[h.rng.IntN(len(fieldNames))]] = fieldValues[h.rng.IntN(len(fieldValues))]
	}
	for _, c := range h.commits {
		if e.Op == record.Import && c.Dot.Writer[0] == w[0] && !slices.Contains(e.Own, c.Dot.Writer) && h.rng.IntN(2) == 0 {
			e.Own = append(e.Own, c.Dot.Writer) // a member's writers share their first byte
		}
	}
	id := string(rune('a' + h.rng.IntN(2)))
	dot := record.Dot{Time: h.rng.Int64N(99) - 9, Writer: w, Seq: r.model.Log[w] + 1} // clocks are wild
	h.commits = append(h.commits, commit{model.Commit{Dot: dot, Past: r.model.Log, Edits: map[string]model.Edit{id: e}}, id, r.has})
	next := h.apply(r, len(h.commits)-1)
	if alone := h.apply(replica{}, len(h.commits)-1); e.Op.Whole() && !bytes.Equal(next.states[id].AppendShown(nil), alone.states[id].AppendShown(nil)) {
		h.t.Fatalf("what a %v shows depends on the old record: %v", e.Op, next.model.Records[id])
	}
	return next
}

// play makes edits, merges and disk restores on some peers, and merges the outcome.
func (h *history) play(count int) (final replica) {
	peers, backups, writers := make([]replica, count), make([]replica, count), make([]record.Writer, count)
	for i := range writers {
		writers[i][0] = byte(i)
	}
	for step := range 40 {
		switch i, roll := h.rng.IntN(count), h.rng.Float64(); {
		case roll < 0.55:
			peers[i] = h.commit(writers[i], peers[i])
		case roll < 0.9:
			peers[i] = h.merge(peers[i], peers[h.rng.IntN(count)])
		case roll < 0.95:
			backups[i] = peers[i]
		default:
			peers[i], writers[i][1] = backups[i], byte(step+1)
		}
	}
	for _, i := range h.rng.Perm(count) {
		final = h.merge(final, peers[i])
	}
	return final
}

// replay applies a replica's commits afresh, in a random order that keeps parents first.
func (h *history) replay(from replica) (r replica) {
	for waiting := slices.Sorted(maps.Keys(from.has)); len(waiting) > 0; {
		i, ready := h.rng.IntN(len(waiting)), true
		for ancestor := range h.commits[waiting[i]].ancestors {
			ready = ready && r.has[ancestor]
		}
		if ready {
			r = h.apply(r, waiting[i])
			waiting = slices.Delete(waiting, i, i+1)
		}
	}
	return r
}

// checkNothingVanished holds the outcome against ancestry alone, so it checks the model too.
func (h *history) checkNothingVanished(final replica) {
	for n := range final.has {
		c := h.commits[n]
		held := model.From(final.states[c.id].Values())
		for field, value := range c.Edits[c.id].Written() {
			replaced, displaced := false, false
			for m := range final.has {
				later, ok := h.commits[m].Edits[c.id]
				switch {
				case !ok || !h.commits[m].ancestors[n]:
				case later.Op != record.Import || h.commits[m].Dot.Writer == c.Dot.Writer || slices.Contains(later.Own, c.Dot.Writer):
					replaced = replaced || later.Op.Whole() || later.Written()[field] != ""
				case field == record.DeletedField:
					replaced = replaced || value == "false"
				default:
					displaced = true
				}
			}
			if displaced {
				value = model.Displaced + value
			}
			if got, ok := held[field][c.Dot]; ok == replaced || ok && got != value {
				h.t.Fatalf("commit %d wrote %s=%s; replaced: %v; held: %q", n, field, value, replaced, got)
			}
		}
	}
}

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		h := &history{t: t, rng: rand.New(rand.NewPCG(seed, 0))}
		final := h.play(4 + int(seed%3)*6)
		h.checkNothingVanished(final)
		if replayed := h.replay(final); !maps.EqualFunc(replayed.states, final.states, func(a, b record.State) bool { return bytes.Equal(a, b) }) {
			t.Fatalf("seed %d: merging gave %x, applying gave %x", seed, final.states, replayed.states)
		}
	}
}

func mustEdit(t testing.TB, line string) record.Edit {
	t.Helper()
	e, err := new(record.Parser).Edit([]byte(line))
	if err != nil {
		t.Fatalf("%.200s: %v", line, err)
	}
	return e
}
