package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

// SyncOptions has the fields of tidewater.SyncOptions, which explains them.
type SyncOptions struct {
	Peer                     string
	Filter                   *index.Filter
	NoWait, Quick, Recompute bool
	DryRun                   bool
	MaxBytes                 int64

	unread bool // no user sees the result
}

// SyncResult has the fields of tidewater.SyncResult, which explains them.
type SyncResult struct {
	Root           string
	Settled        bool
	Fresh          bool
	Recomputed     bool
	Carried        int64
	HandedOver     bool
	Peer           string
	Commits        int64
	Edits          int64
	SentBytes      int64
	ReceivedBytes  int64
	Conflicts      int64
	ConflictIDs    []string
	ConflictsError string
	LateTags       []string
	Lost           []string
	SetAside       int64
	RevokedCommits []string
	ImportAgain    []string
	DryRun         bool
	UpBytes        *int64
	DownBytes      *int64
}

// A Syncer lets one sync run at a time. One that a user asks for never waits for an automatic one.
type Syncer struct {
	turn      op.Lock
	Progress  atomic.Pointer[op.Progress]
	broken    atomic.Bool               // the last sync failed or didn't wait, so a station may hold part of the upload
	metered   atomic.Bool               // a user has asked what a sync would cost, or has limited that
	Periodic  atomic.Bool               // the peer syncs by itself
	idling    atomic.Pointer[idling]    // its latest wait for a reason to
	refreshed atomic.Pointer[time.Time] // when a sync last brought the directory
	lastCall  atomic.Int64              // the Duration of the last call that got a root; until then, of the first dial

	mu       sync.Mutex
	giveWay  context.CancelFunc // of the automatic sync under way
	awaiting int                // users' syncs, waiting or under way
}

// Begin waits for the turn, and returns the context to sync under.
func (s *Syncer) Begin(ctx context.Context, automatic bool) (_ context.Context, end func(), err error) {
	outer := ctx
	ctx, cancel := context.WithCancel(ctx)
	s.mu.Lock()
	if !automatic {
		if s.awaiting++; s.giveWay != nil {
			s.giveWay()
		}
	} else if s.giveWay = cancel; s.awaiting > 0 {
		cancel()
	}
	s.mu.Unlock()
	leave := func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		if !automatic {
			s.awaiting--
		}
	}
	if ctx, err = s.turn.Take(ctx); err != nil {
		leave()
		return nil, nil, err
	}
	if !automatic { // at sea those are tried all day, and get nowhere
		s.Progress.Store(&op.Progress{Stage: "calling"})
	}
	ctx = op.WithProgress(ctx, func(p op.Progress) {
		s.Progress.Store(&p)
		op.Report(outer, p)
	})
	return ctx, func() { s.Progress.Store(nil); s.turn.Unlock(); leave() }, nil
}

// Sync is a sync that a user has asked for. It adds to an error what this peer knows of its cause.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	ctx = op.Begin(ctx)
	switch {
	case o.NoWait && o.Quick:
		return SyncResult{}, op.BadInput("--no-wait leaves the head where it is, and --quick moves it; choose one")
	case o.MaxBytes < 0:
		return SyncResult{}, op.BadInput("--max-bytes must be above 0")
	case o.MaxBytes > 0 && p.IsStation():
		return SyncResult{}, op.BadInput("this peer is a station, whose links can't be limited; leave out --max-bytes")
	case o.Recompute && o.DryRun:
		return SyncResult{}, op.BadInput("a recompute has no dry run")
	case o.Recompute:
		return p.recompute(ctx)
	}
	result, err := p.RunSync(ctx, o, false)
	if err == nil {
		if !o.unread && !o.DryRun {
			err = p.DB.TakeInStrays(ctx) // the new root may have the commits that they lacked
		}
		result.Lost = p.Lost()
	} else if _, stranded := recovery.Stranded(p.Ctx, p.DB); stranded {
		err = fmt.Errorf("%w; %v", err, recovery.ErrStranded)
	} else if p.Rosters.Lacks(p.Rosters.Roster()) && p.WorkingStation() == nil {
		err = fmt.Errorf("%w; %s", err, station.LacksRoster)
	}
	return result, err
}

// Settle is a sync that is a step of another command. It leaves its conflicts for the next Sync to report.
func (p *Peer) Settle(ctx context.Context) error {
	_, err := p.Sync(ctx, SyncOptions{unread: true})
	return err
}

