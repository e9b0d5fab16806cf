// Package publish keeps a second, public atlas, which shows what this one does, under its rules.
//
// All that is secret stays on this side. The public atlas is only read by [Show], and given finished records by [Take], so
// none of its commits, chunks or scratch files can hold a secret. What goes follows from the two atlases alone, and whatever
// is in doubt is hidden or refused. journal/publishing.md and journal/failing-closed.md have the reasons.
package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
	"tidewater/internal/store/extsort"
)

// A Public is the atlas that is published to, at a fresh root. The zero value stands for a new one, in a dry run.
type Public struct {
	Atlas, Root string
	Last        Stamp // of its last publication
	// Show is [Show] there.
	Show func(ctx context.Context, o ShowOptions, w io.Writer) error
	// Take is [Take] there. It returns the root after that.
	Take func(ctx context.Context, stream io.Reader, o TakeOptions) (root string, err error)
}

// A Request is one publication.
type Request struct {
	Atlas  string // the source's id
	Source history.Named
	// IsChosen says that the user has named the source, IsBehind that it lacks some of the last one, and IsStale that it is
	// the head of a peer that doesn't follow the stations, and lacks some of what they have.
	IsChosen, IsBehind, IsStale bool
	// IsRestored says that this peer is the only station, and may have had later rules since its backup.
	IsRestored bool
	// Newest are the other versions whose records and classifications protect. The last is fresh, if the source is not.
	Newest  []history.Version
	Edition rulebook.Edition
	Rules   *rules.Rules // of that edition
	Flaw    error        // of those rules, for which nothing may be published
	Clock   time.Time    // of another machine; zero if there is none to ask
	To      Public

	Accept         []string // the names that refusals have given
	DryRun, Anyway bool
}

// Totals count the source's records.
type Totals struct {
	Records     int64 `json:"records"` // that the public atlas shows
	Withheld    int64 `json:"withheld"`
	Generalized int64 `json:"generalized"` // among Records
}

// A Result describes a publication, or what one would do.
type Result struct {
	Root   string `json:"root"`   // of the public atlas
	Source string `json:"source"` // the root that it shows
	Serial uint64 `json:"serial"` // of the rules
	Totals
	// Added, Changed and Removed count what the commit does to public records.
	Added   int64 `json:"added"`
	Changed int64 `json:"changed"`
	Removed int64 `json:"removed"`
	// Read counts the source's records that were judged: all, or only those of the difference.
	Read int64 `json:"read"`
	// Breaches are those of the records that go.
	Breaches *rules.Breaches `json:"breaches,omitempty"`
	// Exposed counts the records of which the public history has what the rules now hide.
	Exposed int64 `json:"exposed,omitempty"`
	// Released counts the records that become more exact than the public history has them, which must be accepted.
	Released int64 `json:"released,omitempty"`
	// Idle names the rules that match no record, for which the publication is refused.
	Idle []string `json:"idle,omitempty"`
	// Unplaced says that records are generalized because the classification lacks their names.
	Unplaced bool `json:"unplaced,omitempty"`
	// Held names what stays withheld although its embargo has ended by this machine's clock, as no other says so.
	Held []string `json:"held,omitempty"`
	// Doubt says that the rules have a rival, so that what either hides is hidden.
	Doubt string `json:"doubt,omitempty"`
	// Behind says that the source is a head which lacks some of what the stations have.
	Behind bool `json:"behind,omitempty"`
}

// A run is one try at a publication.
type run struct {
	Request
	db     *atlas.DB
	last   Note
	stamp  Stamp
	result Result

	policy    *policy
	taxa      *protection
	origins   *origins
	occasions *occasions
	traces    *traces
	later     *extsort.Set // see readLater
	was, want *rows        // as the public atlas has them, and as it is to
	whole     bool         // they have every record

	// What stands against it.
	incomplete                    string
	released, pointedOut, revived finding
}

// errWhole ends a try that has read only the difference.
var errWhole = errors.New("every record must be read")

// Run makes the public atlas show what the source does. If it refuses with ErrBadInput, it may return a result too, and
// has changed nothing but to withdraw what the rules withhold.
func Run(ctx context.Context, db *atlas.DB, q Request) (Result, error) {
	if q.Edition.Serial < q.To.Last.Serial {
		return Result{}, op.BadInput("the public atlas was last published under rules of serial %d, and the highest here have serial %d, "+
			"so nothing was published; if the later ones are lost, commit them again until their serial is as high", q.To.Last.Serial, q.Edition.Serial)
	} else if q.IsRestored {
		return Result{}, op.Unreachable("this folder was copied or restored, so the atlas may have later rules, and nothing was published; " +
			"if it has no other station, check the rules, and run `tidewater repair --accept-loss`")
	}
	result, err := newRun(db, q).try(ctx, (*run).readDifference)
	if errors.Is(err, errWhole) {
		result, err = newRun(db, q).try(ctx, (*run).readWhole)
	}
	return result, err
}

