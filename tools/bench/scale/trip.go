//go:build linux

package scale

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// sideBySide is how many small queries a boat makes at once, off the clock.
const sideBySide = 8

// A trip is one call in the making.
type trip struct {
	*peer
	call
	m      *machine
	after  time.Duration // the start of its step
	stages int
	synced func() // if set, is called when sync has returned
}

func (m *machine) newTrip(step, kind string, p *peer) *trip {
	return &trip{peer: p, m: m, call: call{Step: step, Boat: p.Name(), ID: p.id(), Site: m.Site, Kind: kind}}
}

// do runs the next stage unless an earlier one failed, records how far the call has got, and
// reports whether all is well.
func (t *trip) do(stage func() error) bool {
	if t.Error != "" {
		return false
	}
	if err := stage(); err != nil {
		t.Error = fmt.Sprintf("%.1000v", err)
	}
	t.stages++
	t.m.post(callTopic, fmt.Sprint(t.Step, " ", t.Boat, " ", t.Voyage, " ", t.stages), t.call)
	return t.Error == ""
}

// write fetches what a voyage corrects, and commits it. Then the boat goes to sea, if it is to.
func (t *trip) write(ctx context.Context, v voyage, atSea bool) error {
	t.Voyage, t.Edits = v.Number, v.Edits
	began := time.Now()
	if err := t.fetch(ctx, t.m.worlds.plot(v).Keep); err != nil {
		return err
	}
	t.KeepSeconds = time.Since(began).Seconds()
	commit := func() error { return t.commit(ctx, v, atSea && !t.Unsized) }
	if !atSea {
		return commit()
	}
	if err := t.m.heavy(commit); err != nil {
		return err
	}
	return t.link.setOnline(false)
}

func (t *trip) commit(ctx context.Context, v voyage, sized bool) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	edits, err := t.m.worlds.edits(v)
	if err != nil {
		return err
	}
	for _, e := range edits.Edits {
		if e.Record.Serial < t.m.Records {
			t.Corrections++
		}
	}
	t.Uncorrected = t.m.worlds.corrections(v) - t.Corrections
	text := func(out io.Writer) {
		v.putMarker(out)
		t.m.worlds.world(v).WriteEdits(out, edits.Edits)
	}
	if sized {
		if t.U, err = pipe(text, func(in io.Reader) (int64, error) { return survey.ZstdSize(ctx, in) }); err != nil {
			return err
		}
	}
	_, err = t.feed(ctx, text, "commit")
	return err
}

// feed makes the trip's commit, with a command that reads the text.
func (t *trip) feed(ctx context.Context, text func(io.Writer), command string) (fleet.Report, error) {
	began := time.Now()
	r, err := pipe(text, func(in io.Reader) (fleet.Report, error) { return t.Feed(ctx, in, command, "-") })
	t.call.Commit, t.CommitSeconds = r.Root, time.Since(began).Seconds()
	return r, err
}

// pipe has read take what write gives. A write fails only if read has, which then says why.
func pipe[T any](write func(io.Writer), read func(io.Reader) (T, error)) (T, error) {
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		write(out)
		out.Close()
	}()
	return read(in)
}

// fetch brings records into the boat's cache.
func (t *trip) fetch(ctx context.Context, filters []survey.Filter) error {
	var g errgroup.Group
	g.SetLimit(sideBySide)
	for _, f := range filters {
		g.Go(func() error { return retry(ctx, nil, func() error { return t.Query(ctx, "", f, nil) }) })
	}
	return g.Wait()
}

func (t *trip) answerPath() string { return t.files + ".answer" }

// makeCall is the part on the clock: link up, sync, and the query, if any, at the root returned.
func (t *trip) makeCall(ctx context.Context) error {
	usage := t.Usage()
	up, down := t.link.traffic()
	t.Began = time.Now()
	defer func() {
		t.Seconds, t.CPU = time.Since(t.Began).Seconds(), t.Usage().Since(usage).CPU
		t.Up, t.Down = t.link.traffic()
		t.Up, t.Down = t.Up-up, t.Down-down
	}()
	if err := t.link.setOnline(true); err != nil {
		return err
	}
	var err error
	t.UploadSeconds, err = t.link.timeUpload(func() error { return retry(ctx, &t.call, func() error { return t.sync(ctx) }) })
	if err != nil || t.Filter == nil {
		return err
	}
	if t.synced != nil {
		go t.synced()
	}
	_, synced := t.link.traffic()
	err = retry(ctx, &t.call, func() error {
		answer, err := os.Create(t.answerPath())
		if err != nil {
			return err
		}
		return errors.Join(t.Query(ctx, t.Root, *t.Filter, answer), answer.Close())
	})
	_, answered := t.link.traffic()
	t.QueryDown, t.Answered = answered-synced, err == nil
	return err
}

