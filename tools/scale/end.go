//go:build linux

package main

import (
	"context"
	"errors"
	"os"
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
			if err != nil {
				return err
			}
			logged, err := p.logged(ctx, status.Root)
			m.post(endTopic, m.Take+" "+p.Name(), endRow{m.Take, p.Name(), status.Root, status.Settled && status.Pending == 0, logged})
			if slot == 0 {
				root = status.Root
			}
			return err
		})
	})
	m.step(ctx, "verify", m.VerifyLimit, func(ctx context.Context, _ step) (err error) {
		stations := m.layout.Stations
		for i, check := range []func(context.Context, *audit) error{m.verify, m.countOthers} {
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

// logged returns those of a boat's commits that a root's log holds, which is so if merging them
// in changes nothing. The command log would fetch every edit in the atlas.
func (p *peer) logged(ctx context.Context, root string) ([]string, error) {
	var commits []string
	if text, err := os.ReadFile(p.commitsPath()); err == nil {
		commits = strings.Fields(string(text))
	}
	if len(commits) == 0 {
		return nil, nil
	}
	merged, err := p.insist(ctx, append([]string{"merge", root}, commits...)...)
	if err != nil || merged.Root != root {
		return nil, err
	}
	return commits, nil
}

// countOthers reads the markers, and counts them and the probes' records.
func (m *machine) countOthers(ctx context.Context, a *audit) error {
	r, err := m.peers[0].insist(ctx, "query", "--root", a.Root, "--id-from", "~", "--count")
	a.Check, a.Records = auditOthers, r.Records
	return errors.Join(err, m.readMarkers(ctx, m.peers[0], a.Root))
}
