package chunk

// To look up every chunk that it needs takes a station minutes. The answer can change only when the store loses
// something, which a restart would make it forget. So a file says that nothing has been lost since the last such audit.
// It is removed before a loss has any other effect, which works on a full disk too.

import (
	"errors"
	"io/fs"
	"sync"
	"time"
)

const auditedName = "audited"

type auditNote struct {
	mu      sync.Mutex
	voided  int64 // how often
	void    bool  // whatever the file says
	removed bool  // the file is known to be gone
}

// An Audit is a check by the store's user that all which it needs is held.
type Audit struct {
	began  time.Time
	voided int64
}

// BeginAudit must come before the audit's first lookup.
func (s *Store) BeginAudit() Audit {
	s.audit.mu.Lock()
	defer s.audit.mu.Unlock()
	return Audit{time.Now(), s.audit.voided}
}

// PassAudit notes, as far as it can, that an audit has ended and that its findings are durable. It notes nothing if
// the store has lost something meanwhile.
func (s *Store) PassAudit(a Audit) {
	s.audit.mu.Lock()
	defer s.audit.mu.Unlock()
	if a.voided == s.audit.voided {
		s.audit.removed, s.audit.void = false, false
		_ = replaceFile(s.disk, s.disk.PathJoin(s.dir, auditedName), []byte(a.began.UTC().Format(time.RFC3339)))
	}
}

// Audited returns when the last audit that has passed began. It is zero if anything may have been lost since.
func (s *Store) Audited() time.Time {
	s.audit.mu.Lock()
	defer s.audit.mu.Unlock()
	text, _, _ := readWhatIsThere(s.disk, s.disk.PathJoin(s.dir, auditedName))
	began, err := time.Parse(time.RFC3339, string(text))
	if err != nil || began.After(time.Now()) || s.audit.void {
		return time.Time{}
	}
	return began
}

// VoidAudit says that the store may lack something which the last audit found, or which has been put since.
func (s *Store) VoidAudit() {
	s.audit.mu.Lock()
	defer s.audit.mu.Unlock()
	if s.audit.voided, s.audit.void = s.audit.voided+1, true; !s.audit.removed {
		err := s.disk.Remove(s.disk.PathJoin(s.dir, auditedName))
		s.audit.removed = errors.Is(err, fs.ErrNotExist) || err == nil && syncDir(s.disk, s.dir) == nil
	}
}