func (t *trip) sync(ctx context.Context) error {
	args := []string{"sync"}
	if t.Prefetch {
		args = append(args, t.Filter.Args()...)
	}
	r, err := t.Do(ctx, args...)
	if err == nil {
		t.Synced, t.Root, t.Fresh = time.Now(), r.Root, r.Fresh
	}
	return err
}

// tally sums the answer up for the judge, takes its size, and deletes it.
func (t *trip) tally(ctx context.Context) error {
	answer, err := os.Open(t.answerPath())
	if err != nil {
		return err
	}
	defer os.Remove(answer.Name())
	defer answer.Close()
	var sum oracle.Tally
	lines := bufio.NewScanner(answer)
	lines.Buffer(make([]byte, 1<<20), 2<<20)
	for lines.Scan() {
		sum = sum.Plus(oracle.TallyOf(lines.Bytes()))
	}
	if _, err := answer.Seek(0, io.SeekStart); err != nil || lines.Err() != nil {
		return errors.Join(err, lines.Err())
	}
	if t.Answer = &sum; !t.Unsized {
		t.D, err = survey.ZstdSize(ctx, answer)
	}
	return err
}

// readMarkers records which voyages a root holds.
func (m *machine) readMarkers(ctx context.Context, p *peer, root string) (row rootRow, err error) {
	err = retry(ctx, nil, func() error {
		answer, err := p.Answers(ctx, root)(survey.Filter{IDFrom: markerPrefix, IDTo: markerEnd})
		if err != nil {
			return err
		}
		holds, err := parseMarkers(answer)
		if err == nil { // peers that agree write the same note
			row = rootRow{root, holds}
			m.post(rootTopic, fmt.Sprint(root, " ", crc32.ChecksumIEEE(holds)), row)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.known[root], m.held = true, m.held.with(row)
		}
		return err
	})
	return row, err
}

// learn reads a root's markers, unless a boat of this machine has. It returns the voyages that are known to be ashore.
func (m *machine) learn(ctx context.Context, p *peer, root string) (rootRow, error) {
	m.mu.Lock()
	known, held := m.known[root], m.held
	m.mu.Unlock()
	if known || root == "" {
		return held, nil
	}
	return m.readMarkers(ctx, p, root)
}

func (m *machine) readAllMarkers(ctx context.Context, p *peer, roots []string) error {
	var g errgroup.Group
	g.SetLimit(sideBySide)
	for _, root := range roots {
		g.Go(func() error {
			_, err := m.readMarkers(ctx, p, root)
			return err
		})
	}
	return g.Wait()
}

// account records all that the judge needs of a call that is over, and leaves the boat in reach of every station.
func (t *trip) account(ctx context.Context) error {
	err := errors.Join(t.link.setOnline(true), t.link.bar(nil))
	if t.Answered {
		t.do(func() error { return t.m.heavy(func() error { return t.tally(ctx) }) })
	}
	_, unread := t.m.learn(ctx, t.peer, t.Root)
	return errors.Join(err, unread)
}

// tallyAll runs once every call is over, so that it takes no core from one. With awaitShore the
// stations finish their copies meanwhile, so that the step's usage has the rest of the calls' cost.
func (m *machine) tallyAll(ctx context.Context, name string, trips []*trip, awaitShore bool) {
	m.chore(ctx, name+"-tally", func(ctx context.Context, s step) error {
		var g errgroup.Group
		g.SetLimit(sideBySide)
		for _, t := range trips {
			if t != nil {
				g.Go(func() error { return t.account(ctx) })
			}
		}
		err := g.Wait()
		if m.flush(ctx); !awaitShore {
			return err
		}
		quiet, cancel := context.WithDeadline(ctx, m.budgetFor("end"))
		defer cancel()
		return errors.Join(err, m.awaitQuiet(quiet, s))
	})
}
