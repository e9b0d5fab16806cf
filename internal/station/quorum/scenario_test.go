package quorum_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

// TestScenarios runs the files in testdata. Each line of a script is a command, and the
// result is what the stations did. Stations are named by letters, and a root by the digits
// of its commits. Messages take no time, and a call of a stopped station fails at once.
//
//	fleet abcde     makes a fleet, whose five oldest are the witnesses, and lets it catch up unseen; "fleet abcdef 6" has up to six
//	stop ab         stops stations, and "start ab" starts them together
//	reboot ab       stops them and loses their memos
//	backup a        copies a disk, and "restore a" stops the station and puts the copy back
//	switch-back a   is restore, but with the memo that the station had at the backup
//	wipe a          stops a station and empties its disk
//	find-out a      has a stopped station see, until it has caught up, that its disk is not its last
//	forget a        tells a running station that its disk has lost something
//	retire a de     has a retire d and e, and "join a f" has it admit f; rosters spread with recalls
//	revoke a de     has a revoke stations
//	accept a        has a accept the loss of what may be missing
//	inquire a       tells a that another witness withholds
//	reorder a fgabc has a put the stations in another order, and so change the witnesses as a new site does
//	seats 6         gives the next roster up to six witnesses
//	hold ab cd      delays what a and b send to c and d, until "release ab cd", or "release" for all
//	repeat          delivers every answer twice from now on
//	unreadable a    makes these stations' heads, and no others, impossible to fetch after a recall
//	reset-clock     sets back the wall clock that later starts read
//	vote a 12       has a put commits 1 and 2 to the vote, together with all that its heads hold
//	wait 2s         lets time pass
//	trace a         shows all the actions of these stations, and no others
//
// Whatever the expected text says, a scenario fails if a fresh root lacks one that was fresh before its vote.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/fleet", func(t *testing.T, path string) {
		f := &fleet{t: t}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			f.log.Reset()
			for line := range strings.Lines(d.Input) {
				words := append(strings.Fields(line), "", "")
				f.command(words[0], words[1], words[2])
				f.run(f.now)
			}
			return f.log.String()
		})
	})
}

func ids(names string) (list []member.ID) {
	for _, name := range []byte(names) {
		list = append(list, member.ID{name})
	}
	return list
}

func names(list ...member.ID) (s string) {
	for _, id := range list {
		s += string(id[:1])
	}
	return s
}

// A toy root has a byte of its hash for each commit.
func rootOf(digits string) (root history.Root) {
	for _, digit := range digits {
		root.Hash[digit-'0'] = 1
	}
	return root
}

func digits(roots ...history.Root) (s string) {
	for commit := range 10 {
		if slices.ContainsFunc(roots, func(r history.Root) bool { return r.Hash[commit] == 1 }) {
			s += fmt.Sprint(commit)
		}
	}
	return s
}

func holds(a, b history.Root) bool { return digits(a, b) == digits(a) }

func describe(o quorum.Outcome) string {
	word := map[bool]string{false: "not "}
	return fmt.Sprintf("%ssafe, %sfresh, %shopeful", word[o.Safe], word[o.Fresh], word[o.Hopeful])
}

type disk struct {
	heads  []history.Root
	past   quorum.Past
	roster int // an index of fleet.rosters
}

func (d *disk) holds(root history.Root) bool {
	return slices.ContainsFunc(d.heads, func(head history.Root) bool { return holds(head, root) })
}

func (d *disk) save(roots ...history.Root) {
	for _, root := range roots {
		if !d.holds(root) {
			d.heads = append(slices.DeleteFunc(slices.Clone(d.heads), func(head history.Root) bool { return holds(root, head) }), root)
		}
	}
}

// A restart marker vouches for no disk that has lost a note.
type marker struct {
	quorum.RestartMarker
	past quorum.Past
}

type station struct {
	id member.ID
	disk
	marker       marker
	backupDisk   disk
	backupMarker marker
	foundOut     bool

	witness *quorum.Witness // nil while it is stopped
	casts   map[uint64]func(quorum.Ballot)
	said    string // how its last hearing ended
}

type message struct {
	link    string // the names of its sender and its receiver
	deliver func()
}

// A fleet drives the machines as package quorum says that it must be done.
type fleet struct {
	t        *testing.T
	log      strings.Builder
	now      time.Duration
	clock    int64 // goes up with each start
	stations []*station
	rosters  []string // each lists the stations that have not retired, oldest first
	seats    int      // for witnesses
	queue    []message
	held     map[string]bool
	repeat   bool
	traced   string
	unread   string
	revoked  string
	votes    uint64
	fresh    history.Root // all that has been called fresh
}

