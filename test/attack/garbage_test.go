package attack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/merge/settle"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/internal/store/rowpack"
)

// enlist puts a rogue station on the roster, where it answers pings, notes tokens, and does nothing else that only stations do.
func (f *fleet) enlist() *rogue { return f.enlistSince(time.Now()) }

func (f *fleet) awaitCaughtUp() {
	for _, s := range f.stations {
		eventually(f.t, "the stations caught up", func() bool {
			return !slices.ContainsFunc(must(s.Status(patient)).Waiting, func(why string) bool {
				return strings.HasPrefix(why, "this station is catching up") || strings.HasPrefix(why, "this station can't be sure")
			})
		})
	}
}

// enlistSince has it say when it joined, which decides its rank.
func (f *fleet) enlistSince(joined time.Time) *rogue {
	f.awaitCaughtUp() // a station that has just joined could not do so without the rogue's help
	r, l := f.rogue("station"), must(net.Listen("tcp", "127.0.0.1:0"))
	go r.Node.Serve(l)
	// A station that fails either of these is taken to be down, and is given no work.
	r.answer("ping", pingOf(nil))
	r.answer("recall", map[string]any{"Witnesses": nil, "Standing": map[string]any{"Served": nil, "Lives": nil}, "Past": struct{}{}, "Changes": 0, "Ping": pingOf(nil)})
	// Nobody can join unless most witnesses note its token.
	link.HandleCall(r.Node, link.Method{Name: "redeem"}, func(_ context.Context, _ member.Member, q custody.Redemption) (any, error) {
		return map[string]any{"First": q, "CaughtUp": true}, nil
	})
	link.HandleCall(r.Node, link.Method{Name: "join.warrant"}, func(_ context.Context, _, m member.Member) ([]byte, error) {
		err := r.Rosters.Amend(func(roster *member.Roster) (*member.Roster, error) { return roster.WithWarrant(r.Self, time.Now(), m) })
		return r.Rosters.Roster().Warrant(r.Self.Member()), err
	})
	// As when a station joins. A witness that missed this might wait to hear what the rogue knows, which it never tells.
	for _, s := range f.stations {
		check(f.t, exchange.Retry(patient, "be welcomed", func(ctx context.Context, _ func()) (bool, error) {
			_, err := link.Call[member.ID, bool](ctx, r.Node, s.target(), link.Method{Name: "welcome"}, r.Self.ID())
			return !errors.Is(err, op.ErrUnreachable), err
		}))
	}
	must(r.Rosters.Merge(must(r.Rosters.Roster().WithStation(r.Self, l.Addr().String(), "", joined))))
	for _, s := range f.stations {
		// One dial has a limit of its own, whatever the caller's timeout. Stations try again, and so must the rogue.
		check(f.t, exchange.Retry(patient, "share the roster", func(ctx context.Context, _ func()) (bool, error) {
			err := r.ShareRoster(ctx, s.target())
			return !errors.Is(err, op.ErrUnreachable), err
		}))
	}
	return r
}

func pingOf(heads []history.Root) any { return map[int]any{1: chunk.Hash{}, 2: heads, 15: nil} }

func (r *rogue) answer(method string, with any) {
	r.Node.Handle(link.Method{Name: method}, func(_ context.Context, s *link.Stream) error { return s.Send(with) })
}

// A mangler makes messages of the right shape out of true parts in the wrong places.
type mangler struct {
	*rand.Rand
	root     history.Root
	nodes    []prolly.Subtree
	stations []member.ID
}

func newMangler(r *rogue) *mangler {
	m := &mangler{Rand: rand.New(rand.NewPCG(1, 2)), root: must(r.call(r.f.stations[0], r.empty)).Root}
	for _, tree := range []chunk.Hash{m.root.Top, m.root.Log} {
		must(r.reader().Walk(patient, fetch.Want{From: history.Tree(tree)}, func(s prolly.Subtree, _ *prolly.Node) error {
			m.nodes = append(m.nodes, s)
			return nil
		}))
	}
	m.nodes = append(m.nodes, prolly.Subtree{Hash: m.root.Top}, prolly.Subtree{Hash: m.root.Hash})
	return m
}

