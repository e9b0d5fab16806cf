// These tests cover finding damage, and repairing or replaying what is lost.
package repair_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
