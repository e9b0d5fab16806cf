package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/peer/migrate"
	"tidewater/internal/peer/roster"
	"tidewater/internal/peer/shown"
	"tidewater/internal/peer/tags"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/station"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// linkCache is the folder with what only saves bytes on the link. It may be deleted.
const linkCache = "link-cache"

// Open opens a folder that Init or Join set up. If another process has it open, the error matches chunk.ErrLocked.
func Open(dir string, o Options) (*Peer, error) {
	self, err := loadIdentity(dir)
	if err != nil {
		return nil, err
	} else if isFounding(dir) {
		return openFounding(dir, self, o)
	}
	return open(dir, self, o, false)
}

func open(dir string, self *member.Identity, o Options, isNew bool) (_ *Peer, err error) {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	self = self.In(dir)
	p := &Peer{options: o, Log: o.Log, Self: self, wrote: make(chan struct{}, 1)}
	p.Store, err = chunk.Open(filepath.Join(dir, "store"), chunk.Options{FS: o.Disk, Small: !p.IsStation(), Log: o.Log, Volatile: head.VolatileDir()})
	if err != nil {
		return nil, err
	}
	p.Ctx, p.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			err = errors.Join(err, p.Close())
		}
	}()
	var changes uint64
	if p.IsStation() {
		if changes, err = p.marker.CountChanges(p.Store); err != nil {
			return nil, err
		}
	}
	if err := migrate.Claim(dir, p.Store, o.Log); err != nil {
		return nil, err
	}
	if p.IsStation() {
		if err := migrate.MarkUnstamped(p.Store); err != nil {
			return nil, err
		}
	}
	if p.stamp, err = stamp.Open(filepath.Join(dir, "store"), p.Store); err != nil {
		return nil, err
	}
	p.marker.Overwritten = p.stamp.Foreign
	p.stamped.Store(changes)
	if p.Rosters, err = member.OpenRosterStore(dir, self.Atlas()); err != nil {
		return nil, err
	}
	if !p.IsStation() {
		p.Rosters.MayLag()
	} else {
		p.Rosters.OnFullDisk(p.Store.MakeRoom)
		if err := p.marker.Open(dir, self.ID(), p.Store, changes, p.Rosters); err != nil {
			return nil, err
		}
		if err := station.ExpectOthers(p.Store, p.Rosters, self); err != nil {
			return nil, err
		}
	}
	if err := p.Rosters.Damage(); err != nil && p.IsStation() && !p.Rosters.Lacks(p.Rosters.Roster()) { // no other would bring it back
		return nil, fmt.Errorf("%w; replace that file alone with the roster of the member that synced last, or of a backup", err)
	}
	if r := p.Rosters.Roster(); self.HoldsAtlasKey() && p.IsStation() && len(r.Stations())+len(r.Former()) == 0 {
		if err := roster.Enlist(self, p.Rosters, "", ""); err != nil {
			return nil, err
		}
	}
	p.Node = link.New(self, p.Rosters, o.Log)
	p.Node.Remember(filepath.Join(dir, linkCache, "conditions"))
	p.recallRevocation()
	p.Exchange = exchange.New(self, p.Rosters, p.Node, p.Store, o.Log)
	if !p.IsStation() {
		p.Node.OnSuccessor(p.meetSuccessor)
	}
	p.recallPrivate()
	p.Exchange.Partial = partial.Open(filepath.Join(dir, linkCache, "partial"))
	if p.Directory = directory.New(p.Exchange); p.IsStation() {
		p.Directory.SetDoubt(p.IsAloneInDoubt) // an only station shares a tag without being opened as one
		p.Directory.Serve(func() ([]member.Member, error) { return custody.Joined(p.Store) })
	}
	space := extsort.NewSpace(filepath.Join(dir, "scratch"), sortBytes)
	if space.Generous = p.IsStation(); space.Generous { // a boat holds its sorted edits until it next calls
		p.Background.Go(func() { p.lendMemory(space) })
	}
	hooks := atlas.Hooks{AbsentFrom: blame.AbsentFrom, ReplayJournal: recovery.ReplayJournal}
	cfg := core.Config{
		Store: p.Store, Space: space, Bits: self.SegmentBits(), Now: o.Now,
		Network: p.Exchange, Shared: p.Directory, Ashore: p.IsStation(), NoteDir: head.VolatileDir(), AwaitHead: p.AwaitHead,
		HadHead:   !isNew,
		Online:    p.Online,
		HasSeal:   p.Exchange.Seals.Holds,
		Authorize: func(run *history.Run) error { _, err := exchange.Author(self.Atlas(), run); return err },
	}
	cfg.Revoked = func(m member.Member) bool { return p.Rosters.Roster().Revoked(m) }
	cfg.Retired = p.hasRetired
	cfg.OthersWrite = func() bool { return custody.KnowsOtherWriter(p.Store, self.ID()) }
	cfg.Trees = func() ([]chunk.Hash, error) { return importer.Trees(p.Store) }
	busy := func() bool { return p.WorkingStation().Busy() }
	shore := inquiry.New(p.Exchange, busy)
	if cfg.Shore = shore; p.IsStation() {
		p.ids = blame.NewIDIndex(filepath.Join(dir, "scratch"), busy)
		p.lookups, p.saveSummaries = shore.Lookups(p.ids), shore.Remember(filepath.Join(dir, "summaries"))
		hooks.FindEdits = p.lookups.FindEdits
	}
	cfg.MetAuthor = func(m member.Member) { p.Directory.Want(m.Invite) }
	if cfg.Restored = p.stamp.Foreign; !p.IsStation() { // a station's is renewed as it works
		cfg.BeforeLeaving = p.renewStamp
	}
	cfg.BeforeHeadMoves = p.indexImports
	if cfg.Place, err = stamp.PlaceOf(dir); err != nil && o.Disk == nil {
		return nil, err
	}
	if self.Role() >= member.Boat {
		cfg.Signer = Signer{self}
	}
	if p.DB, err = atlas.Open(p.Ctx, cfg, hooks); err != nil {
		return nil, err
	}
	p.Upkeep = upkeep.New(p.Ctx, p, p.DB, p.Log, upkeep.Config{
		Limits: o.Limits, Defaults: o.Defaults, Partial: p.Exchange.Partial, OnBeat: p.Node.OnBeat, Stamp: p.stampChanges,
		Claim: func(ctx context.Context) { p.Tags.Claim(ctx); p.tellMerges(ctx) },
	})
	p.Exchange.Seals.Summaries = p.DB.Ancestry().Summaries
	if p.stamp.Foreign && !p.IsStation() {
		importer.NoteRestored(p.Store)
	}
	if p.stamp.Foreign || p.stamp.Missing {
		p.Store.VoidAudit() // a backup's files may be of different moments
		p.renewStamp()      // all that follows from that has been noted
	}
	p.Importer, p.Rules = importer.New(p.DB), rulebook.New(p.DB, self)
	p.Tags, p.Shown = tags.New(p, p.DB, p.Exchange, p.Directory), shown.New(p.DB)
	if err := p.DB.TakeInStrays(core.Offline(p.Ctx)); err != nil { // sync and repair try again, and fail
		p.Log.Warn("this folder may lack some of its saved commits", "error", err)
	}
	if len(p.Store.Lost()) > 0 || p.DB.Commits.HasUnlistedSpares() { // the head may have gone back to before some commits
		if err := p.DB.UseSpares(p.Ctx, false); err != nil {
			p.Log.Warn("the spares of pending commits could not be used; run repair", "error", err)
		}
	}
	if err := migrate.Run(p.Ctx, p.DB); err != nil {
		return nil, err
	}
	p.Boat = boat.Boat{DB: p.DB, X: p.Exchange, Names: p.Directory, HearNews: p.hearOfRevocations, BaseIsDisowned: p.baseIsDisowned}
	if !p.IsStation() {
		p.Node.Guard(p.admitAtSea)
	} else {
		p.Node.Guard(p.admitOnlyStations)
		p.lookups.Serve(p.DB)
	}
	p.Exchange.Serve(library{p.DB, p})
	p.Blame = inquiry.Commits(p.Exchange, p.DB)
	p.Boat.Serve(p.Syncer.Periodic.Load)
	return p, p.Boat.Recall()
}

