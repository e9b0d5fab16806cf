// These tests cover the stations together: sequencing, placement, copies, verifying and recomputing.
package station_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
