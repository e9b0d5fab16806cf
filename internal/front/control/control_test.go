package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/test/corpus"
)

// scriptedDB answers the two streaming calls as a test says.
type scriptedDB struct {
	tidewater.DB
	commit func(context.Context, io.Reader) error
	query  func(context.Context, tidewater.Query, io.Writer) error
}

func (s scriptedDB) Commit(ctx context.Context, r io.Reader, o tidewater.CommitOptions) (tidewater.CommitResult, error) {
	return tidewater.CommitResult{Root: o.Message}, s.commit(ctx, r)
}

func (s scriptedDB) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	return tidewater.QueryResult{Root: q.Root}, s.query(ctx, q, w)
}

func start(t testing.TB, dir string, db tidewater.DB) (*Server, *Client) {
	t.Helper()
	server, err := Serve(dir, db)
	if err != nil {
		t.Fatal(err)
	}
	client, err := Dial(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return server, client
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestStreamsArriveWhole(t *testing.T) {
	data := randomBytes(3 << 20)
	var uploaded []byte
	_, client := start(t, t.TempDir(), scriptedDB{
		commit: func(_ context.Context, r io.Reader) (err error) {
			uploaded, err = io.ReadAll(r)
			return err
		},
		query: func(_ context.Context, _ tidewater.Query, w io.Writer) error {
			sizes := []int{0, 1, 700, bufferSize / 4, 3, bufferSize + 1, bufferSize / 4, bufferSize - 1}
			for i, rest := 0, data; len(rest) > 0; i++ {
				n, err := w.Write(rest[:min(len(rest), sizes[i%len(sizes)])])
				if err != nil {
					return err
				}
				rest = rest[n:]
			}
			return nil
		},
	})
	result, err := client.Commit(t.Context(), bytes.NewReader(data), tidewater.CommitOptions{Message: "m"})
	if err != nil || result.Root != "m" || !bytes.Equal(uploaded, data) {
		t.Errorf("commit: %+v, %v; %d of %d bytes arrived", result, err, len(uploaded), len(data))
	}
	var downloaded bytes.Buffer
	if _, err := client.Query(t.Context(), tidewater.Query{}, &downloaded); err != nil || !bytes.Equal(downloaded.Bytes(), data) {
		t.Errorf("query: %v; %d of %d bytes arrived", err, downloaded.Len(), len(data))
	}
}

func TestArgumentsTimeoutAndProgressCross(t *testing.T) {
	want := tidewater.Query{Root: "r", Filter: tidewater.Filter{Species: []string{""}, IDTo: "a\xff"}}
	report := op.Progress{Stage: "fetching", Unit: "bytes", Done: 1, Total: 2}
	seen := make(chan op.Progress, 1)
	_, client := start(t, t.TempDir(), scriptedDB{query: func(ctx context.Context, q tidewater.Query, _ io.Writer) error {
		if fmt.Sprintf("%#v", q) != fmt.Sprintf("%#v", want) || op.Timeout(ctx) != time.Hour {
			return fmt.Errorf("got %#v with timeout %v", q, op.Timeout(ctx))
		}
		op.Report(ctx, report)
		if got := <-seen; got != report { // so it must arrive while the call runs
			return fmt.Errorf("got progress %+v", got)
		}
		return nil
	}})
	ctx := op.WithProgress(op.WithTimeout(t.Context(), time.Hour), func(p op.Progress) { seen <- p })
	if _, err := client.Query(ctx, want, io.Discard); err != nil {
		t.Fatal(err)
	}
}

func TestErrorsKeepTheirClassAndResult(t *testing.T) {
	for _, class := range append(errorClasses(), io.ErrShortWrite) {
		sent := fmt.Errorf("line 3: %w", class)
		_, client := start(t, t.TempDir(), scriptedDB{query: func(context.Context, tidewater.Query, io.Writer) error { return sent }})
		result, err := client.Query(t.Context(), tidewater.Query{Root: "r"}, io.Discard)
		if err == nil || err.Error() != sent.Error() || result.Root != "r" {
			t.Fatalf("sent %q, got %+v, %v", sent, result, err)
		}
		for _, other := range errorClasses() {
			if errors.Is(err, other) != (other == class) {
				t.Errorf("errors.Is(%q, %q) = %v", err, other, other != class)
			}
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestEarlyRefusalReachesAnUploader(t *testing.T) {
	_, client := start(t, t.TempDir(), scriptedDB{commit: func(context.Context, io.Reader) error { return op.BadInput("line 1") }})
	stalled, w := io.Pipe()
	defer w.Close()
	for _, in := range []io.Reader{endless{}, stalled} {
		for range 20 {
			if _, err := client.Commit(t.Context(), in, tidewater.CommitOptions{}); !errors.Is(err, tidewater.ErrBadInput) {
				t.Fatal(err)
			}
		}
	}
}

func TestCutUploadNeverEnds(t *testing.T) {
	reading, ended := make(chan struct{}), make(chan [2]error)
	_, client := start(t, t.TempDir(), scriptedDB{commit: func(_ context.Context, r io.Reader) error {
		io.ReadFull(r, make([]byte, 3))
		close(reading)
		_, first := io.ReadFull(r, make([]byte, 100))
		_, second := r.Read(make([]byte, 100))
		ended <- [2]error{first, second}
		return first
	}})
	broken := op.BadInput("row 2 is broken")
	source, w := io.Pipe()
	go func() {
		io.WriteString(w, "{}\n{}\n")
		<-reading
		w.CloseWithError(broken)
	}()
	if _, err := client.Commit(t.Context(), source, tidewater.CommitOptions{}); err != broken {
		t.Errorf("the caller got %v, not its source's error", err)
	}
	for _, err := range <-ended {
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("the peer read %v, which looks like an end", err)
		}
	}
}

// wholeAnswer is a response body with every kind of frame.
func wholeAnswer() []byte {
	progress, _ := encodeMessage(frameProgress, op.Progress{Stage: "s"})
	end, _ := encodeMessage(frameOutcome, outcome[tidewater.Status]{Result: tidewater.Status{Root: "r"}})
	return bytes.Join([][]byte{appendHeader(nil, frameData, 3), []byte("{}\n"), progress, end}, nil)
}

func TestCutAnswerNeverEnds(t *testing.T) {
	whole := wholeAnswer()
	for n := range len(whole) + 1 {
		_, err := readAnswer[tidewater.Status](t.Context(), iotest.DataErrReader(bytes.NewReader(whole[:n])), io.Discard, new(op.Reading))
		if (err == nil) != (n == len(whole)) || errors.Is(err, io.EOF) {
			t.Errorf("%d of %d bytes: %v", n, len(whole), err)
		}
	}
}

func TestPeerThatDiesMidAnswer(t *testing.T) {
	_, client := start(t, t.TempDir(), scriptedDB{query: func(_ context.Context, _ tidewater.Query, w io.Writer) error {
		w.Write(make([]byte, bufferSize))
		runtime.Goexit()
		return nil
	}})
	if _, err := client.Query(t.Context(), tidewater.Query{}, io.Discard); err == nil {
		t.Fatal("half an answer passed for a whole one")
	}
}

// hangingQuery starts a query that runs until it is cancelled.
func hangingQuery(t *testing.T, ctx context.Context) (server *Server, cancelled chan struct{}, result chan error) {
	started := make(chan struct{})
	cancelled, result = make(chan struct{}), make(chan error, 1)
	server, client := start(t, t.TempDir(), scriptedDB{query: func(ctx context.Context, _ tidewater.Query, _ io.Writer) error {
		close(started)
		<-ctx.Done()
		close(cancelled)
		return ctx.Err()
	}})
	go func() {
		_, err := client.Query(ctx, tidewater.Query{}, io.Discard)
		result <- err
	}()
	<-started
	return server, cancelled, result
}

func TestCancellingReachesThePeer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, cancelled, result := hangingQuery(t, ctx)
	cancel()
	<-cancelled
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestCloseEndsCalls(t *testing.T) {
	server, cancelled, result := hangingQuery(t, t.Context())
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	select {
	case <-cancelled:
	default:
		t.Error("Close returned while a call was using the DB")
	}
	if err := <-result; err == nil || err.Error() != errStopping.Error() {
		t.Errorf("the client got %v", err)
	}
	if _, err := os.Stat(filepath.Join(server.dir, socketName)); err == nil {
		t.Error("the socket is still there")
	}
}

func TestSocketInAnyFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, dir := range []string{"short", "@abstract", strings.Repeat("long", 50)} {
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		}
		stale, err := listen(dir)
		if err != nil {
			t.Fatal(err)
		}
		stale.Close()
		if _, err := Dial(t.Context(), dir); err == nil {
			t.Errorf("%s: a stale socket answered", dir)
		}
		_, client := start(t, dir, scriptedDB{query: func(context.Context, tidewater.Query, io.Writer) error { return nil }})
		if _, err := client.Query(t.Context(), tidewater.Query{}, io.Discard); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
		info, err := os.Stat(filepath.Join(dir, socketName))
		if err != nil || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
			t.Errorf("%s: the socket is %v, %v", dir, info, err)
		}
	}
}

func FuzzFrames(f *testing.F) {
	request, _ := encodeMessage(frameArguments, arguments[tidewater.Query]{Args: tidewater.Query{Root: "r"}})
	corpus.Add(f, request)
	corpus.Add(f, wholeAnswer())
	f.Fuzz(func(t *testing.T, b []byte) {
		readArguments[tidewater.Query](bytes.NewReader(b))
		var data bytes.Buffer
		readAnswer[tidewater.Status](t.Context(), bytes.NewReader(b), &data, new(op.Reading))
		if data.Len() > len(b) {
			t.Fatalf("%d bytes of data out of %d", data.Len(), len(b))
		}
	})
}

func BenchmarkSocket(b *testing.B) {
	const size = 128 << 20
	line := make([]byte, 670)
	_, client := start(b, b.TempDir(), scriptedDB{
		commit: func(_ context.Context, r io.Reader) error {
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, make([]byte, 1<<20))
			return err
		},
		query: func(_ context.Context, q tidewater.Query, w io.Writer) error {
			for range q.Limit {
				w.Write(line)
			}
			return nil
		},
	})
	run := func(name string, bytes int64, f func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(bytes)
			for b.Loop() {
				if err := f(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	query := func(lines int64) error {
		_, err := client.Query(b.Context(), tidewater.Query{Limit: lines}, io.Discard)
		return err
	}
	run("call", 0, func() error { return query(0) })
	run("download", size, func() error { return query(size / int64(len(line))) })
	run("upload", size, func() error {
		_, err := client.Commit(b.Context(), io.LimitReader(endless{}, size), tidewater.CommitOptions{})
		return err
	})
}
