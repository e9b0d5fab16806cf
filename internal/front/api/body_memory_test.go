package api

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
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
	must(t, read(impatient, "{}"))
	end()
	must(t, read(t.Context(), large))
}
