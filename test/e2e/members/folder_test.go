package members_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

func plant(t *testing.T, dir, name string) (intact func() bool) {
	path := filepath.Join(dir, name)
	Check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("the only copy"), 0o600)))
	return func() bool { b, _ := os.ReadFile(path); return string(b) == "the only copy" }
}

func TestAPeerDestroysNoFileThatItDidNotMake(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"atlas.key", "roster", "scratch/sheet-7", "store/index/notes"} {
		dir := t.TempDir()
		intact := plant(t, dir, name)
		p, err := Init(dir, 0, Options{})
		if err == nil {
			p.Close()
		}
		if !errors.Is(err, op.ErrBadInput) || !intact() || len(Must(os.ReadDir(dir))) != 1 {
			t.Errorf("init beside %s gives %v, and the file is intact: %v", name, err, intact())
		}
	}

	dir := t.TempDir()
	Check(t, Must(Init(dir, 0, Options{})).Close())
	intact := plant(t, dir, "scratch/sheet-7.csv")
	if Check(t, Must(Open(dir, Options{})).Close()); !intact() {
		t.Error("opening a folder deleted a file in scratch")
	}

	dir = t.TempDir()
	undo := peer.Undoer(dir)
	intact = plant(t, dir, "written-during-the-join")
	if Check(t, undo()); !intact() {
		t.Error("a join that failed deleted a file")
	}
}

func TestAFolderWithAnUnknownCodecIsNotUpgraded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := Must(Init(dir, 0, Options{}))
	// Codec 3 meant something else before folder 0.
	Check(t, errors.Join(CoreOf(p).Store.PutFrame(chunk.Frame{Hash: chunk.Sum([]byte("leaf")), Body: []byte{3, 4, 1, 2}}), p.Close()))
	path := filepath.Join(dir, "identity")
	marked := Must(os.ReadFile(path))
	unmarked := marked[bytes.IndexByte(marked, '\n')+1 : len(marked)-len(chunk.Hash{})]
	sum := chunk.Sum(unmarked)
	Check(t, os.WriteFile(path, append(unmarked, sum[:]...), 0o600))
	p, err := Open(dir, Options{})
	if err == nil {
		p.Close()
	}
	if version := Must(member.Load(dir)).FolderVersion(); err == nil || version != 0 {
		t.Errorf("opening gives %v, and leaves a folder of version %d", err, version)
	}
}

func TestNoOneUnreadableNoteStopsTheOpening(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(20)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, West))
	Must(boat.Tag(Patient, "paper", ""))
	Must(boat.Import(Patient, Sightings(20, 22), ImportOptions{}))
	boat.MustCommit(Patch(0, `"n":1`))
	for _, p := range []*TestPeer{boat, f.Stations[0]} {
		var keys []string
		Check(t, p.Core().Store.ScanMeta("", func(key string, _ []byte) error { keys = append(keys, key); return nil }))
		Check(t, p.Close())
		for _, key := range keys {
			dir := t.TempDir()
			Check(t, os.CopyFS(dir, os.DirFS(p.Dir)))
			store := Must(chunk.Open(filepath.Join(dir, "store"), chunk.Options{Small: true}))
			var b chunk.Batch
			b.Set(key, []byte("junk"))
			Check(t, errors.Join(store.Save(&b), store.Close()))
			if opened, err := Open(dir, Options{}); err != nil {
				t.Errorf("with junk in %s, a %s doesn't open: %v", key, p.Core().Self.Role(), err)
			} else {
				Check(t, opened.Close())
			}
		}
	}
}

func TestOfSeveralInitsAtOnceOneMakesAWholeFolder(t *testing.T) {
	t.Parallel()
	for range 3 {
		dir, errs, start := t.TempDir(), make([]error, 8), make(chan struct{})
		plant(t, dir, "identity.lock") // as if one had been killed
		var wg sync.WaitGroup
		for i := range errs {
			wg.Go(func() {
				<-start
				var p *Peer
				if p, errs[i] = Init(dir, 0, Options{}); errs[i] == nil {
					errs[i] = p.Close()
				}
			})
		}
		close(start)
		wg.Wait()
		made := 0
		for _, err := range errs {
			if err == nil {
				made++
			} else if !errors.Is(err, op.ErrBadInput) {
				t.Errorf("an init gave %v", err)
			}
		}
		if p, err := Open(dir, Options{}); made != 1 || err != nil || p.Close() != nil {
			t.Errorf("%d inits succeeded, and opening the folder gives %v", made, err)
		}
	}
}

func TestInitSparesAFileWithTheNameOfItsLock(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	intact := plant(t, dir, "identity.lock")
	p, err := Init(dir, 0, Options{})
	Check(t, err)
	if Check(t, p.Close()); !intact() {
		t.Error("the file is gone")
	}
}

// everywhere says that it listens on all interfaces.
type everywhere struct{ net.Listener }

func (everywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7400} }

func TestAStationThatStartsBeforeItsNetworkIsNotListedAtLoopback(t *testing.T) {
	var host atomic.Value
	usual := peer.InterfaceAddrs
	peer.InterfaceAddrs = func() ([]net.Addr, error) { return []net.Addr{&net.IPNet{IP: net.ParseIP(host.Load().(string))}}, nil }
	t.Cleanup(func() { peer.InterfaceAddrs = usual })
	s := &TestPeer{T: t, Dir: t.TempDir()}
	s.Adopt(Init(s.Dir, 4, s.Options()))
	listed := func() string { return s.Core().Rosters.Roster().Stations()[0].Addr }
	for _, atBoot := range []string{"192.0.2.1", "127.0.0.1"} {
		s.Restart()
		host.Store(atBoot)
		if Check(t, s.Serve(everywhere{testnet.Listen()}, ServeOptions{})); listed() != "192.0.2.1:7400" {
			t.Fatalf("on a machine that has only %s, it is listed at %s", atBoot, listed())
		}
	}
	host.Store("192.0.2.2")
	Eventually(t, "it was listed at the address that came", func() bool { return listed() == "192.0.2.2:7400" })
}
