//go:build linux

package corebench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater"
	"tidewater/internal/front/control"
	"tidewater/tools/internal/survey"
)

// commits sends one edit at a time over the serving peer's socket, as the
// commit command does, but without starting a process for each.
func (b *bench) commits(ctx context.Context) error {
	voyage, err := b.voyage(1)
	if err != nil {
		return err
	}
	b.peer.Manual = true // so that all stay pending, as at sea
	if err := b.peer.Serve(ctx); err != nil {
		return err
	}
	defer b.peer.Stop()
	client, err := control.Dial(ctx, b.peer.Dir)
	if err != nil {
		return err
	}
	defer client.Close()

	before, done := diskUse(b.peer.Dir), 0
	for tenth := range slices.Chunk(voyage.Edits, max(b.edits/10, 1)) {
		var puts, others []time.Duration
		cpu := b.peer.Usage().CPU
		for i := range tenth {
			line, began := b.world.AppendEdit(nil, &tenth[i]), time.Now()
			if _, err := client.Commit(ctx, bytes.NewReader(line), tidewater.CommitOptions{}); err != nil {
				return err
			}
			if tenth[i].Op == survey.Put {
				puts = append(puts, time.Since(began))
			} else {
				others = append(others, time.Since(began))
			}
		}
		done += len(tenth)
		fmt.Printf("to %d: %.0f µs of the peer's CPU each; puts %s; patches and deletes %s\n",
			done, (b.peer.Usage().CPU-cpu)*1e6/float64(len(tenth)), percentiles(puts), percentiles(others))
	}
	pending, began := diskUse(b.peer.Dir)-before, time.Now()
	if _, err := client.Sync(ctx, tidewater.SyncOptions{}); err != nil {
		return err
	}
	fmt.Printf("disk: %d B a commit pending, %d B once settled, which took %.1f s; %d MiB of memory\n",
		pending/int64(done), (diskUse(b.peer.Dir)-before)/int64(done), time.Since(began).Seconds(), b.peer.Usage().PeakMemory>>20)
	return nil
}

func percentiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	return fmt.Sprintf("p50 %d µs, p99 %d µs", times[len(times)/2].Microseconds(), times[len(times)*99/100].Microseconds())
}
