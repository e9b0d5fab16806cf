package exchange

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

func sent(x *Exchange) int64 {
	n, _ := x.Node.Traffic()
	return n
}

func TestACrowdIsServedByATreeAndEachStationAsksOnce(t *testing.T) {
	const entries, valueBytes = 200, 1000
	sh := newShore(t, 3+2*fanOut, 1, entries, valueBytes)
	var boats []*Exchange
	for _, station := range sh.strangers() {
		boats = append(boats, sh.boatAt(station))
	}
	boats = append(boats, sh.boatAt(sh.strangers()[0]), sh.boatAt(sh.strangers()[1]))
	var wg sync.WaitGroup
	for _, boat := range boats {
		wg.Go(func() { sh.query(boat) })
	}
	wg.Wait()
	packer := sh.packer()
	if copies := sent(packer) / (entries * valueBytes); copies != fanOut {
		t.Errorf("the custodian sent %d copies", copies)
	}
	if asked, relayed := sh.served([]*Exchange{packer}, parcelMethod), sh.served(sh.strangers(), parcelMethod); asked != 2*fanOut || relayed != fanOut || sh.plainWalks() > 0 {
		t.Errorf("the custodian was asked %d times, and relays %d; there were %d plain walks", asked, relayed, sh.plainWalks())
	}
}

// referTo has the packer refer each station that doesn't insist, as relayFor says.
func (sh *shore) referTo(relayFor func(asker member.ID) member.ID) {
	packer := sh.packer()
	packer.Node.Handle(parcelMethod, func(ctx context.Context, s *link.Stream) error {
		var req parcelRequest
		if err := s.Recv(&req); err != nil {
			return err
		}
		if !req.Insist {
			return s.Queue(referral{To: new(relayFor(s.Peer().ID))})
		}
		p := packer.packHeld(ctx, req, nil)
		defer p.release()
		_ = s.Send(referral{})
		return p.read(ctx, func(piece []byte) error { return sendPiece(s, piece) })
	})
}

// piecesOf returns the first segment's parcel.
func (sh *shore) piecesOf() (pieces [][]byte) {
	p := sh.packer().packHeld(patient, parcelRequest{Label: label{sh.segments[0], documents}}, nil)
	defer p.release()
	_ = p.read(patient, func(piece []byte) error {
		if piece[0] != pieceHeartbeat {
			pieces = append(pieces, slices.Clone(piece))
		}
		return nil
	})
	return pieces
}

func TestABadRelayCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		alter       func(pieces [][]byte) [][]byte
		dies, hangs bool
	}{
		"dies at once":   {alter: func([][]byte) [][]byte { return nil }, dies: true},
		"dies half way":  {alter: func(p [][]byte) [][]byte { return p[:1] }, dies: true},
		"hangs at once":  {alter: func([][]byte) [][]byte { return nil }, hangs: true},
		"hangs half way": {alter: func(p [][]byte) [][]byte { return p[:1] }, hangs: true},
		"flips a bit":    {alter: func(p [][]byte) [][]byte { p[1][len(p[1])/2] ^= 1; return p }},
		"ends early":     {alter: func(p [][]byte) [][]byte { return [][]byte{p[0], {endWhole}} }},
		"repeats itself": {alter: func(p [][]byte) [][]byte { return slices.Insert(p, 1, p[0]) }},
		"says too large": {alter: func([][]byte) [][]byte { return [][]byte{{endTooLarge}} }},
		"says crowded":   {alter: func([][]byte) [][]byte { return [][]byte{{endCrowded}} }},
	} {
		t.Run(name, func(t *testing.T) {
			sh := newShore(t, 5, 1, 150, 1000)
			station, relay, pieces := sh.strangers()[0], sh.strangers()[1], c.alter(sh.piecesOf())
			var asked atomic.Bool
			relay.Node.Handle(parcelMethod, func(ctx context.Context, s *link.Stream) error {
				asked.Store(true)
				_ = s.Send(referral{})
				for _, piece := range pieces {
					_ = sendPiece(s, piece)
				}
				if c.dies {
					go relay.Node.Close()
				}
				if c.dies || c.hangs {
					<-ctx.Done()
				}
				return nil
			})
			sh.referTo(func(member.ID) member.ID { return relay.Self.ID() })
			if sh.query(sh.boatAt(station)); !asked.Load() {
				t.Error("the relay was never asked")
			}
		})
	}
}

