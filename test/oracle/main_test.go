// These tests play histories of commands on real peers and on package editmodel, and compare the two after each step.
// script_test.go has the language of those histories. The journal's edit-oracle.md says what they catch.
// They lie outside test/e2e, as the race detector would make them too slow for make test.
package oracle_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
