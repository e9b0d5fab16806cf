package version_test

import (
	"os"
	"testing"

	"tidewater/test/testnet"
)

// buildDir has the binary that the tests share.
var buildDir string

func TestMain(m *testing.M) {
	buildDir = must(os.MkdirTemp("", "build"))
	defer os.RemoveAll(buildDir)
	testnet.OwnCache{M: m}.Run()
}
