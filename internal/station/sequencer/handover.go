package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// The large lane's epochs outlive their sequencer. It keeps a backup of their offers at its own
// station, at a standby, and at a reserve, which leads if the standby is too busy to answer.
// It has the sides too, and whichever the next sequencer is on has its jobs. Whoever has one passes it on with its next hello, and every
// station lists its jobs there. Small epochs take a few round trips, and are simply done again.
//
// The standby is also told of each epoch that is published, and keeps it until it is copied. The next
// sequencer leaves those dormant, unless one of their builders is lost. It then revives them all at once, in place of one replay after another.

// backupTime is how long a backup may take to reach the standby. Until then that may list epochs which
// have been published, so their jobs stay, or the next sequencer would do them again.
const backupTime = time.Second

// minorBytes bounds the runs of a minor epoch that go to the standby, as its next hello has them all.
const minorBytes = 256 << 10

// handBackTime is how long a station of higher rank must have followed before it gets the lead back.
// That is time enough for the pings between the two to bring any root that it settled while it was away.
const handBackTime = 5 * time.Second

// Firm reports whether this sequencer keeps the lead against any other. It does while most stations follow it,
// unless one of higher rank is ready to take over, and no large call would be interrupted.
func (s *Sequencer) Firm() bool {
	if s.term == nil || 2*s.attached <= len(s.succession) {
		return false
	}
	rank := slices.Index(s.succession, s.self)
	isReady := func(id member.ID) bool {
		return s.Attached(id) && s.stations[id].ready && !s.PassedOver(id) && s.Benched(id) == 0 &&
			s.now-s.stations[id].joined >= handBackTime
	}
	if rank >= 0 && !slices.ContainsFunc(s.succession[:rank], isReady) {
		return true
	}
	return len(s.heads) > 1 || len(s.script)+len(s.large.queue)+len(s.replays) > 0 ||
		slices.ContainsFunc(s.allFlights(), func(f *flight) bool { return f.large })
}

type handover struct {
	standby member.ID
	reserve member.ID
	backup  *epoch.Backup // inherited, until the term's work starts
	dormant []*flight     // likewise; they then wait among the uncopied
	script  []scripted    // the inherited epochs that are yet to be cut
	// found is, by epoch, the jobs that no assembler in flight has given out. Their stations must be told when it is over.
	found map[epoch.Name][]assembler.Found
}

type scripted struct {
	name    epoch.Name
	base    *history.Root // of the first
	calls   []*call
	carried []epoch.Offer
	holding *history.Root
}

// backUp sends the large epochs that are planned and not yet published.
func (s *Sequencer) backUp() {
	backup := new(epoch.Backup)
	for _, f := range s.inFlight() {
		if !f.large || f.assembler == nil {
			continue
		}
		if len(backup.Epochs) == 0 {
			backup.Base, backup.Sides = f.base, s.Sides
		}
		batch := epoch.Batch{Name: f.name, Carried: f.carried, Holding: f.holding}
		for _, c := range f.calls {
			batch.Offers = append(batch.Offers, c.Offer)
		}
		backup.Epochs = append(backup.Epochs, batch)
	}
	s.pickStandby()
	if s.reserve == s.standby || !s.Up(s.reserve) {
		s.reserve = s.nextInLine(s.standby)
	}
	for _, id := range []member.ID{s.self, s.standby, s.reserve} {
		s.send(id, epoch.Down{Backup: backup})
	}
}

func (s *Sequencer) pickStandby() {
	if !s.Up(s.standby) {
		s.standby = cmp.Or(s.nextInLine(s.self), s.standby)
	}
}

// nextInLine returns the first other station that is up, apart from one. It may be zero.
func (s *Sequencer) nextInLine(but member.ID) member.ID {
	for _, id := range s.succession {
		if id != s.self && id != but && s.Up(id) {
			return id
		}
	}
	return member.ID{}
}

// minor reports whether it is this sequencer's own small epoch, and no rebase.
func (f *flight) minor() bool { return !f.large && f.onto == nil && f.adopted == nil }

// backUpPublished tells the standby of an epoch that is published, unless that is minor and its runs are long.
func (s *Sequencer) backUpPublished(f *flight) {
	u := f.adopted
	if u == nil {
		u = &epoch.Uncopied{Name: f.name, Base: f.base, Sides: f.sides, Offers: slices.Concat(f.carried, f.taken),
			Large: f.large, Minor: f.minor(), Builders: f.assembler.Owners(), Twinned: f.assembler.HasTwin()}
	}
	bytes := 0
	for _, o := range u.Offers {
		bytes += o.InlineBytes()
	}
	if u.Minor && (bytes > minorBytes || len(u.Builders) == 0) {
		return
	}
	s.pickStandby()
	s.send(s.standby, epoch.Down{Uncopied: u})
	s.found[f.name] = append(s.found[f.name], assembler.Found{Owner: s.standby}) // so that it hears of the release
}

