package sift

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"tidewater/internal/base/version"
	"tidewater/internal/base/wire"
)

// Summaries are kept in a file from one process to the next, or each command in a folder that no peer serves, and the
// first search after a restart, would read the whole atlas. They go by segments' hashes, so the file is never stale.
// It has the build that wrote it, as another may read records otherwise, then the entries, and a checksum.

// Remember has the sifter start from a file, which may be missing or damaged, and has Save write it.
func (s *Sifter) Remember(path string) { s.path = path }

func savedBy() []byte { return wire.AppendBytes(nil, version.Current().String()) }

func (s *Sifter) load() {
	data, _ := os.ReadFile(s.path)
	body := data[:max(len(data)-crc32.Size, 0)]
	entries, ours := bytes.CutPrefix(body, savedBy())
	if !ours || binary.BigEndian.Uint32(data[len(body):]) != crc32.ChecksumIEEE(body) {
		return
	}
	old, r := map[cacheKey][]byte{}, wire.NewReader(entries)
	for r.Len() > 0 {
		var key cacheKey
		r.Fill(key.segment[:])
		key.what = string(r.Bytes())
		old[key] = r.Bytes()
	}
	if c := &s.summaries; r.Err() == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.old, c.young = old, map[cacheKey][]byte{}
	}
}

// Save writes a generation's worth of summaries, the latest used first, if any is new. A failure costs only time.
func (s *Sifter) Save() {
	c := &s.summaries
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.learnt || s.path == "" {
		return
	}
	data := savedBy()
	add := func(key cacheKey, value []byte) {
		if len(data) < generationBytes {
			data = wire.AppendBytes(wire.AppendBytes(append(data, key.segment[:]...), key.what), value)
		}
	}
	for key, value := range c.young {
		add(key, value)
	}
	for key, value := range c.old {
		if _, added := c.young[key]; !added {
			add(key, value)
		}
	}
	if os.WriteFile(s.path, binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data)), 0o600) != nil {
		_ = os.Remove(s.path) // the disk may be full
	}
}
