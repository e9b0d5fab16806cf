package share

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// What a listing finds lacking goes down this ladder. As soon as nothing is left of it, the root is listed again.
//
//	List → Fetch → Survey → Replay → Fetch → Search → rest → List
//
// The Replay is only for what calls may be waiting for. A root whose Search has failed is also due for a Remake, and if
// that fails for a Rebuild. Those may take hours, so the root goes on trying the ladder, and they stop if that works.
//
// Young roots, which are those since the checkpoint, have lanes of their own, so that no older root holds up the heads.

// listedAtOnce is how many roots are listed together. Each takes a few round trips and little else.
const listedAtOnce = 16

type root struct {
	Share
	newRoot
	record
	opened epoch.Time
	young  bool

	step     Step  // that it waits for, or is in
	task     *task // which has it for that
	surveyed bool  // since it was listed
	peeking  bool  // it has only left its rest to see what was made for another

	missedAt epoch.Time // when a Search first failed; 0 if none has
	remake   Step       // that it is due for, if any
	remakes  int        // that have failed
	replayed bool       // the last Remake ended well, so if the root is due again that was no use
	listedAt int        // ladder.remade at its last listing
}

type ladder struct {
	remade       int  // how many Remakes and Rebuilds have ended well
	remakeFailed bool // the last did not
	hopeless     bool // with Once: some root has failed for good, and its caller is waiting to be told
}

// A backlog is older roots that have yet to be listed. There may be millions.
type backlog struct {
	queue []chunk.Hash // may have some that have left
	has   map[chunk.Hash]bool
}

func (b *backlog) len() int { return len(b.has) }

// Named opens a retained root that the station has heard of.
func (m *Machine) Named(root chunk.Hash) {
	if b := &m.backlog; !m.Open(root) {
		if b.has == nil {
			b.has = map[chunk.Hash]bool{}
		}
		b.has[root], b.queue = true, append(b.queue, root)
	}
}

func (m *Machine) open(of history.Root) *root {
	r := m.byHash[of.Hash]
	if r == nil {
		r = &root{opened: m.now, step: List}
		m.byHash[of.Hash], m.roots = r, append(m.roots, r)
		delete(m.backlog.has, of.Hash)
	}
	r.Root = of
	return r
}

func (m *Machine) close(r *root) {
	delete(m.byHash, r.Root.Hash)
	m.roots = slices.DeleteFunc(m.roots, func(other *root) bool { return other == r })
	if t := m.remaking(); t != nil && t.roots[0] == r {
		m.cancel(t)
	}
	if n := len(m.heads); r.Gone && n > 1 { // such heads were never held
		m.heads = append(slices.DeleteFunc(m.heads[:n-1:n-1], func(h headsAt) bool { return slices.Contains(h.roots, r.Root) }), m.heads[n-1])
	}
}

// wake ends the rests and the waits that are over.
func (m *Machine) wake() {
	replay := *m.lane(Replay, false)
	stands := replay != nil && m.now > replay.deadline && !m.Once
	if stands {
		replay.release() // the request stands, so no work is lost
	}
	for _, r := range m.roots {
		if r.step == resting && (m.now >= r.restUntil || r.young && r.remake != 0 && m.madeSince(r)) {
			r.step, r.peeking = List, m.now < r.restUntil
		} else if r.step == Replay && stands {
			m.moveTo(r, Search)
		}
	}
	// An older root looks only when its turn has come. If all did after each, the work would grow with their square.
	if r := m.nextToRemake(); r != nil && m.madeSince(r) {
		r.peek()
	}
}

// madeSince reports whether some root has been made again since another was listed. They may have lacked the same.
func (m *Machine) madeSince(r *root) bool { return r.listedAt != m.remade }

func (r *root) peek() {
	if r.step == resting {
		r.step, r.peeking = List, true
	}
}

// moveTo has a root wait for a step, or for a later one if that is of no use to it.
func (m *Machine) moveTo(r *root, step Step) {
	switch r.step = step; {
	case step == List:
	case !r.lacks(), step == Search && r.stage != done:
		r.step = List
	case step == Fetch && len(r.Segments) == 0:
		m.fetchFailed(r)
	case step == Replay && (m.hopeless || !r.TopLost && (!r.young || r.Lost == 0 || r.Late)):
		m.afterReplay(r, false)
	case step == Search && m.hopeless:
		m.searchFailed(r)
	}
}

