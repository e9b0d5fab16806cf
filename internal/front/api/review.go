package api

import (
	"io"
	"net/http"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
)

// The endpoints in this file tell what has come since a root.

func (s *server) review(out *reply, r *http.Request) error {
	return out.result(s.db.Review(r.Context(), r.URL.Query().Get("since")))
}

// longestWait is less than most proxies wait for an answer.
const longestWait = 55 * time.Second

func (s *server) changes(out *reply, r *http.Request) (err error) {
	p := r.URL.Query()
	q := tidewater.ChangesQuery{Since: p.Get("since"), Filter: filterOf(p)}
	if p.Has("wait") {
		if q.Wait, err = time.ParseDuration(p.Get("wait")); err != nil || q.Wait < 0 {
			return op.BadInput("wait must be a duration such as 30s, not %q", p.Get("wait"))
		}
		q.Wait = min(q.Wait, longestWait)
	}
	more := map[string]any{}
	return out.linesWith(r, "changes", more, nil, func(w io.Writer) error {
		result, err := s.db.Changes(r.Context(), q, w)
		more["root"] = result.Root
		out.readAt(result.Root, result.Stale)
		out.addUnjudged(withStale(more, result.Stale), result.Unjudged)
		return err
	})
}
