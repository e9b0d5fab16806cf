package members_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	. "tidewater/test/harness"
)

// A new method must be added here to be open to boats, and so be thought about.
func TestABoatCannotActAsAStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	station, boat := f.Stations[0], f.Join("boat")
	open := []string{"claim", "commits", "conflicts", "deliver", "directory", "directory.members", "directory.share", "echo", "estimate", "holders", "inquire", "join", "link.attend", "link.attend.silently", "locate", "missing", "news", "parcel", "recipes", "recipes.weigh", "roster", "roster.signed", "runs", "sift", "swap", "sync", "verify", "vouch-runs", "walk", "walk.bulk"}
	for _, m := range station.Core().Node.Usage() {
		if slices.Contains(open, m.Method) {
			continue
		}
		if _, err := link.Call[bool, bool](Patient, boat.Core().Node, link.Target{ID: station.Core().Self.ID()}, link.Method{Name: m.Method}, true); !errors.Is(err, link.ErrDenied) {
			t.Errorf("a boat called %s: %v", m.Method, err)
		}
	}
}

// An impostor signs with one member's key, and shows another's credential.
type impostor struct {
	peer.Signer
	credential []byte
}

func (i impostor) Credential() []byte { return i.credential }

func TestStationsRefuseCommitsThatNoWriterSigned(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	station, carrier, reader := f.Stations[0], f.Join("boat"), f.Join("reader")
	for name, forger := range map[string]history.Signer{
		"a reader":            peer.Signer{Identity: reader.Core().Self},
		"a reader as a boat":  impostor{peer.Signer{Identity: reader.Core().Self}, carrier.Core().Self.Credential()},
		"a boat as a station": impostor{peer.Signer{Identity: carrier.Core().Self}, station.Core().Self.Credential()},
	} {
		store := Must(chunk.Open(t.TempDir(), chunk.Options{Small: true}))
		db := Must(atlas.Open(Patient, core.Config{Store: store, Space: extsort.NewSpace(t.TempDir(), 1<<20), Bits: 6, Signer: forger}, atlas.Hooks{}))
		Must(db.Commit(Patient, strings.NewReader(Put(1)), nil, ""))
		_, err := boat.Boat{DB: db, X: carrier.Core().Exchange}.Sync(Patient, station.Core().Self.ID(), false)
		if err == nil || !strings.Contains(err.Error(), "not signed by a boat or station") {
			t.Errorf("%s: %v", name, err)
		}
		Check(t, errors.Join(db.Close(), store.Close()))
	}
	if station.MustSync(); station.Has(IDOf(1)) {
		t.Error("a forged commit was settled")
	}
}

func TestAReaderCannotWrite(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(10)
	reader, boat := f.Join("reader"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	reader.Answers(Query{Root: reader.MustSync().Root}, f.Stations[0], "")
	_, commitErr := reader.Commit(Patient, strings.NewReader(Put(20)), CommitOptions{})
	_, importErr := reader.Import(Patient, Sightings(20, 21), ImportOptions{})
	_, inviteErr := reader.Invite(Patient, "boat")
	_, swapErr := reader.Sync(Patient, SyncOptions{Peer: boat.Addr()})
	if slices.Contains([]error{commitErr, importErr, inviteErr, swapErr}, nil) {
		t.Errorf("commit: %v; import: %v; invite: %v; swap: %v", commitErr, importErr, inviteErr, swapErr)
	}

	// Nor does a station take a boat's commits over a reader's connection.
	boat.MustCommit(Put(21))
	forged := boat.Core().Boat
	forged.X = reader.Core().Exchange
	if _, err := forged.Sync(Patient, f.Stations[0].Core().Self.ID(), false); !errors.Is(err, link.ErrDenied) {
		t.Errorf("handing over as a reader: %v", err)
	}
}

func TestAStrangerGetsNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	if _, err := NewFleet(t, 1, 6).Join("boat").Sync(Patient, SyncOptions{Peer: f.Stations[0].Addr()}); err == nil || errors.Is(err, ErrUnreachable) {
		t.Errorf("a member of another atlas: %v", err)
	}
}

func TestRevokingStopsAMemberAndTheCommitsThatNobodyBuiltOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	f.Load(100)
	revoked, builder, carrier := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat"), f.Join("boat")
	revoked.MustCommit(Put(200))
	builder.SyncWith(revoked.Addr())
	builder.MustCommit(Patch(200, `"count":1`))
	revoked.MustCommit(Put(201))
	carrier.SyncWith(revoked.Addr())
	Check(t, f.Stations[0].Revoke(Patient, revoked.Core().Self.ID().String()))

	for _, s := range f.Stations {
		if _, err := revoked.Sync(Patient, SyncOptions{Peer: s.Addr()}); !errors.Is(err, link.ErrDenied) {
			t.Errorf("a revoked boat's sync: %v", err)
		}
	}
	if _, err := revoked.Ask(Patient, Query{Filter: West}); !errors.Is(err, link.ErrDenied) {
		t.Errorf("a revoked boat's query: %v", err)
	}
	if carrier.MustSync(); carrier.Has(IDOf(200)) || carrier.Has(IDOf(201)) || !Must(carrier.Status(Patient)).Settled {
		t.Error("a revoked boat's commits were carried ashore")
	}
	if builder.MustSync(); !builder.Has(IDOf(200)) || builder.Has(IDOf(201)) {
		t.Error("what settled is not just the commit that a member built on")
	}
	if _, err := carrier.Sync(Patient, SyncOptions{Peer: revoked.Addr()}); err == nil {
		t.Error("a boat that knows of the revocation swapped with the revoked one")
	}
}

func TestSyncingWithARevokedBoatFailsWithoutBlamingTheInput(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	revoked := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Check(t, f.Stations[0].Revoke(Patient, revoked.Core().Self.ID().String()))
	_, err := f.Join("boat").Sync(Patient, SyncOptions{Peer: revoked.Addr()})
	if !errors.Is(err, member.ErrRevoked) || errors.Is(err, ErrBadInput) || errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
}
