package revert

import (
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/model/record"
)

// A Preview says what a revert would do. Its counts are those of the diff from the head to the revert.
type Preview struct {
	Records  int64 `json:"records"`  // that would show otherwise
	Removed  int64 `json:"removed"`  // of those, that would go
	Restored int64 `json:"restored"` // and that would come back
	// Unshown counts the other records in which no edit would make a difference, as another commit's values stand.
	Unshown int64 `json:"unshown,omitempty"`
	// Taxa says that the classification would change.
	Taxa bool `json:"taxa,omitempty"`
	// Empty says that its commit would have no edits. One that changes no record may still note that rows can be imported again.
	Empty bool `json:"empty,omitempty"`
	// Partial says that some of what is to be undone would stay. A record is also listed as left if only others' values stay.
	Partial bool `json:"partial,omitempty"`
}

func (o Options) previews() bool { return o.DryRun || o.Previewed != nil }

// keepsSome reports whether any of the target's change outlasts a restoration, which may be nil.
func (u undoing) keepsSome(r *record.Restoration) bool {
	if r != nil {
		u.now = u.now.after(r)
	}
	return u.crowded || u.before.live() != u.now.live() || slices.ContainsFunc(disagreeing(u.before, u.after), func(name record.Name) bool {
		return isField(name) && u.stands(name) || u.stillShows(name) && looksAlike(u.after, u.now, name)
	})
}

// preview counts a record as an edit will leave it, in place of how the earlier turns have.
func (r *reverter) preview(m *interim, e record.Edit, by record.Commit) error {
	if !r.options.previews() {
		return nil
	}
	p := &r.result.Preview
	if record.IsTaxon(e.ID) {
		p = &r.taxa
	}
	if m.changed {
		p.add(*m, -1)
	} else {
		m.atHead = m.state
	}
	next := *m
	err := next.apply(e, by)
	m.showed = m.showed || !view.ShowSame(m.state, next.state)
	next.showed = m.showed
	p.add(next, 1)
	return err
}

// add counts a record n times. What a crowded one will show is not known, so that is taken to differ.
func (p *Preview) add(m interim, n int64) {
	switch was, is := m.atHead.Live(), m.state.Live(); {
	case was && !is:
		p.Records, p.Removed = p.Records+n, p.Removed+n
	case is && !was:
		p.Records, p.Restored = p.Records+n, p.Restored+n
	case m.state.Crowded() || !view.ShowSame(m.atHead, m.state):
		p.Records += n
	case !m.showed:
		p.Unshown += n
	}
}

func (r *reverter) finishPreview() error {
	p := &r.result.Preview
	p.Taxa, p.Empty = r.taxa.Records > 0, r.out.edits.Rows() == 0
	p.Partial = p.Partial || len(r.plan.carried) > 0
	if r.options.Previewed != nil && *r.options.Previewed != *p {
		return op.BadInput("the records have changed since the preview, so nothing was undone; try again to see what it would do now")
	}
	return nil
}
