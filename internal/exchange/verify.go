package exchange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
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

// ErrCheckStalled reports that the timeout ended a check whose station had fallen silent.
var ErrCheckStalled = op.Unreachable("no station got on with the check in time")

// verifyAttempts is how many stations are asked, if each is lost before it has a report.
const verifyAttempts = 3

const (
	// NoticeInterval is how often a station reports its progress, also when that hasn't changed.
	NoticeInterval = 250 * time.Millisecond
	// noticeSlack is how long after a notice the next is waited for, though the timeout is over.
	// The station's own timeout ends a little later than the caller's, and only the station can say what is wrong.
	noticeSlack = time.Second
)

// Verify has the shore check a root, led by the given station or, if that is zero, the nearest.
// With no timeout it waits as long as the station does, and the link notices if that dies.
func (x *Exchange) Verify(ctx context.Context, station member.ID, req VerifyRequest) (audit.Report, error) {
	heard := func(advanced bool) {}
	if timeout := op.Timeout(ctx); timeout > 0 {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(context.Canceled)
		heard = watchNotices(ctx, timeout, func() { cancel(op.ErrUnreachable) })
	}
	report, err := x.verify(ctx, station, req, heard)
	if err == op.ErrUnreachable {
		err = ErrCheckStalled
	}
	return report, err
}

// watchNotices calls giveUp once nothing has advanced for the timeout, and nothing has been heard for noticeSlack.
// It counts that silence in short sleeps, so that time in which this process could not run, and so not listen, counts little.
// Where notices have been late before, as on a bad link or a busy station, it allows three times the longest gap, up to five times the slack.
func watchNotices(ctx context.Context, timeout time.Duration, giveUp func()) (heard func(advanced bool)) {
	const sleeps = 20
	var due atomic.Pointer[time.Time]
	var silence, longest atomic.Int32
	due.Store(new(time.Now().Add(timeout)))
	go func() {
		for op.Sleep(ctx, noticeSlack/sleeps) == nil {
			if silence.Add(1) > min(max(sleeps, 3*longest.Load()), 5*sleeps) && time.Now().After(*due.Load()) {
				giveUp()
			}
		}
	}()
	return func(advanced bool) {
		if longest.Store(max(longest.Load(), silence.Swap(0))); advanced {
			due.Store(new(time.Now().Add(timeout)))
		}
	}
}

func (x *Exchange) verify(ctx context.Context, station member.ID, req VerifyRequest, heard func(advanced bool)) (audit.Report, error) {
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
		last, err := x.askToVerify(ctx, to, req, heard)
		if last.Report == nil && context.Cause(ctx) == op.ErrUnreachable {
			x.Health.Failed(to) // so that the next check asks another
		}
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
func (x *Exchange) askToVerify(ctx context.Context, to member.ID, req VerifyRequest, heard func(advanced bool)) (VerifyNotice, error) {
	stream, err := x.Node.Open(ctx, link.Target{ID: to}, VerifyMethod)
	if err != nil {
		return VerifyNotice{}, err
	}
	defer stream.Close()
	var last op.Progress
	for err = stream.Send(req); err == nil; {
		var notice VerifyNotice
		if err = stream.Recv(&notice); err == nil && notice.Progress == nil {
			return notice, nil
		} else if err == nil {
			heard(*notice.Progress != last)
			if *notice.Progress != last {
				last = *notice.Progress
				op.Report(ctx, last)
			}
		}
	}
	if err == io.EOF {
		err = fmt.Errorf("station %s ended its check without a report", to)
	}
	return VerifyNotice{}, err
}
