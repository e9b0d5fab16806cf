package chunk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLendChecksTheHash(t *testing.T) {
	s, c, room := mustOpen(t, vfs.NewMem(), roomy), New(noise(seeded(1), 5000)), NewRoom()
	defer room.Release()
	c.Data[10]++
	check(t, s.PutFrame(Raw(c)))
	_, err := s.Lend(t.Context(), c.Hash, room)
	if missing, ok := errors.AsType[*MissingError](err); !ok || !missing.Damaged {
		t.Fatalf("Lend gives %v, want damage", err)
	}
}
