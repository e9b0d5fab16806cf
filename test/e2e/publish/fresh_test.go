package publish_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/model/history"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

const embargo, skates = "withhold: [{dataset: Skua}]\n", "generalize: [{taxon: Dipturus, degrees: 0.5, unseen: true}]\n"

func put(id, fields string) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,%s}}`, id, fields)
}

func inHaul(id, name string) string {
	return put(id, fmt.Sprintf(`"scientificName":%q,"eventID":"reef","decimalLatitude":56.7123,"decimalLongitude":1`, name))
}

var secret = put("secret", `"datasetName":"Skua"`)

func newPublic(t *testing.T) *TestPeer {
	p := &TestPeer{T: t, Dir: t.TempDir()}
	p.Adopt(Init(p.Dir, 4, p.Options()))
	return p
}

func shows(p *TestPeer, text string) bool { return strings.Contains(fmt.Sprint(p.All("")), text) }

func wantRefusal(t *testing.T, err, kind error, why string) {
	t.Helper()
	if !errors.Is(err, kind) || !strings.Contains(err.Error(), why) {
		t.Fatalf("got %v, want %q", err, why)
	}
}

func TestAStationThatWasStoppedAsksForTheRules(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	public := newPublic(t)
	s[0].MustCommit(secret)
	s[0].MustSync()
	s[2].MustSync()
	f.AwaitCopies()
	Stop(s[2])
	Must(s[0].SetRules(Patient, embargo))
	s[0].MustSync()
	s[2].OpenAtRest()
	if r := Must(s[2].Publish(Patient, public, PublishOptions{})); r.Withheld != 1 || shows(public, "secret") {
		t.Errorf("%+v", r)
	}
}

func TestARootThatIsNotFreshPublishesNothing(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat, public := f.Join("boat"), newPublic(t)
	boat.MustCommit(secret)
	boat.MustSync()
	Stop(s[1], s[2])
	for _, p := range []*TestPeer{boat, s[0]} {
		if _, err := p.Publish(WithTimeout(Patient, time.Second), public, PublishOptions{}); !errors.Is(err, ErrUnreachable) || shows(public, "secret") {
			t.Errorf("got %v", err)
		}
	}
}

func TestARestoredStationPublishesOnlyOnceItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	s, public := NewFleet(t, 1, 4).Stations[0], newPublic(t)
	s.MustCommit(secret)
	Stop(s)
	restore := s.BackUp()
	s.ChangeMachine()
	restore()
	Start(s)
	_, err := s.Publish(Patient, public, PublishOptions{})
	wantRefusal(t, err, ErrUnreachable, "--accept-loss")
	Must(s.RepairWith(Patient, RepairOptions{AcceptLoss: true}))
	Must(s.Publish(Patient, public, PublishOptions{}))
}

func TestAPublicStationThatWasStoppedCatchesUpFirst(t *testing.T) {
	t.Parallel()
	_, public := Witnesses(t, 3)
	s := NewFleet(t, 1, 4).Stations[0]
	s.MustCommit(put("open", `"n":1`))
	Must(s.Publish(Patient, public[0], PublishOptions{}))
	public[2].MustSync()
	Stop(public[2])
	s.MustCommit(secret)
	Must(s.Publish(Patient, public[0], PublishOptions{}))
	Must(s.SetRules(Patient, embargo))
	public[2].OpenAtRest()
	if r := Must(s.Publish(Patient, public[2], PublishOptions{})); r.Removed != 1 || r.Exposed != 1 || shows(public[2], "secret") {
		t.Errorf("%+v", r)
	}
}

func TestAnOldHeadNeedsARoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, boat, public := f.Stations[0], f.Join("boat"), newPublic(t)
	s.MustCommit(put("withdrawn", `"n":1`))
	s.MustSync()
	old := boat.MustSync().Root
	s.MustCommit(`{"op":"delete","id":"withdrawn"}`, put("new", `"n":1`))
	s.MustSync()
	_, err := boat.Publish(Patient, public, PublishOptions{})
	wantRefusal(t, err, ErrBadInput, "have been deleted since")
	Must(s.Publish(Patient, public, PublishOptions{}))
	_, err = boat.Publish(Patient, public, PublishOptions{})
	wantRefusal(t, err, ErrBadInput, "lacks some of what was last published")
	if Must(boat.Publish(Patient, public, PublishOptions{Root: old})); !shows(public, "withdrawn") {
		t.Error("the chosen root is not published")
	}
}

func TestABoatsOwnCommitsAndWhatLiesUnderThemProtect(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, boat := f.Stations[0], f.Join("boat")
	Must(s.SetRules(Patient, skates))
	reviewed := boat.MustCommit(inHaul("cod", "Gadus"))
	boat.MustCommit(inHaul("skate", "Dipturus"))
	if r := Must(boat.Publish(Patient, newPublic(t), PublishOptions{Root: reviewed})); r.Records != 1 || r.Generalized != 1 {
		t.Errorf("%+v", r)
	}
	boat.MustSync()
	other, public := f.Join("boat"), newPublic(t)
	f.CutOff(true)
	Must(other.Import(Hasty, strings.NewReader(`{"occurrenceID":"skate","scientificName":"Raja","eventID":"reef"}`), ImportOptions{}))
	f.CutOff(false)
	for range 2 {
		Eventually(t, "a publication", func() bool { _, err := other.Publish(Patient, public, PublishOptions{}); return err == nil })
		if other.MustSync(); shows(public, "56.7123") {
			t.Fatal("the haul is exact")
		}
	}
}

func TestASecondPublisherGoesByThePublicAtlas(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, boat, public := f.Stations[0], f.Join("boat"), newPublic(t)
	Must(s.SetRules(Patient, skates))
	for i, licence := range []string{"CC0", "CC-BY-NC"} {
		o := ImportOptions{Message: Credit{Title: "Survey", Licence: licence}.Message(""), Replace: true}
		Must(s.Import(Patient, strings.NewReader(`{"occurrenceID":"row"}`), o))
		s.MustCommit(inHaul("cod", "Gadus"), inHaul("skate", "Dipturus"))
		s.MustSync()
		boat.MustSync()
		Must([]*TestPeer{s, boat}[i].Publish(Patient, public, PublishOptions{}))
		if got := Must(public.Query(Patient, Query{Count: true, Credits: true}, io.Discard)).Credits.Joined(); got.Licence != licence {
			t.Errorf("got %+v, want %s", got, licence)
		}
	}
	s.MustCommit(`{"op":"delete","id":"skate"}`)
	s.MustSync()
	_, err := f.Join("boat").Publish(Patient, public, PublishOptions{})
	wantRefusal(t, err, ErrBadInput, "--accept exact-")
}

func TestAnEmbargoEndsByTwoClocks(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, boat, public := f.Stations[0], f.Join("boat"), newPublic(t)
	Must(s.SetRules(Patient, "withhold: [{dataset: Skua, until: 2999-01-01}]"))
	s.MustCommit(secret)
	s.MustSync()
	boat.MustSync()
	for i, p := range []*TestPeer{boat, s} {
		o := p.Options()
		peer.SetClock(&o, func() time.Time { return time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC) })
		p.Reopen(o)
		if r := Must(boat.Publish(Patient, public, PublishOptions{})); shows(public, "secret") != (i == 1) || len(r.Held) != 1-i {
			t.Errorf("with %d clocks: %+v", i+1, r)
		}
	}
	if Must(s.Publish(Patient, public, PublishOptions{})); !shows(public, "secret") {
		t.Error("it has not stayed ended")
	}
}

func TestConcurrentRulesBothHide(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, office, public := f.Stations[0], f.Join("boat"), newPublic(t)
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(s.Dir, "atlas.key"))), 0o600))
	office.Restart()
	s.MustCommit(secret, put("open", `"sex":"male"`))
	for _, text := range []string{"{}", "withhold: [{fields: [sex]}]"} {
		Must(office.SetRules(Patient, text))
	}
	Must(s.SetRules(Patient, embargo))
	office.MustSync()
	s.MustSync()
	if r := Must(s.Publish(Patient, public, PublishOptions{})); r.Doubt == "" || shows(public, "secret") || shows(public, "male") {
		t.Errorf("%+v", r)
	}
	Must(s.SetRules(Patient, embargo))
	if r := Must(s.Publish(Patient, public, PublishOptions{})); r.Doubt != "" || r.Serial != 3 || !shows(public, "male") {
		t.Errorf("%+v", r)
	}
}

// A station's notes may have rules that it has given up, as after repair --back-to.
func TestRulesThatNoRootHoldsDontCount(t *testing.T) {
	t.Parallel()
	s := NewFleet(t, 1, 4).Stations[0]
	Must(s.SetRules(Patient, embargo))
	given := rulebook.Entry{Edition: rulebook.Edition{Serial: 2, Text: []byte("{}"), Signature: make([]byte, 64)}}
	s.Core().Note("rules/given-up", given)
	if s.Restart(); Must(s.Rules(Patient)).Text != embargo {
		t.Error("the given-up rules are in force")
	}
}

func TestRulesThatHaveLostTheirTextPublishNothing(t *testing.T) {
	t.Parallel()
	s, public := NewFleet(t, 1, 4).Stations[0], newPublic(t)
	s.MustCommit(secret)
	db := s.Core().DB
	Must(db.Write(Patient, head.Command{
		Parent: db.Head(), Writer: head.RulesWriter, Header: history.Header{Kind: history.Import, Outline: chunk.Sum([]byte("gone"))},
	}))
	_, err := s.Publish(Patient, public, PublishOptions{})
	wantRefusal(t, err, ErrBadInput, "lost their text")
	Must(s.SetRules(Patient, embargo))
	Must(s.Publish(Patient, public, PublishOptions{}))
}

func TestARescueWarnsOfEveryBreach(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	s, boat := f.Stations[0], f.Join("boat")
	Must(s.SetRules(Patient, "values: {sex: [male]}"))
	boat.MustCommit(put("odd", `"sex":"M"`))
	boat.MustCommit(put("fine", `"sex":"male"`))
	var edits strings.Builder
	Check(t, boat.PendingEdits(Patient, Filter{}, &edits))
	if b := Must(s.Commit(Patient, strings.NewReader(edits.String()), CommitOptions{})).Breaches; b == nil || b.Count != 1 || b.Unchecked {
		t.Errorf("%+v", b)
	}
}
