package attack

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

func (r *rogue) idOf(p *peer) member.ID { return must(r.Node.Connect(patient, p.target())).ID }

func (p *peer) awaitStatus(text string) {
	eventually(p.t, "status said: "+text, func() bool {
		return strings.Contains(strings.Join(must(p.Status(patient)).Waiting, "\n"), text)
	})
}

// appointed makes a rogue the partner in a fleet of two, and passes it each assignment.
func (f *fleet) appointed(do func(r *rogue, s *link.Stream, sides epoch.Sides, a *epoch.Assignment) error) (asked *atomic.Bool) {
	r, asked := f.enlist(), new(atomic.Bool)
	for _, method := range []string{"copy", "relay"} {
		r.Node.Handle(link.Method{Name: method}, swallow)
	}
	r.awaitPing(f.stations[0])
	s, leads := must(r.attach(f.t.Context())), make(chan struct{})
	check(f.t, f.stations[1].Close()) // which leaves nobody else for the other side
	go func() {
		var appointment epoch.Appointment
		for {
			var down epoch.Down
			switch err := s.Recv(&down); {
			case err != nil:
				return
			case down.Appointment != nil:
				if appointment.Partner != r.Self.ID() && down.Appointment.Partner == r.Self.ID() && !asked.Load() {
					close(leads)
				}
				appointment = *down.Appointment
			case down.Assignment != nil:
				asked.Store(true)
				_ = do(r, s, appointment.Sides, down.Assignment) // the sequencer may have hung up
			case down.Explain != nil:
				_ = s.Send(epoch.Up{Outcome: &epoch.Outcome{Flight: *down.Explain, Account: new(epoch.Account)}})
			case down.Order != nil:
				_ = failing(s, epoch.Broken)(down.Order)
			}
		}
	}()
	<-leads
	f.stations[1].reopen().serve()
	return asked
}

func TestAHostilePartnerIsReplaced(t *testing.T) {
	signing := func(spoil func(*epoch.Half)) func(*rogue, *link.Stream, epoch.Sides, *epoch.Assignment) error {
		return func(r *rogue, s *link.Stream, sides epoch.Sides, a *epoch.Assignment) error {
			root := must(r.rootFor(a))
			half := epoch.Half{Terms: seal.Terms{Root: root.Hash, Leads: [2]member.ID{s.Peer().ID, r.Self.ID()}, Sides: sides.Hash()}}
			spoil(&half)
			if half.Signature == nil {
				half.Signature = half.Terms.Sign(r.key)
			}
			return s.Send(epoch.Up{Outcome: &epoch.Outcome{Flight: a.Flight, Half: &half}})
		}
	}
	for name, do := range map[string]func(*rogue, *link.Stream, epoch.Sides, *epoch.Assignment) error{
		"it stalls": func(*rogue, *link.Stream, epoch.Sides, *epoch.Assignment) error { return nil },
		"it fails": func(_ *rogue, s *link.Stream, _ epoch.Sides, a *epoch.Assignment) error {
			return s.Send(epoch.Up{Outcome: &epoch.Outcome{Flight: a.Flight, Failure: new(epoch.Failure)}})
		},
		"it signs another root":  signing(func(h *epoch.Half) { h.Terms.Root = chunk.Sum(nil) }),
		"it signs other sides":   signing(func(h *epoch.Half) { h.Terms.Sides = chunk.Sum(nil) }),
		"its signature is false": signing(func(h *epoch.Half) { h.Signature = make([]byte, 64) }),
		"it takes a place in another's line": signing(func(h *epoch.Half) {
			h.Terms.Ancestry = history.AncestrySummary{Own: history.Stamp{Line: 1, N: 1}}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			boat := f.join("boat")
			asked := f.appointed(do)
			boat.put("cod")
			root := boat.sync(f.stations[0]).Root
			if boat.holds(root, "cod"); !asked.Load() {
				t.Error("the rogue was given no epoch")
			}
			reader := f.rogue("reader")
			sealed := must(reader.call(f.stations[0], reader.empty)).Seal
			if sealed.Terms.Leads != [2]member.ID{reader.idOf(f.stations[0]), reader.idOf(f.stations[1])} {
				t.Errorf("the root was sealed by %v", sealed.Terms.Leads)
			}
		})
	}
}

