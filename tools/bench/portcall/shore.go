//go:build linux

package portcall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/slow"
	"tidewater/tools/internal/survey"
)

// A history is all that was done to a fleet folder: enough to rebuild its ledger, as the
// data follows from the plans. It is first saved when the base records are loaded.
type history struct {
	Layout layout     `json:"layout"`
	Waves  []pastWave `json:"waves"`
	path   string
}

type pastWave struct {
	Plans []survey.Plan `json:"plans"`
	Held  oracle.Held   `json:"held"` // nil if the wave was interrupted
}

func (h *history) save() error {
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	if err := os.WriteFile(h.path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(h.path+".new", h.path)
}

// openShore leaves the stations running, loaded and at their distances.
func (b *bench) openShore(ctx context.Context) error {
	dir := b.scratch
	if b.dir != "" {
		dir = filepath.Dir(b.scratch)
	}
	for i := range b.Stations {
		if err := b.add(&b.shore, dir, fleet.Station, i, netem.Limited(b.StationRate)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(b.shore.Fleet, (*fleet.Peer).Running) {
		return fmt.Errorf("another run is using %s", b.dir)
	}
	b.history.path = filepath.Join(dir, "portcall.json")
	text, err := os.ReadFile(b.history.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = b.load(ctx)
	} else if err == nil {
		err = b.reuse(ctx, text)
	}
	if err != nil {
		return err
	}
	if b.Earlier > 0 && len(b.history.Waves) == 0 {
		if err := b.commitEarlier(ctx); err != nil {
			return err
		}
	}
	b.report.EarlierWaves = len(b.history.Waves) - min(b.Earlier, 1)
	return b.moveApart(ctx)
}

// equip gives a station the settings that boats lack.
func (b *bench) equip(p *fleet.Peer, number int) {
	p.Retention = b.Retention
	if b.Sites > 0 {
		p.Site = fmt.Sprint("site-", number%b.Sites)
	}
	if b.cpuProfile != "" {
		p.Metrics = metricsAddr
	}
	if b.Faults.has(slowDisk) {
		disk := new(slow.Disk)
		b.disks, p.OnDisk = append(b.disks, disk), disk.Start
	}
}

// moveApart restarts the stations at their distances. A connection that lived
// through the move would pace itself for a round trip that no longer exists.
func (b *bench) moveApart(ctx context.Context) error {
	if b.StationRTT == (interval{}) {
		return nil
	}
	if err := b.shore.Stop(); err != nil {
		return err
	}
	b.network.SetDistance(b.distances())
	if err := b.shore.Serve(ctx); err != nil {
		return err
	}
	_, err := b.shore.AwaitReplicated(ctx, time.Minute)
	return err
}

// distances gives each pair of stations a round trip of its own, the same in every run.
// Boats are at no distance beyond their own links.
func (b *bench) distances() func(x, y netip.Addr) time.Duration {
	const steps = 1000
	r := rand.New(rand.NewPCG(b.Seed, 0))
	table := map[[2]netip.Addr]time.Duration{}
	for i, x := range b.shore.machines {
		for _, y := range b.shore.machines[:i] {
			rtt := b.StationRTT.spread(r.IntN(steps), steps)
			table[[2]netip.Addr{x.Addr, y.Addr}], table[[2]netip.Addr{y.Addr, x.Addr}] = rtt, rtt
		}
	}
	return func(x, y netip.Addr) time.Duration { return table[[2]netip.Addr{x, y}] }
}

func (b *bench) load(ctx context.Context) (err error) {
	if _, err := os.Stat(b.shore.Fleet[0].Dir); err == nil {
		return fmt.Errorf("%s holds a fleet whose load didn't finish: delete it, or give another --dir", b.dir)
	}
	start := time.Now()
	if err := b.found(ctx); err != nil {
		return err
	}
	if _, err := b.shore.AwaitReplicated(ctx, b.timeout); err != nil {
		return err
	}
	b.report.Load = &loadReport{Seconds: time.Since(start).Seconds(), Usage: b.shore.Usage()}
	if b.report.Load.DiskBytes, err = b.shore.DiskBytes(ctx); err != nil {
		return err
	}
	b.history.Layout = b.layout
	return b.history.save()
}

// found starts the stations, with the base records.
func (b *bench) found(ctx context.Context) error {
	if b.Profile == survey.Scattered {
		log.Printf("importing %d records on one station, and then starting %d more", b.Records, b.Stations-1)
		return b.shore.FoundOn(ctx, b.SegmentBits, b.world, b.timeout)
	}
	log.Printf("starting %d stations", b.Stations)
	if err := b.shore.Found(ctx, b.SegmentBits); err != nil {
		return err
	}
	return b.shore.Load(ctx, b.world, func(n int64) { log.Printf("loaded %d of %d records", n, b.Records) })
}

// reuse starts the stations of a loaded folder, and replays its history into the ledger.
func (b *bench) reuse(ctx context.Context, text []byte) error {
	if err := json.Unmarshal(text, &b.history); err != nil {
		return fmt.Errorf("read %s: %w", b.history.path, err)
	}
	if b.history.Layout != b.layout {
		return fmt.Errorf("%s was loaded with %+v, but the flags ask for %+v: give the same flags, or another --dir", b.dir, b.history.Layout, b.layout)
	}
	log.Printf("reusing %s", b.dir)
	if err := b.shore.Serve(ctx); err != nil {
		return err
	}
	for i := range b.history.Waves {
		past := &b.history.Waves[i]
		wave, err := b.ledger.Begin(past.Plans)
		if err != nil {
			return err
		}
		if past.Held == nil {
			if past.Held, err = b.heldAshore(ctx, wave); err != nil {
				return err
			}
		}
		wave.End(past.Held)
	}
	_, err := b.quiet(ctx)
	return errors.Join(err, b.history.save())
}

// quiet waits until the stations have nothing left to do, and returns their root.
func (b *bench) quiet(ctx context.Context) (string, error) {
	if err := b.shore.Sync(ctx); err != nil {
		return "", err
	}
	return b.shore.AwaitReplicated(ctx, b.timeout)
}

func (b *bench) heldAshore(ctx context.Context, wave *oracle.Wave) (oracle.Held, error) {
	root, err := b.quiet(ctx)
	if err != nil {
		return nil, err
	}
	return wave.Held(b.shore.Fleet[0].Answers(ctx, root))
}

// begin notes a wave in the history before any of it can reach a station.
func (b *bench) begin(plans []survey.Plan) (*oracle.Wave, error) {
	wave, err := b.ledger.Begin(plans)
	if err != nil {
		return nil, err
	}
	b.history.Waves = append(b.history.Waves, pastWave{Plans: plans})
	return wave, b.history.save()
}

// end waits until the stations are quiet, and checks that they hold the whole wave.
func (b *bench) end(ctx context.Context, wave *oracle.Wave) error {
	held, err := b.heldAshore(ctx, wave)
	if err != nil {
		return err
	}
	if !slices.Equal(held, wave.All()) {
		return fmt.Errorf("every sync succeeded, but the stations hold %v lines of the scripts, not %v", held, wave.All())
	}
	wave.End(held)
	b.history.Waves[len(b.history.Waves)-1].Held = held
	return b.history.save()
}

// commitEarlier gives the atlas a past: small commits at every station, synced now and then.
func (b *bench) commitEarlier(ctx context.Context) error {
	const commitsPerSync = 25
	log.Printf("making %d earlier commits", b.Earlier)
	commits := (b.Earlier + b.Stations - 1) / b.Stations
	plan := survey.Plan{Edits: commits * b.EarlierEdits, Corrections: b.Profile.Corrections()}
	wave, err := b.begin(slices.Repeat([]survey.Plan{plan}, b.Stations))
	if err != nil {
		return err
	}
	err = b.shore.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) error {
		s := wave.Scripts[i]
		for c := 1; c <= commits; c++ {
			if _, err := p.Commit(ctx, s.Text((c-1)*s.Lines()/commits, c*s.Lines()/commits)); err != nil {
				return err
			}
			if c%commitsPerSync == 0 {
				if _, err := p.Do(ctx, "sync"); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return b.end(ctx, wave)
}
