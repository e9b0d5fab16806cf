package directory

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/testnet"
)

var (
	patient       = op.WithTimeout(context.Background(), time.Minute)
	first, second = chunk.Sum([]byte("first")), chunk.Sum([]byte("second"))
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connected returns a member's directory, on a node that can call the roster's stations.
func connected(t *testing.T, self *member.Identity, rosters *member.RosterStore) *Directory {
	log := slog.New(slog.DiscardHandler)
	store, node := must(chunk.Open(filepath.Join(t.TempDir(), "store"), chunk.Options{Small: true})), link.New(self, rosters, log)
	t.Cleanup(func() { node.Close(); store.Close() })
	return New(exchange.New(self, rosters, node, store, log))
}

// stationsOf returns the directories of stations that have caught up, and gossip only when they are asked to. The first holds the atlas key.
func stationsOf(t *testing.T, n int) (stations []*Directory) {
	founder := must(member.Create(t.TempDir(), 4))
	rosters := must(member.OpenRosterStore(t.TempDir(), founder.Atlas()))
	for self := founder; len(stations) < n; self = must(member.Redeem(must(founder.Invite(member.Station)))) {
		d, l := connected(t, self, rosters), testnet.Listen()
		must(rosters.Merge(must(rosters.Roster().WithStation(self, l.Addr().String(), "", time.Now()))))
		d.x.Serve(nil)
		d.Serve(func() ([]member.Member, error) { return nil, nil })
		d.SetCaughtUp(func() bool { return true })
		go d.x.Node.Serve(l)
		stations = append(stations, d)
	}
	return stations
}

func (d *Directory) newBoat(t *testing.T) *Directory {
	return connected(t, must(member.Redeem(must(d.x.Self.Invite(member.Boat)))), d.x.Rosters)
}

// The station is held up at each of the requests that it makes, in turn, while another shares the same name.
func TestAStationThatIsHeldUpTakesNoTagFromAnother(t *testing.T) {
	t.Parallel()
	for step, heldUp := int32(1), true; heldUp; step++ {
		stations := stationsOf(t, 3)
		slow, quick := stations[0], stations[1]
		stopped, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		stop := sync.OnceFunc(func() { close(stopped) })
		for _, d := range stations {
			var requests atomic.Int32
			link.HandleCall(d.x.Node, gossipMethod, func(ctx context.Context, from member.Member, q gossip) (gossip, error) {
				if from.ID == slow.x.Self.ID() && requests.Add(1) >= step {
					stop()
					<-resume
				}
				select {
				case <-resume:
				default:
					if d == slow {
						return gossip{}, op.Unreachable("it is paused")
					}
				}
				return d.serveGossip(ctx, from, q)
			})
		}
		go func() { ended <- slow.Share(patient, "cited", first) }()
		select {
		case <-stopped:
		case err := <-ended:
			ended <- err
			heldUp = false
		}
		time.Sleep(2 * time.Millisecond) // so that of two entries the slow station's would be the earlier
		quickErr := quick.Share(patient, "cited", second)
		close(resume)
		winner, refusal := first, quickErr
		if slowErr := <-ended; quickErr == nil {
			winner, refusal = second, slowErr
		} else {
			check(t, slowErr)
		}
		if !errors.Is(refusal, op.ErrBadInput) {
			t.Errorf("step %d: the other station was told: %v", step, refusal)
		}
		for _, d := range stations {
			if check(t, d.Pull(patient, slow.x.Self.ID())); d.Pull(patient, quick.x.Self.ID()) != nil || d.Tags()["cited"] != winner {
				t.Errorf("step %d: the tag was given to %s, and names %s", step, winner.Short(), d.Tags()["cited"].Short())
			}
		}
	}
}

func TestOfManyThatShareOneNameAtOnceJustOneGetsIt(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 5)
	var wg sync.WaitGroup
	var winners atomic.Int32
	for i, d := range stations {
		wg.Go(func() {
			if err := d.Share(patient, "cited", chunk.Sum([]byte{byte(i)})); err == nil {
				winners.Add(1)
			} else if !errors.Is(err, op.ErrBadInput) {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); winners.Load() != 1 {
		t.Errorf("%d were told that they have it", winners.Load())
	}
	boat := stations[0].newBoat(t)
	if check(t, boat.Refresh(patient, time.Minute)); len(boat.list(""))-len(boat.list(endorsementPrefix)) > 1 {
		t.Errorf("a boat was sent the votes: %v", boat.list(""))
	}
}

func TestOnlyWitnessesThatHaveCaughtUpCount(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	for _, d := range stations[:2] {
		d.SetCaughtUp(func() bool { return false })
	}
	hasty := op.WithTimeout(t.Context(), 300*time.Millisecond)
	for _, d := range stations[1:] {
		if err := d.Share(hasty, "cited", first); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("sharing a tag: %v", err)
		}
		if _, err := d.Members(hasty); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("listing the members: %v", err)
		}
	}
}

func TestARevokedStationsTagsStayAndItMovesNone(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	founder, other, revoked := stations[0], stations[1], stations[2]
	check(t, founder.Share(patient, "by-founder", first))
	check(t, revoked.Share(patient, "by-revoked", first))
	forged := func(name string, version uint64) Entry {
		return signed(revoked.x.Self, Entry{Key: tagPrefix + name, Value: second.String(), Version: version})
	}
	misled := founder.newBoat(t) // these two hear of the revocation too late
	must(misled.merge(forged("by-revoked", 9)))
	other.plant(t, forged("by-founder", 9), forged("by-revoked", 9))
	rosters := founder.x.Rosters
	must(rosters.Merge(must(rosters.Roster().WithRevoked(founder.x.Self, revoked.x.Self.ID()))))

	news := []Entry{forged("by-founder", 7), forged("by-revoked", 7), forged("new", 1)}
	must(link.Call[gossip, gossip](patient, misled.x.Node, link.Target{ID: founder.x.Self.ID()}, gossipMethod, gossip{News: news}))
	check(t, other.Pull(patient, founder.x.Self.ID()))
	for name, d := range map[string]*Directory{"the founder": founder, "a misled station": other, "a misled boat": misled, "a new boat": founder.newBoat(t)} {
		check(t, d.Pull(patient, founder.x.Self.ID()))
		if tags := d.Tags(); len(tags) != 2 || tags["by-founder"] != first || tags["by-revoked"] != first {
			t.Errorf("%s has the tags %v", name, tags)
		}
	}
}

func TestNoVersionIsTooHighToBeDeleted(t *testing.T) {
	t.Parallel()
	d := stationsOf(t, 1)[0]
	check(t, d.Share(patient, "cited", first))
	must(d.merge(signed(d.x.Self, Entry{Key: tagPrefix + "cited", Value: first.String(), Version: math.MaxUint64})))
	if err := d.Share(patient, "cited", chunk.Hash{}); err != nil || len(d.Tags()) > 0 {
		t.Errorf("the tags are %v after deleting the only one: %v", d.Tags(), err)
	}
}

func TestAStationsUsedTokenSignsNoTag(t *testing.T) {
	t.Parallel()
	founder := stationsOf(t, 1)[0]
	token, rosters := must(founder.x.Self.Invite(member.Station)), founder.x.Rosters
	check(t, founder.Share(patient, "cited", first))
	reader := connected(t, must(member.Redeem(must(founder.x.Self.Invite(member.Reader)))), rosters)
	attack := func(when string) {
		thief := must(member.Redeem(token))
		for _, e := range []Entry{
			{Key: tagPrefix + "cited", Value: second.String(), Version: 9},
			{Key: tagPrefix + "cited", Value: deletedMark + first.String(), Version: 10},
			{Key: tagPrefix + "new", Value: second.String(), Version: 1},
		} {
			must(link.Call[gossip, gossip](patient, reader.x.Node, link.Target{ID: founder.x.Self.ID()}, gossipMethod, gossip{News: []Entry{signed(thief, e)}}))
			if tags := founder.Tags(); len(tags) != 1 || tags["cited"] != first {
				t.Fatalf("%s the tags are %v", when, tags)
			}
		}
	}
	attack("before its station is listed")
	must(rosters.Merge(must(rosters.Roster().WithStation(must(member.Redeem(token)), "127.0.0.1:1", "", time.Now()))))
	attack("once its station is listed")
}

// The new witnesses may have caught up already, and would never hear of what the old ones take in now.
func TestStationsThatHaveOtherWitnessesDoNotCount(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	founder, rosters := stations[0], stations[0].x.Rosters
	old := must(member.OpenRosterStore(t.TempDir(), founder.x.Self.Atlas()))
	must(old.Merge(rosters.Roster()))
	behind := connected(t, founder.x.Self, old)
	behind.SetCaughtUp(func() bool { return true })
	must(rosters.Merge(must(rosters.Roster().WithRetired(founder.x.Self, stations[1].x.Self.ID()))))
	q := share{Name: "cited", Root: first}
	if _, err := behind.serveShare(patient, founder.x.Self.Member(), q); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("sharing under the old roster: %v", err)
	}
}

