package boat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// In a swap both boats do the same at once: say what they hold, send what the
// other lacks, take in what came, and say that it is on disk and whether it was
// all. If a fork hid some commits from either, they do it once more.
var swapMethod = link.Method{Name: "swap", Least: member.Boat, MaxConcurrent: 2, MaxBytes: 64 << 30}

// casualSwapMethod is the same, for a swap that no person has asked for.
var casualSwapMethod = link.Method{Name: "swap.casual", Least: member.Boat, MaxConcurrent: 2, MaxBytes: swapMethod.MaxBytes}

type swapHello struct {
	Holdings head.Holdings
	Roster   []byte
	Stations any    `cbor:",omitempty"` // unused, but in the files that earlier builds wrote
	Proof    []byte `cbor:",omitempty"` // of the sender's join
}

// A swapItem is a chunk, a seal, some runs of a large parcel, or the parcel that the items before it belong to.
type swapItem struct {
	Hash   chunk.Hash        `cbor:"1,keyasint,omitzero"`
	Frame  []byte            `cbor:"2,keyasint,omitempty"`
	Parcel *head.Parcel      `cbor:"3,keyasint,omitempty"`
	Runs   []history.Info    `cbor:"5,keyasint,omitempty"`
	Names  []directory.Entry `cbor:"6,keyasint,omitempty"` // with the parcel, of its authors
	Seal   *seal.Seal        `cbor:"7,keyasint,omitempty"`
	// Attestation is in files from before there were seals, and is ignored.
	Attestation any `cbor:"4,keyasint,omitempty"`
}

// Serve starts answering other boats. It takes a casual swap only if this boat syncs by itself.
func (b Boat) Serve(automatic func() bool) {
	b.X.Node.Handle(casualSwapMethod, func(ctx context.Context, stream *link.Stream) error {
		if !automatic() {
			return fmt.Errorf("this boat swaps only on a sync: %w", link.ErrDenied)
		}
		return b.swap(ctx, stream, new(Given))
	})
	b.X.Node.Handle(swapMethod, func(ctx context.Context, stream *link.Stream) error {
		answering := b
		answering.unasked = !automatic()
		return answering.swap(ctx, stream, new(Given))
	})
}

// Given counts what the other boat lacked, and was sent.
type Given struct{ Commits, Edits int64 }

func (g *Given) add(runs []history.Info) {
	for _, run := range runs {
		g.Commits += int64(run.Last - run.First + 1)
		g.Edits += int64(run.Edits)
	}
}

// Swap leaves this boat and another with each other's commits.
func (b Boat) Swap(ctx context.Context, with link.Target) (given Given, err error) {
	method := swapMethod
	if b.Casual {
		method = casualSwapMethod
	}
	stream, err := b.X.Node.Open(ctx, with, method)
	if err != nil {
		return given, err
	}
	defer stream.Close()
	if err := b.swap(ctx, stream, &given); errors.Is(err, op.ErrBadInput) {
		return given, fmt.Errorf("swap commits with %s: %v", with, err) // what was bad came from the other boat, and not from the user
	} else if err != nil {
		return given, fmt.Errorf("swap commits with %s: %w", with, err)
	}
	b.X.Meet(link.Target{ID: stream.Peer().ID, Addr: with.Addr})
	return given, nil
}

func (b Boat) swap(ctx context.Context, stream *link.Stream, given *Given) error {
	if b.X.Self.Role() != member.Boat || stream.Peer().Role != member.Boat {
		return fmt.Errorf("only two boats can swap commits: %w", link.ErrDenied)
	}
	if b.HearNews != nil {
		b.HearNews(ctx)
	}
	_, rival := b.X.ListsHolder(stream.Peer()) // its proof comes with its greeting
	if err := cmp.Or(rival, b.admit(stream.Peer())); err != nil {
		return err
	}
	var missed []record.Writer
	for range 2 {
		ours := b.DB.Commits.Holdings().Without(missed)
		ours.Log = b.DB.Commits.LogParts(ctx)
		theirs, err := b.greet(stream, ours)
		if err != nil {
			return err
		}
		if missed, err = b.trade(ctx, stream, theirs, given); err != nil {
			return err
		}
		if err := stream.Send(len(missed) == 0); err != nil {
			return err
		}
		if whole, err := awaitWord(ctx, stream); err != nil || whole && len(missed) == 0 {
			return err
		}
	}
	return nil
}

// awaitWord returns whether the other boat got all that it lacked. Until it knows, it may say how far it has come.
func awaitWord(ctx context.Context, stream *link.Stream) (whole bool, err error) {
	for {
		var word any
		if err := stream.Recv(&word); err != nil {
			return false, err
		}
		switch word := word.(type) {
		case bool:
			return word, nil
		case uint64:
			op.Report(ctx, op.Progress{Stage: "waiting for the other boat", Done: int64(word)})
		default:
			return false, op.BadInput("the other boat did not say whether it took the commits")
		}
	}
}

// greet tells the other boat what not to send, and returns what it holds.
func (b Boat) greet(stream *link.Stream, ours head.Holdings) (head.Holdings, error) {
	var theirs swapHello
	if err := stream.Send(b.hello(ours)); err != nil && !errors.Is(err, link.ErrEnded) { // its answer says more
		return theirs.Holdings, err
	}
	if err := stream.Recv(&theirs); err != nil {
		return theirs.Holdings, err
	}
	return theirs.Holdings, b.takeHello(stream.Peer(), theirs)
}

func (b Boat) hello(ours head.Holdings) swapHello {
	return swapHello{Holdings: ours, Roster: b.X.Rosters.Roster().Encode(), Proof: b.proof()}
}