// RunSync makes one sync. An automatic one gives way to those that users ask for.
func (p *Peer) RunSync(ctx context.Context, o SyncOptions, automatic bool) (result SyncResult, err error) {
	var next *keep.Prefetch
	if o.Filter != nil {
		if next, err = p.DB.Keeper.NewPrefetch(*o.Filter); err != nil {
			return result, err
		}
	}
	ctx, end, err := p.Syncer.Begin(ctx, automatic)
	if err != nil {
		return result, err
	}
	defer end()
	ctx, unlimit := p.limitBytes(ctx, o.MaxBytes)
	var reported bool // a limit that is reached after that must not take the conflicts away
	defer func() {
		limited := unlimit(err)
		if left, ok := errors.AsType[*unfinished](err); ok && limited != err {
			left.cause = limited
		} else if limited != nil && !reported {
			result, err = SyncResult{}, limited
		}
	}()
	if o.DryRun || o.MaxBytes > 0 {
		p.Syncer.metered.Store(true)
	}
	if o.DryRun {
		return p.dryRun(ctx, o, next)
	}
	_ = p.DB.TakeInStrays(ctx) // the other commits don't wait for those, and Sync tells of them
	if !p.IsStation() {
		defer func() { _ = p.Store.Sync() }() // for the notes of what was sent, which only a repair needs
	}
	sent, received := p.Node.Carried()
	caller, with := p.Boat, link.Target{Addr: o.Peer}
	caller.Casual, caller.NoWait, caller.Quick = automatic, o.NoWait, o.Quick
	caller.MaxBytes, caller.Unpadded, caller.Reports = o.MaxBytes, !p.wantsPadding(), !automatic && !o.unread
	if next != nil {
		defer p.DB.Work()()
		caller.Prefetcher = caller.StartPrefetch(ctx, next)
		defer caller.Prefetcher.Close()
	}
	peer, err := p.Partner(ctx, with)
	if s := p.WorkingStation(); err == nil && s != nil && peer.ID == p.Self.ID() {
		err = s.AwaitIntact(ctx)
	}
	var calls boat.Report
	leave := shoreLeave{Peer: p, automatic: automatic, owed: caller.Reports && p.WorkingStation() == nil}
	switch {
	case err != nil:
	case peer.Role == member.Station:
		if leave.directory = p.newRefresh(automatic); o.MaxBytes == 0 { // or the commits go first
			leave.directory.start(ctx)
		}
		err = recovery.AroundCall(ctx, p.DB, func() (chunk.Hash, error) { return p.Boat.Newest(ctx, peer.ID) },
			func() (err error) { result, err = p.checkedPortCall(ctx, caller, peer.ID, &calls); return err })
	case o.NoWait || o.Quick:
		err = op.BadInput("%s is a %s, and only a station can take commits over; to swap with a boat, leave out --no-wait and --quick", with.Addr, peer.Role)
	default:
		result.Peer = peer.ID.String()
		var furthest op.Furthest[string] // each attempt starts from the beginning
		err = exchange.Retry(ctx, "swap commits", func(ctx context.Context, advanced func()) (bool, error) {
			ctx = op.WithProgress(ctx, func(p op.Progress) {
				if furthest.Passes(p.Stage, p.Done) {
					advanced()
				}
			})
			given, err := p.Boat.Swap(ctx, link.Target{ID: peer.ID, Addr: with.Addr})
			result.Commits, result.Edits = given.Commits, given.Edits
			return !errors.Is(err, op.ErrUnreachable), err
		})
	}
	if err != nil {
		return SyncResult{}, err
	}
	if result.Settled && (!automatic || result.Commits > 0) {
		_ = recovery.ForgetAdopted(op.Within(ctx, atlas.LookupTimeout), p.DB) // if in doubt, they stay aside
	}
	holdings := p.DB.Commits.Holdings()
	backlog, err := p.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return SyncResult{}, err
	}
	root := calls.Root.Hash
	if !result.Settled { // no call has brought a root that holds its commits, but the head may be one that has settled
		head, err := p.DB.Roots.Name(ctx, holdings.Head)
		if err != nil {
			return SyncResult{}, err
		}
		root, result.Settled = head.Hash, holdings.Head.IsSettled()
	}
	result.Root, result.SetAside = root.String(), backlog.Aside
	left := &unfinished{done: describeCall(result)}
	if peer.Role == member.Station {
		p.fulfil(ctx, left, leave.telling()...)
	}
	// Every settled root that a user gets is counted here, however the sync came by it.
	counts := result.Settled && result.ConflictsError == "" && caller.Reports
	if counts {
		countConflicts(ctx, caller, &result, &calls, root)
	}
	if peer.Role == member.Station {
		leave.owed = leave.owed && !calls.Left // or the boat has only moments, and its head is where it was
		p.fulfil(ctx, left, leave.fetching()...)
		p.noteVersions()
		if caller.Reports {
			result.RevokedCommits = p.brought()
		}
		result.LateTags = p.Tags.Late()
	}
	if next != nil {
		p.fulfil(ctx, left, duty{"fetch its filters' data", func(ctx context.Context) error {
			return cmp.Or(caller.Prefetcher.Finish(ctx), p.checkStaysCached(ctx, next))
		}})
	}
	if left.cause != nil {
		return SyncResult{}, left
	}
	nowSent, nowReceived := p.Node.Carried()
	result.Carried, result.SentBytes, result.ReceivedBytes = backlog.Carried, nowSent-sent, nowReceived-received
	if counts && result.ConflictsError == "" && ctx.Err() == nil {
		p.Boat.Reported(&calls)
		reported = true
	}
	if counts && peer.Role == member.Station {
		var err error
		if result.ImportAgain, err = p.Importer.TakeMisjudged(ctx); err != nil {
			p.Log.Warn("the imports made at sea could not be checked; the next sync tries again", "error", err)
		}
	}
	if len(result.RevokedCommits) > 0 && ctx.Err() == nil {
		p.Note(broughtKey, []string(nil))
	}
	return result, nil
}

