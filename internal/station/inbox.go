package station

import (
	"context"
	"errors"
	"io"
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
)

// Every station that holds a handed-over run lists it in its inbox until its
// head holds the run. Normally the station that took the run has it settled. If
// that one vanishes, any other holder does, which is what "handed over" promises.

const (
	inboxPrefix   = "station/inbox/"
	inboxInterval = 2 * time.Second
	// inboxAge is how long a holder leaves a run to the station that took it.
	inboxAge = 5 * time.Second
	// maxDeliveries bounds the inbox's runs being settled at once, by writer.
	maxDeliveries = 16
	// maxLongShots is the same for runs whose past is not ashore. Anyone can make those, so they have slots of their own.
	maxLongShots = 4
	// maxMoves is how often a request leaves a coordinator only because there is a better one.
	maxMoves = 3
	// stuckPatience is how long sorted edits are held for a request that gets nowhere.
	stuckPatience = 2 * time.Minute
)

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

type inbox struct {
	copies inboxCopies

	mu       sync.Mutex
	seen     map[chunk.Hash]time.Time // when the loop first found each run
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
		if !s.holdsRun(ctx, r) {
			return op.BadInput("run %s came without all its chunks", r.Hash.Short())
		}
	}
	// A run can't be applied without the logs that it builds on.
	for _, h := range basesOf(runs) {
		if _, err := s.holdBase(op.WithTimeout(ctx, learnPatience), h, stream.Peer().ID); err != nil {
			return err
		}
	}
	return s.admit(runs)
}

// heldChunks returns those of a run's chunks that the store holds, and whether that is all of them.
func (s *Station) heldChunks(ctx context.Context, h chunk.Hash) (held []chunk.Hash, all bool) {
	c, err := chunk.GetOne(ctx, s.store, h)
	if err != nil {
		return nil, false
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return nil, false
	}
	held = slices.DeleteFunc(slices.Clone(run.Blocks), func(b chunk.Hash) bool { return !s.store.Has(b) })
	return append(held, h), len(held) == len(run.Blocks)
}

func (s *Station) holdsRun(ctx context.Context, r history.Info) bool {
	_, all := s.heldChunks(ctx, r.Hash)
	return all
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
	for await(ctx, inboxInterval, nil, nil) {
		runs, err := s.unsettled(op.WithTimeout(ctx, learnPatience))
		if err != nil {
			s.log.Warn("can't read the inbox", "error", err)
			continue
		}
		groups := s.notInHand(ctx, s.inbox.overdue(runs))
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
				if err := s.deliver(ctx, group); err != nil && ctx.Err() == nil {
					s.log.Warn("handed-over commits are not settled yet", "writer", group[0].Writer, "error", err)
				}
			})
		}
	}
}

