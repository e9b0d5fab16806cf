package exchange

import (
	"context"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Nothing takes the batches here, as when a boat has stopped reading.
func TestABatchSenderQueuesOnlyOneLargeNode(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	b, node := &batchSender{ctx: ctx, encoded: make(chan []byte, batchesAhead)}, make([]byte, maxBatchBytes/2)
	rand.Read(node)
	if b.send(node) == nil {
		t.Error("the walk may read another")
	}
}

func TestABatchSenderGoesOnAfterALargeBatchThatWaitedForMore(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, method := sh.stations[0], link.Method{Name: "batches"}
	station.Node.Handle(method, func(ctx context.Context, s *link.Stream) error {
		b := newBatchSender(ctx, s, nil, false)
		b.mu.Lock()
		for range maxBatchBytes / 2 >> 10 {
			node := make([]byte, 1<<10)
			rand.Read(node)
			b.nodes = append(b.nodes, node)
		}
		b.mu.Unlock()
		_, _ = s.ReadByte() // no more comes until those have arrived
		return b.close()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := must(sh.join(member.Station).Node.Open(ctx, link.Target{ID: station.Self.ID()}, method))
	defer s.Close()
	if err := s.Flush(); err != nil {
		t.Fatal(err)
	}
	if batch, err := readFrame(s); len(batch) < maxBatchBytes/2 || err != nil {
		t.Fatalf("%d bytes came: %v", len(batch), err)
	}
	if err := s.CloseSend(); err != nil {
		t.Fatal(err)
	}
	if _, err := readFrame(s); err != io.EOF {
		t.Errorf("the answer ends with %v", err)
	}
}
