// Package boat is the calling end of a port call, and what boats do among
// themselves at sea. Every member uses it, a station for its own commits too.
package boat

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A Boat makes one peer's calls.
type Boat struct {
	DB *atlas.DB
	X  *exchange.Exchange
	// Names, unless it is nil, has the names that go with swapped commits.
	Names *directory.Directory
	// HearNews, unless it is nil, brings the roster up to date if a station is in reach. It comes before each swap.
	HearNews func(context.Context)
	// BaseIsDisowned, unless it is nil, reports whether the head's base came from a station that is now known to be revoked.
	BaseIsDisowned func() bool
	// Casual calls and swaps are those that no person has asked for. A manual boat refuses such a swap.
	// If such a call brings no commits, it doesn't ask for a fresh root, and so spares the sequencer.
	Casual bool
	// Reports says that a call's conflicts are to be counted, and told to a user.
	Reports bool
	// NoWait ends a call once its commits are handed over, and leaves the head where it is. A call with none runs as usual.
	NoWait bool
	// Quick ends a call once its commits are handed over, and moves the head's base to the station's newest root.
	Quick bool
	// Unpadded calls do without the padding that speeds up a later query on the same connection.
	Unpadded bool
	// MaxBytes, unless it is 0, is after how many bytes a call is cut off. It then fetches nothing until its commits are handed over.
	MaxBytes int64
	// Prefetcher, unless it is nil, is told where to fetch during the call.
	Prefetcher *Prefetcher
	// InstalmentBytes, unless it is zero, takes the place of history.InstalmentBytes.
	InstalmentBytes int

	unasked bool // a manual boat answers another's swap, so it fetches no records
}

// Report describes a port call.
type Report struct {
	exchange.Result
	Station        member.ID
	Commits, Edits int64 // handed over
	Reached        bool  // a station began the call, and so may hold part of the upload even if the call failed
	Left           bool  // the call ended at the hand-over, so there is no Result
	// Revoked has the commits of revoked members that the call has brought ashore, as others build on them.
	Revoked []chunk.Hash

	parts    []history.Part // handed over
	unlisted []history.Part // handed over by earlier calls of the same sync
	suspects *view.Suspects // nil until their note is read
}

// A call is one port call, over as many attempts as it takes.
type call struct {
	Boat
	parts      []history.Part
	heirs      []history.Part // those of the parts that are only shown, and need not settle
	more       bool           // other runs are left for later calls
	hello      exchange.Hello
	bytes      uint64              // of the parts: see uploadBytes
	uploaded   atomic.Bool         // to some station
	cutAt      member.ID           // that station, if the link then broke, so that it may not have read it all
	last       member.ID           // the station of the last attempt
	begun      bool                // by some station
	slow       []member.ID         // the stations that it has left because they said so
	wasAshore  map[chunk.Hash]bool // the runs that had settled before the call
	handedOver bool
	lost       bool              // no station has some commits of the bases
	lacks      []history.Stretch // then, all of theirs that are not settled ashore
	toldLost   int               // how often a station has said so
	endless    bool              // it has no timeout
	furthest   op.Furthest[uploadTo]
	hopeful    bool // it has got somewhere since its last setback
	setbacks   int  // times that it got somewhere, and a station then failed it or had it wait
	began      time.Time
	doubt      doubt
	ignored    int    // attempts that a station never began
	waiting    string // what the station last said the call was waiting for
}

// An uploadTo is the attempts whose steps can be compared: those at one station, with the same runs left to take.
type uploadTo struct {
	station member.ID
	settled int
}

var errBaseLost = errors.New("this peer's root holds commits that no station has, as when the stations have been restored from a backup, " +
	"so nothing that builds on it can settle. If another boat made those commits, sync again while that boat is in port and serving. " +
	"Otherwise save this peer's edits with pending --edits, join in a new folder, and commit them there")

var errReadersBaseLost = errors.New("this reader's root holds commits that no station's root has, as when the stations have been restored from a backup, " +
	"so it can't move on. Sync again once the boats that made those commits have synced, or join in a new folder")

