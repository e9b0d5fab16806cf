package attack

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// These tests are of the messages about copies, replays, heartbeats, relays and the directory.

func (m *mangler) hash() chunk.Hash {
	return oneOf(m, m.node().Hash, m.root.Hash, chunk.Hash{}, chunk.Sum(nil))
}

// validRoot has the right hash for parts that may be anything.
func (m *mangler) validRoot() history.Root {
	made := history.NewRoot(oneOf(m, segmentBits, segmentBits, segmentBits+1), oneOf(m, m.root.Top, m.hash()), oneOf(m, m.root.Log, m.hash()))
	return oneOf(m, m.root, history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}), made, made)
}

func (m *mangler) built() exchange.Built {
	b := exchange.NewBuilt(m.station(), some(m, func() []byte { return m.node().Anchor }))
	b.Anchors = append(b.Anchors, m.key()...)
	return b
}

func voteWith(root history.Root, built []exchange.Built, bases []history.Root, frames ...chunk.Frame) any {
	return map[string]any{"Root": root, "Frames": frames, "Witnesses": nil, "Lives": nil, "Copies": map[string]any{"Built": built, "Bases": bases}}
}

func TestMangledRequestsForCopiesAndFalseHintsCrashNoStation(t *testing.T) {
	f, m, ids := stocked(t, 2)
	r := f.enlist()
	m.stations = r.Rosters.Roster().Succession()
	r.Node.Handle(link.Method{Name: "copy"}, endless)
	wanted := func() any { return []any{m.subtree(), some(m, m.subtree)} }
	for range 200 {
		at := oneOf(m, f.stations...)
		r.askWithoutPanic(at, "copy", map[int]any{1: some(m, wanted), 2: oneOf(m, nil, nil, some(m, m.hash)), 3: int64(m.number())})
		r.askWithoutPanic(at, "vote", voteWith(m.root, some(m, m.built), some(m, m.anyRoot)))
	}
	f.recovers(r, ids)
}

// The source opens the old segments that a request names, to leave out what they have.
func TestARequestForACopyCannotMakeAStationWalkItsAtlas(t *testing.T) {
	f, m, _ := stocked(t, 1)
	at, r := f.stations[0], f.enlist()
	segment := must(prolly.Segments(patient, r.reader(), m.root.Top, nil))[0]
	reads := func(old ...prolly.Subtree) float64 {
		before := at.metric("tidewater_store_read_chunks_total")
		r.askWithoutPanic(at, "copy", map[int]any{1: []any{[]any{segment, old}}})
		return at.metric("tidewater_store_read_chunks_total") - before
	}
	for _, kind := range []prolly.Kind{prolly.Unknown, prolly.Top, prolly.Inner} {
		old := slices.Repeat([]prolly.Subtree{{Hash: m.root.Top, Kind: kind}}, 500)
		if n := min(reads(old...), reads(old...), reads(old...)); n > reads()+1 {
			t.Errorf("naming the top tree as %v made the station read %v chunks", kind, n)
		}
	}
}

func (p *peer) metric(name string) float64 {
	for _, family := range must(p.Metrics().Gather()) {
		if family.GetName() == name {
			return family.Metric[0].GetCounter().GetValue()
		}
	}
	panic("there is no metric " + name)
}

func TestBasesThatNobodyHasHoldUpNoCopy(t *testing.T) {
	f, m, _ := stocked(t, 2)
	r, at := f.enlist(), f.stations[1]
	var bases []history.Root
	var frames []chunk.Frame
	for n := range byte(8) {
		base := history.NewRoot(segmentBits, chunk.Hash{1, n}, m.root.Log)
		bases, frames = append(bases, base), append(frames, chunk.Raw(base.Chunk()))
	}
	r.askWithoutPanic(at, "vote", voteWith(m.root, nil, bases, frames...))
	check(t, r.Node.Close())
	f.stations[0].put(names("s", 200)...)
	root := f.stations[0].sync(f.stations[0]).Root
	eventually(t, "the station had its share", func() bool {
		st := must(at.Status(patient))
		return st.Base == root && st.Replicated
	})
}

func TestMangledClaimsReplaysAndRelayedOffersCrashNoSequencer(t *testing.T) {
	f, m, ids := stocked(t, 2)
	r := f.enlist()
	m.stations = r.Rosters.Roster().Succession()
	r.Node.Handle(link.Method{Name: "rows"}, rowsAreGone)
	s := must(r.attach(t.Context()))
	check(t, s.Send(epoch.Up{Ready: new(false)}))
	// The other station passes offers on.
	relay := must(r.Node.Open(t.Context(), f.stations[1].target(), followMethod))
	for _, stream := range []*link.Stream{s, relay} {
		go func() {
			for stream.Recv(new(epoch.Down)) == nil {
			}
		}()
	}
	for range 150 {
		offer := m.offer()
		offer.Via, offer.Runs = oneOf(m, member.ID{}, m.station()), oneOf(m, nil, nil, nil, offer.Runs)
		for _, up := range []epoch.Up{{Holds: some(m, m.hash)}, {Replay: &epoch.Replay{Base: m.validRoot(), Root: m.validRoot()}}, {Offer: &offer}} {
			check(t, oneOf(m, s, s, relay).Send(up))
		}
		time.Sleep(10 * time.Millisecond) // a station's next replay takes the place of its last
	}
	f.recovers(r, ids)
}

