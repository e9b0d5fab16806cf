package custody

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/audit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// auditMethod has a custodian read its share of a root that is being verified. It fetches none of it.
var auditMethod = link.Method{Name: "audit", MaxBytes: 64 << 20}

// An auditRequest is answered by one audited for each segment, in any order.
type auditRequest struct {
	Order      audit.Order
	HashesOnly bool          // another copy has been through the rest, and equal hashes mean equal bytes
	Gather     time.Duration // for how long answers may be gathered into one message
}

type audited struct {
	Finding audit.Finding `cbor:"1,keyasint"`
	Lacking bool          `cbor:"2,keyasint,omitempty"`
	Damage  string        `cbor:"3,keyasint,omitempty"` // to this copy
}

// auditStall is how long a custodian may answer for no segment before its share goes to others.
const auditStall = 30 * time.Second

// askToAudit passes answered as many answers as the request has segments, or fails.
func (pr *prover) askToAudit(ctx context.Context, id member.ID, req auditRequest, answered func(audited) error) error {
	ctx, timeout := op.Wait(op.WithTimeout(ctx, auditStall))
	defer timeout.End()
	stream, err := pr.x.Node.Open(ctx, link.Target{ID: id}, auditMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	err = stream.Send(req)
	for i := 0; i < len(req.Order.Segments) && err == nil; i++ {
		var answer audited
		if err = stream.Recv(&answer); err == nil {
			timeout.Advanced()
			err = answered(answer)
		}
	}
	return err
}

func (pr *prover) serveAudit(ctx context.Context, stream *link.Stream) error {
	var req auditRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	reader := audit.NewReader(ctx, req.Order, fetch.Reader{Store: pr.store}, pr.reader)
	read := reader.Read
	if req.HashesOnly {
		read = func(ctx context.Context, i int) (audit.Finding, error) {
			return audit.Finding{}, prolly.Walk(ctx, pr.store, req.Order.Segments[i:i+1], nil, nil, func(prolly.Subtree, *prolly.Node) error { return nil })
		}
	}
	var sending sync.Mutex
	var sent time.Time
	return settle.Each(ctx, len(req.Order.Segments), func(ctx context.Context, i int) error {
		var answer audited
		err := pr.inAuditTurn(ctx, func() (err error) {
			answer.Finding, err = read(ctx, i)
			return err
		})
		pr.checks.AuditIfMissing(req.Order.Segments[i].Hash, err)
		if missing, ok := errors.AsType[*chunk.MissingError](err); ok && missing.Damaged {
			answer.Damage = missing.Error()
		} else if answer.Lacking = ok; !ok && err != nil {
			return err
		}
		answer.Finding.Segment = i
		sending.Lock()
		defer sending.Unlock()
		if time.Since(sent) < req.Gather {
			return stream.Queue(answer)
		}
		sent = time.Now()
		return stream.Send(answer)
	})
}

// inAuditTurn runs f. However many members are verifying, together they get a fifth of a station that has calls to serve.
func (pr *prover) inAuditTurn(ctx context.Context, f func() error) error {
	select {
	case pr.auditors <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-pr.auditors }()
	began := time.Now()
	if err := f(); err != nil {
		return err
	}
	return pace.GiveWay(ctx, pr.servingCalls, pace.Rest*time.Since(began))
}
