package atlas_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/model/history"
)

// A season is one random history of honest boats, some of which go on as one writer, and of two
// stations that seldom meet. Each commit puts a record of its own, so a root shows which it holds.
type season struct {
	t        *testing.T
	seed     uint64
	rng      *rand.Rand
	stations []*Peer
	boats    []*Peer
	past     map[string][]string // of each commit
	shown    map[*Peer][]string  // by its head
	roots    []history.Version
	tally    map[string]int
}

func (v *season) fail(format string, args ...any) {
	v.t.Helper()
	v.t.Fatalf("seed %d: %s", v.seed, fmt.Sprintf(format, args...))
}

// holds returns the commits of a version, and checks that it has their ancestors and all the wanted ones.
func (v *season) holds(p *Peer, version history.Version, want []string) []string {
	v.t.Helper()
	held := slices.Sorted(maps.Keys(p.All(version)))
	for _, id := range held {
		want = slices.Concat(want, v.past[id])
	}
	for _, id := range want {
		if !slices.Contains(held, id) {
			v.fail("a root has %q without %s", held, id)
		}
	}
	return held
}

func (v *season) look(p *Peer, more ...string) {
	v.t.Helper()
	v.shown[p] = v.holds(p, p.Head(), slices.Concat(v.shown[p], more))
	v.roots = append(v.roots, p.Head())
}

// refused reports whether a call was put off until a later sync. Any other failure ends the test.
func (v *season) refused(err error) bool {
	v.t.Helper()
	if err != nil && !errors.Is(err, op.ErrUnreachable) && !errors.Is(err, keep.ErrDiverged) && !errors.Is(err, core.ErrForked) {
		v.fail("%v", err)
	}
	return err != nil
}

func (v *season) commit(p *Peer, on *history.Version) {
	id, past := fmt.Sprint("c", len(v.past)), v.shown[p]
	if on != nil {
		past = v.holds(p, *on, nil)
	}
	if _, err := p.Commit(ctx, Lines(Put(id, "")), on, ""); v.refused(err) {
		v.tally["refused commits"]++
		return
	}
	if v.past[id] = past; len(p.Head().Bases) > 1 {
		v.tally["heads with two bases"]++
	}
	Check(v.t, p.Commits.Seal())
	v.look(p, id)
}

// call settles all that a boat has at a station.
func (v *season) call(boat, station *Peer) {
	h := boat.Commits.Holdings()
	versions := []history.Version{station.Head(), h.Head, {Tips: h.Carried}}
	_, parts, err := boat.Commits.Outgoing(ctx)
	Check(v.t, err)
	for _, p := range parts {
		versions = append(versions, history.Version{Bases: p.Parent.Bases})
	}
	root, err := station.Roots.Merge(ctx, versions...)
	if err != nil && len(h.Carried) > 0 { // they may build on what only the other station has
		root, err = station.Roots.Merge(ctx, append(versions, v.stations[0].Head(), v.stations[1].Head())...)
	}
	if err != nil {
		v.fail("settle: %v", err)
	}
	Check(v.t, errors.Join(station.Keeper.Advance(ctx, root), boat.Keeper.Advance(ctx, root)))
	v.look(boat)
}

func (v *season) step() {
	boat, other := Pick(v.rng, v.boats), Pick(v.rng, v.boats)
	switch n := v.rng.IntN(20); {
	case n < 7:
		v.commit(boat, nil)
	case n < 10 && boat != other: // as a clone would, the other goes on as this boat's writer
		if on := boat.Head(); boat.OwnWriter().Tip.Seq > 0 {
			other.GoOnAs(boat.OwnWriter())
			v.commit(other, &on)
		}
	case n < 13:
		v.commit(boat, new(Pick(v.rng, v.roots)))
	case n < 16 && boat != other:
		other.Offline.Store(v.rng.IntN(2) == 0)
		Swap(boat, other)
		other.Offline.Store(false)
		v.tally["carried"] += len(other.Commits.Holdings().Carried)
		v.look(other)
		// What it was given reaches the shore, even if the giver never does.
		if v.rng.IntN(3) == 0 {
			v.call(other, Pick(v.rng, v.stations))
			v.look(other, v.pending(boat)...)
		}
	case n < 19:
		v.call(boat, v.stations[slices.Index(v.boats, boat)%2])
	default:
		boat.Restart()
		v.look(boat)
	}
}

// pending returns the commits of a boat's head that its bases lack.
func (v *season) pending(p *Peer) []string {
	settled := p.All(history.Version{Bases: p.Head().Bases})
	return slices.DeleteFunc(slices.Clone(v.shown[p]), func(id string) bool { return settled[id] != "" })
}

func TestRandomClones(t *testing.T) {
	sea, tally := NewSea(t, 2), map[string]int{}
	for n := range uint64(max(Sample(60), 6)) {
		v := &season{t: t, seed: *firstSeed + n, past: map[string][]string{}, shown: map[*Peer][]string{}, tally: tally}
		v.rng, v.stations = rand.New(rand.NewPCG(v.seed, 0)), []*Peer{sea.Add(), sea.Add()}
		for range 4 {
			boat := sea.Unstarted(vfs.NewMem())
			boat.Cfg.Signer = NewSigner(0)
			Check(t, boat.Start())
			v.boats = append(v.boats, boat)
		}
		v.look(v.boats[0])
		for range 60 {
			v.step()
		}
		for _, boat := range v.boats {
			v.call(boat, v.stations[0])
		}
		v.holds(v.stations[0], v.stations[0].Head(), slices.Collect(maps.Keys(v.past)))
		sea.Close()
	}
	t.Log(tally)
	for _, what := range []string{"refused commits", "heads with two bases", "carried"} {
		if tally[what] == 0 {
			t.Errorf("the histories had no %s, so they show little", what)
		}
	}
}
