package station

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/atlas"
	"tidewater/internal/history"
	"tidewater/internal/station/quorum"
)

// A memo is the file that holds a quorum.Memo. It is in volatile storage outside
// the folder, where no backup or restore reaches, and a reboot loses it.
//
// A missing memo only costs catching up, so failures are not reported.
type memo struct {
	path string // empty if the system has no volatile storage
}

func (m memo) write(content quorum.Memo) {
	if m.path == "" {
		return
	}
	text, draft := history.Marshal(content), m.path+".new"
	if os.MkdirAll(filepath.Dir(m.path), 0o700) != nil || os.WriteFile(draft, text, 0o600) != nil || os.Rename(draft, m.path) != nil {
		m.erase() // it would vouch for a folder that lacks these heads
	}
}

func (m memo) erase() {
	if m.path != "" {
		_ = os.Remove(m.path)
	}
}

func (m memo) read() (text quorum.Memo, ok bool) {
	b, err := os.ReadFile(m.path)
	return text, err == nil && history.Unmarshal(b, &text) == nil
}

// resumeLife starts the witness with its memo, and tells it whether the folder bears that out.
func (s *Station) resumeLife(ctx context.Context) {
	w := &s.witness
	if dir := atlas.VolatileDir(); dir != "" {
		w.memo.path = filepath.Join(dir, "witness-"+s.self.Hex())
	}
	text, ok := w.memo.read()
	held := ok && s.headsHold(ctx, text.Heads)
	s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action {
		return m.Start(now, time.Now().UnixNano(), text, held)
	})
}

// headsHold reports whether each root is in some head.
func (s *Station) headsHold(ctx context.Context, roots []history.Root) bool {
	for _, root := range roots {
		holds := func(head history.Root) bool {
			contained, err := s.supersedes(ctx, head, root)
			return contained && err == nil
		}
		// A folder that never saw the root would only wait for it.
		if heads := s.heads.list(); !slices.Contains(heads, root) && !(s.store.Has(root.Hash) && slices.ContainsFunc(heads, holds)) {
			return false
		}
	}
	return true
}
