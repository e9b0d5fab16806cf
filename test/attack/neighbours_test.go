package attack

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/test/harness"
	"tidewater/test/knownbug"
)

// meet makes some serving boats a peer's neighbours. The last is asked first.
func (p *peer) meet(boats ...*peer) {
	for _, boat := range boats {
		must(p.Sync(patient, tidewater.SyncOptions{Peer: boat.addr}))
	}
}

// onLocate has a peer call f when it is asked for a root, and give no answer.
func (p *peer) onLocate(f func(context.Context)) {
	harness.CoreOf(p.Peer).Node.Handle(link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
		f(ctx)
		return swallow(ctx, s)
	})
}

// Nobody in reach has the trees of the neighbour's base, and the one boat with its last commit is away for a while.
func TestNeighboursCommit_IsReadAfterAShortSilence(t *testing.T) {
	f := newFleet(t, 1)
	station := f.stations[0]
	station.put("a")
	station.sync(station)
	early, late, away := f.join("boat"), f.join("boat").serve(), f.join("boat").serve()
	must(early.Keep(patient, tidewater.Filter{}))
	early.meet(away, late)
	away.put("b")
	away.sync(station)
	late.sync(station)
	station.reopen()
	root := late.put("c")
	away.reopen()
	read := make(chan error, 1)
	go func() { _, err := early.ids(patient, root); read <- err }()
	time.Sleep(8 * time.Second)
	away.serve()
	check(t, <-read)
	early.holds(root, "a", "b", "c")
}

// The reader keeps older trees, but only the station has the commits since.
func TestNeighboursCommit_IsReadAfterAVainSearch(t *testing.T) {
	f := newFleet(t, 1)
	station := f.stations[0]
	station.put("a")
	station.sync(station)
	early, late := f.join("boat"), f.join("boat").serve()
	must(early.Keep(patient, tidewater.Filter{}))
	early.meet(late)
	station.put("b")
	station.sync(station)
	late.sync(station)
	must(late.Keep(patient, tidewater.Filter{}))
	station.reopen()
	if ids, err := early.ids(tidewater.WithTimeout(patient, 15*time.Second), late.put("c")); err != nil || len(ids) != 3 {
		t.Fatalf("the read gives %q, %v", ids, err)
	}
}

func TestNeighboursCommit_IsReadAgainWithoutAsking(t *testing.T) {
	f := newFleet(t, 1)
	station, early, late := f.stations[0], f.join("boat"), f.join("boat").serve()
	late.put("a")
	early.meet(late)
	late.sync(station)
	station.reopen()
	root := late.put("b")
	early.meet(late)
	early.holds(root, "a", "b")
	var asked atomic.Int32
	late.onLocate(func(context.Context) { asked.Add(1) })
	if early.holds(root, "a", "b"); asked.Load() > 0 {
		t.Errorf("the neighbour was asked %d times", asked.Load())
	}
}

func TestNeighboursCommit_IsReadPastASilentNeighbour(t *testing.T) {
	f := newFleet(t, 1)
	reader, healthy, silent := f.join("boat"), f.join("boat").serve(), f.join("boat").serve()
	f.stations[0].reopen()
	reader.meet(healthy, silent)
	reader.holds(healthy.put("a"), "a")
	silent.onLocate(func(ctx context.Context) { <-ctx.Done() })
	core := harness.CoreOf(reader.Peer)
	core.Exchange.Meet(link.Target{ID: harness.CoreOf(silent.Peer).Self.ID(), Addr: silent.addr})
	if _, err := reader.ids(tidewater.WithTimeout(patient, 4*time.Second), healthy.put("b")); err != nil {
		t.Fatalf("the healthy neighbour's commit can't be read: %v", err)
	}
}

func TestKnownBugANeighboursPatchOnANewerRootCannotBeReadAtSea(t *testing.T) {
	knownbug.Expect(t, "the patch's root can't be read", func(t *testing.T) {
		f := newFleet(t, 1)
		station := f.stations[0]
		var puts strings.Builder
		for i := range 3000 {
			fmt.Fprintf(&puts, `{"op":"put","doc":{"occurrenceID":"r%05d","scientificName":%q,"decimalLatitude":%d.5,"decimalLongitude":1.5,"eventDate":"2020-01-01"}}`+"\n",
				i, []string{"Gadus morhua", "Clupea harengus", "Solea solea"}[i%3], 50+i%10)
		}
		must(station.Commit(patient, strings.NewReader(puts.String()), tidewater.CommitOptions{}))
		station.sync(station)
		early := f.join("boat")
		station.put("z")
		station.sync(station)
		late, herring := f.join("boat").serve(), tidewater.Filter{Species: []string{"Clupea harengus"}}
		must(late.Keep(patient, herring))
		station.reopen()
		early.meet(late)
		root := must(late.Commit(patient, strings.NewReader(`{"op":"patch","id":"r00001","set":{"z":1}}`), tidewater.CommitOptions{})).Root
		query := tidewater.Query{Root: root, Filter: herring}
		must(late.Query(patient, query, io.Discard))
		if _, err := early.Query(tidewater.WithTimeout(patient, 6*time.Second), query, io.Discard); err != nil {
			t.Fatalf("the patch's root can't be read: %v", err)
		}
	})
}
