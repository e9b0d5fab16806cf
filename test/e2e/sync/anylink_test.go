package sync_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

var linkSeeds = flag.Int("link-seeds", 3, "how many boats TestRepeatedSyncsEndAsOneGoodSync tries")

// A homecoming is a boat that has come back with work, and an atlas that has moved on. A seed decides all of it.
type homecoming struct {
	*Fleet
	boat *TestPeer
	kept []Filter
	next *Filter // whose data the sync is to fetch
}

func newHomecoming(t *testing.T, seed uint64) homecoming {
	const records = 3000
	dice := rand.New(rand.NewPCG(seed, 0))
	v := homecoming{Fleet: NewFleet(t, 1, 9+dice.IntN(4))}
	station := v.Stations[0]
	v.Load(records)
	importSkua(station, records, records+500)
	station.MustSync()
	v.boat = v.Join("boat")
	areas := []Filter{{}, West, skua, {Species: []string{"Species 3"}}}
	for _, i := range dice.Perm(len(areas))[:1+dice.IntN(2)] {
		Must(v.boat.Keep(Patient, areas[i]))
		v.kept = append(v.kept, areas[i])
	}
	if dice.IntN(3) == 0 {
		v.next = &East
	}
	for i := range 1 + dice.IntN(5) {
		from := 10_000 * (i + 1)
		switch dice.IntN(4) {
		case 0:
			v.boat.MustCommit(Puts(from, from+1+dice.IntN(2000))...)
		case 1:
			importSkua(v.boat, from, from+1+dice.IntN(2000))
		case 2:
			v.boat.MustCommit(scribbles(records, 20+dice.IntN(200), i)...)
		case 3:
			Must(v.boat.Tag(Patient, fmt.Sprint("leg-", i), ""))
		}
	}
	for i := range 1 + dice.IntN(4) {
		from := 100_000 * (i + 1)
		switch dice.IntN(4) {
		case 0:
			importSkua(station, from, from+1+dice.IntN(3000))
		case 1:
			station.MustCommit(Remove(dice.IntN(records)), Photo(from, dice.IntN(100_000)))
		case 2:
			base := station.MustSync().Root
			for n := range 1 + dice.IntN(100) { // each has a new writer
				Must(station.Commit(Patient, strings.NewReader(Put(from+n)), CommitOptions{Parent: base}))
			}
		case 3:
			for n := range 1 + dice.IntN(20) {
				credit := Credit{Title: fmt.Sprint("Survey ", from+n)}
				Must(station.Import(Patient, Sightings(from+50*n, from+50*n+50), ImportOptions{Message: credit.Message("")}))
			}
		}
		root := station.MustSync().Root
		for n := range dice.IntN(30) {
			Must(station.ShareTag(Patient, fmt.Sprint("release-", from+n), root))
		}
	}
	return v
}

// sync repeats a sync until it is done, each time in a new process. It returns the connections, and the bytes that
// have arrived at either end: on loopback, much more is written to a socket that is then cut.
func (v homecoming) sync(m *Meter, maxBytes int64) (bytes, connections int64) {
	for try := 1; ; try++ {
		v.boat.Reopen(Options{})
		v.Stations[0].Gate.SetMeter(m)
		_, err := v.boat.Sync(Patient, SyncOptions{MaxBytes: maxBytes, Filter: v.next})
		_, received := v.boat.Core().Node.Traffic()
		if bytes += received; err == nil {
			return bytes + m.In.Load(), m.Connections.Load()
		} else if !errors.Is(err, ErrUnreachable) || try == 150 {
			v.T.Fatalf("sync number %d ended with: %v", try, err)
		} else if try%3 == 0 {
			v.boat.MustCollect()
			v.Stations[0].MustCollect()
		}
	}
}

// outcome is what the station has, and all that the boat can do at sea.
func (v homecoming) outcome() map[string]any {
	status := Must(v.boat.Status(Patient))
	_, unclaimed, _ := v.boat.Core().Tags.Unclaimed()
	all := map[string]any{
		"atlas": v.Stations[0].All(""), "head": status.Root == v.Stations[0].MustSync().Root, "unclaimed tags": unclaimed,
		"tags": len(status.Tags), "shared tags": len(status.SharedTags),
	}
	v.CutOff(true)
	for i, filter := range v.kept {
		all[fmt.Sprint("area ", i)] = Must(v.boat.Ask(Patient, Query{Filter: filter}))
		all[fmt.Sprint("credits ", i)] = Must(v.boat.Query(Patient, Query{Filter: filter, Credits: true}, io.Discard)).Credits
	}
	if v.next != nil {
		all["next query"] = Must(v.boat.Ask(Patient, Query{Filter: *v.next}))
	}
	return all
}

// handshakeBytes is what a connection may take, with a call's greetings.
const handshakeBytes = 4000

// Capped links can miss the bound on bytes: see the known bug below.
//
//test:norace
func TestRepeatedSyncsEndAsOneGoodSync(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*linkSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			good := newHomecoming(t, seed)
			least, _ := good.sync(new(Meter), 0)
			want, limit := good.outcome(), 20_000+int64(seed*7919%40_000)
			for name, link := range map[string]struct{ ration, maxBytes int64 }{
				"capped": {0, limit}, "dropping": {limit, 0}, "both": {limit, 2 * limit},
			} {
				v := newHomecoming(t, seed)
				bytes, connections := v.sync(&Meter{Ration: link.ration}, link.maxBytes)
				t.Logf("%s at %d: %d bytes in %d connections, and %d on a good link", name, limit, bytes, connections, least)
				if link.maxBytes == 0 && bytes > 2*least+connections*handshakeBytes {
					t.Errorf("%s: that is over twice as many, and the handshakes", name)
				}
				for what, got := range v.outcome() {
					if !reflect.DeepEqual(got, want[what]) {
						t.Errorf("%s, %s: got %.80s, want %.80s", name, what, fmt.Sprint(got), fmt.Sprint(want[what]))
					}
				}
			}
		})
	}
}

// The boat's own edits have changed every leaf that it keeps, and others' additions to that segment are over the limit.
//
//test:norace
func TestKnownBugSmallLimitsCanCostOverTwiceTheBytes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "on a good link", func(t *testing.T) {
		cost := func(maxBytes int64) (bytes, connections int64) {
			v := homecoming{Fleet: NewFleet(t, 1, 16)}
			v.Load(12_000)
			v.boat = v.Join("boat")
			Must(v.boat.Keep(Patient, Filter{}))
			var edits []string
			for n := 0; n < 12_000; n += 10 {
				edits = append(edits, Patch(n, `"sex":"male"`))
			}
			v.boat.MustCommit(edits...)
			settleAshore(v.Fleet, Puts(20_000, 20_700)...)
			return v.sync(new(Meter), maxBytes)
		}
		least, _ := cost(0)
		if bytes, connections := cost(20_000); bytes > 2*least+connections*handshakeBytes {
			t.Errorf("%d bytes in %d connections, and %d on a good link", bytes, connections, least)
		}
	})
}
