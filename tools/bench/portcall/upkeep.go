//go:build linux

package portcall

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A chore is something that all stations do after a wave.
type chore struct {
	Name      string  `json:"name"`
	Seconds   float64 `json:"seconds"`
	DiskAfter int64   `json:"disk_after_bytes"`
	fleet.Usage
}

// upkeep restarts the stations, has them collect all but the head, and checks a query there.
func (b *bench) upkeep(ctx context.Context, wave *oracle.Wave, query survey.Filter) ([]chore, error) {
	log.Print("the stations restart, and collect")
	if err := b.shore.Stop(); err != nil {
		return nil, err
	}
	restart, err := b.timeChore("restart", func() error { return b.serveWith(ctx, b.Retention) })
	if err != nil {
		return nil, err
	} else if err := b.shore.Stop(); err != nil {
		return nil, err
	}
	// A station with so short a retention may begin by itself, so its start is counted too.
	collect, err := b.timeChore("restart and gc", func() error {
		if err := b.serveWith(ctx, time.Second); err != nil {
			return err
		}
		_, err := b.shore.Do(ctx, "gc")
		return err
	})
	if err != nil {
		return nil, err
	} else if err := b.shore.Stop(); err != nil {
		return nil, err
	} else if err := b.serveWith(ctx, b.Retention); err != nil {
		return nil, err
	}
	return []chore{restart, collect}, b.checkHead(ctx, wave, query)
}

// timeChore takes the cost of something that begins with the start of every station.
func (b *bench) timeChore(name string, do func() error) (chore, error) {
	c := chore{Name: name}
	err := timed(&c.Seconds, do)
	c.Usage, c.DiskAfter = b.shore.Usage(), b.shore.diskBytes()
	return c, err
}

func (b *bench) serveWith(ctx context.Context, retention time.Duration) error {
	for _, p := range b.shore.Fleet {
		p.Retention = retention
	}
	if err := b.shore.Serve(ctx); err != nil {
		return err
	}
	return b.shore.AwaitAllCopies(ctx, b.timeout)
}

func (b *bench) checkHead(ctx context.Context, wave *oracle.Wave, query survey.Filter) error {
	answer, err := b.shore.Fleet[0].Answers(ctx, "")(query)
	if err != nil {
		return err
	} else if _, err := wave.Check(wave.All(), query, bytes.NewReader(answer)); err != nil {
		return fmt.Errorf("after the collection: %w", err)
	}
	return nil
}
