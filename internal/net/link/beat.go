package link

import "time"

// Beat is the step of a peer's routine timers. To wake a process costs more than most of them do, so they end together.
// Each node has its own phase. See journal/one-beat.md.
const Beat = 100 * time.Millisecond

// OnBeat shortens a wait, by less than one Beat, so that it ends with this peer's other routine ones.
// A loop that waits for a whole number of beats keeps that period.
func (n *Node) OnBeat(wait time.Duration) time.Duration { return onBeat(time.Since(n.born), wait) }

func onBeat(age, wait time.Duration) time.Duration {
	if short := wait - (age+wait)%Beat; short > 0 {
		return short
	}
	return wait
}