func TestACircleOfReferralsIsBroken(t *testing.T) {
	sh := newShore(t, 5, 1, 50, 100)
	a, b := sh.strangers()[0], sh.strangers()[1]
	var bothAsked sync.WaitGroup
	bothAsked.Add(2)
	var asks atomic.Int64
	sh.referTo(func(asker member.ID) member.ID {
		if asks.Add(1) <= 2 {
			bothAsked.Done()
			bothAsked.Wait()
		}
		if asker == a.Self.ID() {
			return b.Self.ID()
		}
		return a.Self.ID()
	})
	var wg sync.WaitGroup
	for _, boat := range []*Exchange{sh.boatAt(a), sh.boatAt(b)} {
		wg.Go(func() { sh.query(boat) })
	}
	if wg.Wait(); sh.served(sh.strangers(), parcelMethod) < 2 || sh.plainWalks() > 0 {
		t.Errorf("relays were asked %d times; there were %d plain walks", sh.served(sh.strangers(), parcelMethod), sh.plainWalks())
	}
}

// occupy takes every place in a lane, and returns a function that frees them.
func occupy(lane chan struct{}) (free func()) {
	for range cap(lane) {
		lane <- struct{}{}
	}
	return func() {
		for range cap(lane) {
			<-lane
		}
	}
}

func TestABusyCustodianIsNotTakenForAStalledOne(t *testing.T) {
	sh := newShore(t, 4, 1, smallParcel+1, 1)
	packer := sh.packer()
	occupy(packer.packers.stored)
	free := occupy(packer.packers.columns)
	go func() {
		_ = op.Sleep(patient, gatherStall+2*heartbeatInterval)
		free()
	}()
	sh.query(sh.boatAt(sh.strangers()[0]))
	if n := sh.served(sh.stations, parcelMethod, deliverMethod, walkMethod, bulkWalkMethod); n != 2 {
		t.Errorf("it took %d requests", n)
	}
}

// Queries select different parts of a new segment, whose hinted builder has no core free. Without a twin, they all wait for that.
func TestHalfOfANewSegmentsParcelsGoToTheBuildersTwin(t *testing.T) {
	for _, twin := range []bool{true, false} {
		t.Run(fmt.Sprint("twin=", twin), func(t *testing.T) {
			const parcels = 40
			sh := newShore(t, member.SmallFleet+1, 1, 256, 1)
			old, custodians := sh.segments[0], sh.rosters.Roster().Custodians(sh.segments[0].Anchor)
			asker, builders := sh.strangers()[0], []*Exchange{sh.station(custodians[0])}
			if twin {
				builders = append(builders, sh.station(custodians[len(custodians)-1]))
			}
			var segment prolly.Subtree
			for _, x := range builders {
				change := prolly.Changes([]prolly.Change{{Key: old.Anchor, Value: []byte("new")}})
				segment = must(prolly.BuildSegment(patient, x.Store, x.Store, old.Span, []prolly.Subtree{old}, change))
			}
			asker.Builders.Note([]Built{NewBuilt(custodians[0], [][]byte{old.Anchor})})
			occupy(builders[0].packers.stored)
			occupy(builders[0].packers.express)
			free := occupy(builders[0].packers.columns)

			odd, done := 0, make(chan error, parcels)
			for i := range parcels {
				selection := index.Selection{Spans: prolly.Spans{{Lo: fmt.Appendf(nil, "d%07d", i), Hi: old.Span.Hi}}}
				d := &delivery{x: asker.server, selection: selection, sel: must(selection.Selector()), mixed: true}
				p := d.order(patient, segment)
				defer p.release()
				odd += int(p.key[1] % 2)
				go func() {
					done <- p.read(t.Context(), func(piece []byte) error {
						if isEnd(piece) && piece[0] != endWhole {
							return fmt.Errorf("it ends with %d", piece[0])
						}
						return nil
					})
				}()
			}
			for i := range parcels {
				if twin && i == odd {
					free()
				} else if !twin && i == 0 {
					time.AfterFunc(3*heartbeatInterval, free)
				}
				select {
				case err := <-done:
					if err != nil {
						t.Errorf("parcel %d failed: %v", i, err)
					}
				case <-time.After(heartbeatTimeout / 2):
					t.Fatalf("only %d parcels came, where %d need not wait for the builder", i, odd)
				}
			}
		})
	}
}

