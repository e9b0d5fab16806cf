package exchange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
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
	// maxOverrun is how long after the timeout a silence of more than noticeSlack is still put up with.
	maxOverrun = 1250 * time.Millisecond
	// leastTry is the timeout of a try for which the others have left no time.
	leastTry = 750 * time.Millisecond
)

// Verify has the shore check a root, led by the given station or, if that is zero, the nearest.
// With no timeout it waits as long as the station does, and the link notices if that dies.
func (x *Exchange) Verify(ctx context.Context, station member.ID, req VerifyRequest) (audit.Report, error) {
	heard := func(more time.Duration) {}
	if timeout := op.Timeout(ctx); timeout > 0 {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(context.Canceled)
		overrun := maxOverrun
		if station == x.Self.ID() { // its own notices are late only if the machine is busy
			overrun = math.MaxInt64
		}
		heard = watchNotices(ctx, timeout, overrun, func() { cancel(op.ErrUnreachable) })
	}
	report, err := x.verify(ctx, station, req, heard)
	if err == op.ErrUnreachable {
		err = ErrCheckStalled
	}
	return report, err
}

// watchNotices calls giveUp once the timeout is over, with any more time that notices have earned, and nothing has been heard for noticeSlack.
// It counts that silence in short sleeps, so that time in which this process could not run, and so not listen, counts little.
// Where notices have been late before, as on a bad link or a busy station, it allows three times the longest gap,
// up to five times the slack, but only within the overrun.
func watchNotices(ctx context.Context, timeout, overrun time.Duration, giveUp func()) (heard func(more time.Duration)) {
	const sleeps = 20
	var due atomic.Pointer[time.Time]
	var silence, longest atomic.Int32
	due.Store(new(time.Now().Add(timeout)))
	go func() {
		for op.Sleep(ctx, noticeSlack/sleeps) == nil {
			silent, over := silence.Add(1), time.Since(*due.Load())
			if over > 0 && silent > sleeps && (silent > min(3*longest.Load(), 5*sleeps) || over > overrun) {
				giveUp()
			}
		}
	}()
	return func(more time.Duration) {
		longest.Store(max(longest.Load(), silence.Swap(0)))
		if until := time.Now().Add(more); more > 0 && until.After(*due.Load()) {
			due.Store(&until)
		}
	}
}

// A pass is one of a check's runs over some segments. Several in a row may have the same stage.
type pass struct {
	root   chunk.Hash
	stage  string
	number int
}

// verify runs the command's clock through all its tries. It tells heard how long each notice leaves the check.
func (x *Exchange) verify(ctx context.Context, station member.ID, req VerifyRequest, heard func(more time.Duration)) (audit.Report, error) {
	ctx = op.Begin(op.WithTimeout(ctx, cmp.Or(op.Read(ctx).Timeout, req.Timeout)))
	defer op.Spend(ctx)()
	for attempt := 1; ; attempt++ {
		to := station
		err := RetryWatched(ctx, "reach a station", func(ctx context.Context, wait *op.Watchdog) (done bool, err error) {
			if station == (member.ID{}) {
				to, err = x.Nearest(ctx)
			}
			if err == nil {
				wait.GiveUp() // a sign of life is no progress
			}
			return !errors.Is(err, op.ErrUnreachable), err
		})
		if err != nil {
			return audit.Report{}, err
		}
		if clock := op.Read(ctx); attempt > 1 {
			req.Timeout = max(clock.Left(), min(clock.Timeout, leastTry))
		}
		var before op.Progress
		passes := map[string]int{}
		last, err := x.askToVerify(ctx, to, req, func(p op.Progress) {
			if p == before {
				heard(0)
				return
			} else if p.Stage != before.Stage || before.Done == before.Total {
				passes[p.Stage]++
			}
			if before = p; op.Reached(ctx, pass{req.Root.Hash, p.Stage, passes[p.Stage]}, p.Done) {
				heard(op.Read(ctx).Timeout)
			} else {
				heard(op.Read(ctx).Left())
			}
			op.Report(ctx, p)
		})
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

// askToVerify returns the last notice, and passes told the others.
func (x *Exchange) askToVerify(ctx context.Context, to member.ID, req VerifyRequest, told func(op.Progress)) (VerifyNotice, error) {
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
			told(*notice.Progress)
		}
	}
	if err == io.EOF {
		err = fmt.Errorf("station %s ended its check without a report", to)
	}
	return VerifyNotice{}, err
}
