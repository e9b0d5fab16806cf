package sync_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
)

// Requests bound round trips from above. Segments of four entries make the deepest tree for the fewest records.
func TestAColdQueryTakesFewRequestsWhateverTheDepth(t *testing.T) {
	t.Parallel()
	for _, segmentBits := range []int{2, 16} {
		f := NewFleet(t, 1, segmentBits)
		f.Load(800)
		root := f.Stations[0].MustSync().Root
		for most, filter := range map[int64]Filter{1: West, 2: {BBox: West.BBox, Species: []string{"Species 3"}, From: "1960"}} {
			// Every query must keep the limit, and one must do so with nothing left out of the count.
			Eventually(t, "a query asked nothing aside", func() bool {
				requests, aside := countRequests(t, f, filter, root)
				if requests-aside > most {
					t.Fatalf("with %d segment bits, %+v took %d requests", segmentBits, filter, requests-aside)
				}
				return requests <= most
			})
		}
	}
}

// countRequests has a new reader ask, and checks its answer. A step that takes a second asks aside whether its root
// is collected, and doesn't wait for the answer.
func countRequests(t *testing.T, f *Fleet, filter Filter, root string) (requests, aside int64) {
	boat := f.Join("reader")
	boat.Core().Background.Wait() // Join stops waiting for the directory after a while, and those requests are not the query's
	node, began := boat.Core().Node, time.Now()
	before, located := node.Requests(), node.Requests("locate")
	got := Must(boat.Ask(Patient, Query{Filter: filter}))
	aside = min(node.Requests("locate")-located, int64(time.Since(began)/time.Second))
	if want := Must(f.Stations[0].Ask(Patient, Query{Filter: filter, Root: root, Scan: true})); len(want) == 0 || !slices.Equal(got, want) {
		t.Fatalf("%+v gave %d records, which are not the %d of a scan", filter, len(got), len(want))
	}
	return node.Requests() - before, aside
}

func TestABrokenQueryResumes(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	const records = 4000
	f.Load(records)
	station, unbroken, boat := f.Stations[0], f.Join("boat"), f.Join("boat")
	whole := unbroken.Received(func() { Must(unbroken.Ask(Patient, Query{})) })
	sprung := station.Gate.Arm(Trap{Bytes: int(whole * 9 / 10), Receiver: boat, Chunks: records / 32 / 3})
	came := boat.Received(func() { boat.Answers(Query{}, station, "") })
	if !sprung() || came > whole*17/10 {
		t.Errorf("cut: %v; %d bytes came for an answer of %d", sprung(), came, whole)
	}
}

