//go:build linux

// Package scale runs one fixed scenario on a fleet of many machines, records every call, and judges
// the record. README.md says how.
package scale

import "tidewater/tools/internal/cli"

// Menu has the scenario's commands.
var Menu = cli.Menu{Name: "bench scale", Commands: []cli.Command{
	{Name: "plan", Does: "print the minutes of the phases, and run nothing", Run: planCommand},
	{Name: "board", Does: "keep the board on which the machines meet, and its journal", Run: boardCommand},
	{Name: "run", Does: "play one machine's part", Run: runCommand},
	{Name: "wait", Does: "wait until a take needs a cue, or has finished", Run: waitCommand},
	{Name: "cue", Does: "say that the faults are about to begin", Run: cueCommand},
	{Name: "report", Does: "judge a journal, and print its figures", Run: reportCommand},
	{Name: "plot", Does: "draw the summaries of some reports", Run: plotCommand},
	{Name: "local", Does: "do all of that on this host", Run: localCommand},
}}
