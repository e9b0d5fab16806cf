package api

import (
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
)

// It is not parallel, as it measures the whole process.
func TestBodyOfTinyItems(t *testing.T) {
	handler := Handler(newStation(t, 1), Options{})
	zeros, names := `[0`+strings.Repeat(",0", 500_000)+`]`, `["a"`+strings.Repeat(`,"a"`, 500_000)+`]`
	for path, body := range map[string]string{
		"commit": `{"edits":` + zeros + `}`,
		"check":  `{"edits":` + zeros + `}`,
		"keep":   `{"species":` + names + `}`,
		"delete": `{"filter":{"species":` + names + `}}`,
		"update": `{"filter":{"species":["a"]},"unset":` + names + `}`,
	} {
		request, answer := httptest.NewRequest("POST", "http://localhost/api/"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		handler.ServeHTTP(answer, request)
		runtime.ReadMemStats(&after)
		if times := int(after.TotalAlloc-before.TotalAlloc) / len(body); answer.Code != 400 || times > 20 {
			t.Errorf("%s answers %d, and allocates %d times the body's size", path, answer.Code, times)
		}
	}
}

func TestBodyOfAReadersCommitIsDiscarded(t *testing.T) {
	t.Parallel()
	body := strings.NewReader("no JSON")
	request, answer := httptest.NewRequest("POST", "http://localhost/api/commit", body), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	Handler(newStation(t, 1), Options{Reader: true}).ServeHTTP(answer, request)
	if answer.Code != 400 || !strings.Contains(answer.Body.String(), "is a reader") || body.Len() > 0 {
		t.Errorf("the answer is %d %s, with %d bytes unread", answer.Code, answer.Body, body.Len())
	}
}