func TestAQueryThatIsCutForGoodIsUnreachable(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(1000)
	boat := f.Join("boat")
	f.Stations[0].Gate.Arm(Trap{Bytes: 1000 * NoiseBytes / 2, Receiver: boat, ThenShut: true})
	if got, err := boat.Ask(Hasty, Query{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("%d records: %v", len(got), err)
	}
}

// lie has p answer walks with an honest peer's answer, altered. It returns the number of lies so far.
func lie(p *TestPeer, honest *TestPeer, alter func(answer []byte) []byte) *atomic.Int64 {
	lies := new(atomic.Int64)
	for _, name := range []string{"walk", "walk.bulk"} {
		m := link.Method{Name: name, Least: member.Reader}
		p.Core().Node.Handle(m, func(ctx context.Context, s *link.Stream) error {
			source, err := p.Core().Node.Open(ctx, link.Target{Addr: honest.Addr()}, m)
			if err != nil {
				return err
			}
			defer source.Close()
			_, err = io.Copy(source, s)
			if err = errors.Join(err, source.CloseSend()); err != nil {
				return err
			}
			answer, err := io.ReadAll(source)
			if err == nil {
				lies.Add(1)
				_, err = s.Write(alter(answer))
			}
			return err
		})
	}
	return lies
}

func TestAPeerThatSendsWrongOrTooFewChunksIsPassedOver(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(600)
	station := f.Stations[0]
	honest, liar := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Must(honest.Keep(Patient, Filter{}))
	top := Must(history.LoadRoot(Patient, station.Core().Store, station.Core().DB.Head().Bases[0])).Top
	target := func(p *TestPeer) link.Target { return link.Target{ID: p.Core().Self.ID(), Addr: p.Addr()} }
	for name, alter := range map[string]func([]byte) []byte{
		"a flipped bit":    func(b []byte) []byte { b[len(b)*2/3] ^= 1; return b },
		"half":             func(b []byte) []byte { return b[:len(b)/2] },
		"nothing":          func([]byte) []byte { return nil },
		"marks of lacking": func(b []byte) []byte { return make([]byte, len(b)) },
	} {
		// A station that is told to try the liar first. On a busy machine it may pass the
		// liar over as stalled before the lie is told, so stations ask until one has been.
		lies := lie(liar, station, alter)
		Eventually(t, name+": a station was lied to", func() bool {
			asker := f.Join("station")
			asker.Core().Node.Alias(liar.Core().Self.ID(), liar.Addr())
			everything := fetch.Want{From: history.Tree(top), Hint: [][32]byte{liar.Core().Self.ID()}}
			before := lies.Load()
			Check(t, asker.Core().DB.Merger().Reader.Ensure(Patient, everything))
			if missing := Must(fetch.Missing(Patient, asker.Core().Store, everything.From, nil, fetch.Leaves)); len(missing) > 0 {
				t.Errorf("%s: after %d lies, a station lacks %d subtrees", name, lies.Load()-before, len(missing))
			}
			if lies.Load() == before && !asker.Core().Exchange.Health.Down(liar.Core().Self.ID()) {
				t.Fatalf("%s: the station never tried the liar", name)
			}
			return lies.Load() > before
		})

		// A boat at sea that met the liar last.
		lies = lie(liar, honest, alter)
		boat := f.Join("boat")
		boat.Core().Exchange.Meet(target(honest))
		boat.Core().Exchange.Meet(target(liar))
		f.CutOff(true)
		if boat.Answers(Query{}, station, ""); lies.Load() == 0 {
			t.Errorf("%s: the boat never asked the liar", name)
		}
		f.CutOff(false)
	}
}

func TestARootThatOnlyAnAttendingBoatHoldsIsFound(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	f.Load(400)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	pending := boat.MustCommit(Patch(1, `"count":1`), Remove(2), Put(2000))
	merged := Must(boat.Merge(Patient, []string{pending})) // its new nodes are nowhere else
	want := Must(boat.Ask(Patient, Query{Filter: West}))
	boat.MustServe(ServeOptions{ManualSync: true}).Gate.SetShut(true) // as if behind NAT
	Eventually(t, "the boat attended a station", func() bool {
		return slices.ContainsFunc(f.Stations, func(s *TestPeer) bool { return len(s.Core().Node.Attending()) > 0 })
	})
	elsewhere := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return len(s.Core().Node.Attending()) == 0 })]
	for _, asker := range []*TestPeer{elsewhere, f.Join("reader")} {
		for _, root := range []string{merged, pending} {
			if got, err := asker.Ask(Patient, Query{Filter: West, Root: root}); err != nil || !slices.Equal(got, want) {
				t.Errorf("at %s, a %s got %d records that are not the boat's %d: %v", root, asker.Core().Self.Role(), len(got), len(want), err)
			}
		}
	}
	if Must(boat.Status(Patient)).Pending != 1 {
		t.Error("the boat's commit did not stay pending")
	}
}

func TestAPackedAnswerUnpacksToTheSameNDJSON(t *testing.T) {
	t.Parallel()
	p, err := Init(t.TempDir(), 0, Options{})
	Check(t, err)
	defer p.Close()
	for _, edits := range [][]string{
		append(Puts(0, 3000),
			`{"op":"put","doc":{"occurrenceID":"bare"}}`,
			`{"op":"put","doc":{"occurrenceID":"a \"\n\\é","my \"field\"":{"a":[1.50,"\u00e9"]},"sex":""}}`,
			`{"op":"put","doc":{"occurrenceID":"large","locality":"`+strings.Repeat("x", 3*peer.OutputBytes)+`"}}`),
		{`{"op":"patch","id":"` + IDOf(1) + `","unset":["scientificName"]}`, Remove(2)},
	} {
		Must(p.Commit(t.Context(), strings.NewReader(strings.Join(edits, "\n")), CommitOptions{}))
	}
	for _, q := range []Query{{Count: true}, {Limit: 7}, {Filter: Filter{Species: []string{"none"}}}, {}} {
		var want, packed, got bytes.Buffer
		Must(p.Query(t.Context(), q, &want))
		q.Packed = true
		Must(p.Query(t.Context(), q, &packed))
		Check(t, Unpack(&got, bytes.NewReader(packed.Bytes())))
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("%+v: unpacked, the answer differs: %d bytes in place of %d", q, got.Len(), want.Len())
		}
		if want.Len() == 0 {
			continue
		}
		if packed.Len() >= want.Len() {
			t.Errorf("%+v: %d bytes were packed into %d", q, want.Len(), packed.Len())
		}
		if Unpack(io.Discard, bytes.NewReader(packed.Bytes()[:packed.Len()-1])) == nil {
			t.Errorf("%+v: an answer that was cut short passed for whole", q)
		}
	}
	if _, err := p.Query(t.Context(), Query{Packed: true, Fields: []string{"sex"}}, io.Discard); !errors.Is(err, ErrBadInput) {
		t.Errorf("Packed with Fields: %v", err)
	}
}

