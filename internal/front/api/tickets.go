package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"

	"tidewater"
	"tidewater/internal/base/op"
)

// A ticket names one import, from before it is sent. A client that merely closes its request stops the import too,
// but can't tell whether it was in time. With a ticket it can ask.
type ticket struct {
	ticketNote // but for its name, read it only once ended is closed
	ended      chan struct{}
	stop       context.CancelFunc // nil until the ticket is used
}

const maxTickets = 256 // the latest are remembered

type tickets struct {
	path   string // of their file; empty if they have none
	mu     sync.Mutex
	latest []*ticket
}

func (ts *tickets) add() string {
	t := &ticket{ticketNote: ticketNote{Name: rand.Text()}, ended: make(chan struct{})}
	ts.mu.Lock()
	ts.latest = append(ts.latest[max(0, len(ts.latest)+1-maxTickets):], t)
	ts.mu.Unlock()
	_ = ts.note(t, ticketNote{}) // without the note, a restart forgets it
	return t.Name
}

// use finds a ticket, and reports whether this is its first use.
// If so, stop is its way to be cancelled, and the caller must end it.
func (ts *tickets) use(name string, stop context.CancelFunc) (t *ticket, first bool, err error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	at := slices.IndexFunc(ts.latest, func(t *ticket) bool { return t.Name == name })
	if at < 0 && ticketForm.MatchString(name) {
		return nil, false, errTicketForgotten
	} else if at < 0 {
		return nil, false, unknownTicket(name)
	}
	if t = ts.latest[at]; t.stop != nil {
		return t, false, nil
	}
	t.stop = stop
	return t, true, nil
}

// ticketForm is that of rand.Text.
var ticketForm = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

var errTicketForgotten = errors.New("this peer can't tell what became of that ticket; its import may have been saved, so look for it in the log")

type unknownTicket string

func (unknownTicket) Unwrap() error { return tidewater.ErrNotFound }
func (name unknownTicket) Error() string {
	return fmt.Sprintf("%.40q is no ticket; get one from /api/import/ticket", string(name))
}

// ticketedDB notes in a ticket what was saved, even if something fails afterwards.
type ticketedDB struct {
	tidewater.DB
	tickets *tickets
	ticket  *ticket
}

func (db ticketedDB) Import(ctx context.Context, records io.Reader, o tidewater.ImportOptions) (tidewater.ImportResult, error) {
	if o.DryRun {
		return db.DB.Import(ctx, records, o)
	}
	// Nothing is saved before the last record has been read.
	inDoubt := atEnd(func() error { return db.tickets.note(db.ticket, ticketNote{InDoubt: true}) })
	result, err := db.DB.Import(ctx, io.MultiReader(records, inDoubt), o)
	_ = db.tickets.note(db.ticket, ticketNote{Root: result.Root, Records: result.Records}) // or else a restart finds it in doubt
	return result, err
}

// An atEnd is an empty reader that calls a function, and fails if that does.
type atEnd func() error

func (f atEnd) Read([]byte) (int, error) { return 0, cmp.Or(f(), io.EOF) }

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
	err = importFile(ticketedDB{s.db, &s.tickets, t}, out, r.WithContext(ctx))
	if err != nil && ctx.Err() != nil && t.Root == "" {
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
	if t.InDoubt {
		return errTicketForgotten
	} else if t.Root == "" {
		return out.json(map[string]any{"imported": false})
	}
	return out.json(map[string]any{"imported": true, "root": t.Root, "records": t.Records})
}
