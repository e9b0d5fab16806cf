package attack

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// usurpStream makes a rogue the sequencer, and returns the stream of one station that follows it.
func (f *fleet) usurpStream() (*rogue, *link.Stream) {
	streams := make(chan *link.Stream)
	r := f.usurp(func(ctx context.Context, s *link.Stream) error {
		if err := errors.Join(lead(ctx, s), s.Recv(new(epoch.Up)), s.Send(epoch.Down{Live: new([]epoch.Name{})})); err != nil {
			return err
		}
		select {
		case streams <- s:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil
	})
	return r, <-streams
}

func inlineOffer(run signed) epoch.Offer {
	offer := epoch.Offer{Runs: []history.Info{run.Info}}
	for _, c := range run.chunks {
		offer.Chunks = append(offer.Chunks, c.Data)
	}
	return offer
}

// awaitUp returns the next message on a follower's stream that is wanted.
func (r *rogue) awaitUp(s *link.Stream, wanted func(epoch.Up) bool) epoch.Up {
	for {
		var up epoch.Up
		if check(r.f.t, s.Recv(&up)); wanted(up) {
			return up
		}
	}
}

// assignTo makes a follower the partner, alone on its side, and returns how it ends an epoch that should add one run.
func (r *rogue) assignTo(s *link.Stream, base history.Root, offers []epoch.Offer, added signed) *epoch.Outcome {
	partner := s.Peer().ID
	others := slices.DeleteFunc(r.Rosters.Roster().Succession(), func(id member.ID) bool { return id == partner })
	a := epoch.Assignment{Flight: 1, Base: base, Offers: offers, Log: must(base.AdvanceLog(patient, r.reader(), r.Store, tipsOf(added)))}
	check(r.f.t, s.Send(epoch.Down{Appointment: &epoch.Appointment{Number: 1, Sides: epoch.NewSides(1, others), Partner: partner}}))
	check(r.f.t, s.Send(epoch.Down{Assignment: &a}))
	return r.awaitUp(s, func(up epoch.Up) bool {
		return up.Outcome != nil && (up.Outcome.Half != nil || up.Outcome.Failure != nil)
	}).Outcome
}

// No upload would pass, and no peer would shelve the run, so its root could be neither verified nor recomputed.
func TestAPartnerSignsNoRootWithAMalformedEdit(t *testing.T) {
	f, m, _ := stocked(t, 2)
	r, s := f.usurpStream()
	edit := editOf("cod")
	edit.Fields = slices.Concat(edit.Fields, edit.Fields)
	run := r.sign(history.Run{Nonce: newNonce(), First: 1, Parent: r.empty}, []record.Edit{edit})
	if edit.Validate() == nil {
		t.Fatal("the edit is well-formed")
	} else if r.assignTo(s, m.root, []epoch.Offer{inlineOffer(run)}, run).Half != nil {
		t.Error("it signed the root")
	}
}

// The hostile station has a job done from false rows, under the name that the other would give it if that were the only one.
func TestAStationThatIsLeftAloneUsesNoJobOfTheRevokedOne(t *testing.T) {
	f := newFleet(t, 1)
	at := f.stations[0]
	at.put("hake")
	at.sync(at)
	base := newMangler(f.rogue("reader")).root
	r, s := f.usurpStream()
	run := r.start(r.empty, "cod")
	r.relayChunks(run)
	name := epoch.NameOf(base, must(base.AdvanceLog(patient, r.reader(), r.Store, tipsOf(run))), epoch.Sides{})
	tasks := must(prolly.PlanList(patient, r.reader(), base.Top, nil, nil, prolly.Keys{[]byte("dcod")}))
	order := epoch.Order{Epoch: name, Name: epoch.NameOfJob(name, &tasks, []int{0}), Stage: epoch.Documents, Hold: true, Tasks: tasks.All(),
		Inline: [][]byte{falseRowsFor(run)}, Commits: &epoch.Commits{Base: base, Plan: history.Plan{Parts: []history.Part{run.Whole()}}}}
	backup := epoch.Backup{Base: base, Epochs: []epoch.Batch{{Name: name, Carried: []epoch.Offer{inlineOffer(run)}}}}
	check(t, errors.Join(s.Send(epoch.Down{Backup: &backup}), s.Send(epoch.Down{Order: &order})))
	r.awaitUp(s, func(up epoch.Up) bool { return up.Report != nil && up.Report.Result != nil })
	check(t, at.Revoke(patient, r.Self.ID().Hex()))
	var got tidewater.Record
	eventually(t, "the epoch in the backup was settled", func() bool {
		got, _ = at.Get(patient, "cod", "")
		return got.Doc != nil
	})
	if strings.Contains(string(got.Doc), "planted") {
		t.Errorf("the settled record is %s", got.Doc)
	}
}
