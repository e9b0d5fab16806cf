// These tests cover reverts, conflicts, imports and the rescue of commits.
package undo_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
