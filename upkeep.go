package tidewater

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/chunk"
)

// collectGrace spares whatever work under way may still be about to name.
const collectGrace = 10 * time.Minute

// Collect implements DB.
func (p *Peer) Collect(ctx context.Context) (CollectResult, error) {
	stats, err := p.store.Collect(ctx, collectGrace, func(keep func(chunk.Hash) bool) error { return p.db.Mark(ctx, keep) })
	return CollectResult{FreedBytes: stats.BytesFreed, DiskBytes: p.store.Stats().Bytes}, err
}

// Repair implements DB.
func (p *Peer) Repair(ctx context.Context) (RepairResult, error) {
	var damaged atomic.Int64
	err := p.store.Scrub(ctx, func(chunk.Hash) { damaged.Add(1) })
	if s := p.workingStation(); err == nil && s != nil {
		err = s.Repair(ctx)
	}
	return RepairResult{Damaged: damaged.Load(), Whole: err == nil}, err
}

// Metrics returns the peer's Prometheus metrics.
func (p *Peer) Metrics() prometheus.Gatherer {
	r := prometheus.NewRegistry()
	r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_disk_bytes", Help: "Size of the store."},
		func() float64 { return float64(p.store.Stats().Bytes) }))
	return r
}
