package tidewater

import (
	"context"
	"encoding/json"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
)

// Commit implements DB.
func (p *Peer) Commit(ctx context.Context, edits io.Reader, o CommitOptions) (CommitResult, error) {
	ctx = op.Begin(ctx)
	if o.Parent == "" { // a put reads nothing, but it conflicts with what the head lacks
		p.core.EndIdling(ctx)
	}
	var w rescue.Result
	var err error
	bases := p.core.DB.Head().Bases
	switch ctx = askIf(ctx, o.Ask); {
	case o.Add && o.Parent != "":
		err = op.BadInput("a record is added on the head, so give no parent")
	case o.Add:
		w.Edits = 1
		w.Root, err = importer.Add(ctx, p.core.DB, edits, o.Message)
	default:
		w, err = rescue.Commit(ctx, p.core.DB, edits, p.rescueOptions(o))
	}
	if err != nil && o.Parent == "" {
		return CommitResult{}, p.core.ExplainAtHead(ctx, err)
	} else if err != nil {
		return CommitResult{}, err
	}
	if (o.Parent != "" || w.Replayed) && !slices.Equal(bases, p.core.DB.Head().Bases) {
		p.core.NoteKeptCredits(ctx, false) // the kept areas have moved to the commit's root
	}
	result := CommitResult{Root: w.Root.String(), Edits: w.Edits, Skipped: w.Skipped, UndoneBy: w.Undone.By, UndoneUnknown: w.Undone.Unknown}
	result.Breaches = p.core.Rules.BreachesOf(ctx, result.Root)
	p.core.NoteWrite()
	return result, nil
}

func (p *Peer) rescueOptions(o CommitOptions) rescue.Options {
	options := rescue.Options{Parent: o.Parent, Message: o.Message, Revoked: p.revokedMembers}
	if p.core.WorkingStation() == nil && !p.core.IsOnlyStation() {
		options.Newest = p.core.NewestRoot
	}
	return options
}

// revokedMembers goes by the list of members, as the roster may name only their tokens. No rescue fails for lack of that.
func (p *Peer) revokedMembers(ctx context.Context) map[[32]byte]bool {
	calls, _ := p.core.Directory.Known()
	more, _ := p.core.Members(op.Afresh(ctx))
	calls = append(calls, more...)
	roster, revoked := p.core.Rosters.Roster(), map[[32]byte]bool{}
	for _, c := range calls {
		revoked[c.Member.ID] = roster.Revoked(c.Member)
	}
	return revoked
}

func askIf(ctx context.Context, ask bool) context.Context {
	if ask {
		return atlas.AskFirst(ctx)
	}
	return ctx
}

// newEncoder writes JSON that leaves values as they went in.
func newEncoder(w io.Writer) *json.Encoder {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	return e
}

// Merge implements DB.
func (p *Peer) Merge(ctx context.Context, roots []string) (string, error) {
	ctx = op.Begin(ctx)
	if len(roots) == 0 {
		return "", op.BadInput("name at least one root to merge")
	} else if err := p.core.DB.RefuseIfRetired(); err != nil {
		return "", err
	}
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		var err error
		if versions[i], err = p.core.DB.Roots.ResolveToMerge(ctx, root); err != nil {
			return "", err
		}
	}
	root, err := p.core.DB.Roots.Merge(ctx, versions...)
	if err == nil {
		err = p.core.NoteMerge(ctx, root.Hash)
	}
	if err != nil {
		return "", err
	}
	return root.Hash.String(), nil
}
