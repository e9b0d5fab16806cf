package revert

import (
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A Preview says what a revert would do.
type Preview struct {
	Records  int64 `json:"records"`  // that it would edit
	Removed  int64 `json:"removed"`  // of those, that would go
	Restored int64 `json:"restored"` // and that would come back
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

// preview counts a record that an edit ends or brings back. A later turn may take that back.
func (r *reverter) preview(m interim, e record.Edit, by record.Commit) error {
	if !r.options.previews() {
		return nil
	}
	was := m.state.Live()
	err := m.apply(e, by)
	if gained := int64(compareBools(m.state.Live(), was)); m.wasLive {
		r.result.Preview.Removed -= gained
	} else {
		r.result.Preview.Restored += gained
	}
	return err
}

func (r *reverter) finishPreview() error {
	p := &r.result.Preview
	p.Records, p.Empty = r.result.Records, r.out.edits.Rows() == 0
	p.Partial = p.Partial || len(r.plan.carried) > 0
	if r.options.Previewed != nil && *r.options.Previewed != *p {
		return op.BadInput("the records have changed since the preview, so nothing was undone; try again to see what it would do now")
	}
	return nil
}
