package api

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"tidewater"
	"tidewater/internal/base/op"
)

// A ticket names one import, from before it is sent. A client that merely closes its request stops the import too,
// but can't tell whether it was in time. With a ticket it can ask.
type ticket struct {
	name  string
	ended chan struct{}
	stop  context.CancelFunc     // nil until the ticket is used
	saved tidewater.ImportResult // has a root if the import was saved. Read it only once ended is closed
}

const maxTickets = 256 // the latest are remembered

type tickets struct {
	mu     sync.Mutex
	latest []*ticket
}

func (ts *tickets) add() string {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := &ticket{name: rand.Text(), ended: make(chan struct{})}
	ts.latest = append(ts.latest[max(0, len(ts.latest)+1-maxTickets):], t)
	return t.name
}

// use finds a ticket, and reports whether this is its first use.
// If so, stop is its way to be cancelled, and the caller must end it.
func (ts *tickets) use(name string, stop context.CancelFunc) (t *ticket, first bool, err error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	at := slices.IndexFunc(ts.latest, func(t *ticket) bool { return t.name == name })
	if at < 0 {
		return nil, false, unknownTicket(name)
	}
	if t = ts.latest[at]; t.stop != nil {
		return t, false, nil
	}
	t.stop = stop
	return t, true, nil
}

type unknownTicket string

func (unknownTicket) Unwrap() error { return tidewater.ErrNotFound }
func (name unknownTicket) Error() string {
	return fmt.Sprintf("the ticket %.40q is not known, perhaps as the peer has restarted; look for its import in the log", string(name))
}

// ticketedDB notes in a ticket what was saved, even if something fails afterwards.
type ticketedDB struct {
	tidewater.FullDB
	ticket *ticket
}

func (db ticketedDB) Import(ctx context.Context, records io.Reader, o tidewater.ImportOptions) (tidewater.ImportResult, error) {
	result, err := db.FullDB.Import(ctx, records, o)
	if !o.DryRun {
		db.ticket.saved = result
	}
	return result, err
}

func (s *server) newTicket(out *reply, _ *http.Request) error {
	return out.json(map[string]string{"ticket": s.tickets.add()})
}

func (s *server) importOnTicket(out *reply, r *http.Request) error {
	name := r.URL.Query().Get("ticket")
	if name == "" {
		return importFile(s.db, out, r)
	}
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	t, first, err := s.tickets.use(name, stop)
	if err != nil {
		return err
	} else if !first {
		return op.BadInput("this ticket was used or cancelled before, so this request has imported nothing; send it with a new one")
	}
	defer close(t.ended)
	err = importFile(ticketedDB{s.db, t}, out, r.WithContext(ctx))
	if err != nil && ctx.Err() != nil && t.saved.Root == "" {
		return op.BadInput("the import was cancelled, and nothing was imported")
	}
	return err
}

func (s *server) importOutcome(out *reply, r *http.Request) error {
	var body struct {
		Ticket string
		Cancel bool
	}
	if err := readBody(r, &body); err != nil {
		return err
	}
	t, first, err := s.tickets.use(body.Ticket, func() {})
	switch {
	case err != nil:
		return err
	case first:
		close(t.ended)
	case body.Cancel:
		t.stop()
	}
	select {
	case <-r.Context().Done():
		return context.Cause(r.Context())
	case <-t.ended:
	}
	if t.saved.Root == "" {
		return out.json(map[string]any{"imported": false})
	}
	return out.json(map[string]any{"imported": true, "root": t.saved.Root, "records": t.saved.Records})
}
