package transfer

import (
	"slices"

	"tidewater/internal/net/member"
)

// A rota takes segments from one source to the next. What a source leaves goes on as soon as that has answered, whatever the
// others do. A busy one may take a whole stage of an epoch to answer, and nearly every station has such a one among its sources.
type rota struct {
	sources func(anchor []byte) []member.ID
	lacks   func(wantedSegment) bool
	usable  func(member.ID) bool
	ask     func(member.ID, []wantedSegment) error // alone runs in other goroutines, one at a time for each source
	failed  func(member.ID, error)

	waiting map[member.ID][]errand
}

// An errand is a segment, and how many of its sources it has been through.
type errand struct {
	wantedSegment
	turn int
}

// run returns when no segment that is lacking has a source left.
func (r *rota) run(wanted []wantedSegment) {
	type answer struct {
		source  member.ID
		errands []errand
		err     error
	}
	r.waiting = map[member.ID][]errand{}
	for _, w := range wanted {
		r.passOn(errand{w, 0})
	}
	answers, asked := make(chan answer), map[member.ID]bool{}
	for len(r.waiting)+len(asked) > 0 {
		for id := range r.waiting {
			if !asked[id] && len(asked) < sourcesAtOnce {
				errands, batch := r.take(id)
				asked[id] = true
				go func() { answers <- answer{id, errands, r.ask(id, batch)} }()
			}
		}
		a := <-answers
		if delete(asked, a.source); a.err != nil {
			r.failed(a.source, a.err)
			a.errands = slices.Concat(a.errands, r.waiting[a.source])
			delete(r.waiting, a.source)
		}
		for _, e := range a.errands {
			e.turn++
			r.passOn(e)
		}
	}
}

// passOn has a segment wait for its next source, if it needs and has one.
func (r *rota) passOn(e errand) {
	if !r.lacks(e.wantedSegment) {
		return
	}
	for ids := r.sources(e.Segment.Anchor); e.turn < len(ids); e.turn++ {
		if id := ids[e.turn]; r.usable(id) {
			r.waiting[id] = append(r.waiting[id], e)
			return
		}
	}
}

// take returns the next request for a source.
func (r *rota) take(source member.ID) (errands []errand, batch []wantedSegment) {
	errands = r.waiting[source]
	if delete(r.waiting, source); len(errands) > copyBatch {
		errands, r.waiting[source] = errands[:copyBatch], errands[copyBatch:]
	}
	for _, e := range errands {
		batch = append(batch, e.wantedSegment)
	}
	return errands, batch
}
