package members_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// In a busy fleet, the newest roots have always reached some stations and not others.
func TestAStationRetiresWhileRootsKeepComing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.Load(20)
	f.AwaitAllCopies()
	ahead, second, leaving := f.Stations[0], f.Stations[1], f.Stations[3]
	ctx, cancel := context.WithTimeout(Patient, 2*time.Minute)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- leaving.Retire(ctx, "") }()
	for n := 20; len(ended) == 0; n++ {
		ahead.MustCommit(Put(n))
		ahead.MustSync()
		Eventually(t, "the root had spread", func() bool {
			head := ahead.Core().WorkingStation().Head()
			return leaving.Core().WorkingStation().Head() == head && second.Core().WorkingStation().Head() == head
		})
		ahead.RetainAlone(f.Loaded, time.Now())
		second.RetainAlone(f.Loaded, time.Now())
		leaving.RetainAlone(f.Loaded, time.Now())
		_ = op.Sleep(ctx, 100*time.Millisecond)
	}
	Check(t, <-ended)
}

// In a busy fleet, some station has always just collected a root that the others have yet to.
func TestRetireMakesNoStationTakeBackARootThatHasExpired(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.Load(20)
	f.Stations[0].Rewrite(20, 1)
	f.AwaitAllCopies()
	var old string
	for _, s := range f.Stations {
		old = s.RetainAlone(f.Loaded, time.Now().AddDate(-1, 0, 0))
	}
	f.Stations[1].NoteAsGivenUp(old)
	Check(t, f.Stations[3].Retire(Patient, ""))
	if !f.Stations[1].HasGivenUp(old) {
		t.Error("the root was taken back")
	}
}

// recordAlone gives the founder a name and a used token that no other station has. It returns a check for both.
func recordAlone(f *Fleet, n byte) (has func(*TestPeer) bool) {
	founder := f.Stations[0]
	boat := Must(member.Redeem(Must(founder.Core().Self.Invite(member.Boat))))
	invite := boat.Member().Invite
	Must(founder.Core().Directory.SetName(invite, fmt.Sprint("Skua ", n)))
	Must(founder.Core().WorkingStation().Custody().Redeem(custody.Redemption{Member: boat.Member(), Credential: boat.Credential()}))
	return func(s *TestPeer) bool {
		return s.Core().Directory.Name(invite) != "" && slices.ContainsFunc(Must(custody.Joined(s.Core().Store)), func(m member.Member) bool { return m.Invite == invite })
	}
}

func TestRetireHandsOnRootsThatHaveNoSegmentOfTheirOwn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	founder, heir := f.Stations[0], f.Stations[1]
	want, middle := founder.All(f.Loaded), founder.Rewrite(20, 1)
	wantMiddle := founder.All(middle)
	founder.Rewrite(20, 2)
	f.AwaitAllCopies()
	old := founder.RetainAlone(f.Loaded, time.Now().Add(-time.Hour))
	heir.GiveSeal(Must(chunk.ParseHash(old)), founder, heir) // as a lead that never heard of the vote
	heir.NoteAsGivenUp(middle)                               // as if its clock were fast
	Check(t, founder.Retire(Patient, ""))
	Stop(founder)
	for root, want := range map[string][]string{old: want, middle: wantMiddle} {
		if got := Must(heir.Ask(WithTimeout(Patient, 20*time.Second), Query{Root: root})); !slices.Equal(got, want) || heir.HasGivenUp(root) {
			t.Errorf("root %s has %d of its %d records", root, len(got), len(want))
		}
	}
}

func TestRetireDoesNotEndWhileTheHeirLacksARecord(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	founder := f.Stations[0]
	founder.Core().Node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	has := recordAlone(f, 1)
	if err := founder.Retire(WithTimeout(Patient, 5*time.Second), ""); !errors.Is(err, ErrUnreachable) && !has(f.Stations[1]) {
		t.Errorf("the heir lacks a used token, and retire ended with: %v", err)
	}
}

func TestAllCopiesAndRetireWaitForNamesAndUsedTokens(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	f.AwaitAllCopies()
	founder := f.Stations[0]
	for n, step := range []struct {
		what string
		do   func()
	}{
		{"all_copies", func() {
			Eventually(t, "all had its copies", func() bool { return Must(founder.Status(Patient)).AllCopies })
		}},
		{"verify", func() { Must(founder.Verify(Patient, "", VerifyOptions{AllCopies: true})) }},
		{"retire", func() { Check(t, founder.Retire(Patient, "")) }},
	} {
		has := recordAlone(f, byte(n+1))
		if step.do(); !has(f.Stations[1]) || !has(f.Stations[2]) {
			t.Errorf("%s said that all is safe, but a station lacks a name or a used token", step.what)
		}
	}
}

func TestACommitThatCannotSettleIsHandedOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	boat, leaving := f.Join("boat"), f.Stations[2]
	boat.MustCommit(Put(0)) // which never comes ashore
	boat.LastRun()
	boat.MustCommit(Put(1))
	run := boat.LastRun()
	f.LeaveWith(leaving, boat, run)
	Check(t, leaving.Retire(Patient, ""))
	f.Drop(leaving)
	for _, s := range f.Stations {
		if !s.HoldsRun(run) || Must(s.Status(Patient)).Unsettled != 1 {
			t.Error("a custodian lacks the commit, or is not trying to settle it")
		}
	}
}

func TestAStationRetiresOnlyOnceItsDataIsOnAllItsNewCustodians(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(100)
	f.AwaitAllCopies()
	want := f.Stations[0].All("")
	Check(t, f.Stations[1].Retire(Patient, ""))
	for _, s := range f.Stations[:3] {
		Check(t, s.Close())
	}
	f.Stations[3].Shows("", want) // each of the three that were left is a custodian of everything
}

func TestTheFounderCanHandEverythingToAnHeir(t *testing.T) {
	t.Parallel()
	const n = 200
	f := NewFleet(t, 1, 5)
	f.Load(n)
	founder := f.Stations[0]
	old := founder.MustSync().Root
	want := founder.All(old)
	founder.Rewrite(n, 1)
	if err := founder.Retire(Patient, ""); !errors.Is(err, ErrBadInput) {
		t.Fatalf("the last station retired: %v", err)
	}
	heir := f.Join("station").MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "the heir was listed", func() bool { return len(Must(founder.Status(Patient)).Stations) == 2 })
	founder.MustCommit(Put(n))
	Check(t, founder.Retire(Patient, ""))
	Check(t, founder.Close())

	heir.Shows(old, want)
	heir.MustCommit(Put(n + 1))
	if result := heir.MustSync(); !result.Fresh || len(heir.All("")) != n+2 || len(Must(heir.Log(Patient, "", 0))) != 4 {
		t.Fatalf("the heir can't carry on alone: %+v", result)
	}
}

func TestALostStationIsRetiredByTheHolderOfTheKey(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.Load(200)
	f.AwaitAllCopies()
	founder, lost := f.Stations[0], f.Stations[3]
	want, id := founder.All(""), lost.Core().Self.ID().String()
	f.Drop(lost)
	Eventually(t, "status named the station that is down", func() bool {
		st := Must(founder.Status(Patient))
		return !st.AllCopies && strings.Contains(strings.Join(st.Waiting, "\n"), id+" is down")
	})
	if err := f.Stations[1].Retire(Patient, id); err == nil {
		t.Fatal("a station retired another without the atlas key")
	}
	Check(t, founder.Retire(Patient, id))
	f.AwaitAllCopies()
	f.Drop(f.Stations[0])
	f.Drop(f.Stations[0])
	f.Stations[0].Shows("", want)
}

func TestRetire_HandsOnTheLastCalls(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	founder, boat := f.Stations[0], f.Join("boat")
	boat.MustSync()
	id := boat.Core().Self.ID().String()
	Stop(boat)
	founder.Reopen(founder.Options()) // so that it is telling nobody of that call
	lastCall := func(s *TestPeer) time.Time {
		members := Must(s.Members(Patient))
		return members[slices.IndexFunc(members, func(m MemberInfo) bool { return m.Peer == id })].Called
	}
	next := f.Join("station").MustServe(ServeOptions{ManualSync: true})
	f.Stations = append(f.Stations, next)
	f.AwaitAllCopies()
	want := lastCall(founder)
	Check(t, founder.Retire(Patient, ""))
	f.Drop(founder)
	if got := lastCall(next); got.IsZero() || !got.Equal(want) {
		t.Errorf("the boat's last call was at %v, and is given as %v", want, got)
	}
}

func TestRetire_SettlesTheCommitsThatItCarries(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 5)
	f.Load(20)
	boat := f.Join("boat")
	f.AwaitAllCopies()
	north, south, leaving := f.Stations[:3], f.Stations[3:], f.Stations[4]
	Stop(south...)
	boat.MustCommit(Put(100))
	boat.MustSync()
	Stop(north...)
	Start(south...)
	boat.MustCommit(Put(101)) // on a root that the south has not heard of
	var file bytes.Buffer
	Must(boat.SyncToFile(Patient, &file))
	Stop(boat)
	Must(leaving.SyncFromFile(Patient, &file))

	ended := make(chan error, 1)
	go func() { ended <- leaving.Retire(Patient, "") }()
	Eventually(t, "the station had left the roster", func() bool {
		return len(ended) > 0 || leaving.Core().WorkingStation().Custody().Retired()
	})
	Start(north...)
	Check(t, <-ended)
	if carried := Must(leaving.Status(Patient)).Carried; carried > 0 {
		t.Fatalf("it may be switched off, and carries %d commits", carried)
	}
	f.Drop(leaving)
	if north[0].MustSync(); !north[0].Has(IDOf(101)) {
		t.Error("the carried commit is lost")
	}
}

