package testnet

import (
	"os"
	"testing"
)

// OwnCache is a package's tests, with a directory of their own for the stations' spare rosters, which would pile up in /var/tmp.
type OwnCache struct{ *testing.M }

// Run runs the tests, and removes that directory.
func (c OwnCache) Run() int {
	if os.Getenv("CACHE_DIRECTORY") == "" {
		if dir, err := os.MkdirTemp("", "spares"); err == nil {
			defer os.RemoveAll(dir)
			os.Setenv("CACHE_DIRECTORY", dir)
		}
	}
	return c.M.Run()
}
