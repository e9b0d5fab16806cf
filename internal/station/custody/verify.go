package custody

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// serveVerify leads the custodians in a check of a root.
func (cu *Custodian) serveVerify(ctx context.Context, stream *link.Stream) error {
	var req exchange.VerifyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	ctx, stop := sendProgress(op.WithTimeout(ctx, req.Timeout), stream)
	cu.log.Info("verifying", "root", req.Root.Hash.Short(), "for", stream.Peer().ID)
	report, err := cu.verify(ctx, req)
	stop()
	if errors.Is(err, op.ErrUnreachable) {
		return stream.Send(exchange.VerifyNotice{Unreachable: err.Error()})
	} else if errors.Is(err, chunk.ErrDiskFull) || chunk.IsNoSpace(err) {
		return op.Unreachable("it can't lead the check: %v", err) // so the caller asks another
	} else if err != nil {
		return err
	}
	return stream.Send(exchange.VerifyNotice{Report: &report})
}

// sendProgress tells the caller how far the work under the returned context is: at once, at the end of each stage, and at intervals.
// So the caller can tell a station that waits for others from one that has stopped.
func sendProgress(ctx context.Context, stream *link.Stream) (_ context.Context, stop func()) {
	var mu sync.Mutex
	var latest op.Progress
	send := func() { _ = stream.Send(exchange.VerifyNotice{Progress: &latest}) } // a cut stream ends ctx
	ticking, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ok := true; ok; ok = op.Sleep(ticking, exchange.NoticeInterval) == nil {
			mu.Lock()
			send()
			mu.Unlock()
		}
	})
	return op.WithProgress(ctx, func(p op.Progress) {
		mu.Lock()
		defer mu.Unlock()
		if latest = p; p.Done == p.Total {
			send()
		}
	}), func() { cancel(); wg.Wait() }
}

func (cu *Custodian) verify(ctx context.Context, req exchange.VerifyRequest) (audit.Report, error) {
	down := func() []member.ID {
		return slices.DeleteFunc(peers.Others(cu.x), func(id member.ID) bool { return !cu.x.Health.Down(id) })
	}
	c, reporting := verifier{self: cu.self, roster: cu.roster, down: down, ask: cu.askToAudit}, ctx
	var fetched atomic.Int64
	ctx = op.WithAdvances(ctx, func() { // the caller must hear of all that renews this station's timeout
		if !c.reading.Load() {
			op.Report(reporting, op.Progress{Stage: "fetching the log and top tree", Done: fetched.Add(1)})
		}
	})
	named, err := cu.db.Roots.ResolveUnproved(ctx, req.Root.Hash.String()) // that is for the caller to do
	if err != nil {
		return audit.Report{}, err
	}
	report, err := cu.db.Roots.Verify(ctx, named.Version, func(ctx context.Context, root history.Root, report *roots.Report) error {
		if root != req.Root {
			return op.BadInput("%s is not a settled root", req.Root.Hash.Short())
		}
		err := cu.db.Roots.CheckTreesBy(ctx, root, report, c.read)
		if err == nil && req.AllCopies && len(report.Problems) == 0 {
			if err = c.readOtherCopies(ctx); err == nil && len(c.damage.Problems) == 0 {
				err = cu.awaitSafe(ctx, root, &c.damage)
			}
		}
		return err
	})
	report.Include(c.damage)
	err = report.Despite(err)
	return report.Report, err
}
