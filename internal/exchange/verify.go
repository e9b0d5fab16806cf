package exchange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// VerifyMethod has a station lead the custodians in a check of a root. Any member
// may ask, as any may read everything; custodians bound what it costs them.
var VerifyMethod = link.Method{Name: "verify", Least: member.Reader, MaxConcurrent: 1, MaxBytes: 1 << 10}

// A VerifyRequest is answered by VerifyNotices.
type VerifyRequest struct {
	Root      history.Root
	AllCopies bool
	Timeout   time.Duration // to wait for custodians without getting anywhere; 0 for the default
}

// A VerifyNotice is progress or, last of all, one of the other two.
type VerifyNotice struct {
	Progress    *op.Progress  `cbor:"1,keyasint,omitempty"`
	Report      *audit.Report `cbor:"2,keyasint,omitempty"`
	Unreachable string        `cbor:"3,keyasint,omitempty"` // what could not be read in time
}

// verifyAttempts is how many stations are asked, if each is lost before it has a report.
const verifyAttempts = 3

// noticeSlack is how late a notice may be: a station holds progress back for a moment, and says why when its own timeout ends.
const noticeSlack = 400 * time.Millisecond

// Verify has the shore check a root, led by the given station or, if that is zero, the nearest.
// With no timeout it waits as long as the station does, and the link notices if that dies.
func (x *Exchange) Verify(ctx context.Context, station member.ID, req VerifyRequest) (audit.Report, error) {
	if timeout := op.Timeout(ctx); timeout > 0 {
		waitCtx, patience := op.Wait(op.WithTimeout(ctx, timeout+noticeSlack))
		defer patience.End()
		outer := ctx
		ctx = op.WithProgress(waitCtx, func(p op.Progress) { patience.Advanced(); op.Report(outer, p) })
	}
	report, err := x.verify(ctx, station, req)
	if err == op.ErrUnreachable {
		err = op.Unreachable("no station got on with the check in time")
	}
	return report, err
}

func (x *Exchange) verify(ctx context.Context, station member.ID, req VerifyRequest) (audit.Report, error) {
	for attempt := 1; ; attempt++ {
		to := station
		err := Retry(ctx, "reach a station", func(ctx context.Context, _ func()) (done bool, err error) {
			if station == (member.ID{}) {
				to, err = x.Nearest(ctx)
			}
			return !errors.Is(err, op.ErrUnreachable), err
		})
		if err != nil {
			return audit.Report{}, err
		}
		last, err := x.askToVerify(ctx, to, req)
		switch {
		case last.Report != nil:
			return *last.Report, nil
		case err == nil:
			return audit.Report{}, op.Unreachable("%s", last.Unreachable)
		case !errors.Is(err, op.ErrUnreachable) || attempt == verifyAttempts || ctx.Err() != nil:
			return audit.Report{}, err
		}
		x.Health.Failed(to)
	}
}

// askToVerify returns the last notice.
func (x *Exchange) askToVerify(ctx context.Context, to member.ID, req VerifyRequest) (VerifyNotice, error) {
	stream, err := x.Node.Open(ctx, link.Target{ID: to}, VerifyMethod)
	if err != nil {
		return VerifyNotice{}, err
	}
	defer stream.Close()
	for err = stream.Send(req); err == nil; {
		var notice VerifyNotice
		if err = stream.Recv(&notice); err == nil && notice.Progress == nil {
			return notice, nil
		} else if err == nil {
			op.Report(ctx, *notice.Progress)
		}
	}
	if err == io.EOF {
		err = fmt.Errorf("station %s ended its check without a report", to)
	}
	return VerifyNotice{}, err
}
