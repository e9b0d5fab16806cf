package link

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/net/member"
)

func TestFramesAreCountedHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stream, data, credit := make([]byte, prefaceSize), 0, 0
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, 600), 1, 12).Draw(t, "frames") {
			switch kind := byte(n % 4); kind {
			case 0, 1: // data, and headers
				stream = append(append(stream, 0, byte(n>>8), byte(n), kind, 0, 0, 0, 0, 1), make([]byte, n)...)
				data += n * int(1-kind)
			default: // the window of the connection, and of a stream
				stream = binary.BigEndian.AppendUint32(append(append(stream, windowUpdate...), 0, 0, 0, kind-2), uint32(n))
				credit += n * int(3-kind)
			}
		}
		for scanner := (frameScanner{skip: prefaceSize}); len(stream) > 0; {
			n := min(rapid.IntRange(1, 400).Draw(t, "read"), len(stream))
			d, c := scanner.scan(stream[:n])
			data, credit, stream = data-d, credit-c, stream[n:]
		}
		if data != 0 || credit != 0 {
			t.Fatalf("%d bytes of data and %d of credit were not counted", data, credit)
		}
	})
}

func TestWhatIsReadOrDroppedLeavesNoBacklog(t *testing.T) {
	f := newFleet(t)
	station, boat := f.station(), f.node(member.Boat)
	backlog := func() int {
		station.backlogs.mu.Lock()
		defer station.backlogs.mu.Unlock()
		return station.backlogs.total
	}
	m, read := Method{Name: "later", Least: member.Boat}, make(chan struct{})
	station.Handle(m, func(ctx context.Context, s *Stream) error {
		select {
		case <-read:
			_, _ = io.Copy(io.Discard, s)
		case <-ctx.Done():
		}
		return nil
	})
	for _, end := range []func(*Stream){func(*Stream) { read <- struct{}{} }, func(s *Stream) { s.Close() }, func(*Stream) { boat.Close() }} {
		s := must(boat.Open(t.Context(), at(station), m))
		must(s.Write(make([]byte, 1<<20)))
		eventually(t, "the bytes wait", func() bool { return backlog() > 1<<19 })
		end(s)
		eventually(t, "they no longer count", func() bool { return backlog() < frameSize })
	}
}

// They would only come again, while the handlers that wait for the disk still hold what they had.
func TestAHerdWithOneUploadEachIsNotCutOff(t *testing.T) {
	all := &backlogs{of: map[member.ID]int{}, conns: map[*backlog]bool{}}
	frame := append([]byte{0, frameSize >> 8, 0, 0, 0, 0, 0, 0, 1}, make([]byte, frameSize)...)
	var cut []byte
	fill := func(boat byte, bytes int) {
		b := all.open(member.ID{boat}, func(error) { cut = append(cut, boat) })
		check(t, b.received(make([]byte, prefaceSize)))
		for range bytes / frameSize {
			check(t, b.received(frame))
		}
	}
	for boat := range byte(100) {
		fill(boat, StreamWindow+frameSize)
	}
	fill(100, 2*StreamWindow)
	fill(101, StreamWindow)
	if fill(101, StreamWindow); !slices.Equal(cut, []byte{100, 101}) {
		t.Errorf("only boats 100 and 101 had more than one stream's window, but these were cut: %v", cut)
	}
}
