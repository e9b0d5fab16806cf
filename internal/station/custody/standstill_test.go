package custody

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// slowReplays is a sequencer whose replays take some time, and find nothing lost.
type slowReplays struct {
	Host
	take  time.Duration
	asked *atomic.Int32
}

func (slowReplays) SourcesOfRoots() [][32]byte { return nil }

func (h slowReplays) Replay(ctx context.Context, _, _ history.Root) error {
	h.asked.Add(1)
	return op.Sleep(ctx, h.take)
}

func TestCopier_standstill(t *testing.T) {
	var roots []newRoot
	var shares []share
	for i := range byte(100) {
		roots = append(roots, newRoot{Root: history.NewRoot(4, chunk.Hash{3, i}, chunk.Hash{})})
		shares = append(shares, share{segments: []prolly.Subtree{{Hash: chunk.Hash{4, i}, Anchor: []byte{i}}}})
	}
	for lost, work := range map[string]func(context.Context, *Custodian, history.Root){
		"tops":     func(ctx context.Context, cu *Custodian, head history.Root) { cu.copyRoots(ctx, head, roots) },
		"segments": func(ctx context.Context, cu *Custodian, _ history.Root) { cu.copyOrReplay(ctx, shares) },
	} {
		for replays, c := range map[string]struct {
			take  time.Duration
			asked int32
		}{"held_back": {time.Hour, 1}, "that_bring_nothing": {2 * time.Second, 2}} {
			t.Run(lost+"/replays_"+replays, func(t *testing.T) {
				cu, head := withLostHead(t)
				synctest.Test(t, func(t *testing.T) {
					host, began := slowReplays{take: c.take, asked: new(atomic.Int32)}, time.Now()
					cu.host = host
					for range 2 {
						work(t.Context(), cu, head)
					}
					if took := time.Since(began); took > stillAfter || host.asked.Load() != c.asked {
						t.Errorf("two batches took %v, and asked for %d replays", took, host.asked.Load())
					}
				})
			})
		}
	}
}

func TestPass_waitsForTheCopier(t *testing.T) {
	for name, givesWay := range map[string]time.Duration{"until_it_stands_still": 0, "while_it_gives_way": longestGiveWay} {
		t.Run(name, func(t *testing.T) {
			cu, _ := withLostHead(t)
			synctest.Test(t, func(t *testing.T) {
				empty, began := cu.db.Empty(), time.Now()
				cu.copier.running = true // but it does nothing
				cu.copier.add(empty, nil)
				cu.copier.excuse(began.Add(givesWay))
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				cu.copier.await(ctx, cu.x, empty.Hash, func() bool { return false })
				if took := time.Since(began).Round(time.Second); took != givesWay+stillAfter {
					t.Errorf("it waited for %v", took)
				}
			})
		})
	}
}

type baseOfReplay struct {
	Host
	base *history.Root
}

func (h baseOfReplay) Replay(_ context.Context, base, _ history.Root) error {
	*h.base = base
	return nil
}

// A late vote has queued the second root after the third.
func TestCopier_replaysFromARootsOwnPast(t *testing.T) {
	station, boats := atlastest.Port(t, 1)
	var roots []history.Root
	for i := range 3 {
		boats[0].CommitSightings(10*i, 10*i+5)
		boats[0].Online(func() { boats[0].Call(station) })
		roots = append(roots, atlastest.Must(station.Base(t.Context(), station.Head())))
	}
	host := baseOfReplay{base: new(history.Root)}
	cu := &Custodian{x: exchangeWithNoStations(t), db: station.DB, store: station.Store(), host: host,
		names: history.NameIndex{Store: station.Store()}}
	if !cu.replayForCopier(t.Context(), roots[2], roots[1]) || *host.base != roots[0] {
		t.Errorf("it asked for a replay from %s, of %v", host.base.Hash.Short(), hashesOfRoots(roots))
	}
}
