//go:build linux

package aged

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

const (
	scribes        = 4  // boats that write the history
	writersPerSync = 25 // each is a commit on the same root, and has a record to itself
	commitsPerSync = 1000
	recordsPerSync = 100_000
	keysPerRecord  = 4        // the document, and three indexes
	lastWeek       = 1.0 / 52 // the share of the history that the callers of a week ago have missed
)

// A caller is a boat that went to sea while the fleet grew, and calls when it is measured.
type caller struct {
	name        string
	large, week bool
}

var callers = [...]caller{
	{"small call after a week", false, true}, {"small call after a year", false, false},
	{"large call after a week", true, true}, {"large call after a year", true, false},
}

func callerFolder(i int) string { return fmt.Sprint("caller-", i) }

// A grower ages a fleet.
type grower struct {
	*world
	model   *model
	scribes []*scribe

	names, filler    int // made so far
	writers, commits atomic.Int64
	mu               sync.Mutex
	roots            map[string]bool
}

// grow makes a fleet of at least that age in dir, and leaves it stopped.
func (o *options) grow(ctx context.Context, dir string, a age) (m manifest, err error) {
	m.Model = new(model)
	err = o.inWorld(dir, func(w *world) (err error) {
		g := &grower{world: w, model: m.Model, roots: map[string]bool{}}
		for _, step := range []func() error{
			func() error { return g.found(ctx) },
			func() error { return g.putToSea(ctx, false) },
			func() error { return g.growTo(ctx, a.times(1-lastWeek)) },
			func() error { return g.putToSea(ctx, true) },
			func() error { return g.growTo(ctx, a) },
			func() error { return g.collect(ctx) },
		} {
			if err := step(); err != nil {
				return err
			}
		}
		if m.Has, err = g.count(ctx); err != nil {
			return err
		}
		return g.close()
	})
	return m, err
}

// found starts the stations and the scribes, with the records that every fleet has.
func (g *grower) found(ctx context.Context) error {
	if err := g.shore.Found(ctx, g.bits); err != nil {
		return err
	}
	for i := range scribes {
		s, err := g.newScribe(ctx, i)
		if err != nil {
			return err
		}
		g.scribes = append(g.scribes, s)
	}
	var rows []byte
	for a := range scribeArea {
		rows = append(rows, g.model.add(a, g.records, asRow)...)
	}
	err := g.load(ctx, append(rows, g.model.add(scribeArea, scribes*(writersPerSync+1), asRow)...))
	for _, s := range g.scribes {
		err = errors.Join(err, s.sync(ctx)) // or its first commit would conflict with the import
	}
	return err
}

func (g *grower) load(ctx context.Context, rows []byte) error {
	s := g.scribes[0]
	if _, err := s.Feed(ctx, bytes.NewReader(rows), "import", "-"); err != nil {
		return err
	}
	return s.sync(ctx)
}

