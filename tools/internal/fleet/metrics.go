//go:build unix

package fleet

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Scrape returns the peer's own metrics, without their prefix, or none if it doesn't answer.
func (p *Peer) Scrape(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Metrics+"/metrics", nil)
	if err != nil {
		return nil
	}
	request.Close = true
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil { // counters that were cut off would pass for zero
		return nil
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if line, ours := strings.CutPrefix(strings.TrimSpace(line), "tidewater_"); ours {
			name, value, _ := strings.Cut(line, " ")
			metrics[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return metrics
}