// indexImports has the ledger read the imports that are about to join the head. A sync or a swap goes on without that.
func (p *Peer) indexImports(ctx context.Context, next history.Version) error {
	if err := p.Importer.CatchUp(ctx, next); err != nil && ctx.Err() == nil {
		p.Log.Warn("what this member has imported or reverted could not be read; the next sync or import tries again", "error", err)
	}
	return context.Cause(ctx)
}

// A Signer signs commits as a member.
type Signer struct{ *member.Identity }

func (s Signer) PublicKey() [32]byte { return s.ID() }

// Close stops the peer and releases its folder. Calls that are under way should
// have returned; everything that was acknowledged is on disk already.
func (p *Peer) Close() (err error) {
	p.closing.Do(func() {
		if p.Upkeep != nil {
			p.Upkeep.TrimCache()
		}
		p.stop()
		if s := p.WorkingStation(); s != nil {
			s.Close()
		}
		if p.Node != nil {
			err = p.Node.Close()
			p.Rosters.Flush()
		}
		p.Background.Wait()
		if p.ids != nil {
			p.ids.Close()
			p.saveSummaries()
		}
		if p.DB != nil {
			err = errors.Join(err, p.DB.Close())
		}
		p.stampChanges()
		if p.WorkingStation() == nil && p.Store.Stats().MetaLost > 0 {
			p.marker.Erase() // the next start may not find the loss again
		}
		err = errors.Join(err, p.Store.Close())
	})
	return err
}
