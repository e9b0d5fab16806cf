package sequencer

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// Calls that don't need a lost segment must not wait for it. So the sequencer remembers which segments jobs have not found,
// and while there are any, or a group may be down, it has each small epoch trace which of its calls need what.
// An epoch that fails is then parted once, and not halved again and again. A small one that waits steps aside.

const (
	// A segment that no job has lacked for lackMemory is waited for afresh.
	lackMemory = time.Minute
	maxLacks   = 1 << 12
	// A small epoch steps aside once it has lacked old segments for asideAfter, in which one lost share is usually made again.
	// One whose calls have done so before is only given a try.
	asideAfter      = 5 * time.Second
	asideAgainAfter = time.Second
	// asideCompany is the company of the calls that have stepped aside. No other call has it.
	asideCompany = maxCalls
)

type lack struct{ first, last epoch.Time }

func (f *fleet) noteLacked(now epoch.Time, segments []chunk.Hash) {
	for _, h := range segments {
		if l, known := f.lacks[h]; known {
			f.lacks[h] = lack{l.first, now}
		} else if len(f.lacks) < maxLacks {
			f.lacks[h] = lack{now, now}
		}
	}
}

func (f *fleet) forgetLacks(now epoch.Time) {
	maps.DeleteFunc(f.lacks, func(_ chunk.Hash, l lack) bool { return now-l.last > lackMemory })
}

func (f *fleet) LackedSince(since epoch.Time, segments []chunk.Hash) epoch.Time {
	for _, h := range segments {
		if l, known := f.lacks[h]; known {
			since = min(since, l.first)
		}
	}
	return since
}

// mayHaveLost reports whether some segments may be out of reach.
func (f *fleet) mayHaveLost() bool { return f.mends || len(f.lacks) > 0 || len(f.Down()) >= f.Copies() }

// part sorts an epoch's calls by whether they need a segment that is out of reach. Some call always may.
func (f *flight) part() (cleared, suspects, blocked []*call) {
	verdicts := f.assembler.Needs()
	for _, c := range f.calls {
		switch c.need = verdicts[epoch.NameOfRuns(c.Runs)]; c.need {
		case assembler.NeedsNone:
			cleared = append(cleared, c)
		case assembler.NeedsLost, assembler.NeedsGroup:
			blocked = append(blocked, c)
		default:
			suspects = append(suspects, c)
		}
	}
	if len(cleared) == len(f.calls) {
		return nil, cleared, nil
	}
	return cleared, suspects, blocked
}

// keepTogether has some calls cut so many at a time, and without those that come later, which may be at fault too.
func keepTogether(calls []*call, company int) {
	for _, c := range calls {
		c.company = company
	}
}

// stepAside is called at each tick. If other calls wait for a small epoch that lacks old segments, it gives that
// up, and puts the calls that may need those at the back of the queue. A rebase has its own way past (overtake).
func (s *Sequencer) stepAside() {
	l := &s.small
	i := slices.IndexFunc(l.flights, func(f *flight) bool { return f.assembler != nil && f.assembler.LacksAny() })
	if i < 0 || slices.ContainsFunc(l.flights, func(f *flight) bool { return f.onto != nil }) {
		return
	}
	f, isNew := l.flights[i], func(c *call) bool { return c.company != asideCompany }
	if f.lacking += epoch.TickInterval; f.lacking < asideAgainAfter || f.lacking < asideAfter && slices.ContainsFunc(f.calls, isNew) {
		return
	}
	cleared, suspects, blocked := f.part()
	if len(cleared) == 0 && !slices.ContainsFunc(l.queue, isNew) &&
		!slices.ContainsFunc(l.flights[i+1:], func(later *flight) bool { return slices.ContainsFunc(later.calls, isNew) }) &&
		(f.assembler.Traces || len(f.calls) < 2 || !s.mayHaveLost()) {
		return
	}
	if slices.ContainsFunc(f.calls, isNew) {
		s.out.Do(epoch.Overdue{Text: "some small calls wait for an old segment, and the others go first", Awaited: f.assembler.Lacks()})
	}
	aside := append(suspects, blocked...)
	keepTogether(cleared, len(cleared))
	keepTogether(aside, asideCompany)
	f.calls = cleared
	s.abandon(l, i)
	l.queue = append(l.queue, aside...)
}

// awaitTop takes the epoch at place i of a lane, which has failed. If lost top nodes that it may have needed are being made
// again, the lane waits for that, and reports so. Its calls would otherwise be told that they are getting nowhere.
func (s *Sequencer) awaitTop(l *lane, i int) bool {
	at := slices.IndexFunc(s.replays, func(r *replay) bool {
		return r.flight != nil && r.flight.assembler != nil && r.flight.assembler.RemakeRoot != nil && r.repeats[&s.anyRemaking] == 0 && s.wants(r)
	})
	if f := l.flights[i]; at < 0 || f.failed().Kind != epoch.Broken || f.onto != nil {
		return false
	}
	l.awaits = s.replays[at]
	s.out.Do(epoch.Overdue{Text: "an epoch is put off until a replay has ended", Awaited: l.flights[i].failed().Why})
	s.abandon(l, i)
	return true
}