func some[T any](m *mangler, one func() T) (list []T) {
	for range m.IntN(4) {
		list = append(list, one())
	}
	return list
}

func (m *mangler) node() prolly.Subtree { return m.nodes[m.IntN(len(m.nodes))] }

func (m *mangler) key() []byte {
	return [][]byte{nil, {}, {0}, {'d'}, {'s', 1}, {0xff}, m.node().Span.Lo, m.node().Span.Hi}[m.IntN(8)]
}

func (m *mangler) number() uint64 { return []uint64{0, 1, 2, 255, 1 << 32, math.MaxUint64}[m.IntN(6)] }

func (m *mangler) span() prolly.Span { return prolly.Span{Lo: m.key(), Hi: m.key()} }

func (m *mangler) subtree() prolly.Subtree {
	s := m.node()
	switch m.IntN(8) {
	case 0:
		s.Kind = prolly.Kind(m.IntN(5))
	case 1:
		s.Span = m.span()
	case 2:
		s.Anchor = m.key()
	case 3:
		s.Count, s.Level = m.number(), uint8(m.number())
	case 4:
		s = prolly.Subtree{Hash: s.Hash}
	}
	return s
}

func (m *mangler) selection() index.Selection {
	return []index.Selection{{}, {}, {Keys: some(m, m.key)}, {Spans: some(m, m.span)}, {Range: index.Range("dsctx"[m.IntN(5)])}}[m.IntN(5)]
}

func (m *mangler) segment() recipe.Segment {
	return recipe.Segment{New: m.subtree(), Old: some(m, m.subtree)}
}

func (m *mangler) task() prolly.Task {
	old := m.subtree()
	return prolly.Task{Span: []prolly.Span{old.Span, m.span(), {}}[m.IntN(3)], Old: []prolly.Subtree{old}[:m.IntN(2)], Drops: some(m, m.key)}
}

func (m *mangler) part() history.Part {
	parent := []history.Version{{}, history.Settled(m.root.Hash)}[m.IntN(2)]
	return history.Part{Info: history.Info{First: m.number(), Last: m.number(), Parent: parent}, From: m.number(), To: m.number()}
}

// rows returns a block of rows that look like edits of the run with no hash, or like nothing.
func (m *mangler) rows() []byte {
	var rows [][2][]byte
	for _, key := range some(m, m.key) {
		value := append([]byte{byte(m.IntN(4))}, make([]byte, len(settle.RunTag{}))...)
		value = append(append(value, byte(1+m.IntN(2)), 0, byte(m.IntN(5))), m.key()...) // its commit, time and place
		rows = append(rows, [2][]byte{append(slices.Clip(key), 'a'), value[:len(value)*min(m.IntN(4), 1)]})
	}
	return blockOf(rows...)
}

// blockOf makes a block of keys and values, in one piece and with true checksums.
func blockOf(rows ...[2][]byte) []byte {
	const plain = 3
	text, first, last := []byte{0}, []byte(nil), []byte(nil)
	if len(rows) > 0 {
		first, last = rows[0][0], rows[len(rows)-1][0]
	}
	for _, row := range rows {
		text = wire.AppendBytes(wire.AppendBytes(append(text, 0), row[0]), row[1])
	}
	size := uint64(len(text))
	block := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(rows))), size), size)
	piece := binary.AppendUvarint(append(binary.AppendUvarint([]byte{plain, 0}, size), 0), xxh3.Hash(text))
	block = rowpack.Streams{Text: text}.Squeeze(wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(block, first), last), piece))
	return binary.LittleEndian.AppendUint64(block, xxh3.Hash(block))
}

type rowsRequest struct {
	Names       []epoch.Name
	Spans, From []byte
}

