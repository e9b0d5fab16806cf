//go:build linux

package aged

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"tidewater/tools/internal/fleet"
)

// A scribe is a serving boat that is driven over HTTP, so that a commit costs no process.
type scribe struct {
	*fleet.Peer
	g      *grower
	client http.Client
	first  int    // of its records in the scribes' area
	root   string // from its last sync
}

func (g *grower) newScribe(ctx context.Context, i int) (*scribe, error) {
	p, err := g.newBoat(ctx, fmt.Sprint("scribe-", i))
	if err != nil {
		return nil, err
	}
	p.API = "127.0.0.1:8080" // on its own machine
	machine := g.machines[p]
	dial := func(_ context.Context, network, addr string) (conn net.Conn, err error) {
		err = machine.Do(func() (err error) {
			conn, err = net.Dial(network, addr)
			return err
		})
		return conn, err
	}
	return &scribe{Peer: p, g: g, first: i * (writersPerSync + 1), client: http.Client{Transport: &http.Transport{DialContext: dial}}}, p.Serve(ctx)
}

// commit rewrites one of the scribe's records, on the given root or else on the head.
func (s *scribe) commit(ctx context.Context, record int, parent string) error {
	s.g.commits.Add(1)
	_, err := s.post(ctx, "commit", struct {
		Edits  []json.RawMessage `json:"edits"`
		Parent string            `json:"parent,omitempty"`
	}{[]json.RawMessage{s.g.model.rewrite(scribeArea, s.first+record)}, parent})
	return err
}

func (s *scribe) sync(ctx context.Context) error {
	synced, err := s.post(ctx, "sync?timeout="+s.Timeout.String(), struct{}{})
	if err != nil {
		return err
	}
	if !synced.Settled {
		return fmt.Errorf("the sync of %s did not settle", s.Name())
	}
	s.g.mu.Lock()
	defer s.g.mu.Unlock()
	s.root, s.g.roots[synced.Root] = synced.Root, true
	return nil
}

func (s *scribe) post(ctx context.Context, path string, body any) (r fleet.Report, err error) {
	text, err := json.Marshal(body)
	if err != nil {
		return r, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.API+"/api/"+path, bytes.NewReader(text))
	if err != nil {
		return r, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := s.client.Do(request)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return r, errors.Join(err, fmt.Errorf("%s on %s: %s: %s", path, s.Name(), response.Status, text))
	}
	return r, json.Unmarshal(text, &r)
}