func (m *Machine) fetchFailed(r *root) {
	switch {
	case r.More && !r.surveyed: // what is lost must not keep the rest from being fetched
		r.step, r.AllOf = List, true
	case r.peeking:
		r.step = resting
	case r.surveyed:
		m.moveTo(r, Search)
	default:
		r.step = Survey
	}
}

func (m *Machine) afterReplay(r *root, made bool) {
	if made || r.Lost < len(r.Segments) {
		m.moveTo(r, Fetch)
	} else {
		m.moveTo(r, Search)
	}
}

func (m *Machine) searchFailed(r *root) {
	m.fail(&r.record, r.Err)
	if r.step, r.missedAt = resting, cmp.Or(r.missedAt, max(m.now, 1)); r.remake == 0 && !(m.Once && r.remakes > 0) {
		r.remake = r.firstRemake()
	}
}

func (r *root) firstRemake() Step {
	if len(r.Segments) == 0 || r.replayed {
		return Rebuild
	}
	return Remake
}

// fetching reports whether a root is about to be listed or fetched, or is being so.
func (r *root) fetching() bool { return r.step == List && r.stage == done || r.step == Fetch }

// stuck reports whether part of a young root has been searched for in vain.
func (m *Machine) stuck() bool {
	return slices.ContainsFunc(m.roots, func(r *root) bool { return r.young && r.problem != nil })
}

// headsComeFirst reports whether all else must wait for the young roots. The older ones mostly lack the same.
func (m *Machine) headsComeFirst() bool {
	return slices.ContainsFunc(m.roots, func(r *root) bool { return r.young && r.fetching() }) && !m.stuck()
}

// remakesHeads reports whether a repair has yet to make its heads again, which it does before it looks at older roots.
func (m *Machine) remakesHeads() bool {
	return m.Once && slices.ContainsFunc(m.roots, func(r *root) bool { return r.young && r.remake != 0 })
}

// climb starts what it can for the young roots, or for the older ones.
func (m *Machine) climb(young bool) {
	if m.Once && !m.choresDone() && m.chore[Audit].problem == nil {
		return // the marks are yet to be audited
	}
	waiting := func(step Step) []*root {
		roots := m.where(func(r *root) bool {
			return r.young == young && r.step == step && r.task == nil && (step != List || r.stage == done)
		})
		slices.SortStableFunc(roots, func(a, b *root) int { return cmp.Compare(a.failures, b.failures) })
		return roots
	}
	begin := func(step Step) {
		if m.mayStart(step, young) {
			m.startRung(step, young, waiting(step))
		}
	}
	begin(Fetch)
	begin(Survey)
	// A search in vain takes a timeout, for however many roots. It comes last, so a repair has only one for all its backlog.
	defer begin(Search)
	if roots := waiting(Replay); len(roots) > 0 && m.mayStart(Replay, false) {
		m.startRung(Replay, false, roots[:1])
		m.Moved(m.now, m.tasks)
	}
	// To list nothing while a Fetch is due bounds the memory, and keeps roots that share segments from listing them twice.
	if !m.mayStart(List, young) || *m.lane(Fetch, young) != nil || !young && (m.headsComeFirst() || m.remakesHeads()) {
		return
	}
	roots := waiting(List)
	if i := slices.IndexFunc(roots, func(r *root) bool { return r.More }); i >= 0 {
		roots = roots[i : i+1]
	} else if !young {
		m.takeFromBacklog(listedAtOnce - len(slices.DeleteFunc(roots, func(r *root) bool { return r.failures > 0 })))
		roots = waiting(List)
	}
	m.startRung(List, young, roots[:min(len(roots), listedAtOnce)])
}

func (m *Machine) takeFromBacklog(n int) {
	b := &m.backlog
	for ; n > 0 && b.len() > 0; b.queue = b.queue[1:] {
		if b.has[b.queue[0]] {
			m.open(history.Root{Hash: b.queue[0]})
			n--
		}
	}
	if b.len() == 0 {
		*b = backlog{}
	}
}

func (m *Machine) startRung(step Step, young bool, roots []*root) {
	if len(roots) == 0 {
		return
	}
	what := Task{Step: step, Young: young}
	for _, r := range roots {
		if what.Shares = append(what.Shares, r.Share); step == List {
			r.listedAt = m.remade
		}
	}
	t := m.start(what, roots)
	for _, r := range roots {
		r.task = t
	}
}

