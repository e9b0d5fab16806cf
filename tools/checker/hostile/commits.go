package hostile

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/editblock"
	commits "tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/tools/checker/history"
)

// A draft is a run of one commit, as it is sent, with its entry in the history.
type draft struct {
	run    commits.Run
	signed chunk.Chunk
	block  chunk.Chunk
	call   *history.Call
}

// A key signs as whoever it says.
type key struct {
	public     [ed25519.PublicKeySize]byte
	credential []byte
	sign       func([]byte) []byte
}

func (k key) PublicKey() [ed25519.PublicKeySize]byte { return k.public }
func (k key) Credential() []byte                     { return k.credential }
func (k key) Sign(message []byte) []byte             { return k.sign(message) }

func (t *thief) key() key { return key{t.self.ID(), t.self.Credential(), t.self.Sign} }

// empty is the root of a new atlas, which is the past of every writer here.
func (t *thief) empty() commits.Version {
	return commits.Settled(commits.NewRoot(t.self.SegmentBits(), chunk.Hash{}, chunk.Hash{}).Hash)
}

// first is the place of a new writer's first commit.
func (t *thief) first() commits.Run {
	return commits.Run{Nonce: commits.NewNonce(time.Now()), First: 1, Parent: t.empty()}
}

func (d draft) info() commits.Info {
	return commits.NewInfo(d.signed.Hash, &d.run, []chunk.Hash{d.run.Tip})
}

// next is the place of the commit after d.
func (d draft) next() commits.Run {
	return commits.Run{Nonce: d.run.Nonce, First: d.run.First + 1, Prev: d.run.Tip, Parent: d.run.Parent.With(d.info().LastTip())}
}