// reviveLost plans the dormant epochs that have lost a builder, unless the other side has their segments and is whole.
func (s *Sequencer) reviveLost() {
	s.reviveIf(func(u *epoch.Uncopied) bool {
		i := slices.IndexFunc(u.Builders, s.isLost)
		mayBeTwin := func(id member.ID) bool { return u.Sides.Apart(id, u.Builders[i]) && s.isLost(id) }
		return i >= 0 && (!u.Twinned || slices.ContainsFunc(s.succession, mayBeTwin))
	})
}

// isLost reports whether a station's segments must be made again. In a large fleet, one may only be late to attach.
func (s *Sequencer) isLost(id member.ID) bool {
	if why := s.Benched(id); why != 0 {
		return why == epoch.ThinLink || why == epoch.Silent && !s.Up(id)
	}
	return !s.Up(id) && (s.Size() <= member.SmallFleet || slices.Contains(s.unreached, id))
}

// revive plans the dormant epochs, and reports whether there were any.
func (s *Sequencer) revive() bool { return s.reviveIf(func(*epoch.Uncopied) bool { return true }) }

func (s *Sequencer) reviveIf(due func(*epoch.Uncopied) bool) (revived bool) {
	for _, f := range s.uncopied {
		if f.adopted == nil {
			break // those come first
		} else if f.number == 0 && due(f.adopted) {
			s.flights++
			f.number, s.repairing, revived = s.flights, append(s.repairing, f), true
			s.out.Do(epoch.Plan{Flight: f.number, Base: f.base, Claimed: true, Offers: f.carried, Thorough: true})
		}
	}
	return revived
}

// inherit takes what a station brings from the last sequencer.
func (s *Sequencer) inherit(from member.ID, hello epoch.Hello) {
	if !s.started && s.backup == nil && hello.Backup != nil && len(hello.Backup.Epochs) > 0 {
		s.backup = hello.Backup
		s.out.Do(epoch.Keep{Root: s.backup.Base, From: from})
	}
	for _, u := range hello.Uncopied {
		if !s.started && !slices.ContainsFunc(s.dormant, func(f *flight) bool { return f.name == u.Name }) {
			u.Builders = u.Builders[:min(len(u.Builders), 2*s.Size())] // each tick looks through them
			s.dormant = append(s.dormant, &flight{name: u.Name, large: u.Large, base: u.Base, carried: u.Offers, adopted: &u})
			s.dormant[len(s.dormant)-1].sides = u.Sides
		}
		s.found[u.Name] = append(s.found[u.Name], assembler.Found{Owner: from})
	}
	for _, job := range hello.Jobs {
		s.found[job.Epoch] = append(s.found[job.Epoch], assembler.Found{Owner: from, Job: job})
	}
}

// NoteSides takes those of the sequencer that the station follows. Its own first
// drawing keeps near to them, as the runs of the calls that wait have been sorted for them.
func (s *Sequencer) NoteSides(sides epoch.Sides) { s.lastSides = sides }

// resume turns the backup into the large lane's first epochs.
func (s *Sequencer) resume() {
	backup := s.backup
	if s.backup = nil; backup == nil {
		return
	}
	inScript := map[*call]bool{}
	for _, b := range backup.Epochs {
		next := scripted{name: b.Name, carried: b.Carried}
		if b.Holding != nil && slices.Contains(s.pastHeads, b.Holding.Hash) { // or it may never have been published
			next.holding = b.Holding
		}
		for _, offer := range b.Offers {
			c := s.calls[idOf(offer)]
			if c == nil {
				c = s.admit(offer)
			}
			if len(c.Runs) > 0 && !inScript[c] {
				next.calls, inScript[c] = append(next.calls, c), true
			}
		}
		s.script = append(s.script, next)
	}
	s.script[0].base = &backup.Base
	s.inheritSides(backup.Sides)
	for _, l := range []*lane{&s.small, &s.large} {
		l.queue = slices.DeleteFunc(l.queue, func(c *call) bool { return inScript[c] })
	}
}

// follow makes f the next epoch of the script.
func (s *Sequencer) follow(f *flight) {
	next := s.script[0]
	f.name, f.holding = next.name, next.holding // keeps its jobs while it is planned
	if f.calls, f.carried, f.inherited, s.script = next.calls, next.carried, true, s.script[1:]; next.base != nil {
		f.base = *next.base
	}
}

// absorbRepeats gives a large epoch the calls that offered its runs again before it was planned. The loss of a sequencer or
// a long wait makes boats and custodians do that, and those calls would take the place of others in later epochs.
func (s *Sequencer) absorbRepeats(f *flight) {
	taken := map[chunk.Hash]bool{}
	for _, o := range f.taken {
		for _, run := range o.Runs {
			taken[run.Hash] = true
		}
	}
	s.large.queue = slices.DeleteFunc(s.large.queue, func(c *call) bool {
		repeats := len(c.Runs) > 0 && taken[c.Runs[0].Hash] && f.hasTaken(c.Runs)
		if repeats {
			f.calls = append(f.calls, c)
		}
		return repeats
	})
}

// dropScript gives up the inherited epochs that are yet to be cut, and returns their calls.
func (s *Sequencer) dropScript() (calls []*call) {
	script := s.script
	s.script = nil
	for _, next := range script {
		calls = append(calls, next.calls...)
	}
	s.release()
	return calls
}
