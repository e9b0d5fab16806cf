// These tests cover folders, joining, names, roles and retiring.
package members_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
