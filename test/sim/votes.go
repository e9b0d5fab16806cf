package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
)

// heartbeatInterval is how often a station tells some other of its heads and roster.
const heartbeatInterval = time.Second

func (p *process) seemsDown(id member.ID) bool { return !p.inReach(p.w.station(id)) }

type savedPast struct {
	at time.Duration
	quorum.Past
}

func (st *station) past() quorum.Past {
	if len(st.pasts) == 0 {
		return quorum.Past{}
	}
	return st.pasts[len(st.pasts)-1].Past
}

func (p *process) startWitness() {
	upFirst := func(ids []member.ID) []member.ID {
		return append(slices.DeleteFunc(slices.Clone(ids), p.seemsDown), ids...)
	}
	config := quorum.Config{Self: p.id, Past: p.past(), Heads: func() []history.Root { return p.heads }, UpFirst: upFirst}
	config.Restored = func() bool { return p.restored }
	p.witness = quorum.NewWitness(config, p.roster.forQuorum(p.id))
	held := len(p.pasts) >= p.markerPasts && !slices.ContainsFunc(p.marker.Heads, func(root history.Root) bool { return !p.knows(root) })
	p.witnessDoes(p.witness.Start(0, int64(p.w.now)+1, p.marker, held))
}

func (p *process) witnessDoes(actions []quorum.Action) {
	for _, action := range actions {
		p.w.record(p.station, ">", action)
		switch a := action.(type) {
		case quorum.SaveMarker:
			p.marker, p.markerPasts, p.restored = a.Marker, len(p.pasts), false
		case quorum.EraseMarker:
			p.marker = quorum.RestartMarker{}
		case quorum.SavePast:
			p.pasts = append(p.pasts, savedPast{p.w.now, a.Past})
			p.markerPasts = len(p.pasts)
		case quorum.Recall:
			p.recall(a)
		case quorum.Cast:
			cast := p.ballots[a.Vote]
			delete(p.ballots, a.Vote)
			p.after(0, func() { cast(a.Ballot) })
		}
	}
}

func (p *process) recall(call quorum.Recall) {
	p.request(p.w.station(call.To), 0, stallTimeout, func(q *process, reply reply) {
		known, actions := q.witness.Recollect(q.clock(), call.Lives)
		q.witnessDoes(actions)
		heads, roster := q.heads, q.roster
		reply(0, func() {
			p.takeRoster(roster)
			p.learn(heads, func() { p.witnessDoes(p.witness.Recalled(p.clock(), call, known, true)) })
		})
	}, func() { p.witnessDoes(p.witness.Recalled(p.clock(), call, quorum.Recollection{}, false)) })
}

func (p *process) takeRoster(r *roster) {
	if r.version > p.roster.version {
		p.roster = r
		p.witnessDoes(p.witness.SetRoster(p.clock(), r.forQuorum(p.id)))
		p.step(epoch.RosterChanged{Roster: r})
		clear(p.holds)
		p.saidAfresh = false
	}
}

// knows reports whether some head holds a root.
func (st *station) knows(root history.Root) bool {
	m := st.w.model
	return slices.ContainsFunc(st.heads, func(head history.Root) bool { return m.commitsOf(head).holds(m.commitsOf(root)) })
}

// learn saves roots among the heads.
func (p *process) learn(roots []history.Root, then func()) {
	if !slices.ContainsFunc(roots, func(root history.Root) bool { return !p.knows(root) }) {
		then()
		return
	}
	p.onDisk(func() {
		p.addHeads(roots)
		then()
	})
}

// addHeads puts each root that is news in the place of the first head that it holds.
func (st *station) addHeads(roots []history.Root) {
	m := st.w.model
	for _, root := range roots {
		if st.knows(root) {
			continue
		}
		var heads []history.Root
		for _, head := range append(slices.Clone(st.heads), root) {
			if m.commitsOf(root).holds(m.commitsOf(head)) {
				head = root
			}
			if !slices.Contains(heads, head) {
				heads = append(heads, head)
			}
		}
		st.store(m.byHash[root.Hash])
		if st.saveHeads(heads); st.process != nil {
			p := st.process
			p.do(func() {
				p.step(epoch.HeadsChanged{Heads: st.heads})
				p.learned(root)
			})
		}
	}
}

func (p *process) heartbeat() {
	p.tell(p.w.station(pick(p.w.dice, p.roster.ids...)))
	p.after(heartbeatInterval, p.heartbeat)
}

// tell swaps heads and rosters with a station, if either has news.
func (p *process) tell(st *station) {
	heads, roster := p.heads, p.roster
	if roster == st.roster && slices.Equal(heads, st.heads) {
		return
	}
	p.request(st, 0, stallTimeout, func(q *process, reply reply) {
		q.takeRoster(roster)
		q.learn(heads, func() {})
		heads, roster := q.heads, q.roster
		reply(0, func() {
			p.takeRoster(roster)
			p.learn(heads, func() {})
		})
	}, func() {})
}

// vote follows the steps in the documentation of package quorum, and then broadcasts the root.
func (p *process) vote(v epoch.Vote, frames []*item) {
	roster, lives := p.roster.forQuorum(p.id), p.witness.Lives()
	tally := quorum.NewTally(quorum.Proposal{Self: p.id, Roster: roster, Askers: v.Askers, Bytes: len(v.Flights) * p.w.costs.segmentBytes, Down: p.seemsDown})
	answered := false
	decide := func() {
		outcome, clear := tally.Outcome()
		if !clear || answered {
			return
		}
		answered = true
		p.w.noteVote(v.Root, outcome)
		p.step(epoch.Voted{Number: v.Number, Safe: outcome.Safe, Fresh: outcome.Fresh, Hopeful: outcome.Hopeful})
		if len(v.Flights) > 0 {
			for _, id := range p.roster.ids {
				p.broadcast(p.w.station(id), v)
			}
		}
	}
	for _, id := range tally.Audience() {
		p.request(p.w.station(id), 0, quorum.VoteTimeout, func(q *process, reply reply) {
			q.store(frames...)
			q.hearSome(v)
			q.serveVote(v.Root, roster.Witnesses, lives, func(b quorum.Ballot) {
				reply(0, func() {
					p.learn(b.Beyond, func() {
						tally.Count(id, b)
						p.witnessDoes(p.witness.Meet(p.clock(), b.Lives))
						decide()
					})
				})
			})
		}, func() {
			tally.Fail(id)
			decide()
		})
	}
}

// broadcast gives a station a root that has been voted on.
func (p *process) broadcast(st *station, v epoch.Vote) {
	p.request(st, 0, stallTimeout, func(q *process, reply reply) {
		q.hearSome(v)
		q.learn([]history.Root{v.Root}, func() {})
		reply(0, func() {})
	}, func() {})
}

// hearSome takes the locations and the bases that come with a root, which may be lost on their own.
func (p *process) hearSome(v epoch.Vote) {
	if !p.w.chance(10 * p.w.noise.lost) {
		p.hear(v.Locations)
		p.bases = append(p.bases, v.Bases...)
	}
}

func (p *process) serveVote(root history.Root, witnesses []member.ID, lives quorum.Lives, cast func(quorum.Ballot)) {
	m := p.w.model
	p.learn([]history.Root{root}, func() {
		p.votes++
		p.ballots[p.votes] = func(b quorum.Ballot) {
			b.Beyond = slices.DeleteFunc(slices.Clone(p.heads), func(head history.Root) bool { return m.commitsOf(root).holds(m.commitsOf(head)) })
			cast(b)
		}
		p.witnessDoes(p.witness.Vote(p.clock(), p.votes, witnesses, lives))
	})
}
