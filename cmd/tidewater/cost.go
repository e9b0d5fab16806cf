package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
)

const (
	askAbove       = 100_000 // records that a search may download unasked: some 10 MB
	measureTimeout = 2 * time.Second
)

func (a *app) measure(f tidewater.Filter) (tidewater.Size, error) {
	return ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Size, error) { return db.Measure(ctx, f) })
}

func describeCost(s tidewater.Size) string {
	if s.Aboard {
		return fmt.Sprintf("This search reads up to %s, all held here, and downloads nothing.", count(s.Records, "record"))
	}
	return fmt.Sprintf("This search reads up to %s, and may download %s.", count(s.Records, "record"), size(s.Bytes))
}

// checkCost asks on a terminal before a search downloads much. Measuring costs round trips, which a script shouldn't pay for unasked.
func (a *app) checkCost(f tidewater.Filter) error {
	if !isTerminal(a.stderr) {
		return nil
	}
	limit := measureTimeout
	if a.timeout > 0 {
		limit = max(min(limit, a.timeout/2), 1)
	}
	s, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Size, error) {
		return db.Measure(tidewater.WithTimeout(ctx, limit), f)
	})
	if errors.Is(err, tidewater.ErrUnreachable) && a.timeout > limit {
		a.timeout -= limit // it is for the whole command
	}
	if err != nil || s.Aboard || s.Records <= askAbove { // the search itself will say what is wrong
		return nil
	}
	if !a.confirm(describeCost(s) + " Search anyway?") {
		return op.BadInput("nothing was searched; narrow it with --species, --bbox or --from")
	}
	return nil
}

// confirm asks a question on the terminal. If stdin is none, it only says it, and goes on.
func (a *app) confirm(question string) bool {
	if !isTerminal(a.stdin) {
		a.note("%s", question)
		return true
	}
	fmt.Fprintf(a.stderr, "%s [y/N] ", question)
	answer, _ := bufio.NewReader(a.stdin).ReadString('\n')
	answer = strings.ToLower(strings.TrimSpace(answer))
	return answer == "y" || answer == "yes"
}