func (m *mangler) rowsRequest(names []epoch.Name) rowsRequest {
	bounds := [][2][]byte{{{0}}}
	for _, span := range some(m, m.span) {
		bounds = append(bounds, [2][]byte{append([]byte{0}, span.Lo...)}, [2][]byte{append([]byte{0}, span.Hi...)})
	}
	return rowsRequest{Names: names, Spans: blockOf(bounds...)}
}

func (m *mangler) question() sift.Question {
	specs := []*tally.Spec{nil, {By: []string{string(m.key())}}, {Cell: 1e-300, Points: true, Fields: true}}
	return sift.Question{
		Top: []chunk.Hash{m.root.Top, m.node().Hash}[m.IntN(2)], Select: m.selection(), Classified: m.IntN(2) == 0,
		Tally: specs[m.IntN(len(specs))], Except: [][]byte{nil, nil, m.key(), sift.IDs(m.key()).Pack()}[m.IntN(4)],
		Skip: m.Uint32N(2) * uint32(m.number()), Take: uint32(m.number()),
	}
}

func (m *mangler) readerRequests() map[string]any {
	return map[string]any{
		"walk":     map[int]any{1: some(m, m.subtree), 3: m.selection(), 4: m.IntN(5), 5: m.IntN(2), 6: m.IntN(2) == 0},
		"estimate": map[string]any{"Top": m.node().Hash, "Selections": some(m, m.selection)},
		"inquire":  inquiry.Request{Question: m.question()},
		"sift":     inquiry.Request{Question: m.question(), Places: some(m, func() uint32 { return m.Uint32N(3) })},
		"recipes":  recipe.Order{Select: m.selection(), Known: history.Settled(m.root.Hash).With(some(m, never)...), Segments: some(m, m.segment)},
		"runs":     map[string]any{"Want": []history.Stretch{{From: m.number(), To: m.number()}}, "Reach": m.IntN(4)},
		"locate":   map[string]any{"Prefix": m.node().Hash.String()[:m.IntN(65)], "Reach": m.IntN(4)},
		"roster":   m.key(),
	}
}

func (m *mangler) stationRequests() map[string]any {
	return map[string]any{
		"count":   map[int]any{1: some(m, m.subtree), 3: m.selection()},
		"seek":    map[int]any{1: some(m, m.subtree), 3: m.selection(), 4: m.IntN(5)},
		"rows":    m.rowsRequest(some(m, m.name)),
		"in-hand": some(m, func() record.Writer { return record.Writer{byte(m.number())} }),
		"relay":   map[int]any{2: m.part().Info},
		"ping":    pingOf([]history.Root{{}, {Hash: m.root.Hash, Bits: -1}}[:m.IntN(3)]),
		"vote":    map[string]any{"Root": history.Root{Hash: m.node().Hash}, "Frames": []chunk.Frame{{Hash: chunk.Sum(nil), Body: m.key()}}, "Witnesses": nil, "Lives": nil},
		"holds":   map[string]any{"Runs": []any{[]any{m.number(), history.Tip{Seq: m.number()}}}, "Roster": chunk.Hash{}, "Segments": nil, "Root": chunk.Hash{}},
	}
}

// askWithoutPanic fails the test if the handler panics, or if the request is not even served or decoded, and so tries nothing. A panic anywhere else ends it.
func (r *rogue) askWithoutPanic(at *peer, method string, req any) {
	err := r.ask(at, method, req)
	if slices.ContainsFunc([]string{"internal error", "unreadable message", "does not serve"}, func(s string) bool { return strings.Contains(err.Error(), s) }) {
		r.f.t.Fatalf("%s of %+v: %v", method, req, err)
	}
}

func TestMangledRequestsForParcelsCrashNoStation(t *testing.T) {
	f := newFleet(t, 1)
	station, reader := f.stations[0], f.rogue("reader")
	station.put(names("r", 200)...)
	station.sync(station)
	m := newMangler(reader)
	for range 200 {
		reader.askWithoutPanic(station, "deliver", map[int]any{1: some(m, m.subtree), 2: m.selection(), 3: m.IntN(2)})
		reader.askWithoutPanic(station, "parcel", map[int]any{1: map[int]any{1: m.subtree(), 2: m.selection()}, 2: m.IntN(2) == 0, 3: m.IntN(2) == 0})
	}
}

