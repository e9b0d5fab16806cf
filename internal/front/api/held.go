package api

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// A program such as DuckDB reads a file by HEADs, and a request for each range that it needs. So the answer that was made
// for a HEAD is held, and those ranges are cut from it. Another HEAD gets it only while it is current, so nobody who
// starts to read gets an old answer.

const (
	maxHeld = 8               // each is a file in $TMPDIR, or at most scratch.SpoolMemory
	heldFor = 2 * time.Minute // after its last use
)

// heldAnswers has the latest by their addresses.
type heldAnswers struct {
	mu  sync.Mutex
	all []*held // the oldest first
}

type held struct {
	address string
	reply   *reply
	body    *io.SectionReader
	expiry  *time.Timer
	reading sync.WaitGroup
}

// hold serves a finished reply and, unless it fails, takes that over.
func (a *heldAnswers) hold(w http.ResponseWriter, r *http.Request, out *reply, body *io.SectionReader) error {
	digest := xxh3.New()
	if _, err := io.Copy(digest, body); err != nil {
		return err
	}
	out.header.Set("ETag", fmt.Sprintf(`"%x"`, digest.Sum128().Bytes())) // by which a reader notices that another's HEAD has replaced it
	h := &held{address: r.URL.RequestURI(), reply: out, body: body}
	h.reading.Add(1)
	defer h.reading.Done()
	a.mu.Lock()
	a.drop(func(o *held) bool { return o.address == h.address })
	if len(a.all) == maxHeld {
		oldest := a.all[0]
		a.drop(func(o *held) bool { return o == oldest })
	}
	a.all, h.expiry = append(a.all, h), time.AfterFunc(heldFor, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.drop(func(o *held) bool { return o == h })
	})
	a.mu.Unlock()
	h.serve(w, r)
	return nil
}

func (a *heldAnswers) drop(unwanted func(*held) bool) {
	if i := slices.IndexFunc(a.all, unwanted); i >= 0 {
		h := a.all[i]
		a.all = slices.Delete(a.all, i, i+1)
		h.expiry.Stop()
		go func() {
			h.reading.Wait()
			h.reply.Close()
		}()
	}
}

// serveHeld reports whether it has answered a request from what is held. A range of anything else is to get a whole new
// answer, as a range of that could be joined to another answer's bytes.
func (s *server) serveHeld(w http.ResponseWriter, r *http.Request, params []string) bool {
	isRange := r.Method == http.MethodGet && r.Header.Get("Range") != ""
	if !isRange && r.Method != http.MethodHead {
		return false
	}
	h := s.held.take(r.URL.RequestURI())
	if h == nil {
		return false
	}
	defer h.reading.Done()
	if !isRange && !s.isCurrent(h, r, params) {
		return false
	}
	h.serve(w, r)
	return true
}

// take returns the answer that is held for an address, or nil. The caller is among those reading it.
func (a *heldAnswers) take(address string) *held {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.all, func(h *held) bool { return h.address == address })
	if i < 0 {
		return nil
	}
	h := a.all[i]
	h.reading.Add(1)
	h.expiry.Reset(heldFor)
	return h
}

// isCurrent reports whether a query would get the held answer again, by asking for its first record. A root decides an
// answer, unless that was only a part, or rested on what was in reach.
func (s *server) isCurrent(h *held, r *http.Request, params []string) bool {
	q, err := queryOf(r.URL.Query(), 0)
	if err != nil || q.Aboard || r.URL.Query().Has("partial") || h.reply.header.Get("Tidewater-Unjudged") != "" {
		return false
	}
	ctx, err := checkParams(r, params)
	if err != nil {
		return false
	}
	q.Limit, q.After = 1, ""
	first, err := s.db.Query(ctx, q, io.Discard)
	now := reply{header: http.Header{}}
	now.readAt(first.Root, first.Stale)
	same := func(name string) bool { return now.header.Get(name) == h.reply.header.Get(name) }
	return err == nil && same("Tidewater-Root") && same("Tidewater-Stale")
}

func (h *held) serve(w http.ResponseWriter, r *http.Request) {
	maps.Copy(w.Header(), h.reply.header)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(h.body, 0, h.body.Size()))
}
