package link

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/net/member"
)

const (
	// dropMemory is how long a dropped connection says something about the link.
	dropMemory = 10 * time.Minute
	// mostSessions is enough for a boat's usual stations and neighbours.
	mostSessions = 16
)

// conditions is what a boat or reader has learnt of its link. It only saves time and bytes, so it is never synced, and a
// file that can't be read or written is no failure.
type conditions struct {
	mu    sync.Mutex
	path  string // may be empty
	shows []byte // what this node's certificate has: its versions and its credential
	dirty bool
	learnt

	neighbours sync.Map // member.ID → when a connection with that boat on the LAN last broke, in Unix seconds
}

type learnt struct {
	Build    []byte    // what the certificate had when the sessions began; they would go on showing it (RFC 8446, 2.2)
	Sessions []session // newest last
	Lag      time.Duration

	Dropped, Mended int64     // when that last happened, in Unix seconds
	DroppedWith     member.ID // the other end
	Drops           int       // in a row, with that one
}

// Remember has a boat or reader keep what it learns of its link in a file, for its next process. That has secrets of
// TLS sessions, so it must be as private as the member's key.
func (n *Node) Remember(path string) {
	c := &n.conditions
	c.mu.Lock()
	defer c.mu.Unlock()
	var saved learnt
	data, _ := os.ReadFile(path)
	body := data[:max(len(data)-crc32.Size, 0)]
	if bytes.Equal(withSum(body), data) && cbor.Unmarshal(body, &saved) == nil && bytes.Equal(saved.Build, c.shows) {
		c.learnt, c.Lag = saved, min(max(saved.Lag, 0), mostLag)
	}
	c.path = path
}

// withSum adds a checksum. A damaged session would fail every handshake.
func withSum(body []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(body), crc32.ChecksumIEEE(body))
}

// saveDelay gathers the changes of one call into one write.
const saveDelay = time.Second

func (c *conditions) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f(); !c.dirty && c.path != "" {
		c.dirty = true
		time.AfterFunc(saveDelay, c.save)
	}
}

// close saves for the last time.
func (c *conditions) close() {
	c.save()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.path = ""
}

func (c *conditions) save() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.dirty || c.path == "" {
		return
	}
	c.dirty, c.Build = false, c.shows
	data, _ := cbor.Marshal(c.learnt) // it has only plain fields
	_ = os.Mkdir(filepath.Dir(c.path), 0o700)
	_ = os.WriteFile(c.path, withSum(data), 0o600)
}

func (c *conditions) get() learnt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.learnt
}

func lately(unix int64) bool { return time.Since(time.Unix(unix, 0)).Abs() < dropMemory }

func (c *conditions) lag() time.Duration { return c.get().Lag }

func (c *conditions) noteLag(lag time.Duration) {
	if c.lag() != lag {
		c.change(func() { c.Lag = lag })
	}
}

func (c *conditions) noteDrop(with member.ID) {
	c.change(func() {
		if with != c.DroppedWith || !lately(c.Dropped) {
			c.Drops = 0
		}
		c.Dropped, c.DroppedWith, c.Drops = time.Now().Unix(), with, c.Drops+1
	})
}

func (c *conditions) noteMend() { c.change(func() { c.Mended = time.Now().Unix() }) }

// drops reports whether a connection has broken lately under some work. The other end may have died, too.
func (c *conditions) drops() bool { return lately(c.get().Dropped) }

// dropsWith is drops for the way to one member.
func (c *conditions) dropsWith(id member.ID) bool {
	at, broke := c.neighbours.Load(id)
	return c.drops() || broke && lately(at.(int64))
}

// keepsDropping reports whether silence from a member is likelier to be an outage than its death. A tether that was
// mended shows that it was the link that broke.
func (c *conditions) keepsDropping(with member.ID) bool {
	l := c.get()
	return lately(l.Mended) || lately(l.Dropped) && l.DroppedWith == with && l.Drops > 1
}

// A session is one that TLS can resume with an address.
type session struct {
	Addr          string
	Ticket, State []byte
}

// sessions is nil for a station, whose connections last.
func (n *Node) sessions() tls.ClientSessionCache {
	if n.self.Role() == member.Station {
		return nil
	}
	return &n.conditions
}

// Get implements tls.ClientSessionCache.
func (c *conditions) Get(addr string) (*tls.ClientSessionState, bool) {
	for _, s := range c.get().Sessions {
		if s.Addr != addr {
			continue
		}
		if state, err := tls.ParseSessionState(s.State); err == nil {
			resumable, err := tls.NewResumptionState(s.Ticket, state)
			return resumable, err == nil
		}
	}
	return nil, false
}

// Put implements tls.ClientSessionCache. With nil it would forget a session whose handshake has failed, but at sea that is
// mostly the link's doing, and a ticket that is no good only leads to a full handshake.
func (c *conditions) Put(addr string, resumable *tls.ClientSessionState) {
	ticket, state, err := resumable.ResumptionState()
	if err != nil || state == nil {
		return
	}
	encoded, err := state.Bytes()
	if err != nil {
		return
	}
	c.change(func() {
		others := slices.DeleteFunc(slices.Clone(c.Sessions), func(s session) bool { return s.Addr == addr })
		c.Sessions = append(others[max(len(others)-mostSessions+1, 0):], session{addr, ticket, encoded})
	})
}
