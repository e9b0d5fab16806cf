//go:build linux

package scale

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
)

// A board is where machines meet: it has barriers, and notes that are written once. It knows
// nothing of the scenario, and only ever passes data on.
type board struct {
	mu       sync.Mutex
	journal  *os.File
	topics   map[string][]note // in order of arrival
	written  map[[2]string]json.RawMessage
	awaited  map[[2]string]chan struct{} // closed when that note is written
	listed   map[string]reply            // by topic, until it gets another note
	heard    map[int]time.Time
	barriers map[string]*barrier
}

// A note is also a line of the journal.
type note struct {
	Topic string          `json:"topic"`
	Key   string          `json:"key"`
	Data  json.RawMessage `json:"data"`
}

// An arrival is a machine at a barrier. The first one sets the terms.
type arrival struct {
	Name        string
	Machine, Of int
	Until       time.Time
	// Silence is how long ago a machine may have been heard from, and still be waited for.
	Silence time.Duration
	Lead    time.Duration // is added to the time of closing
	// Tail, if set, is how long the last hundredth of the machines is waited for.
	Tail time.Duration
}

type barrier struct {
	arrival
	arrived map[int]bool
	closed  chan struct{}
	closing
}

// A closing is how a barrier ended.
type closing struct {
	At     time.Time `json:"at"`
	Absent []int     `json:"absent,omitempty"`
}

const (
	heartbeat = 10 * time.Second
	silence   = 4 * heartbeat
	forever   = time.Duration(math.MaxInt64) // as a Silence, it waits for machines that were never heard
	// longPoll bounds a request, so that one lost with its connection is soon made again.
	longPoll  = 20 * time.Second
	boardTick = 20 * time.Millisecond

	secretTopic = "tokens" // kept out of the journal
)

func boardCommand(ctx context.Context, args []string) error {
	fs := cli.Flags("board")
	listen := fs.String("listen", ":7300", "where the machines connect; anyone who can may read the atlas's tokens")
	journal := fs.String("journal", "journal.ndjson", "the `file` of all notes, which is continued if it exists")
	fs.Parse(args)
	l, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	return serveBoard(ctx, l, *journal)
}

func serveBoard(ctx context.Context, l net.Listener, journal string) error {
	defer l.Close()
	b := &board{
		topics: map[string][]note{}, written: map[[2]string]json.RawMessage{}, awaited: map[[2]string]chan struct{}{}, listed: map[string]reply{},
		heard: map[int]time.Time{}, barriers: map[string]*barrier{},
	}
	earlier, err := readJournal(journal)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, n := range earlier {
		b.add(n)
	}
	if b.journal, err = os.OpenFile(journal, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return err
	}
	defer b.journal.Close()
	mux := http.NewServeMux()
	mux.Handle("POST /write", endpoint(b.write))
	mux.Handle("POST /read", endpoint(b.read))
	mux.Handle("POST /has", endpoint(b.has))
	mux.Handle("POST /list", endpoint(b.list))
	mux.Handle("POST /meet", endpoint(b.meet))
	mux.Handle("POST /alive", endpoint(b.alive))
	server := &http.Server{Handler: mux}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

func readJournal(path string) (notes []note, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for in := bufio.NewReader(file); ; {
		line, err := in.ReadBytes('\n')
		if err == io.EOF { // the last line may be half written
			return notes, nil
		}
		var n note
		if err := errors.Join(err, json.Unmarshal(line, &n)); err != nil {
			return nil, fmt.Errorf("read line %d of %s: %w", len(notes)+1, path, err)
		}
		notes = append(notes, n)
	}
}

// endpoint serves f as JSON. An error tells the caller to ask again.
func endpoint[In, Out any](f func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), longPoll)
		defer cancel()
		var in In
		var out Out
		err := json.NewDecoder(r.Body).Decode(&in)
		if err == nil {
			out, err = f(ctx, in)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		encoded, ready := any(out).(reply)
		if !ready {
			encoded = encode(out)
		}
		if encoded.zipped {
			w.Header().Set("Content-Encoding", "gzip")
		}
		w.Write(encoded.body)
	}
}

// A reply is encoded once, for all the machines that ask for it.
type reply struct {
	body   []byte
	zipped bool
}

