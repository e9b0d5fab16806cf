package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

const (
	// DefaultSegmentBits gives segments of 16,384 entries on average.
	DefaultSegmentBits = 14
	// DefaultRetention is how long the trees of an untagged root are kept.
	DefaultRetention = 30 * 24 * time.Hour
	// DefaultCacheBytes bounds the data that a peer holds without keeping it.
	DefaultCacheBytes = 2 << 30

	minSegmentBits, maxSegmentBits = 2, 24
	// sortBytes is the memory for sorting edits; the rest spills to the scratch folder.
	sortBytes = 160 << 20
)

// Options are the settings of a peer that can change from one start to the next.
type Options struct {
	Log *slog.Logger // nil for none
	// Zero means the default while the peer serves, and otherwise what it last served with.
	CacheBytes int64
	Retention  time.Duration

	disk vfs.FS // of the store; nil but in tests
}

// A Peer is one member of an atlas, with its folder open. It is safe for concurrent use.
type Peer struct {
	options    Options
	log        *slog.Logger
	self       *member.Identity
	rosters    *member.RosterStore
	store      *chunk.Store
	node       *link.Node
	x          *exchange.Exchange
	db         *atlas.DB
	boat       boat.Boat
	directory  *directory.Directory
	marker     station.RestartMarker // of a station
	catchingUp op.Lock
	level      atomic.Pointer[member.Roster] // under which a station at rest last found its head fit to use

	ctx        context.Context // ends with Close
	stop       context.CancelFunc
	background sync.WaitGroup
	closing    sync.Once
	wrote      chan struct{} // there may be something to sync
	syncer     syncer
	upkeep     upkeep
	adrift     atomic.Bool // a serving boat's last try for a station failed

	shownMu sync.Mutex // held to change the note of the conflicts that were listed

	mu      sync.Mutex
	station *station.Station // while this peer works as one
	serving bool
}

var _ DB = (*Peer)(nil)

// Init creates an atlas in dir, with this peer as its first station and the
// holder of its key. One key in 2^segmentBits starts a segment, for the life of
// the atlas; 0 means DefaultSegmentBits.
func Init(dir string, segmentBits int, o Options) (*Peer, error) {
	if segmentBits = cmp.Or(segmentBits, DefaultSegmentBits); segmentBits < minSegmentBits || segmentBits > maxSegmentBits {
		return nil, op.BadInput("segment bits must be from %d to %d, not %d", minSegmentBits, maxSegmentBits, segmentBits)
	}
	self, err := createAlone(dir, segmentBits)
	if err != nil {
		return nil, err
	}
	p, err := open(dir, self, o)
	if err == nil {
		p.marker.Level(p.store)
		p.marker.Found(self.ID())
	}
	return p, err
}

// createAlone saves a new atlas's key and first identity in an unused folder. Its lock keeps two commands from replacing each other's.
func createAlone(dir string, segmentBits int) (*member.Identity, error) {
	unused := func() error { return checkUnused(dir, "atlas.key", "roster", "store", "scratch") }
	if err := unused(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "identity.lock")
	for info, err := os.Lstat(path); err == nil && (info.Size() > 0 || !info.Mode().IsRegular()); info, err = os.Lstat(path) {
		path += "~" // that file is someone else's, and to lock it would empty it
	}
	lock, err := vfs.Default.Lock(path)
	if _, noFile := errors.AsType[*fs.PathError](err); noFile {
		return nil, err
	} else if err != nil {
		return nil, op.BadInput("another command is setting up %s, and nothing was changed: use another folder", dir)
	}
	defer os.Remove(path) // one that is left over stops nobody
	defer lock.Close()
	if err := unused(); err != nil {
		return nil, err
	}
	return member.Create(dir, segmentBits)
}

