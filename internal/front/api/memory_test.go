package api

import (
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater"
)

func TestLargeBodiesWaitForMemory(t *testing.T) {
	large := strings.Repeat(" ", maxBody-2) + "{}"
	read := func(ctx context.Context, body string) error {
		return readBody(httptest.NewRequestWithContext(ctx, "POST", "/api/commit", strings.NewReader(body)), new(struct{}))
	}
	first, end := context.WithCancel(t.Context())
	defer end()
	must(t, read(first, large))
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if err := read(impatient, large); !errors.Is(err, context.Canceled) {
		t.Errorf("a second large body did not wait: %v", err)
	}
	if err := read(tidewater.WithTimeout(t.Context(), time.Millisecond), large); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("one with a timeout ends with: %v", err)
	}
	must(t, read(impatient, "{}"))
	end()
	must(t, read(t.Context(), large))
}

func TestStalledBodiesHoldUpNoOther(t *testing.T) {
	for range 2 {
		body, client := io.Pipe()
		defer client.CloseWithError(io.ErrUnexpectedEOF)
		go readBody(httptest.NewRequestWithContext(t.Context(), "POST", "/api/commit", body), new(struct{}))
		_, err := io.WriteString(client, strings.Repeat(" ", maxBody-2))
		must(t, err)
	}
	r := httptest.NewRequestWithContext(t.Context(), "POST", "/api/commit", strings.NewReader(strings.Repeat(" ", 1<<20)+"{}"))
	must(t, readBody(r, new(struct{})))
}

// A busyDB begins each query, and ends none until its request does.
type busyDB struct {
	tidewater.DB
	begun chan struct{}
}

func (db busyDB) Query(ctx context.Context, _ tidewater.Query, _ io.Writer) (tidewater.QueryResult, error) {
	db.begun <- struct{}{}
	<-ctx.Done()
	return tidewater.QueryResult{}, ctx.Err()
}

func TestSearchesThatWaitHoldUpNoOther(t *testing.T) {
	db := busyDB{begun: make(chan struct{})}
	handler := Handler(db, Options{})
	ctx, end := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer end()
	for n := range 100 {
		running.Go(func() {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "http://127.0.0.1/api/query", nil))
		})
		select {
		case <-db.begun:
		case <-ctx.Done():
			t.Fatalf("only %d searches run at once", n)
		}
	}
}
