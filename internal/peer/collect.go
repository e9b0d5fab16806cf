package peer

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/gc"
	"tidewater/internal/model/history"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

const (
	limitsKey    = "upkeep/limits"
	collectedKey = "upkeep/collected" // the store's size after the last collection, and its growth by custody since

	// unknownRetention is longer than any root is old.
	unknownRetention = 100 * 365 * 24 * time.Hour

	// maxCollectInterval is how often a peer collects that is given nothing new.
	maxCollectInterval = 6 * time.Hour
	// collectRest is how many times as long as a collection took the next one waits, unless the store grows fast.
	collectRest = 10
	// surplusInterval is how often a station may collect to drop runs that are other stations' to keep.
	surplusInterval = 5 * time.Second
)

// Limits say how much a peer keeps.
type Limits struct {
	CacheBytes int64
	Retention  time.Duration
}

// Limits falls back on what the peer last served with, so that a command on a
// folder at rest doesn't throw away what its operator meant to keep.
func (p *Peer) Limits() Limits {
	var last Limits
	if !p.IsServing() {
		var err error
		if last, _, err = history.ReadMeta[Limits](p.Store, limitsKey); err != nil {
			p.Log.Warn("the retention that this peer served with can't be read, so no root expires until it serves again", "error", err)
			last = Limits{Retention: unknownRetention}
		}
	}
	return Limits{
		CacheBytes: cmp.Or(p.options.Limits.CacheBytes, last.CacheBytes, p.options.Defaults.CacheBytes),
		Retention:  cmp.Or(p.options.Limits.Retention, last.Retention, p.options.Defaults.Retention),
	}
}

// cacheAfterCollection leaves a quarter of the cache for what arrives before the next one.
func (l Limits) cacheAfterCollection() int64 { return l.CacheBytes - l.CacheBytes/4 }

// CollectResult has the fields of tidewater.CollectResult.
type CollectResult struct{ FreedBytes, DiskBytes int64 }

// Collect frees the disk of trees that no retention rule keeps, ahead of other work.
func (p *Peer) Collect(ctx context.Context) (CollectResult, error) {
	ctx = op.Begin(ctx)
	if s := p.WorkingStation(); s != nil {
		defer s.Custody().HurryCollections()()
	}
	return p.collectAndNote(ctx)
}

func (p *Peer) collectAndNote(ctx context.Context) (CollectResult, error) {
	l, began := p.Limits(), time.Now()
	if l.CacheBytes = l.cacheAfterCollection(); p.Store.Room() != nil {
		l.CacheBytes = 0
	}
	p.Exchange.Partial.Collect()
	stats, err := p.CollectWithin(ctx, l)
	result := CollectResult{FreedBytes: stats.BytesFreed, DiskBytes: p.Store.Stats().Bytes}
	if p.Upkeep.Freed.Add(stats.BytesFreed); err != nil {
		return result, err
	}
	p.Note(collectedKey, result.DiskBytes)
	p.Upkeep.Collections.Add(1)
	p.Upkeep.Collecting.Add(int64(time.Since(began)))
	log := p.Log.Debug
	if stats.BytesFreed >= 1<<20 {
		log = p.Log.Info
	}
	log("collected", "freed_bytes", result.FreedBytes, "disk_bytes", result.DiskBytes, "took", time.Since(began).Round(time.Millisecond))
	return result, nil
}

func (p *Peer) CollectWithin(ctx context.Context, l Limits) (stats chunk.CollectStats, err error) {
	if p.IsStation() {
		err = p.WithStation(func(s *station.Station) (err error) {
			stats, err = s.Custody().Collect(ctx, l.Retention, l.CacheBytes)
			return err
		})
		return stats, err
	}
	if _, err := gc.Expire(ctx, p.DB, l.Retention, nil); err != nil {
		return stats, err
	}
	return gc.Collect(ctx, p.DB, gc.Policy{CacheBytes: l.CacheBytes})
}

