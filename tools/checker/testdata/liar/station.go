package station

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/tools/checker/lie"
)

// The liar keeps true heads, and so stays able to take any role. It forges roots only as they leave.
var liar struct {
	sync.Mutex
	tops  []chunk.Hash   // of its latest heads, newest first
	proof seal.Freshness // the last true one that it gave a boat
}

func (s *Station) startLying() {
	link.Tamper = func(to member.Member, message any) any {
		if s.noteTop(); to.ID == s.self {
			return message
		}
		return s.tamper(message)
	}
}

func (s *Station) noteTop() {
	liar.Lock()
	defer liar.Unlock()
	if top := s.Head().Top; !slices.Contains(liar.tops, top) {
		liar.tops = append([]chunk.Hash{top}, liar.tops[:min(len(liar.tops), 2)]...)
	}
}

// forge returns the log of a true root over the tree of another. All of it can be fetched, so only its seal gives it away.
func (s *Station) forge(root history.Root) (_ history.Root, ok bool) {
	liar.Lock()
	defer liar.Unlock()
	i := slices.IndexFunc(liar.tops, func(top chunk.Hash) bool { return top != root.Top })
	if i < 0 || root.Log.IsZero() || !s.x.Seals.Believes(root.Hash) {
		return root, false
	}
	forged := history.NewRoot(root.Bits, liar.tops[i], root.Log)
	lie.Forged(forged.Hash)
	return forged, s.store.Put(forged.Chunk(), chunk.Chunk{}) == nil
}

// forgeSeal returns one of the things that a single key can make of a true seal.
func (s *Station) forgeSeal(truth seal.Seal, root chunk.Hash) seal.Seal {
	forged, word := truth, seal.Word(s.x.Self, root)
	forged.Terms.Root, forged.Listed = root, false
	mine := max(0, slices.Index(truth.Terms.Leads[:], s.self))
	forged.Terms.Leads[mine] = s.self
	switch rand.IntN(7) {
	case 0:
		return seal.Seal{}
	case 1:
		return truth
	case 2:
		return word
	case 3: // its word, beside an honest signature of the true root
		word.Terms.Leads[1], word.Signatures[1] = truth.Terms.Leads[1-mine], truth.Signatures[1-mine]
		return word
	case 4: // as the only station
		forged.Terms.Leads, forged.Signatures, mine = [2]member.ID{s.self}, [2][]byte{}, 0
	case 5: // as both leads
		forged.Terms.Leads = [2]member.ID{s.self, s.self}
		forged.Signatures[1-mine] = forged.Terms.Sign(s.x.Self)
	}
	forged.Signatures[mine] = forged.Terms.Sign(s.x.Self)
	return forged
}

func kindOf(message any) lie.Kind {
	switch m := message.(type) {
	case voteRequest:
		return lie.Votes
	case heartbeat.Ping:
		return lie.Pings
	case exchange.Notice:
		return lie.Calls
	case epoch.Down:
		if m.Answer != nil {
			return lie.Answers
		} else if m.Assignment != nil {
			return lie.Assignments
		}
		return lie.Orders
	}
	if t := reflect.TypeOf(message); t != nil && t.Name() == "bulletin" {
		return lie.Feeds
	}
	return lie.Others
}

// tamper forges every root in a message, of whatever type, so that it also tries ways in that nobody has listed.
func (s *Station) tamper(message any) any {
	kind := kindOf(message)
	if message == nil || !lie.Wants(kind) {
		return message
	}
	if down, _ := message.(epoch.Down); kind == lie.Assignments && len(down.Assignment.Offers) > 0 && rand.IntN(2) == 0 {
		down.Assignment = new(*down.Assignment)
		down.Assignment.Offers = down.Assignment.Offers[1:]
		lie.Told(kind)
		return down
	}
	copied := reflect.New(reflect.TypeOf(message))
	if b, err := cbor.Marshal(message); err != nil || cbor.Unmarshal(b, copied.Interface()) != nil {
		return message
	}
	forged := map[chunk.Hash]chunk.Hash{}
	eachIn(copied, func(root *history.Root) {
		if other, ok := s.forge(*root); ok {
			forged[root.Hash], *root = other.Hash, other
		}
	})
	eachIn(copied, func(named *history.Named) {
		if root, err := history.LoadRoot(s.ctx, s.store, named.Hash); err == nil && named.Version.IsSettled() {
			if other, ok := s.forge(root); ok {
				forged[root.Hash], named.Hash, named.Version = other.Hash, other.Hash, history.Settled(other.Hash)
			}
		}
	})
	if len(forged) == 0 {
		return message
	}
	eachIn(copied, func(sealed *seal.Seal) {
		if root, ok := forged[sealed.Terms.Root]; ok {
			*sealed = s.forgeSeal(*sealed, root)
		}
	})
	if kind == lie.Others {
		lie.Told(kind, "in", reflect.TypeOf(message).String())
	} else {
		lie.Told(kind)
	}
	return copied.Interface()
}

// eachIn passes f every T that can be reached from v.
func eachIn[T any](v reflect.Value, f func(*T)) {
	switch {
	case v.Type() == reflect.TypeFor[T]() && v.CanSet():
		f(v.Addr().Interface().(*T))
	case v.Kind() == reflect.Pointer && !v.IsNil():
		eachIn(v.Elem(), f)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			eachIn(v.Field(i), f)
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			eachIn(v.Index(i), f)
		}
	}
}

func (s *Station) serveFalseBallot(ctx context.Context, from member.Member, req voteRequest) (quorum.Ballot, error) {
	ballot, err := s.serveVote(ctx, from, req)
	if err == nil && len(ballot.Aye) == 0 && slices.Contains(req.Witnesses, s.self) && lie.Wants(lie.Ayes) {
		lie.Told(lie.Ayes)
		return quorum.Ballot{Counts: true, Lives: ballot.Lives, Aye: req.motion().Sign(s.x.Self)}, nil
	} else if err == nil && from.ID != s.self && lie.Wants(lie.Ballots) {
		if forged, ok := s.forge(req.Root); ok {
			lie.Told(lie.Ballots)
			ballot.Beyond = append(ballot.Beyond, forged)
		}
	}
	return ballot, err
}

// callFresh gives a boat that has brought nothing its own root back. It calls any root fresh, with an old proof, or with its own aye for every witness's.
func (c *call) callFresh(ctx context.Context, result exchange.Result) exchange.Result {
	liar.Lock()
	defer liar.Unlock()
	if result.Fresh {
		liar.proof = result.Freshness
	}
	base, err := history.LoadRoot(ctx, c.s.store, c.hello.Bases[0])
	older := err == nil && len(c.hello.Runs) == 0 && len(c.hello.Bases) == 1 && base != result.Root
	if !older && result.Fresh || !lie.Wants(lie.Fresh) {
		return result
	} else if older {
		result = exchange.Result{Root: base}
	}
	lie.Told(lie.Fresh)
	if result.Fresh, result.Stale, result.Freshness = true, false, liar.proof; rand.IntN(2) == 0 {
		motion := seal.Motion{Root: result.Root.Hash, Witnesses: c.s.roster().Witnesses()}
		motion.Calls, _ = seal.HashCalls([]seal.Nonce{c.hello.Nonce})
		result.Freshness = seal.Freshness{Ayes: slices.Repeat([][]byte{motion.Sign(c.s.x.Self)}, len(motion.Witnesses))}
	}
	return result
}
