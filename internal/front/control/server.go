package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
)

// closeGrace is how long cancelled calls get to tell their clients so.
const closeGrace = 2 * time.Second

var errStopping = op.Unreachable("the peer is stopping; run the command again")

// A Server offers a DB on a folder's socket.
type Server struct {
	dir    string
	remove func() error // the socket
	http   *http.Server
	cancel context.CancelCauseFunc
	served chan struct{}  // closed once no more connections are accepted
	conns  sync.WaitGroup // those whose handler may still be running
}

// Serve starts answering for db in dir, which the caller must have open.
func Serve(dir string, db tidewater.DB) (*Server, error) {
	folder, err := identify(dir)
	if err != nil {
		return nil, err
	}
	s := &Server{dir: dir, served: make(chan struct{})}
	l, err := s.listen()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	s.cancel = cancel
	s.http = &http.Server{
		Handler:     routes(&router{http.NewServeMux(), folder}, db),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState:   s.countConn,
	}
	go func() {
		defer close(s.served)
		s.http.Serve(l) // retries what can be retried, and otherwise ends with Close
	}()
	return s, nil
}

func (s *Server) countConn(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.conns.Add(1)
	case http.StateClosed:
		s.conns.Done()
	}
}

// Close removes the socket, cancels the calls under way, and returns when none
// of them uses the DB any more. It doesn't close the DB.
func (s *Server) Close() error {
	err := s.remove()
	s.cancel(errStopping)
	ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		s.http.Close() // frees the calls that are waiting for a stalled client
	}
	<-s.served
	s.conns.Wait()
	return err
}

// A router takes only the calls that are meant for one folder.
type router struct {
	*http.ServeMux
	folder folderID
}

// routes has one entry for each method of the DB, and one that does nothing.
func routes(mux *router, db tidewater.DB) http.Handler {
	handle(mux, "ping", noResult(func(context.Context, none) error { return nil }))
	handleUpload(mux, "commit", db.Commit)
	handleUpload(mux, "import", db.Import)
	handle(mux, "resolve", db.Resolve)
	handle(mux, "revert", db.Revert)
	bulkRoutes(mux, db)
	reviewRoutes(mux, db)
	publishRoutes(mux, db)

	handleDownload(mux, "query", db.Query)
	handleDownload(mux, "summary", db.Summary)
	handle(mux, "overview", db.Overview)
	handle(mux, "field-types", func(ctx context.Context, q tidewater.Query) (tidewater.FieldTypes, error) {
		return db.FieldTypes(ctx, q.Filter, q.Root)
	})
	handleUpload(mux, "import-taxa", db.ImportTaxa)
	handle(mux, "get", func(ctx context.Context, p pair) (tidewater.Record, error) { return db.Get(ctx, p.First, p.Second) })
	handleDownload(mux, "conflicts", func(ctx context.Context, root string, w io.Writer) (none, error) {
		return none{}, db.Conflicts(ctx, root, w)
	})
	handleDownload(mux, "explain-conflicts", func(ctx context.Context, q tidewater.ConflictQuery, w io.Writer) (none, error) {
		return none{}, db.ExplainConflicts(ctx, q, w)
	})
	handleDownload(mux, "pending", func(ctx context.Context, f tidewater.Filter, w io.Writer) (none, error) {
		return none{}, db.Pending(ctx, f, w)
	})
	handle(mux, "pending-unjudged", db.PendingUnjudged)
	handleDownload(mux, "pending-edits", func(ctx context.Context, f tidewater.Filter, w io.Writer) (none, error) {
		return none{}, db.PendingEdits(ctx, f, w)
	})
	handleDownload(mux, "diff", func(ctx context.Context, p pair, w io.Writer) (none, error) {
		return none{}, db.Diff(ctx, p.First, p.Second, w)
	})
	handle(mux, "writers", db.Writers)
	handle(mux, "history", func(ctx context.Context, p pair) (tidewater.History, error) {
		return db.History(ctx, p.First, p.Second)
	})
	handleDownload(mux, "write-history", func(ctx context.Context, p pair, w io.Writer) (bool, error) {
		return db.WriteHistory(ctx, p.First, p.Second, w)
	})

	handle(mux, "merge", db.Merge)
	handle(mux, "verify", func(ctx context.Context, a verifyArgs) (tidewater.VerifyResult, error) {
		return db.Verify(ctx, a.Root, a.Options)
	})
	handle(mux, "tag", func(ctx context.Context, p pair) (string, error) { return db.Tag(ctx, p.First, p.Second) })
	handle(mux, "untag", noResult(db.Untag))
	handle(mux, "share-tag", func(ctx context.Context, p pair) (string, error) { return db.ShareTag(ctx, p.First, p.Second) })
	handle(mux, "unshare-tag", noResult(db.UnshareTag))

	handle(mux, "measure", db.Measure)
	handle(mux, "keep", db.Keep)
	handle(mux, "release", db.Release)
	handle(mux, "sync", db.Sync)

	handle(mux, "status", noArgs(db.Status))
	handle(mux, "await-caught-up", noResult(func(ctx context.Context, _ none) error { return db.AwaitCaughtUp(ctx) }))
	handle(mux, "own-status", noArgs(db.OwnStatus))
	handle(mux, "invite", db.Invite)
	handle(mux, "name", func(ctx context.Context, p pair) (none, error) { return none{}, db.Name(ctx, p.First, p.Second) })
	handle(mux, "members", noArgs(db.Members))
	handle(mux, "revoke", noResult(db.Revoke))
	handle(mux, "copies", noResult(db.SetCopies))
	handle(mux, "retire", noResult(db.Retire))
	handle(mux, "missing", noArgs(db.Missing))
	handle(mux, "collect", noArgs(db.Collect))
	handle(mux, "repair", db.RepairWith)
	return mux
}