const near, far = 150 * time.Millisecond, 1150 * time.Millisecond

// BenchmarkColdQuery counts a boat's requests, and the round trips that it waits
// for: how much longer the whole answer takes for each second more of distance.
// The links only delay. tools/bench/portcall has times over links that also have a
// rate, lose packets and start slowly.
func BenchmarkColdQuery(b *testing.B) {
	for _, segmentBits := range []int{8, 16} {
		f := NewFleet(b, 1, segmentBits)
		f.Load(700_000)
		station := f.Stations[0]
		root := station.MustSync().Root
		for _, q := range []struct {
			name   string
			filter Filter
		}{
			{"box", Filter{BBox: "0,0,10,20"}},
			{"small-box", Filter{BBox: "0,0,1,1"}},
			{"ids", Filter{IDTo: "r05"}},
			{"box+years", Filter{BBox: "0,0,10,20", From: "1951"}},
			{"box+years+species", Filter{BBox: "0,0,20,20", From: "1951", Species: []string{"Species 1", "Species 2", "Species 3", "Species 4"}}},
		} {
			b.Run(fmt.Sprintf("bits=%d/%s", segmentBits, q.name), func(b *testing.B) {
				for b.Loop() {
					query := Query{Filter: q.filter, Root: root}
					from, beyond := coldQuery(b, station, near, query), coldQuery(b, station, far, query)
					b.ReportMetric(float64(from.leaves), "leaves")
					b.ReportMetric(float64(from.requests), "requests")
					b.ReportMetric(float64(from.first.Milliseconds()), "ms-to-first")
					b.ReportMetric(float64(from.last.Milliseconds()), "ms-to-last")
					b.ReportMetric(float64(beyond.last-from.last)/float64(far-near), "round-trips")
				}
			})
		}
	}
}

func coldQuery(b *testing.B, station *TestPeer, roundTrip time.Duration, q Query) *stopwatch {
	boat := &TestPeer{T: b, Dir: b.TempDir()}
	boat.Adopt(Join(Patient, boat.Dir, Must(station.Invite(Patient, "boat")), delayed(b, station.Addr(), roundTrip), boat.Options()))
	defer boat.Close()
	before, s := boat.Core().Node.Requests(), &stopwatch{start: time.Now()}
	s.leaves = Must(boat.Query(Patient, q, s)).Plan.Leaves
	s.last, s.requests = time.Since(s.start), boat.Core().Node.Requests()-before
	return s
}

// A stopwatch notes when it is first written to.
type stopwatch struct {
	start            time.Time
	first, last      time.Duration
	leaves, requests int64
}

func (s *stopwatch) Write(p []byte) (int, error) {
	if s.first == 0 {
		s.first = time.Since(s.start)
	}
	return len(p), nil
}

// delayed returns an address that leads to addr, a round trip away.
func delayed(t testing.TB, addr string, roundTrip time.Duration) string {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for boat, err := l.Accept(); err == nil; boat, err = l.Accept() {
			shore := Must(net.Dial("tcp", addr))
			go copyLate(boat, shore, roundTrip/2)
			go copyLate(shore, boat, roundTrip/2)
		}
	}()
	return l.Addr().String()
}

func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 1<<12)
	defer close(underWay)
	go func() {
		defer to.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data) // the other direction's reader sees any failure
		}
	}()
	for {
		data := make([]byte, 64<<10)
		n, err := from.Read(data)
		if underWay <- (packet{data[:n], time.Now().Add(delay)}); err != nil {
			return
		}
	}
}
