package tidewater

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/link"
)

func TestBoatsSwapCommitsServeChunksAndCarryThemAshore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(600)
	station := f.stations[0]
	a, b := f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
	must(a.Keep(patient, west))
	must(b.Keep(patient, east))
	station.commit(put(3000))
	station.sync()
	later := f.join("boat") // on a base that the others lack
	f.cutOff(true)

	a.commit(patch(1, `"count":1`), put(1000))
	b.commit(patch(19, `"count":2`), remove(18))
	swapped := a.syncWith(b.addr())
	if theirs := must(b.Status(patient)); swapped.Settled || swapped.Root != theirs.Root || theirs.Pending != 2 {
		t.Errorf("after a swap, one boat says %+v, and the other %+v", swapped, theirs)
	}
	seen := must(a.ask(patient, Query{Filter: east})) // from the other boat's kept area

	later.commit(put(1019))
	later.syncWith(b.addr())
	if carried := a.syncWith(b.addr()).Carried; carried != 1 || must(b.Status(patient)).Carried != 1 {
		t.Errorf("%d commits are carried", carried)
	}
	check(t, errors.Join(b.Close(), later.Close()))
	a.restart()
	f.cutOff(false)
	result := a.sync()
	if result.Commits != 3 || result.Carried != 0 || !a.has(idOf(1019)) {
		t.Errorf("ashore: %+v", result)
	}
	want := slices.DeleteFunc(must(station.ask(patient, Query{Filter: east, Root: result.Root, Scan: true})),
		func(line string) bool { return strings.Contains(line, idOf(1019)) })
	if !slices.Equal(seen, want) {
		t.Errorf("at sea the boat saw %d records, which are not the %d ashore", len(seen), len(want))
	}
}

func TestAReaderCannotWrite(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(10)
	reader, boat := f.join("reader"), f.join("boat").serve(ServeOptions{ManualSync: true})
	reader.answers(Query{Root: reader.sync().Root}, f.stations[0], "")
	_, commitErr := reader.Commit(patient, strings.NewReader(put(20)), CommitOptions{})
	_, importErr := reader.Import(patient, sightings(20, 21), ImportOptions{})
	_, inviteErr := reader.Invite(patient, "boat")
	_, swapErr := reader.Sync(patient, SyncOptions{Peer: boat.addr()})
	if slices.Contains([]error{commitErr, importErr, inviteErr, swapErr}, nil) {
		t.Errorf("commit: %v; import: %v; invite: %v; swap: %v", commitErr, importErr, inviteErr, swapErr)
	}

	// Nor does a station take a boat's commits over a reader's connection.
	boat.commit(put(21))
	forged := boat.boat
	forged.X = reader.x
	if _, err := forged.Sync(patient, f.stations[0].self.ID(), false); !errors.Is(err, link.ErrDenied) {
		t.Errorf("handing over as a reader: %v", err)
	}
}

func TestAStrangerGetsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	if _, err := newFleet(t, 1, 6).join("boat").Sync(patient, SyncOptions{Peer: f.stations[0].addr()}); err == nil || errors.Is(err, ErrUnreachable) {
		t.Errorf("a member of another atlas: %v", err)
	}
}

func TestRevokingStopsAMemberAndTheCommitsThatNobodyBuiltOn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 6)
	f.load(100)
	revoked, builder, carrier := f.join("boat").serve(ServeOptions{ManualSync: true}), f.join("boat"), f.join("boat")
	revoked.commit(put(200))
	builder.syncWith(revoked.addr())
	builder.commit(patch(200, `"count":1`))
	revoked.commit(put(201))
	carrier.syncWith(revoked.addr())
	check(t, f.stations[0].Revoke(patient, revoked.self.ID().String()))

	for _, s := range f.stations {
		if _, err := revoked.Sync(patient, SyncOptions{Peer: s.addr()}); !errors.Is(err, link.ErrDenied) {
			t.Errorf("a revoked boat's sync: %v", err)
		}
	}
	if _, err := revoked.ask(patient, Query{Filter: west}); !errors.Is(err, link.ErrDenied) {
		t.Errorf("a revoked boat's query: %v", err)
	}
	if carrier.sync(); carrier.has(idOf(200)) || carrier.has(idOf(201)) || !must(carrier.Status(patient)).Settled {
		t.Error("a revoked boat's commits were carried ashore")
	}
	if builder.sync(); !builder.has(idOf(200)) || builder.has(idOf(201)) {
		t.Error("what settled is not just the commit that a member built on")
	}
	if _, err := carrier.Sync(patient, SyncOptions{Peer: revoked.addr()}); err == nil {
		t.Error("a boat that knows of the revocation swapped with the revoked one")
	}
}
