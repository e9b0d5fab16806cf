package api

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/front/export"
)

// A program such as DuckDB reads a file by HEADs, and a request for each range that it needs. So the answer that was made
// for a HEAD is held, and those ranges are cut from it. A range must be of the answer that its asker began with, which is
// known by its ETag, or by the asker's connection, or as the address has lately had no other. See journal/ranges-of-one-answer.md.

const (
	heldFor = 2 * time.Minute // after its last use

	// Each is a file in $TMPDIR, or at most scratch.SpoolMemory. So many are held whatever their size, and more while they are small.
	alwaysHeld, maxHeld = 8, 512
	maxHeldBytes        = 128 << 20
)

var errOtherAnswer = errors.New("this address has lately had another answer, so the range may not fit what you have; " +
	"start again, with a root in the address or the ETag in If-Range")

// givenAnswers has those that /api/query has given within heldFor.
type givenAnswers struct {
	mu        sync.Mutex
	byAddress map[string][]*given // the latest last
	held      []*given            // those with a body, the last used last
}

type given struct {
	address, etag string
	askers        map[string]bool // the connections that were last given this one
	held          *held           // nil unless a HEAD has asked for it
	users         int
	used          time.Time
	expiry        *time.Timer
}

type held struct {
	reply   *reply
	body    *io.SectionReader
	reading sync.WaitGroup
}

// serveAnswer sends a finished reply of /api/query, and takes that over. It ignores any Range.
func (s *server) serveAnswer(w http.ResponseWriter, r *http.Request, out *reply, body *io.SectionReader) error {
	digest := xxh3.New()
	if _, err := io.Copy(digest, io.NewSectionReader(body, 0, body.Size())); err != nil {
		out.Close()
		return err
	}
	etag := fmt.Sprintf(`"%x"`, digest.Sum128().Bytes())
	out.header.Set("ETag", etag)
	g, err := s.given.note(r, etag)
	if err != nil {
		out.Close()
		return err
	}
	defer s.given.release(g)
	if r.Method != http.MethodHead {
		defer out.Close()
		s.send(w, r, out, body)
		return nil
	}
	h := &held{reply: out, body: body}
	h.reading.Add(1)
	defer h.reading.Done()
	s.given.hold(g, h)
	h.serve(w, r)
	return nil
}

// note records that a request gets an answer. It refuses one that goes on with what may be another, as a program that
// is sent a whole file may just skip the bytes that it has.
func (a *givenAnswers) note(r *http.Request, etag string) (*given, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	address := r.URL.RequestURI()
	all := a.byAddress[address]
	if goesOn(r) && r.Header.Get("If-Range") == "" && slices.ContainsFunc(all, func(g *given) bool { return g.etag != etag }) {
		return nil, errOtherAnswer
	}
	i := slices.IndexFunc(all, func(g *given) bool { return g.etag == etag })
	g := &given{address: address, etag: etag, askers: map[string]bool{}}
	if i >= 0 {
		g = all[i]
		all = slices.Delete(all, i, i+1)
	} else {
		g.expiry = time.AfterFunc(heldFor, func() { a.expire(g) })
	}
	if a.byAddress == nil {
		a.byAddress = map[string][]*given{}
	}
	a.byAddress[address] = append(all, g)
	a.use(g, r)
	return g, nil
}

// use needs a.mu, and must be followed by release.
func (a *givenAnswers) use(g *given, r *http.Request) {
	for _, other := range a.byAddress[g.address] {
		delete(other.askers, r.RemoteAddr)
	}
	g.users++
	if g.askers[r.RemoteAddr] = true; g.held != nil {
		a.held = append(slices.DeleteFunc(a.held, func(o *given) bool { return o == g }), g)
	}
}

func (a *givenAnswers) release(g *given) {
	a.mu.Lock()
	defer a.mu.Unlock()
	g.users, g.used = g.users-1, time.Now()
	g.expiry.Reset(heldFor)
}

