// Package peer is the inside of a tidewater.Peer. It opens a folder, wires the layers together, and runs the work that
// goes on between calls: syncing, upkeep and claiming tags.
//
// The root package holds the public types, and each call that only puts the layers' answers in those terms.
package peer

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/shown"
	"tidewater/internal/peer/tags"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

// Options are the settings of a peer that can change from one start to the next.
type Options struct {
	Log      *slog.Logger  // nil for none
	Limits   upkeep.Limits // as in upkeep.Config
	Defaults upkeep.Limits
	Disk     vfs.FS           // of the store; nil but in tests
	Now      func() time.Time // dates commits; nil but in tests
}

// The root package sets these, so that test/harness can reach what the public API hides.
var (
	// Of returns the inside of a *tidewater.Peer.
	Of func(public any) *Peer
	// SetDisk has a *tidewater.Options put the store on another file system.
	SetDisk func(options any, disk vfs.FS)
	// SetClock has a *tidewater.Options date commits by another clock.
	SetClock func(options any, now func() time.Time)
)

// A Peer is one member of an atlas, with its folder open. It is safe for concurrent use.
type Peer struct {
	options    Options
	Log        *slog.Logger
	Self       *member.Identity
	Rosters    *member.RosterStore
	Store      *chunk.Store
	Node       *link.Node
	Exchange   *exchange.Exchange
	DB         *atlas.DB
	Blame      blame.Shore
	ids        *blame.IDIndex  // of a station
	lookups    inquiry.Lookups // likewise
	Importer   *importer.Importer
	Rules      *rulebook.Book
	Tags       *tags.Tags
	Upkeep     *upkeep.Upkeep
	Shown      *shown.Notes
	Boat       boat.Boat
	Directory  *directory.Directory
	marker     station.RestartMarker // of a station
	stamp      *stamp.Stamp
	stamped    atomic.Uint64 // the marker's changes, when the stamp was last made or found
	catchingUp op.Lock
	Level      atomic.Pointer[member.Roster] // under which a station at rest last found its head fit to use

	Ctx        context.Context // ends with Close
	stop       context.CancelFunc
	Background sync.WaitGroup
	closing    sync.Once
	wrote      chan struct{} // there may be something to sync
	Syncer     Syncer
	attended   atomic.Pointer[member.ID] // the station that a serving boat attends, or nil
	adrift     atomic.Bool               // a serving boat's last try for a station failed
	unionsTold atomic.Pointer[time.Time] // when it last tried to tell the stations of some
	pingsSpent atomic.Int64              // until when, in Unix nanoseconds, the pings of a status are used up

	opening sync.Mutex // held while a station that isn't working is open, and to start one

	mu      sync.Mutex
	station *station.Station // while this peer works as one
	serving bool

	saveSummaries func() // is set with ids
}

func (p *Peer) IsStation() bool { return p.Self.Role() == member.Station }

// IsOnlyStation reports whether this peer settles by itself.
func (p *Peer) IsOnlyStation() bool { return p.Rosters.IsOnly(p.Self.ID()) }

// RestoredAlone says what follows from IsRestoredAlone.
const RestoredAlone = station.RestoredAlone

// IsRestoredAlone reports whether this peer takes itself for the only station, and may have been one of more since its backup.
func (p *Peer) IsRestoredAlone() bool { return p.IsOnlyStation() && p.marker.WasRestored(p.Store) }

// LeftAlone says what follows from IsAloneInDoubt, but for IsRestoredAlone.
const LeftAlone = station.LeftAlone

// IsAloneInDoubt reports whether this peer is the only station, and may lack what the atlas's stations once knew.
func (p *Peer) IsAloneInDoubt() bool {
	return p.IsOnlyStation() && p.marker.InDoubt(p.Store, p.Self.ID())
}

// startStation has this peer work as a station from now on.
func (p *Peer) startStation() (err error) {
	p.opening.Lock()
	defer p.opening.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.station == nil && p.Ctx.Err() == nil {
		p.renewStamp()
		p.station, err = station.Start(p.Exchange, p.DB, p.Directory, &p.marker)
	}
	return cmp.Or(err, p.Ctx.Err())
}

// AwaitHead holds up whatever uses the head of a station that may have an old or empty disk, until it has caught up.
// So it does on a boat that has lost its head. One that has been idle gets a moment to sync.
func (p *Peer) AwaitHead(ctx context.Context) error {
	if !p.IsStation() {
		p.EndIdling(ctx)
		return p.RegainHead(ctx)
	}
	if s := p.WorkingStation(); s != nil {
		return s.AwaitHead(ctx)
	}
	if p.IsOnlyStation() || p.Level.Load() == p.Rosters.Roster() {
		return nil
	}
	ctx, err := p.catchingUp.Take(ctx)
	if err != nil {
		return err
	}
	defer p.catchingUp.Unlock()
	if err = p.WithStation(func(s *station.Station) error { return s.AwaitHead(ctx) }); err == nil {
		p.Level.Store(p.Rosters.Roster())
	}
	return err
}

// WorkingStation returns nil unless this peer is working as a station.
func (p *Peer) WorkingStation() *station.Station {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.station
}

func (p *Peer) IsServing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serving
}

// Note saves something that does no harm if a crash loses it.
func (p *Peer) Note(key string, value any) {
	var b chunk.Batch
	b.Set(key, history.Marshal(value))
	if err := p.Store.Apply(&b); err != nil {
		p.Log.Debug("a note was not saved", "key", key, "error", err)
	}
}

// WithStation runs f on the station that this peer works as, or else on one that is opened for it.
func (p *Peer) WithStation(f func(*station.Station) error) error {
	p.opening.Lock()
	if s := p.WorkingStation(); s != nil {
		p.opening.Unlock()
		return f(s)
	}
	defer p.opening.Unlock()
	s, err := station.Open(p.Exchange, p.DB, p.Directory, &p.marker)
	if err != nil {
		return err
	}
	defer s.Close()
	return f(s)
}

// OutputBytes is how much of an answer is written at once.
const OutputBytes = 256 << 10
