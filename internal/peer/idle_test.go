package peer_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }

// editKept has a boat keep a filter that matches one record, which is then edited ashore. It returns a function that
// asks for news as that boat does while it idles. A station that has none doesn't answer.
func editKept(t *testing.T, f *Fleet, kept Filter, fields string) func(context.Context) (bool, error) {
	station, boat := f.Stations[0], f.Join("boat")
	station.MustCommit(PutA(fields))
	station.MustSync()
	boat.MustSync()
	if n := Must(boat.Keep(Patient, kept)).Records; n != 1 {
		t.Fatalf("the boat keeps %d records", n)
	}
	q, idles := peer.NewsRequest(boat.Core(), Patient)
	if !idles {
		t.Fatal("the boat would not idle")
	}
	station.MustCommit(SetA(`"individualCount":2`))
	station.MustSync()
	return func(ctx context.Context) (bool, error) {
		return link.Call[exchange.NewsRequest, bool](ctx, boat.Core().Node, link.Target{ID: station.Core().Self.ID()}, exchange.NewsMethod, q)
	}
}

func TestNewsOfAKeptRecordWithNoName(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(500)
	ask := editKept(t, f, Filter{Taxon: []string{"Majidae"}, StatedOnly: true}, `"family":"Majidae"`)
	ctx, cancel := context.WithTimeout(Patient, 5*time.Second)
	defer cancel()
	if news, err := ask(ctx); !news {
		t.Errorf("the edit is no news: %v", err)
	}
}

// An idle boat takes a refusal for news. So it syncs, and sends the whole area again.
func TestNewsOfADetailedArea(t *testing.T) {
	t.Parallel()
	const corners = 60_000
	ring := make([]string, corners+1)
	for i := range ring {
		y, x := math.Sincos(2 * math.Pi * float64(i%corners) / corners)
		ring[i] = fmt.Sprintf("%.7f %.7f", 20+x, 50+y)
	}
	coast := Filter{WKT: "POLYGON((" + strings.Join(ring, ",") + "))"}
	ask := editKept(t, NewFleet(t, 1, 6), coast, `"decimalLongitude":20,"decimalLatitude":50`)
	if news, err := ask(Patient); !news {
		t.Errorf("the request for news fails: %v", err)
	}
}

func TestNewsOfAHeldRecordThatIsNoMatch(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	const place = `"decimalLongitude":20,"decimalLatitude":50`
	f.Stations[0].MustCommit(`{"op":"put","doc":{"occurrenceID":"match","sex":"f",` + place + `}}`)
	if news, err := editKept(t, f, Filter{BBox: "19,49,21,51", Where: []string{"sex=f"}}, place)(Patient); !news {
		t.Errorf("the edit is no news: %v", err)
	}
}

func TestNewsOfMoreSpeciesThanARequestHolds(t *testing.T) {
	t.Parallel()
	kept := Filter{Species: []string{"Gadus morhua"}}
	for i := range 20_000 {
		kept.Species = append(kept.Species, fmt.Sprintf("Species %050d", i))
	}
	if news, err := editKept(t, NewFleet(t, 1, 6), kept, `"scientificName":"Gadus morhua"`)(Patient); !news {
		t.Errorf("the request for news fails: %v", err)
	}
}