func noArgs[R any](f func(context.Context) (R, error)) func(context.Context, none) (R, error) {
	return func(ctx context.Context, _ none) (R, error) { return f(ctx) }
}

func noResult[A any](f func(context.Context, A) error) func(context.Context, A) (none, error) {
	return func(ctx context.Context, a A) (none, error) { return none{}, f(ctx, a) }
}

func handle[A, R any](mux *router, method string, f func(context.Context, A) (R, error)) {
	handleDownload(mux, method, func(ctx context.Context, a A, _ io.Writer) (R, error) { return f(ctx, a) })
}

func handleDownload[A, R any](mux *router, method string, f func(context.Context, A, io.Writer) (R, error)) {
	handleCall(mux, method, func(ctx context.Context, a A, in io.Reader, out io.Writer) (result R, err error) {
		// net/http notices a vanished client only once the request has been read to its end.
		if _, err := io.Copy(io.Discard, in); err != nil {
			return result, err
		}
		return f(ctx, a, out)
	})
}

func handleUpload[A, R any](mux *router, method string, f func(context.Context, io.Reader, A) (R, error)) {
	handleCall(mux, method, func(ctx context.Context, a A, in io.Reader, _ io.Writer) (R, error) { return f(ctx, in, a) })
}

func handleCall[A, R any](mux *router, method string, f func(context.Context, A, io.Reader, io.Writer) (R, error)) {
	mux.HandleFunc("POST "+pathPrefix+method, func(w http.ResponseWriter, r *http.Request) {
		call, err := readArguments[A](r.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		} else if call.Folder != mux.folder {
			w.Header().Set("Connection", "close") // or the answer would wait for the upload
			http.Error(w, errMisdirected.Error(), http.StatusMisdirectedRequest)
			return
		}
		ctx := op.Resume(op.WithUser(r.Context(), call.User), call.Clock)
		out := startAnswer(w, func() op.Reading { return op.Read(ctx) })
		defer out.stop()
		result, err := f(op.WithProgress(ctx, out.report), call.Args, &receivedUpload{body: r.Body}, out)
		if errors.Is(err, context.Canceled) && context.Cause(ctx) == errStopping {
			err = errStopping
		}
		out.finish(outcome[R]{Result: result, Err: toRemote(err), Clock: op.Read(ctx)})
	})
}

func readArguments[A any](r io.Reader) (call arguments[A], err error) {
	kind, size, err := readHeader(r)
	if err != nil {
		return call, err
	}
	if kind != frameArguments {
		return call, fmt.Errorf("a request starts with frame %q, not its arguments", kind)
	}
	err = readMessage(r, size, &call)
	return call, err
}

// receivedUpload is a request body whose failure can't be taken for its end.
// net/http reports a cut as io.ErrUnexpectedEOF, which is also how io.ReadFull
// reports a short last block, and may then go on to report io.EOF.
type receivedUpload struct {
	body io.Reader
	err  error
}

func (u *receivedUpload) Read(p []byte) (int, error) {
	if u.err != nil {
		return 0, u.err
	}
	n, err := u.body.Read(p)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("the command went away before its input ended: %v", err)
	}
	u.err = err
	return n, err
}
