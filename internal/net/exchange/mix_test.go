package exchange

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

// shelve gives a station each segment's parcel, as far as gate lets its pieces through.
func (sh *shore) shelve(station *Exchange, gate func(segment, piece int)) {
	for i, segment := range sh.segments {
		l := labelOf(segment, documents)
		packer := sh.station(station.packersOf(l)[0])
		p := station.parcels.open(l.key(), false, func(ctx context.Context, p *parcel) error {
			whole, n := packer.packHeld(ctx, parcelRequest{Label: l}, nil), 0
			defer whole.release()
			defer heartbeatUntilDone(p)()
			return whole.read(ctx, func(piece []byte) error {
				if piece[0] == pieceHeartbeat {
					return nil
				}
				gate(i, n)
				if n++; isEnd(piece) {
					return nil
				}
				return p.add(piece)
			})
		})
		sh.t.Cleanup(p.release)
	}
}

func TestMixedParcels(t *testing.T) {
	const segments = 2 * mostMixed
	for name, c := range map[string]struct {
		held  func(segment, piece int) bool
		first int // segments that the boat has begun meanwhile
	}{
		"pass_one_that_is_late":      {func(segment, _ int) bool { return segment == 0 }, segments - 1},
		"pass_one_that_stands_still": {func(segment, piece int) bool { return segment == 0 && piece == 1 }, segments},
		"are_begun_a_few_at_a_time":  {func(segment, piece int) bool { return segment == 0 || piece == 1 }, mostMixed},
	} {
		t.Run(name, func(t *testing.T) {
			sh := newShore(t, 4, segments, 100, 1000)
			station, goOn := sh.stations[0], make(chan struct{})
			sh.shelve(station, func(segment, piece int) {
				if c.held(segment, piece) {
					<-goOn
				}
			})
			boat, done := sh.boatAt(station), make(chan error)
			go func() {
				done <- boat.reader().Ensure(patient, fetch.Want{From: history.Tree(sh.top), Select: documents})
			}()
			begun := func() int {
				return len(slices.DeleteFunc(slices.Clone(sh.segments), func(s prolly.Subtree) bool { return !boat.Store.Has(s.Hash) }))
			}
			eventually(t, "the parcels that were ready came", func() bool { return begun() >= c.first })
			if n := begun(); n != c.first {
				t.Errorf("the boat began %d segments", n)
			}
			close(goOn)
			if err := <-done; err != nil {
				t.Fatal(err)
			}
			if sh.query(boat); boat.Node.Requests(deliverMethod.Name) != 1 || sh.plainWalks() > 0 {
				t.Errorf("it took %d requests, and %d plain walks", boat.Node.Requests(deliverMethod.Name), sh.plainWalks())
			}
		})
	}
}

// However the turns go, a boat keeps only each segment's own nodes, and knows whether it has them all.
func FuzzMixedParcels(f *testing.F) {
	var segments []prolly.Subtree
	var leaves [][]byte
	for i := range 3 {
		leaf := sampleLeaf(fmt.Sprint("d", i))
		segments = append(segments, prolly.Subtree{Hash: leaf.Hash, Count: 1})
		leaves = append(leaves, framed(append([]byte{pieceStored}, framed(chunk.Raw(leaf).Body)...)))
	}
	turn := func(to uint64) []byte { return framed(binary.AppendUvarint([]byte{pieceTurn}, to)) }
	end := framed([]byte{endWhole})
	corpus.Add(f, slices.Concat(leaves[0], end, leaves[1], end, leaves[2], end))
	corpus.Add(f, slices.Concat(turn(2), leaves[2], turn(1), leaves[1], end, leaves[0], end, end))
	corpus.Add(f, slices.Concat(leaves[0], end, turn(0), leaves[0], end))
	corpus.Add(f, slices.Concat(leaves[0], turn(1<<63), end))
	f.Fuzz(func(t *testing.T, answer []byte) {
		kept, whole := map[chunk.Hash]int{}, 0
		u := unpacker{in: bytes.NewReader(answer), heardHeartbeat: func() {}}
		taken := 0
		err := u.mixed(segments, func(u *unpacker, s prolly.Subtree) error {
			end, err := u.parcel(s, nil, func(_ chunk.Frame, c chunk.Chunk) error {
				if kept[s.Hash]++; chunk.Sum(c.Data) != s.Hash || kept[s.Hash] > 1 {
					t.Errorf("segment %s got a wrong node, or its own again", s.Hash.Short())
				}
				return nil
			})
			if taken++; end == endWhole {
				whole++
			}
			return err
		})
		if whole > len(kept) || err == nil && taken != len(segments) {
			t.Errorf("%d parcels were taken and %d whole, with %d nodes: %v", taken, whole, len(kept), err)
		}
	})
}