func (a *givenAnswers) expire(g *given) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if g.users > 0 || time.Since(g.used) < heldFor { // release winds the timer again
		return
	}
	a.dropBody(g)
	a.byAddress[g.address] = slices.DeleteFunc(a.byAddress[g.address], func(o *given) bool { return o == g })
	if len(a.byAddress[g.address]) == 0 {
		delete(a.byAddress, g.address)
	}
}

func (a *givenAnswers) hold(g *given, h *held) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dropBody(g)
	g.held, a.held = h, append(a.held, g)
	var size int64
	for i := len(a.held) - alwaysHeld - 1; i >= 0; i-- {
		if older := a.held[i]; size+older.held.body.Size() > maxHeldBytes || len(a.held)-i > maxHeld {
			a.dropBody(older)
		} else {
			size += older.held.body.Size()
		}
	}
}

// dropBody needs a.mu.
func (a *givenAnswers) dropBody(g *given) {
	if h := g.held; h != nil {
		g.held, a.held = nil, slices.DeleteFunc(a.held, func(o *given) bool { return o == g })
		go func() {
			h.reading.Wait()
			h.reply.Close()
		}()
	}
}

// goesOn reports whether a request is for a range that doesn't start the file.
func goesOn(r *http.Request) bool {
	ranges := r.Header.Get("Range")
	return r.Method == http.MethodGet && ranges != "" && !strings.HasPrefix(ranges, "bytes=0-")
}

// serveHeld reports whether it has answered a request from what is held. One who begins to read gets that only while it is current.
func (s *server) serveHeld(w http.ResponseWriter, r *http.Request, params []string) bool {
	if r.Method != http.MethodHead && (r.Method != http.MethodGet || r.Header.Get("Range") == "") {
		return false
	}
	g, h, hasBegun := s.given.find(r)
	if h == nil {
		return false
	}
	defer h.reading.Done()
	if !hasBegun && !s.isCurrent(h, r, params) || !s.given.resume(g, r) {
		return false
	}
	defer s.given.release(g)
	h.serve(w, r)
	return true
}

// find returns the held answer that a request may be for, or nil. The caller is among those reading it.
func (a *givenAnswers) find(r *http.Request) (g *given, h *held, hasBegun bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.byAddress[r.URL.RequestURI()]
	i := -1
	if r.Method == http.MethodGet {
		i = slices.IndexFunc(all, func(g *given) bool { return g.wasBegunBy(r) })
	}
	if hasBegun = i >= 0; !hasBegun && (len(all) == 1 || !goesOn(r)) {
		i, hasBegun = len(all)-1, goesOn(r) && r.Header.Get("If-Range") == ""
	}
	if i < 0 || all[i].held == nil {
		return nil, nil, false
	}
	all[i].held.reading.Add(1)
	return all[i], all[i].held, hasBegun
}

// wasBegunBy doesn't go by the connection of a proxy, which many programs share.
func (g *given) wasBegunBy(r *http.Request) bool {
	if etag := r.Header.Get("If-Range") + r.Header.Get("If-Match"); etag != "" {
		return strings.Contains(etag, g.etag)
	}
	for name := range r.Header {
		if name == "Via" || name == "Forwarded" || strings.HasPrefix(name, "X-Forwarded-") {
			return false
		}
	}
	return g.askers[r.RemoteAddr]
}

// resume is use for an answer that may have expired since it was found.
func (a *givenAnswers) resume(g *given, r *http.Request) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if g.held == nil {
		return false
	}
	a.use(g, r)
	return true
}

// isCurrent reports whether a query would get the held answer again, by asking for its first record. A root decides an
// answer, unless that was only a part, or rested on what was in reach.
func (s *server) isCurrent(h *held, r *http.Request, params []string) bool {
	q, err := queryOf(r.URL.Query(), 0)
	mayLackOutlines := r.URL.Query().Get("format") == string(export.Archive)
	if err != nil || q.Aboard || mayLackOutlines || r.URL.Query().Has("partial") || h.reply.header.Get("Tidewater-Unjudged") != "" {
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