func encode(value any) reply {
	text, _ := json.Marshal(value)
	if len(text) < 4096 {
		return reply{body: text}
	}
	var body bytes.Buffer
	z, _ := gzip.NewWriterLevel(&body, gzip.BestSpeed)
	z.Write(text)
	z.Close()
	return reply{body.Bytes(), true}
}

func (b *board) add(n note) bool {
	at := [2]string{n.Topic, n.Key}
	if b.written[at] != nil {
		return false
	}
	b.written[at], b.topics[n.Topic] = n.Data, append(b.topics[n.Topic], n)
	delete(b.listed, n.Topic)
	if written := b.awaited[at]; written != nil {
		close(written)
		delete(b.awaited, at)
	}
	return true
}

// write keeps the first note under each topic and key, so a request may be repeated.
func (b *board) write(_ context.Context, notes []note) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var lines bytes.Buffer
	for _, n := range notes {
		if b.add(n) && n.Topic != secretTopic {
			json.NewEncoder(&lines).Encode(n)
			if n.Topic == newsTopic {
				log.Print(strings.Trim(string(n.Data), `"`))
			}
		}
	}
	_, err := b.journal.Write(lines.Bytes())
	return true, err
}

// read waits for a note.
func (b *board) read(ctx context.Context, n note) (json.RawMessage, error) {
	for at := [2]string{n.Topic, n.Key}; ; {
		b.mu.Lock()
		if b.written[at] == nil && b.awaited[at] == nil {
			b.awaited[at] = make(chan struct{})
		}
		data, written := b.written[at], b.awaited[at]
		b.mu.Unlock()
		if data != nil {
			return data, nil
		}
		select {
		case <-written:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (b *board) has(_ context.Context, n note) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.written[[2]string{n.Topic, n.Key}] != nil, nil
}

func (b *board) list(_ context.Context, topic string) (reply, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.listed[topic].body == nil {
		var all []json.RawMessage
		for _, n := range b.topics[topic] {
			all = append(all, n.Data)
		}
		b.listed[topic] = encode(all)
	}
	return b.listed[topic], nil
}

func (b *board) alive(_ context.Context, machine int) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard[machine] = time.Now()
	return true, nil
}

// meet waits until a barrier closes, and says how it did: also to those that come later.
func (b *board) meet(ctx context.Context, a arrival) (closing, error) {
	b.mu.Lock()
	r := b.barriers[a.Name]
	if r == nil {
		r = &barrier{arrival: a, arrived: map[int]bool{}, closed: make(chan struct{})}
		b.barriers[a.Name] = r
		go b.watch(r)
	}
	r.arrived[a.Machine] = true
	b.mu.Unlock()
	select {
	case <-r.closed:
		return r.closing, nil
	case <-ctx.Done():
		return closing{}, ctx.Err()
	}
}

// watch closes a barrier when nobody is left to wait for, or its time is up.
func (b *board) watch(r *barrier) {
	began := time.Now()
	for told := began; !b.ready(r); time.Sleep(boardTick) {
		if time.Since(told) > 3*heartbeat {
			told = time.Now()
			log.Printf("  %s waits for %d machines %v", r.Name, len(r.Absent), first(r.Absent, 8))
		}
	}
	r.At = time.Now().Add(r.Lead)
	if !strings.HasSuffix(r.Name, "/begin") || len(r.Absent) > 0 {
		log.Printf("%s after %.1f s; %d absent %v", r.Name, r.At.Sub(began).Seconds(), len(r.Absent), first(r.Absent, 8))
	}
	if _, err := b.write(context.Background(), []note{newNote(barrierTopic, r.Name, r.closing)}); err != nil {
		log.Print(err)
	}
	close(r.closed)
}

func (b *board) ready(r *barrier) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r.Absent = r.Absent[:0]
	for i := range r.Of {
		if !r.arrived[i] {
			r.Absent = append(r.Absent, i)
		}
	}
	living := 0
	for _, i := range r.Absent {
		if time.Since(b.heard[i]) <= r.Silence {
			living++
		}
	}
	if last := time.Now().Add(r.Tail); r.Tail > 0 && living <= r.Of/100 && last.Before(r.Until) {
		r.Until = last
	}
	return living == 0 || time.Now().After(r.Until)
}

func first[T any](s []T, n int) []T { return s[:min(n, len(s))] }