// rootFor settles an assignment by itself.
func (r *rogue) rootFor(a *epoch.Assignment) (history.Root, error) {
	var plan history.Plan
	for _, o := range a.Offers {
		for _, run := range o.Runs {
			plan.Parts = append(plan.Parts, run.Whole())
		}
	}
	space := extsort.NewSpace(r.f.t.TempDir(), 1<<20)
	return settle.Merger{Reader: r.reader(), Space: space, Bits: segmentBits}.Apply(patient, a.Base, plan)
}

// A sequencer makes up all that it tells its partner.
func TestAPartnerSignsOnlyWhatItHasChecked(t *testing.T) {
	f, m, _ := stocked(t, 2)
	r, s := f.usurpStream()
	flight := epoch.Flight(0)
	partner := s.Peer().ID
	others := slices.DeleteFunc(r.Rosters.Roster().Succession(), func(id member.ID) bool { return id == partner })
	assign := func(sides epoch.Sides, base history.Root, run signed, holds ...history.Stamp) {
		flight++
		a := epoch.Assignment{Flight: flight, Base: base, Offers: []epoch.Offer{inlineOffer(run)}, Stamp: &epoch.Stamping{Holds: holds},
			Log: must(base.AdvanceLog(patient, r.reader(), r.Store, tipsOf(run)))}
		check(t, errors.Join(s.Send(epoch.Down{Appointment: &epoch.Appointment{Number: uint64(flight), Sides: sides, Partner: partner}}), s.Send(epoch.Down{Assignment: &a})))
	}
	next := func() *epoch.Outcome {
		for {
			var up epoch.Up
			if check(t, s.Recv(&up)); up.Outcome != nil && (up.Outcome.Half != nil || up.Outcome.Failure != nil) {
				return up.Outcome
			}
		}
	}
	apart, run := epoch.NewSides(1, others), r.start(r.empty, "cod")
	unsealed := history.NewRoot(segmentBits, r.treeOf("planted"), m.root.Log)
	r.keep(unsealed)
	misdescribed, forged := run, r.start(r.empty, "forged")
	misdescribed.Tip[0]++
	forged.chunks[0] = chunk.New(append(slices.Clone(forged.chunks[0].Data[:len(forged.chunks[0].Data)-64]), make([]byte, 64)...))
	forged.Hash = r.put(forged.chunks[0])
	for name, try := range map[string]func(){
		"a base without a seal":        func() { assign(apart, unsealed, run) },
		"a run that is misdescribed":   func() { assign(apart, m.root, misdescribed) },
		"a run that nobody has signed": func() { assign(apart, m.root, forged) },
	} {
		if try(); next().Half != nil {
			t.Errorf("it signed an epoch with %s", name)
		}
	}

	assign(epoch.NewSides(1, others[1:]), m.root, run) // the rogue ranks first, and so is on the partner's side
	check(t, op.Sleep(patient, time.Second))
	made := history.Stamp{Line: 7, N: 7}
	assign(apart, m.root, run, made)
	o, want := next(), must(r.rootFor(&epoch.Assignment{Base: m.root, Offers: []epoch.Offer{{Runs: []history.Info{run.Info}}}}))
	switch {
	case o.Flight != flight:
		t.Errorf("it took on an epoch with the sequencer on its own side: %+v", o)
	case o.Half == nil || o.Half.Terms.Root != want.Hash || !o.Half.Terms.SignedBy(1, o.Half.Signature):
		t.Errorf("a true epoch gave %+v, %+v", o.Half, o.Failure)
	case slices.Contains(o.Half.Terms.Ancestry.Holds, made):
		t.Error("it signed that the root holds one that was made up")
	}
}
