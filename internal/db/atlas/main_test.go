package atlas_test

import (
	"context"
	"runtime/debug"
	"testing"
)

var ctx = context.Background()

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // thousands of short-lived stores
	m.Run()
}
