package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
)

// A station that keeps showing a symptom (symptoms.go, patience.go) is benched: other custodians are given its work, it gets no more,
// and every station asks it last. It stays up, and its results still count. So benching needs no search or repair,
// and no replay of any epoch that is remembered. It can thus be far quicker than taking a station for down.
// A sequencer that benches itself gives up the lead.
//
// Work that is done again slows other stations, which must not be benched in turn. So there are only a few seats, each
// is given out once in seatTime, and none is while many stations ail. See journal/benching.md.

const (
	// seatTime is about as long as a large epoch takes.
	seatTime = 30 * time.Second
	// A station that was silent returns after briefRest without a symptom. A slow one may show none while it is idle,
	// and so needs firstRest. The rest doubles each time, up to longestRest, until the station has worked for that long.
	briefRest   = time.Second
	firstRest   = seatTime
	longestRest = 5 * time.Minute
	// absentRest outlasts the time in which the stations' links give up on one that was lost with the last sequencer.
	absentRest = 10 * time.Second
)

// seatsFor returns how many of so many stations may be benched at once: 2%, but two if that leaves a third of the fleet.
func seatsFor(stations int) int { return max(stations/50, min(stations/3, 2)) }

// mostAiling returns how many of so many stations may show a symptom before it is taken for the fleet's load.
func mostAiling(stations int) int { return max(seatsFor(stations), stations/8) }

// A bench is what the sequencer remembers of benching, apart from each station's seat.
type bench struct {
	usual    norms
	patience patience
	shown    epoch.Bench // as the stations were told
}

// A seat is one station's place on the bench.
type seat struct {
	benched   epoch.Slowness
	benchedAt epoch.Time
	seatedTo  epoch.Time // until when it takes up a seat, even if it has returned
	withMany  bool       // it takes up none, as it fell silent with its site, or with a crowd
	absent    bool       // it has not attached since the term began
	rest      time.Duration
	ailedAt   epoch.Time // when it last showed a symptom on the bench
}

func (f *fleet) Benched(id member.ID) epoch.Slowness {
	if st := f.stations[id]; st != nil {
		return st.benched
	}
	return 0
}

// reviewBench is called at each tick.
func (s *Sequencer) reviewBench() {
	var judged []*station
	for _, st := range s.listed() {
		if st.symptom = 0; st.attached && st.pulsing {
			judged = append(judged, st)
		} else if !st.up {
			st.seatedTo = 0 // that was no false suspicion
		}
	}
	// Among three, each holds all segments, and two must agree for anything to be saved.
	if s.usual = (norms{}); len(judged) > member.MinCopies {
		s.noteSymptoms(judged)
		s.benchSilentSites(judged)
		s.benchSilentCrowd(judged)
		s.benchWorst(judged)
	}
	for _, st := range s.listed() {
		if st.benched != 0 {
			s.reviewSeat(st)
		}
	}
	s.showBench()
}

// benchSilentSites needs no seats. Overload doesn't silence all of one site, and only that.
func (s *Sequencer) benchSilentSites(stations []*station) {
	if !slices.ContainsFunc(stations, func(st *station) bool { return st.symptom == epoch.Silent && st.benched == 0 }) {
		return
	}
	heard, size := map[string]bool{}, map[string]int{}
	for _, st := range stations {
		site := s.roster.SiteOf(st.id)
		heard[site], size[site] = heard[site] || st.symptom != epoch.Silent, size[site]+1
	}
	silent := slices.DeleteFunc(slices.Clone(stations), func(st *station) bool {
		site := s.roster.SiteOf(st.id)
		return heard[site] || size[site] == 1
	})
	for _, st := range silent {
		if 2*len(silent) < len(stations) && st.benched == 0 {
			s.seatStation(st, epoch.Silent)
			st.withMany = true
		}
	}
}

// benchAbsent is for a large fleet that has lost its sequencer. The stations' links take much longer to give up on
// that one, or on a site that was lost with it, and nobody should wait for those meanwhile.
func (s *Sequencer) benchAbsent(ids []member.ID) {
	for _, id := range ids {
		if s.Size() > member.SmallFleet && s.Benched(id) == 0 {
			s.station(id).seat = seat{benched: epoch.Silent, absent: true, ailedAt: s.now, rest: member.Slack(s.Size()) + absentRest}
		}
	}
	s.showBench()
}

// benchWorst gives the free seats to those that have ailed longest.
func (s *Sequencer) benchWorst(stations []*station) {
	var due []*station
	free, ailing, thin := seatsFor(len(stations)), 0, 0
	deaf := s.station(s.self).ailing > 0 // so others' silence may be its own doing
	for _, st := range stations {
		if st.benched != 0 && !st.withMany || s.now < st.seatedTo {
			free--
		}
		if st.benched == epoch.ThinLink {
			thin++
		}
		// Stations that fall silent together reach the limit up to a pulse apart.
		quiet := st.quiet > s.usual.silence-epoch.PulseInterval && st.id != s.self
		if st.benched != 0 || quiet && deaf {
			continue
		}
		if st.symptom != 0 || quiet {
			ailing++
		}
		if s.isDue(st) {
			due = append(due, st)
		}
	}
	if ailing > mostAiling(len(stations)) {
		return
	}
	slices.SortStableFunc(due, func(a, b *station) int { return cmp.Compare(b.ailing+b.quiet, a.ailing+a.quiet) })
	for _, st := range due {
		if st.symptom != epoch.Silent && s.bearsAnother(st.id) {
			continue
		}
		// The sequencer's thin link may have filled the seats with stations that only seemed silent or, if it is late
		// to most, thin. It gets only one seat more, or the lead would go round a fleet whose links are all thin.
		seats := seatsFor(len(stations))
		excused := st.id == s.self && st.symptom == epoch.ThinLink && (thin < seats || thin == seats && s.isChoked(st.pulse))
		if s.now >= st.seatedTo && !excused {
			if free--; free < 0 {
				continue
			}
		}
		s.seatStation(st, st.symptom)
		st.seatedTo = s.now + seatTime
	}
}