// Join sets up dir as a new member, through the station at addr. It copies no records.
// If it fails or is cut short, repeat it in the same folder, as the token may already be that folder's.
func Join(ctx context.Context, dir, token, addr string, o Options) (*Peer, error) {
	self, err := member.Redeem(token)
	if err != nil {
		return nil, err
	}
	if _, err := member.Load(dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, op.BadInput("%s already belongs to an atlas: use another folder", dir)
	}
	// A join that was cut short has left a store, with which this one goes on.
	if _, err := os.Stat(filepath.Join(dir, "store", "LOCK")); err != nil {
		if err := checkUnused(dir, "store", "scratch"); err != nil {
			return nil, err
		}
	}
	self, resumed := self.Resume(dir)
	undo := undoer(dir)
	p, err := open(dir, self, o)
	if err != nil {
		return nil, err
	}
	if err = self.BeginJoining(dir); err == nil {
		err = p.boat.Join(ctx, addr)
	}
	if err == nil {
		p.marker.Level(p.store)
		p.noteVersions()
		p.refreshDirectory(ctx, false)()
		p.noteSynced(time.Now())
		err = p.store.Sync()
	}
	if err == nil {
		err = self.Save(dir) // last: a folder with an identity is complete
	}
	// Once a station has been reached, the token may be this key's.
	if err == nil || !resumed && (len(p.node.Versions()) == 0 || errors.Is(err, ErrBadInput) || errors.Is(err, link.ErrDenied)) {
		member.EndJoining(dir)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close(), undo())
	}
	return p, nil
}

// checkUnused refuses a folder in which a new peer would take over someone else's files.
func checkUnused(dir string, names ...string) error {
	if _, err := os.Lstat(filepath.Join(dir, "identity")); err == nil {
		return op.BadInput("%s already belongs to an atlas: use another folder", dir)
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return op.BadInput("%s already has %q, and nothing was changed: use another folder or, if this one was a peer's, restore its identity file from a backup", dir, name)
		}
	}
	return nil
}

// undoer returns a function that removes from dir those of a peer's files that aren't there now.
func undoer(dir string) func() error {
	absent := func(path string) bool { _, err := os.Lstat(path); return errors.Is(err, fs.ErrNotExist) }
	isNew := absent(dir)
	made := slices.DeleteFunc([]string{"identity", "roster", "store", "scratch"}, func(name string) bool { return !absent(filepath.Join(dir, name)) })
	return func() (err error) {
		for _, name := range made {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		if isNew {
			_ = os.Remove(dir) // unless someone has put a file there meanwhile
		}
		return err
	}
}

// Open opens a folder that Init or Join set up.
func Open(dir string, o Options) (*Peer, error) {
	self, err := member.Load(dir)
	if err != nil {
		return nil, err
	}
	return open(dir, self, o)
}

func open(dir string, self *member.Identity, o Options) (_ *Peer, err error) {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	self = self.In(dir)
	p := &Peer{options: o, log: o.Log, self: self, wrote: make(chan struct{}, 1)}
	p.store, err = chunk.Open(filepath.Join(dir, "store"), chunk.Options{FS: o.disk, Small: !p.isStation(), Log: o.Log, Volatile: atlas.VolatileDir()})
	if errors.Is(err, chunk.ErrLocked) {
		return nil, fmt.Errorf("%s: %w", dir, ErrBusy)
	} else if err != nil {
		return nil, err
	}
	p.ctx, p.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			err = errors.Join(err, p.Close())
		}
	}()
	var changes uint64
	if p.isStation() {
		if changes, err = p.marker.CountChanges(p.store); err != nil {
			return nil, err
		}
	}
	if err := p.upgrade(dir); err != nil {
		return nil, err
	}
	if p.rosters, err = member.OpenRosterStore(dir, self.Atlas()); err != nil {
		return nil, err
	}
	if !p.isStation() {
		p.rosters.KnowTokens(func(member.Member) bool { return true }) // for all that it knows, any token has been used
	} else {
		if err := p.marker.Open(dir, self.ID(), p.store, changes, p.rosters); err != nil {
			return nil, err
		}
		if err := station.ExpectOthers(p.store, p.rosters, self); err != nil {
			return nil, err
		}
	}
	if roster := p.rosters.Roster(); self.HoldsAtlasKey() && p.isStation() && len(roster.Stations())+len(roster.Former()) == 0 {
		if err := p.enlist("", ""); err != nil {
			return nil, err
		}
	}
	p.node = link.New(self, p.rosters, o.Log)
	p.x = exchange.New(self, p.rosters, p.node, p.store, o.Log)
	if p.directory = directory.New(p.x); p.isStation() {
		p.directory.Serve(func() ([]member.Member, error) { return custody.Joined(p.store) })
	}
	space := extsort.NewSpace(filepath.Join(dir, "scratch"), sortBytes)
	space.Generous = p.isStation() // a boat holds its sorted edits until it next calls
	cfg := atlas.Config{
		Store: p.store, Space: space, Bits: self.SegmentBits(),
		Network: p.x, Shared: p.directory, Ashore: p.isStation(), NoteDir: atlas.VolatileDir(), AwaitHead: p.awaitHead,
		HasAttestation: func(h chunk.Hash) bool { return boat.HasAttestation(p.x, h) },
		Authorize:      func(run *history.Run) error { _, err := exchange.Author(self.Atlas(), run); return err },
	}
	cfg.OthersWrite = func() bool { return custody.KnowsOtherWriter(p.store, self.ID()) }
	if cfg.Place, err = station.PlaceOf(dir); err != nil && o.disk == nil {
		return nil, err
	}
	if self.Role() >= member.Boat {
		cfg.Signer = signer{self}
	}
	if p.db, err = atlas.Open(p.ctx, cfg); err != nil {
		return nil, err
	}
	p.boat = boat.Boat{DB: p.db, X: p.x}
	if !p.isStation() {
		p.node.Guard(func(_ context.Context, _ string, caller member.Member, _ []byte) error {
			return p.x.CheckHolder(caller)
		})
	}
	p.x.Serve(p.db)
	p.boat.Serve()
	return p, p.boat.Recall()
}

