package attack

import (
	"testing"

	"tidewater/internal/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
