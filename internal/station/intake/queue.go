package intake

import (
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// An honest queue, or one epoch, may take any time. So a station whose call has used half its patience opens a stream
// to the partner. While that says that its side has large work in hand for this sequencer, the wait is not counted.
//
// A sequencer could still give it the same work again and again, or serve all calls but one. An honest one takes each
// station's calls in turn, so after a few epochs no more calls may pass than there are stations.

// freeTries covers the epochs that were cut before a call came, and those that faults make a sequencer begin again.
const freeTries = 12

// passing counts the large epochs that a call has waited for.
type passing struct {
	partner      member.ID
	last         epoch.LargeWork
	tries, calls int // the calls are those of the tries that were not free, apart from the last
}

// excuses takes a partner's word, and reports whether an honest sequencer could still be keeping the call waiting.
func (p *passing) excuses(partner member.ID, work epoch.LargeWork, stations int) bool {
	if work.Try == 0 {
		return false
	}
	if partner != p.partner || work != p.last {
		if p.tries++; p.tries > freeTries+1 {
			p.calls += min(max(p.last.Calls, 1), stations)
		}
		p.partner, p.last = partner, work
	}
	return p.calls < stations
}

// partnersWork returns what the partner says, if that is another station and works for the same sequencer.
func (e *election) partnersWork() epoch.LargeWork {
	if p := e.peers[e.partner]; p != nil && p.id != e.awaited && p.id != e.sequencer && p.says.Sequencer == e.sequencer {
		return p.says.Work
	}
	return epoch.LargeWork{}
}
