package api

import "testing"

func TestCommitAdds(t *testing.T) {
	s := newSite(t, newStation(t, 1), Options{})
	const add = `{"add":true,"edits":[{"op":"put","doc":{"occurrenceID":"a","n":1}}]}`
	want(t, s.post("/api/commit", add), "edits", "1")
	s.do(400, "POST", "/api/commit", add)
	deleted := s.post("/api/commit", `{"edits":[{"op":"delete","id":"a"}]}`)
	s.do(400, "POST", "/api/commit", `{"parent":`+deleted.Get("root").Raw+`,`+add[1:])
	s.post("/api/commit", add)
	want(t, s.get("/api/record?id=a"), "doc.n", "1")
	want(t, s.get("/api/conflicts"), "count", "0")
}
