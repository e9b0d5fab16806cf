package intake

import (
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// An honest queue, or one epoch, may take any time. So a station whose call has used half its patience opens a stream
// to the partner. While that says that its side has an epoch of the call's lane in hand, the wait is not counted.
//
// A sequencer could still give it the same work again and again, or serve all calls but one. An honest one puts all small
// calls into its next epoch. It takes each station's large calls in turn, so no more of those pass than there are stations.

// freeTries covers the epochs that were cut before a call came, and those that faults make a sequencer begin again.
const freeTries = 12

// passing counts the epochs of one lane that a call has waited for.
type passing struct {
	partner      member.ID
	last         epoch.InHand
	tries, calls int // the calls are those of the tries that were not free, apart from the last
}

// excuses takes a partner's word, and reports whether an honest sequencer could still be keeping the call waiting.
func (p *passing) excuses(partner member.ID, word epoch.InHand, mostCalls int) bool {
	if word.Try == 0 {
		return false
	}
	if partner != p.partner || word != p.last {
		if p.tries++; p.tries > freeTries+1 {
			p.calls += min(max(p.last.Calls, 1), mostCalls)
		}
		p.partner, p.last = partner, word
	}
	return p.calls < mostCalls
}

// isExcused goes by the partner, if that is another station and works for the same sequencer.
func (in *Intake) isExcused(w *wait) bool {
	p := in.peers[in.partner]
	if p == nil || p.id == in.awaited || p.id == in.sequencer || p.says.Sequencer != in.sequencer {
		return false
	}
	return (w.long || w.depends) && w.passed.large.excuses(p.id, p.says.Large, in.stations) || w.passed.small.excuses(p.id, p.says.Small, 1)
}

// passed has both lanes. A large call waits for the small one too, as its rebase is there.
type passed struct{ small, large passing }