// IsBaseLost reports whether a sync has failed because the stations lack part of the head's base.
func IsBaseLost(err error) bool {
	return errors.Is(err, errBaseLost) || errors.Is(err, errReadersBaseLost)
}

// lostNotices is how often a call without a timeout hears that its base is lost before it ends. A boat with the commits may be about to attend.
const lostNotices = 3

var errStaysLost = op.Unreachable("the base stays lost")

// Sync hands over the pending and carried commits, waits for a root that holds
// them, and moves the head there. first, unless it is zero, is the station to
// try first. An attempt that breaks off is resumed, at any station.
func (b Boat) Sync(ctx context.Context, first member.ID, resuming bool) (Report, error) {
	defer b.DB.Work()()
	var sum Report
	resuming = resuming || b.MaxBytes > 0 // or all its bytes might go on what the station has
	for {
		before := b.DB.Head()
		report, err := b.handOver(ctx, first, resuming)
		if sum.Commits > 0 { // an earlier call handed them over
			report.Commits, report.Edits = sum.Commits, sum.Edits
			report.follow(sum)
			report.Revoked = append(sum.Revoked, report.Revoked...)
		}
		// A station's head follows the shore by itself. As a split heals, it may have
		// moved to another sequencer's root meanwhile; the next root will hold both.
		// Or a commit that was made during the call is on a branch that the root lacks.
		moved := errors.Is(err, keep.ErrDiverged) && !slices.Equal(before.Bases, b.DB.Head().Bases)
		grown := errors.Is(err, core.ErrForked) && !before.Equal(b.DB.Head())
		// Pending commits can't be laid over another branch of their writer. Only their own root holds both.
		// That root also costs far less than the records under many edits.
		if report.Early && (errors.Is(err, core.ErrForked) || errors.Is(err, keep.ErrDiverged) || errors.Is(err, view.ErrDearPriors)) {
			b.Quick, first, resuming = false, report.Station, true
		} else if !moved && !grown {
			return report, err
		}
		sum = report
	}
}

// Newest returns the root that a sync would get. It hands nothing over, and leaves the head where it is.
func (b Boat) Newest(ctx context.Context, first member.ID) (chunk.Hash, error) {
	return b.NewestWith(ctx, first, b.DB.Head().Bases...)
}

// NewestWith is Newest for a root that need only hold the given ones.
func (b Boat) NewestWith(ctx context.Context, first member.ID, bases ...chunk.Hash) (chunk.Hash, error) {
	c := b.newCall(bases, nil, nil, nil)
	report, err := c.run(ctx, first, false)
	if err == nil {
		_, err = c.settled(ctx, report)
	}
	if errors.Is(err, chunk.ErrDiskFull) { // a read can borrow the root's chunk
		err = nil
	}
	return report.Root.Hash, err
}

// NewestResult is Newest with all that the station says of that root, and with its clock.
func (b Boat) NewestResult(ctx context.Context, first member.ID) (Report, error) {
	c := b.newCall(b.DB.Head().Bases, nil, nil, nil)
	c.hello.WantsClock = true
	report, err := c.run(ctx, first, false)
	if err == nil {
		_, err = c.settled(ctx, report)
	}
	return report, err
}

// A patch of the log comes afresh with each call, so it may take only one logShare of a limit. The nodes that the boat
// fetches in its place are larger, but they stay.
const logShare = 3

// newCall returns a call that brings parts, and whose root must hold bases.
func (b Boat) newCall(bases []chunk.Hash, parts []history.Part, carried map[chunk.Hash]bool, heirs []history.Part) *call {
	c := &call{Boat: b, parts: slices.Concat(parts, heirs), heirs: heirs, began: time.Now()}
	c.hello = exchange.Hello{Bases: bases, Casual: b.Casual, Prefetch: b.Prefetcher != nil, Nonce: seal.NewNonce()}
	c.hello.LogRoom = (b.MaxBytes + logShare - 1) / logShare
	if c.hello.Unpadded = b.Unpadded; b.Prefetcher != nil {
		c.hello.Fetches = b.Prefetcher.foreseen
	}
	for i, p := range c.parts {
		c.hello.Runs, c.hello.Edits = append(c.hello.Runs, exchange.Listed{Hash: p.Hash, Tip: p.LastTip()}), c.hello.Edits+int64(p.Edits)
		if carried[p.Hash] || i >= len(parts) {
			c.hello.Carried = append(c.hello.Carried, p.Hash)
		}
	}
	c.NoWait = c.NoWait && len(heirs) == 0
	return c
}

