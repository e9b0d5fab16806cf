// These tests cover collection, retention and tags.
package tags_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
