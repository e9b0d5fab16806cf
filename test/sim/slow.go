package main

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

const (
	// thinRate is 1 Mbit/s, in bytes. All of a station's streams share it, each way.
	thinRate = 125_000
	// A worn disk takes wornFlush for each flush, and flushes wornRate bytes a second.
	wornFlush = 100 * time.Millisecond
	wornRate  = 2_000_000
	// usualSpeed is what a sound core measures, give or take speedNoise.
	usualSpeed, speedNoise = 100_000, 15_000
	// socketBytes is the most that one stream shows as its backlog.
	socketBytes = 48 << 10
	// hedgeInterval is how soon a fetch from a benched station looks for another source.
	hedgeInterval = 400 * time.Millisecond
)

// thinLink ends by resetting the streams that are behind, as a message's time is fixed when it is sent.
func (w *world) thinLink(st *station) (end func()) {
	if st.thin {
		return nil
	}
	st.thin = true
	return func() {
		st.thin = false
		for _, other := range w.fleet {
			if other.process != nil {
				other.process.shed(st)
			}
		}
	}
}

func (w *world) wearDisk(st *station) (end func()) {
	if st.worn {
		return nil
	}
	st.worn = true
	return func() { st.worn = false }
}

func timeFor(bytes, rate int) time.Duration {
	return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
}

// speed returns the bytes a second at which an end can send from now on. On a thin link, that is its share among the streams that are sending.
func (e *end) speed() int {
	w, speed := e.at.w, e.at.w.costs.bytesPerSecond
	for _, st := range []*station{e.at, e.far.at} {
		if !st.thin || st.process == nil {
			continue
		}
		streams := 1
		for _, other := range st.process.ends {
			if st != e.at {
				other = other.far
			}
			if other != e && other.free > w.now {
				streams++
			}
		}
		speed = min(speed, thinRate/streams)
	}
	return speed
}

// carried returns the bytes a second that an end has sent since the last pulse.
func (e *end) carried() uint32 {
	now := e.at.w.now
	busy := min(e.free, now) - max(e.sending, now-epoch.PulseInterval)
	return uint32(float64(e.rate) * max(busy, 0).Seconds() / epoch.PulseInterval.Seconds())
}

// flush runs something once some bytes are on the disk. A worn disk takes them in turn.
func (p *process) flush(bytes int, then func()) {
	if p.flushed = true; !p.worn {
		p.onDisk(then)
		return
	}
	if p.flushedBy <= p.w.now {
		p.flushing, p.flushedBy = p.w.now, p.w.now
	}
	p.flushedBy += wornFlush + timeFor(bytes, wornRate)
	p.after(p.flushedBy-p.w.now, func() { p.onDisk(then) })
}

// pulse stands for package gauge.
func (p *process) pulse() {
	now := p.w.now
	noise := int(hashOf("speed", uint64(p.number), uint64(now))%(2*speedNoise)) - speedNoise
	pulse := epoch.Pulse{Speed: uint32((usualSpeed + noise) / p.slow)}
	if p.flushedBy > max(now-epoch.PulseInterval, 0) {
		pulse.Flush = min(p.flushedBy, now) - p.flushing
	} else if p.flushed {
		pulse.Flush = times(p.slow, p.w.costs.disk)
	}
	for _, e := range p.ends {
		pulse.Sent, pulse.Received = pulse.Sent+e.carried(), pulse.Received+e.far.carried()
		to := e.far.at.id
		listed := slices.ContainsFunc(pulse.Backlogs, func(b epoch.Backlog) bool { return b.To == to })
		if e.free > now && e.rate < 2*socketBytes+thinRate && now-e.sending > epoch.PulseInterval && !listed && len(pulse.Backlogs) < epoch.MaxBacklogs {
			left := (e.free - now).Seconds() * float64(e.rate)
			pulse.Backlogs = append(pulse.Backlogs, epoch.Backlog{To: to, Bytes: uint32(min(left, socketBytes))})
		}
	}
	if p.flushed = false; !p.w.noPulses {
		p.step(pulse)
	}
	p.after(epoch.PulseInterval, p.pulse)
}

// setBench counts each benching once, at the sequencer.
func (p *process) setBench(bench epoch.Bench) {
	for _, b := range bench {
		if p.bench.Of(b.Station) == 0 && p.machine.Leading() {
			p.w.counts[benched]++
		}
		if b.Why == epoch.ThinLink && p.bench.Of(b.Station) != b.Why {
			p.shed(p.w.station(b.Station))
		}
	}
	p.bench = bench
}

// shed resets the streams over a station's link on which this process has much to send.
func (p *process) shed(thin *station) {
	for _, e := range p.ends {
		if (e.at == thin || e.far.at == thin) && e.free-p.w.now > epoch.PulseInterval {
			e.stalled, e.free = true, p.w.now
			p.w.after(0, e.reset)
			p.w.after(p.w.roundTrip(e.at, e.far.at), e.far.reset)
		}
	}
}

const (
	benched         = "station benched"
	benchedReplayed = "replay planned for a benched station"
)

func (p *process) isChoked(id member.ID) bool { return p.bench.Of(id) == epoch.ThinLink }

func (p *process) seemsLost(id member.ID) bool {
	return p.seemsDown(id) || p.isChoked(id)
}

// firstHolder returns the first of n stations from which an item can be had now, or nil. Benched ones come last.
func (p *process) firstHolder(it *item, n int, nth func(int) *station) (last *station) {
	for k := range n {
		if st := nth(k); !p.canGet(it, st) {
			continue
		} else if last = st; p.bench.Of(st.id) == 0 {
			break
		}
	}
	return last
}

// hedge returns what ends the wait for a batch. It ends by itself once the source is benched, and another has some of the batch.
func (p *process) hedge(b batch, find finder, ended func()) (end func()) {
	over := false
	end = func() {
		if !over {
			over = true
			ended()
		}
	}
	elsewhere := func(it *item) bool { st := find(it); return st != nil && p.bench.Of(st.id) == 0 }
	var look func()
	look = func() {
		if !over && p.bench.Of(b.station.id) != 0 && slices.ContainsFunc(b.items, elsewhere) {
			end()
		} else if !over {
			p.after(hedgeInterval, look)
		}
	}
	p.after(hedgeInterval, look)
	return end
}