// run makes attempts until one ends the call, and tells the station what its roster lacks.
func (c *call) run(ctx context.Context, first member.ID, resuming bool) (report Report, err error) {
	c.endless, c.hello.Movable = op.Timeout(ctx) == 0, first.IsZero() && c.hello.Edits >= exchange.LeastSentOn
	c.bytes = uploadBytes(ctx, c.X.Store, c.parts)
	c.hello.Heavy, resuming = c.bytes > exchange.HeavyBytes, resuming || c.wasSent()
	err = exchange.RetryWatched(ctx, "sync", func(ctx context.Context, wait *op.Watchdog) (bool, error) {
		var err error
		if report.Station = first; first.IsZero() {
			if report.Station, err = c.pick(ctx); err != nil {
				return exchange.IsRefusal(err), fmt.Errorf("no station answers: %w", err)
			}
		}
		repeated := c.uploaded.Load()
		report.Station, report.Result, err = c.attemptOrMove(ctx, report.Station, resuming, wait)
		if err == nil || errors.Is(err, errStaysLost) || exchange.IsRefusal(err) || errors.Is(err, op.ErrBadInput) {
			return true, err
		}
		// A link that broke says nothing against the station, which has what was sent so far.
		if _, answered := errors.AsType[*link.RemoteError](err); answered || errors.Is(err, errStuck) || errors.Is(err, errDeserted) || errors.Is(err, errIgnored) || errors.Is(err, errGarbled) {
			c.X.Health.Failed(report.Station)
			c.setBack()
		} else if !repeated && c.uploaded.Load() {
			c.cutAt = report.Station
		}
		if resuming = true; first != c.X.Self.ID() {
			first = member.ID{}
		}
		return false, err
	})
	answered := err == nil && !report.Root.Hash.IsZero() // a casual call may get a root with no notice
	if answered && len(c.parts) > 0 {
		c.X.Partial.Drop(c.sentKey())
	}
	if lacks, _ := c.DB.Commits.LostBase(history.Version{Bases: c.hello.Bases}); len(lacks) > 0 && (answered || c.handedOver && !c.lost) {
		err = cmp.Or(err, c.DB.Commits.NoteLostBase(nil)) // the missing commits have turned up
	}
	switch {
	case errors.Is(err, op.ErrUnreachable) && c.lost && c.X.Self.Role() < member.Boat:
		return report, cmp.Or(c.DB.Commits.NoteLostBase(c.lacks), errReadersBaseLost)
	case errors.Is(err, op.ErrUnreachable) && c.lost:
		return report, cmp.Or(c.DB.Commits.NoteLostBase(c.lacks), errBaseLost)
	case errors.Is(err, op.ErrUnreachable) && c.handedOver && len(c.parts) > 0 && !c.more:
		return report, op.Unreachable("the commits are handed over and safe ashore, but not settled yet; sync again later (%v)", c.why(err))
	case errors.Is(err, op.ErrBadInput):
		return report, fmt.Errorf("station %s refused the call: %v", report.Station, err)
	case err != nil:
		return report, err
	case c.NoWait && c.handedOver && report.Root.Hash.IsZero():
		report.Left = true
		return report, nil
	}
	return report, c.shareRosters(ctx, report)
}

// resumeTimeout is how long a boat tries for a station that has its upload so far.
const resumeTimeout = 4 * time.Second