// A witness is wiped after it has taken the proposal, and catches up before any other has that.
func TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	asker, wiped, away := stations[0], stations[1], stations[2]
	link.HandleCall(away.x.Node, gossipMethod, func(context.Context, member.Member, gossip) (gossip, error) {
		return gossip{}, op.Unreachable("it is away")
	})
	var once sync.Once
	link.HandleCall(wiped.x.Node, gossipMethod, func(ctx context.Context, from member.Member, q gossip) (gossip, error) {
		answer, err := wiped.serveGossip(ctx, from, q)
		if wiped.get(proposalPrefix+"cited").Value != "" {
			once.Do(func() {
				wiped.mu.Lock()
				defer wiped.mu.Unlock()
				clear(wiped.entries)
			})
		}
		return answer, err
	})
	must(asker.agree(patient, "cited", first.String(), asker.x.Self.ID()))
	if wiped.get(proposalPrefix+"cited").Value != first.String() {
		t.Error("the root counts as agreed, and only one witness of three has the proposal")
	}
}

func TestAnInterruptedShareHoldsItsNameOnlyWhileItsRootIsRetained(t *testing.T) {
	t.Parallel()
	for _, collected := range []bool{false, true} {
		d := stationsOf(t, 3)[0]
		must(d.agree(patient, "cited", first.String(), d.x.Self.ID()))
		var b chunk.Batch
		history.Names{Store: d.x.Store}.Set(&b, history.Named{Hash: first, Collected: collected})
		check(t, d.x.Store.Apply(&b))
		if err := d.Share(patient, "cited", second); collected && err != nil || !collected && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("collected is %v, and another root gets %v", collected, err)
		}
	}
}
