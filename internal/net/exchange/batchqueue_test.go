package exchange

import (
	"context"
	"crypto/rand"
	"testing"
	"time"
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