// pick chooses the station for an attempt. After one has broken off, it
// prefers that station and the custodians to whom it was relaying the upload.
func (c *call) pick(ctx context.Context) (member.ID, error) {
	if c.last.IsZero() || len(c.parts) == 0 {
		return c.X.Nearest(ctx)
	}
	holders := append(c.relayedTo(), c.last)
	isOther := func(id member.ID) bool { return !slices.Contains(holders, id) || c.X.Health.Down(id) }
	holder := func() (member.ID, error) {
		briefly, cancel := context.WithTimeout(ctx, resumeTimeout+4*c.X.Node.Lag())
		defer cancel()
		return c.X.Node.Nearest(briefly, isOther)
	}
	if id, err := holder(); err == nil {
		return id, nil
	}
	// If it is the boat's link that is down, any station may be the first to answer when it returns.
	id, err := c.X.Nearest(ctx)
	if err == nil && isOther(id) {
		if better, err := holder(); err == nil {
			return better, nil
		}
	}
	return id, err
}

// relayedTo returns the stations to which most of the upload is passed on as it arrives.
func (c *call) relayedTo() []member.ID {
	if len(c.parts) == 0 {
		return nil
	}
	largest := slices.MaxFunc(c.parts, func(a, b history.Part) int { return cmp.Compare(a.Edits, b.Edits) })
	holders := slices.Clone(c.X.Rosters.Roster().Custodians(largest.Key()))
	if c.hello.Edits < exchange.LargeUpload {
		return holders
	}
	holders = slices.DeleteFunc(holders, func(id member.ID) bool { return id == c.last })
	return holders[:min(len(holders), exchange.RelayedTo)]
}

const (
	// ignoredAfter is how long a station that answers pings may leave a call unanswered, the first time.
	ignoredAfter = 5 * time.Second
	// It can't answer before it has the whole list of runs. The slowest links take timePerRun for each.
	timePerRun = 500 * time.Millisecond
)

var errIgnored = errors.New("the station took the call, and does not answer it")

// awaitNeglect returns errIgnored if the station doesn't begin the call although its connection is alive, or nil once it
// has, or ctx ends. Each time is twice as patient as the last, in case the station is only slow.
func (c *call) awaitNeglect(ctx context.Context, station member.ID, begun <-chan struct{}, heard *atomic.Bool) error {
	node := c.X.Node
	listing, received := time.Duration(len(c.parts))*timePerRun, node.ReceivedFrom(station)
	for quiet := time.Duration(0); quiet < listing+(ignoredAfter+4*node.RTT(station))<<c.ignored; quiet += suspectAfter / 4 {
		select {
		case <-begun:
			return nil
		case <-ctx.Done():
			return nil
		case <-time.After(suspectAfter / 4):
		}
		before := received
		if received = node.ReceivedFrom(station); heard.Swap(false) || received-before > exchange.PingBytes || node.Silence(station) > suspectAfter+2*node.RTT(station) {
			quiet = 0
		}
	}
	c.ignored++
	return errIgnored
}

func (c *call) why(err error) any {
	if c.waiting != "" {
		return c.waiting
	}
	return err
}

func (c *call) shareRosters(ctx context.Context, report Report) error {
	if len(report.Roster) > 0 && !bytes.Equal(c.X.Rosters.Roster().Encode(), report.Roster) {
		// This boat knows something that the station doesn't, such as a revocation.
		_ = c.X.ShareRoster(ctx, link.Target{ID: report.Station})
	}
	return nil
}

