//go:build linux

package main

import (
	"context"
	"errors"
	"strings"
	"time"
)

// end delivers what is still aboard, has every peer say where it is, and audits that root.
func (m *machine) end(ctx context.Context) {
	m.step(ctx, "deliver", m.Limit, func(ctx context.Context, s step) error {
		return errors.Join(m.awaitCopies(ctx, s), m.each(m.allBoats(), func(_ int, p *peer) error {
			status, err := p.Do(ctx, "status")
			if err == nil && !status.Settled {
				_, err = p.insist(ctx, "sync")
			}
			return err
		}))
	})
	var root string
	m.step(ctx, "agree", m.Limit, func(ctx context.Context, _ step) error {
		return m.each(m.everyPeer(), func(slot int, p *peer) error {
			if _, err := p.insist(ctx, "sync"); err != nil {
				return err
			}
			status, err := p.insist(ctx, "status")
			m.post(endTopic, m.Take+" "+p.Name(), endRow{m.Take, p.Name(), status.Root, status.Settled && status.Pending == 0})
			if slot == 0 {
				root = status.Root
			}
			return err
		})
	})
	m.step(ctx, "verify", m.VerifyLimit, func(ctx context.Context, _ step) (err error) {
		stations := m.layout.Stations
		for i, check := range []func(context.Context, *audit) error{m.verify, m.readLog, m.countOthers} {
			if stations[(len(stations)/2+i)%len(stations)] != m.place {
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

// verify exits 0 only if it finds nothing wrong.
func (m *machine) verify(ctx context.Context, a *audit) error {
	r, err := m.peers[0].Do(ctx, append(strings.Fields(m.Verify), "--root", a.Root)...)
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
	return errors.Join(err, m.readMarkers(ctx, m.peers[0], a.Root))
}