// A query with a limit gets its parcels in order, as shore.query does under this test's name.
func TestParcelsInOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"crowd":          TestACrowdIsServedByATreeAndEachStationAsksOnce,
		"bad_relay":      TestABadRelayCostsOnlyTime,
		"circle":         TestACircleOfReferralsIsBroken,
		"busy_custodian": TestABusyCustodianIsNotTakenForAStalledOne,
		"no_core_free":   TestWithNoCoreFreeParcelsGoAsStored,
		"too_large":      TestASegmentTooLargeForAParcelIsFinishedByAWalk,
		"referred":       TestABusyStationRefersNewQueriesAndPassesOnRepeatedOnes,
		"crowded":        TestACrowdedStationSendsBoatsOnUnlessAllAre,
	} {
		t.Run(name, test)
	}
}

func TestAStationAsksTheNearestCustodianForAParcel(t *testing.T) {
	sh := newShore(t, 4, 1, 50, 100)
	station := sh.strangers()[0]
	for _, near := range sh.rosters.Roster().Custodians(sh.segments[0].Anchor) {
		station.rtt = func(id member.ID) time.Duration {
			if id == near {
				return tripStep
			}
			return 2 * tripStep
		}
		if packers := station.packersOf(label{sh.segments[0], documents}); packers[0] != near {
			t.Errorf("it asks %v, where %s is nearest", packers, near)
		}
	}
}

func TestWithNoCoreFreeParcelsGoAsStored(t *testing.T) {
	sh := newShore(t, 4, manySegments, 256, 1000)
	for _, x := range sh.stations {
		occupy(x.packers.columns)
		occupy(x.packers.express)
	}
	if sh.query(sh.boatAt(sh.stations[0])); sh.plainWalks() > 0 {
		t.Errorf("there were %d plain walks", sh.plainWalks())
	}
}

func TestASmallQueryOfManySegmentsGoesExpress(t *testing.T) {
	sh := newShore(t, 4, manySegments, 1000, 1)
	for _, x := range sh.stations {
		occupy(x.packers.columns)
		occupy(x.packers.stored)
	}
	if sh.query(sh.boatAt(sh.stations[0])); sh.plainWalks() > 0 {
		t.Errorf("there were %d plain walks", sh.plainWalks())
	}
}

func TestAParcelThatSeveralWantGoesExpress(t *testing.T) {
	sh := newShore(t, 5, 1, smallParcel+1, 1)
	occupy(sh.packer().packers.stored)
	occupy(sh.packer().packers.columns)
	var wg sync.WaitGroup
	for _, boat := range []*Exchange{sh.boatAt(sh.strangers()[0]), sh.boatAt(sh.strangers()[1])} {
		wg.Go(func() { sh.query(boat) })
	}
	if wg.Wait(); sh.served(sh.stations, parcelMethod) != 2 {
		t.Errorf("it took %d requests", sh.served(sh.stations, parcelMethod))
	}
}

func TestASegmentTooLargeForAParcelIsFinishedByAWalk(t *testing.T) {
	const valueBytes = 30 << 10
	sh := newShore(t, 1, 1, maxParcelBytes*9/8/valueBytes, valueBytes)
	if sh.query(sh.boatAt(sh.stations[0])); sh.plainWalks() == 0 || sent(sh.stations[0]) > maxParcelBytes*5/4 {
		t.Errorf("%d plain walks, and %d bytes", sh.plainWalks(), sent(sh.stations[0]))
	}
}

func TestABusyStationRefersNewQueriesAndPassesOnRepeatedOnes(t *testing.T) {
	const entries, valueBytes = 50, 400
	sh := newShore(t, 5, 2*manySegments, entries, valueBytes)
	station := sh.stations[0]
	station.server.traffic.novel = mostRelayed
	sh.stations[1].Node.Close() // a custodian that the boat can't reach
	fetchedAshore := func() int64 {
		before := station.Node.Requests()
		sh.query(sh.boatAt(station))
		return station.Node.Requests() - before
	}
	lacked := len(slices.DeleteFunc(slices.Clone(sh.segments), func(s prolly.Subtree) bool { return station.Store.Has(s.Hash) }))
	if first, second, third := fetchedAshore(), fetchedAshore(), fetchedAshore(); first != 0 || second != int64(lacked) || third != 0 {
		t.Errorf("for %d segments that it lacks, the station made %d, %d and %d requests", lacked, first, second, third)
	}
}

