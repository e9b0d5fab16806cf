package api

import "testing"

func TestRevert_Previewed(t *testing.T) {
	s := newSite(t, newStation(t, 10), Options{})
	root := s.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"a"}},{"op":"put","doc":{"occurrenceID":"b"}},
		{"op":"delete","id":"r0001"},{"op":"patch","id":"r0002","set":{"sex":"male"}}]}`).Get("root").Raw
	revert := `{"root":` + root + `,`
	first := s.post("/api/revert", revert+`"dry_run":true}`)
	want(t, first, "root", `""`, "preview", `{"records":4,"removed":2,"restored":1}`)
	want(t, s.get("/api/status"), "root", root)

	patched := s.post("/api/commit", `{"edits":[{"op":"patch","id":"a","set":{"sex":"male"}}]}`).Get("root").Raw
	s.do(400, "POST", "/api/revert", revert+`"previewed":`+first.Get("preview").Raw+`}`)
	want(t, s.get("/api/status"), "root", patched)

	second := s.post("/api/revert", revert+`"dry_run":true}`)
	want(t, second, "preview", `{"records":3,"removed":1,"restored":1,"partial":true}`)
	want(t, s.post("/api/revert", revert+`"previewed":`+second.Get("preview").Raw+`}`), "edits", "3")
	want(t, s.post("/api/revert", revert+`"dry_run":true}`), "preview.empty", "true")
}