// bearsAnother reports whether a station of a large fleet shares a group with one that is benched. It then has that one's work, or serves the
// old segments to those that do, which explains any slowness. To bench it would pass twice the load on to the next. See journal/full-size-stall.md.
func (s *Sequencer) bearsAnother(id member.ID) bool {
	benched := func(other member.ID) bool { return other != id && s.Benched(other) != 0 }
	return s.Size() >= member.LargeFleet && id != s.self && slices.ContainsFunc(s.groups, func(group []member.ID) bool {
		return slices.Contains(group, id) && slices.ContainsFunc(group, benched)
	})
}

func (s *Sequencer) isDue(st *station) bool {
	couldLead := func(other *station) bool {
		return other != st && other.attached && other.ready && other.benched == 0 && !s.PassedOver(other.id)
	}
	return s.hasLasted(st) && (st.id != s.self || slices.ContainsFunc(s.listed(), couldLead))
}

func (s *Sequencer) seatStation(st *station, why epoch.Slowness) {
	if s.now-st.ailedAt > st.rest+longestRest {
		st.rest = 0
	}
	least := firstRest
	if why == epoch.Silent {
		least = briefRest
	}
	st.seat = seat{benched: why, benchedAt: s.now, ailedAt: s.now, rest: min(max(2*st.rest, least), longestRest)}
	if why == epoch.Outvoted {
		st.rest = culpritTime
	}
}

// stillAils reports whether a benched station's rest begins again. That takes as much as would bench it: a busy station has
// a bad pulse now and then. Nor does a slow processor or disk keep it out of reach for a link that has recovered.
func (st *station) stillAils() bool {
	if st.symptom == epoch.Silent {
		return true
	}
	return st.symptom != 0 && st.ailing >= benchAfter && (st.benched != epoch.ThinLink || st.thin)
}

// reviewSeat takes a benched station's work away, or lets it return.
func (s *Sequencer) reviewSeat(st *station) {
	if st.stillAils() {
		st.ailedAt = s.now
	}
	if st.symptom.OutOfReach() && !st.benched.OutOfReach() && s.isDue(st) {
		st.benched, st.benchedAt = st.symptom, s.now
	} else if st.benched == epoch.Silent && st.symptom != epoch.Silent && s.isDue(st) {
		st.benched, st.rest = st.symptom, max(st.rest, firstRest) // which is why it seemed silent
	}
	if st.benchedAt == s.now {
		s.tellAll(func(a *assembler.Assembler) { a.Benched(s.now, st.id, st.benched) })
	}
	if s.now-st.ailedAt >= st.rest || st.benched == epoch.Silent && !st.up && !st.absent {
		if st.benched = 0; st.attached {
			s.tellAll(func(a *assembler.Assembler) { a.Returned(s.now, st.id) })
		}
	}
}

// showBench tells every station of a change.
func (s *Sequencer) showBench() {
	list := epoch.Bench{}
	for _, st := range s.listed() {
		if st.benched != 0 {
			list = append(list, epoch.Benched{Station: st.id, Why: st.benched})
		}
	}
	if slices.Equal(list, s.shown) {
		return
	}
	if s.shown = list; s.term != nil && len(s.unsealed()) > 0 {
		s.sendMuster(false) // or the partner would take one that is down for one that has returned
	}
	for _, st := range s.listed() {
		if st.attached {
			s.send(st.id, epoch.Down{Bench: &list})
		}
	}
}

// attachToBench takes a station's hello. Those that an earlier sequencer has found slow stay benched, on their own word or this station's.
// Anyone's word does for one that has given up the lead and is yet to attach, as this station may not have heard why.
func (s *Sequencer) attachToBench(st *station, hello epoch.Hello) {
	st.pulsing, st.quiet, st.ailing, st.lasted = false, 0, 0, 0
	if st.absent || st.benched == epoch.Outvoted && len(hello.Bench) == 0 { // it has restarted, and may have been repaired
		st.seat = seat{}
	}
	for _, b := range hello.Bench {
		believed := b.Station == st.id || st.id == s.self || !s.Up(b.Station) && slices.Contains(s.above(), b.Station)
		if b.Why == epoch.Outvoted { // which lasts long, and only a sequencer is
			believed = believed && slices.Contains(s.above(), b.Station)
		}
		if believed && b.Why != epoch.Silent && s.Benched(b.Station) == 0 && s.now-s.began < seatTime {
			s.seatStation(s.station(b.Station), b.Why)
		}
	}
	if s.showBench(); !slices.Equal(hello.Bench, s.shown) {
		s.send(st.id, epoch.Down{Bench: new(append(epoch.Bench{}, s.shown...))})
	}
}
