//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// end delivers what is still aboard, has every peer say where it is, and audits that root.
func (m *machine) end(ctx context.Context) {
	m.between(ctx, "deliver", false, m.Limit, m.withMost(m.ChoreLimit/3, m.settleAll))
	var root string
	m.between(ctx, "agree", false, m.Limit, func(ctx context.Context, s step) error {
		s.wait(ctx, m.Spread*time.Duration(m.Index)/time.Duration(m.Machines))
		return m.each(m.everyPeer(), func(_ int, p *peer) error {
			if _, err := p.insist(ctx, "sync"); err != nil {
				return err
			}
			status, err := p.insist(ctx, "status")
			m.post(endTopic, m.Take+" "+p.Name(), endRow{m.Take, p.Name(), status.Root, status.Settled && status.Pending == 0})
			if m.Station && err == nil {
				root = status.Root
				m.post(servingTopic+m.Take, p.Name(), m.Index)
			}
			return err
		})
	})
	// The roots are on record by now, whatever becomes of this wait.
	m.between(ctx, "last-copies", false, m.Limit, m.withMost(m.ChoreLimit/3, func(ctx context.Context, s step) error {
		ctx, cancel := context.WithDeadline(ctx, m.budgetFor("down").Add(-m.VerifyLimit))
		defer cancel()
		return m.awaitCopies(ctx, s)
	}))
	m.between(ctx, "verify", false, m.VerifyLimit, func(ctx context.Context, _ step) (err error) {
		var stations []int // that are alive
		if m.Station {
			err = m.board.list(ctx, servingTopic+m.Take, &stations)
		}
		for i, check := range []func(context.Context, *audit) error{m.verify, m.readLog, m.countOthers} {
			if len(stations) == 0 || stations[(len(stations)/2+i)%len(stations)] != m.Index {
				continue
			}
			a, began := audit{Take: m.Take, Root: root}, time.Now()
			if failed := check(ctx, &a); failed != nil {
				err = errors.Join(err, failed)
				continue
			}
			a.Seconds = time.Since(began).Seconds()
			m.post(auditTopic, m.Take+" "+a.Check, a)
			m.flush(ctx)
		}
		return err
	})
}

// clearBacklog settles what a step that was cut short has left aboard or ashore, so that it doesn't fall into the next measurement.
// The wait is not charged to the phase.
func (m *machine) clearBacklog(ctx context.Context) {
	m.between(ctx, m.phase.name+"-backlog", false, 2*m.Limit, m.inBudget(m.withMost(m.ChoreLimit/3, m.settleAll)))
	m.startClock(ctx, m.phase.name+"/cleared")
}

func (m *machine) settleAll(ctx context.Context, _ step) error {
	return errors.Join(m.awaitSettled(ctx), m.deliver(ctx, m.allBoats()))
}

// deliver syncs those of the boats that have commits aboard.
func (m *machine) deliver(ctx context.Context, boats []berth) error {
	return m.each(boats, func(_ int, p *peer) error {
		status, err := p.Do(ctx, "status")
		if err == nil && !status.Settled {
			_, err = p.insist(ctx, "sync")
		}
		return err
	})
}

// verify exits 0 only if it finds nothing wrong. All copies can't be checked while a station is
// dead. That is a failure, but one copy of everything is then checked all the same.
func (m *machine) verify(ctx context.Context, a *audit) error {
	args := append(strings.Fields(m.Verify), "--root", a.Root)
	r, err := m.peers[0].Do(ctx, args...)
	if i := slices.Index(args, "--all-copies"); err != nil && i > 0 {
		m.post(failureTopic, m.Take+" all copies", failure{m.Take + "/verify", m.Index, fmt.Sprintf("%.1000v", err)})
		args[i] = "--ashore"
		r, err = m.peers[0].Do(ctx, args...)
	}
	a.Command = strings.Join(slices.Compact(args[:len(args)-2]), " ")
	a.Check, a.Records = auditVerify, r.Records
	return err
}

// readLog lists each writer's latest commit. Listing them all would fetch every edit in the atlas.
func (m *machine) readLog(ctx context.Context, a *audit) error {
	r, err := m.peers[0].insist(ctx, "log", "--writers", "--root", a.Root)
	a.Check = auditLog
	for _, w := range r.Writers {
		a.Tips = append(a.Tips, w.Root)
	}
	return err
}

// countOthers reads the markers, and counts them and the probes' records.
func (m *machine) countOthers(ctx context.Context, a *audit) error {
	r, err := m.peers[0].insist(ctx, "query", "--root", a.Root, "--id-from", "~", "--count")
	a.Check, a.Records = auditOthers, r.Records
	_, failed := m.readMarkers(ctx, m.peers[0], a.Root)
	return errors.Join(err, failed)
}
