//go:build linux

package scale

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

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
	return &trip{peer: p, m: m, call: call{Step: step, Boat: p.Name(), Site: m.Site, Kind: kind}}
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

// write keeps what a voyage corrects, and commits it: at sea, if the boat is to go there.
func (t *trip) write(ctx context.Context, v voyage, atSea bool) error {
	t.Voyage = v.Number
	edits, err := t.m.worlds.edits(v)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := t.keep(ctx, edits.Keep); err != nil {
		return err
	}
	t.KeepSeconds = time.Since(began).Seconds()
	var text bytes.Buffer
	v.putMarker(&text)
	t.m.worlds.world(v).WriteEdits(&text, edits.Edits) // to memory
	for _, e := range edits.Edits {
		if e.Record.Serial < t.m.Records {
			t.Corrections++
		}
	}
	if atSea {
		if t.U, err = survey.ZstdSize(ctx, bytes.NewReader(text.Bytes())); err != nil {
			return err
		}
		if err := t.link.setOnline(false); err != nil {
			return err
		}
	}
	began = time.Now()
	r, err := t.peer.Commit(ctx, text.Bytes())
	if err != nil {
		return err
	}
	t.call.Commit, t.CommitSeconds = r.Root, time.Since(began).Seconds()
	_, err = t.Output(ctx, "release")
	return err
}

func (t *trip) keep(ctx context.Context, filters []survey.Filter) error {
	var g errgroup.Group
	g.SetLimit(sideBySide)
	for _, f := range filters {
		g.Go(func() error {
			t.Query(ctx, "", f, nil) // only to fetch: a peer makes its keeps one at a time
			_, err := t.insist(ctx, append([]string{"keep"}, f.Args()...)...)
			return err
		})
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
	if err := retry(ctx, &t.call, func() error { return t.sync(ctx) }); err != nil || t.Filter == nil {
		return err
	}
	if t.synced != nil {
		go t.synced()
	}
	_, synced := t.link.traffic()
	err := retry(ctx, &t.call, func() error {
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
	t.Answer = &sum
	t.D, err = survey.ZstdSize(ctx, answer)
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
		}
		return err
	})
	return row, err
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

// tallyAll runs once every call is over, so that it takes no core from one. With awaitShore the
// stations finish their copies meanwhile, so that the step's usage has the rest of the calls' cost.
func (m *machine) tallyAll(ctx context.Context, name string, trips []*trip, awaitShore bool) {
	m.chore(ctx, name+"-tally", func(ctx context.Context, s step) (err error) {
		read := map[string]bool{"": true}
		for _, t := range trips {
			if t == nil {
				continue
			}
			err = errors.Join(err, t.link.setOnline(true))
			if !read[t.Root] {
				read[t.Root] = true
				_, failed := m.readMarkers(ctx, t.peer, t.Root)
				err = errors.Join(err, failed)
			}
			if t.Answered {
				t.do(func() error { return t.tally(ctx) })
			}
			err = errors.Join(err, t.link.bar(nil))
		}
		if m.flush(ctx); !awaitShore {
			return err
		}
		return errors.Join(err, m.awaitQuiet(ctx, s))
	})
}