func (f *fleet) command(verb, who, arg string) {
	switch verb {
	case "fleet":
		*f = fleet{t: f.t, rosters: []string{who}, seats: int(cmp.Or(arg, "5")[0] - '0'), held: map[string]bool{}}
		f.command("start", who, "")
		f.run(time.Second)
		f.now = 0 // nothing is due any more
		f.log.Reset()
	case "wait":
		d, err := time.ParseDuration(who)
		if err != nil {
			f.t.Fatal(err)
		}
		f.run(f.now + d)
	case "hold", "release":
		if who == "" {
			clear(f.held)
		}
		for _, from := range ids(who) {
			for _, to := range ids(arg) {
				f.held[names(from, to)] = verb == "hold"
			}
		}
	case "seats":
		f.seats = int(who[0] - '0')
	case "repeat":
		f.repeat = true
	case "unreadable":
		f.unread = who
	case "reset-clock":
		f.clock = 0
	case "trace":
		f.traced = who
	default:
		for _, id := range ids(who) {
			f.stationCommand(verb, f.station(id), arg)
		}
	}
}

func (f *fleet) stationCommand(verb string, s *station, arg string) {
	switch verb {
	case "start":
		config := quorum.Config{Self: s.id, Past: s.past, Heads: func() []history.Root { return s.heads }, UpFirst: slices.Clone[[]member.ID]}
		config.Restored = func() bool { return s.foundOut }
		s.witness, s.casts, s.said = quorum.NewWitness(config, f.rosterOf(s)), map[uint64]func(quorum.Ballot){}, ""
		f.clock += int64(time.Hour)
		held := reflect.DeepEqual(s.past, s.marker.past) && !slices.ContainsFunc(s.marker.Heads, func(root history.Root) bool { return !s.holds(root) })
		f.do(s, s.witness.Start(f.now, f.clock, s.marker.RestartMarker, held))
	case "stop":
		s.witness = nil
	case "reboot":
		s.witness, s.marker = nil, marker{}
	case "backup":
		s.backupDisk, s.backupMarker = s.disk, s.marker
	case "restore":
		s.witness, s.disk = nil, s.backupDisk
	case "switch-back":
		s.witness, s.disk, s.marker = nil, s.backupDisk, s.backupMarker
	case "wipe":
		s.witness, s.heads, s.past = nil, nil, quorum.Past{}
	case "find-out":
		s.foundOut = true
	case "forget":
		s.said = ""
		f.do(s, s.witness.Forget(f.now))
	case "revoke":
		f.revoked += arg
		if strings.ContainsAny(f.rosters[len(f.rosters)-1], arg) {
			f.stationCommand("retire", s, arg)
		}
		f.do(s, s.witness.SetRoster(f.now, f.rosterOf(s)))
	case "inquire":
		f.do(s, s.witness.Inquire())
	case "accept":
		f.fresh = history.Root{}
		f.do(s, s.witness.AcceptLoss())
	case "retire", "join", "reorder":
		roster := f.rosters[len(f.rosters)-1] + arg
		if verb == "reorder" {
			roster = arg
		}
		if verb == "retire" {
			roster = names(slices.DeleteFunc(ids(roster), func(id member.ID) bool { return strings.Contains(arg, names(id)) })...)
		}
		f.rosters = append(f.rosters, roster)
		f.learnRoster(s, len(f.rosters)-1)
	case "vote":
		f.vote(s, rootOf(arg+digits(s.heads...)))
	default:
		f.t.Fatalf("unknown command %q", verb)
	}
}

func (f *fleet) station(id member.ID) *station {
	if i := slices.IndexFunc(f.stations, func(s *station) bool { return s.id == id }); i >= 0 {
		return f.stations[i]
	}
	f.stations = append(f.stations, &station{id: id, disk: disk{roster: len(f.rosters) - 1}})
	return f.station(id)
}

func (f *fleet) rosterOf(s *station) quorum.Roster {
	all := f.rosters[s.roster]
	others := ids(strings.ReplaceAll(all, names(s.id), ""))
	slices.Reverse(others) // so that the first of them are not the witnesses
	retired := slices.DeleteFunc(ids(strings.Join(f.rosters[:s.roster], "")), func(id member.ID) bool { return strings.Contains(all+f.revoked, names(id)) })
	return quorum.Roster{Witnesses: ids(all[:min(f.seats, len(all))]), Others: others, Retired: retired, Revoked: ids(f.revoked)}
}

func (f *fleet) learnRoster(s *station, roster int) {
	if s.witness != nil && roster > s.roster {
		s.roster, s.said = roster, ""
		f.do(s, s.witness.SetRoster(f.now, f.rosterOf(s)))
	}
}