func TestMangledHeartbeatsLagsAndLocationsCrashNoFollower(t *testing.T) {
	f, m, ids := stocked(t, 2)
	streams := make(chan *link.Stream)
	r := f.usurp(func(ctx context.Context, s *link.Stream) error {
		if err := lead(ctx, s); err != nil {
			return err
		}
		select {
		case streams <- s:
		case <-ctx.Done():
		}
		return swallow(ctx, s)
	})
	m.stations = r.Rosters.Roster().Succession()
	location := func() epoch.Location { return epoch.Location{Station: m.station(), Anchors: some(m, m.key)} }
	for range f.stations {
		s := <-streams
		for range 300 {
			order := m.order()
			order.Locations = some(m, location)
			down := oneOf(m, epoch.Down{Lag: new(epoch.Lag(oneOf[int64](m, -1, math.MinInt64, math.MaxInt64)))},
				epoch.Down{Replayed: &epoch.Replayed{Root: m.hash(), Err: oneOf(m, "", "no")}}, epoch.Down{Order: order},
				epoch.Down{For: m.station(), Answer: &epoch.Answer{Root: m.anyRoot(), Fresh: true, Calls: []epoch.Settled{{Call: m.number()}}}},
				epoch.Down{For: m.station(), Returned: &epoch.Returned{Call: m.number()}, Queue: &epoch.Queue{Served: m.number()}},
				epoch.Down{Heartbeat: &epoch.Heartbeat{Sequencer: oneOf(m, r.Self.ID(), r.Self.ID(), m.station()), Firm: m.flag(), Term: m.number()}})
			if down.WellFormed() && s.Send(down) != nil {
				break // it has chosen another sequencer
			}
		}
	}
	f.recovers(r, ids)
}

func TestMangledEntriesOfTheDirectoryAreRefused(t *testing.T) {
	f, m, ids := stocked(t, 2)
	for _, r := range []*rogue{f.rogue("reader"), f.rogue("boat")} {
		entry := func() directory.Entry {
			return directory.Entry{Key: oneOf(m, "", "tag/x", "name/", "name/"+r.Self.Member().Invite.Hex()), Value: m.root.Hash.String(), Owner: r.Self.ID(),
				Version: m.number(), Time: int64(m.number()), Credential: oneOf(m, nil, m.key(), r.Credential()), Signature: oneOf(m, m.key(), r.Sign(nil))}
		}
		for range 100 {
			r.askWithoutPanic(f.stations[0], "directory", map[string]any{"Digest": m.number() | 1, "Known": append(some(m, m.number), 1), "News": append(some(m, entry), entry())})
			r.askWithoutPanic(f.stations[0], "directory.members", map[string]any{"Gather": m.flag(), "Joined": m.flag()})
		}
	}
	if st := must(f.stations[0].Status(patient)); len(st.SharedTags) > 0 {
		t.Errorf("the station has taken the tags %v", st.SharedTags)
	}
	f.recovers(f.rogue("reader"), ids)
}

func TestASharedTagThatLooksLikeARootMisleadsNoRead(t *testing.T) {
	f, m, ids := stocked(t, 1)
	at, r, old := f.stations[0], f.rogue("boat"), m.root.Hash.String()
	at.put("new")
	other := must(chunk.ParseHash(at.sync(at).Root))
	for _, name := range []string{old, old[:12], strings.ToUpper(old), "", "\x1b[2J"} {
		_, err := link.Call[map[string]any, directory.Entry](patient, r.Node, at.target(), link.Method{Name: "directory.share"}, map[string]any{"Name": name, "Root": other})
		check(t, err)
	}
	for _, name := range []string{old, old[:12], strings.ToUpper(old)} {
		at.holds(name, ids...)
	}
}

func TestMangledTopNodesCrashNoStation(t *testing.T) {
	f, m, ids := stocked(t, 2)
	r := f.enlist()
	m.stations = r.Rosters.Roster().Succession()
	for range 50 {
		at, vote := oneOf(m, f.stations...), voteWith(m.root, nil, nil)
		vote.(map[string]any)["Copies"].(map[string]any)["Top"] = map[string]any{"Root": m.hash(), "From": m.station()}
		r.askWithoutPanic(at, "vote", vote)
		frames := some(m, func() chunk.Frame { return chunk.Frame{Hash: chunk.Sum(m.key()), Base: m.hash(), Body: m.key()} })
		r.askWithoutPanic(at, "vote", voteWith(m.root, nil, nil, frames...))
		r.askWithoutPanic(at, "top", map[string]any{"Root": m.hash(), "PassTo": some(m, m.station)})
	}
	f.recovers(r, ids)
}
