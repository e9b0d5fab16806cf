package credit_test

import (
	"context"
	"slices"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

func finder(ctx context.Context, p *Peer) credit.Finder {
	return credit.Finder{Reader: p.Reader(), FindRuns: p.Commits.FindRuns, Past: history.NewPast(ctx, p.Reader(), p.Head())}
}

// A revert's message names the imports whose credits it takes over. Its copy has that message, but they have new names.
func TestFindThroughCopies(t *testing.T) {
	for name, c := range map[string]struct {
		copied []int // of two imports and the revert
		titles []string
	}{
		"all_copied":      {[]int{0, 1, 2}, []string{"Cod", "Skua"}},
		"one_import_lost": {[]int{0, 2}, []string{"Cod", "Cod; Skua"}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, author, rescuer := t.Context(), NewSea(t, 4).Add(), NewSea(t, 4).Add()
			write := func(p *Peer, c head.Command) core.Logged {
				c.Parent, c.Writer = p.Head(), head.NewWriter
				return Must(p.Write(ctx, c))[0]
			}
			var originals []core.Logged
			restored := credit.Tally{}
			for _, title := range []string{"Cod", "Skua"} {
				l := write(author, head.Command{Header: history.Header{Kind: history.Import}, Message: credit.Credit{Title: title}.Message("")})
				originals = append(originals, l)
				restored.AddDot(l.Dot)
			}
			passed := Must(finder(ctx, author).PassOn(ctx, restored, "Revert"))
			header := history.Header{Kind: history.Revert, Target: record.Dot{Seq: 1}}
			originals = append(originals, write(author, head.Command{Header: header, Messages: passed.Messages}))

			var last core.Logged
			for _, i := range c.copied {
				header = originals[i].Header
				header.Original = originals[i].Dot
				last = write(rescuer, head.Command{Header: header, Message: originals[i].Message})
			}
			tally := credit.Tally{}
			tally.AddDot(last.Dot)
			for _, when := range []string{"from the commits", "from what was noted"} {
				found := Must(finder(ctx, rescuer).Find(ctx, tally))
				var titles []string
				for _, d := range found.Datasets {
					titles = append(titles, d.Title)
				}
				if slices.Sort(titles); !slices.Equal(titles, c.titles) || found.Incomplete {
					t.Errorf("%s, the credits are %+v", when, found)
				}
				tally.AddDot(last.Dot)
			}
		})
	}
}
