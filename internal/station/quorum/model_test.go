package quorum_test

import (
	"flag"
	"fmt"
	"iter"
	"math/bits"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

var (
	modelStations = flag.Int("stations", 0, "TestEveryHistory checks only a fleet of so many, with up to -faults")
	modelFaults   = flag.Int("faults", 2, "see -stations")
)

// TestEveryHistory runs the real witnesses through every history with a few faults: joins, retirements, changes of site,
// reboots, wipes and restores. Between those, any stations may meet while the rest are away, as often as they like.
// A meeting is one step, so races within it are left to the scenarios and the simulator.
//
//   - No root is fresh without the last one that was.
//   - If no disk was lost, a root is fresh once all stations meet.
//   - To retire a lost station of a sound fleet then ends fresh roots just if half of the witnesses or fewer are left.
func TestEveryHistory(t *testing.T) {
	sizes := map[int]int{1: 2, 2: 2, 3: 1, 4: 1}
	if *modelStations > 0 {
		sizes = map[int]int{*modelStations: *modelFaults}
	}
	for stations, faults := range sizes {
		t.Run(fmt.Sprint(stations), func(t *testing.T) {
			t.Parallel()
			explore(t, stations, faults)
		})
	}
}

const mostStations = 7

// A group has a bit for each station.
type group uint8

func (g group) has(i int) bool { return g>>i&1 == 1 }

func (g group) ids() (list []member.ID) {
	for i := range mostStations {
		if g.has(i) {
			list = append(list, idOf(i))
		}
	}
	return list
}

func idOf(i int) member.ID { return member.ID{byte('a' + i)} }

// A toyRoster only grows, as a real one does. A change of site takes a station's seat, and another gives it back.
type toyRoster struct{ joined, retired, unseated, reseated group }

func (r toyRoster) with(o toyRoster) toyRoster {
	return toyRoster{r.joined | o.joined, r.retired | o.retired, r.unseated | o.unseated, r.reseated | o.reseated}
}

func (r toyRoster) active() group {
	if active := r.joined &^ r.retired; active != 0 {
		return active
	}
	return 1 << (bits.Len8(uint8(r.joined)) - 1) // the newest stays
}

func (r toyRoster) witnesses() []member.ID {
	seated := r.active() &^ (r.unseated &^ r.reseated)
	if seated == 0 {
		seated = r.active()
	}
	return seated.ids()[:min(bits.OnesCount8(uint8(seated)), member.MaxWitnesses)]
}

func (r toyRoster) seenBy(i int) quorum.Roster {
	return quorum.Roster{Witnesses: r.witnesses(), Others: (r.active() &^ (1 << i)).ids(), Retired: (r.joined &^ r.active()).ids()}
}

// A machine is a station at rest.
type machine struct {
	roster   toyRoster
	past     quorum.Past
	marker   quorum.RestartMarker
	restored bool // it can tell that its disk is old or empty
	newcomer bool
	hasRoot  bool // the last that was fresh
}

// A world is a fleet between two meetings.
type world struct {
	machines []machine
	faults   int
	lostDisk bool
	before   *world
	step     string
}

func (w *world) then(format string, args ...any) *world {
	return &world{slices.Clone(w.machines), w.faults, w.lostDisk, w, fmt.Sprintf(format, args...)}
}

func (w *world) all() group { return 1<<len(w.machines) - 1 }

func (w *world) story() string {
	if w.before == nil {
		return w.step
	}
	return w.before.story() + "; " + w.step
}

func (w *world) state() string { return strconv.FormatBool(w.lostDisk) + w.key(w.all()) }

// key tells the states of a group apart.
func (w *world) key(g group) string {
	b := []byte{byte(g)}
	for i := range w.present(g) {
		m := w.machines[i]
		r, s, p := m.roster, m.marker.Standing, m.past
		b = append(b, byte(r.joined), byte(r.retired), byte(r.unseated), byte(r.reseated), byte(p.Term), byte(len(p.Since)), byte(len(p.Owed)))
		for _, flag := range []bool{m.restored, m.newcomer, m.hasRoot, s.Intact, p.Restored, p.Blank, p.Unchecked} {
			b = strconv.AppendBool(b, flag)
		}
		for _, set := range slices.Concat([][]member.ID{s.Served, s.Heard, p.InForce}, p.Since, p.Owed) {
			b = append(append(b, names(set...)...), ',')
		}
	}
	return string(b)
}

// A meeting is some stations that reach each other, and no others.
type meeting struct {
	*world
	witnesses [mostStations]*quorum.Witness
	now       time.Duration
	ballot    quorum.Ballot
}

// An outcome is a group after its meeting, and those of it that have made a root fresh.
type outcome struct {
	machines []machine
	ayes     group
}

// outcomes has those of the meetings so far, by the group's key. Most recur.
type outcomes map[string]outcome

// meet has a group catch up as far as it can, and vote on a root with a new commit.
func (known outcomes) meet(w *world, g group) (after *world, fresh, stale bool) {
	key := w.key(g)
	o, met := known[key]
	if !met {
		o = (&meeting{world: w.then("")}).hold(g)
		known[key] = o
	}
	after, fresh = w.then("%s meet", names(g.ids()...)), o.ayes != 0
	for i := range w.present(g) {
		after.machines[i] = o.machines[i]
	}
	for i := range after.machines {
		if m := &after.machines[i]; fresh {
			m.hasRoot = o.ayes.has(i)
		}
	}
	holds := func(id member.ID) bool { return o.machines[id[0]-'a'].hasRoot }
	return after, fresh, fresh && !slices.ContainsFunc(o.ayes.ids(), holds)
}

func (m *meeting) hold(g group) outcome {
	var roster toyRoster
	for i := range m.present(g) {
		roster = roster.with(m.machines[i].roster)
	}
	for i := range m.present(g) {
		s := &m.machines[i]
		s.roster = roster
		config := quorum.Config{Self: idOf(i), Past: s.past, Heads: func() []history.Root { return nil },
			UpFirst: slices.Clone[[]member.ID], Restored: func() bool { return s.restored }, Newcomer: s.newcomer}
		m.witnesses[i] = quorum.NewWitness(config, roster.seenBy(i))
		m.do(i, m.witnesses[i].Start(0, 1, s.marker, true))
	}
	for calm := 0; calm < 2; calm++ { // one round may only make new lives known
		before := slices.Clone(m.machines)
		m.now += 3 * time.Second
		for i := range m.present(g) {
			m.do(i, m.witnesses[i].Tick(m.now))
		}
		if !reflect.DeepEqual(before, m.machines) {
			calm = -1
		}
	}
	ayes := m.vote(g, roster.witnesses())
	for i := range m.present(g) { // the numbers of lives decide only races
		if s := &m.machines[i].marker.Standing; s.Intact {
			s.Lives = quorum.Lives{idOf(i): 1}
		}
	}
	return outcome{m.machines, ayes}
}

func (w *world) present(g group) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range w.machines {
			if g.has(i) && !yield(i) {
				return
			}
		}
	}
}

