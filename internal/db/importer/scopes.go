package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Scope says how some of an input's ids were made: of Prefix, Name, a colon, and what the row has.
type Scope struct {
	Prefix string `json:"prefix,omitempty"`
	Name   string `json:"name"`
	// Others are the names that other options would give.
	Others []string `json:"others,omitempty"`
	// Package says that Name is an archive's own, and may end in its revision.
	Package bool `json:"package,omitempty"`
	// Columns says that the user has named the fields that the ids are made of.
	Columns bool `json:"columns,omitempty"`
	// Unread are the fields that earlier builds made of headings which end in a unit.
	Unread []string `json:"unread,omitempty"`
	// Advice, unless it is empty, is why a first import is refused: an option that it should have would change its ids.
	Advice string `json:"advice,omitempty"`
}

// MaxScopes is how many of an input's scopes count.
const MaxScopes = 16

// under returns the start of the ids that the scope would have with another name.
func (s Scope) under(name string) []byte { return []byte(s.Prefix + name + ":") }

// inputScopes is safe for concurrent use.
type inputScopes struct {
	mu   sync.Mutex
	list []Scope // by name
}

// cut takes a ScopePrefix off a line.
func (in *inputScopes) cut(text []byte) []byte {
	text, value := cutValue(text, ScopePrefix, '{')
	if !value.Exists() {
		return text
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if s := (Scope{}); json.Unmarshal([]byte(value.Raw), &s) == nil && len(in.list) < MaxScopes && len(s.Others) <= MaxScopes {
		in.list = append(in.list, s)
		slices.SortFunc(in.list, func(a, b Scope) int { return cmp.Compare(a.Name, b.Name) })
	}
	return text
}

// errEnough ends a scan.
var errEnough = errors.New("enough ids were read")

// eachStanding passes f the ids with some start whose last import has a row, among the first so many of each log.
func (r *ledgerReader) eachStanding(ctx context.Context, start []byte, most int64, f func(id []byte, h idHistory)) error {
	span := prolly.Span{Lo: start, Hi: append(slices.Clip(start), 0xff)} // a byte that no text has
	for _, tree := range []*cursor{&r.tree, &r.oldTree} {
		var ids [][]byte
		err := tree.store.Steadily(func() error {
			ids = nil
			return prolly.Scan(ctx, tree.store, history.Tree(tree.root), prolly.Spans{span}, func(id, _ []byte) error {
				if int64(len(ids)) == most {
					return errEnough
				} else if span.Contains(id) {
					ids = append(ids, bytes.Clone(id))
				}
				return nil
			})
		})
		if _, lost := errors.AsType[*chunk.MissingError](err); lost && tree == &r.tree {
			return errDamaged
		} else if err != nil && !lost && !errors.Is(err, errEnough) {
			return err
		}
		for _, id := range ids {
			if h, err := r.history(ctx, id); err != nil {
				return err
			} else if h.digest != 0 {
				f(id, h)
			}
		}
	}
	return nil
}

// lastImport returns that of an id, which is empty for the old log.
func (h *idHistory) lastImport() entry {
	if len(h.last) == 0 {
		return entry{heldCommit: &heldCommit{number: -1}}
	}
	return h.last[0]
}

// stands reports whether an id has an import that is not undone.
func (h *idHistory) stands() bool { return h.digest != 0 || len(h.last) > 0 }

// appendNames adds some of the names that stand between a prefix and a colon in the ledger's ids. It passes over the
// rest of the ids with each, and leaves a failure to those who read them.
func (r *ledgerReader) appendNames(ctx context.Context, names []string, prefix string) []string {
	const mostNames, mostIDs = 256, 64 << 10
	for _, tree := range []*cursor{&r.tree, &r.oldTree} {
		span, read := prolly.Span{Lo: []byte(prefix), Hi: []byte(prefix + "\xff")}, 0
		next := func(id, _ []byte) error {
			name, _, made := strings.Cut(strings.TrimPrefix(string(id), prefix), ":")
			if !span.Contains(id) {
				return nil
			} else if read++; !made && read < mostIDs {
				return nil
			}
			if span.Lo = []byte(prefix + name + ";"); made && !slices.Contains(names, name) {
				names = append(names, name)
			}
			return errEnough
		}
		for err := errEnough; errors.Is(err, errEnough) && read < mostIDs && len(names) < mostNames; {
			err = tree.store.Steadily(func() error { return prolly.Scan(ctx, tree.store, history.Tree(tree.root), prolly.Spans{span}, next) })
		}
	}
	return names
}