// write makes a commit at a place. It puts its marker, and a record that everyone edits.
func (t *thief) write(run commits.Run, k key) draft {
	t.mu.Lock()
	t.commits++
	name := fmt.Sprintf("%s/%d", t.Name, t.commits)
	t.mu.Unlock()
	parent := run.Prev
	if run.First == 1 {
		parent = run.Parent.Bases[0]
	}
	call := &history.Call{Disk: t.Name, Args: []string{"commit", "-", "--json", "-m=" + name, "--root=" + parent.String()}, Stdin: []string{
		fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"h/%03d","scientificName":"Mola mola","occurrenceRemarks":%q}}`, rand.IntN(4), name),
		fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, history.MarkerPrefix+name),
	}}
	var edits []record.Edit
	var digest commits.EditDigest
	for _, line := range call.Stdin {
		edit, err := new(record.Parser).Edit([]byte(line))
		if err != nil {
			panic(err) // the lines above are good
		}
		edits = append(edits, edit.Clone())
		digest.Add(edit)
	}
	block := chunk.New(editblock.EncodeFast(edits))
	run.Author, run.Blocks = k.public, []chunk.Hash{block.Hash}
	// Twins often get the same time, and so the same dot.
	run.Commits = []commits.Commit{{Header: commits.Header{Kind: commits.Edit, Exact: true}, Time: time.Now().Truncate(time.Second).UnixMilli(), Message: name, Edits: uint64(len(edits))}}
	run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, digest.Sum())
	signed := run.Sign(k)
	return draft{run, signed, block, call}
}

// forge sends a commit that nobody may accept.
func (t *thief) forge(ctx context.Context) {
	d, k := t.write(t.first(), t.key()), t.key()
	how := oneOf("a wrong signature", "another block", "edits that don't lead to its tip", "a stranger's key", "a station's name", "a gap in its numbers")
	switch how {
	case "a wrong signature":
		k.sign = func(message []byte) []byte { return flip(t.self.Sign(message)) }
		d = t.write(t.first(), k)
	case "another block":
		other := t.write(t.first(), k)
		d.run, d.signed = other.run, other.signed
	case "edits that don't lead to its tip":
		d.run.Tip = chunk.Sum(noise(8))
		d.signed = d.run.Sign(k)
	case "a stranger's key":
		private := ed25519.NewKeyFromSeed(noise(ed25519.SeedSize))
		k.public = [ed25519.PublicKeySize]byte(private.Public().(ed25519.PublicKey))
		k.sign = func(message []byte) []byte { return ed25519.Sign(private, message) }
		d = t.write(t.first(), k)
	case "a station's name":
		station := oneOf(t.stations()...)
		s, err := t.node.Open(ctx, station, method("roster"))
		if err != nil {
			return
		}
		k.public, k.credential = station.ID, s.Credential()
		s.Close()
		d = t.write(t.first(), k)
	case "a gap in its numbers":
		run := t.first()
		run.First, run.Prev = 5, chunk.Sum(noise(8))
		d = t.write(run, k)
	}
	d.call.Forged = how
	defer t.History.Begin(d.call)()
	t.count("forged commits")
	t.deliver(ctx, d)
}

// replay sends true commits to several peers, again and again. If the thief is two-faced, it
// also sends other commits with the same numbers, from the first or the second on.
func (t *thief) replay(ctx context.Context) {
	var ends []func()
	extend := func(chain []draft) []draft {
		place := t.first()
		if len(chain) > 0 {
			place = chain[len(chain)-1].next()
		}
		return append(slices.Clip(chain), t.write(place, t.key()))
	}
	chain := extend(extend(nil))
	chains, all := [][]draft{chain, chain}, chain
	if t.TwoFaced {
		at := rand.IntN(len(chain))
		other := append(slices.Clone(chain[:at]), t.write(chain[at].run, t.key()))
		if rand.IntN(2) == 0 {
			other = extend(other)
		}
		chains[1], all = other, slices.Concat(chain, other[at:])
		t.count("contradictions")
	}
	for _, d := range all {
		d.call.Stdout = []string{fmt.Sprintf(`{"root":%q}`, d.run.Tip.String())}
		ends = append(ends, t.History.Begin(d.call))
	}
	t.count("replays")
	var wg sync.WaitGroup
	for _, chain := range chains {
		wg.Go(func() {
			for range 2 {
				if t.deliver(ctx, chain...) {
					t.mu.Lock()
					chain[len(chain)-1].call.Settled = true
					t.tally["chains settled"]++
					t.mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	for _, end := range ends {
		end()
	}
	pause(ctx, time.Second) // or its values would crowd out everyone else's
}

// deliver gives commits to a station or a boat, and reports whether they were said to be settled.
func (t *thief) deliver(ctx context.Context, chain ...draft) (settled bool) {
	to := t.anyone()
	if to.ID.IsZero() && t.self.Role() == member.Boat {
		t.swap(ctx, to, chain)
		return false
	}
	s, err := t.node.Open(ctx, to, exchange.SyncMethod)
	if err != nil {
		return false
	}
	defer s.Close()
	hello := exchange.Hello{Bases: t.empty().Bases}
	for _, d := range chain {
		hello.Runs = append(hello.Runs, exchange.Listed{Hash: d.signed.Hash, Tip: d.info().LastTip()})
	}
	s.Queue(hello) // a failure to send reaches the reader too
	for _, d := range chain {
		s.Queue(exchange.Piece{Data: d.signed.Data})
		s.Queue(exchange.Piece{Data: d.block.Data})
	}
	for s.CloseSend(); ; {
		var notice exchange.Notice
		if err := s.Recv(&notice); err != nil || notice.Result != nil {
			return err == nil && len(notice.Result.LeftOut()) == 0
		}
	}
}

func (t *thief) swap(ctx context.Context, to link.Target, chain []draft) {
	s, err := t.node.Open(ctx, to, method("swap"))
	if err != nil {
		return
	}
	defer s.Close()
	s.Queue(map[string]any{"Holdings": map[string]any{"Head": t.empty(), "Carried": nil}, "Roster": t.rosters.Roster().Encode()})
	var runs []commits.Info
	for _, d := range chain {
		runs = append(runs, d.info())
		for _, c := range []chunk.Chunk{d.signed, d.block} {
			s.Queue(map[int]any{1: c.Hash, 2: chunk.Raw(c).Body})
		}
	}
	s.Queue(map[int]any{3: map[string]any{"Runs": runs, "Tips": []commits.Tip{runs[len(runs)-1].LastTip()}, "Pins": nil}})
	s.Send(true)
	t.count("swaps")
	io.Copy(io.Discard, s)
}
