package station

import (
	"context"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/gauge"
)

// sendPulses keeps the machine told of how fast this station is. One whose store hangs sends none, and so is benched as silent.
func (d *driver) sendPulses(ctx context.Context) {
	gauge.Run(ctx, d.x.Node, d.store, func(p epoch.Pulse) {
		if !d.disk.stuck() {
			d.step(p)
		}
	})
}

// setBench has all parts of the station turn to the benched ones last.
func (d *driver) setBench(bench epoch.Bench) {
	handicaps := map[member.ID]exchange.Handicap{}
	for _, b := range bench {
		if handicaps[b.Station] = handicapOf(b.Why); d.benched().Of(b.Station) == b.Why {
			continue
		}
		if b.Why == epoch.ThinLink {
			d.x.Node.Shed(b.Station)
		}
		if b.Station == d.self || d.machine.Leading() {
			d.log.Warn("a station is slow, and others take over its work", "peer", b.Station, "why", b.Why)
		}
	}
	d.bench.Store(&bench)
	d.x.Health.SetBench(handicaps)
}

func handicapOf(why epoch.Slowness) exchange.Handicap {
	switch why {
	case epoch.ThinLink:
		return exchange.Choked
	case epoch.Silent:
		return exchange.OutOfReach
	}
	return exchange.Slow
}

// benched returns the bench, as the sequencer last told of it.
func (d *driver) benched() epoch.Bench {
	if bench := d.bench.Load(); bench != nil {
		return *bench
	}
	return nil
}

// adviseIfBenched tells the boat when this station is benched. The call goes on, as the boat may reach no other.
func (c *call) adviseIfBenched(ctx context.Context) {
	health := c.s.x.Health
	benched, stop := health.UntilBenched(ctx, c.s.self)
	defer stop()
	if !health.Benched(c.s.self) {
		<-benched.Done()
	}
	if ctx.Err() == nil {
		_ = c.stream.Send(exchange.Notice{Slow: true}) // the call's own next notice fails too
	}
}
