package atlas

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

var ctx = context.Background()

// sampling reports whether the long tests run only a small part: under -short,
// or the race detector. make test runs them whole, without it.
func sampling() bool {
	info, ok := debug.ReadBuildInfo()
	return testing.Short() || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func sample(n int) int {
	if sampling() {
		return n / 100
	}
	return n
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // thousands of short-lived stores
	m.Run()
}

// must unwraps a result. Its panic shows the failing line.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type signer struct{ key ed25519.PrivateKey }

func newSigner(n byte) signer {
	return signer{ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))}
}

func (s signer) PublicKey() [32]byte { return [32]byte(s.key[32:]) }
func (s signer) Credential() []byte  { return []byte("member") }
func (s signer) Sign(msg []byte) []byte {
	return ed25519.Sign(s.key, append([]byte("tidewater message\x00"), msg...))
}

// A sea is some peers of one atlas, which reach each other's stores directly.
type sea struct {
	t       testing.TB
	bits    int
	scratch string
	memory  int64 // for sorting
	peers   []*peer
}

func newSea(t testing.TB, bits int) *sea {
	s := &sea{t: t, bits: bits, scratch: t.TempDir(), memory: 64 << 20}
	t.Cleanup(s.close)
	return s
}

func (s *sea) close() {
	for _, p := range s.peers {
		p.stop()
	}
	s.peers = nil
}

// A peer is a DB with its disk, its clock and its link.
type peer struct {
	*DB
	sea     *sea
	disk    vfs.FS
	cfg     Config
	clock   atomic.Int64 // Unix milliseconds
	offline atomic.Bool
	fetched atomic.Int64 // chunks
	sent    atomic.Int64 // rows that came in recipes
	stop    func()
}

// add returns a new peer that is in touch with the others.
func (s *sea) add() *peer {
	p := s.unstarted(vfs.NewMem())
	check(s.t, p.start())
	return p
}

func (s *sea) unstarted(disk vfs.FS) *peer {
	n := len(s.peers)
	p := &peer{sea: s, disk: disk, stop: func() {}}
	p.cfg = Config{
		Space: extsort.NewSpace(filepath.Join(s.scratch, string(rune('a'+n))), s.memory), Bits: s.bits, Signer: newSigner(byte(n)),
		Ashore: n == 0, Network: link{p}, Authorize: func(*history.Run) error { return nil },
		Now: func() time.Time { return time.UnixMilli(p.clock.Load()) },
	}
	s.peers = append(s.peers, p)
	return p
}

func (p *peer) start() error {
	store, err := chunk.Open("/peer", chunk.Options{FS: p.disk, Small: true, Log: slog.New(slog.DiscardHandler), Volatile: p.cfg.NoteDir})
	if err != nil {
		return err
	}
	p.cfg.Store = store
	db, err := Open(ctx, p.cfg)
	if err != nil {
		store.Close()
		return err
	}
	p.DB, p.stop = db, sync.OnceFunc(func() { db.Close(); store.Close() })
	return nil
}

func (p *peer) restart() {
	p.stop()
	check(p.sea.t, p.start())
}

func lines(edits ...string) *strings.Reader { return strings.NewReader(strings.Join(edits, "\n")) }

func put(id, fields string) string { return `{"op":"put","doc":` + doc(id, fields) + `}` }
func patch(id, set string) string  { return `{"op":"patch","id":"` + id + `","set":{` + set + `}}` }
func remove(id string) string      { return `{"op":"delete","id":"` + id + `"}` }

func doc(id, fields string) string {
	return strings.TrimSuffix(`{"occurrenceID":"`+id+`",`+fields, ",") + `}`
}

// commit makes a commit on the head.
func (p *peer) commit(edits ...string) chunk.Hash {
	p.sea.t.Helper()
	p.clock.Add(1)
	w, err := p.Commit(ctx, lines(edits...), nil, "")
	check(p.sea.t, err)
	return w.Root
}

// settle does what a station does: it moves to the settled root of its head and the given versions.
func (p *peer) settle(others ...history.Version) history.Root {
	p.sea.t.Helper()
	root, err := p.Merge(ctx, append(others, p.Head())...)
	check(p.sea.t, err)
	check(p.sea.t, p.Advance(ctx, root))
	return root
}

// ask returns a query's answer as JSON, by id.
func (p *peer) ask(v history.Version, q Query) (map[string]string, error) {
	answer := map[string]string{}
	var last string
	_, err := p.Query(ctx, v, q, func(key []byte, state record.State) error {
		id := index.ID(key)
		if _, twice := answer[string(id)]; twice || string(key) <= last {
			p.sea.t.Errorf("record %q came twice or out of order", id)
		}
		answer[string(id)], last = string(state.AppendJSON(nil, id)), string(key)
		return nil
	})
	return answer, err
}

func (p *peer) all(v history.Version) map[string]string { return must(p.ask(v, Query{})) }

func (p *peer) at(root chunk.Hash) history.Version {
	return must(p.Resolve(ctx, root.String())).Version
}

// A link is one peer's Network.
type link struct{ *peer }

func (l link) Alone() bool { return len(l.sea.peers) == 1 }

func (l link) others() []*peer {
	return slices.DeleteFunc(slices.Clone(l.sea.peers), func(p *peer) bool {
		return p == l.peer || p.DB == nil || p.offline.Load() || l.offline.Load()
	})
}

