package station

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/atlas"
	"tidewater/internal/history"
)

// A memo is a file in volatile storage outside the folder, where no backup or
// restore reaches. A witness notes its heads there before each vote. If after a
// restart the folder holds them, it has forgotten nothing, and goes on with the
// same life as if it had only been paused. A reboot loses the memo.
//
// A missing memo only costs catching up, so failures are not reported.
type memo struct {
	path string // empty if the system has no volatile storage
}

type memoText struct {
	Standing standing
	Heads    []history.Root
}

func (m memo) write(st standing, heads []history.Root) {
	if m.path == "" || st.Served == nil {
		return
	}
	text, draft := history.Marshal(memoText{st, heads}), m.path+".new"
	if os.MkdirAll(filepath.Dir(m.path), 0o700) != nil || os.WriteFile(draft, text, 0o600) != nil || os.Rename(draft, m.path) != nil {
		m.erase() // it would vouch for a folder that lacks these heads
	}
}

func (m memo) erase() {
	if m.path != "" {
		_ = os.Remove(m.path)
	}
}

func (m memo) read() (text memoText, ok bool) {
	b, err := os.ReadFile(m.path)
	return text, err == nil && history.Unmarshal(b, &text) == nil
}

// resumeLife goes on with the life in the memo if the folder bears it out, and otherwise begins one.
func (s *Station) resumeLife(ctx context.Context) {
	w := &s.witness
	if dir := atlas.VolatileDir(); dir != "" {
		w.memo.path = filepath.Join(dir, "witness-"+s.self.Hex())
	}
	text, ok := w.memo.read()
	if ok && text.Standing.Lives[s.self] != 0 && s.headsHold(ctx, text.Heads) {
		w.standing, w.since = text.Standing, time.Now()
	} else {
		w.beginLife(s.self, text.Standing.Lives[s.self])
	}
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
