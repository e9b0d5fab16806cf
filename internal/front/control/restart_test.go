package control

import (
	"context"
	"errors"
	"io"
	"testing"

	"tidewater"
)

func TestAQueryWhosePeerStopsExits3(t *testing.T) {
	t.Parallel()
	began := make(chan struct{})
	server, client := start(t, t.TempDir(), scriptedDB{query: func(ctx context.Context, _ tidewater.Query, _ io.Writer) error {
		close(began)
		<-ctx.Done()
		return ctx.Err()
	}})
	go func() { <-began; server.Close() }()
	if _, err := client.Query(t.Context(), tidewater.Query{}, io.Discard); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("it is not taken for unreachable: %v", err)
	}
}
