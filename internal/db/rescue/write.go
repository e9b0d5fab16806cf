package rescue

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Write prints the file of the head's pending commits, of this member's others that may never settle, and of those that
// are carried or set aside. If there are none, it prints nothing.
func Write(ctx context.Context, db *atlas.DB, f Filter, w io.Writer) error {
	return WriteOn(ctx, db, Safe, f, w)
}

// A Base is what a peer knows of whether the stations have its base.
type Base int

const (
	// Safe is a base that most witnesses have had.
	Safe Base = iota
	// Doubted may be from the wrong side of a split. The file then says how it follows from earlier roots.
	Doubted
	// ShutOut is that of a peer which can ask no station. The file then has this member's settled commits too.
	ShutOut
)

// WriteOn is Write for any such base.
func WriteOn(ctx context.Context, db *atlas.DB, base Base, f Filter, w io.Writer) error {
	use := forRescue + purpose(base)
	defer db.Work()()
	var keep recovery.EditFilter
	if f.Match != nil {
		ids := db.Config().Space.NewMembers()
		defer ids.Close()
		if err := selectIDs(ctx, db, f, use, ids); errors.Is(err, op.ErrUnreachable) {
			return fmt.Errorf("the filter needs values of an edited record that are not aboard; "+
				"filter only by --id-from and --id-to, or not at all: %w", err)
		} else if err != nil {
			return err
		}
		keep = func(_ record.Dot, e record.Edit) (bool, error) { return ids.Has(e.ID) }
	} else if f.IDFrom+f.IDTo != "" {
		keep = func(_ record.Dot, e record.Edit) (bool, error) { return f.HasID(e.ID), nil }
	}
	return write(ctx, db, keep, use, w)
}

// A purpose says which commits are wanted, beside the pending ones and this member's that only a lost base holds.
type purpose int

const (
	forList    purpose = iota // no more
	forWayBack                // other current members' that only a lost base holds, if they are aboard
	forRescue                 // those too that are carried, or set aside
	forDoubted                // the same, with steps
	forShutOut                // and this member's settled ones
)

func write(ctx context.Context, db *atlas.DB, keep recovery.EditFilter, use purpose, w io.Writer) error {
	script := recovery.NewScript(db.Config().Space)
	defer script.Close()
	first, err := fill(ctx, db, script, keep, use)
	if err != nil {
		return err
	}
	p := printer{out: bufio.NewWriter(w), script: script, first: first, filtered: keep != nil}
	p.annexOf = func(o recovery.Original) []byte { return annexOf(ctx, db, o) }
	own, _ := parseTips(first.Own)
	p.settled = p.settled.With(own...)
	return p.print()
}

// fill adds the commits to a script, and seals it. It returns the first line of its file.
func fill(ctx context.Context, db *atlas.DB, script *recovery.Script, keep recovery.EditFilter, use purpose) (begin, error) {
	aboard, err := db.Views.Unsettled(ctx)
	if err != nil {
		return begin{}, err
	}
	lacks, err := db.Commits.LostBase(aboard.Head)
	if err != nil {
		return begin{}, err
	}
	parts, err := outsideHead(ctx, db, aboard.Holdings, lacks, use)
	if err != nil {
		return begin{}, err
	}
	var carried []history.Part
	if parts = append(parts, aboard.Pending...); use >= forRescue {
		parts = append(parts, aboard.Aside...)
		carried = carriedBeside(ctx, aboard, parts)
		parts = append(parts, carried...)
	}
	first := begin{Rescue: beginLine, Format: format, BaseLost: len(lacks) > 0}
	if use >= forDoubted || len(carried) > 0 || use == forRescue && isAstray(ctx, db, aboard) {
		if parts, err = withSteps(ctx, db, aboard.Head, parts, use, &first); err != nil {
			return begin{}, err
		}
	}
	if len(lacks) > 0 {
		if err := restateParents(ctx, db, parts, lacks); err != nil {
			return begin{}, err
		}
	}
	for _, p := range history.PastFirst(parts) {
		if err := script.AddPart(ctx, aboard, p, keep); err != nil {
			return begin{}, err
		}
	}
	if err := script.AddStranded(db.Commits.Stranded); err != nil {
		return begin{}, err
	}
	namesOthers := func(p history.Part) bool {
		return p.From > p.First || slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return !script.Has(t.Hash) })
	}
	if !first.BaseLost && slices.ContainsFunc(parts, namesOthers) {
		for _, h := range aboard.Head.Bases {
			first.Settled = append(first.Settled, h.String())
		}
	}
	first.Current = currentAuthors(ctx, db, script, parts, aboard.Aside, use != forShutOut && !first.BaseLost)
	return first, script.Seal()
}

func restateParents(ctx context.Context, db *atlas.DB, parts []history.Part, lacks []history.Stretch) error {
	r, err := newRestater(db, lacks)
	for i := 0; i < len(parts) && err == nil; i++ {
		parts[i].Parent, err = r.restate(ctx, parts[i].Parent)
	}
	return err
}

// A printer writes a script as a file.
type printer struct {
	out      *bufio.Writer
	script   *recovery.Script
	first    begin
	filtered bool
	settled  history.Version // has first.Own
	annexOf  func(recovery.Original) []byte

	next     int // the first commit that has been neither printed nor passed over
	begun    bool
	notASCII bool
	sum      history.EditDigest
}

func (p *printer) print() error {
	var line []byte
	err := p.script.EachEdit(0, p.script.Len(), func(i int, e record.Edit) error {
		p.headersUpTo(i + 1)
		p.sum.Add(e)
		line = e.AppendExactJSON(line[:0])
		return p.line(line)
	})
	if err != nil {
		return err
	}
	if p.headersUpTo(p.script.Len()); p.begun {
		last := end{Rescue: endLine, Sum: p.sum.Sum().String()}
		if p.notASCII {
			last.Letters = testLetters
		}
		p.object(last)
	}
	return p.out.Flush()
}

func (p *printer) headersUpTo(n int) {
	for ; p.next < n; p.next++ {
		o := p.script.At(p.next)
		if p.filtered && o.Edits == 0 {
			continue
		}
		if !p.begun {
			p.begun = true
			p.object(p.first)
		}
		h := headerOf(o)
		h.Settled, h.Annex = o.Tip.Seq <= p.settled.Seq(o.Tip.Writer), p.annexOf(o)
		p.object(h)
	}
}

// object prints one of this package's lines, which can always be encoded. A failure to write sticks.
func (p *printer) object(v any) {
	text, _ := json.Marshal(v)
	_ = p.line(text)
}

func (p *printer) line(text []byte) error {
	p.notASCII = p.notASCII || slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
	_, _ = p.out.Write(text)
	return p.out.WriteByte('\n')
}