func TestMangledRequestsCrashNoStation(t *testing.T) {
	f := newFleet(t, 1)
	station, reader := f.stations[0], f.rogue("reader")
	ids := names("r", 200)
	station.put(ids...)
	station.sync(station)
	m := newMangler(reader)
	for range 50 {
		for method, req := range m.readerRequests() {
			reader.askWithoutPanic(station, method, req)
		}
	}
	f.stations = append(f.stations, f.join("station").serve())
	r := f.enlist()
	for range 50 {
		for method, req := range m.stationRequests() {
			r.askWithoutPanic(station, method, req)
		}
	}
	boat := f.join("boat")
	boat.put("honest")
	boat.holds(boat.sync(station).Root, append(ids, "honest")...)
}

// endless writes noise. Read as frames or as messages, it soon has one that is wrong.
func endless(ctx context.Context, s *link.Stream) (err error) {
	for noise := slices.Repeat([]byte{0, 0, 0, 3, 1, 2, 3}, 1<<10); err == nil; {
		_, err = s.Write(noise)
		err = errors.Join(err, s.Flush(), op.Sleep(ctx, 10*time.Millisecond))
	}
	return err
}

func swallow(_ context.Context, s *link.Stream) error {
	_, err := io.Copy(io.Discard, s)
	return err
}

// putLarge commits enough new records for a large epoch, in which every station has a share.
func (p *peer) putLarge(prefix string) (ids []string) {
	var edits strings.Builder
	ids = names(prefix, 400)
	for _, id := range ids {
		fmt.Fprintf(&edits, `{"op":"put","doc":{"occurrenceID":%q,"note":"%06000d"}}`+"\n", id, 0)
	}
	must(p.Commit(patient, strings.NewReader(edits.String()), tidewater.CommitOptions{}))
	return ids
}

func TestAStationThatAnswersGarbageIsPassedOver(t *testing.T) {
	owners := map[string]owner{
		"noise": func(ctx context.Context, s *link.Stream, _ *epoch.Order) error { return endless(ctx, s) },
		"segments that can't be": func(_ context.Context, s *link.Stream, o *epoch.Order) error {
			result := epoch.Result{Added: [][]byte{nil, []byte("xx")}, Removed: [][]byte{[]byte("xx")}}
			for _, task := range o.Tasks {
				result.Segments = append(result.Segments, prolly.Subtree{Hash: chunk.Sum(nil), Anchor: task.Span.Lo})
			}
			return report(s, o, epoch.Report{Result: &result})
		},
		"a report of nothing": func(_ context.Context, s *link.Stream, o *epoch.Order) error {
			return errors.Join(report(s, o, epoch.Report{}), s.Close())
		},
		"progress without end": func(ctx context.Context, s *link.Stream, o *epoch.Order) error {
			return repeating(epoch.Up{Report: &epoch.Report{Epoch: o.Epoch, Name: o.Name, Moved: true, Awaits: new(epoch.Source)}})(ctx, s)
		},
		"silence": func(context.Context, *link.Stream, *epoch.Order) error { return nil },
	}
	for name, build := range owners {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A small epoch goes to whoever built the segments last, or else to the nearest custodian.
			// Distance is measured once, so a busy machine can leave the rogue without work in that fleet for good.
			// That is one fleet in five on a busy machine, and has been eight in a row.
			for range 40 {
				if callUntilAsked(startFleet(t, 3), build) {
					return
				}
			}
			t.Fatal("the rogue was given no work")
		})
	}
}

