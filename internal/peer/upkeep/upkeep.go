// Package upkeep looks after a peer's store: it collects old trees, scrubs, and has what is damaged fetched again.
package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/net/partial"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

const (
	// Interval is how often a serving peer looks whether there is upkeep to do.
	Interval         = time.Second
	fullDiskInterval = 30 * time.Second
	// repairInterval is how often a boat tries again to fetch what it has lost, or to claim its tags.
	repairInterval = 10 * time.Second

	ScrubKey = "upkeep/scrub"
	// A scrub reads the whole store once in scrubPeriod, or sooner if it is small, a part every scrubInterval.
	scrubPeriod   = 24 * time.Hour
	scrubInterval = 10 * time.Second
)

// A Host is the peer whose store it is.
type Host interface {
	IsStation() bool
	IsServing() bool
	Online() bool
	WorkingStation() *station.Station
	WithStation(func(*station.Station) error) error
	Note(key string, value any)
}

// Config is what upkeep needs besides the peer and its database.
type Config struct {
	Limits   Limits // zero means Defaults while the peer serves, and otherwise what it last served with
	Defaults Limits
	Partial  *partial.Store
	// OnBeat is the node's, so that upkeep wakes when the peer's other routine work does.
	OnBeat func(time.Duration) time.Duration
	// Stamp is called whenever the store's files have been looked for.
	Stamp func()
	// Claim tells the stations of the tags and merges that they have yet to hear of.
	Claim func(context.Context)
}

// Upkeep is that of one peer. It is safe for concurrent use.
type Upkeep struct {
	ctx   context.Context // ends as the peer closes
	host  Host
	db    *atlas.DB
	store *chunk.Store
	log   *slog.Logger
	cfg   Config

	Collections, Collecting, Freed, Scrubs atomic.Int64

	mu       sync.Mutex
	troubles map[string]string // by activity
}

// New returns the upkeep of db's store.
func New(ctx context.Context, host Host, db *atlas.DB, log *slog.Logger, cfg Config) *Upkeep {
	return &Upkeep{ctx: ctx, host: host, db: db, store: db.Config().Store, log: log, cfg: cfg}
}

// Run does a serving peer's upkeep, until it closes.
func (u *Upkeep) Run() {
	var wg sync.WaitGroup
	for _, loop := range []func(){u.collectLoop, u.scrubLoop, u.repairLoop} {
		wg.Go(loop)
	}
	wg.Wait()
}

// trouble notes how an activity last went, for status. It logs only when that changes.
func (u *Upkeep) trouble(activity string, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, troubled := u.troubles[activity]
	switch {
	case u.ctx.Err() != nil:
	case err == nil && troubled:
		delete(u.troubles, activity)
		u.log.Info("no longer held up", "activity", activity)
	case err != nil:
		if u.troubles == nil {
			u.troubles = map[string]string{}
		}
		if u.troubles[activity] = fmt.Sprintf("%s: %v", activity, err); !troubled {
			u.log.Warn("held up", "activity", activity, "error", err)
		}
	}
}

// Troubles says what upkeep is waiting for.
func (u *Upkeep) Troubles() []string {
	u.trouble("writing", u.store.Room())
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Values(u.troubles))
}
