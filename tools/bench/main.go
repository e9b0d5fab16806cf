//go:build linux

// Command bench holds the benchmarks. ../README.md says what each needs, and docs/speed.md has their figures.
package main

import (
	"tidewater/tools/bench/aged"
	"tidewater/tools/bench/portcall"
	"tidewater/tools/bench/scale"
	"tidewater/tools/bench/sidebyside"
	"tidewater/tools/internal/cli"
)

func main() {
	cli.Menu{Name: "bench", Commands: []cli.Command{
		{Name: "portcall", Does: "port calls over emulated links, with every answer checked", Run: portcall.Run},
		{Name: "scale", Does: "one scenario for a fleet of many machines", Run: scale.Menu.Run},
		{Name: "sidebyside", Does: "Tidewater against Dolt or Hyperbee2, on the same data and cores", Run: sidebyside.Run},
		{Name: "aged", Does: "what a long history and many segments cost, against a young fleet", Run: aged.Run},
	}}.Main()
}
