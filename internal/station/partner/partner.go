// Package partner is the state machine with which a station leads the side that the sequencer is not on.
//
// The sequencer appoints it, and assigns it each epoch: a base and some runs. That is all the sequencer's word, and the
// partner believes none of it. It takes as a base only a sealed root, or its own result under the same sides. It
// makes its own plan, and has its own assembler give out jobs to the stations of its side, which have streams to it (crew.go).
// Then it signs the root that it has come to, without having been told the sequencer's.
//
// It decides nothing about calls, and doesn't make lost segments again once it has its root: the other side has them too.
// If it can't finish, it says why, and the sequencer decides what follows.
package partner

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
)

// A Partner is on every station, and does next to nothing unless it is appointed.
type Partner struct {
	out *epoch.Outbox
	now epoch.Time
	crew

	sequencer   member.ID // zero unless it is appointed
	appointment epoch.Appointment
	flights     []*flight // in the order of their assignments
	numbered    epoch.Flight

	kept []kept // oldest first
}

// A kept epoch is of an earlier appointment, and its builders are still known.
type kept struct {
	*assembler.Assembler
	until epoch.Time
}

// keepTime is as long as a sequencer waits for an epoch's copies.
const keepTime = 3 * time.Minute

// A flight is one assignment.
type flight struct {
	epoch.Assignment
	number epoch.Flight // 0 until its plan is asked for
	after  *flight      // while Base is not yet that one's whole root

	assembler *assembler.Assembler
	owners    []member.ID // that have jobs from dismissed flights of the same name
	stalled   bool        // its own step is waiting for other stations
	signing   bool
	ended     bool // the sequencer has been told its outcome

	moved  bool
	lacks  string // as the sequencer was told
	toldAt epoch.Time

	calls     int
	allowedTo epoch.Time
}

// New returns a partner that is not appointed.
func New(self member.ID, out *epoch.Outbox) *Partner {
	return &Partner{out: out, crew: crew{self: self, hands: map[member.ID]*hand{}}, numbered: epoch.PartnersFlight}
}

// Appoint takes the appointment of the sequencer that the station follows, which may be none, or name another station.
// All flights end. Their jobs stay, for whoever leads the side next.
func (p *Partner) Appoint(now epoch.Time, sequencer member.ID, a epoch.Appointment) {
	p.keepBuilders(now)
	for _, f := range p.flights {
		p.end(f)
	}
	p.now, p.flights, p.sequencer, p.appointment = now, nil, member.ID{}, a
	if a.Partner == p.self && a.Sides.Apart(p.self, sequencer) {
		p.sequencer = sequencer
	}
	p.begin(now, a)
}

// keepBuilders lets a partner that is appointed again, as for new sides or on a new stream, remember who has the segments of its finished
// epochs. Their custodians have no copies yet, and would all have to fetch them for the rebase. See journal/full-size-stall.md.
func (p *Partner) keepBuilders(now epoch.Time) {
	for _, f := range p.flights {
		if f.root() != nil {
			p.kept, f.assembler = append(p.kept, kept{f.assembler, now + keepTime}), nil
		}
	}
}

func (p *Partner) forgetKept(now epoch.Time) {
	for len(p.kept) > 0 && now >= p.kept[0].until {
		p.Forget(p.kept[0].Assembler)
		p.kept = slices.Delete(p.kept, 0, 1)
	}
}

// Roots returns those that it is building on, or has made. Collections must spare them.
func (p *Partner) Roots() (roots []history.Root) {
	for _, f := range p.flights {
		if f.after == nil && f.assembler != nil {
			roots = append(roots, f.Base)
		}
		if root := f.root(); root != nil {
			roots = append(roots, *root)
		}
	}
	return roots
}

// InFlight reports whether it is working on an epoch.
func (p *Partner) InFlight() bool { return len(p.atWork()) > 0 }

func (f *flight) root() *history.Root {
	if f.assembler == nil {
		return nil
	}
	return f.assembler.Root()
}