func TestAReferralTellsABoatOfASegmentsHome(t *testing.T) {
	sh := newShore(t, 5, 2*manySegments, 50, 400)
	station, boat := sh.stations[0], sh.boatAt(sh.stations[0])
	station.server.traffic.novel = mostRelayed
	boat.Rosters = must(member.OpenRosterStore(t.TempDir(), sh.founder.Atlas()))
	must(boat.Rosters.Merge(sh.rosters.Roster()))
	split := member.Split{Anchor: sh.segments[2].Anchor, Parent: sh.segments[1].Anchor}
	sh.rosters.Roster().PlaceSplits([]member.Split{split, {Anchor: []byte("not asked for"), Parent: split.Parent}}, 1000)
	sh.query(boat)
	if got := boat.Rosters.Homes(); got.Sum().Count != 1 || got.AppendEntry(nil, split.Anchor) == nil {
		t.Errorf("the boat knows %d homes, and not just that of the segment", got.Sum().Count)
	}
}

func TestACrowdedStationSendsBoatsOnUnlessAllAre(t *testing.T) {
	sh := newShore(t, 2, manySegments, 50, 400)
	crowded, other := sh.stations[0], sh.stations[1]
	crowded.server.traffic.all = mostDeliveries
	if sh.query(sh.boatAt(crowded)); sent(crowded) > sent(other)/4 {
		t.Errorf("the crowded station sent %d bytes, and the other %d", sent(crowded), sent(other))
	}
	eventually(t, "the other station was idle", func() bool {
		other.server.traffic.mu.Lock()
		defer other.server.traffic.mu.Unlock()
		idle := other.server.traffic.all == 0
		if idle {
			other.server.traffic.all = mostDeliveries
		}
		return idle
	})
	if sh.query(sh.boatAt(crowded)); sh.plainWalks() > 0 {
		t.Errorf("there were %d plain walks", sh.plainWalks())
	}
}

func TestHerd(t *testing.T) {
	sh := newShore(t, member.SmallFleet+1, manySegments, 50, 400)
	t.Run("relays_serve_two", func(t *testing.T) {
		var ahead []member.ID
		served := map[member.ID]int{}
		for _, x := range sh.stations {
			if r := x.server.refer(ahead); r.To != nil {
				served[*r.To]++
			}
			ahead = append(ahead, x.Self.ID())
		}
		if most := slices.Max(slices.Collect(maps.Values(served))); most != 2 {
			t.Errorf("the busiest relay serves %d stations", most)
		}
	})
	t.Run("boats_try_three_busy_stations", func(t *testing.T) {
		for _, x := range sh.stations {
			x.server.traffic.all = fewDeliveries
		}
		sh.query(sh.boatAt(sh.stations[1]))
		if asked := sh.served(sh.stations, deliverMethod); asked != 3 || sh.plainWalks() > 0 {
			t.Errorf("the boat asked %d times, and there were %d plain walks", asked, sh.plainWalks())
		}
	})
	t.Run("a_boat_stays_at_a_station_of_its_own", func(t *testing.T) {
		for _, x := range sh.stations {
			x.server.traffic.all = mostDeliveries
		}
		boat := sh.join(member.Boat)
		self := boat.Self.ID()
		var popular []*Exchange
		for _, id := range sh.rosters.Roster().Rank(self[:])[10:20] {
			must(boat.Node.Connect(patient, link.Target{ID: id}))
			popular = append(popular, sh.station(id))
		}
		all, before := sh.served(sh.stations, deliverMethod), sh.served(popular, deliverMethod)
		sh.query(boat)
		if all, there := sh.served(sh.stations, deliverMethod)-all, sh.served(popular, deliverMethod)-before; all != mostMoves+1 || there != mostMoves {
			t.Errorf("the boat asked %d times, and %d of them where it was connected", all, there)
		}
	})
}

func TestAnEstimateCountsInASampleOfManySegments(t *testing.T) {
	segments := make([]prolly.Subtree, 1000)
	for i := range segments {
		segments[i].Count = uint64(1000 + 10*i)
	}
	sample := sampleOf(segments)
	if mean, whole := entriesIn(sample)/uint64(len(sample)), entriesIn(segments)/1000; len(sample) > 32 || mean < whole*99/100 || mean > whole*101/100 {
		t.Errorf("a sample of %d has a mean of %d entries, against %d", len(sample), mean, whole)
	}
}

