package main

import (
	"os"
	"runtime"

	"tidewater/internal/settle"
)

// spareProcessors gives the runtime more processors than a station's bulk work
// can hold: its builders, and its crew. A small call then finds one free, and the
// system runs it first. A limit that the operator or a container has set stays.
func spareProcessors() {
	if now := runtime.GOMAXPROCS(0); runtime.GOOS == "linux" && os.Getenv("GOMAXPROCS") == "" && now == runtime.NumCPU() {
		runtime.GOMAXPROCS(max(now, 2*settle.Workers()+1))
	}
}