// describeCall says what a sync has achieved before its other duties.
func describeCall(r SyncResult) string {
	switch {
	case r.HandedOver && r.Settled:
		return "any commits are settled, and the head is at root " + r.Root
	case r.HandedOver:
		return "the commits are handed over"
	}
	return "the commits are swapped"
}

// checkStaysCached fails if the next collection would drop some of what a sync has fetched for its filters.
func (p *Peer) checkStaysCached(ctx context.Context, fetched *keep.Prefetch) error {
	if p.IsStation() {
		return nil
	}
	size, err := fetched.Size(ctx)
	if err == nil && size > p.Upkeep.Limits().CacheAfterCollection() {
		return op.Unreachable("that is more than the cache holds, so it won't stay; keep the filter, or serve with a larger --cache-size")
	}
	return err
}

// countConflicts gives the result of a sync the conflicts at its settled root, or the reason that they are not known.
func countConflicts(ctx context.Context, caller boat.Boat, result *SyncResult, calls *boat.Report, root chunk.Hash) {
	if !result.HandedOver { // a swap waits for no station
		ctx = core.Offline(ctx)
	}
	var err error
	if result.Conflicts, result.ConflictIDs, err = caller.Conflicts(ctx, calls, root); err != nil {
		result.ConflictsError = err.Error()
	}
}

// NewestRoot returns the root that a sync would get, and changes nothing. At sea it fails at once.
func (p *Peer) NewestRoot(ctx context.Context) (chunk.Hash, error) {
	if ctx = p.OfflineIfAtSea(ctx, ""); core.IsOffline(ctx) {
		return chunk.Hash{}, op.Unreachable("no station answers")
	}
	return p.Boat.Newest(ctx, member.ID{})
}