func TestAPlanWaitsOnlyForTheCountsThatDecideIt(t *testing.T) {
	sh := newShore(t, 4, 40, 100, 1)
	station := sh.strangers()[0]
	part := func(from, to int) index.Selection {
		return index.Selection{Range: index.Documents, Spans: prolly.Spans{{Lo: sh.segments[from].Anchor, Hi: sh.segments[to].Anchor}}}
	}
	var waited atomic.Bool
	for _, x := range sh.stations {
		link.HandleCall(x.Node, countMethod, func(ctx context.Context, from member.Member, req walkRequest) (uint64, error) {
			if req.From[0].Hash == sh.segments[0].Hash && runFor(ctx, countTimeout*9/10) {
				waited.Store(true)
			}
			return x.server.serveCount(context.WithoutCancel(ctx), from, req)
		})
	}
	extents, err := sh.boatAt(station).Estimate(patient, sh.top, []index.Selection{part(1, 30), part(0, 1)})
	if err != nil || waited.Load() || extents[1].Entries != 100 || extents[0].Entries != 2900 {
		t.Errorf("it waited: %v, and says %v: %v", waited.Load(), extents, err)
	}
}

func TestAContestIsDecidedOnlyOnceNoCountCanChangeIt(t *testing.T) {
	for name, c := range map[string]struct {
		bounds  [][2]uint64 // of the first few of three selections
		decided bool
	}{
		"one_is_below_the_others": {[][2]uint64{{11, 90}, {0, 10}, {20, 20}}, true},
		"two_may_be_equal":        {[][2]uint64{{10, 90}, {0, 10}, {20, 20}}, false},
		"one_has_yet_to_begin":    {[][2]uint64{{11, 90}, {0, 10}}, false},
	} {
		for _, isChoice := range []bool{true, false} {
			contest := newContest(3, leastParcelBits, isChoice)
			for i, b := range c.bounds {
				entrant{contest, i}.narrow(fetch.Extent{Entries: b[0]}, fetch.Extent{Entries: b[1]})
			}
			if decided := contest.decided.Err() != nil; decided != (c.decided && isChoice) {
				t.Errorf("%s: decided is %v, where a choice is %v", name, decided, isChoice)
			}
		}
	}
}

func TestBoatsThatWantTheSameLeavesShareOneGather(t *testing.T) {
	sh := newShore(t, 4, 1, 200, 10)
	station, packer := sh.strangers()[0], sh.station(sh.rosters.Roster().Custodians(sh.segments[0].Anchor)[0])
	const boats = 3
	packer.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		_ = op.Sleep(ctx, custodianStall/2) // while the other boats' requests arrive
		return packer.server.serveWalk(ctx, s)
	})
	var asking []*Exchange
	for range boats {
		asking = append(asking, sh.boatAt(station))
	}
	var wg sync.WaitGroup
	for _, boat := range asking {
		wg.Go(func() {
			if err := boat.reader().Ensure(patient, fetch.Chunks(sh.segments[0].Anchor, sh.segments[0].Hash)); err != nil {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); sh.served([]*Exchange{packer}, walkMethod) != 1 {
		t.Errorf("the custodian was asked %d times", sh.served([]*Exchange{packer}, walkMethod))
	}
}

func TestTheShelfIsBounded(t *testing.T) {
	var sh parcelCache
	piece := make([]byte, maxParcelBytes)
	open := func(n int) (p *parcel, end byte) {
		p = sh.open(chunk.Hash{byte(n)}, true, func(_ context.Context, p *parcel) error { return p.add(piece) })
		_ = p.read(patient, func(piece []byte) error { end = piece[0]; return nil })
		return p, end
	}
	var held []*parcel
	for n := range maxParcelCacheBytes/maxParcelBytes + 1 {
		p, end := open(n)
		if held = append(held, p); (end == endWhole) != (n < maxParcelCacheBytes/maxParcelBytes) {
			t.Errorf("parcel %d ended with %d", n, end)
		}
	}
	for _, p := range held {
		p.release()
	}
	if _, end := open(255); end != endWhole || sh.bytes > parcelCacheBytes {
		t.Errorf("with room, a parcel ended with %d, and the shelf has %d bytes", end, sh.bytes)
	}
}

// Whatever a parcel holds, a boat keeps only the segment's nodes, and knows whether it has them all.
func FuzzParcel(f *testing.F) {
	a, b := sampleLeaf("da"), sampleLeaf("db")
	root := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("da"), Hash: a.Hash, Count: 1}, {Key: []byte("db"), Hash: b.Hash, Count: 1}})
	columns := framed(append([]byte{pieceColumns}, new(nodebatch.Encoder).Encode([][]byte{root.Data, a.Data})...))
	stored := framed(append([]byte{pieceStored}, framed(chunk.Raw(b).Body)...))
	corpus.Add(f, slices.Concat(columns, framed([]byte{pieceHeartbeat}), stored, framed([]byte{endWhole})))
	corpus.Add(f, slices.Concat(columns, framed([]byte{endWhole})))
	f.Fuzz(func(t *testing.T, answer []byte) {
		var kept []chunk.Hash
		u := unpacker{in: bytes.NewReader(answer), heardHeartbeat: func() {}}
		end, _ := u.parcel(prolly.Subtree{Hash: root.Hash, Count: 2}, nil, func(_ chunk.Frame, c chunk.Chunk) error {
			kept = append(kept, chunk.Sum(c.Data))
			return nil
		})
		if all := []chunk.Hash{root.Hash, a.Hash, b.Hash}; !slices.Equal(kept, all[:len(kept)]) || end == endWhole && len(kept) < len(all) {
			t.Errorf("kept %d nodes of a parcel that ended with %d", len(kept), end)
		}
	})
}

