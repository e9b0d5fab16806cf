package link

import (
	"sync"
	"time"

	"tidewater/internal/net/member"
)

// A boat can't tell a link that is down from one that carries five packets a second. Once that has a queue, each answer
// comes too late and costs a reset too, so the boat's SYNs alone could keep it jammed.
const (
	// synPace is how often a boat may send the stations a SYN in the long run, while none answers.
	synPace = 500 * time.Millisecond
	// synBurst is how many more it may send, which is enough for one widest race.
	synBurst = 80
	// mostSYNs is how many the kernel sends for the longest connect.
	mostSYNs = 7
)

// A synBudget has what a boat has sent since a station's address last answered.
type synBudget struct {
	mu   sync.Mutex
	paid time.Time // when it will have been paid for
	turn time.Time // when a connect that is not urgent last went beyond the budget
}

// takeTurn lets one more SYN go at each synPace. The first few flights can keep the budget spent, and their stations may be down.
func (b *synBudget) takeTurn() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.turn) < synPace {
		return 0
	}
	b.turn = time.Now()
	return oneSYN
}

// take returns how long a connect may last: life, or 0 if the budget is spent. An urgent one then still gets one SYN.
func (b *synBudget) take(life time.Duration, urgent bool) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(time.Until(b.paid), 0)
	if owed > synBurst*synPace {
		if life = oneSYN; !urgent {
			return 0
		}
	}
	syns := min(1+life/time.Second, mostSYNs)
	b.paid = time.Now().Add(min(owed+syns*synPace, (synBurst+2*mostSYNs)*synPace))
	return life
}

func (b *synBudget) answered() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.paid = time.Time{}
}

// allowed returns how long a flight's next connect may last, or 0 if it must wait.
func (f *flight) allowed(life time.Duration, rank int64) time.Duration {
	if !f.isToShore() || f.node.ShoreHeardSince(time.Now().Add(-seaTimeout)) {
		return life
	}
	if life = f.node.syns.take(life, rank <= firstWave); life == 0 {
		return f.node.syns.takeTurn()
	}
	return life
}

func (f *flight) isToShore() bool {
	_, station := f.node.rosters.Roster().Station(f.to.ID)
	return station && f.node.self.Role() != member.Station
}
