package inbox

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
)

// A boat brings whatever other boats gave it at sea, and may have written on top
// of that. None of it may keep the boat's own commits from settling.

// maxDescribed bounds the descriptions of one call's runs, which must fit in one message and one batch.
const maxDescribed = 48 << 20

// ErrRetired refuses commits. The station may be switched off at any moment, and revoke doesn't wait to tell it.
var ErrRetired = op.Unreachable("this station has retired, and takes no commits over; call at another")

// A Verdict is what becomes of an upload's runs.
type Verdict struct {
	Accepted []history.Info
	Refused  []exchange.Refusal
	Deferred []record.Writer // whose carried runs build on something that isn't to be had, or may be no member's
	// Stranded is set if some of the boat's own runs do. The call fails with it, once the others have settled.
	Stranded error
}

// Judge decides which runs are taken over. held is the roots that the call's result must hold.
// It must also hold the earlier runs, which the station has taken already and is having settled.
func (u *Upload) Judge(ctx context.Context, head history.Root, held, carried []chunk.Hash, earlier []history.Info) (v Verdict, err error) {
	described := 0
	for _, r := range u.runs {
		described += len(history.Marshal(r.info))
	}
	if described > maxDescribed {
		return v, op.BadInput("the call has too many commits")
	}
	if len(u.runs) > 0 && u.stream.Peer().ID != u.ib.self && u.ib.custody.Retired() { // it may have retired during the upload
		return v, ErrRetired
	}
	isCarried := map[chunk.Hash]bool{}
	for _, h := range carried {
		isCarried[h] = true
	}
	if err := u.refuse(ctx, head, isCarried, &v); err != nil || len(v.Accepted) == 0 {
		return v, cmp.Or(err, v.Stranded)
	}
	// A boat has proved that its head holds the past of its pending commits. If it lies, only its own call waits.
	runs := history.Distinct(slices.Concat(earlier, v.Accepted))
	stranded, why, err := u.ib.stranded(ctx, head, held, runs, func(r history.Info) bool { return isCarried[r.Hash] })
	if err != nil {
		return v, err
	}
	v.Accepted = slices.DeleteFunc(v.Accepted, func(r history.Info) bool { return stranded[r.Hash] })
	for _, r := range u.runs {
		if !stranded[r.info.Hash] {
			continue
		}
		if isCarried[r.info.Hash] {
			v.Deferred = append(v.Deferred, r.info.Writer)
		} else if v.Stranded == nil {
			v.Stranded = op.Unreachable("commit %d of writer %s stays aboard, with those that follow it, as it builds on %s; "+
				"sync again when a peer that has them is online", r.info.First, r.info.Writer, why)
		}
	}
	if len(v.Accepted) == 0 {
		return v, v.Stranded
	}
	return v, nil
}

// refuse turns away the runs of those who are no members, unless another member's commit builds on them.
// If it can't be found out whether an author is one, its runs stay with the boat, and so do those that they build on.
func (u *Upload) refuse(ctx context.Context, head history.Root, isCarried map[chunk.Hash]bool, v *Verdict) error {
	outcasts, unknown, err := u.outcasts(ctx)
	if err != nil {
		return err
	}
	needed, err := u.builtOn(ctx, outcasts, head)
	if err != nil {
		return err
	}
	awaited := needed // if all that are unknown should be members
	if len(unknown) > 0 {
		certain := maps.Clone(outcasts)
		maps.DeleteFunc(certain, func(m member.Member, _ string) bool { return unknown[m] })
		if awaited, err = u.builtOn(ctx, certain, head); err != nil {
			return err
		}
	}
	for _, r := range u.runs {
		switch w, why := r.info.Writer, outcasts[r.author]; {
		case why == "" || needed[w] >= r.info.First:
			v.Accepted = append(v.Accepted, r.info)
		case !unknown[r.author] && awaited[w] <= needed[w]:
			v.Refused = append(v.Refused, exchange.Refusal{Writer: w, Reason: why})
		case isCarried[r.info.Hash]:
			v.Deferred = append(v.Deferred, w)
		case v.Stranded == nil:
			v.Stranded = op.Unreachable("commit %d of writer %s stays aboard, with those that follow it, as %s", r.info.First, w, why)
		}
	}
	return nil
}

// authorsAtOnce bounds the questions to the witnesses. Each takes seconds if they are silent.
const authorsAtOnce = 32

// outcasts says of each author why it is no member, or "" if it is one. Those that are unknown may yet turn out to be.
func (u *Upload) outcasts(ctx context.Context) (why map[member.Member]string, unknown map[member.Member]bool, err error) {
	why, unknown = map[member.Member]string{}, map[member.Member]bool{}
	asked := map[member.Member]bool{}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(authorsAtOnce)
	for _, r := range u.runs {
		if asked[r.author] {
			continue
		}
		asked[r.author] = true
		g.Go(func() error {
			reason, err := u.whyOutcast(ctx, custody.Redemption{Member: r.author, Credential: r.credential})
			mu.Lock()
			defer mu.Unlock()
			if why[r.author] = reason; errors.Is(err, op.ErrUnreachable) && ctx.Err() == nil {
				why[r.author], unknown[r.author] = err.Error(), true
				return nil
			}
			return err
		})
	}
	return why, unknown, g.Wait()
}

func (u *Upload) whyOutcast(ctx context.Context, author custody.Redemption) (why string, err error) {
	roster, holder := u.ib.roster(), author.Member.ID
	if roster.Revoked(author.Member) {
		return "its author has been revoked", nil
	}
	if _, listed := roster.Station(holder); !listed {
		holder, err = u.ib.host.TokenHolder(ctx, author)
	}
	if holder != author.Member.ID || roster.Admit(author.Member) != nil {
		why = "its author's token has made another member"
	}
	return why, err
}

// builtOn returns each revoked writer's last commit that head lacks, and that is in the past of a current member's run.
func (u *Upload) builtOn(ctx context.Context, outcasts map[member.Member]string, head history.Root) (map[record.Writer]uint64, error) {
	revoked := map[record.Writer]bool{}
	for _, r := range u.runs {
		revoked[r.info.Writer] = outcasts[r.author] != ""
	}
	var claims []history.Tip
	for _, r := range u.runs {
		for _, t := range r.info.Parent.Tips {
			if revoked[t.Writer] && !revoked[r.info.Writer] {
				claims = append(claims, t)
			}
		}
	}
	lacking, err := u.ib.ancestry.Lacks(ctx, head, claims)
	needed := map[record.Writer]uint64{}
	for _, t := range lacking {
		needed[t.Writer] = max(needed[t.Writer], t.Seq)
	}
	return needed, err
}
