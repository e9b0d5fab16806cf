//go:build linux

package scale

import "testing"

func TestEndOfUpload_leavesOutPings(t *testing.T) {
	sent := []int64{0, 30_000, 70_000}
	for range 300 {
		sent = append(sent, sent[len(sent)-1]+80)
	}
	if end := endOfUpload(sent); end != 2 {
		t.Errorf("it ended with sample %d", end)
	}
}
