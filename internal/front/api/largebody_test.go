package api

import (
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugABodyOfTinyItemsTakesFarMoreMemoryThanItsSize(t *testing.T) {
	knownbug.Expect(t, `refusing it allocates \d+ times its size`, func(t *testing.T) {
		handler, body := Handler(newStation(t, 1), Options{}), `{"edits":[0`+strings.Repeat(",0", 500_000)+`]}`
		request, answer := httptest.NewRequest("POST", "http://localhost/api/commit", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		handler.ServeHTTP(answer, request)
		runtime.ReadMemStats(&after)
		if answer.Code != 400 {
			t.Fatalf("the answer is %d", answer.Code)
		} else if times := int(after.TotalAlloc-before.TotalAlloc) / len(body); times > 20 {
			t.Errorf("refusing it allocates %d times its size", times)
		}
	})
}
