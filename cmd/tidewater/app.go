package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/control"
)

// app holds what all commands share.
type app struct {
	stdin          *os.File
	stdout, stderr output

	dir     string
	json    bool
	timeout time.Duration

	began  bool             // the command line was accepted
	stale  *tidewater.Stale // of the head, if an answer that has no place for that came from it
	unseen string           // what an answer lacks; it is said last, on stderr
}

// operation returns the context of one piece of work. Call done before printing
// anything, as it clears the progress line.
func (a *app) operation() (ctx context.Context, done func()) {
	ctx = op.Begin(tidewater.WithTimeout(op.WithUser(context.Background(), thisUser()), a.timeout))
	if !isTerminal(a.stderr) {
		return ctx, func() {}
	}
	m := startMeter(os.Stderr) // it moves the cursor
	return tidewater.WithProgress(ctx, m.report), m.stop
}

// options are those of a peer that lives for one command.
func (a *app) options() tidewater.Options {
	return tidewater.Options{Log: slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))}
}

// ask puts one request to the folder's peer. It has let go of the folder when
// it returns, so that a command further down a pipe can open it.
func ask[R any](a *app, f func(context.Context, tidewater.DB) (R, error)) (result R, err error) {
	ctx, done := a.operation()
	defer done()
	db, err := control.Connect(ctx, a.dir, a.options())
	if err != nil {
		return result, err
	}
	defer a.close(db)
	return f(ctx, db)
}

// orPart lets a command go on to print a part of its answer. The command then ends with exitUnreachable.
func (a *app) orPart(err error) error {
	if errors.Is(err, tidewater.ErrPartial) {
		a.unseen, err = err.Error(), nil
	}
	return err
}

// tell is ask for a request without a result.
func (a *app) tell(f func(context.Context, tidewater.DB) error) error {
	_, err := ask(a, func(ctx context.Context, db tidewater.DB) (struct{}, error) { return struct{}{}, f(ctx, db) })
	return err
}

// close only warns of a failure: what a peer has confirmed is saved already,
// and an exit status of 1 would say that it wasn't.
func (a *app) close(db io.Closer) {
	if err := db.Close(); err != nil {
		a.note("tidewater: warning: closing %s: %v", a.dir, err)
	}
}

// download prints the lines that f writes. Unless stream is set, it prints
// nothing until f has succeeded.
func (a *app) download(stream bool, f func(context.Context, tidewater.DB, io.Writer) error) error {
	if stream {
		return a.tell(func(ctx context.Context, db tidewater.DB) error { return f(a.besideOutput(ctx), db, a.stdout) })
	}
	return a.whenWhole(f, func(held io.Reader) error {
		_, err := io.Copy(a.stdout, held)
		return err
	})
}

// whenWhole holds what f writes, and passes it to use only if f succeeds.
func (a *app) whenWhole(f func(context.Context, tidewater.DB, io.Writer) error, use func(io.Reader) error) error {
	held := &spool{dir: a.dir, memory: spoolMemory}
	defer held.Close()
	if err := a.tell(func(ctx context.Context, db tidewater.DB) error { return f(ctx, db, held) }); err != nil {
		return err
	}
	r, err := held.Reader()
	if err != nil {
		return err
	}
	return use(r)
}

// besideOutput drops progress if it would be drawn among the lines of stdout.
func (a *app) besideOutput(ctx context.Context) context.Context {
	if isTerminal(a.stdout) {
		return tidewater.WithProgress(ctx, func(tidewater.Progress) {})
	}
	return ctx
}
