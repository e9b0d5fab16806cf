package share

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A new root's segments are copied from their builders before the root is listed, as any other way costs both ends
// several times as much. No boat waits for that, so it gives way to calls.

const (
	// Delay lets the boats that waited for a root begin their queries, and small roots gather. It is also the least time
	// between two tries of anything.
	Delay = time.Second
	// LongestGiveWay is how long after a root its copies are overdue.
	LongestGiveWay = 30 * time.Second
	// queryTime is how long after a root its boats may be making their queries.
	queryTime = 15 * time.Second
	// stillAfter is how long a copy or a replay may get nowhere before its roots go on without it. With the fleet's
	// slack, it outlasts the timeouts for a silent source and for a survey, which those get over by themselves.
	stillAfter = 15 * time.Second

	// maxBases is more than a sequencer has epochs in flight.
	maxBases = 8
)

type copies struct {
	last, copied history.Root   // the last that was learned, and the last that was copied
	bases        []history.Root // to copy with the next root
	learnedAt    epoch.Time     // when the last was
	patient      bool
}

// A newRoot is how far the copying of a root has come.
type newRoot struct {
	stage  Step    // Diff, Copy or done
	copies []Share // of any bases, and last its own

	hurried bool
	rescued bool // since a station was last lost
}

// Learned opens a root that is about to join the heads, or to be found superseded. Call it before the heads change.
func (m *Machine) Learned(now epoch.Time, root history.Root) {
	m.now, m.learnedAt = now, now
	wasOpen := m.byHash[root.Hash] != nil
	r := m.open(root)
	if r.young = true; wasOpen {
		return
	}
	r.Base, r.newRoot = m.last, newRoot{stage: Diff}
	for _, base := range m.bases {
		r.copies = append(r.copies, Share{Root: base, Base: root, Unpublished: true})
	}
	r.copies, m.last, m.bases = append(r.copies, Share{Root: root, Base: m.last}), root, nil
}

// CopyToo has the share of some unpublished roots copied with that of the next root. Epochs in flight have started from them.
func (m *Machine) CopyToo(bases []history.Root) {
	m.bases = append(m.bases, bases...)
	m.bases = m.bases[max(len(m.bases)-maxBases, 0):]
}

// Hurry says that a call waits for a segment which may be lost. The copies stop giving way, and so find out.
func (m *Machine) Hurry(now epoch.Time) {
	for _, r := range m.roots {
		r.hurried = true
	}
	if t := *m.lane(Copy, false); t != nil && now < t.GiveWay {
		m.cancel(t)
	}
}

// Moved says that a task has got somewhere.
func (m *Machine) Moved(now epoch.Time, id int) {
	for _, t := range m.lanes {
		if t != nil && t.ID == id {
			t.deadline = max(t.deadline, now+stillAfter+m.Slack)
		}
	}
}

// WaitForCopies has roots wait even for a copy that stands still. It is for tests that must keep segments uncopied.
func (m *Machine) WaitForCopies() { m.patient = true }

// Copying reports whether some root has yet to be copied.
func (m *Machine) Copying() bool {
	return slices.ContainsFunc(m.roots, func(r *root) bool { return r.stage != done })
}

// Copied returns the last root that was.
func (m *Machine) Copied() history.Root { return m.copied }

func (m *Machine) noteLosses(lost []member.ID) {
	if slices.ContainsFunc(lost, func(id member.ID) bool { return !slices.Contains(m.Lost, id) }) {
		for _, r := range m.roots {
			r.rescued = false
		}
	}
}

func (m *Machine) where(is func(*root) bool) (roots []*root) {
	for _, r := range m.roots {
		if is(r) {
			roots = append(roots, r)
		}
	}
	return roots
}

func (m *Machine) copyNewRoots() {
	for _, step := range [...]Step{Diff, Copy, Rescue} {
		if t := *m.lane(step, false); t != nil && m.now > t.deadline && !m.patient && !t.void {
			m.copyEnded(t, Result{})
			m.cancel(t)
		}
	}
	if roots := m.where(func(r *root) bool { return r.stage == Diff }); len(roots) > 0 && m.now >= roots[0].opened+Delay {
		m.startCopy(Diff, roots, 0)
	}
	// A station that is lost may have been the only holder of segments for which calls are waiting, so those come first.
	orphaned := m.where(func(r *root) bool { return r.stage == Copy && len(m.Lost) > 0 && !r.rescued && !r.hurried })
	if len(orphaned) > 0 && m.startCopy(Rescue, orphaned, 0) {
		for _, r := range orphaned {
			r.rescued = true
		}
	}
	if hurried := m.where(func(r *root) bool { return r.stage == Copy && r.hurried }); len(hurried) > 0 {
		m.startCopy(Copy, hurried, 0)
	} else if batch := m.nextBatch(); len(batch) > 0 && *m.lane(Rescue, false) == nil && *m.lane(Copy, false) == nil {
		m.startCopy(Copy, batch, batch[0].opened+LongestGiveWay)
	}
}

// nextBatch returns the roots to copy together. They share the deadline of the first, so a far later one whose boats may be querying
// must wait. And the checkpoint passes them all at once, so if it took in all that lag, large calls would be held for that long.
func (m *Machine) nextBatch() []*root {
	roots := m.where(func(r *root) bool { return r.stage == Copy })
	for i, r := range roots {
		if later := r.opened - roots[0].opened; later > LongestGiveWay || m.now-r.opened < queryTime && later > queryTime/3 {
			return roots[:i]
		}
	}
	return roots
}

func (m *Machine) startCopy(step Step, roots []*root, giveWay epoch.Time) bool {
	if !m.mayStart(step, false) {
		return false
	}
	what, owners := Task{Step: step, GiveWay: giveWay, Base: m.copied}, []*root(nil)
	for _, r := range roots {
		what.Shares, owners = append(what.Shares, r.copies...), append(owners, slices.Repeat([]*root{r}, len(r.copies))...)
	}
	m.start(what, owners).deadline = max(m.now, giveWay) + stillAfter + m.Slack
	return true
}

func (m *Machine) copyEnded(t *task, result Result) {
	for i, r := range t.roots {
		switch own := !t.Shares[i].Unpublished; {
		case t.Step == Copy, t.Step == Diff && result.Shares == nil:
			r.newRoot, m.copied = newRoot{}, r.Root
		case t.Step == Diff && own:
			r.stage, r.copies = Copy, result.Shares[i+1-len(r.copies):i+1]
		case t.Step == Rescue && own && i < len(result.Shares) && result.Shares[i].lacks() && r.step == List && r.task == nil:
			r.Segments, r.step = result.Shares[i].Segments, Survey
		}
	}
}
