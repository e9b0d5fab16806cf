//go:build linux

package portcall

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A boat makes one call.
type boat struct {
	*fleet.Peer
	*call
	machine *netem.Machine
	index   int // of its script in the wave
	script  *oracle.Script
	query   survey.Filter

	began, synced time.Time // of its sync
	onRoot        func()    // if set, called when its sync has succeeded
}

func (t *boat) answerPath() string { return t.Dir + ".answer" }

// timed runs f and notes how many seconds it took.
func timed(seconds *float64, f func() error) error {
	start := time.Now()
	defer func() { *seconds = time.Since(start).Seconds() }()
	return f()
}

// chooseQuery finds a query of the size asked for. The generator sizes one by the base
// records alone, and a boat's whole cruise may lie inside it; a larger answer would raise F
// and flatter the call. So it tries a few, and takes the first that is near, or the nearest.
func (b *bench) chooseQuery(wave *oracle.Wave, expected oracle.Held, t *boat) error {
	const tries = 8
	want := b.Results
	if t.Small {
		want = smallResults
	}
	first := (uint64(len(b.history.Waves))<<32 + uint64(t.index)) * tries
	least := int64(math.MaxInt64)
	for n := first; n < first+tries && least > want/5; n++ {
		f, err := b.world.Query(t.Shape, n, want)
		if err != nil {
			return err
		}
		got := wave.Count(expected, f)
		if miss := max(got-want, want-got); miss < least {
			least, t.query, t.Filter = miss, f, f.Args()
		}
	}
	return nil
}

// putToSea joins the fleet, keeps the voyage's area, and cuts the link.
func (b *bench) putToSea(ctx context.Context, t *boat) error {
	if b.AshoreFirst {
		defer t.machine.Replace(netem.Link{NAT: true})()
	}
	if err := t.Enrol(ctx, b.shore.Fleet[0], b.shore.Fleet[t.index%b.Stations].Addr()); err != nil {
		return err
	}
	if _, err := t.Do(ctx, "sync"); err != nil {
		return err
	}
	t.Before.IdleMemory = t.Peer.Usage().Memory
	err := timed(&t.Before.KeepSeconds, func() (err error) {
		t.Before.KeptRecords, err = t.Keep(ctx, t.script.Keep)
		return err
	})
	t.machine.Cut(true)
	t.Before.Link = t.machine.Traffic()
	return err
}

// work commits the boat's edits, offline, and gets it ready to call.
func (b *bench) work(ctx context.Context, t *boat) (err error) {
	text := t.script.Text(0, t.script.Lines())
	if t.U, err = survey.ZstdSize(ctx, bytes.NewReader(text)); err != nil {
		return err
	}
	start := t.Peer.Usage()
	err = timed(&t.Before.CommitSeconds, func() error {
		if b.OneRecord && !t.Small {
			return commitEachLine(ctx, t.Dir, text)
		}
		_, err := t.Commit(ctx, text)
		return err
	})
	if err != nil {
		return err
	}
	if !b.KeepOn || t.Small {
		if _, err := t.Output(ctx, "release", "--all"); err != nil {
			return err
		}
	}
	t.Before.Offline = t.Peer.Usage().Since(start)
	if !b.Restart {
		return nil
	}
	if err := t.Stop(); err != nil {
		return err
	}
	return t.Serve(ctx)
}

// syncArgs returns the command of a call whose query is next.
func (b *bench) syncArgs(next survey.Filter) []string {
	if b.Quick {
		return append([]string{"sync", "--quick"}, next.Args()...)
	} else if b.Prefetch {
		return append([]string{"sync"}, next.Args()...)
	}
	return []string{"sync"}
}

// makeCall is the part on the clock: link up, sync, and a query at the root returned.
func (b *bench) makeCall(ctx context.Context, t *boat) error {
	answer, err := os.Create(t.answerPath())
	if err != nil {
		return err
	}
	defer answer.Close()
	t.Peer.ResetPeak()
	usage, traffic := t.Peer.Usage(), t.machine.Traffic()
	defer func() { t.call.Usage, t.Link = t.Peer.Usage().Since(usage), t.machine.Traffic().Since(traffic) }()

	t.began = time.Now()
	t.machine.Cut(false)
	if b.Outage > 0 && !t.Small {
		defer b.scheduleOutage(t)()
	}
	uploaded := watchUpload(t.machine)
	synced, err := t.Do(ctx, b.syncArgs(t.query)...)
	t.UploadSeconds = uploaded()
	if err != nil {
		return err
	}
	t.synced = time.Now()
	t.SyncLink = t.machine.Traffic().Since(traffic)
	if t.onRoot != nil {
		t.onRoot()
	}
	if err := t.Query(ctx, synced.Root, t.query, answer); err != nil {
		return err
	}
	t.Seconds, t.SyncSeconds = time.Since(t.began).Seconds(), t.synced.Sub(t.began).Seconds()
	t.Root, t.Fresh, t.Conflicts, t.SyncSent = synced.Root, synced.Fresh, synced.Conflicts, synced.SentBytes
	if !synced.Settled && !b.Quick {
		return fmt.Errorf("sync exited 0, but says that %s is not settled", synced.Root)
	}
	return nil
}

// settleAfterQuick is a quick call's next sync, which is off the clock.
func (t *boat) settleAfterQuick(ctx context.Context) error {
	synced, err := t.Do(ctx, "sync")
	if err == nil && !synced.Settled {
		err = fmt.Errorf("the sync after the quick one says that %s is not settled", synced.Root)
	}
	t.Conflicts += synced.Conflicts
	return err
}

// check compares the boat's root and answer with the model, and takes the answer's size.
func (b *bench) check(ctx context.Context, wave *oracle.Wave, t *boat, boats []*boat) error {
	held, err := wave.Held(t.Answers(ctx, t.Root))
	if err != nil {
		return err
	}
	for _, other := range boats {
		whole := held[other.index] == other.script.Lines()
		promised := other == t || t.Fresh && other.Fresh && other.synced.Before(t.began)
		if promised && !whole {
			return fmt.Errorf("root %s lacks commits of %s, which sync promises that it holds", t.Root, other.Name())
		}
		if whole {
			t.BoatsHeld++
		}
	}
	answer, err := os.Open(t.answerPath())
	if err != nil {
		return err
	}
	defer answer.Close()
	if t.Results, err = wave.Check(held, t.query, answer); err != nil {
		return fmt.Errorf("at root %s: %w", t.Root, err)
	}
	if _, err := answer.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if t.D, err = survey.ZstdSize(ctx, answer); err != nil {
		return err
	}
	t.Floor = transferTime(t.U, b.Up).Seconds() + transferTime(t.D, b.Down).Seconds()
	if b.KeepOn && !t.Small {
		changed, out := io.Pipe()
		defer changed.Close()
		go func() { out.CloseWithError(wave.WriteChangedByOthers(out, held, t.index)) }()
		t.ChangedByOthers, err = survey.ZstdSize(ctx, changed)
	}
	return errors.Join(err, os.Remove(t.answerPath()))
}

func transferTime(bytes int64, mbit float64) time.Duration {
	return time.Duration(float64(bytes) * 8 / (mbit * 1e6) * float64(time.Second))
}