func TestACustodianThatTheSequencerMissesIsAskedLast(t *testing.T) {
	sh := newShore(t, 5, 2*manySegments, 50, 400)
	station, absent := sh.strangers()[0], sh.packer()
	station.server.traffic.novel = mostRelayed // so that it would refer the boat
	station.Health.SetAbsent([]member.ID{absent.Self.ID()})
	if sh.query(sh.boatAt(station)); sh.served([]*Exchange{absent}, parcelMethod) > 0 || sh.plainWalks() > 0 {
		t.Errorf("it was asked %d times, and there were %d plain walks", sh.served([]*Exchange{absent}, parcelMethod), sh.plainWalks())
	}
}

func TestPacking(t *testing.T) {
	sh := newShore(t, 1, 1, 256, 1000)
	for name, c := range map[string]struct {
		busy   time.Duration
		queued int64
		kind   byte
	}{
		"coded_after_a_short_wait":   {2 * time.Second, 100_000, pieceColumns},
		"stored_after_a_long_wait":   {time.Minute, 100_000, pieceStored},
		"stored_behind_a_long_queue": {2 * time.Second, 1 << 40, pieceStored},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lanes := newPackers()
				lanes.entries.Store(c.queued)
				defer time.AfterFunc(c.busy, occupy(lanes.columns)).Stop()
				p := new(parcelCache).open(chunk.Hash{}, true, func(ctx context.Context, p *parcel) error {
					return packing{sh.stations[0].Store, sh.segments[0], nil, func(context.Context) {}, p}.inTurn(ctx, lanes, false)
				})
				defer p.release()
				var kinds []byte
				err := p.read(t.Context(), func(piece []byte) error { kinds = append(kinds, piece[0]); return nil })
				if kinds = slices.Compact(kinds); err != nil || !slices.Equal(kinds, []byte{c.kind, endWhole}) {
					t.Errorf("its pieces were of kinds %v: %v", kinds, err)
				}
			})
		})
	}
}

func TestAParcelWhoseReaderHasLeftIsKeptIfOnlyItsEndWasToCome(t *testing.T) {
	for next, kept := range map[string]bool{"end": true, "piece": false, "nothing": false} {
		synctest.Test(t, func(t *testing.T) {
			var cache parcelCache
			left := make(chan struct{})
			p := cache.open(chunk.Hash{1}, false, func(ctx context.Context, p *parcel) error {
				_ = p.add([]byte{pieceColumns, 1})
				switch <-left; next {
				case "piece":
					return p.add([]byte{pieceColumns, 2})
				case "nothing":
					<-ctx.Done()
				}
				return ctx.Err()
			})
			synctest.Wait()
			p.release()
			close(left)
			time.Sleep(parcelCacheLife / 2)
			if found := cache.find(p.key) != nil; found != kept || !kept && cache.bytes != 0 {
				t.Errorf("after %s, kept is %t, with %d bytes", next, found, cache.bytes)
			}
		})
	}
}