// outgrown reports whether the cache may have passed its bound since the last
// collection. A station is given more slack, as its collections cost more.
func (p *Peer) outgrown(l Limits, size int64) bool {
	if size <= l.CacheBytes {
		return false
	}
	last, _, _ := history.ReadMeta[int64](p.Store, collectedKey)
	slack := l.CacheBytes / 4
	if p.IsStation() {
		slack = max(l.CacheBytes, last/4)
	}
	return size > last+slack
}

// holdsSurplus reports whether runs that are other stations' to keep take an eighth of a station's store, as they do after it has taken an import.
func (p *Peer) holdsSurplus(size int64) bool {
	station := p.WorkingStation()
	return station != nil && station.Custody().Surplus() > max(size/8, allowanceStep)
}

// A schedule decides when a serving peer collects.
type schedule struct {
	Limits
	last      time.Time     // when the last collection ended
	took      time.Duration // and how long it was
	failed    bool
	size      int64 // of the store then
	written   int64 // chunks
	lastWrite time.Time
	entrusted int64 // bytes of custody that collectedKey allows for
}

// allowanceStep is how much a station's share may grow before that is noted.
const allowanceStep = 16 << 20

// allowForCustody keeps the growth of a station's share from counting as cache.
// Otherwise all stations would collect at once, in a burst, and free nothing.
func (s *schedule) allowForCustody(p *Peer) {
	station := p.WorkingStation()
	if station == nil {
		return
	}
	if grown := station.Custody().Entrusted() - s.entrusted; grown > allowanceStep {
		last, _, _ := history.ReadMeta[int64](p.Store, collectedKey)
		p.Note(collectedKey, min(last+grown, p.Store.Stats().Bytes))
		s.entrusted += grown
	}
}

// due is true when the cache has grown, half the free space has gone or the disk is full, and twice in a
// retention period for as long as there may be something to expire: eight times, while the store grows fast.
func (s *schedule) due(p *Peer) bool {
	store, idle := p.Store.Stats(), time.Since(s.last)
	if store.ChunksWritten != s.written {
		s.written, s.lastWrite = store.ChunksWritten, time.Now()
	}
	interval := min(max(s.Retention/2, upkeepInterval), maxCollectInterval)
	rest := collectRest * s.took
	if store.Bytes > s.size+s.size/16 {
		// Much will soon expire. Garbage that piled up during a long rest would make the next one longer still.
		rest, interval = s.took, min(interval, max(s.Retention/8, upkeepInterval))
	}
	switch {
	case idle < rest, s.failed && idle < min(interval, time.Minute):
		return false
	case idle >= interval && (s.failed || s.last.Sub(s.lastWrite) < 2*s.Retention+10*interval):
		return true
	}
	return idle >= maxCollectInterval || p.outgrown(s.Limits, store.Bytes) || idle >= surplusInterval && p.holdsSurplus(store.Bytes) ||
		idle >= fullDiskInterval && (p.Store.Room() != nil || store.Bytes-s.size > p.Store.Free())
}

func (p *Peer) collectLoop() {
	s := schedule{Limits: p.Limits(), last: time.Now(), lastWrite: time.Now(), size: p.Store.Stats().Bytes}
	p.Note(limitsKey, s.Limits)
	for op.Sleep(p.Ctx, upkeepInterval) == nil {
		s.allowForCustody(p)
		if began := time.Now(); s.due(p) {
			result, err := p.collectAndNote(p.Ctx)
			p.trouble("collection", err)
			s.last, s.took, s.size, s.failed = time.Now(), time.Since(began), result.DiskBytes, err != nil
		}
	}
}

// trimCache bounds the cache of a boat that doesn't serve, as it closes.
func (p *Peer) trimCache() {
	if p.DB == nil || p.IsStation() || p.IsServing() {
		return
	}
	if store := p.Store.Stats(); store.ChunksWritten == 0 || !p.outgrown(p.Limits(), store.Bytes) {
		return
	}
	if _, err := p.collectAndNote(p.Ctx); err != nil {
		p.Log.Warn("the cache was not trimmed", "error", err)
	}
}
