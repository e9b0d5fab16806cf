package tidewater

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A new method must be added here to be open to boats, and so be thought about.
func TestABoatCannotActAsAStation(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	station, boat := f.stations[0], f.join("boat")
	open := []string{"claim", "deliver", "directory", "directory.members", "directory.share", "estimate", "holders", "join", "link.attend", "locate", "parcel", "recipes", "roster", "roster.signed", "runs", "swap", "sync", "verify", "walk", "walk.bulk"}
	for _, m := range station.node.Usage() {
		if slices.Contains(open, m.Method) {
			continue
		}
		if _, err := link.Call[bool, bool](patient, boat.node, link.Target{ID: station.self.ID()}, link.Method{Name: m.Method}, true); !errors.Is(err, link.ErrDenied) {
			t.Errorf("a boat called %s: %v", m.Method, err)
		}
	}
}

// An impostor signs with one member's key, and shows another's credential.
type impostor struct {
	signer
	credential []byte
}

func (i impostor) Credential() []byte { return i.credential }

func TestStationsRefuseCommitsThatNoWriterSigned(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	station, carrier, reader := f.stations[0], f.join("boat"), f.join("reader")
	for name, forger := range map[string]history.Signer{
		"a reader":            signer{reader.self},
		"a reader as a boat":  impostor{signer{reader.self}, carrier.self.Credential()},
		"a boat as a station": impostor{signer{carrier.self}, station.self.Credential()},
	} {
		store := must(chunk.Open(t.TempDir(), chunk.Options{Small: true}))
		db := must(atlas.Open(patient, atlas.Config{Store: store, Space: extsort.NewSpace(t.TempDir(), 1<<20), Bits: 6, Signer: forger}))
		must(db.Commit(patient, strings.NewReader(put(1)), nil, ""))
		_, err := boat.Boat{DB: db, X: carrier.x}.Sync(patient, station.self.ID(), false)
		if err == nil || !strings.Contains(err.Error(), "not signed by a boat or station") {
			t.Errorf("%s: %v", name, err)
		}
		check(t, errors.Join(db.Close(), store.Close()))
	}
	if station.sync(); station.has(idOf(1)) {
		t.Error("a forged commit was settled")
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