// settled checks the station's root as far as a boat can, and returns the commits that it is said to hold.
func (c *call) settled(ctx context.Context, report Report) (held []history.Tip, err error) {
	root := report.Root
	if !root.Valid() || root.Bits != c.DB.Empty().Bits {
		return nil, fmt.Errorf("station %s answered with something that is no root of this atlas", report.Station)
	}
	if report.Early {
		return nil, c.X.Store.PutInReserve(root.Chunk())
	}
	left := report.LeftOut()
	parts := slices.DeleteFunc(slices.Clone(c.parts[:len(c.parts)-len(c.heirs)]), func(p history.Part) bool { return left[p.Writer] })
	for _, p := range parts {
		tip, err := root.Tip(ctx, c.DB.Merger().Reader, p.Writer)
		if err != nil {
			return nil, err
		}
		if tip.Seq < p.To {
			return nil, fmt.Errorf("station %s answered with root %s, which lacks commit %d of writer %s", report.Station, root.Hash.Short(), p.To, p.Writer)
		}
		held = append(held, p.EndTip())
	}
	if lacking, err := c.DB.Commits.OwnLacking(ctx, root, parts); err != nil {
		return nil, err
	} else if len(lacking) > 0 {
		return nil, fmt.Errorf("station %s answered with root %s, which has another commit %d of writer %s; sync at another station",
			report.Station, root.Hash.Short(), lacking[0].Seq, lacking[0].Writer)
	}
	// The next call builds on it, and may come to a station that must ask the boat for it.
	return held, c.X.Store.PutInReserve(root.Chunk())
}

// setAside sets aside the commits that stations refuse. It fails if this peer wrote some of them.
func (b Boat) setAside(ctx context.Context, refused []exchange.Refusal) error {
	if len(refused) == 0 {
		return nil
	}
	writers := make([]record.Writer, len(refused))
	for i, r := range refused {
		writers[i] = r.Writer
	}
	b.X.Log.Warn("a station refused commits", "writer", refused[0].Writer, "reason", refused[0].Reason, "runs", len(refused))
	own, err := b.DB.Commits.SetAside(ctx, writers...)
	if err == nil && len(own) > 0 {
		err = fmt.Errorf("the commits of writer %s can't be settled: %s", own[0], refused[slices.Index(writers, own[0])].Reason)
	}
	return err
}

// stuckNotices is how many times in a row, a second apart, a station may say
// that the call is waiting before another is tried.
const stuckNotices = 8

// MaxSetbacks is how often a sync's work may come to nothing before more of it
// no longer counts as progress. The sync then has one more timeout in which to succeed.
const MaxSetbacks = 3

func (c *call) setBack() {
	if c.hopeful {
		c.hopeful, c.setbacks = false, c.setbacks+1
	}
}

var (
	errStuck   = errors.New("the station can't get the call settled")
	errGarbled = errors.New("the station's answer makes no sense")
)