// run delivers messages and ticks until nothing is due by the given time.
func (f *fleet) run(until time.Duration) {
	for {
		next, due := (*station)(nil), until+1
		for _, s := range f.stations {
			if s.witness != nil && max(s.witness.Deadline(), f.now) < due {
				next, due = s, max(s.witness.Deadline(), f.now)
			}
		}
		if i := slices.IndexFunc(f.queue, func(m message) bool { return !f.held[m.link] }); i >= 0 && due > f.now {
			m := f.queue[i]
			f.queue = slices.Delete(f.queue, i, i+1)
			m.deliver()
		} else if f.now = min(due, until); next != nil {
			f.do(next, next.witness.Tick(f.now))
		} else {
			return
		}
	}
}

// call runs serve on the receiver, or fail on the caller if that is stopped. A reply runs only on the start of the caller that called.
func (f *fleet) call(from, to *station, fail func(), serve func(reply func(func()))) {
	caller := from.witness
	reply := func(receive func()) {
		m := message{names(to.id, from.id), func() {
			if from.witness == caller {
				receive()
			}
		}}
		if f.queue = append(f.queue, m); f.repeat {
			f.queue = append(f.queue, m)
		}
	}
	f.queue = append(f.queue, message{names(from.id, to.id), func() {
		if to.witness == nil {
			reply(fail)
		} else {
			serve(reply)
		}
	}})
}

func (f *fleet) do(s *station, actions []quorum.Action) {
	for _, action := range actions {
		switch a := action.(type) {
		case quorum.SaveMarker:
			f.trace(s, "saves a memo of {%s}", digits(a.Marker.Heads...))
			s.marker, s.foundOut = marker{a.Marker, s.past}, false
		case quorum.EraseMarker:
			f.trace(s, "erases its memo")
			s.marker = marker{}
		case quorum.SavePast:
			s.past, s.marker.past = a.Past, a.Past
		case quorum.Recall:
			f.trace(s, "asks %s", names(a.To))
			f.recall(s, f.station(a.To), a)
		case quorum.EndHearing:
			result := fmt.Sprintf("has caught up, with {%s}", digits(s.heads...))
			if !a.CaughtUp {
				result = fmt.Sprintf("has not caught up, and waits for [%s]", names(s.witness.Awaited()...))
			}
			if result != s.said || strings.Contains(f.traced, names(s.id)) {
				s.said = result
				f.say(s, "%s", result)
			}
		case quorum.Cast:
			f.trace(s, "casts a ballot: counts=%v stuck=%v", a.Ballot.Counts, a.Ballot.Stuck)
			s.casts[a.Vote](a.Ballot)
		}
	}
}

func (f *fleet) recall(from, to *station, call quorum.Recall) {
	fail := func() { f.do(from, from.witness.Recalled(f.now, call, quorum.Recollection{}, false)) }
	f.call(from, to, fail, func(reply func(func())) {
		answer, actions := to.witness.Recollect(f.now, call.Lives)
		f.do(to, actions)
		theirs := to.disk
		reply(func() {
			f.learnRoster(from, theirs.roster)
			f.learnRoster(to, from.roster)
			saved := !strings.Contains(f.unread, names(to.id))
			if saved {
				from.save(theirs.heads...)
			}
			f.do(from, from.witness.Recalled(f.now, call, answer, saved))
		})
	})
}

func (f *fleet) vote(s *station, root history.Root) {
	roster, lives, freshBefore := f.rosterOf(s), s.witness.Lives(), f.fresh
	tally := quorum.NewTally(quorum.Proposal{Self: s.id, Roster: roster, Down: func(id member.ID) bool { return f.station(id).witness == nil }})
	reported := false
	report := func() {
		if outcome, clear := tally.Outcome(); clear && !reported {
			reported = true
			f.say(s, "finds {%s} %s", digits(root), describe(outcome))
			if outcome.Fresh && !holds(root, freshBefore) {
				f.t.Errorf("{%s} is called fresh after {%s} was", digits(root), digits(freshBefore))
			} else if outcome.Fresh {
				f.fresh = rootOf(digits(f.fresh, root))
			}
		}
	}
	for _, id := range tally.Audience() {
		to := f.station(id)
		f.call(s, to, func() { tally.Fail(id); report() }, func(reply func(func())) {
			to.save(root)
			f.votes++
			to.casts[f.votes] = func(b quorum.Ballot) {
				b.Beyond = slices.DeleteFunc(slices.Clone(to.heads), func(head history.Root) bool { return holds(root, head) })
				reply(func() {
					s.save(b.Beyond...)
					tally.Count(id, b)
					f.do(s, s.witness.Meet(f.now, b.Lives))
					report()
				})
			}
			f.do(to, to.witness.Vote(f.now, f.votes, roster.Witnesses, lives))
		})
	}
}

func (f *fleet) say(s *station, format string, args ...any) {
	fmt.Fprintf(&f.log, "%v: %s %s\n", f.now, names(s.id), fmt.Sprintf(format, args...))
}

func (f *fleet) trace(s *station, format string, args ...any) {
	if strings.Contains(f.traced, names(s.id)) {
		f.say(s, format, args...)
	}
}
