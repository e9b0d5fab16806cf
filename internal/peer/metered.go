package peer

import (
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/keep"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// What a sync is reckoned to cost besides its data. journal/what-a-call-costs.md has the measurements.
const (
	// callBytes is a handshake, a hello and the directory's questions.
	callBytes = 3 << 10
	// Each full packet has 52 bytes of headers, and each second one is acknowledged by as many.
	headerShare, ackShare = 25, 54
)

// onTheLink returns what it takes, each way, to carry some bytes up and some down.
func onTheLink(up, down int64) (_, _ *int64) {
	return new(callBytes + up + up/headerShare + down/ackShare), new(callBytes + down + down/headerShare + up/ackShare)
}

// dryRun says what a sync would carry. With no station in reach, or with a boat, it knows only what would go up.
func (p *Peer) dryRun(ctx context.Context, o SyncOptions, next *keep.Prefetch) (SyncResult, error) {
	defer p.DB.Work()()
	sent, received := p.Node.Carried()
	outlook, err := p.Boat.Outlook(ctx)
	if err != nil {
		return SyncResult{}, err
	}
	holdings := p.DB.Commits.Holdings()
	head, err := p.DB.Roots.Name(ctx, holdings.Head)
	if err != nil {
		return SyncResult{}, err
	}
	backlog, err := p.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return SyncResult{}, err
	}
	result := SyncResult{
		DryRun: true, Root: head.Hash.String(), Settled: holdings.Head.IsSettled(), Commits: outlook.Commits, Edits: outlook.Edits,
		Carried: backlog.Carried, SetAside: backlog.Aside,
	}
	result.UpBytes, _ = onTheLink(outlook.Bytes, 0)
	ctx, station, inPort, err := p.stationInReach(ctx, o.Peer)
	if err == nil && inPort {
		_, before := p.Node.Traffic()
		root, err := p.Boat.Rehearse(ctx, station, &outlook)
		if err != nil {
			return SyncResult{}, err
		}
		_, down := p.Node.Traffic()                          // the call itself brings the same log
		if down -= before; o.NoWait && outlook.Commits > 0 { // its filters' data comes as it is at the head
			if root, err = p.DB.Base(ctx, holdings.Head); err != nil {
				return SyncResult{}, err
			}
			down = 0
		}
		data, err := p.DB.Keeper.WeighRefresh(ctx, root, next, !o.Quick && !o.NoWait)
		if down += data; err != nil {
			return SyncResult{}, err
		}
		entries, err := p.weighDirectory(ctx)
		if down += entries; err != nil {
			return SyncResult{}, err
		}
		result.UpBytes, result.DownBytes = onTheLink(outlook.Bytes, down)
	}
	nowSent, nowReceived := p.Node.Carried()
	result.SentBytes, result.ReceivedBytes = nowSent-sent, nowReceived-received
	return result, err
}

// weighDirectory returns about how many bytes the new shared tags and names take.
func (p *Peer) weighDirectory(ctx context.Context) (bytes int64, err error) {
	if p.IsStation() {
		return 0, nil
	}
	err = p.Exchange.Insist(ctx, "weigh the directory", func(ctx context.Context, station member.ID) (err error) {
		bytes, err = p.Directory.Weigh(ctx, station)
		return err
	})
	return bytes, err
}

// stationInReach reports whether a sync with an address, or with none, would be a port call that is answered.
func (p *Peer) stationInReach(ctx context.Context, addr string) (_ context.Context, station member.ID, ok bool, err error) {
	if addr == "" {
		if ctx = p.offlineUnless(ctx, "", p.Directory.Probe); core.IsOffline(ctx) {
			return ctx, station, false, nil
		}
	}
	partner, err := p.Partner(ctx, link.Target{Addr: addr})
	if errors.Is(err, op.ErrUnreachable) {
		return ctx, station, false, nil
	}
	return ctx, partner.ID, partner.Role == member.Station, err
}

// limitBytes returns a context that ends once the link has carried about so many bytes, unless that is 0. The caller
// must pass end its error, and gets that of the limit if that was reached.
func (p *Peer) limitBytes(ctx context.Context, bytes int64) (_ context.Context, end func(error) error) {
	if bytes == 0 {
		return ctx, func(err error) error { return err }
	}
	reached := op.Unreachable("%w of %d bytes; sync again to go on from there", keep.ErrCutOff, bytes)
	ctx, cancel := context.WithCancelCause(ctx)
	lift := p.Node.Limit(bytes, func() { cancel(reached) })
	return ctx, func(err error) error {
		defer cancel(nil)
		if lift(); context.Cause(ctx) == reached {
			return reached
		}
		return err
	}
}

// wantsPadding reports whether a call is likely to be followed by a large query on its connection, and its bytes to be
// cheap. A boat with kept areas has its data.
func (p *Peer) wantsPadding() bool {
	kept, _ := p.DB.Views.Kept()
	return p.IsServing() && len(kept) == 0 && !p.Syncer.metered.Load()
}
