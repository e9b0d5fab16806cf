package control

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
)

// call makes a call without an upload or a download.
func call[R, A any](ctx context.Context, c *Client, method string, args A) (R, error) {
	return exchange[R](ctx, c, method, args, nil, io.Discard)
}

// exchange makes one call, sending in (which may be nil) and receiving into out.
//
// It doesn't use http.Transport, which closes the connection when a write
// fails, and so may lose the answer of a peer that refused an upload early.
func exchange[R, A any](ctx context.Context, c *Client, method string, args A, in io.Reader, out io.Writer) (result R, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	input := &withheldEnd{source: in}
	if in != nil {
		in = input
	}
	clock := op.Read(ctx)
	request, err := newRequest(method, arguments[A]{c.folder, args, clock, op.User(ctx)}, in, cancel)
	if err != nil {
		return result, err
	}
	conn, err := c.connection(ctx)
	if err != nil {
		return result, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go request.Write(conn) // if this fails, the answer or its absence says why

	answer := &watchedConn{Conn: conn, clock: clock}
	end, err := readResponse[R](ctx, answer, out)
	switch {
	case err != nil && ctx.Err() != nil:
		return result, context.Cause(ctx)
	case err != nil && answer.silent:
		return result, silenceError(c.dir, method, isDryRun(args) || in != nil && input.withhold())
	case err == errMisdirected:
		return result, fmt.Errorf("%s: %w, so nothing was done: its %s is a link to that of another folder, which is being served; "+
			"copy that folder again without links, or stop its peer", c.dir, tidewater.ErrBusy, socketName)
	case errors.Is(err, errGone):
		return result, goneError(err, method, isDryRun(args) || in != nil && input.withhold())
	case err != nil:
		return result, err
	}
	if op.Resume(ctx, end.Clock); end.Err != nil {
		return end.Result, end.Err
	}
	return end.Result, nil
}

// silenceSlack lets a peer on a busy machine be late with a sign of life, however short the timeout.
const silenceSlack = time.Second

// A watchedConn fails a read if the peer is silent for what was left on its clock, and silenceSlack more.
type watchedConn struct {
	net.Conn
	clock  op.Reading // as last heard, with the time that reads have waited since
	silent bool
}

func (c *watchedConn) left() time.Duration {
	if c.clock.Timeout <= 0 {
		return defaultWait
	}
	return max(c.clock.Left(), 0)
}

func (c *watchedConn) Read(p []byte) (n int, err error) {
	defer func(began time.Time) { c.clock.Lost += time.Since(began) }(time.Now())
	// It looks once more, as it may be this process that was stopped.
	for _, wait := range []time.Duration{c.left() + silenceSlack, 2 * flushInterval} {
		if c.silent {
			break
		}
		_ = c.SetReadDeadline(time.Now().Add(wait)) // if it is closed, the read says so
		if n, err = c.Conn.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	c.silent = true
	return 0, os.ErrDeadlineExceeded
}

// A withheldEnd is an upload that can be kept from ever ending. A peer commits none that it hasn't read to its end.
type withheldEnd struct {
	source  io.Reader
	decided atomic.Bool
	ended   bool // only Read uses it
}

func (w *withheldEnd) Read(p []byte) (int, error) {
	n, err := w.source.Read(p)
	if err == io.EOF {
		if w.ended = w.ended || !w.decided.Swap(true); !w.ended {
			return 0, errors.New("the command has given up")
		}
	}
	return n, err
}

// withhold reports whether it came before the end.
func (w *withheldEnd) withhold() bool { return !w.decided.Swap(true) }

// silenceError matches ErrUnreachable unless the call may make a commit: that class says that none was made.
func silenceError(dir, method string, harmless bool) error {
	silence := fmt.Sprintf("the peer that serves %s does not answer, and may be stopped, as by Ctrl-Z", dir)
	if method == "ping" || harmless {
		return op.Unreachable("%s; nothing was changed", silence)
	}
	if mayCommit(method) {
		return fmt.Errorf("%s; it may yet make this commit, so check `tidewater log` once it goes on", silence)
	}
	return op.Unreachable("%s; it may yet carry out this command", silence)
}

// goneError is like silenceError, for a peer that has ended.
func goneError(err error, method string, harmless bool) error {
	if mayCommit(method) && !harmless {
		return fmt.Errorf("%w; the commit may or may not have been saved, so check `tidewater log`", err)
	}
	return op.Unreachable("%v; run the command again", err)
}

func isDryRun(args any) bool {
	switch o := args.(type) {
	case tidewater.ImportOptions:
		return o.DryRun
	case tidewater.Selection:
		return o.DryRun
	case publishArgs:
		return o.Options.DryRun
	case tidewater.Update:
		return o.DryRun
	}
	return false
}

func mayCommit(method string) bool {
	switch method {
	case "commit", "import", "import-taxa", "set-rules", "publish", "take-publication", "resolve", "revert", "update", "delete":
		return true
	}
	return false
}

// newRequest builds a request that calls abort if in can't be read.
func newRequest(method string, args any, in io.Reader, abort func(error)) (*http.Request, error) {
	frame, err := encodeMessage(frameArguments, args)
	if err != nil {
		return nil, err
	}
	var body io.Reader = bytes.NewReader(frame)
	if in != nil {
		body = io.MultiReader(body, sentUpload{in, abort}) // of unknown length, so it is sent in chunks
	}
	request, err := http.NewRequest(http.MethodPost, "http://peer"+pathPrefix+method, body)
	if err != nil {
		return nil, err
	}
	request.Close = true
	return request, nil
}

// sentUpload ends the call when its source fails, so that the peer sees a cut
// and the caller gets the source's own error.
type sentUpload struct {
	source io.Reader
	abort  func(error)
}

func (u sentUpload) Read(p []byte) (int, error) {
	n, err := u.source.Read(p)
	if err != nil && err != io.EOF {
		u.abort(err)
	}
	return n, err
}

func readResponse[R any](ctx context.Context, conn *watchedConn, out io.Writer) (outcome[R], error) {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return outcome[R]{}, cutShort(err)
	}
	if response.StatusCode == http.StatusMisdirectedRequest {
		return outcome[R]{}, errMisdirected
	} else if response.StatusCode != http.StatusOK {
		return outcome[R]{}, fmt.Errorf("the running peer is another version of tidewater, and didn't understand the command (%s): restart it with this version, or use its own; nothing was changed", response.Status)
	}
	return readAnswer[R](ctx, response.Body, out, &conn.clock)
}

// readAnswer passes on data, progress and the clock until the outcome arrives.
func readAnswer[R any](ctx context.Context, r io.Reader, out io.Writer, clock *op.Reading) (end outcome[R], err error) {
	var buffer []byte
	for {
		kind, size, err := readHeader(r)
		if err != nil {
			return end, cutShort(err)
		}
		switch kind {
		case frameData:
			if buffer == nil {
				buffer = make([]byte, bufferSize)
			}
			if err := copyData(out, r, size, buffer); err != nil {
				return end, err
			}
		case frameAlive:
		case frameClock:
			if err := readMessage(r, size, clock); err != nil {
				return end, cutShort(err)
			}
		case frameProgress:
			var p op.Progress
			if err := readMessage(r, size, &p); err != nil {
				return end, cutShort(err)
			}
			op.Report(ctx, p)
		case frameOutcome:
			if err := readMessage(r, size, &end); err != nil {
				return end, cutShort(err)
			}
			return end, nil
		default:
			return end, fmt.Errorf("the running peer sent an unknown frame %q; restart it with this version of tidewater", kind)
		}
	}
}

// copyData keeps the errors of out apart from those of the connection.
func copyData(out io.Writer, r io.Reader, size int64, buffer []byte) error {
	for size > 0 {
		part := buffer[:min(size, int64(len(buffer)))]
		if _, err := io.ReadFull(r, part); err != nil {
			return cutShort(err)
		}
		if _, err := out.Write(part); err != nil {
			return err
		}
		size -= int64(len(part))
	}
	return nil
}

var (
	errGone        = errors.New("the running peer went away before it had answered")
	errMisdirected = errors.New("the peer serves another folder")
)

// cutShort doesn't wrap its cause, which is often io.EOF.
func cutShort(cause error) error { return fmt.Errorf("%w (%v)", errGone, cause) }
