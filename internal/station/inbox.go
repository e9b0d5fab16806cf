package station

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/record"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
)

// Every station that holds a handed-over run lists it in its inbox until its
// head holds the run. Normally the station that took the run has it settled. If
// that one vanishes, any other holder does, which is what "handed over" promises.

const (
	inboxPrefix   = "station/inbox/"
	inboxInterval = 2 * time.Second
	// inboxAge is how long the first custodian leaves a run to the station that took it. Each later one waits that long more.
	inboxAge = 5 * time.Second
	// inHandPatience is how long a station leaves a run to another that says it is having it settled.
	inHandPatience = 10 * time.Minute
	// maxDeliveries bounds the inbox's runs being settled at once, by writer.
	maxDeliveries = 16
	// maxLongShots is the same for runs whose past is not ashore. Anyone can make those, so they have slots of their own.
	maxLongShots = 4
)

var inHandMethod = link.Method{Name: "in-hand"}

func relayMethod(bulk bool) link.Method {
	if bulk {
		return link.Method{Name: "relay.bulk", Bulk: true, MaxConcurrent: 1024, MaxBytes: math.MaxInt64, Idle: link.Forever}
	}
	return link.Method{Name: "relay", MaxConcurrent: 1024, MaxBytes: math.MaxInt64, Idle: link.Forever}
}

// A relayed is a run's chunk or block, or a run that has been checked and whose chunks have all been sent.
type relayed struct {
	Chunk []byte        `cbor:"1,keyasint,omitempty"`
	Run   *history.Info `cbor:"2,keyasint,omitempty"`
}

// A sighting is when the inbox first found a run, and since when it has left that to others without a word.
type sighting struct{ first, since time.Time }

type inbox struct {
	copies inboxCopies

	mu       sync.Mutex
	seen     map[chunk.Hash]sighting
	senders  map[chunk.Hash]member.ID // who relayed it
	settling map[record.Writer]int    // requests under way from this station
	waiting  map[record.Writer]string // and why they get nowhere
}

// admit shelves checked runs, and lists them in the inbox, durably.
func (s *Station) admit(runs []history.Info) error {
	var b chunk.Batch
	for _, r := range runs {
		b.Set(inboxPrefix+r.Hash.String(), history.Marshal(r))
	}
	return s.db.ShelveChecked(&b, runs)
}

func (s *Station) serveRelay(ctx context.Context, stream *link.Stream) error {
	defer s.db.Work()()
	var runs []history.Info
	for {
		var m relayed
		if err := stream.Recv(&m); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if m.Run != nil && !m.Run.WellFormed() {
			return op.BadInput("a relayed run is malformed")
		} else if m.Run != nil {
			runs = append(runs, *m.Run)
		} else if err := s.store.PutFrame(chunk.Raw(chunk.New(m.Chunk))); err != nil {
			return err
		}
	}
	for _, r := range runs {
		if !s.custody.HoldsRun(ctx, r) {
			return op.BadInput("run %s came without all its chunks", r.Hash.Short())
		}
	}
	// A run can't be applied without the logs that it builds on.
	if err := s.holdBasesOf(ctx, runs, stream.Peer().ID); err != nil {
		return err
	}
	defer s.inbox.noteSender(runs, stream.Peer().ID)
	return s.admit(runs)
}

