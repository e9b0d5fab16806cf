package sequencer

import "slices"

// farSmaller is by what factor a call must be smaller than the mean of those that wait, to pass them.
const farSmaller = 8

// letSmallerPass returns the most edits that the small lane's next epoch may take. While more wait than it can, every
// other epoch is for the calls that are far smaller than the rest, and this moves those to the head of the queue.
// An epoch of their own is soon made, and costs the others little.
func (l *lane) letSmallerPass() uint64 {
	var all, few uint64
	for _, c := range l.queue {
		all += c.Edits()
	}
	halving := slices.ContainsFunc(l.queue, func(c *call) bool { return c.company > 0 })
	if l.passed || halving || all <= smallEdits {
		l.passed = false
		return smallEdits
	}
	var smaller, rest []*call
	for _, c := range l.queue {
		if c.Edits() <= all/uint64(len(l.queue))/farSmaller {
			smaller, few = append(smaller, c), few+c.Edits()
		} else {
			rest = append(rest, c)
		}
	}
	if l.passed = len(smaller) > 0; !l.passed {
		return smallEdits
	}
	l.queue = append(smaller, rest...)
	return min(few, smallEdits)
}