// attempt makes the call to one station. Unless it is resuming, it doesn't wait
// to hear what the station holds before it starts to send.
func (c *call) attempt(ctx context.Context, station member.ID, resuming bool, wait *op.Watchdog) (exchange.Result, error) {
	c.last = station
	var uploading sync.WaitGroup
	defer uploading.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := c.X.Node.Open(ctx, link.Target{ID: station}, exchange.SyncMethod)
	if err != nil {
		return exchange.Result{}, err
	}
	defer stream.Close()
	hello, roster := c.hello, c.X.Rosters.Roster()
	hello.Roster, hello.Stations = roster.Digest(), roster.Listed()
	hello.Leaves = c.NoWait && stream.Lag() > 0
	hello.LacksSeal = !c.X.HasCurrentSeal(hello.Bases[0])
	c.noteSent()
	up := newUpload(c.DB, stream, c.parts)
	repeated, resumed := c.uploaded.Load(), station == c.cutAt && !c.handedOver
	uploading.Go(func() {
		switch err := up.run(ctx, hello, resuming || station == c.X.Self.ID()); {
		case err == nil:
			c.uploaded.Store(true)
		case !errors.Is(err, errStreamEnded):
			cancel(err)
		}
	})
	var heard, slow atomic.Bool
	var long time.Time // since when a long notice has been arriving; news of the call waits behind it
	stream.Watch(0, func() {
		if heard.Store(true); long.IsZero() {
			long = time.Now()
		} else if time.Since(long) > time.Second {
			op.Arriving(ctx, "notices", stream.Arrived())
		}
	})
	if c.X.Self.Role() != member.Station {
		uploading.Go(func() {
			if err := c.awaitDesertion(ctx, station, &slow); err != nil {
				cancel(err)
			}
		})
		uploading.Go(func() {
			if err := c.awaitNeglect(ctx, station, up.heard, &heard); err != nil {
				cancel(err)
			}
		})
	}
	log, logErr := history.LoadRoot(ctx, c.X.Store, hello.Bases[0])
	for stuck, settling := 0, false; stuck < stuckNotices; {
		var n exchange.Notice
		long = time.Time{}
		if err := stream.Recv(&n); err != nil {
			if cause := context.Cause(ctx); cause != nil {
				err = cause
			} else if _, refused := errors.AsType[*link.RemoteError](err); !refused && errors.Is(err, op.ErrBadInput) {
				err = fmt.Errorf("%w: %v", errGarbled, err)
			}
			return exchange.Result{}, err
		}
		if heard.Store(true); len(n.Roster) > 0 {
			if err := c.meetRoster(ctx, station, n.Roster); err != nil {
				return exchange.Result{}, err
			}
			roster = c.X.Rosters.Roster()
		}
		if n.Result != nil {
			return c.checkResult(*n.Result, roster)
		}
		if n.Elsewhere != nil && hello.Movable {
			return exchange.Result{}, sentOn(*n.Elsewhere)
		}
		if n.Slow {
			slow.Store(true)
		}
		if n.Held != nil {
			if !c.begun {
				c.wasAshore = setOf(n.Held.Settled)
			}
			if !c.begun && len(c.parts) > 0 { // on a long link, the dial may have left no time for the upload's first step
				wait.Linger(time.Since(c.began))
			}
			c.begun = true
			up.hear(n.Held)
		}
		if n.Head != nil && c.Prefetcher != nil && c.MaxBytes == 0 {
			c.prefetch(ctx, *n.Head)
		}
		if n.HandedOver && c.NoWait {
			c.handedOver = true
			return exchange.Result{}, nil
		}
		if len(n.Log) > 0 && logErr == nil { // if that fails, the nodes are fetched
			log.Log, logErr = history.PatchLog(ctx, c.X.Store, log.Log, n.Log)
		}
		for _, node := range n.Top {
			if err := c.X.Store.PutInReserve(chunk.New(node)); err != nil {
				return exchange.Result{}, err
			}
		}
		// Sending the same commits again is no progress, and neither is yet another try
		// that has not failed so far, or a call that can't settle would never end.
		// Steps are those of the upload, so news of them that comes after the hand-over is old.
		further := n.Steps == 0 || c.furthest.Passes(uploadTo{station, len(up.heldSoFar().settledRuns)}, n.Steps)
		if n.Working && further && (settling && n.Steps == 0 || !settling && (!repeated || resumed && n.Steps > 0)) && c.setbacks < MaxSetbacks {
			c.hopeful = c.doubt.noteWork(wait, settling && (n.Doubtful || c.doubt.toldToWait)) || c.hopeful
		} else if n.Again && settling && c.setbacks < MaxSetbacks {
			c.doubt.noteRepeat(wait)
		}
		if n.Waiting != "" {
			c.waiting, c.doubt.toldToWait, stuck = n.Waiting, true, stuck+1
			c.setBack()
		} else if n.Working || n.Again {
			stuck = 0
		}
		if n.HandedOver {
			c.handedOver, c.lost, settling = true, false, true
		}
		if n.Lost {
			c.lost, c.lacks, c.toldLost = true, n.Lacks, c.toldLost+1
			// The first notice starts the settling of whatever this boat has of the base.
			if c.endless && c.toldLost >= lostNotices || c.toldLost > 1 && c.BaseIsDisowned != nil && c.BaseIsDisowned() {
				return exchange.Result{}, errStaysLost
			} else if c.endless {
				_ = c.DB.Commits.NoteLostBase(c.lacks) // for status meanwhile; the call's end notes it again
			}
		}
		if n.Place > 0 {
			op.Report(ctx, op.Progress{Stage: fmt.Sprintf("waiting ashore, number %d in the queue", n.Place)})
		} else if settling && n.Working {
			op.Report(ctx, op.Progress{Stage: "settling"})
		}
	}
	return exchange.Result{}, fmt.Errorf("%w: %s", errStuck, c.waiting)
}
