// These tests cover publishing by several peers, under faults.
package publish_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
