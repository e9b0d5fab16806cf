package restore_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater"
	. "tidewater/test/harness"
)

// copyWhileOpen opens a copy of the files that a kill would leave of a peer.
func copyWhileOpen(p *TestPeer) *TestPeer {
	other := &TestPeer{T: p.T, Dir: p.T.TempDir()}
	Check(p.T, os.CopyFS(other.Dir, os.DirFS(p.Dir)))
	other.OpenAtRest()
	return other
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestConflicts_AreNotedBeforeTheyAreShown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(1)
	boats := []*TestPeer{f.Join("boat"), f.Join("boat"), f.Join("boat")}
	for i, count := range []string{"11", "22", "33"} {
		boats[i].MustCommit(Patch(0, `"individualCount":`+count))
	}
	boats[1].MustSync()
	boats[0].MustSync()
	var killed *TestPeer
	Check(t, boats[0].Conflicts(Patient, "", writerFunc(func(b []byte) (int, error) {
		killed = copyWhileOpen(boats[0])
		return len(b), nil
	})))
	boats[2].MustSync()
	killed.MustSync()
	_, err := killed.Resolve(Patient, Resolution{ID: IDOf(0), Field: "individualCount", Value: json.RawMessage("11")})
	if !errors.Is(err, ErrBadInput) {
		t.Errorf("a value that was never listed is replaced, with the error %v", err)
	}
}

func TestMerge_IsToldAshoreAfterAKill(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat, other := f.Join("boat"), f.Join("boat")
	f.CutOff(true)
	left := boat.MustCommit(Put(1))
	boat.MustCommit(Put(2))
	root := Must(boat.Merge(Patient, []string{left}))
	killed := copyWhileOpen(boat)
	Stop(boat)
	f.CutOff(false)
	killed.MustSync()
	if _, err := other.Query(Patient, Query{Root: root}, io.Discard); err != nil || len(other.All(root)) != 1 {
		t.Errorf("another member can't read it: %v", err)
	}
}

// killsOf runs a command, and returns what a kill would leave of its folder before each change of its store, and at its end.
func killsOf(t *testing.T, command func(dir string, o Options) (*Peer, error)) (left []string) {
	dir := t.TempDir()
	done := false
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if !done && o.Kind.ReadOrWrite() == errorfs.OpIsWrite && o.Kind != errorfs.OpFileClose {
			left = append(left, t.TempDir())
			_ = os.CopyFS(left[len(left)-1], os.DirFS(dir)) // a draft may vanish meanwhile
		}
		return nil
	}))
	p := Must(command(dir, OnDisk(Options{}, disk)))
	done = true
	Check(t, p.Close())
	return left
}

func TestInit_CanBeRepeatedAfterAKill(t *testing.T) {
	t.Parallel()
	initialize := func(dir string, o Options) (*Peer, error) { return Init(dir, 4, o) }
	kills := killsOf(t, initialize)
	beforeItsIdentity := t.TempDir()
	for _, name := range []string{"identity.founding", "atlas.key"} {
		Check(t, os.WriteFile(filepath.Join(beforeItsIdentity, name), Must(os.ReadFile(filepath.Join(kills[0], name))), 0o600))
	}
	station := NewFleet(t, 1, 4).Stations[0]
	if _, err := Join(Patient, beforeItsIdentity, Must(station.Invite(Patient, "boat")), station.Addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("a join in an unfinished init gives %v", err)
	}
	for i, dir := range append([]string{beforeItsIdentity}, kills...) {
		p := &TestPeer{T: t, Dir: dir}
		if i%2 == 0 {
			p.Adopt(initialize(dir, p.Options()))
		} else {
			p.OpenAtRest()
		}
		if p.MustCommit(Put(1)); !p.MustSync().Fresh {
			t.Errorf("after kill %d, the atlas takes itself for a restored one", i)
		}
		Stop(p)
		p.LosePower()
		p.LoseSpareRoster()
		if _, err := initialize(dir, Options{}); !errors.Is(err, ErrBadInput) {
			t.Errorf("an init of the finished folder gives %v", err)
		}
	}
}

func TestJoin_CanBeRepeatedAfterAKill(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 4).Stations[0]
	token := Must(station.Invite(Patient, "boat"))
	join := func(dir string, o Options) (*Peer, error) { return Join(Patient, dir, token, station.Addr(), o) }
	var repeated int
	for _, dir := range killsOf(t, join) {
		if _, err := os.Stat(filepath.Join(dir, "identity.joining")); err != nil {
			continue // it would draw another key, and the token is this one's
		}
		boat := &TestPeer{T: t, Dir: dir}
		boat.Adopt(join(dir, boat.Options()))
		boat.MustSync()
		Stop(boat)
		repeated++
	}
	if repeated == 0 {
		t.Error("no join was cut short")
	}
}

func TestVerify_GivesNoVerdictIfItsOwnDiskFails(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Stations[0].MustCommit(Photo(1, 400_000), Photo(2, 400_000), Photo(3, 400_000))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	failing, stop := context.WithCancel(t.Context())
	defer stop()
	boat.Reopen(OnDisk(boat.Options(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if failing.Err() == nil && o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") && o.Offset > 0 {
			return syscall.EFBIG
		}
		return nil
	}))))
	if result, err := boat.Verify(Patient, "", VerifyOptions{}); !errors.Is(err, syscall.EFBIG) {
		t.Errorf("it gives %+v, %v", result, err)
	}
}
