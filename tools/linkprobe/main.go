// Linkprobe measures Tidewater's transport between two machines or network namespaces.
//
//	linkprobe -listen 0.0.0.0:7400 > token      # at the station
//	linkprobe -peer HOST:7400 -token $(cat token) # at the boat
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// transfer takes the number of bytes wanted, then raw bytes to its end, and answers with those wanted.
var transfer = link.Method{Name: "transfer", Least: member.Boat, MaxBytes: 1 << 40}

func main() {
	listen := flag.String("listen", "", "serve on this address, and print a token")
	peer := flag.String("peer", "", "measure the link to this address")
	token := flag.String("token", "", "what the other end printed")
	up := flag.Int64("up", 10e6, "bytes to upload")
	down := flag.Int64("down", 15e6, "bytes to download")
	pause := flag.Duration("pause", 0, "wait this long after the first call: time to cut and restore the link")
	warm := flag.Int64("warm", 0, "bytes to download beside the upload")
	flag.Parse()
	dir, err := os.MkdirTemp("", "linkprobe")
	if err != nil {
		log.Fatal(err)
	}
	if *listen != "" {
		err = serve(dir, *listen)
	} else {
		err = probe(dir, *token, link.Target{Addr: *peer}, *up, *down, *warm, *pause)
	}
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		log.Fatal(err)
	}
}

func newNode(dir string, id *member.Identity) (*link.Node, error) {
	book, err := member.OpenRosterStore(dir, id.Atlas())
	if err != nil {
		return nil, err
	}
	// The roster stays empty, so the folder has served its turn.
	return link.New(id, book, slog.Default()), os.RemoveAll(dir)
}

func serve(dir, addr string) error {
	id, err := member.Create(dir, 16)
	if err != nil {
		return err
	}
	n, err := newNode(dir, id)
	if err != nil {
		return err
	}
	n.Handle(transfer, func(_ context.Context, s *link.Stream) error {
		var wanted int64
		if err := s.Recv(&wanted); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, s); err != nil {
			return err
		}
		_, err := io.CopyN(s, filler{}, wanted)
		return err
	})
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	token, err := id.Invite(member.Boat)
	if err != nil {
		return err
	}
	fmt.Println(token)
	return n.Serve(l)
}

// filler reads as whatever was in the buffer: nothing on the way compresses.
type filler struct{}

func (filler) Read(p []byte) (int, error) { return len(p), nil }

func probe(dir, token string, to link.Target, up, down, warm int64, pause time.Duration) error {
	id, err := member.Redeem(token)
	if err != nil {
		return err
	}
	n, err := newNode(dir, id)
	if err != nil {
		return err
	}
	defer n.Close()
	for i, step := range []struct {
		name     string
		up, down int64
	}{{"first call", 0, 1}, {"second call", 0, 1}, {"upload", up, 1}, {"download", 0, down}, {"again", 0, down}} {
		if i == 1 {
			time.Sleep(pause)
		} else if i == 2 && warm > 0 {
			go timeTransfer(n, to, 0, warm)
		}
		var took time.Duration
		beside := smallCalls(n, to, func() { took, err = timeTransfer(n, to, step.up, step.down) })
		if err != nil {
			return err
		}
		fmt.Printf("%-12s %6.2f s", step.name, took.Seconds())
		if len(beside) > 0 && i > 1 {
			fmt.Printf("  %6.1f Mbit/s; small calls beside it: median %.2f s, worst %.2f s",
				float64(step.up+step.down)*8e-6/took.Seconds(), beside[len(beside)/2].Seconds(), slices.Max(beside).Seconds())
		}
		fmt.Println()
	}
	return nil
}

// smallCalls runs f, and returns the sorted times of small calls made meanwhile, from its first second on.
func smallCalls(n *link.Node, to link.Target, f func()) (times []time.Duration) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	for wait := time.Second; ; wait = 100 * time.Millisecond {
		select {
		case <-done:
			slices.Sort(times)
			return times
		case <-time.After(wait):
			if took, err := timeTransfer(n, to, 0, 1); err == nil {
				times = append(times, took)
			}
		}
	}
}

func timeTransfer(n *link.Node, to link.Target, up, down int64) (time.Duration, error) {
	start := time.Now()
	s, err := n.Open(context.Background(), to, transfer)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if err := s.Queue(down); err != nil {
		return 0, err
	}
	if _, err := io.CopyN(s, filler{}, up); err != nil {
		return 0, err
	}
	if err := s.CloseSend(); err != nil {
		return 0, err
	}
	got, err := io.Copy(io.Discard, s)
	if err == nil && got != down {
		err = fmt.Errorf("got %d bytes of %d", got, down)
	}
	return time.Since(start), err
}
