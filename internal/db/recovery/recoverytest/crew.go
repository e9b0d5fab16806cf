// Package recoverytest has what the tests of repair and of rescue share.
package recoverytest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/rescue"
	"tidewater/internal/db/revert"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

var ctx = context.Background()

// TryImport imports some rows.
func TryImport(p *atlastest.Peer, rows ...string) (importer.Result, error) {
	p.Clock.Add(1)
	return importer.New(p.DB).Import(ctx, atlastest.Lines(rows...), importer.Options{})
}

// Import is TryImport for an import that must succeed.
func Import(p *atlastest.Peer, rows ...string) importer.Result {
	return atlastest.Must(TryImport(p, rows...))
}

// TryRevert reverts the command that returned a root.
func TryRevert(p *atlastest.Peer, root chunk.Hash) (chunk.Hash, error) {
	p.Clock.Add(1)
	named, err := p.Roots.Resolve(ctx, root.String())
	if err != nil {
		return chunk.Hash{}, err
	}
	var o revert.Options
	if p.Offline.Load() {
		o.Probe = core.Offline
	}
	r, err := revert.Run(ctx, p.DB, named, o)
	return r.Root, err
}

// Revert is TryRevert for a revert that must succeed.
func Revert(p *atlastest.Peer, root chunk.Hash) chunk.Hash { return atlastest.Must(TryRevert(p, root)) }

// Describe returns all that a user can see of a record: its fields, and the values in conflict. It is empty if there is none.
func Describe(id string, state record.State) string {
	if !state.Live() {
		return ""
	}
	text := string(state.AppendJSON(nil, []byte(id)))
	for _, c := range state.Conflicts() {
		values := map[string]bool{}
		for _, v := range c.Values {
			values[string(v.JSON)] = true
		}
		text += fmt.Sprintf(" %s=%s", c.Field, strings.Join(slices.Sorted(maps.Keys(values)), "|"))
	}
	return text
}

// Sight describes each record of what some versions settle to, by id.
func Sight(p *atlastest.Peer, versions ...history.Version) map[string]string {
	seen, root := map[string]string{}, atlastest.Must(p.Roots.Merge(ctx, versions...))
	atlastest.Must(p.Views.Query(ctx, history.Settled(root.Hash), view.Query{}, func(key []byte, state record.State) error {
		seen[string(index.ID(key))] = Describe(string(index.ID(key)), state)
		return nil
	}))
	return seen
}

// A Crew makes random commands on a few records.
type Crew struct {
	*rand.Rand
	Story []string
	roots map[*atlastest.Peer][]chunk.Hash
}

// NewCrew returns one whose choices follow from a seed.
func NewCrew(seed uint64) *Crew {
	return &Crew{Rand: rand.New(rand.NewPCG(seed, 5)), roots: map[*atlastest.Peer][]chunk.Hash{}}
}

// IDs are those of the records that a crew edits.
var IDs = []string{"a", "b", "c"}

// Tell adds a line to the story.
func (c *Crew) Tell(p *atlastest.Peer, format string, args ...any) {
	c.Story = append(c.Story, fmt.Sprintf("peer %d: ", slices.Index(p.Sea.Peers, p))+fmt.Sprintf(format, args...))
}

// Act has a peer make a command, unless it refuses that. Each has a block of edits of its own, and a clock that may be wrong.
func (c *Crew) Act(p *atlastest.Peer) {
	id, own := atlastest.Pick(c.Rand, IDs), fmt.Sprint("own", len(c.Story))
	fields := fmt.Sprintf(`"f%d":%d`, c.IntN(3), c.IntN(4))
	p.Clock.Store(int64(10*len(c.Story) + c.IntN(25)))
	var root chunk.Hash
	var err error
	switch n, earlier := c.IntN(10), c.roots[p]; {
	case n < 3:
		var r importer.Result
		r, err = TryImport(p, atlastest.Doc(id, fields), atlastest.Doc(own, ""))
		root = r.Root
		c.Tell(p, "imports %s %s as %s: %v", id, fields, root.Short(), err)
	case n < 5 && len(earlier) > 0:
		target := earlier[max(0, len(earlier)-1-c.IntN(3))]
		root, err = TryRevert(p, target)
		c.Tell(p, "reverts %s as %s: %v", target.Short(), root.Short(), err)
	default:
		lines := []string{atlastest.Put(id, fields), atlastest.Patch(id, fields), atlastest.Patch(id, `"f0":null`), atlastest.Remove(id)}
		line, parent := atlastest.Pick(c.Rand, lines), ""
		if len(earlier) > 0 && c.IntN(6) == 0 {
			parent = atlastest.Pick(c.Rand, earlier).String()
		}
		var w rescue.Result
		w, err = rescue.Commit(ctx, p.DB, atlastest.Lines(line, atlastest.Put(own, "")), rescue.Options{Parent: parent})
		root = w.Root
		c.Tell(p, "commits %s on %.12s as %s: %v", line, parent, root.Short(), err)
	}
	if err == nil {
		c.roots[p] = append(c.roots[p], root)
	} else if !errors.Is(err, op.ErrBadInput) && !errors.Is(err, op.ErrUnreachable) {
		p.Sea.T.Fatalf("%v, after\n%s", err, c)
	}
}

func (c *Crew) String() string { return strings.Join(c.Story, "\n") }
