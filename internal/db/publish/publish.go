// Package publish keeps a second, public atlas, which shows what this one does, under its rules.
//
// All that is secret stays on this side. The public atlas is only read, and given finished records by [Take], so none of
// its commits, chunks or scratch files can hold a secret. journal/publishing.md has the reasons.
package publish

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
	"tidewater/internal/store/extsort"
)

// A Public is the atlas that is published to, as it was when the publication began.
type Public struct {
	Atlas, Root string
	// Serial returns that of the rules of its last publication, or refuses an atlas that has had none, and isn't new.
	Serial func(ctx context.Context) (uint64, error)
	// Each passes f the id and the fields of each of its records.
	Each func(ctx context.Context, f func(id, fields []byte) error) error
	// Take is [Take] there. It returns the root after that.
	Take func(ctx context.Context, stream io.Reader, o TakeOptions) (root string, err error)
}

// A Request is one publication.
type Request struct {
	Source history.Named
	// Newest may have a later classification than the source, or later protected records. Then both protect.
	Newest  history.Named
	Edition rulebook.Edition
	Rules   *rules.Rules // of that edition; nil for none
	To      Public
	Message string // of the commit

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
	// Read counts the source's records that were judged: all, or only those of the difference, of its events and of pending commits.
	Read int64 `json:"read"`
	// Breaches are those of the records that go.
	Breaches *rules.Breaches `json:"breaches,omitempty"`
	// Exposed is above 0 if the public history has what the rules now hide, and counts at least some of those records.
	Exposed int64 `json:"exposed,omitempty"`
	// Released counts the generalized records that have become exact. The public history can link the two forms.
	Released int64 `json:"released,omitempty"`
	// Idle names the rules that match no record, and so may be misspelt. It is known only if all records were read.
	Idle []string `json:"idle,omitempty"`
	// Unplaced says that the classification lacks some records' names, which may lie in a protected taxon.
	Unplaced bool `json:"unplaced,omitempty"`
}

// A run is one try at a publication.
type run struct {
	Request
	db     *atlas.DB
	last   Note
	result Result

	members   *hashSet // see datasets
	policy    *policy
	taxa      *protection
	origins   *origins
	occasions *occasions
	// was and want hold rows by public id: as the public atlas has them, and as it is to.
	was, want *extsort.Set
	whole     bool // they have every record
}

// errWhole ends a try that has read only the difference.
var errWhole = errors.New("every record must be read")

// Run makes the public atlas show what the source does. With ErrBadInput for breaches it returns a result too.
func Run(ctx context.Context, db *atlas.DB, q Request) (Result, error) {
	last, _, err := history.ReadMeta[Note](db.Reader().Store, notePrefix+q.To.Atlas)
	if err = history.SkipUnreadable(err); err != nil {
		return Result{}, err
	}
	if last.Root == "" || last.Root != q.To.Root { // to read a log takes as long as to read its commits
		if last.Serial, err = q.To.Serial(ctx); err != nil {
			return Result{}, err
		}
	}
	if q.Edition.Serial < last.Serial {
		return Result{}, op.BadInput("the public atlas was last published under rules of serial %d, and the highest here have serial %d, "+
			"so nothing was published; if the later ones are lost, commit them again until their serial is as high", last.Serial, q.Edition.Serial)
	}
	q.Rules = cmp.Or(q.Rules, new(rules.Rules))
	result, err := newRun(db, q, last).try(ctx, (*run).readDifference)
	if errors.Is(err, errWhole) {
		result, err = newRun(db, q, last).try(ctx, (*run).readWhole)
	}
	return result, err
}

func newRun(db *atlas.DB, q Request, last Note) *run {
	r := &run{Request: q, db: db, last: last, was: db.Config().Space.NewSet(), want: db.Config().Space.NewSet()}
	r.result = Result{Root: q.To.Root, Source: q.Source.Hash.String(), Serial: q.Edition.Serial}
	r.members = &hashSet{store: db.Reader().Store, prefix: membersPrefix + q.To.Atlas + "/"}
	r.policy = newPolicy(q.Rules, db.Config().Now(), newHasher(q.Edition.IDKey, q.To.Atlas), r.members)
	r.taxa = newProtection(db.Views, q.Rules.Generalize, last.Placed, q.Source.Version, q.Newest.Version)
	r.origins = newOrigins(db, q.Source.Version, q.Message)
	r.occasions = newOccasions(db.Reader().Store, q.To.Atlas)
	return r
}

func (r *run) try(ctx context.Context, read func(*run, context.Context) error) (Result, error) {
	edits := r.db.Config().Space.NewSet()
	defer edits.Close()
	defer r.was.Close()
	defer r.want.Close()
	err := read(r, ctx)
	if err == nil {
		err = r.compare(ctx, edits)
	}
	if err = cmp.Or(err, r.occasions.err, r.occasions.spellings.err, r.members.err); err != nil {
		return Result{}, err
	}
	r.was.Close()
	r.want.Close()
	if b := r.result.Breaches; b != nil && !r.Anyway {
		return r.result, op.BadInput("records that would go break the rules, in %d of their values, so nothing was published; "+
			"mend what `flaws` lists, or add --anyway. The first is %v", b.Count, b.First[0])
	} else if r.DryRun {
		return r.result, nil
	}
	return r.result, r.commit(ctx, edits)
}

// commit may be killed at any point. The note then names another root than the public atlas has, so the next run reads
// every record, and tells of the same exposure.
func (r *run) commit(ctx context.Context, edits *extsort.Set) (err error) {
	if err := r.noteBefore(); err != nil {
		return err
	}
	if r.whole || edits.Rows() > 0 {
		stream, w := io.Pipe()
		sent := make(chan struct{})
		go func() {
			defer close(sent)
			w.CloseWithError(r.send(ctx, w, edits))
		}()
		o := TakeOptions{Parent: r.To.Root, Message: r.Message, Classification: r.whole, EvenIfEmpty: r.Edition.Serial > r.last.Serial}
		r.result.Root, err = r.To.Take(ctx, stream, o)
		stream.Close()
		if <-sent; err != nil {
			return err
		}
	}
	_ = r.noteAfter() // it is published, and the note only saves work
	return nil
}

// sameRules reports whether the last publication was under this one's edition.
func (r *run) sameRules() bool { return slices.Equal(r.last.Signature, r.Edition.Signature) }