// overdue groups by writer the runs that have waited too long with no request of this station's under way.
func (in *inbox) overdue(runs []history.Info) (groups [][]history.Info) {
	in.mu.Lock()
	defer in.mu.Unlock()
	seen, byWriter := map[chunk.Hash]time.Time{}, map[record.Writer][]history.Info{}
	for _, r := range runs {
		if seen[r.Hash] = in.seen[r.Hash]; seen[r.Hash].IsZero() {
			seen[r.Hash] = time.Now()
		}
		byWriter[r.Writer] = append(byWriter[r.Writer], r)
	}
	in.seen = seen
	for w, group := range byWriter { // in random order, so that stuck ones can't keep all the slots
		if in.settling[w] == 0 && time.Since(seen[group[0].Hash]) >= inboxAge {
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

// notInHand returns the groups of runs that the coordinator says it is not
// settling. The others count as newly seen.
func (s *Station) notInHand(ctx context.Context, groups [][]history.Info) (left [][]history.Info) {
	if len(groups) == 0 {
		return nil
	}
	tips := make([]history.Tip, len(groups))
	for i, runs := range groups {
		tips[i] = runs[len(runs)-1].LastTip()
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	inHand, err := link.Call[[]history.Tip, []bool](ctx, s.x.Node, link.Target{ID: s.Coordinator()}, inHandMethod, tips)
	if err != nil || len(inHand) != len(tips) {
		s.log.Warn("can't ask the coordinator after handed-over commits", "error", err)
		return nil
	}
	s.inbox.mu.Lock()
	defer s.inbox.mu.Unlock()
	for i, runs := range groups {
		if inHand[i] {
			s.inbox.seen[runs[0].Hash] = time.Now()
		} else {
			left = append(left, runs)
		}
	}
	return left
}

// deliver has one writer's runs settled. The station that took them may have lost its disk, so they are copied first.
func (s *Station) deliver(ctx context.Context, runs []history.Info) error {
	if _, err := s.copyRuns(ctx, runs); err != nil {
		return err
	}
	o, release, err := s.offerRuns(op.WithTimeout(ctx, buildPatience), runs)
	if err != nil {
		return err
	}
	defer release()
	_, err = s.submit(ctx, settleRequest{Offer: *o, Needs: basesOf(runs)}, nil, func(string) {})
	return err
}

// submit has the coordinator settle a request, whichever station that comes to
// be, and takes in the root. It passes on what the request is waiting for.
// copied, unless it is nil, is closed once the runs are on a second station.
func (s *Station) submit(ctx context.Context, req settleRequest, copied <-chan struct{}, progress func(waiting string)) (settleNotice, error) {
	defer s.inbox.begin(req.Offer.Runs)()
	ctx, patience := op.Wait(op.WithTimeout(ctx, stuckPatience))
	defer patience.End()
	note := func(waiting string) {
		if waiting == "" {
			patience.Advanced()
		}
		s.inbox.note(req.Offer.Runs, waiting)
		progress(waiting)
	}
	for moves := 0; ; {
		coordinator := s.Coordinator()
		answer, err := s.askCoordinator(ctx, coordinator, req, copied, func(waiting string) (stay bool) {
			note(waiting)
			now := s.Coordinator()
			// A request that is getting somewhere leaves only a stand-in, for a station that is back.
			return now == coordinator || waiting == "" && (moves >= maxMoves || !s.outranks(now, coordinator))
		})
		if err == nil && answer.Spreading {
			s.awaitFrames(ctx, *answer.Root)
		}
		if err == nil {
			s.kin.Pedigrees.Add(answer.Root.Hash, answer.Pedigree)
			err = s.learn(ctx, *answer.Root, coordinator)
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, link.ErrTooLarge) {
			return answer, err
		}
		if errors.Is(err, errSuperseded) {
			moves++
		} else {
			s.x.Health.Failed(coordinator)
			note(err.Error())
		}
		if err := op.Sleep(ctx, 50*time.Millisecond); err != nil {
			return answer, err
		}
	}
}

var errSuperseded = errors.New("another station coordinates now")

func (s *Station) askCoordinator(ctx context.Context, coordinator member.ID, req settleRequest, copied <-chan struct{}, stay func(waiting string) bool) (settleNotice, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req.Copying = copied != nil
	stream, err := s.x.Node.Open(ctx, link.Target{ID: coordinator}, settleMethod)
	if err != nil {
		return settleNotice{}, err
	}
	defer stream.Close()
	if err := stream.Send(req); err != nil {
		return settleNotice{}, err
	}
	if req.Copying {
		go func() {
			select {
			case <-copied:
				_ = stream.Send(true) // a failure reaches the reader too
			case <-ctx.Done():
			}
		}()
	}
	return followRequest(stream.Recv, time.Second, stay)
}

// followRequest returns the coordinator's answer. Until then it tells stay, every tick, what the request is waiting for.
func followRequest(recv func(any) error, tick time.Duration, stay func(waiting string) bool) (settleNotice, error) {
	type heard struct {
		settleNotice
		err error
	}
	notices, left := make(chan heard), make(chan struct{})
	defer close(left)
	go func() {
		for {
			var h heard
			h.err = recv(&h.settleNotice)
			select {
			case notices <- h:
			case <-left:
				return
			}
			if h.err != nil {
				return
			}
		}
	}()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for waiting, silent := "", 0; silent < 2*noticeTicks; {
		select {
		case h := <-notices:
			if h.err != nil || h.Root != nil {
				return h.settleNotice, h.err
			}
			waiting, silent = h.Waiting, 0
		case <-ticker.C:
			if silent++; !stay(waiting) {
				return settleNotice{}, errSuperseded
			}
		}
	}
	return settleNotice{}, op.Unreachable("the coordinator has stopped answering")
}