func TestRetire_ConfirmsNothingMore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.Load(20)
	boat := f.Join("boat")
	boat.MustCommit(Put(102))
	var file bytes.Buffer
	Must(boat.SyncToFile(Patient, &file))
	f.AwaitAllCopies()
	away, leaving := f.Stations[2], f.Stations[3]

	input, typed := io.Pipe()
	slow, ended := make(chan error, 1), make(chan error, 1)
	go func() { slow <- errorOf(leaving.Commit(Patient, input, CommitOptions{})) }()
	for n := range 2 { // the second is read only after the first checks
		Must(fmt.Fprintln(typed, Put(200+n)))
	}
	Stop(away) // so that retire waits
	go func() { ended <- leaving.Retire(Patient, "") }()
	Eventually(t, "the station had left the roster", func() bool {
		return len(ended) > 0 || leaving.Core().WorkingStation().Custody().Retired()
	})
	Check(t, typed.Close())
	if err := <-slow; !errors.Is(err, ErrBadInput) {
		t.Errorf("a commit that had begun before: %v", err)
	}
	refusesAll := func(when string) {
		for what, err := range map[string]error{
			"a put":        errorOf(leaving.Commit(Patient, strings.NewReader(Put(100)), CommitOptions{})),
			"an import":    errorOf(leaving.Import(Patient, Sightings(100, 101), ImportOptions{})),
			"a file":       errorOf(leaving.SyncFromFile(Patient, bytes.NewReader(file.Bytes()))),
			"a tag":        errorOf(leaving.Tag(Patient, "paper", "")),
			"a shared tag": errorOf(leaving.ShareTag(Patient, "paper", "")),
			"a merge":      errorOf(leaving.Merge(Patient, []string{f.Loaded})),
			"recompute":    errorOf(leaving.Sync(Patient, SyncOptions{Recompute: true})),
		} {
			if !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "has retired") {
				t.Errorf("%s %s retire: %v", what, when, err)
			}
		}
	}
	refusesAll("during")
	Start(away)
	Check(t, <-ended)
	refusesAll("after")
	if pending := Must(leaving.Status(Patient)).Pending; pending > 0 {
		t.Errorf("it may be switched off, and has %d pending commits", pending)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestRetire_HandsOnAllThatABusyWriterWasConfirmed(t *testing.T) {
	t.Parallel()
	for _, manual := range []bool{false, true} {
		t.Run(fmt.Sprint("manual=", manual), func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 4, 5)
			f.Load(20)
			leaving := f.Stations[3]
			Stop(leaving)
			leaving.OpenAtRest()
			leaving.MustServe(ServeOptions{ManualSync: manual})
			f.AwaitAllCopies()
			ended := make(chan error, 1)
			go func() { ended <- leaving.Retire(Patient, "") }()
			want := 20
			for len(ended) == 0 && errorOf(leaving.Commit(Patient, strings.NewReader(Put(want)), CommitOptions{})) == nil {
				want++
			}
			Check(t, <-ended)
			f.Drop(leaving)
			if got := len(f.Stations[0].All(f.Stations[0].MustSync().Root)); got != want {
				t.Errorf("the others have %d records, and %d were confirmed", got, want)
			}
		})
	}
}

// However soon the station compares its records again, the heir has a newer tag by then.
func TestRetire_EndsWhileTagsKeepComing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	founder, heir := f.Stations[0], f.Stations[1]
	var tags atomic.Int64
	founder.Core().Node.Handle(link.Method{Name: "claims"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	heir.Core().Node.Guard(func(_ context.Context, method string, _ member.Member, _ []byte) error {
		if method == "keeps" {
			_, _ = heir.Tag(Patient, fmt.Sprint("tag", tags.Add(1)), "")
		}
		return nil
	})
	has := recordAlone(f, 1)
	Check(t, founder.Retire(WithTimeout(Patient, 30*time.Second), ""))
	if tags.Load() == 0 || !has(heir) {
		t.Errorf("after %d tags, the heir has the name and the used token: %t", tags.Load(), has(heir))
	}
}
