package attack

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	inner "tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A rogue is a member with a true credential that says whatever a test tells it to.
// It serves the chunks that it has made, and describes the runs that it has signed.
type rogue struct {
	*exchange.Exchange
	f     *fleet
	empty history.Version
	key   *member.Identity // that it signs runs with

	proof []byte      // of its join
	seals []seal.Seal // that it shows in a swap

	mu     sync.Mutex
	runs   []history.Info
	claims []history.Named       // its answer to every question about a root
	dawdle func(context.Context) // before it gives that answer
}

func (f *fleet) rogue(role string) *rogue {
	founder, log := f.stations[0], slog.New(slog.DiscardHandler)
	self := must(member.Redeem(must(founder.Invite(patient, role))))
	rosters := must(member.OpenRosterStore(f.t.TempDir(), self.Atlas()))
	store := must(chunk.Open(f.t.TempDir(), chunk.Options{Small: true}))
	node := link.New(self, rosters, log)
	f.t.Cleanup(func() { node.Close(); store.Close() })
	r := &rogue{Exchange: exchange.New(self, rosters, node, store, log), f: f, key: self}
	r.empty = r.keep(history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}))
	r.Serve(r)
	if role != "station" {
		// Its token is noted only once most witnesses have caught up. As join would, it tries until then.
		check(f.t, exchange.Retry(patient, "be admitted", func(ctx context.Context, _ func()) (bool, error) {
			err := r.ShareRoster(ctx, founder.target())
			return !errors.Is(err, op.ErrUnreachable), err
		}))
		r.proveAt(founder)
	} else {
		check(f.t, exchange.Retry(patient, "join", func(ctx context.Context, _ func()) (bool, error) {
			joined, err := link.Call[bool, exchange.Result](ctx, node, founder.target(), exchange.JoinMethod, true)
			if err == nil {
				_, err = rosters.MergeEncoded(joined.Roster)
			}
			return !errors.Is(err, op.ErrUnreachable), err
		}))
	}
	return r
}

// proveAt gives the rogue the proof that a join at a station would.
func (r *rogue) proveAt(station *peer) {
	r.proof = inner.Of(station.Peer).Exchange.JoinProof(r.Self.Member(), nil)
	r.Node.Show(r.proof)
}

func (p *peer) target() link.Target { return link.Target{Addr: p.addr} }

func (r *rogue) PublicKey() [32]byte  { return r.key.ID() }
func (r *rogue) Credential() []byte   { return r.key.Credential() }
func (r *rogue) Sign(m []byte) []byte { return r.key.Sign(m) }

func (r *rogue) HeldRuns([]history.Stretch) ([]history.Info, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.runs), nil
}

func (r *rogue) Known(ctx context.Context, _ string) ([]history.Named, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dawdle != nil {
		r.dawdle(ctx)
	}
	return r.claims, nil
}

func (r *rogue) claim(named ...history.Named) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claims = named
}

// attend lets every station ask the rogue for what it lacks.
func (r *rogue) attend() *rogue {
	for _, s := range r.Rosters.Roster().Stations() {
		go r.Node.Attend(r.f.t.Context(), s.ID)
	}
	// A call succeeds once the station can get a root that only the rogue has.
	probe := r.keep(history.NewRoot(segmentBits, chunk.Sum([]byte(r.Self.ID().Hex())), chunk.Hash{}))
	eventually(r.f.t, "the rogue attended", func() bool {
		_, err := r.call(r.f.stations[0], probe)
		return err == nil
	})
	return r
}

func (r *rogue) put(c chunk.Chunk) chunk.Hash {
	check(r.f.t, r.Store.Put(c, chunk.Chunk{}))
	return c.Hash
}

func (r *rogue) keep(root history.Root) history.Version { return history.Settled(r.put(root.Chunk())) }

// sealAlone signs for a root as an only station would.
func (r *rogue) sealAlone(root chunk.Hash, ancestry history.AncestrySummary) seal.Seal {
	terms := seal.Terms{Root: root, Ancestry: ancestry, Leads: [2]member.ID{r.Self.ID()}}
	return seal.Seal{Terms: terms, Signatures: [2][]byte{terms.Sign(r.Self)}}
}

// logOf makes up a log.
func (r *rogue) logOf(tips ...history.Tip) chunk.Hash {
	return must(history.Root{}.AdvanceLog(patient, r.Store, r.Store, tips))
}

// treeOf makes up a tree with one record.
func (r *rogue) treeOf(id string) chunk.Hash {
	state := must(record.Apply(nil, nil, editOf(id), record.Commit{Dot: record.Dot{Seq: 1}}, nil))
	change := prolly.Changes([]prolly.Change{{Key: []byte("d" + id), Value: state}})
	segment := must(prolly.BuildSegment(patient, r.Store, r.Store, prolly.RangeSpan('d'), nil, change))
	return must(prolly.EditTop(patient, r.Store, r.Store, chunk.Hash{}, []prolly.Subtree{segment}))
}

func editOf(id string) record.Edit { return must(new(record.Parser).Edit([]byte(putLine(id)))).Clone() }

// A signed is a run of one commit, with its chunks as they are uploaded.
type signed struct {
	history.Info
	nonce  history.Nonce
	chunks []chunk.Chunk
	edits  []record.Edit
}

func newNonce() history.Nonce { return history.NewNonce(time.Now()) }

