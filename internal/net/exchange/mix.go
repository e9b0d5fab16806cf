package exchange

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"reflect"
	"slices"
	"time"

	"tidewater/internal/store/prolly"
)

// The parcels of a query come from dozens of packers, of which some are seconds behind the rest. A boat that will read them
// all takes their pieces mixed, so that its link and its core need not wait for the next in order.
//
// Pieces belong to the first parcel that has not ended, until a pieceTurn names another. That has the turn until it ends,
// or until the next pieceTurn.

// mostMixed bounds the parcels that have begun and wait for more, as the boat holds a model of a megabyte or so for each.
const mostMixed = 12

// A place is how far a delivery has got in one parcel.
type place struct {
	cursor
	number int // among the query's segments
}

func (p *place) begun() bool { return p.next > 0 }

// nextPiece waits for a piece or a heartbeat. It keeps to the parcel whose turn it is, or else takes the first that has one.
func (d *delivery) nextPiece(ctx context.Context) (*place, []byte, error) {
	choice := d.choice()
	for {
		changes := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())}}
		for _, p := range choice {
			piece, changed := p.poll()
			if piece != nil {
				return p, piece, nil
			}
			changes = append(changes, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(changed)})
		}
		if reflect.Select(changes); ctx.Err() != nil {
			return nil, nil, context.Cause(ctx)
		}
	}
}

// choice lists the parcels from which the next piece may come, best first.
func (d *delivery) choice() []*place {
	if !d.mixed {
		return d.coming[:1]
	}
	choice := slices.DeleteFunc(slices.Clone(d.coming), func(p *place) bool { return !p.begun() })
	if len(choice) < mostMixed {
		choice = slices.Clone(d.coming[:min(len(d.coming), parcelsAhead)])
	}
	if i := slices.IndexFunc(choice, func(p *place) bool { return p.number == d.turn }); i > 0 {
		choice = slices.Concat(choice[i:i+1], choice[:i], choice[i+1:])
	}
	return choice
}

// send passes on a piece. One heartbeat stands for those of all parcels.
func (d *delivery) send(p *place, piece []byte) error {
	if piece[0] == pieceHeartbeat && time.Since(d.spoke) < heartbeatInterval/2 {
		return nil
	} else if piece[0] != pieceHeartbeat && p.number != d.turn {
		d.turn = p.number
		if err := sendFrame(d.stream, binary.AppendUvarint([]byte{pieceTurn}, uint64(p.number))); err != nil {
			return err
		}
	}
	d.bytes, d.spoke = d.bytes+len(piece), time.Now()
	return sendPiece(d.stream, piece)
}

var errWrongTurn = errors.New("it sent the pieces of parcels in an order that is not allowed")

// passTurn returns when it is this parcel's turn again.
func (u *unpacker) passTurn(piece []byte) error {
	to, size := binary.Uvarint(piece[1:])
	if u.next != nil {
		defer func(own arrival) { *u.next = own }(*u.next)
	}
	if size <= 0 || u.yield == nil || !u.yield(to) {
		return errWrongTurn
	}
	return nil
}

// mixed has read take each segment's parcel, from an unpacker of its own. They run in turns, and never at once.
func (u *unpacker) mixed(segments []prolly.Subtree, read func(*unpacker, prolly.Subtree) error) (err error) {
	type reader struct {
		resume func() (turn uint64, more bool)
		stop   func()
	}
	open, ended := map[uint64]reader{}, make([]bool, len(segments))
	defer func() {
		for _, r := range open {
			r.stop()
		}
	}()
	for first, turn := 0, uint64(0); first < len(segments) && err == nil; {
		r, begun := open[turn]
		if turn >= uint64(len(segments)) || ended[turn] || !begun && len(open) > mostMixed { // the first may have had nothing yet
			return errWrongTurn
		} else if !begun {
			segment := segments[turn]
			r.resume, r.stop = iter.Pull(func(yield func(uint64) bool) {
				failure := read(&unpacker{in: u.in, heardHeartbeat: u.heardHeartbeat, next: u.next, yield: yield}, segment)
				err = cmp.Or(err, failure)
			})
			open[turn] = r
		}
		if next, more := r.resume(); more {
			turn = next
			continue
		}
		delete(open, turn)
		for ended[turn] = true; first < len(segments) && ended[first]; {
			first++
		}
		turn = uint64(first)
	}
	return err
}