func (g *grower) putToSea(ctx context.Context, week bool) error {
	for i, c := range callers {
		if c.week == week {
			if _, err := g.newBoat(ctx, callerFolder(i), area(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// growTo adds what is missing to an age. Roots come first and segments last, as a sync costs more with each writer and
// segment. Whatever a later step adds to an earlier amount comes on top.
func (g *grower) growTo(ctx context.Context, a age) error {
	for _, step := range []struct {
		name string
		do   func(context.Context, age) error
	}{{"roots", g.addRoots}, {"commits", g.addCommits}, {"writers", g.addWriters}, {"segments", g.addSegments}, {"names", g.addNames}} {
		began := time.Now()
		if err := step.do(ctx, a); err != nil {
			return fmt.Errorf("add %s: %w", step.name, err)
		}
		if took := time.Since(began); took > 5*time.Second {
			log.Printf("the %s took %.0f s", step.name, took.Seconds())
		}
	}
	return nil
}

// inCalls has all scribes work and sync, for as long as next gives them an amount of work.
func (g *grower) inCalls(ctx context.Context, next func() int, work func(ctx context.Context, s *scribe, n int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range g.scribes {
		group.Go(func() error {
			for n := next(); n > 0; n = next() {
				if err := work(ctx, s, n); err != nil {
					return err
				}
				if err := s.sync(ctx); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// batches deals out a total, at most size at a time.
func batches(total int64, size int64) func() int {
	var dealt atomic.Int64
	return func() int { return int(min(size, total-(dealt.Add(size)-size))) }
}

func (g *grower) addRoots(ctx context.Context, a age) error {
	return g.inCalls(ctx, func() int {
		g.mu.Lock()
		defer g.mu.Unlock()
		return min(1, a.Roots-len(g.roots))
	}, goOn)
}

// addCommits leaves room for the commit of each writer to come.
func (g *grower) addCommits(ctx context.Context, a age) error {
	missing := int64(a.Commits) - g.commits.Load() - (int64(a.Writers) - g.writers.Load())
	return g.inCalls(ctx, batches(missing, commitsPerSync), goOn)
}

// goOn makes n commits as the scribe's present writer.
func goOn(ctx context.Context, s *scribe, n int) error {
	for range n {
		if err := s.commit(ctx, 0, ""); err != nil {
			return err
		}
	}
	return nil
}

// addWriters makes commits on a root that lacks the scribe's last, as each of those needs a new writer.
func (g *grower) addWriters(ctx context.Context, a age) error {
	return g.inCalls(ctx, batches(int64(a.Writers)-g.writers.Load(), writersPerSync), func(ctx context.Context, s *scribe, n int) error {
		err := goOn(ctx, s, 1)
		for i := 1; i <= n && err == nil; i++ {
			err = s.commit(ctx, i, s.root)
			g.writers.Add(1)
		}
		return err
	})
}

func (g *grower) addSegments(ctx context.Context, a age) error {
	for want := a.Segments << g.bits / keysPerRecord; g.filler < want; {
		n := min(recordsPerSync, want-g.filler)
		if err := g.load(ctx, g.model.add(bulkArea, n, asRow)); err != nil {
			return err
		}
		g.filler += n
	}
	return nil
}

// addNames invites members, who needn't join for their names to be spread.
func (g *grower) addNames(ctx context.Context, a age) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scribes)
	for ; g.names < a.Names; g.names++ {
		name := fmt.Sprint("Boat number ", g.names)
		group.Go(func() error {
			_, err := g.shore[0].Do(ctx, "invite", "--role", fleet.Boat, "--name", name)
			return err
		})
	}
	return group.Wait()
}

// collect lets the retention pass, and frees the trees of the old roots.
func (g *grower) collect(ctx context.Context) error {
	if err := g.awaitQuiet(ctx); err != nil {
		return err
	}
	cli.Sleep(ctx, g.retention)
	_, err := g.shore.Do(ctx, "gc")
	return err
}

// count asks the fleet how old it is, and checks that its log has all that was written.
func (g *grower) count(ctx context.Context) (age, error) {
	has := age{Names: g.names, Roots: len(g.roots)}
	listed, err := g.shore[0].Do(ctx, "log", "--writers")
	if err != nil {
		return has, err
	}
	for _, w := range listed.Writers {
		has.Writers, has.Commits = has.Writers+1, has.Commits+w.Seq
	}
	if int64(has.Writers) < g.writers.Load() || int64(has.Commits) < g.commits.Load() {
		return has, fmt.Errorf("the log has %d writers and %d commits, but %d and %d were made",
			has.Writers, has.Commits, g.writers.Load(), g.commits.Load())
	}
	states, err := g.shore.Do(ctx, "status")
	has.Segments = int(sum(each(states, func(s fleet.Report) float64 { return float64(s.Segments) }))) / copies
	return has, err
}

// close stops the stations, and removes the scribes, which no measurement needs.
func (g *grower) close() error {
	var errs []error
	for _, s := range g.scribes {
		errs = append(errs, s.Kill(), os.RemoveAll(s.Dir))
	}
	return errors.Join(append(errs, g.shore.Stop())...)
}
