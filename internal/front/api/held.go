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

// A program such as DuckDB reads a file by one HEAD, and then a request for each range that it needs. So the answer that
// was made for a HEAD is held, and those ranges are cut from it. Nothing else is answered from it, so nobody who starts
// to read gets an old answer.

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

// serveRange reports whether the request is for a range of an answer that is held. If not, it is to get a whole new one,
// as a range of that could be joined to another answer's bytes.
func (a *heldAnswers) serveRange(w http.ResponseWriter, r *http.Request) bool {
	if r.Method != http.MethodGet || r.Header.Get("Range") == "" {
		return false
	}
	a.mu.Lock()
	i := slices.IndexFunc(a.all, func(h *held) bool { return h.address == r.URL.RequestURI() })
	if i < 0 {
		a.mu.Unlock()
		return false
	}
	h := a.all[i]
	h.reading.Add(1)
	h.expiry.Reset(heldFor)
	a.mu.Unlock()
	h.serve(w, r)
	return true
}

func (h *held) serve(w http.ResponseWriter, r *http.Request) {
	defer h.reading.Done()
	maps.Copy(w.Header(), h.reply.header)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(h.body, 0, h.body.Size()))
}
