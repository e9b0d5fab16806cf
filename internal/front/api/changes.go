package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// The endpoints in this file tell who changed what, and undo it.

// A part is an answer that says what it lacks. Only a request that asks for one gets it.
type part string

func (p part) Error() string { return string(p) }
func (part) Unwrap() []error { return []error{tidewater.ErrPartial, tidewater.ErrUnreachable} }

// takesPart reports whether err comes with a part of an answer, and the request has asked for that.
func takesPart(request *http.Request, err error) bool {
	// With partial=true a client gets what is in reach, in place of 503. Off, as a part could pass for the whole. Turn it on if the
	// client shows the answer's warning, as the page does. The gain was not measured. See journal/bugs/partial-answer-exits-0.md.
	return errors.Is(err, tidewater.ErrPartial) && request.URL.Query().Get("partial") == "true"
}

// stale says how old the head is, if the request reads from it and the peer isn't following the stations.
func (s *server) stale(r *http.Request, rootParam string) *tidewater.Stale {
	if r.URL.Query().Has(rootParam) {
		return nil
	}
	status, err := s.db.OwnStatus(r.Context())
	if err != nil { // the read may work all the same
		return &tidewater.Stale{}
	}
	return status.Stale
}

// readAt names in headers the root of an answer, and says if that is an old head.
func (r *reply) readAt(root string, stale *tidewater.Stale) {
	r.header.Set("Tidewater-Root", root)
	if stale != nil {
		text, _ := json.Marshal(stale) // its time is this peer's own
		r.header.Set("Tidewater-Stale", string(text))
	}
}

// get reads one record. If an old head lacks it, the error says so.
func (s *server) get(r *http.Request, id, root string) (tidewater.Record, error) {
	found, err := s.db.Get(r.Context(), id, root)
	if err != nil && found.Stale != nil {
		err = fmt.Errorf("%w; that root may be stale, as this peer isn't following the stations", err)
	}
	return found, err
}

// withStale adds to an answer how old its root is, if stale isn't nil.
func withStale(answer map[string]any, stale *tidewater.Stale) map[string]any {
	if stale != nil {
		answer["stale"] = stale
	}
	return answer
}

// perhapsPartial replies with an answer that may be only a part, and then says so.
func (r *reply) perhapsPartial(request *http.Request, answer map[string]any, err error) error {
	if takesPart(request, err) {
		answer["unseen"], err = err.Error(), nil
	}
	return r.result(answer, err)
}

// lines replies with the NDJSON that write gives, as a list of the lines in the request's window, and the count of all.
// If omit isn't nil, it sees each line in turn, and those that it reports are no part of either.
func (r *reply) lines(request *http.Request, name string, stale *tidewater.Stale, omit func(line []byte) bool,
	write func(io.Writer) error) error {
	return r.linesWith(request, name, withStale(map[string]any{}, stale), omit, write)
}

// linesWith is lines with more members, to which write may add.
func (r *reply) linesWith(request *http.Request, name string, more map[string]any, omit func(line []byte) bool,
	write func(io.Writer) error) error {
	wanted, err := windowOf(request.URL.Query(), 1<<62)
	if err != nil {
		return err
	}
	fmt.Fprintf(r, `{%q:[`, name) // a spool's failure sticks
	var count int64
	var separator []byte
	lines := &lineWriter{each: func(line []byte) (err error) {
		if omit != nil && omit(line) {
			return nil
		}
		if count++; wanted.has(count - 1) {
			_, _ = r.Write(separator)
			_, err = r.Write(line)
			separator = comma
		}
		return err
	}}
	if err := write(lines); takesPart(request, err) {
		more["unseen"] = err.Error()
	} else if err != nil {
		return err
	}
	var notes []byte
	for _, name := range slices.Sorted(maps.Keys(more)) {
		text, _ := json.Marshal(more[name]) // they are texts, and this peer's own times
		notes = fmt.Appendf(notes, ",%q:%s", name, text)
	}
	r.header.Set("Content-Type", "application/json")
	_, err = fmt.Fprintf(r, "],\"count\":%d%s}\n", count, notes)
	return err
}

var comma = []byte(",")

// A lineWriter passes on each whole line, with its newline. The line is valid during the call.
type lineWriter struct {
	each  func(line []byte) error
	begun []byte
}

func (w *lineWriter) Write(p []byte) (int, error) {
	for piece := range bytes.Lines(p) {
		if w.begun = append(w.begun, piece...); piece[len(piece)-1] != '\n' {
			break
		} else if err := w.each(w.begun); err != nil {
			return 0, err
		}
		w.begun = w.begun[:0]
	}
	return len(p), nil
}

func (s *server) history(out *reply, r *http.Request) error {
	id, root, err := idOf(r)
	if err != nil {
		return err
	}
	more := withStale(map[string]any{}, s.stale(r, "root"))
	return out.linesWith(r, "changes", more, nil, func(w io.Writer) (err error) {
		more["truncated"], err = s.db.WriteHistory(r.Context(), id, root, w)
		return err
	})
}

