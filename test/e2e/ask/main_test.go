// These tests cover the classification, summaries, and questions that the shore answers.
package ask_test

import (
	"testing"

	"tidewater/test/testnet"
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }
