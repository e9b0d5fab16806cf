package custody

import (
	"context"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

// Marks and the store's index say what was once written. A sector may have gone bad since, or a file been deleted.
// So before a station gives up a whole copy or retires, and for a check of all copies, the others read theirs. No read
// counts for a later request. This is the reading end, and proof.go has the asking one.
var vouchMethod = link.Method{Name: "vouch", MaxConcurrent: 4, MaxBytes: 64 << 20, Bulk: true}

// A vouchRequest says what to read. It is answered by an empty vouchAnswer now and then, and last by one that is Done.
type vouchRequest struct {
	Holds   holdsRequest
	Roots   []chunk.Hash `cbor:",omitempty"` // with their logs and top trees, unless they are collected
	Commits bool         `cbor:",omitempty"` // all runs in its custody
	OldLogs bool         `cbor:",omitempty"` // what it has of the logs of the collected roots in its custody
}

type vouchAnswer struct {
	Done   bool        `cbor:",omitempty"`
	Holds  holdsAnswer `cbor:",omitzero"`
	Unread int         `cbor:",omitempty"` // how many roots, runs and logs beyond Holds could not be read
	Damage []string    `cbor:",omitempty"` // what was damaged, and not just absent
}

func (pr *prover) serveVouch(ctx context.Context, stream *link.Stream) error {
	var req vouchRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	told := time.Now()
	a, err := pr.vouch(ctx, req, func() {
		if time.Since(told) > exchange.NoticeInterval {
			_, told = stream.Send(vouchAnswer{}), time.Now() // a cut stream ends ctx
		}
	})
	if err != nil {
		return err
	}
	return stream.Send(a)
}

// vouch reads all that a request names, and calls step for each chunk. The station fetches again what it fails to read.
func (pr *prover) vouch(ctx context.Context, req vouchRequest, step func()) (a vouchAnswer, err error) {
	if err := pr.store.CheckFiles(); err != nil {
		return a, err
	}
	r := pr.checks.NewReader(ctx, step)
	count := func(read bool) error {
		if !read {
			a.Unread++
		}
		return context.Cause(ctx)
	}
	for i := 0; i < len(req.Roots) && err == nil; i++ {
		err = count(pr.db.IsCollected(req.Roots[i]) || r.Root(ctx, req.Roots[i]))
	}
	if runs := (history.RunIndex{Store: pr.store}); req.Commits && err == nil {
		err = runs.EachInParts(func(run history.Info) error {
			return count(!pr.InCustody(run.Key()) || r.Run(ctx, run))
		})
	}
	if req.OldLogs && err == nil {
		_, err = pr.names.EachCollected(nil, func(named history.Named) error {
			return count(!pr.InCustody(named.Hash[:]) || r.OldLog(ctx, named.Hash))
		})
	}
	if len(req.Holds.Segments)+len(req.Holds.Runs) > 0 && err == nil {
		a.Holds, err = pr.answerHolds(ctx, req.Holds, r.Segment, r.Run)
	}
	a.Done, a.Damage = true, r.Damage.Problems
	return a, err
}
