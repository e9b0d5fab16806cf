// Package atlastest runs several peers of one atlas in memory, for the tests of atlas and of the packages over it.
package atlastest

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

var ctx = context.Background()

// Sampling reports whether the long tests run only a small part: under -short,
// or the race detector. make test runs them whole, without it.
func Sampling() bool {
	info, ok := debug.ReadBuildInfo()
	return testing.Short() || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Sample returns how many of n cases a long test is to run.
func Sample(n int) int {
	if Sampling() {
		return n / 100
	}
	return n
}

// Must unwraps a result. Its panic shows the failing line.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A Signer is a member whose key follows from a number.
type Signer struct{ key ed25519.PrivateKey }

// NewSigner returns member number n.
func NewSigner(n byte) Signer {
	return Signer{ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))}
}

func (s Signer) PublicKey() [32]byte { return [32]byte(s.key[32:]) }

// Credential names the member, by which a command tells its own values from others'. No atlas has signed it.
func (s Signer) Credential() []byte {
	credential, key := make([]byte, member.CredentialSize), s.PublicKey()
	credential[0], credential[1] = 1, byte(member.Boat)
	if key == NewSigner(0).PublicKey() {
		credential[1] = byte(member.Station)
	}
	copy(credential[len(credential)-ed25519.SignatureSize-len(key):], key[:])
	return credential
}

func (s Signer) Sign(msg []byte) []byte {
	return ed25519.Sign(s.key, append([]byte("tidewater message\x00"), msg...))
}

// A Sea is some peers of one atlas, which reach each other's stores directly.
type Sea struct {
	T       testing.TB
	Bits    int
	scratch string
	Memory  int64 // for sorting
	Peers   []*Peer
	// Wire, unless it is nil, amends each peer's configuration before every start, as with hooks.
	Wire func(*Peer)
}

// NewSea returns an atlas without peers, in which one key in 2^bits is an anchor. Its first peer will be ashore.
func NewSea(t testing.TB, bits int) *Sea {
	s := &Sea{T: t, Bits: bits, scratch: t.TempDir(), Memory: 64 << 20}
	t.Cleanup(s.Close)
	return s
}

// Close stops all peers.
func (s *Sea) Close() {
	for _, p := range s.Peers {
		p.Stop()
	}
	s.Peers = nil
}

// A Peer is a DB with its disk, its clock and its link.
type Peer struct {
	*atlas.DB
	Sea     *Sea
	Disk    vfs.FS
	Cfg     core.Config  // of the next start
	Hooks   atlas.Hooks  // likewise
	Clock   atomic.Int64 // Unix milliseconds
	Offline atomic.Bool
	Fetched atomic.Int64 // chunks
	Sent    atomic.Int64 // rows that came in recipes
	Stop    func()
}

// Add returns a new peer that is in touch with the others.
func (s *Sea) Add() *Peer {
	p := s.Unstarted(vfs.NewMem())
	Check(s.T, p.Start())
	return p
}

// Unstarted returns a new peer on the given disk, whose configuration may still be changed.
func (s *Sea) Unstarted(disk vfs.FS) *Peer {
	n := len(s.Peers)
	p := &Peer{Sea: s, Disk: disk, Stop: func() {}}
	p.Cfg = core.Config{
		Space: extsort.NewSpace(filepath.Join(s.scratch, string(rune('a'+n))), s.Memory), Bits: s.Bits, Signer: NewSigner(byte(n)),
		Ashore: n == 0, Network: Link{p}, Authorize: func(*history.Run) error { return nil },
		Now: func() time.Time { return time.UnixMilli(p.Clock.Load()) },
	}
	p.Hooks.AbsentFrom = blame.AbsentFrom
	s.Peers = append(s.Peers, p)
	return p
}

// Start opens the peer's disk.
func (p *Peer) Start() error {
	store, err := chunk.Open("/peer", chunk.Options{FS: p.Disk, Small: true, Log: slog.New(slog.DiscardHandler), Volatile: p.Cfg.NoteDir})
	if err != nil {
		return err
	}
	if p.Cfg.Store = store; p.Sea.Wire != nil {
		p.Sea.Wire(p)
	}
	db, err := atlas.Open(ctx, p.Cfg, p.Hooks)
	if err != nil {
		store.Close()
		return err
	}
	p.DB, p.Stop = db, sync.OnceFunc(func() { db.Close(); store.Close() })
	return nil
}

// Restart closes the disk, and opens it again.
func (p *Peer) Restart() {
	p.Stop()
	Check(p.Sea.T, p.Start())
}

// Lines returns edits as the input of a commit.
func Lines(edits ...string) *strings.Reader { return strings.NewReader(strings.Join(edits, "\n")) }

// Put, Patch and Remove return one line of such an input.
func Put(id, fields string) string { return `{"op":"put","doc":` + Doc(id, fields) + `}` }
func Patch(id, set string) string  { return `{"op":"patch","id":"` + id + `","set":{` + set + `}}` }
func Remove(id string) string      { return `{"op":"delete","id":"` + id + `"}` }

// Doc returns a record as JSON.
func Doc(id, fields string) string {
	return strings.TrimSuffix(`{"occurrenceID":"`+id+`",`+fields, ",") + `}`
}

// CommitLines makes a commit on the head.
func (p *Peer) CommitLines(edits ...string) chunk.Hash {
	p.Sea.T.Helper()
	p.Clock.Add(1)
	w, err := p.Commit(ctx, Lines(edits...), nil, "")
	Check(p.Sea.T, err)
	return w.Root
}

// Settle does what a station does: it moves to the settled root of its head and the given versions.
func (p *Peer) Settle(others ...history.Version) history.Root {
	p.Sea.T.Helper()
	root, err := p.Roots.Merge(ctx, append(others, p.Head())...)
	Check(p.Sea.T, err)
	Check(p.Sea.T, p.Keeper.Advance(ctx, root))
	return root
}

// Ask returns a query's answer as JSON, by id.
func (p *Peer) Ask(v history.Version, q view.Query) (map[string]string, error) {
	answer := map[string]string{}
	var last string
	_, err := p.Views.Query(ctx, v, q, func(key []byte, state record.State) error {
		id := index.ID(key)
		if _, twice := answer[string(id)]; twice || string(key) <= last {
			p.Sea.T.Errorf("record %q came twice or out of order", id)
		}
		answer[string(id)], last = string(state.AppendJSON(nil, id)), string(key)
		return nil
	})
	return answer, err
}

// All returns every record of a version as JSON, by id.
func (p *Peer) All(v history.Version) map[string]string { return Must(p.Ask(v, view.Query{})) }

// At returns the version that a root names.
func (p *Peer) At(root chunk.Hash) history.Version {
	return Must(p.Roots.Resolve(ctx, root.String())).Version
}

// CheckSound ends the test unless a version's trees are what its commits give.
func (p *Peer) CheckSound(v history.Version) {
	p.Sea.T.Helper()
	if report, err := p.Roots.Verify(ctx, v, p.Roots.CheckTrees); err != nil || len(report.Problems) > 0 {
		p.Sea.T.Fatalf("verify: %v, %v", report.Problems, err)
	}
}
