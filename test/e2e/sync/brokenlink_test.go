package sync_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

const (
	ration = 20_000
	// connectionBytes is what each connection takes one way, though nothing is sent twice: a handshake, and the framing of its small records.
	connectionBytes = 1000
)

// A transfer is something large that a boat does at a fleet's only station.
type transfer struct {
	prepare func(f *Fleet, boat *TestPeer)
	run     func(ctx context.Context, boat *TestPeer) error
	upward  bool
}

func syncs(ctx context.Context, boat *TestPeer) error {
	_, err := boat.Sync(ctx, SyncOptions{})
	return err
}

func keepsAll(ctx context.Context, boat *TestPeer) error {
	_, err := boat.Keep(ctx, Filter{})
	return err
}

func settleAshore(f *Fleet, edits ...string) {
	f.Stations[0].MustCommit(edits...)
	f.Stations[0].MustSync()
}

var transfers = map[string]transfer{
	"one block up": {func(_ *Fleet, boat *TestPeer) { boat.MustCommit(Puts(0, 12000)...) }, syncs, true},
	"a large record down": {func(f *Fleet, boat *TestPeer) {
		settleAshore(f, append(Puts(0, 100), Photo(100, 450_000))...)
		boat.MustSync()
	}, keepsAll, false},
	"many records down": {func(f *Fleet, boat *TestPeer) {
		settleAshore(f, Puts(0, 12000)...)
		boat.MustSync()
	}, keepsAll, false},
}

// cost returns the bytes of a transfer on a link that m meters. It checks what the boat then has.
func (tr transfer) cost(t *testing.T, m *Meter, run func(boat *TestPeer)) int64 {
	f := NewFleet(t, 1, 10)
	boat, station := f.Join("boat"), f.Stations[0]
	tr.prepare(f, boat)
	boat.Reopen(Options{})
	// On loopback a whole ration can pass before the station has begun the call, which no real link allows.
	written := station.Core().Store.Stats().ChunksWritten
	m.OnCut = sync.OnceFunc(func() {
		for i := 0; tr.upward && i < 200 && station.Core().Store.Stats().ChunksWritten == written; i++ {
			time.Sleep(10 * time.Millisecond)
		}
	})
	station.Gate.SetMeter(m)
	run(boat)
	bytes := m.Out.Load()
	if tr.upward {
		bytes = m.In.Load()
	}
	station.Gate.SetMeter(nil)
	f.CutOff(!tr.upward) // what came down must be aboard
	boat.Answers(Query{}, station, Must(boat.Status(Patient)).Root)
	for _, p := range []*TestPeer{boat, station} {
		if left, _ := os.ReadDir(filepath.Join(p.Dir, "link-cache", "partial")); len(left) > 1 {
			t.Errorf("%d parts are left", len(left))
		}
	}
	return bytes - m.Connections.Load()*connectionBytes
}

// compare fails unless a transfer that m cuts sends at most a tenth more than a whole one, beside some bytes that it may lose.
func (tr transfer) compare(t *testing.T, m *Meter, mayLose int64, run func(boat *TestPeer)) {
	whole := tr.cost(t, new(Meter), func(boat *TestPeer) { Check(t, tr.run(Patient, boat)) })
	broken := tr.cost(t, m, run)
	t.Logf("%d bytes in %d connections, and %d in one", broken, m.Connections.Load(), whole)
	if broken-mayLose > whole*11/10 || m.Connections.Load() < whole/m.Ration*3/4 {
		t.Fail()
	}
}

//test:norace
func TestALinkThatCarriesLittleAtATime(t *testing.T) {
	t.Parallel()
	all := map[string]transfer{
		"many runs up": {func(_ *Fleet, boat *TestPeer) {
			for i := range 300 { // their list alone is over the ration
				Must(boat.Import(Patient, Sightings(30*i, 30*i+30), ImportOptions{}))
				_, _, err := boat.Core().DB.Commits.Outgoing(Patient) // which seals a run
				Check(t, err)
			}
		}, syncs, true},
		"a refresh": {func(f *Fleet, boat *TestPeer) {
			f.Load(100)
			boat.MustSync()
			Check(t, keepsAll(Patient, boat))
			settleAshore(f, append(Puts(100, 8000), Photo(8000, 200_000))...)
		}, syncs, false},
	}
	for name, tr := range transfers {
		all[name] = tr
	}
	for name, tr := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr.compare(t, &Meter{Ration: ration}, 0, func(boat *TestPeer) { Check(t, tr.run(Patient, boat)) })
		})
	}
}

// Each process gets one connection, so nothing that it has in memory helps the next.
//
//test:norace
func TestATransferGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	for name, tr := range transfers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var station *TestPeer
			prepare := tr.prepare
			tr.prepare = func(f *Fleet, boat *TestPeer) { station = f.Stations[0]; prepare(f, boat) }
			m := &Meter{Ration: 4 * ration, ThenShut: true}
			var batch int64
			if name == "many records down" { // the first cut finds the boat unprepared, and takes what it had yet to save
				batch = m.Ration / 2
			}
			tr.compare(t, m, batch, func(boat *TestPeer) {
				for tries := 0; tr.run(WithTimeout(Patient, 3*time.Second), boat) != nil; tries++ {
					if tries > 100 {
						t.Fatal("it gets nowhere")
					}
					boat.Reopen(Options{})
					station.Reopen(Options{})
					station.Gate.SetMeter(m)
				}
			})
		})
	}
}

