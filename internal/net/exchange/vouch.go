package exchange

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A search for runs takes the first description that comes. As proof of ancestry that counts only once two stations have
// signed that they have the same on their shelves, where an honest one has only true ones. A boat's station gathers their words.

var vouchMethod = link.Method{Name: "vouch-runs", Least: member.Reader, MaxConcurrent: 8}

// vouchedAtOnce runs make a request of a third of a megabyte.
const vouchedAtOnce = 4096

// A runClaim is a description, and where to find its run.
type runClaim struct {
	_       struct{} `cbor:",toarray"`
	Stretch history.Stretch
	Key     []byte
	Digest  chunk.Hash
}

func digestOfRun(r history.Info) chunk.Hash { return chunk.Sum(r.Essence()) }

type vouchRequest struct {
	Claims []runClaim
	Reach  reach
}

// A runWord is a station's word that some descriptions are true.
type runWord struct {
	_         struct{} `cbor:",toarray"`
	Station   member.ID
	Digests   []chunk.Hash
	Signature []byte
}

func (w runWord) message() []byte {
	return slices.Concat([]byte("runs\x00"), history.Marshal(w.Digests))
}

// A runTally counts the stations that have vouched for each claim.
type runTally struct {
	roster   *member.Roster
	vouchers map[chunk.Hash][]member.ID
	open     int       // claims with fewer than two
	words    []runWord // that have counted
}

func (x *Exchange) newRunTally(claims []runClaim) *runTally {
	t := &runTally{roster: x.Rosters.Roster(), vouchers: map[chunk.Hash][]member.ID{}}
	for _, c := range claims {
		t.vouchers[c.Digest] = nil
	}
	t.open = len(t.vouchers)
	return t
}

func (t *runTally) add(words ...runWord) {
	for _, w := range words {
		station, listed := t.roster.Station(w.Station)
		if !listed || station.Retired || len(w.Digests) > len(t.vouchers) || !w.Station.Verify(w.message(), w.Signature) {
			continue
		}
		counts := false
		for _, digest := range w.Digests {
			if ids, asked := t.vouchers[digest]; asked && len(ids) < 2 && !slices.Contains(ids, w.Station) {
				t.vouchers[digest], t.open, counts = append(ids, w.Station), t.open-len(ids), true
			}
		}
		if counts {
			t.words = append(t.words, w)
		}
	}
}

// Vouched implements core.Network.
func (x *Exchange) Vouched(ctx context.Context, runs []history.Info) (vouched []history.Info) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r history.Info) bool { return r.Hearsay })
	if others := x.others(); len(others) == 1 && x.Rosters.IsOnly(others[0]) {
		return runs
	}
	for some := range slices.Chunk(runs, vouchedAtOnce) {
		claims := make([]runClaim, len(some))
		for i, r := range some {
			claims[i] = runClaim{Stretch: history.Stretch{Writer: r.Writer, From: r.Last, To: r.Last}, Key: r.Key(), Digest: digestOfRun(r)}
		}
		tally := x.newRunTally(claims)
		if x.isStation() {
			x.askVouchers(ctx, claims, tally)
		} else {
			tally.add(x.askStationForWords(ctx, claims)...)
		}
		for i, c := range claims {
			if len(tally.vouchers[c.Digest]) == 2 {
				vouched = append(vouched, some[i])
			}
		}
	}
	return vouched
}

// askStationForWords returns none if it fails. The caller then checks the runs itself.
func (x *Exchange) askStationForWords(ctx context.Context, claims []runClaim) (words []runWord) {
	dialling, cancel := op.Limit(ctx, dialTimeout)
	defer cancel()
	if station, err := x.Nearest(dialling); err == nil {
		request, limit := vouchRequest{Claims: claims, Reach: everyone}, max(askAllTimeout, op.Timeout(ctx)/2)
		askAll(ctx, x, []link.Target{{ID: station}}, vouchMethod, request, limit, func(_ link.Target, answer []runWord) bool {
			words = answer
			return true
		})
	}
	return words
}

// askVouchers asks all who should have each run, until two have vouched for every one.
func (x *Exchange) askVouchers(ctx context.Context, claims []runClaim, tally *runTally) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	shares, j := map[member.ID][]runClaim{}, job{x: x}
	for _, c := range claims {
		for _, id := range j.holders(c.Key) {
			shares[id] = append(shares[id], c)
		}
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	for id, share := range shares {
		wg.Go(func() {
			limited, cancel := op.Limit(ctx, relayTimeout+x.Slack())
			defer cancel()
			words, _ := link.Call[vouchRequest, []runWord](limited, x.Node, link.Target{ID: id}, vouchMethod, vouchRequest{Claims: share})
			mu.Lock()
			defer mu.Unlock()
			if tally.add(words[:min(len(words), 1)]...); tally.open == 0 {
				enough()
			}
		})
	}
	wg.Wait()
}

func (x *server) serveVouch(ctx context.Context, _ member.Member, req vouchRequest) ([]runWord, error) {
	if len(req.Claims) > vouchedAtOnce {
		return nil, op.BadInput("a station vouches for %d runs at once; ask for fewer", vouchedAtOnce)
	}
	var want []history.Stretch
	for _, c := range req.Claims {
		want = append(want, c.Stretch)
	}
	held, err := x.heldRuns(ctx, want)
	if err != nil {
		return nil, err
	}
	tally, own := x.newRunTally(req.Claims), runWord{Station: x.Self.ID()}
	for _, r := range held {
		digest := digestOfRun(r)
		if _, asked := tally.vouchers[digest]; asked {
			own.Digests = append(own.Digests, digest)
		}
	}
	own.Signature = x.Self.Sign(own.message())
	if req.Reach != everyone {
		return []runWord{own}, nil
	}
	tally.add(own)
	x.askVouchers(ctx, req.Claims, tally)
	return tally.words, nil
}
