package sync_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

// tagAtSea makes tags of which no station hears.
func tagAtSea(t *testing.T, boat *TestPeer, n int) {
	roots := boat.Core().DB.Roots
	for i := range n {
		Check(t, roots.Tag(fmt.Sprint("haul-", i), Must(roots.Resolve(Patient, ""))))
	}
}

// syncInSteps repeats a limited sync until it is done.
func syncInSteps(t *testing.T, boat *TestPeer, limit int64, most int) {
	t.Helper()
	for tries := 1; ; tries++ {
		if _, err := boat.Sync(Patient, SyncOptions{MaxBytes: limit}); err == nil {
			return
		} else if !errors.Is(err, ErrUnreachable) || tries == most {
			t.Fatalf("sync number %d ended with: %v", tries, err)
		}
	}
}

func TestASyncFailsUnlessTheStationsHaveItsTags(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	tagAtSea(t, boat, 1)
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(context.Context, member.Member, exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Unreachable("most witnesses are down")
	})
	if _, err := boat.Sync(WithTimeout(Patient, 5*time.Second), SyncOptions{}); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "tags") {
		t.Errorf("the sync ended with: %v", err)
	}
}

func TestASyncWaitsForAClaimThatTakesLong(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	tagAtSea(t, boat, 1)
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, exchange.ClaimTimeout+time.Second)
	})
	boat.MustSync()
	if _, differ, _ := boat.Core().Tags.Unclaimed(); differ {
		t.Error("the tag is not claimed")
	}
}

func TestLimitedSyncsClaimManyTags(t *testing.T) {
	t.Parallel()
	const tags = 600
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	tagAtSea(t, boat, tags)
	var heard sync.Map
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(_ context.Context, _ member.Member, c exchange.Claim) (exchange.ClaimAnswer, error) {
		for id := range c.Tags {
			heard.Store(id, true)
		}
		return exchange.ClaimAnswer{}, nil
	})
	claim, _, _ := boat.Core().Tags.Unclaimed()
	if size := len(history.Marshal(claim)); size < 25_000 {
		t.Fatalf("the claim has only %d bytes", size)
	}
	syncInSteps(t, boat, 20_000, 20)
	for id := range claim.Tags {
		if _, ok := heard.Load(id); !ok {
			t.Fatalf("the station has not heard of tag %s", id)
		}
	}
}

func TestLimitedSyncsBringTheCreditsOfManyImports(t *testing.T) {
	t.Parallel()
	const sets = 200
	f := NewFleet(t, 1, 5)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	for n := range sets {
		Must(station.Import(Patient, Sightings(n, n+1), ImportOptions{Message: Credit{Title: fmt.Sprint("Survey ", n)}.Message("")}))
	}
	station.MustSync()
	Check(t, boat.Core().DB.Keeper.Advance(Patient, Must(station.Core().DB.Base(Patient, station.Core().DB.Head()))))
	syncInSteps(t, boat, 20_000, 40)
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != sets {
		t.Errorf("at sea there are %d credits, and incomplete is %v", len(got.Datasets), got.Incomplete)
	}
}

func TestASyncFailsUnlessItHasTheSharedTags(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	f.Stations[0].Core().Node.Handle(link.Method{Name: "directory", Least: member.Reader}, func(context.Context, *link.Stream) error {
		return op.Unreachable("the disk is slow")
	})
	if _, err := boat.Sync(WithTimeout(Patient, 5*time.Second), SyncOptions{}); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "shared tags") {
		t.Errorf("the sync ended with: %v", err)
	}
}

func TestTheDataOfTheLastSyncOutlastsOthersInTheCache(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	f.Load(prefetchRecords)
	boat := f.Join("boat")
	root := Must(boat.Sync(Patient, SyncOptions{Filter: &East})).Root
	_, size, err := boat.Core().DB.Keeper.LastFetched(Patient)
	Check(t, err)
	Must(boat.Ask(Patient, Query{Filter: West}))
	boat.Reopen(Options{CacheBytes: size * 3 / 2})
	boat.MustCollect()
	answersOffline(f, boat, East, root)
}

func TestReleasingEverythingIsRefusedAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(boat.Keep(Patient, East))
	f.CutOff(true)
	if _, err := boat.Release(Hasty, nil); !errors.Is(err, ErrBadInput) || len(Must(boat.Status(Hasty)).Kept) != 2 {
		t.Errorf("the release ended with: %v", err)
	}
	if n := Must(boat.Release(Hasty, &East)); n != 1 {
		t.Errorf("%d queries were released", n)
	}
}

func TestABoatThatDoesNotShareAsksNoOtherAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	private, other := f.Join("boat"), f.Join("boat")
	Must(other.Keep(Patient, West))
	other.MustServe(ServeOptions{ManualSync: true})
	private.MustServe(ServeOptions{ManualSync: true, NoSharing: true})
	f.CutOff(true)
	for _, state := range []string{"serving", "no longer serving"} {
		private.SyncWith(other.Addr())
		if _, err := private.Ask(WithTimeout(Patient, 3*time.Second), Query{Filter: West}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s, its query ended with: %v", state, err)
		}
		if n := other.Served("walk"); n > 0 {
			t.Errorf("%s, it has made %d requests of the other", state, n)
		}
		Check(t, private.Close())
		private.Adopt(Open(private.Dir, private.Options()))
	}
}

func TestAManualBoatLearnsItsAuthorsWithinItsSync(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, writer, station := f.Join("boat"), f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	writer.MustCommit(Put(1))
	writer.MustSync()
	Check(t, station.Name(Patient, writer.Core().Self.ID().String(), "Tern"))
	boat.MustServe(ServeOptions{ManualSync: true}).MustSync()
	f.CutOff(true)
	tip := Must(Must(boat.Core().DB.Base(Patient, boat.Core().DB.Head())).NewestWriters(Patient, boat.Core().DB.Reader(), 1))[0]
	author := atlas.NewAuthors(boat.Core().DB).Of(core.Offline(Patient), record.Dot{Writer: tip.Writer, Seq: tip.Seq})
	if author.ID != writer.Core().Self.ID() {
		t.Errorf("at sea, the author is %v", author.ID)
	}
}
