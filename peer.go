package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
)

// This file opens, serves and closes a folder.

const (
	// DefaultSegmentBits gives segments of 16,384 entries on average.
	DefaultSegmentBits = 14
	// DefaultRetention is how long the trees of an untagged root are kept.
	DefaultRetention = 30 * 24 * time.Hour
	// DefaultCacheBytes bounds the data that a peer holds without keeping it.
	DefaultCacheBytes = 2 << 30

	minSegmentBits, maxSegmentBits = 2, 24
)

// Options are the settings of a peer that can change from one start to the next.
type Options struct {
	Log *slog.Logger // nil for none
	// Zero means the default while the peer serves, and otherwise what it last served with.
	CacheBytes int64
	Retention  time.Duration

	disk vfs.FS            // of the store; nil but in tests
	now  *func() time.Time // dates commits; nil but in tests. A pointer keeps Options comparable
}

func (o Options) forCore() peer.Options {
	var now func() time.Time
	if o.now != nil {
		now = *o.now
	}
	return peer.Options{
		Log: o.Log, Disk: o.disk, Now: now,
		Limits:   upkeep.Limits{CacheBytes: o.CacheBytes, Retention: o.Retention},
		Defaults: upkeep.Limits{CacheBytes: DefaultCacheBytes, Retention: DefaultRetention},
	}
}

// A Peer is one member of an atlas, with its folder open. It is safe for concurrent use.
type Peer struct {
	core *peer.Peer

	publishing, settingRules sync.Mutex
	tallies                  memory.Share
}

var _ DB = (*Peer)(nil)

func init() {
	peer.Of = func(public any) *peer.Peer { return public.(*Peer).core }
	peer.SetDisk = func(options any, disk vfs.FS) { options.(*Options).disk = disk }
	peer.SetClock = func(options any, now func() time.Time) { options.(*Options).now = &now }
}

// Init creates an atlas in dir, with this peer as its first station and the
// holder of its key. One key in 2^segmentBits starts a segment, for the life of
// the atlas; 0 means DefaultSegmentBits.
func Init(dir string, segmentBits int, o Options) (*Peer, error) {
	if segmentBits = cmp.Or(segmentBits, DefaultSegmentBits); segmentBits < minSegmentBits || segmentBits > maxSegmentBits {
		return nil, op.BadInput("segment bits must be from %d to %d, not %d", minSegmentBits, maxSegmentBits, segmentBits)
	}
	core, err := peer.Init(dir, segmentBits, o.forCore())
	return opened(dir, core, err)
}

// Join sets up dir as a new member, through the station at addr. It copies no records.
// If it fails or is cut short, repeat it in the same folder, as the token may already be that folder's.
func Join(ctx context.Context, dir, token, addr string, o Options) (*Peer, error) {
	core, err := peer.Join(ctx, dir, token, addr, o.forCore())
	return opened(dir, core, err)
}

// Open opens a folder that Init or Join set up.
func Open(dir string, o Options) (*Peer, error) {
	core, err := peer.Open(dir, o.forCore())
	return opened(dir, core, err)
}

// ErrDamagedFolder matches the error of an Open that the loss of the folder's identity or roster has stopped.
var ErrDamagedFolder = member.ErrDamaged

// SalvageEdits is [DB.PendingEdits], without a filter, for a folder of which Open says ErrDamagedFolder.
func SalvageEdits(ctx context.Context, dir string, o Options, w io.Writer) error {
	_, err := opened(dir, nil, peer.SalvageEdits(op.Begin(ctx), dir, o.forCore(), w))
	return err
}

// opened puts the outcome of opening dir in this package's terms.
func opened(dir string, core *peer.Peer, err error) (*Peer, error) {
	if errors.Is(err, chunk.ErrLocked) {
		return nil, fmt.Errorf("%s: %w", dir, ErrBusy)
	} else if core == nil {
		return nil, err
	}
	return &Peer{core: core}, err
}

// ServeOptions say how a peer appears to the others.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/serve.go.
type ServeOptions struct {
	Advertise  string // HOST:PORT at which others reach a station; by default, where it listens
	Site       string // stations in one site are taken to fail together
	ManualSync bool   // exchange commits only on Sync
	NoSharing  bool   // a boat asks other boats for nothing but swaps, and offers them nothing, until it next serves without this
}

// Serve answers other members on l, and starts the peer's background work: a
// station's custody, a boat's link to the shore, and syncing unless that is
// manual. It returns once the peer is ready. Close stops it.
func (p *Peer) Serve(l net.Listener, o ServeOptions) error {
	return p.core.Serve(l, peer.ServeOptions(o))
}

// Close stops the peer and releases its folder. Calls that are under way should
// have returned; everything that was acknowledged is on disk already.
func (p *Peer) Close() (err error) {
	return p.core.Close()
}
