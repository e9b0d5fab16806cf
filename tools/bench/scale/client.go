//go:build linux

package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tidewater/tools/internal/cli"
)

// A client talks to the board. Every request is made again until it succeeds or its context ends.
type client struct {
	addr string
	http *http.Client
}

func newClient(addr string) client {
	dialer := &net.Dialer{Timeout: heartbeat}
	return client{addr, &http.Client{Timeout: longPoll + heartbeat, Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 8}}}
}

func newNote(topic, key string, value any) note {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // notes are of this program's own types
	}
	return note{topic, key, data}
}

func (c client) ask(ctx context.Context, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	for {
		err := c.try(ctx, path, body, out)
		if err == nil {
			return nil
		}
		if !cli.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("ask the board at %s for %s %.80s: %w", c.addr, path, body, err)
		}
	}
}

func (c client) try(ctx context.Context, path string, body []byte, out any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s", bytes.TrimSpace(text))
	}
	return json.Unmarshal(text, out)
}

func (c client) write(ctx context.Context, notes ...note) error {
	return c.ask(ctx, "/write", notes, new(bool))
}

// read waits for a note.
func (c client) read(ctx context.Context, topic, key string, value any) error {
	return c.ask(ctx, "/read", note{Topic: topic, Key: key}, value)
}

// list reads a topic's notes into a slice, in the order of their arrival.
func (c client) list(ctx context.Context, topic string, values any) error {
	return c.ask(ctx, "/list", topic, values)
}

func (c client) meet(ctx context.Context, a arrival) (closed closing, err error) {
	err = c.ask(ctx, "/meet", a, &closed)
	return closed, err
}

// beat tells the board, until ctx ends, that a machine is worth waiting for.
func (c client) beat(ctx context.Context, machine int) {
	for c.ask(ctx, "/alive", machine, new(bool)) == nil && cli.Sleep(ctx, heartbeat) {
	}
}
