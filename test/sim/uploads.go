package main

import (
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/station/epoch"
)

// upload takes a call's runs from its boat. A large one takes time, and the sequencer is told of it meanwhile.
func (p *process) upload(c *call, then func()) {
	w := p.w
	edits := w.model.editsOf(c.runs)
	if w.longestUpload == 0 || edits < exchange.LargeUpload {
		p.onDisk(then)
		return
	}
	w.counts["upload announced"]++
	number, end := w.dice.Uint64(), w.now+w.between(0, w.longestUpload)
	var announce func()
	announce = func() {
		switch left := end - w.now; {
		case c.over:
		case left <= 0:
			p.onDisk(then)
		default: // its pace so far is only a guess at the rest
			p.step(epoch.Upload{Number: number, Edits: edits, Left: w.between(left/4, 2*left)})
			p.after(min(left, epoch.UploadInterval), announce)
		}
	}
	p.after(epoch.UploadInterval, announce)
}

// trickle is an upload whose link has all but failed near its end. Until it is given up, it always seems about to end.
func (p *process) trickle() (giveUp func()) {
	over := false
	var announce func()
	announce = func() {
		if !over {
			p.step(epoch.Upload{Edits: 100_000, Left: time.Millisecond})
			p.after(epoch.UploadInterval, announce)
		}
	}
	p.after(0, announce)
	return func() { over = true }
}
