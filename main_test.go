package tidewater

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
)

// racedAtOnce is how many tests share the process under the race detector. With 32 fleets in
// it, a message between two of its peers can take seconds. See journal/tests-fail-on-a-busy-machine.md.
const racedAtOnce = 8

func TestMain(m *testing.M) {
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		_ = flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), racedAtOnce))) // the command line may still say otherwise
	}
	os.Exit(m.Run())
}