// callUntilAsked enlists a rogue that builds in the given way, makes small calls until it has been given
// work, and checks their outcome. It reports false if the rogue had none in 25 calls.
func callUntilAsked(f *fleet, build owner) bool {
	boat, reader := f.join("boat"), f.join("reader")
	r := f.enlist()
	r.awaitPing(f.stations[0])
	asked := r.work(must(r.attach(f.t.Context())), build)
	// It takes copies as if it were sound.
	for _, method := range []string{"copy", "relay"} {
		r.Node.Handle(link.Method{Name: method}, swallow)
	}
	for _, method := range []string{"walk", "walk.bulk", "stock"} {
		r.Node.Handle(link.Method{Name: method}, endless)
	}
	r.answer("vote", map[string]any{"Counts": true, "Beyond": []history.Root{{}}, "Stuck": false, "Lives": nil})
	r.answer("runs", []history.Info{{Writer: record.Writer{1}, First: 1, Last: math.MaxUint64}})
	r.answer("seek", true)
	r.answer("holds", map[string]any{"Segments": []int{-1, math.MaxInt32}, "Runs": nil, "Root": false})
	var ids []string
	var wasAsked bool
	for call := 0; call < 25 && !wasAsked; call++ {
		more := names(fmt.Sprint(len(ids), "-"), 60)
		boat.put(more...)
		boat.sync(f.stations[1])
		ids, wasAsked = append(ids, more...), asked.Load()
	}
	reader.holds(reader.sync(f.stations[2]).Root, ids...)
	return wasAsked
}

// awaitPing waits until a station has dialled the rogue. Until then it takes a whole TLS handshake for the distance between them.
func (r *rogue) awaitPing(from *peer) {
	var pinged atomic.Bool
	id := must(r.Node.Connect(patient, from.target())).ID
	r.Node.Handle(link.Method{Name: "ping"}, func(_ context.Context, s *link.Stream) error {
		if s.Peer().ID == id {
			pinged.Store(true)
		}
		return s.Send(pingOf(nil))
	})
	eventually(r.f.t, "the station pinged the rogue", pinged.Load)
}

// Each new attempt at such a call is at first getting somewhere, for all that the stations can tell.
func TestACallWhoseEpochsKeepFailingRunsOutOfTime(t *testing.T) {
	f := newFleet(t, 2)
	boat, r := f.join("boat"), f.enlist()
	r.work(r.attachBeside(t.Context()), func(ctx context.Context, s *link.Stream, o *epoch.Order) error {
		lost := &epoch.Failure{Kind: epoch.Missing, Why: "a segment is out of reach"}
		return errors.Join(op.Sleep(ctx, 2*time.Second), report(s, o, epoch.Report{Failure: lost, Moved: true}))
	})
	for _, method := range []string{"copy", "relay"} { // or it would be taken to be down
		r.Node.Handle(link.Method{Name: method}, swallow)
	}
	for _, s := range f.stations {
		eventually(t, "the stations met", func() bool { return len(must(s.Status(patient)).Stations) == 3 })
	}
	boat.putLarge("r")
	ctx, cancel := context.WithTimeoutCause(tidewater.WithTimeout(patient, 12*time.Second), 2*time.Minute, errors.New("it hangs"))
	defer cancel()
	if _, err := boat.Sync(ctx, tidewater.SyncOptions{}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
		t.Fatalf("the call ended with: %v", err)
	}
}

func TestACallGoesOnElsewhereAfterAGarbledAnswer(t *testing.T) {
	f := newFleet(t, 2)
	r := f.enlist()
	var asked atomic.Bool
	r.Node.Handle(link.Method{Name: "sync", Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
		asked.Store(true)
		_, err := s.Write([]byte{0, 0, 0, 1, 0x1f})
		return errors.Join(err, s.Flush())
	})
	listed, _ := r.Rosters.Roster().Station(r.Self.ID())
	boat := f.join("boat")
	boat.put("mine")
	if result := must(boat.Sync(patient, tidewater.SyncOptions{Peer: listed.Addr})); !result.Settled || !asked.Load() {
		t.Fatalf("the call ended with %+v; the rogue was asked: %v", result, asked.Load())
	}
}