// vote returns the witnesses whose ballots count, if they are a majority.
func (m *meeting) vote(g group, witnesses []member.ID) (ayes group) {
	for i := range m.present(g) {
		m.ballot = quorum.Ballot{}
		if m.do(i, m.witnesses[i].Vote(m.now, 1, witnesses, nil)); m.ballot.Counts {
			ayes |= 1 << i
		}
	}
	if bits.OnesCount8(uint8(ayes)) < quorum.Majority(len(witnesses)) {
		return 0
	}
	return ayes
}

func (m *meeting) do(i int, actions []quorum.Action) {
	s := &m.machines[i]
	for _, action := range actions {
		switch a := action.(type) {
		case quorum.SaveMarker:
			s.marker, s.restored = a.Marker, false
		case quorum.EraseMarker:
			s.marker = quorum.RestartMarker{}
		case quorum.SavePast:
			s.past = a.Past
		case quorum.Cast:
			m.ballot = a.Ballot
		case quorum.Recall:
			var answer quorum.Recollection
			to := int(a.To[0] - 'a')
			if other := m.witnesses[to]; other != nil {
				var theirs []quorum.Action
				answer, theirs = other.Recollect(m.now, a.Lives)
				m.do(to, theirs)
				s.hasRoot = s.hasRoot || m.machines[to].hasRoot
			}
			m.do(i, m.witnesses[i].Recalled(m.now, a, answer, m.witnesses[to] != nil))
		}
	}
}