func (l link) Get(ctx context.Context, hashes []chunk.Hash) (chunks []chunk.Chunk, err error) {
	others := append(l.others(), l.peer) // a tree may share nodes with one that only this peer holds
	for _, h := range hashes {
		i := slices.IndexFunc(others, func(p *peer) bool { return p.store.Has(h) })
		if i < 0 {
			return nil, op.Unreachable("nobody in reach has chunk %s", h.Short())
		}
		c, err := chunk.GetOne(ctx, others[i].store, h)
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, c)
	}
	return chunks, nil
}

func (l link) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	receive := func(c chunk.Chunk) error {
		l.fetched.Add(1)
		var err error
		if !w.Unkept {
			err = l.store.Put(c, chunk.Chunk{})
		}
		if got != nil && err == nil {
			got(c)
		}
		return err
	}
	if w.Depth != fetch.Single {
		return prolly.Walk(ctx, l, w.From, must(w.Select.Selector()), w.Depth.Reaches,
			func(_ prolly.Subtree, n *prolly.Node) error { return receive(n.Chunk()) })
	}
	for _, s := range w.From {
		c, err := chunk.GetOne(ctx, l, s.Hash)
		if err == nil {
			err = receive(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l link) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	counts := make([]fetch.Extent, len(sels))
	for i, s := range sels {
		err := prolly.Scan(ctx, l, history.Tree(top), must(s.Selector()), func(_, _ []byte) error { counts[i].Entries++; return nil })
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}

// Rebuild has the first peer in reach write the recipes.
func (l link) Rebuild(ctx context.Context, order recipe.Order, own *extsort.Set) error {
	others := l.others()
	if len(others) == 0 {
		return op.Unreachable("nobody is in reach")
	}
	for _, seg := range order.Segments {
		b := must(recipe.NewBuilder(ctx, l.store, seg, must(order.Select.Selector()), own))
		err := recipe.Write(ctx, others[0].reader, order, seg, func(p recipe.Page, _ bool) error {
			for _, rows := range p.Rows {
				l.sent.Add(int64(must(prolly.Decode(chunk.Chunk{Data: rows})).Len()))
			}
			return b.Follow(p)
		})
		if b.Close(); err != nil || !b.Done() {
			l.sea.t.Errorf("the recipe for segment %q went astray: %v", seg.New.Anchor, err)
		}
	}
	return nil
}

func (l link) Runs(_ context.Context, want []history.Stretch) (runs []history.Info, err error) {
	for _, p := range l.others() {
		runs = append(runs, must(p.HeldRuns(want))...)
	}
	return history.Distinct(runs), nil
}

func (l link) Locate(ctx context.Context, prefix string) (found []history.Named, err error) {
	for _, p := range l.others() {
		found = append(found, must(p.Known(ctx, prefix))...)
	}
	return found, nil
}

func (l link) AnyHasCollected(_ context.Context, root chunk.Hash) bool {
	return slices.ContainsFunc(l.others(), func(p *peer) bool { return p.IsCollected(root) })
}

var west = index.Filter{BBox: "0,0,5,20"} // of the sightings, those whose number leaves 0 to 4 of 20

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// agrees checks a boat's offline answer against the station's scan of the same commits.
func agrees(t *testing.T, boat, station *peer, filter index.Filter) {
	t.Helper()
	got, err := boat.ask(boat.Head(), Query{Filter: filter})
	check(t, err)
	boat.online(func() {
		settled := history.Settled(must(station.Merge(ctx, boat.Head())).Hash)
		same(t, got, must(station.ask(settled, Query{Filter: filter, Range: index.Documents})))
	})
}

func idOf(n int) string {
	id, _ := sighting(n)
	return id
}

// online runs f with the boat in range.
func (p *peer) online(f func()) {
	p.offline.Store(false)
	defer p.offline.Store(true)
	f()
}

func swap(from, to *peer) {
	var missed []record.Writer
	for again := true; again; again = len(missed) > 0 {
		parcel := must(from.Pack(ctx, to.Holdings().Without(missed), func(c chunk.Chunk) error { return to.store.Put(c, chunk.Chunk{}) }))
		if check(to.sea.t, to.Unpack(ctx, parcel)); missed != nil {
			return
		}
		missed = must(to.Missed(ctx, parcel))
	}
}

// farOff returns the id of a sighting that a boat can't read at sea.
func (p *peer) farOff() string {
	for n := 10; ; n += 20 {
		if _, err := p.Get(Offline(ctx), p.Head(), idOf(n)); err != nil {
			return idOf(n)
		}
	}
}

func same(t testing.TB, got, want map[string]string) {
	t.Helper()
	for id := range maps.Keys(want) {
		if got[id] != want[id] {
			t.Fatalf("record %q is %.300q, want %.300q", id, got[id], want[id])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d records, want %d", len(got), len(want))
	}
}

// sighting returns the id and fields of the nth of many records, on a grid of 20 by 20 degrees.
func sighting(n int) (id, fields string) {
	return fmt.Sprintf("r%07d", n*7919%1000003), fmt.Sprintf(`"scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.5,"eventDate":"%d-06","note":"%s"`,
		n%7, n%20, n/20%20, 1950+n%70, strings.Repeat("n", 100))
}

// sightings returns records from to to, as lines and by id.
func sightings(from, to int) (docs []string, byID map[string]string) {
	byID = map[string]string{}
	for n := from; n < to; n++ {
		id, fields := sighting(n)
		docs = append(docs, doc(id, fields))
		byID[id] = docs[len(docs)-1]
	}
	return docs, byID
}
