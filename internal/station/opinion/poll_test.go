package opinion

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type work = func(ctx context.Context, p *Progress) (int, error)

func gives(n int, err error) work {
	return func(context.Context, *Progress) (int, error) { return n, err }
}

func standsStill(ctx context.Context, _ *Progress) (int, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func neverEnds(ctx context.Context, p *Progress) (int, error) {
	for op.Sleep(ctx, tick) == nil {
		p.Moved()
	}
	return 0, ctx.Err()
}

func isBehind(ctx context.Context, p *Progress) (int, error) {
	p.SetBehind(true)
	return neverEnds(ctx, p)
}

// isQueued is as long without a word as a link would be before it is given up, but its link is alive.
func isQueued(ctx context.Context, _ *Progress) (int, error) { return 1, op.Sleep(ctx, 7*time.Second) }

var question = Question{Method: link.Method{Name: "confirm"}, Send: func(context.Context, *link.Stream) error { return nil }}

// panelOf returns one station's panel, and the others, which each answer with their work.
func panelOf(t *testing.T, works ...work) (panel *Panel, others []member.ID) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	founder := must(member.Create(dir, 8))
	rosters := must(member.OpenRosterStore(dir, founder.Atlas()))
	for _, w := range append(works, nil) {
		self, l := must(member.Redeem(must(founder.Invite(member.Station)))), must(net.Listen("tcp", "127.0.0.1:0"))
		node := link.New(self, rosters, log)
		t.Cleanup(func() { node.Close() })
		go node.Serve(l)
		must(rosters.Merge(must(rosters.Roster().WithStation(self, l.Addr().String(), "", time.Now()))))
		p := NewPanel(exchange.New(self, rosters, node, nil, log))
		node.Handle(question.Method, func(ctx context.Context, s *link.Stream) error { return Give(ctx, p, s, w) })
		panel, others = p, append(others, self.ID())
	}
	return panel, others[:len(works)]
}

func TestAgreed(t *testing.T) {
	const own, other = 1, 2
	agrees, differs, full, refuses := gives(own, nil), gives(other, nil), gives(0, chunk.ErrDiskFull), gives(0, op.BadInput("no"))
	for name, c := range map[string]struct {
		others []work
		want   int
		err    error
	}{
		"a_second_agrees":               {[]work{agrees}, own, nil},
		"a_third_decides":               {[]work{differs, agrees}, own, nil},
		"two_outvote_the_asker":         {[]work{differs, differs}, other, nil},
		"nobody_decides":                {[]work{differs, full}, own, settle.ErrSums},
		"past_one_that_fails":           {[]work{refuses, full, agrees}, own, nil},
		"past_one_that_is_stuck":        {[]work{standsStill, agrees}, own, nil},
		"past_one_that_never_ends":      {[]work{neverEnds, agrees}, own, nil},
		"past_one_that_is_behind":       {[]work{isBehind, differs, differs}, other, nil},
		"the_only_other_is_behind":      {[]work{isBehind}, own, nil},
		"one_differs_and_one_is_behind": {[]work{differs, isBehind}, own, settle.ErrSums},
		"the_only_other_is_queued":      {[]work{isQueued}, own, nil},
		"nobody_has_room":               {[]work{full, full}, own, nil},
		"a_refusal_is_no_full_disk":     {[]work{full, refuses}, own, op.ErrBadInput},
		"silence_is_no_consent":         {[]work{standsStill}, own, op.ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			panel, others := panelOf(t, c.others...)
			if c.err == op.ErrUnreachable {
				panel.stillTimeout = time.Second
			}
			poll := Ask[int](t.Context(), panel, others, question)
			defer poll.Close()
			if got, err := poll.Agreed(own); got != c.want || !errors.Is(err, c.err) {
				t.Errorf("got %d, %v; want %d, %v", got, err, c.want, c.err)
			}
		})
	}
}