func (p *Partner) atWork() (flights []*flight) {
	for _, f := range p.flights {
		if !f.ended {
			flights = append(flights, f)
		}
	}
	return flights
}

// tellAll gives news to the assemblers that have yet to make their roots.
func (p *Partner) tellAll(tell func(*flight, *assembler.Assembler)) {
	for _, f := range p.atWork() {
		if f.assembler != nil && f.root() == nil {
			tell(f, f.assembler)
		}
	}
}

func (p *Partner) find(match func(*flight) bool) *flight {
	if i := slices.IndexFunc(p.flights, match); i >= 0 {
		return p.flights[i]
	}
	return nil
}

func (p *Partner) assigned(number epoch.Flight) *flight {
	return p.find(func(f *flight) bool { return f.Flight == number })
}

// GotDown takes a message from the sequencer.
func (p *Partner) GotDown(now epoch.Time, m epoch.Down) {
	switch p.now = now; {
	case m.Bench != nil:
		p.setBench(*m.Bench)
	case p.sequencer.IsZero():
	case m.Remaking:
		p.remadeAt = now
	case m.Muster != nil:
		p.setMuster(*m.Muster)
	case m.Assignment != nil:
		p.take(*m.Assignment)
	case m.Dismiss != nil:
		p.dismiss(p.assigned(*m.Dismiss))
	case m.Explain != nil:
		if f := p.assigned(*m.Explain); f != nil && f.assembler != nil {
			p.tell(f, epoch.Outcome{Account: new(f.assembler.Account())})
		}
	}
	p.advance()
}

func (p *Partner) take(a epoch.Assignment) {
	p.dismiss(p.assigned(a.Flight))
	f := &flight{Assignment: a, calls: len(a.Offers)}
	p.setHeldBy(a.HeldBy)
	if a.After != 0 {
		if f.after = p.assigned(a.After); f.after == nil {
			p.fail(f, epoch.Failure{Why: "it was not given the epoch before"})
		}
	}
	p.flights = append(p.flights, f)
}

// dismiss ends a flight, if there is one, and has its jobs dropped unless another has the same.
func (p *Partner) dismiss(f *flight) {
	if f == nil {
		return
	}
	p.flights = slices.DeleteFunc(p.flights, func(other *flight) bool { return other == f })
	if p.end(f); f.assembler == nil {
		return
	}
	name, owners := f.assembler.Name, append(f.owners, f.assembler.Owners()...)
	slices.SortFunc(owners, member.ID.Compare)
	owners = slices.Compact(owners)
	if heir := p.find(func(other *flight) bool { return other.assembler != nil && other.assembler.Name == name }); heir != nil {
		heir.owners = append(heir.owners, owners...)
		return
	}
	for _, id := range owners {
		p.out.Do(epoch.SendDown{To: id, Down: epoch.Down{Release: &name}})
	}
}

func (p *Partner) end(f *flight) {
	if f.number != 0 {
		p.out.Do(epoch.End{Flight: f.number})
	}
	if f.assembler != nil {
		p.Forget(f.assembler)
	}
}

// Step takes the answer to one of its actions.
func (p *Partner) Step(now epoch.Time, number epoch.Flight, event epoch.Event) {
	f := p.find(func(f *flight) bool { return f.number == number })
	if p.now = now; f == nil {
		return
	}
	switch e := event.(type) {
	case epoch.Planned:
		p.planned(f, e)
	case epoch.Divided:
		f.assembler.Divided(now, e)
	case epoch.Assembled:
		f.assembler.Assembled(now, e)
	case epoch.Stalled:
		f.stalled = e.Waits
	case epoch.Signed:
		f.ended = true
		o := epoch.Outcome{Half: &e.Half, Partly: f.assembler.Partly(), Locations: f.assembler.LocationsAlone()}
		if f.assembler.Large { // a small share costs less to make again than the list does in every epoch
			o.Builders = f.assembler.Contributors()
		}
		p.tell(f, o)
	}
	p.advance()
}

