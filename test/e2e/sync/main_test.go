// These tests cover port calls, queries that fetch, work at sea, timeouts and full disks.
package sync_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