func (m *Machine) rungEnded(t *task, result Result) {
	for i, r := range t.roots {
		if r == nil {
			continue
		} else if r.task = nil; t.Step == Replay {
			m.replayEnded(r, result.Err)
			continue
		}
		switch r.Share = result.Shares[i]; {
		case r.Gone && r.stage == done, t.Step == List && r.Err == nil && !r.lacks():
			m.close(r)
		case r.Gone:
			r.step = List
		case r.Err != nil && !errors.Is(r.Err, op.ErrUnreachable): // as when the disk is full
			m.fail(&r.record, r.Err)
			r.step, r.remake = resting, 0
		case t.Step == List:
			if r.surveyed = false; len(r.Segments) > 0 && r.Root == m.Heads[0] {
				m.WantInventory(Soon) // it has been out of touch, and may have missed whole roots
			}
			m.moveTo(r, Fetch)
		case !r.lacks():
			r.step = List
		case t.Step == Fetch:
			m.fetchFailed(r)
		case t.Step == Survey:
			r.surveyed = true
			m.moveTo(r, Replay)
		default:
			m.searchFailed(r)
		}
	}
}

// replayEnded has the other roots that wait for a replay look again, as they may lack the same. If this
// one has failed, they go on without theirs. They would fare no better, and each takes a timeout.
func (m *Machine) replayEnded(r *root, err error) {
	m.afterReplay(r, err == nil)
	for _, other := range m.roots {
		if other.step == Replay && err != nil {
			m.afterReplay(other, false)
		} else if other.step == Replay && !other.TopLost {
			other.step = Survey
		}
	}
}

func (m *Machine) remaking() *task { return cmp.Or(*m.lane(Remake, false), *m.lane(Rebuild, false)) }

func (m *Machine) remake() {
	if r := m.nextToRemake(); r != nil && !m.madeSince(r) {
		m.start(Task{Step: r.remake, Shares: []Share{r.Share}, Missing: m.now - r.missedAt}, []*root{r})
	}
}

// nextToRemake returns the root whose turn has come, if any. The oldest is first, since the next can then start from that.
// But a head doesn't wait for a series of failures.
func (m *Machine) nextToRemake() *root {
	heads := m.remakesHeads()
	due := m.where(func(r *root) bool {
		return r.remake != 0 && (r.step == resting || !m.madeSince(r)) && r.lacks() && !r.fetching() && (r.young || !heads)
	})
	if len(due) == 0 || m.remaking() != nil || !m.mayStart(Remake, false) {
		return nil
	} else if m.doubted != nil || m.chore[Retained].isNext() {
		return nil // a root that is not open may lack the same
	}
	rank := func(r *root) int {
		if r.remake == Rebuild && r.unmade == errReplayFailed {
			return -2
		} else if m.remakeFailed && slices.Contains(m.Heads, r.Root) {
			return -1
		}
		return r.remakes
	}
	r := slices.MinFunc(due, func(a, b *root) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), a.Age.Compare(b.Age)) })
	mayBeBase := func(other *root) bool { // it may yet turn out to be held, or be due first
		undecided := other.stage == done && other.step != resting && (other.missedAt == 0 || other.peeking)
		return undecided && other.Age.Compare(r.Age) <= 0 && (!other.young || other.opened <= r.opened)
	}
	if heads || m.backlog.len() == 0 && !slices.ContainsFunc(m.roots, mayBeBase) {
		return r
	}
	return nil
}

var errReplayFailed = errors.New("replaying its commits failed")

func (m *Machine) remakeEnded(t *task, err error) {
	r := t.roots[0]
	switch {
	case err == nil:
		m.remade, m.remakeFailed = m.remade+1, false
		if r.replayed = t.Step == Remake; r.replayed {
			r.remake = Rebuild // if it should still lack anything
		} else {
			r.remake, r.remakes = 0, r.remakes+1
		}
		if r.peek(); m.Once && r.young {
			m.redoFailedChores()
		}
	case t.Step == Remake && !errors.Is(err, ErrTooSoon):
		r.remake, r.unmade = Rebuild, errReplayFailed
	default:
		if r.remake, r.remakes, r.replayed, r.unmade = 0, r.remakes+1, false, nil; !errors.Is(err, ErrTooSoon) {
			r.unmade, m.remakeFailed, m.hopeless = err, true, m.Once
		}
	}
}

// Hopeless reports whether a repair that is tried Once is sure to fail.
func (m *Machine) Hopeless() bool { return m.hopeless }