// takeHello learns what another member knows of the roster, and refuses that member if it is shut out.
func (b Boat) takeHello(from member.Member, theirs swapHello) error {
	if !theirs.Holdings.Head.WellFormed() {
		return op.BadInput("the other boat's head is malformed")
	}
	if err := b.X.CheckHolder(from, theirs.Proof); err != nil {
		return err
	}
	if _, err := b.X.Rosters.MergeFrom(from.ID, theirs.Roster); err != nil {
		return err
	}
	return b.admit(from)
}

func (b Boat) admit(m member.Member) error {
	if err := b.X.Rosters.Roster().Admit(m); err != nil {
		return errors.Join(err, link.ErrDenied)
	}
	return b.checkProved(m)
}

// A parcel goes by a stream or by a file.
type (
	sender interface {
		Queue(any) error
		Send(any) error
	}
	receiver interface{ Recv(any) error }
)

// trade sends a parcel and takes one in.
func (b Boat) trade(ctx context.Context, stream *link.Stream, theirs head.Holdings, given *Given) (missed []record.Writer, err error) {
	defer b.DB.Work()()
	var parcel head.Parcel
	var g errgroup.Group
	abandon := func(err error) error {
		if err != nil {
			stream.Close()
		}
		return err
	}
	g.Go(func() error { return abandon(b.sendParcel(ctx, stream, theirs, given)) })
	g.Go(func() (err error) {
		parcel, err = b.receiveParcel(ctx, stream, new(Given))
		return abandon(err)
	})
	if err := g.Wait(); err != nil {
		return nil, err
	}
	var steps atomic.Uint64
	unpacking := op.WithProgress(ctx, func(p op.Progress) {
		op.Report(ctx, p)
		_ = stream.Send(steps.Add(1)) // the next Send meets any failure again
	})
	unpack := b.DB.Unpack
	if b.unasked {
		unpack = b.DB.UnpackAboard
	}
	if err := unpack(unpacking, parcel); err != nil {
		return nil, err
	}
	return b.DB.Missed(ctx, parcel)
}

func (b Boat) sendParcel(ctx context.Context, stream sender, theirs head.Holdings, given *Given) error {
	var sent int64
	parcel, err := b.DB.Pack(ctx, theirs, func(c chunk.Chunk) error {
		sent += int64(len(c.Data))
		op.Report(ctx, op.Progress{Stage: "giving commits", Unit: "bytes", Done: sent})
		return stream.Queue(swapItem{Hash: c.Hash, Frame: chunk.Pack(c, chunk.Chunk{}).Body})
	})
	if err != nil {
		return err
	}
	given.add(parcel.Runs)
	for _, s := range b.sealsUnder(parcel.Runs) {
		if err := stream.Queue(swapItem{Seal: &s}); err != nil {
			return err
		}
	}
	instalments := history.Instalments(parcel.Runs, b.instalmentBytes())
	for i, runs := range instalments[1:] {
		if err := stream.Send(swapItem{Runs: runs}); err != nil {
			return err
		}
		op.Report(ctx, op.Progress{Stage: "listing commits", Done: int64(i + 1), Total: int64(len(instalments))})
	}
	names := b.namesOf(ctx, parcel.Runs)
	parcel.Runs = instalments[0]
	return stream.Send(swapItem{Parcel: &parcel, Names: names})
}

// namesOf returns the names of the authors of some runs aboard.
func (b Boat) namesOf(ctx context.Context, runs []history.Info) []directory.Entry {
	if b.Names == nil || !b.Names.HasNames() {
		return nil
	}
	authors, invites := atlas.NewAuthors(b.DB), map[member.ID]bool{}
	for _, run := range runs {
		invites[authors.Of(core.Offline(ctx), record.Dot{Writer: run.Writer, Seq: run.Last}).Invite] = true
	}
	return b.Names.NamesFor(slices.Collect(maps.Keys(invites))...)
}

func (b Boat) receiveParcel(ctx context.Context, stream receiver, taken *Given) (head.Parcel, error) {
	for received, checked := int64(0), int64(0); ; {
		var item swapItem
		if err := stream.Recv(&item); err != nil {
			return head.Parcel{}, err
		}
		if item.Parcel != nil {
			item.Runs = item.Parcel.Runs
		}
		if slices.ContainsFunc(item.Runs, func(r history.Info) bool { return !r.WellFormed() }) {
			return head.Parcel{}, op.BadInput("the other boat listed a malformed run")
		}
		if len(item.Names) > 0 && b.Names != nil {
			if err := b.Names.TakeNames(item.Names); err != nil {
				return head.Parcel{}, err
			}
		}
		if taken.add(item.Runs); item.Parcel != nil {
			return *item.Parcel, nil
		}
		if len(item.Runs) > 0 {
			if err := b.DB.TakeRuns(ctx, item.Runs); err != nil {
				return head.Parcel{}, err
			}
			checked += int64(len(item.Runs))
			op.Report(ctx, op.Progress{Stage: "checking commits", Done: checked})
			continue
		}
		if item.Seal != nil {
			b.X.Seals.TakeAtSea(*item.Seal, nil)
		}
		if item.Seal != nil || item.Attestation != nil {
			continue
		}
		frame := chunk.Frame{Hash: item.Hash, Body: item.Frame}
		if _, err := chunk.Unpack(frame); err != nil {
			return head.Parcel{}, err
		}
		if err := b.X.Store.PutFrame(frame); err != nil {
			return head.Parcel{}, err
		}
		received += int64(len(item.Frame))
		op.Report(ctx, op.Progress{Stage: "swapping commits", Unit: "bytes", Done: received})
	}
}
