package gauge

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
)

// A processor is slow if its instructions are, or if the process is often kept from it. The first shows in the time of a
// small fixed task. The second shows when a timer is late although the process has not been computing, so a station that
// is only busy with its own work keeps its speed. That work includes what the kernel, and any tunnel or
// hypervisor, does to carry its bytes.

const (
	// The timer runs for busyStep while the process computes or is kept waiting, and otherwise for idleStep.
	busyStep = 20 * time.Millisecond
	idleStep = 250 * time.Millisecond
	// timerGrace is how late a timer may be on an idle machine.
	timerGrace = 3 * time.Millisecond
	// A process that is kept waiting is taken to have had at least leastUse of the time, as an idle one doesn't show what it could get.
	leastUse = 0.1
	// byteTime is what a byte on a link may cost outside the process. It is a guess for a small virtual machine behind a tunnel.
	byteTime = 10 * time.Nanosecond
)

type processor struct {
	busy    bool
	numbers [256]uint32
}

// A usage is how a process has fared over some time.
type usage struct {
	elapsed, used, denied time.Duration
	computed              time.Duration // like used, but on all cores together
	bytes                 int64         // on the link
}

// add takes one run of a timer, and the processor time that was used meanwhile.
func (u *usage) add(step, elapsed, used time.Duration) {
	u.computed, used = u.computed+used, min(used, elapsed)
	u.elapsed, u.used = u.elapsed+elapsed, u.used+used
	if late := elapsed - step - timerGrace; late > 0 {
		u.denied += time.Duration(float64(late) * float64(elapsed-used) / float64(elapsed))
	}
}

// carried counts the time that so many bytes on the link explain as used, rather than denied.
func (u *usage) carried(bytes int64) {
	u.bytes += bytes
	own := min(time.Duration(bytes)*byteTime, u.denied)
	u.used, u.denied = u.used+own, u.denied-own
}

// share is how much the process got of the time that it wanted.
func (u usage) share() float64 {
	got := max(float64(u.used), leastUse*float64(u.elapsed), 1)
	return got / (got + float64(u.denied))
}

// speed is how many such tasks a thread could have done each second.
func (u usage) speed(task time.Duration) uint32 {
	return clamp(1 + u.share()/max(task, time.Microsecond).Seconds())
}

// watch returns how the process fares from now until some time, and how long the fixed task usually takes.
func (p *processor) watch(ctx context.Context, until time.Time) (u usage, task time.Duration) {
	var tasks []time.Duration
	for len(tasks) == 0 || time.Until(until) > busyStep/2 && ctx.Err() == nil {
		step := max(min(idleStep, time.Until(until)), busyStep)
		if p.busy {
			step = busyStep
		}
		began, used := time.Now(), processorTime()
		_ = op.Sleep(ctx, step) // the caller looks at ctx
		u.add(step, time.Since(began), processorTime()-used)
		p.busy, tasks = float64(u.used+u.denied) > leastUse*float64(u.elapsed), append(tasks, min(p.timeTask(), p.timeTask()))
	}
	slices.Sort(tasks)
	return u, tasks[len(tasks)/2]
}

// timeTask mixes some numbers, for about ten microseconds. It takes as long after a sleep, as it has no branch to learn.
// The numbers are one goroutine's, and the race detector would make this many times as costly.
//
//go:norace
func (p *processor) timeTask() time.Duration {
	began := time.Now()
	for round := range uint32(32) {
		for i, x := range &p.numbers {
			p.numbers[i] = (x^x>>15)*0x2c1b3c6d + round + uint32(i)
		}
	}
	return time.Since(began)
}