// anyClient is the user to whom conflicts are listed. The server can't tell its clients apart.
const anyClient = "http"

func (s *server) conflicts(out *reply, r *http.Request) error {
	q := tidewater.ConflictQuery{Root: r.URL.Query().Get("root"), ID: r.URL.Query().Get("id"), Shared: true}
	if q.ID != "" {
		q.Before = 100
	}
	// With choices=true a position counts once, as one resolution ends the conflicts of both coordinates. Off, as programs
	// expect a line for each field. Turn it on where a person chooses, as on the page. See journal/bugs/page-second-trial.md.
	choices, err := boolOf(r.URL.Query(), "choices")
	if err != nil {
		return err
	}
	var omit func([]byte) bool
	if choices {
		omit = secondCoordinates()
	}
	return out.lines(r, "conflicts", s.stale(r, "root"), omit, func(w io.Writer) error {
		return s.db.ExplainConflicts(op.WithUser(r.Context(), anyClient), q, w)
	})
}

// secondCoordinates returns a test of conflicts, in their order, for that of a coordinate whose other has come before.
func secondCoordinates() func(line []byte) bool {
	var moved string // the last record with a conflict in its position
	return func(line []byte) bool {
		if record.OtherCoordinate(gjson.GetBytes(line, "field").Str) == "" {
			return false
		}
		last := moved
		moved = gjson.GetBytes(line, "id").Str
		return moved == last
	}
}

func (s *server) pending(out *reply, r *http.Request) error {
	p := r.URL.Query()
	listed := func(line []byte) bool { return gjson.GetBytes(line, "id").Str <= p.Get("after") }
	s.tellPendingUnjudged(out, r)
	return out.lines(r, "pending", nil, listed, func(w io.Writer) error { return s.db.Pending(r.Context(), filterOf(p), w) })
}

func (s *server) pendingEdits(out *reply, r *http.Request) error {
	out.header.Set("Content-Type", ndjsonType)
	s.tellPendingUnjudged(out, r)
	return s.db.PendingEdits(r.Context(), filterOf(r.URL.Query()), out)
}

func (s *server) tellPendingUnjudged(out *reply, r *http.Request) {
	notes, _ := s.db.PendingUnjudged(r.Context(), filterOf(r.URL.Query())) // the list fails likewise
	out.tellUnjudged(notes)
}

func (s *server) commits(out *reply, r *http.Request) error {
	p, usual := r.URL.Query(), int64(50)
	if p.Has("since") {
		usual = 0
	}
	limit, err := limitOf(p, usual)
	if err != nil {
		return err
	}
	stale := s.stale(r, "root")
	commits, err := s.db.LogWith(r.Context(), tidewater.LogQuery{Root: p.Get("root"), Author: p.Get("author"), Since: p.Get("since"), Limit: int(limit)})
	return out.perhapsPartial(r, withStale(map[string]any{"commits": list(commits)}, stale), err)
}

func (s *server) revert(out *reply, r *http.Request) error {
	var o tidewater.RevertOptions
	if err := readBody(r, &o); err != nil {
		return err
	}
	return out.result(s.db.Revert(r.Context(), o))
}

func (s *server) tag(out *reply, r *http.Request) error {
	var body struct {
		Name, Root string
		Share      bool
	}
	if err := readBody(r, &body); err != nil {
		return err
	}
	tag := s.db.Tag
	if body.Share {
		tag = s.db.ShareTag
	}
	root, err := tag(r.Context(), body.Name, body.Root)
	return out.result(map[string]string{"root": root}, err)
}

func (s *server) members(out *reply, r *http.Request) error {
	members, err := s.db.Members(r.Context())
	answer := map[string]any{"members": list(members), "has_token": s.Token != ""}
	out.addUnjudged(answer, tidewater.UnjudgedCalls(members))
	return out.perhapsPartial(r, answer, err)
}

// Without a token any program on the computer may call the API. That must not lend it the atlas key.
var errNeedsToken = errors.New("only an API that has a token can invite, revoke and set the rules; use the command line, or serve with --api-token-file")

func (s *server) invite(out *reply, r *http.Request) error {
	if s.Token == "" {
		return errNeedsToken
	}
	var body struct{ Role, Name string }
	if err := readBody(r, &body); err != nil {
		return err
	}
	token, err := s.db.Invite(r.Context(), body.Role)
	if err == nil && body.Name != "" {
		err = s.db.Name(r.Context(), token, body.Name)
	}
	return out.result(map[string]string{"token": token}, err)
}

func (s *server) revoke(out *reply, r *http.Request) error {
	if s.Token == "" {
		return errNeedsToken
	}
	var body struct{ Member string }
	if err := readBody(r, &body); err != nil {
		return err
	}
	return out.result(map[string]string{"revoked": body.Member}, s.db.Revoke(r.Context(), body.Member))
}