func newRun(db *atlas.DB, q Request) *run {
	space, h := db.Config().Space, newHasher(q.Edition.IDKey, q.To.Atlas)
	r := &run{Request: q, db: db, later: space.NewSet(), was: newRows(space), want: newRows(space)}
	r.last, _, _ = history.ReadMeta[Note](db.Reader().Store, notePrefix+q.To.Atlas) // without it, all is read
	r.result = Result{Root: q.To.Root, Source: q.Source.Hash.String(), Serial: q.Edition.Serial, Behind: q.IsStale}
	r.stamp = Stamp{Atlas: q.Atlas, Serial: q.Edition.Serial, Source: r.result.Source}
	if q.Clock.IsZero() { // an embargo that had ended when the rules were committed is none
		q.Clock = time.UnixMilli(q.Edition.Time)
	}
	r.stamp.Ended, r.result.Held = endedBy(q.Rules.Withhold, q.To.Last.Ended, db.Config().Now(), q.Clock)
	r.policy = newPolicy(q.Rules, r.stamp.Ended, h)
	r.taxa = newProtection(db.Views, q.Rules, r.versions()[len(q.Newest)])
	r.origins = newOrigins(db, q.Source.Version)
	r.occasions, r.traces = newOccasions(r.policy.datasets.ruleSets), &traces{hasher: h, byKey: map[key]trace{}}
	return r
}

// hasNewRules reports whether nothing has been published in full under these.
func (r *run) hasNewRules() bool { return r.Edition.Serial > r.To.Last.Serial || r.To.Last.Withdraws }

func (r *run) versions() []history.Version {
	return append([]history.Version{r.Source.Version}, r.Newest...)
}

func (r *run) try(ctx context.Context, read func(*run, context.Context) error) (Result, error) {
	edits, withdrawals := r.db.Config().Space.NewSet(), r.db.Config().Space.NewSet()
	for _, set := range []*extsort.Set{edits, withdrawals, r.later, r.was.Set, r.want.Set} {
		defer set.Close()
	}
	err := read(r, ctx)
	if err == nil {
		err = r.compare(ctx, edits, withdrawals)
	}
	if err != nil {
		return Result{}, err
	}
	r.was.Close()
	r.want.Close()
	r.result.Exposed += r.pointedOut.count()
	r.result.Released, r.result.Unplaced = r.released.count(), len(r.taxa.unplaced) > 0
	if refusals := r.refusals(); len(refusals) > 0 {
		return r.result, r.refuse(ctx, refusals, withdrawals)
	} else if r.DryRun {
		return r.result, nil
	}
	return r.result, r.commit(ctx, edits)
}

// refuse withdraws what the rules withhold, as no refusal may keep that public.
func (r *run) refuse(ctx context.Context, refusals []string, withdrawals *extsort.Set) error {
	outcome := "nothing was published"
	if n := withdrawals.Rows(); n > 0 && !r.DryRun {
		stamp := r.stamp
		stamp.Source, stamp.Withdraws = r.To.Last.Source, true
		if err := r.give(ctx, withdrawals, TakeOptions{Message: stamp.String()}); err != nil {
			return err
		}
		outcome = fmt.Sprintf("what the rules withhold was withdrawn from %d of the public records, though their history keeps it; nothing else was published", n)
	}
	return op.BadInput("%s, as %s", outcome, strings.Join(refusals, ". Also, "))
}

// commit may be killed at any point. The note then names another root than the public atlas has, so the next run reads every record.
func (r *run) commit(ctx context.Context, edits *extsort.Set) error {
	last := r.To.Last
	o := TakeOptions{Message: r.stamp.String(), Classification: r.whole, EvenIfEmpty: r.hasNewRules() || r.stamp.Ended > last.Ended || r.IsBehind}
	if r.whole || edits.Rows() > 0 || o.EvenIfEmpty {
		if err := r.give(ctx, edits, o); err != nil {
			return err
		}
	}
	if r.result.Root != r.To.Root {
		last = r.stamp
	}
	if err := r.note(ctx, last); err != nil {
		return fmt.Errorf("the root is published, but `review` won't start from it until you publish again: %w", err)
	}
	return nil
}

func (r *run) give(ctx context.Context, edits *extsort.Set, o TakeOptions) error {
	o.Parent = r.To.Root
	return piped(func(w io.Writer) error { return r.send(ctx, w, edits, o) }, func(frames io.Reader) (err error) {
		r.result.Root, err = r.To.Take(ctx, frames, o)
		return err
	})
}