// On loopback a station is far behind its link when that breaks.
func TestAStationKeepsAllThatArrivedBeforeTheLinkBroke(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	boat, station := f.Join("boat"), f.Stations[0]
	const runs = 300
	for i := range runs {
		boat.MustCommit(Puts(10*i, 10*i+10)...)
		_, _, err := boat.Core().DB.Commits.Outgoing(Patient) // which seals a run
		Check(t, err)
	}
	stats := station.Core().Store.Stats
	before := stats()
	ctx, cancel := context.WithCancel(Patient)
	m := &Meter{Ration: 8 * ration, ThenShut: true, OnCut: func() {
		for deadline := time.Now().Add(time.Minute); stats().ChunksWritten == before.ChunksWritten && time.Now().Before(deadline); {
			runtime.Gosched()
		}
	}}
	station.Gate.SetMeter(m)
	var syncing sync.WaitGroup
	syncing.Go(func() { _, _ = boat.Sync(ctx, SyncOptions{}) })
	defer syncing.Wait()
	defer cancel()
	Eventually(t, "the station had stored what had arrived", func() bool {
		return m.In.Load() >= m.Ration && stats().BytesWritten-before.BytesWritten >= m.Ration*2/3
	})
}

func TestAnUploadIsMarkedAsBegunThoughTheStationIsNeverHeard(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	boat, station := f.Join("boat"), f.Stations[0]
	boat.MustSync()
	boat.MustCommit(Puts(0, 1000)...)
	station.Gate.Paused.Lock()
	defer station.Gate.Paused.Unlock()
	ctx, cancel := context.WithCancel(Patient)
	var syncing sync.WaitGroup
	syncing.Go(func() { _, _ = boat.Sync(ctx, SyncOptions{}) })
	defer syncing.Wait()
	defer cancel()
	Eventually(t, "the boat had marked its upload", func() bool { return len(boat.Core().Exchange.Partial.Of("sent")) == 1 })
}

func TestAnUploadGoesOnAtAnotherStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 10)
	boat := f.Join("boat")
	const records = 6000
	boat.MustCommit(Puts(0, records)...)
	first := f.Stations[1]
	m := &Meter{Ration: records * NoiseBytes * 2 / 3}
	ctx, cancel := context.WithCancel(Patient)
	defer cancel()
	m.OnCut = func() { // the gate is far quicker than a link, and a busy station may not have begun to read
		for deadline := time.Now().Add(time.Minute); first.Core().Node.InTransit() == 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}
	first.Gate.SetMeter(m)
	if _, err := boat.Sync(ctx, SyncOptions{Peer: first.Addr()}); err == nil {
		t.Fatal("the upload was not cut")
	}
	other := f.Stations[2]
	Eventually(t, "the start was passed on", func() bool { return len(other.Core().Exchange.Partial.Of(boat.Core().Self.ID().Hex())) == 1 })
	Check(t, first.Close())
	boat.Reopen(Options{})
	boat.SyncWith(other.Addr())
	if sent, _ := boat.Core().Node.Traffic(); sent > records*NoiseBytes*55/100 {
		t.Errorf("%d bytes went to the second station, after %d of over %d to the first", sent, m.In.Load(), records*NoiseBytes)
	}
	if got := len(Must(other.Ask(Patient, Query{}))); got != records {
		t.Errorf("%d records are ashore", got)
	}
}

func TestADamagedPartIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"one block up", "a large record down"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr, f := transfers[name], NewFleet(t, 1, 10)
			boat, station := f.Join("boat"), f.Stations[0]
			tr.prepare(f, boat)
			var parts []string
			Eventually(t, "a part was kept", func() bool { // none is, if the link breaks before the station has begun to read
				station.Gate.SetMeter(&Meter{Ration: 5 * ration, ThenShut: true})
				f.CutOff(false)
				_ = tr.run(WithTimeout(Patient, time.Second), boat)
				parts = slices.Concat(Must(filepath.Glob(boat.Dir+"/link-cache/partial/early*")), Must(filepath.Glob(station.Dir+"/link-cache/partial/*")))
				return len(parts) > 0 && !slices.ContainsFunc(parts, func(path string) bool { return len(Must(os.ReadFile(path))) == 0 })
			})
			for _, path := range parts {
				data := Must(os.ReadFile(path))
				data[len(data)/2]++
				Check(t, os.WriteFile(path, data, 0o600))
			}
			station.Gate.SetMeter(nil)
			f.CutOff(false)
			Check(t, tr.run(Patient, boat))
			boat.Answers(Query{}, station, Must(boat.Status(Patient)).Root)
		})
	}
}
