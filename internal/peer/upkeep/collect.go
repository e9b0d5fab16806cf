package upkeep

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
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
func (u *Upkeep) Limits() Limits {
	var last Limits
	if !u.host.IsServing() {
		var err error
		if last, _, err = history.ReadMeta[Limits](u.store, limitsKey); err != nil {
			u.log.Warn("the retention that this peer served with can't be read, so no root expires until it serves again", "error", err)
			last = Limits{Retention: unknownRetention}
		}
	}
	return Limits{
		CacheBytes: cmp.Or(u.cfg.Limits.CacheBytes, last.CacheBytes, u.cfg.Defaults.CacheBytes),
		Retention:  cmp.Or(u.cfg.Limits.Retention, last.Retention, u.cfg.Defaults.Retention),
	}
}

// CacheAfterCollection leaves a quarter of the cache for what arrives before the next one.
func (l Limits) CacheAfterCollection() int64 { return l.CacheBytes - l.CacheBytes/4 }

// CollectResult has the fields of tidewater.CollectResult.
type CollectResult struct{ FreedBytes, DiskBytes int64 }

// Collect frees the disk of trees that no retention rule keeps, ahead of other work.
func (u *Upkeep) Collect(ctx context.Context) (CollectResult, error) {
	ctx = op.Begin(ctx)
	if s := u.host.WorkingStation(); s != nil {
		defer s.Custody().HurryCollections()()
	}
	return u.collectAndNote(ctx)
}

func (u *Upkeep) collectAndNote(ctx context.Context) (CollectResult, error) {
	l, began := u.Limits(), time.Now()
	if l.CacheBytes = l.CacheAfterCollection(); u.store.Room() != nil {
		l.CacheBytes = 0
	}
	_ = u.db.TakeInStrays(core.Offline(ctx)) // another copy's collection may have moved what is needed here; sync tells of a failure
	u.cfg.Partial.Collect()
	stats, err := u.CollectWithin(ctx, l)
	result := CollectResult{FreedBytes: stats.BytesFreed, DiskBytes: u.store.Stats().Bytes}
	if u.Freed.Add(stats.BytesFreed); err != nil {
		return result, err
	}
	u.host.Note(collectedKey, result.DiskBytes)
	u.Collections.Add(1)
	u.Collecting.Add(int64(time.Since(began)))
	log := u.log.Debug
	if stats.BytesFreed >= 1<<20 {
		log = u.log.Info
	}
	log("collected", "freed_bytes", result.FreedBytes, "disk_bytes", result.DiskBytes, "took", time.Since(began).Round(time.Millisecond))
	return result, nil
}

func (u *Upkeep) CollectWithin(ctx context.Context, l Limits) (stats chunk.CollectStats, err error) {
	defer u.store.UseBallast()()
	if u.host.IsStation() {
		err = u.host.WithStation(func(s *station.Station) (err error) {
			stats, err = s.Custody().Collect(ctx, l.Retention, l.CacheBytes)
			return err
		})
		return stats, err
	}
	if _, err := gc.Expire(ctx, u.db, l.Retention, nil); err != nil {
		return stats, err
	}
	return gc.Collect(ctx, u.db, gc.Policy{CacheBytes: l.CacheBytes})
}

// outgrown reports whether the cache may have passed its bound since the last
// collection. A station is given more slack, as its collections cost more.
func (u *Upkeep) outgrown(l Limits, size int64) bool {
	if size <= l.CacheBytes {
		return false
	}
	last, _, _ := history.ReadMeta[int64](u.store, collectedKey)
	slack := l.CacheBytes / 4
	if u.host.IsStation() {
		slack = max(l.CacheBytes, last/4)
	}
	return size > last+slack
}

// holdsSurplus reports whether runs that are other stations' to keep take an eighth of a station's store, as they do after it has taken an import.
func (u *Upkeep) holdsSurplus(size int64) bool {
	station := u.host.WorkingStation()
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
func (s *schedule) allowForCustody(u *Upkeep) {
	station := u.host.WorkingStation()
	if station == nil {
		return
	}
	if grown := station.Custody().Entrusted() - s.entrusted; grown > allowanceStep {
		last, _, _ := history.ReadMeta[int64](u.store, collectedKey)
		u.host.Note(collectedKey, min(last+grown, u.store.Stats().Bytes))
		s.entrusted += grown
	}
}

// due is true when the cache has grown, half the free space has gone or the disk is full, and twice in a
// retention period for as long as there may be something to expire: eight times, while the store grows fast.
func (s *schedule) due(u *Upkeep) bool {
	store, idle := u.store.Stats(), time.Since(s.last)
	if store.ChunksWritten != s.written {
		s.written, s.lastWrite = store.ChunksWritten, time.Now()
	}
	interval := min(max(s.Retention/2, Interval), maxCollectInterval)
	rest := collectRest * s.took
	if store.Bytes > s.size+s.size/16 {
		// Much will soon expire. Garbage that piled up during a long rest would make the next one longer still.
		rest, interval = s.took, min(interval, max(s.Retention/8, Interval))
	}
	switch {
	case idle < rest, s.failed && idle < min(interval, time.Minute):
		return false
	case idle >= interval && (s.failed || s.last.Sub(s.lastWrite) < 2*s.Retention+10*interval):
		return true
	}
	return idle >= maxCollectInterval || u.outgrown(s.Limits, store.Bytes) || idle >= surplusInterval && u.holdsSurplus(store.Bytes) ||
		idle >= fullDiskInterval && (u.store.Room() != nil || store.Bytes-s.size > u.store.Free())
}

func (u *Upkeep) collectLoop() {
	s := schedule{Limits: u.Limits(), last: time.Now(), lastWrite: time.Now(), size: u.store.Stats().Bytes}
	u.host.Note(limitsKey, s.Limits)
	for op.Sleep(u.ctx, u.cfg.OnBeat(Interval)) == nil {
		s.allowForCustody(u)
		if began := time.Now(); s.due(u) {
			result, err := u.collectAndNote(u.ctx)
			u.trouble("collection", err)
			s.last, s.took, s.size, s.failed = time.Now(), time.Since(began), result.DiskBytes, err != nil
		}
	}
}

// TrimCache bounds the cache of a boat that doesn't serve, as it closes.
func (u *Upkeep) TrimCache() {
	if u.host.IsStation() || u.host.IsServing() {
		return
	}
	if store := u.store.Stats(); store.ChunksWritten == 0 || !u.outgrown(u.Limits(), store.Bytes) {
		return
	}
	if _, err := u.collectAndNote(u.ctx); err != nil {
		u.log.Warn("the cache was not trimmed", "error", err)
	}
}
