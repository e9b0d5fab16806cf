package boat

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// bytesPerRun is what it takes to list a run in a call, and to frame its chunks.
const bytesPerRun = 110

// An Outlook is what a call would hand over.
type Outlook struct {
	Commits, Edits int64
	Bytes          int64 // that the stations lack, as far as is known
	parts          []history.Part
}

// Outlook needs no link, and takes all the commits aboard for new to the stations.
func (b Boat) Outlook(ctx context.Context) (o Outlook, err error) {
	if _, o.parts, err = b.DB.Commits.Outgoing(ctx); err != nil {
		return o, err
	}
	for _, p := range o.parts {
		o.Commits, o.Edits = o.Commits+int64(p.To-p.From+1), o.Edits+int64(p.Edits)
	}
	o.Bytes = b.unheld(ctx, o.parts, exchange.Held{})
	return o, nil
}

// unheld returns the bytes that a station with some of the parts must still be sent.
func (b Boat) unheld(ctx context.Context, parts []history.Part, held exchange.Held) (bytes int64) {
	chunks, settled := setOf(held.Chunks), setOf(held.Settled)
	for _, p := range parts {
		if bytes += bytesPerRun; settled[p.Hash] {
			continue
		}
		c, _ := chunk.GetOne(ctx, b.X.Store, p.Hash) // the call itself tells of damage
		run, _ := history.DecodeRun(c)
		if run == nil {
			continue
		}
		for _, h := range slices.Concat([]chunk.Hash{p.Hash}, run.Blocks) {
			if c, err := chunk.GetOne(ctx, b.X.Store, h); err == nil && !chunks[h] {
				bytes += int64(len(c.Data))
			}
		}
	}
	for _, begun := range held.Begun {
		if !chunks[begun.Chunk] {
			bytes -= int64(begun.Prefix.Length)
		}
	}
	return max(bytes, 0)
}

// Rehearse takes off an outlook what a station has already, and returns the newest settled root. It sends no commits,
// and leaves the head where it is. first is as in Sync.
func (b Boat) Rehearse(ctx context.Context, first member.ID, o *Outlook) (history.Root, error) {
	c := b.newCall(b.DB.Head().Bases, nil, nil, nil)
	c.hello.Quick = true
	report, err := c.run(ctx, first, false)
	if err == nil {
		_, err = c.settled(ctx, report)
	}
	if err != nil || len(o.parts) == 0 {
		return report.Root, err
	}
	o.Bytes = 0
	for _, parts := range history.Instalments(o.parts, b.instalmentBytes()) {
		held, err := b.askHeld(ctx, report.Station, b.newCall(c.hello.Bases, parts, nil, nil).hello)
		if err != nil {
			return report.Root, err
		}
		o.Bytes += b.unheld(ctx, parts, held)
	}
	return report.Root, nil
}

// askHeld begins a call, and hangs up once the station has said what it needn't be sent.
func (b Boat) askHeld(ctx context.Context, station member.ID, hello exchange.Hello) (held exchange.Held, err error) {
	roster := b.X.Rosters.Roster()
	hello.Roster, hello.Stations, hello.Edits, hello.Unpadded = roster.Digest(), roster.Listed(), 0, true // so no epoch waits for it
	err = exchange.Retry(ctx, "ask what is ashore already", func(ctx context.Context, _ func()) (bool, error) {
		stream, err := b.X.Node.Open(ctx, link.Target{ID: station}, exchange.SyncMethod)
		if err != nil {
			return exchange.IsRefusal(err), err
		}
		defer stream.Close()
		var n exchange.Notice
		for err = stream.Send(hello); err == nil && n.Held == nil; {
			err = stream.Recv(&n)
		}
		if err == nil {
			held = *n.Held
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
	return held, err
}