// Partner works out whom to sync with. A station with no ID means the nearest.
func (p *Peer) Partner(ctx context.Context, with link.Target) (peer member.Member, err error) {
	if with.Addr == "" {
		if p.IsOnlyStation() {
			err = p.startStation()
		}
		if p.WorkingStation() != nil {
			return p.Self.Member(), err
		}
		return member.Member{Role: member.Station}, err
	}
	err = exchange.Retry(ctx, "reach "+with.Addr, func(ctx context.Context, _ func()) (bool, error) {
		if peer, err = p.Node.Connect(ctx, with); err == nil && peer.Role != member.Station && p.Node.IsStationAddress(with.Addr) {
			err = op.Unreachable("that is a station's address, but %s %s answers there", peer.Role, peer.ID)
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
	if err == nil && peer.Role == member.Station {
		err = p.Boat.Remember(peer.ID, with.Addr)
	}
	return peer, err
}

// checkedPortCall is a port call, and another if old commits that it has settled turn out to need conflicts which the
// merge rule can't give them. The check never keeps commits from being handed over. While it fails, a sync's conflicts
// count as unknown.
func (p *Peer) checkedPortCall(ctx context.Context, caller boat.Boat, station member.ID, calls *boat.Report) (SyncResult, error) {
	noteErr := p.Importer.NoteUnchecked(ctx, p.NewestRoot)
	if (caller.NoWait || caller.Quick) && p.Importer.HasOldPending(ctx) { // nobody else would check them
		caller.NoWait, caller.Quick = false, false
	}
	result, err := p.portCall(ctx, caller, station, calls)
	if err != nil || !result.Settled {
		return result, err
	}
	p.Importer.NoteSettled()
	if noteErr != nil {
		p.Log.Debug("the pending commits could not be noted; those of the upgrade were noted then", "error", noteErr)
	}
	reordered, err := rescue.Reorder(ctx, p.DB)
	if err != nil {
		p.Log.Warn("corrections made at a revoked station may be conflicts until the next sync", "error", err)
	}
	committed, err := p.Importer.ContestRemovedFields(ctx)
	if committed || reordered {
		return p.portCall(ctx, caller, station, calls)
	} else if err != nil {
		result.ConflictsError = fmt.Sprintf("an earlier version's commits could not be checked for removed fields: %v", err)
	}
	return result, nil
}

// portCall makes one more call of a sync, and adds it to calls. Its result is of them all.
func (p *Peer) portCall(ctx context.Context, caller boat.Boat, station member.ID, calls *boat.Report) (SyncResult, error) {
	defer p.DB.Work()()
	defer p.attendIfSlow(ctx)()
	began, base := time.Now(), p.DB.Head().Bases[0]
	report, err := caller.Sync(ctx, station, p.Syncer.broken.Load())
	p.noteBrought(report.Revoked)
	if report.Reached { // or every try at sea would cost the next call a round trip
		p.Syncer.broken.Store(err != nil || report.Left || report.Early)
	}
	if boat.IsBaseLost(err) {
		left, stayErr := p.leaveDisownedBase(ctx, station)
		if err = errors.Join(err, stayErr); left {
			p.noteBroughtInBase(ctx, base)
			p.Note(baseFromKey, member.ID{})
			return p.portCall(ctx, caller, station, calls)
		}
	}
	if err != nil {
		return SyncResult{}, err
	}
	report.Include(*calls)
	if *calls = report; report.Left {
		return SyncResult{HandedOver: true, Peer: report.Station.String(), Commits: report.Commits, Edits: report.Edits}, nil
	}
	if !report.Early { // or the root may lack commits that a lost head had
		if err := p.DB.Commits.NoteCaughtUp(); err != nil {
			return SyncResult{}, err
		}
	}
	if p.baseIsDisowned() {
		p.noteBroughtInBase(ctx, base)
	}
	p.Note(baseFromKey, report.Station)
	if report.Fresh {
		p.Note(lastFreshKey, report.Root.Hash)
	}
	if !report.Stale { // or else its root is as old as that station's
		p.noteSynced(began)
	} else if caller.Casual && !p.IsStation() {
		p.turnFrom(ctx, report.Station)
	}
	p.Syncer.lastCall.Store(int64(time.Since(began)))
	return SyncResult{
		Root: report.Root.Hash.String(), Settled: !report.Early, HandedOver: true, Fresh: report.Fresh, Peer: report.Station.String(),
		Commits: report.Commits, Edits: report.Edits,
	}, nil
}

// syncedKey notes when a boat or a reader began its last sync with a station, in Unix milliseconds.
const syncedKey = "synced"

func (p *Peer) noteSynced(began time.Time) {
	if p.IsStation() {
		return // its head also moves between its syncs
	}
	var b chunk.Batch
	b.Set(syncedKey, history.Marshal(began.UnixMilli()))
	_ = p.Store.Apply(&b) // without the note, the root only seems older than it is
}

// LastSynced returns the zero time if it isn't known.
func (p *Peer) LastSynced() time.Time {
	if ms, ok, _ := history.ReadMeta[int64](p.Store, syncedKey); ok {
		return time.UnixMilli(ms).UTC()
	}
	return time.Time{}
}

// slowCallLags is how long a call takes on a slow link, in its lags, if nothing holds it up ashore.
const slowCallLags = 8

// attendIfSlow has a peer that isn't serving attend a station, if its call takes
// a while: it may have the only copy of a log that its commits build on.
func (p *Peer) attendIfSlow(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving || p.IsStation() {
		return stop
	}
	go func() {
		began := time.Now()
		for op.Sleep(ctx, attendInterval) == nil {
			if !p.Online() || time.Since(began) < slowCallLags*p.Node.Lag() { // it is the link that takes the time
				continue
			} else if station, err := p.Exchange.Nearest(ctx); err == nil {
				_ = p.Node.Attend(ctx, station)
			}
		}
	}()
	return stop
}

// recompute has the stations settle all commits again, and waits for that root.
func (p *Peer) recompute(ctx context.Context) (SyncResult, error) {
	if err := p.AwaitHead(ctx); err != nil {
		return SyncResult{}, err
	}
	if !p.IsStation() {
		return SyncResult{}, op.BadInput("this peer is a %s; run recompute on a station", p.Self.Role())
	}
	if err := p.DB.Commits.RequestRecompute(ctx); err != nil {
		return SyncResult{}, err
	}
	result, err := p.Sync(ctx, SyncOptions{})
	if err != nil {
		return result, fmt.Errorf("the request is saved, so run sync to wait for it: %w", err)
	}
	result.Recomputed = true
	return result, nil
}