// start signs a new writer's first commit.
func (r *rogue) start(parent history.Version, ids ...string) signed {
	return r.commit(history.Run{Nonce: newNonce(), First: 1, Parent: parent}, ids...)
}

// follow signs the commit after s.
func (r *rogue) follow(s signed, ids ...string) signed {
	return r.commit(history.Run{Nonce: s.nonce, First: s.Last + 1, Prev: s.Tip, Parent: s.Parent.With(s.LastTip())}, ids...)
}

// twin signs another commit with the number of s.
func (r *rogue) twin(s signed, ids ...string) signed {
	return r.commit(history.Run{Nonce: s.nonce, First: s.First, Prev: s.Prev, Parent: s.Parent}, ids...)
}

func (r *rogue) commit(run history.Run, ids ...string) signed {
	var edits []record.Edit
	for _, id := range ids {
		edits = append(edits, editOf(id))
	}
	return r.sign(run, edits)
}

// sign gives every commit the same time, so that twins have the same dot.
func (r *rogue) sign(run history.Run, edits []record.Edit) signed {
	var digest history.EditDigest
	for _, e := range edits {
		digest.Add(e)
	}
	block := chunk.New(editblock.EncodeFast(edits))
	run.Author, run.Blocks = r.PublicKey(), []chunk.Hash{r.put(block)}
	run.Commits = []history.Commit{{Time: 1, Edits: uint64(len(edits))}}
	run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, digest.Sum())
	c := run.Sign(r)
	s := signed{history.NewInfo(r.put(c), &run, []chunk.Hash{run.Tip}), run.Nonce, []chunk.Chunk{c, block}, edits}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.runs = append(r.runs, s.Info)
	return s
}

// upload opens a port call, and returns a function that reads it up to a notice that until accepts.
func (r *rogue) upload(at *peer, head history.Version, runs ...signed) (read func(until func(exchange.Notice) bool) (exchange.Notice, error)) {
	ctx, cancel := context.WithTimeout(r.f.t.Context(), time.Minute)
	r.f.t.Cleanup(cancel)
	stream := must(r.Node.Open(ctx, at.target(), exchange.SyncMethod))
	hello := exchange.Hello{Bases: head.Bases}
	for _, s := range runs {
		hello.Runs = append(hello.Runs, exchange.Listed{Hash: s.Hash, Tip: s.LastTip()})
	}
	// A failure to send reaches the reader too.
	_ = stream.Queue(hello)
	for _, s := range runs {
		for _, c := range s.chunks {
			_ = stream.Queue(exchange.Piece{Data: c.Data})
		}
	}
	_ = stream.CloseSend()
	return func(until func(exchange.Notice) bool) (exchange.Notice, error) {
		for {
			var n exchange.Notice
			if err := stream.Recv(&n); err != nil || until(n) {
				return n, err
			}
		}
	}
}

// call makes a whole port call.
func (r *rogue) call(at *peer, head history.Version, runs ...signed) (exchange.Result, error) {
	n, err := r.upload(at, head, runs...)(func(n exchange.Notice) bool { return n.Result != nil })
	if err != nil {
		return exchange.Result{}, err
	}
	return *n.Result, nil
}

// jam makes a port call that can't end, and returns once the coordinator has had time to work on it.
func (r *rogue) jam(at *peer, head history.Version, runs ...signed) {
	waits := 0
	_, err := r.upload(at, head, runs...)(func(n exchange.Notice) bool {
		if n.Waiting != "" {
			waits++
		}
		return waits == 2
	})
	check(r.f.t, err)
}

// swap gives a boat runs, the tips that they are said to end in, and more chunks.
// Whether the boat says that it took them is of no interest.
func (r *rogue) swap(with *peer, tips []history.Tip, runs []signed, more ...chunk.Hash) {
	type item struct {
		Hash   chunk.Hash   `cbor:"1,keyasint,omitzero"`
		Frame  []byte       `cbor:"2,keyasint,omitempty"`
		Parcel *head.Parcel `cbor:"3,keyasint,omitempty"`
		Seal   *seal.Seal   `cbor:"7,keyasint,omitempty"`
	}
	t := r.f.t
	stream := must(r.Node.Open(patient, with.target(), link.Method{Name: "swap"}))
	defer stream.Close()
	check(t, stream.Queue(map[string]any{"Holdings": head.Holdings{Head: r.empty}, "Roster": r.Rosters.Roster().Encode(), "Proof": r.proof}))
	parcel, chunks := head.Parcel{Tips: tips, Pins: more}, must(r.Store.Get(patient, more))
	for _, s := range runs {
		parcel.Runs, chunks = append(parcel.Runs, s.Info), append(chunks, s.chunks...)
	}
	for _, c := range chunks {
		check(t, stream.Queue(item{Hash: c.Hash, Frame: chunk.Raw(c).Body}))
	}
	for _, s := range r.seals {
		check(t, stream.Queue(item{Seal: &s}))
	}
	check(t, stream.Queue(item{Parcel: &parcel}))
	check(t, stream.Send(true))
	for stream.Recv(new(any)) == nil {
	}
}

func tipsOf(runs ...signed) (tips []history.Tip) {
	for _, s := range runs {
		tips = append(tips, s.LastTip())
	}
	return tips
}

// never is a commit that nobody has made.
func never() history.Tip {
	return history.Tip{Writer: record.Writer(newNonce()), Seq: 1, Hash: chunk.Sum(nil)}
}

func (r *rogue) reader() fetch.Reader { return fetch.Reader{Store: r.Store, Remote: r.Exchange} }
