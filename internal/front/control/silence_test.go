package control

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

// bounded has a short timeout, and ends a call that outlives it by far.
func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return op.WithTimeout(ctx, time.Millisecond)
}

func TestACommandEndsWhileItsPeerIsStopped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := listen(dir) // the kernel takes connections, and nobody reads them
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if _, err := Connect(bounded(t), dir, tidewater.Options{}); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("connecting: %v", err)
	}
	client := &Client{dir: dir} // as if the peer had stopped just afterwards
	if _, err := client.Status(bounded(t)); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("a read: %v", err)
	}
	_, err = client.Commit(bounded(t), strings.NewReader("{}"), tidewater.CommitOptions{})
	if err == nil || errors.Is(err, tidewater.ErrUnreachable) || !strings.Contains(err.Error(), "may yet make this commit") {
		t.Errorf("a write: %v", err)
	}
}

func TestAPeerThatIsWorkingSendsSignsOfLife(t *testing.T) {
	t.Parallel()
	_, client := start(t, t.TempDir(), scriptedDB{query: func(ctx context.Context, _ tidewater.Query, _ io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	}})
	conn := client.takeSpare()
	context.AfterFunc(bounded(t), func() { conn.Close() })
	request, err := newRequest("query", arguments[tidewater.Query]{}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	go request.Write(conn)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	for i := 0; i < 3 && err == nil; i++ {
		_, _, err = readHeader(response.Body)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAWriteWhoseInputAStoppedPeerHasNotTakenIsUnreachable(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := listen(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, input := &Client{dir: dir}, strings.NewReader(strings.Repeat("{}\n", 8<<20))
	if _, err = client.Commit(bounded(t), input, tidewater.CommitOptions{}); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("it ended with: %v", err)
	}
	late := &withheldEnd{source: strings.NewReader("{}")}
	if withheld := late.withhold(); !withheld {
		t.Error("an input that had not been read was not withheld")
	} else if _, err := io.ReadAll(late); err == nil {
		t.Error("an input that was withheld has ended")
	}
}

func TestADryRunOnAStoppedPeerIsUnreachable(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := listen(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, dry := &Client{dir: dir}, tidewater.Selection{DryRun: true}
	var errs [3]error
	_, errs[0] = client.Delete(bounded(t), dry)
	_, errs[1] = client.Update(bounded(t), tidewater.Update{Selection: dry})
	_, errs[2] = client.Import(bounded(t), strings.NewReader("{}"), tidewater.ImportOptions{DryRun: true})
	for _, err := range errs {
		if !errors.Is(err, tidewater.ErrUnreachable) || !strings.Contains(err.Error(), "nothing was changed") {
			t.Errorf("it ended with: %v", err)
		}
	}
}

// The promise asks for exit 3 here, but that would say that the commit wasn't made, which nobody knows.
func TestKnownBugAWriteToAStoppedPeerExits1(t *testing.T) {
	knownbug.Expect(t, "it is not taken for unreachable", func(t *testing.T) {
		dir := t.TempDir()
		l, err := listen(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		client := &Client{dir: dir}
		if _, err = client.Commit(bounded(t), strings.NewReader("{}"), tidewater.CommitOptions{}); !errors.Is(err, tidewater.ErrUnreachable) {
			t.Errorf("it is not taken for unreachable: %v", err)
		}
	})
}

func TestAPeerThatIsStoppedDuringACallGetsNoSecondTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		conn, peer := pipeToAPeer(t)
		go func() { // it waits in vain for most of the timeout, and is then stopped
			io.WriteString(peer, "HTTP/1.1 200 OK\r\n\r\n")
			for range (timeout - time.Second) / flushInterval {
				time.Sleep(flushInterval)
				peer.Write(appendHeader(nil, frameAlive, 0))
			}
		}()
		began := time.Now()
		_, err := (&Client{spare: conn}).Status(op.WithTimeout(t.Context(), timeout))
		if took := time.Since(began); !errors.Is(err, tidewater.ErrUnreachable) {
			t.Errorf("it ended with: %v", err)
		} else if took > timeout+1500*time.Millisecond {
			t.Errorf("it took %v without progress", took)
		}
	})
}

func TestTheClockGoesToThePeerAndComesBack(t *testing.T) {
	t.Parallel()
	_, client := start(t, t.TempDir(), scriptedDB{query: func(ctx context.Context, _ tidewater.Query, _ io.Writer) error {
		if clock := op.Read(ctx); clock != (op.Reading{Timeout: time.Hour, Lost: time.Minute}) {
			t.Errorf("the peer got %+v", clock)
		}
		op.Charge(ctx, time.Minute)
		return nil
	}})
	ctx := op.Charge(op.WithTimeout(t.Context(), time.Hour), time.Minute)
	if _, err := client.Query(ctx, tidewater.Query{}, io.Discard); err != nil || op.Read(ctx).Lost != 2*time.Minute {
		t.Errorf("the command got back %+v: %v", op.Read(ctx), err)
	}
}

func TestAPeerThatIsStoppedAfterProgressHasTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		conn, peer := pipeToAPeer(t)
		go func() {
			io.WriteString(peer, "HTTP/1.1 200 OK\r\n\r\n")
			clock, _ := encodeMessage(frameClock, op.Reading{Timeout: timeout})
			end, _ := encodeMessage(frameOutcome, outcome[tidewater.Status]{})
			for _, frame := range [][]byte{clock, clock, clock, end} {
				time.Sleep(timeout)
				peer.Write(frame)
			}
		}()
		if _, err := (&Client{spare: conn}).Status(op.WithTimeout(t.Context(), timeout)); err != nil {
			t.Error(err)
		}
	})
}

// pipeToAPeer returns a connection to a peer that reads any request. The test writes its answer.
func pipeToAPeer(t *testing.T) (conn, peer net.Conn) {
	conn, peer = net.Pipe()
	t.Cleanup(func() { peer.Close() })
	go io.Copy(io.Discard, peer)
	return conn, peer
}