type signer struct{ *member.Identity }

func (s signer) PublicKey() [32]byte { return s.ID() }

func (p *Peer) isStation() bool { return p.self.Role() == member.Station }

// isOnlyStation reports whether this peer settles by itself.
func (p *Peer) isOnlyStation() bool { return p.rosters.IsOnly(p.self.ID()) }

// enlist puts this station on the roster.
func (p *Peer) enlist(addr, site string) error {
	return p.amendRoster(func(r *member.Roster) (*member.Roster, error) { return r.WithStation(p.self, addr, site, time.Now()) })
}

func (p *Peer) amendRoster(amend func(*member.Roster) (*member.Roster, error)) error {
	roster, err := amend(p.rosters.Roster())
	if err == nil {
		_, err = p.rosters.Merge(roster)
	}
	return err
}

// startStation has this peer work as a station from now on.
func (p *Peer) startStation() (err error) {
	p.upkeep.idle.Lock()
	defer p.upkeep.idle.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.station == nil && p.ctx.Err() == nil {
		p.station, err = station.Start(p.x, p.db, p.directory, &p.marker)
	}
	return cmp.Or(err, p.ctx.Err())
}

// awaitHead holds up whatever uses the head of a station that may have an old or empty disk, until it has caught up.
func (p *Peer) awaitHead(ctx context.Context) error {
	if !p.isStation() {
		return nil
	}
	if s := p.workingStation(); s != nil {
		return s.AwaitHead(ctx)
	}
	if p.isOnlyStation() || p.level.Load() == p.rosters.Roster() {
		return nil
	}
	ctx, err := p.catchingUp.Take(ctx)
	if err != nil {
		return err
	}
	defer p.catchingUp.Unlock()
	if err = p.withStation(func(s *station.Station) error { return s.AwaitHead(ctx) }); err == nil {
		p.level.Store(p.rosters.Roster())
	}
	return err
}

// workingStation returns nil unless this peer is working as a station.
func (p *Peer) workingStation() *station.Station {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.station
}

// Close stops the peer and releases its folder. Calls that are under way should
// have returned; everything that was acknowledged is on disk already.
func (p *Peer) Close() (err error) {
	p.closing.Do(func() {
		p.trimCache()
		p.stop()
		if s := p.workingStation(); s != nil {
			s.Close()
		}
		if p.node != nil {
			err = p.node.Close()
		}
		p.background.Wait()
		if p.db != nil {
			err = errors.Join(err, p.db.Close())
		}
		if p.workingStation() == nil && p.store.Stats().MetaLost > 0 {
			p.marker.Erase() // the next start may not find the loss again
		}
		err = errors.Join(err, p.store.Close())
	})
	return err
}