// unsettled returns the inbox's runs that the head lacks, and unlists the others.
func (s *Station) unsettled(ctx context.Context) (runs []history.Info, err error) {
	err = history.ScanNotes(s.store, inboxPrefix, func(_ string, r history.Info) error {
		runs = append(runs, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.kin.Remember(runs)
	lacking, _ := s.kin.Lacks(ctx, s.Head(), lastTips(runs)) // if in doubt, a run stays
	stays := map[history.Tip]bool{}
	for _, t := range lacking {
		stays[t] = true
	}
	var b chunk.Batch
	listed := len(runs)
	runs = slices.DeleteFunc(runs, func(r history.Info) bool {
		if !stays[r.LastTip()] {
			b.Delete(inboxPrefix + r.Hash.String())
			s.custody.Settled(r)
		}
		return !stays[r.LastTip()]
	})
	if len(runs) < listed {
		err = s.store.Apply(&b)
	}
	return history.Distinct(runs), err
}

func (s *Station) inboxLoop(ctx context.Context) {
	deliveries, longShots := make(chan struct{}, maxDeliveries), make(chan struct{}, maxLongShots)
	for task.Await(ctx, inboxInterval, nil, nil) {
		runs, err := s.unsettled(op.WithTimeout(ctx, peers.LearnTimeout))
		if err != nil {
			s.log.Warn("can't read the inbox", "error", err)
			continue
		}
		groups := s.notInHand(ctx, s.inbox.overdue(time.Now(), runs, s.inboxAge))
		if len(groups) == 0 {
			continue
		}
		stranded, _, _ := s.stranded(ctx, s.Head(), nil, runs, func(history.Info) bool { return true }) // it only picks the slots
		for _, group := range groups {
			slots := deliveries
			if stranded[group[0].Hash] || !s.holdsBases(ctx, group) {
				slots = longShots
			}
			select {
			case slots <- struct{}{}:
			default:
				continue
			}
			done := s.inbox.begin(group)
			s.spawn(func(ctx context.Context) {
				defer func() { done(); <-slots }()
				if err := s.driver.deliver(op.WithTimeout(ctx, peers.LearnTimeout), group, true, func(epoch.Tell) {}); err != nil && ctx.Err() == nil {
					s.log.Warn("handed-over commits are not settled yet", "writer", group[0].Writer, "error", err)
				}
			})
		}
	}
}

// inboxAge is how long this station leaves a run to others. The custodians take turns, or each would sort and offer them.
func (s *Station) inboxAge(run history.Info) time.Duration {
	return inboxAge * time.Duration(max(slices.Index(s.x.Health.UpFirst(s.roster().Custodians(run.Key())), s.self), 0)+1)
}

// overdue groups by writer the runs that have waited too long with no request of this station's under way.
func (in *inbox) overdue(now time.Time, runs []history.Info, age func(history.Info) time.Duration) (groups [][]history.Info) {
	in.mu.Lock()
	defer in.mu.Unlock()
	seen, byWriter := map[chunk.Hash]sighting{}, map[record.Writer][]history.Info{}
	for _, r := range runs {
		if seen[r.Hash] = in.seen[r.Hash]; seen[r.Hash].first.IsZero() {
			seen[r.Hash] = sighting{now, now}
		}
		byWriter[r.Writer] = append(byWriter[r.Writer], r)
	}
	maps.DeleteFunc(in.senders, func(h chunk.Hash, _ member.ID) bool { return seen[h].first.IsZero() })
	in.seen = seen
	for w, group := range byWriter { // in random order, so that stuck ones can't keep all the slots
		if in.settling[w] == 0 && now.Sub(seen[group[0].Hash].since) >= age(group[0]) {
			groups = append(groups, group)
		}
	}
	return groups
}

// begin notes that this station is having runs settled, until done is called.
func (in *inbox) begin(runs []history.Info) (done func()) {
	count := func(by int) {
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.settling == nil {
			in.settling, in.waiting = map[record.Writer]int{}, map[record.Writer]string{}
		}
		for _, r := range runs {
			if in.settling[r.Writer] += by; in.settling[r.Writer] == 0 {
				delete(in.settling, r.Writer)
				delete(in.waiting, r.Writer)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

func (in *inbox) note(runs []history.Info, waiting string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, r := range runs {
		in.waiting[r.Writer] = waiting
	}
}

// notInHand returns the groups of runs that no other holder says it is having settled.
// The sequencer isn't asked: it would hear of every waiting call again and again.
func (s *Station) notInHand(ctx context.Context, groups [][]history.Info) [][]history.Info {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	questions := map[member.ID][]record.Writer{}
	for _, runs := range groups {
		w := runs[0].Writer
		for _, id := range append(s.roster().Custodians(runs[0].Key()), s.inbox.senderOf(runs)) {
			if id != s.self && !id.IsZero() && !s.x.Health.Down(id) {
				questions[id] = append(questions[id], w)
			}
		}
	}
	var inHand sync.Map
	var wg sync.WaitGroup
	for id, writers := range questions {
		wg.Go(func() {
			writers, _ := link.Call[[]record.Writer, []record.Writer](ctx, s.x.Node, link.Target{ID: id}, inHandMethod, writers)
			for _, w := range writers {
				inHand.Store(w, true)
			}
		})
	}
	wg.Wait()
	return s.inbox.leave(time.Now(), groups, func(w record.Writer) bool {
		_, ok := inHand.Load(w)
		return ok
	})
}

// leave starts the wait again for the groups that are in another's hand, unless they have been here too long. It returns the rest.
func (in *inbox) leave(now time.Time, groups [][]history.Info, inHand func(record.Writer) bool) (left [][]history.Info) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, runs := range groups {
		if first := in.seen[runs[0].Hash].first; inHand(runs[0].Writer) && now.Sub(first) < inHandPatience {
			in.seen[runs[0].Hash] = sighting{first, now}
		} else {
			left = append(left, runs)
		}
	}
	return left
}

// serveInHand returns those of the writers whose commits this station is having settled, and is getting somewhere with.
func (s *Station) serveInHand(_ context.Context, _ member.Member, writers []record.Writer) ([]record.Writer, error) {
	s.inbox.mu.Lock()
	defer s.inbox.mu.Unlock()
	return slices.DeleteFunc(writers, func(w record.Writer) bool { return s.inbox.settling[w] == 0 || s.inbox.waiting[w] != "" }), nil
}

// senderOf returns the station that relayed the last of a writer's runs here, if that is remembered.
func (in *inbox) senderOf(runs []history.Info) member.ID {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.senders[runs[len(runs)-1].Hash]
}

func (in *inbox) noteSender(runs []history.Info, from member.ID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.senders == nil {
		in.senders = map[chunk.Hash]member.ID{}
	}
	for _, r := range runs {
		in.senders[r.Hash] = from
	}
}

// holdsBases reports whether the head is known, from what is at hand, to hold the roots that the runs build on.
func (s *Station) holdsBases(ctx context.Context, runs []history.Info) bool {
	return !slices.ContainsFunc(history.BasesOf(runs), func(h chunk.Hash) bool {
		held := false
		if base, err := history.LoadRoot(ctx, s.store, h); err == nil {
			held, _ = s.kin.AtHand().Contains(ctx, s.Head(), base)
		}
		return !held
	})
}