func (p *Partner) planned(f *flight, e epoch.Planned) {
	if e.Err == "" && e.Log != f.Log {
		e.Err = "it comes to other commits than the sequencer"
	}
	if f.Offers = nil; e.Err != "" {
		p.fail(f, epoch.Failure{Why: e.Err})
		return
	}
	sides, commits := p.appointment.Sides, e.Commits(f.Base, f.after != nil)
	name := epoch.NameOf(commits.Base, e.Log, sides)
	next := assembler.Epoch{Flight: f.number, Name: name, Large: f.Large, Commits: commits, Here: p.self, Sides: sides,
		Log: e.Log, Lots: e.Lots, Unsorted: e.Unsorted, Found: p.found(name), Patient: true}
	if f.Large && p.Size() > member.SmallFleet { // its whole side waits for its core
		next.Spare = p.self
	}
	f.assembler = assembler.New(p.now, next, &p.crew, p.out)
}

func (p *Partner) fail(f *flight, failure epoch.Failure) {
	outcome := epoch.Outcome{Failure: &failure}
	if f.ended = true; failure.Kind == epoch.Wrong {
		outcome.Account = new(f.assembler.Account())
	}
	p.tell(f, outcome)
}

func (p *Partner) tell(f *flight, o epoch.Outcome) {
	o.Flight = f.Flight
	p.out.Do(epoch.SendUp{To: p.sequencer, Up: epoch.Up{Outcome: &o}})
}

// advance takes whatever steps have become possible. Roots are stamped in their order, as each must hold the one before.
func (p *Partner) advance() {
	hasTurn := true
	for _, f := range p.atWork() {
		p.followBase(f)
		switch {
		case f.number == 0:
			p.plan(f)
		case f.assembler == nil || f.signing:
		case f.assembler.Failure() != nil:
			p.fail(f, *f.assembler.Failure())
		case f.root() != nil && (hasTurn || f.Stamp == nil):
			f.signing = true
			p.out.Do(epoch.Sign{Flight: f.number, Root: *f.root(), Sides: p.appointment.Sides, Sequencer: p.sequencer, Stamp: f.Stamp})
		}
		hasTurn = hasTurn && f.Stamp == nil
	}
}

// followBase gives a flight the whole root of the one before, once that is made.
func (p *Partner) followBase(f *flight) {
	if f.after != nil && f.after.root() != nil {
		if f.Base, f.after = *f.after.root(), nil; f.assembler != nil {
			f.assembler.SetBase(p.now, f.Base)
		}
	}
}

func (p *Partner) plan(f *flight) {
	if f.Again && !p.mustered(p.now) || f.after != nil && (f.after.assembler == nil || f.after.assembler.PartialRoot() == nil) {
		return
	} else if f.after != nil {
		f.Base = *f.after.assembler.PartialRoot()
	}
	p.numbered++
	f.number = p.numbered
	p.out.Do(epoch.Plan{Flight: f.number, Base: f.Base, Claimed: f.After == 0, Offers: f.Offers, Holding: f.Holding, Thorough: true, Sequencer: p.sequencer})
}

// Tick notes that time has passed, and tells the sequencer which flights have got somewhere.
// So has one that waits for another station's job, as a new partner would only wait for that again.
func (p *Partner) Tick(now epoch.Time) {
	p.forgetKept(now)
	if p.now = now; p.sequencer.IsZero() {
		return
	}
	p.noteLosses()
	p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Tick(now) })
	for _, id := range p.stalled {
		p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Stalled(now, id) })
	}
	p.stalled = nil
	p.advance()
	for _, f := range p.atWork() {
		lacks := ""
		if f.assembler != nil {
			lacks = f.assembler.Lacks()
		}
		f.moved = f.moved || f.number != 0 && !f.stalled && (f.assembler == nil || f.assembler.Computing() || f.assembler.AwaitsOthers())
		if f.moved {
			f.noteWorked(now)
		}
		if (f.moved || lacks != f.lacks) && now-f.toldAt >= epoch.MovedInterval {
			p.tell(f, epoch.Outcome{Moved: f.moved, Lacks: lacks})
			f.moved, f.lacks, f.toldAt = false, lacks, now
		}
	}
}
