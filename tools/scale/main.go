//go:build linux

// Scale runs one fixed scenario on a fleet of many machines, records every call, and judges
// the record. README.md says how.
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"tidewater/tools/internal/fleet"
)

const usage = `usage: scale COMMAND [FLAGS]; each command takes -h
  board    keep the board on which the machines meet, and its journal
  run      play one machine's part
  cue      say that the faults are about to begin
  report   judge a journal, and print its figures
  plot     draw the summaries of some reports
  local    do all of that on this host`

func main() {
	log.SetFlags(log.Ltime)
	fleet.Main("scale", func(ctx context.Context) error {
		commands := map[string]func(context.Context, []string) error{
			"board": boardCommand, "run": runCommand, "cue": cueCommand,
			"report": reportCommand, "plot": plotCommand, "local": localCommand,
		}
		if len(os.Args) < 2 || commands[os.Args[1]] == nil {
			return errors.New(usage)
		}
		return commands[os.Args[1]](ctx, os.Args[2:])
	})
}
