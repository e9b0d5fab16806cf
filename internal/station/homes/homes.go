// Package homes keeps a station's map of homes ([member.Homes]) on its disk, and the same as the other stations'.
//
// The sequencer gives a new anchor its home when it divides a stage (splits.go). It sends the new entries down a tree
// of stations at once, so they mostly arrive while the stage is being built. Nobody waits for that. Pings carry a sum
// of the map, and a station that has no more entries than another, but a different sum, pulls from that one. So the
// maps come to agree after a lost message, a restart, a restore or a partition, in which two sequencers may have given
// one anchor different homes.
//
// Meanwhile stations may differ on who a segment's custodians are. That is harmless, for three reasons:
//
//  1. A reader that doesn't find a segment on its custodians asks every station.
//  2. A copy is dropped only on the word of stations that take themselves for its custodians.
//  3. A station pins each anchor by which it has judged its share. If that anchor's home then changes,
//     [member.Roster.Placement] does too, and the station goes through its share again.
package homes

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// pagePrefix and the hash of some encoded entries name those entries.
const pagePrefix = "station/homes/"

var (
	tellMethod = link.Method{Name: "homes.tell", MaxBytes: 2 * pageBytes}
	pullMethod = link.Method{Name: "homes.pull", MaxConcurrent: 2, MaxBytes: 1 << 20}
)

const (
	// pageBytes is the most entries that are saved or sent together. It is a multiple of an entry's size.
	pageBytes = 256 << 10
	// toldEach makes the tree three deep at 250 stations.
	toldEach = 8
	// pullDelay is how often a station looks whether it is behind. It leaves time for entries that are on their way.
	pullDelay = 3 * link.Beat
	// callTimeout bounds a request, and longestWait how long custody waits for a pull.
	callTimeout = 20 * time.Second
	longestWait = 10 * time.Second
	// firstPing is how long after its start a station has surely exchanged a ping, if any other is up.
	firstPing = 3 * time.Second
)

// A Keeper looks after one station's map. It is safe for concurrent use.
type Keeper struct {
	*member.Homes
	x      *exchange.Exchange
	moved  func()
	served time.Time

	heard  atomic.Bool
	source atomic.Pointer[report] // of a station that may have entries which this one lacks, until they have been pulled
}

type report struct {
	from member.ID
	sum  member.HomesSum
}

// Open reads the saved entries into the map. The other stations supply any that can't be read.
// moved is called whenever news has changed the placement.
func Open(x *exchange.Exchange, moved func()) *Keeper {
	k := &Keeper{Homes: x.Rosters.Homes(), x: x, moved: moved}
	_ = x.Store.ScanMeta(pagePrefix, func(_ string, page []byte) error {
		_, _ = k.Merge(page)
		return nil
	})
	return k
}

// Serve answers other stations, until the node closes. A running station then runs TellLoop and PullLoop.
func (k *Keeper) Serve() {
	k.served = time.Now()
	link.HandleCall(k.x.Node, tellMethod, k.serveTell)
	link.HandleCall(k.x.Node, pullMethod, k.servePull)
}

// save doesn't wait for the disk, and ignores its failure: after a restart, the station pulls what it lacks.
func (k *Keeper) save(entries []byte) {
	for page := range slices.Chunk(entries, pageBytes) {
		var b chunk.Batch
		b.Set(pagePrefix+chunk.Sum(page).Short(), page)
		_ = k.x.Store.Apply(&b)
	}
}

// Take adds encoded entries to the map, and saves them.
func (k *Keeper) Take(entries []byte) error {
	before := k.x.Rosters.Roster().Placement()
	news, err := k.Merge(entries)
	if k.save(news); k.x.Rosters.Roster().Placement() != before {
		k.moved()
	}
	return err
}

type tellRequest struct {
	Entries []byte
	Onward  []member.ID // whom the receiver tells in turn
}

// TellLoop saves and spreads the entries that this station makes as sequencer, until ctx ends.
func (k *Keeper) TellLoop(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	for ctx.Err() == nil {
		select {
		case <-k.SomePlaced():
		case <-ctx.Done():
		}
		for page := range slices.Chunk(k.TakePlaced(), pageBytes) {
			telling.Go(func() { k.tell(ctx, tellRequest{page, peers.Up(k.x, peers.Others(k.x))}) })
			k.save(page)
		}
	}
}

// tell divides the stations into a few parts, and has the fittest of each tell the rest.
func (k *Keeper) tell(ctx context.Context, req tellRequest) {
	var to []member.ID
	onward := map[member.ID][]member.ID{}
	for part := range slices.Chunk(req.Onward, max(1, (len(req.Onward)+toldEach-1)/toldEach)) {
		part = k.x.Health.UpFirst(part)
		to, onward[part[0]] = append(to, part[0]), part[1:]
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers.AskEachFor[tellRequest, bool](ctx, k.x, to, tellMethod, func(id member.ID) tellRequest {
		return tellRequest{req.Entries, onward[id]}
	})
}

func (k *Keeper) serveTell(ctx context.Context, _ member.Member, req tellRequest) (bool, error) {
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() { k.tell(ctx, req) }) // a slow disk must not hold it up
	return true, k.Take(req.Entries)
}

// Heard takes the sum that another station has given in a ping.
func (k *Keeper) Heard(from member.ID, sum member.HomesSum) {
	if k.lags(sum) {
		k.source.CompareAndSwap(nil, &report{from, sum})
	}
	k.heard.Store(true)
}

// lags reports whether it is for this station to pull. Otherwise the other does, and then has no fewer entries.
func (k *Keeper) lags(theirs member.HomesSum) bool {
	ours := k.Sum()
	return theirs != ours && theirs.Count >= ours.Count
}

// PullLoop fetches the entries that other stations turn out to have, until ctx ends.
func (k *Keeper) PullLoop(ctx context.Context) {
	for source := k.source.Load(); op.Sleep(ctx, k.x.Node.OnBeat(pullDelay)) == nil; source = k.source.Load() {
		if source == nil {
			continue
		}
		if k.lags(source.sum) {
			if err := k.pull(ctx, source.from); err != nil && ctx.Err() == nil {
				k.x.Log.Debug("can't fetch the homes of segments", "peer", source.from, "error", err)
			}
		}
		k.source.Store(nil)
	}
}

func (k *Keeper) pull(ctx context.Context, from member.ID) error {
	return k.Pull(func(ranges []member.HomeRange) (member.HomesAnswer, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return link.Call[[]member.HomeRange, member.HomesAnswer](ctx, k.x.Node, link.Target{ID: from}, pullMethod, ranges)
	}, k.Take)
}

func (k *Keeper) servePull(_ context.Context, _ member.Member, ranges []member.HomeRange) (member.HomesAnswer, error) {
	return k.Answer(ranges), nil
}

// Await gives the map a while to catch up, if it is known to be behind, or is empty and has not been compared yet.
// A new station would otherwise fetch a share that isn't its own.
func (k *Keeper) Await(ctx context.Context) {
	behind := func() bool {
		unheard := !k.heard.Load() && time.Since(k.served) < firstPing && len(peers.Others(k.x)) >= member.MinCopies
		return unheard && k.Sum().Count == 0 || k.source.Load() != nil
	}
	for began := time.Now(); behind() && time.Since(began) < longestWait+k.x.Slack() && op.Sleep(ctx, pullDelay/10) == nil; {
	}
}
