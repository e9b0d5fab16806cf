package custody

import (
	"context"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// A station that goes through many writers asks their custodians which commits are in small runs. Those are none of its
// business, and a few bytes say so, where their descriptions would take kilobytes. Whatever is left is looked up.
var smallRunsMethod = link.Method{Name: "runs.small", MaxConcurrent: 2, MaxBytes: 4 << 20}

// From manyStretches on, that is worth its round trip.
const manyStretches = 64

// A span is the commits of a writer from First to Last.
type span struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

func (ba *base) serveSmallRuns(ctx context.Context, _ member.Member, stretches []history.Stretch) ([][]span, error) {
	spans := make([][]span, len(stretches))
	for i, s := range stretches {
		var err error
		if spans[i], err = ba.smallSpans(s); err != nil {
			return nil, err
		} else if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return spans, nil
}

// smallSpans returns the commits of a stretch that this station holds in small runs. If it knows of a large run with
// one of the same numbers, it can't tell which of the two the asker's root has, and returns none.
func (ba *base) smallSpans(s history.Stretch) (spans []span, err error) {
	runs, err := history.RunIndex{Store: ba.store}.Runs(s)
	if err == nil {
		runs, err = ba.appendElsewhere(runs, s.Writer)
	}
	var lastSmall, lastLarge uint64
	for _, run := range history.ByWriter(runs)[s.Writer] {
		switch large := !slices.Equal(run.Key(), s.Writer[:]); {
		case large && run.First <= lastSmall, !large && run.First <= lastLarge:
			return nil, err
		case large:
			lastLarge = run.Last
		case len(spans) > 0 && run.First <= lastSmall+1:
			lastSmall = max(lastSmall, run.Last)
			spans[len(spans)-1].Last = lastSmall
		default:
			spans, lastSmall = append(spans, span{First: run.First, Last: run.Last}), run.Last
		}
	}
	return spans, err
}

// lessSmallRuns leaves out the commits that other writers' custodians hold in small runs.
// It asks those in turn until one knows any, as a custodian may be new itself.
func (j *job) lessSmallRuns(ctx context.Context, sought []soughtRuns) []soughtRuns {
	roster, toAsk := j.roster(), make([][]member.ID, len(sought))
	for i, s := range sought {
		if ids := roster.Custodians(s.Writer[:]); !slices.Contains(ids, j.self) && s.From <= s.trunk {
			toAsk[i] = peers.Up(j.x, j.x.Health.UpFirst(ids))
		}
	}
	for range roster.Copies() {
		shares := map[member.ID][]int{}
		for i, ids := range toAsk {
			if len(ids) > 0 {
				shares[ids[0]], toAsk[i] = append(shares[ids[0]], i), ids[1:]
			}
		}
		for id, answer := range j.askSmallRuns(ctx, sought, shares) {
			for k, i := range shares[id] {
				if k < len(answer) && len(answer[k]) > 0 {
					sought[i].leaveOut(answer[k])
					toAsk[i] = nil
				}
			}
		}
	}
	var left []soughtRuns
	for _, s := range sought {
		if j.mayBeShare(&s) {
			left = append(left, s)
		}
	}
	return left
}

func (j *job) askSmallRuns(ctx context.Context, sought []soughtRuns, shares map[member.ID][]int) map[member.ID][][]span {
	ctx, cancel := context.WithTimeout(ctx, op.AtMost(ctx, peers.FetchTimeout(j.x)))
	defer cancel()
	request := func(id member.ID) (stretches []history.Stretch) {
		for _, i := range shares[id] {
			stretches = append(stretches, history.Stretch{Writer: sought[i].Writer, From: sought[i].From, To: sought[i].trunk})
		}
		return stretches
	}
	return peers.AskEachFor[[]history.Stretch, [][]span](ctx, j.x, slices.Collect(maps.Keys(shares)), smallRunsMethod, request)
}

// leaveOut takes some commits as known, up to any fork.
func (s *soughtRuns) leaveOut(spans []span) {
	for _, small := range spans {
		if small.First <= s.trunk {
			s.known = append(s.known, history.Info{Writer: s.Writer, First: small.First, Last: min(small.Last, s.trunk)})
		}
	}
	s.known = history.ByWriter(s.known)[s.Writer]
}
