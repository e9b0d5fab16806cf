package main

import (
	"bufio"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tidewater"
	"tidewater/internal/base/op"
)

// noteStale says how old the root of an answer is, unless the peer keeps it new by itself.
func (a *app) noteStale(s *tidewater.Stale) {
	if s != nil && s.Restored {
		a.note("This folder was copied or restored, so its root may be old. " +
			"If the atlas has no other station, run `tidewater repair --accept-loss`.")
	} else if s != nil {
		a.note("%s Run `tidewater sync` for what is newer.", describeStale(s))
	}
}

// justSynced is how old the head of a peer that follows the stations may be without being called stale.
const justSynced = time.Minute

// checkStale has the command end with noteStale, unless it names its root. The time that this takes comes off the timeout of the context that it returns.
// Scripts that sync a serving peer and then read expect nothing on stderr, so they aren't told of a head that is as new as a following peer's.
func (a *app) checkStale(ctx context.Context, db tidewater.DB, root string) context.Context {
	if root != "" {
		return ctx
	}
	began := time.Now()
	status, err := db.OwnStatus(ctx)
	if err != nil { // the read may work all the same
		status = tidewater.Status{Stale: &tidewater.Stale{}}
	}
	if a.json || isTerminal(a.stderr) || !status.Serving || began.Sub(status.Synced).Abs() > justSynced {
		a.stale = status.Stale
	}
	return op.Charge(ctx, time.Since(began))
}

// withStale says in a JSON report what checkStale found, and then not on stderr.
func (a *app) withStale(report object) object {
	if a.json && a.stale != nil {
		report["stale"], a.stale = a.stale, nil
	}
	return report
}

func describeStale(s *tidewater.Stale) string {
	if s.Synced.IsZero() {
		return "This peer isn't following the stations, so its root may be old."
	}
	return "This root is from the last sync with a station, " + ago(s.Synced) + "."
}

func ago(t time.Time) string {
	when := humanize.Time(t)
	if when == "now" {
		when = "a moment ago"
	}
	return when + " (" + t.UTC().Format("2006-01-02 15:04 UTC") + ")"
}

// offerSync asks whether to sync, if there is a terminal to ask on, and reports whether it has.
func (a *app) offerSync(s *tidewater.Stale) (bool, error) {
	if a.json || s.Restored || !isTerminal(a.stdin) || !isTerminal(a.stderr) {
		return false, nil
	}
	fmt.Fprintf(a.stderr, "%s Sync first? [Y/n] ", describeStale(s))
	answer, err := bufio.NewReader(a.stdin).ReadString('\n')
	if err != nil || !strings.HasPrefix("yes", strings.ToLower(strings.TrimSpace(answer))) {
		return false, nil
	}
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.SyncResult, error) {
		return db.Sync(ctx, tidewater.SyncOptions{})
	})
	if err == nil {
		describeSync(a.stderr, result)
	}
	return err == nil, err
}