// faultsOf lists the worlds that are one fault away. backup is the fleet as it began.
func (w *world) faultsOf(backup []machine) (next []*world) {
	add := func(i int, change func(*machine), format string, args ...any) *world {
		n := w.then("%s %s", names(idOf(i)), fmt.Sprintf(format, args...))
		n.faults++
		change(&n.machines[i])
		next = append(next, n)
		return n
	}
	for i, m := range w.machines {
		add(i, func(m *machine) { m.marker = quorum.RestartMarker{} }, "reboots")
		add(i, func(m *machine) { *m = machine{roster: m.roster, restored: true} }, "is wiped").lostDisk = true
		if i < len(backup) {
			add(i, func(m *machine) { *m = machine{roster: backup[i].roster, past: backup[i].past, restored: true} }, "is restored").lostDisk = true
		}
		for j := range w.machines {
			if bit := group(1) << j; m.roster.active().has(j) && m.roster.active() != bit {
				add(i, func(m *machine) { m.roster.retired |= bit }, "retires %s", names(idOf(j)))
				add(i, func(m *machine) {
					m.roster.reseated |= m.roster.unseated & bit
					m.roster.unseated |= bit
				}, "moves %s", names(idOf(j)))
			}
		}
	}
	return next
}

// join adds a station, as a group can that has just found a root fresh.
func (w *world) join(g group) *world {
	n, bit := w.then("%s joins", names(idOf(len(w.machines)))), group(1)<<len(w.machines)
	n.faults++
	roster := n.machines[bits.TrailingZeros8(uint8(g))].roster
	roster.joined |= bit
	n.machines = append(n.machines, machine{roster: roster, newcomer: true})
	return n
}

func explore(t *testing.T, stations, faults int) {
	start := &world{machines: make([]machine, stations), step: "a sound fleet"}
	for i := range start.machines {
		start.machines[i].roster.joined = start.all()
	}
	known := outcomes{}
	start, _, _ = known.meet(start, start.all())
	checkRetirements(t, known, start)
	seen, broken := map[string]bool{}, 0
	complain := func(w *world, what string) {
		if t.Errorf("%s: %s", what, w.story()); broken >= 4 {
			t.FailNow()
		}
		broken++
	}
	for level := []*world{start}; len(level) > 0; {
		var next []*world // with one more fault
		for ; len(level) > 0; level = level[1:] {
			w := level[0]
			key := w.state()
			if seen[key] {
				continue
			}
			seen[key] = true
			for g := group(1); g <= w.all(); g++ {
				after, fresh, stale := known.meet(w, g)
				if stale {
					complain(after, "a stale root is fresh")
					continue
				} else if g == w.all() && !fresh && !w.lostDisk {
					complain(after, "no root is fresh, though nothing was lost")
				}
				if !seen[after.state()] {
					level = append(level, after)
				}
				if fresh && w.faults < faults && len(w.machines) < mostStations {
					next = append(next, after.join(g))
				}
			}
			if w.faults < faults {
				next = append(next, w.faultsOf(start.machines)...)
			}
		}
		level = next
	}
	t.Logf("%d states", len(seen))
}

func checkRetirements(t *testing.T, known outcomes, sound *world) {
	witnesses := sound.machines[0].roster.witnesses()
	for lost := group(1); lost < sound.all(); lost++ {
		w, left := sound.then("%s are lost and retired", names(lost.ids()...)), sound.all()&^lost
		w.machines[bits.TrailingZeros8(uint8(left))].roster.retired = lost
		want := bits.OnesCount8(uint8(left)&(1<<len(witnesses)-1)) >= quorum.Majority(len(witnesses))
		if after, fresh, _ := known.meet(w, left); fresh != want {
			t.Errorf("fresh is %v: %s", fresh, after.story())
		}
	}
}
