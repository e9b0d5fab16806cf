package api

import (
	"cmp"
	"net/http"
	"strconv"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
)

func (s *server) overview(out *reply, r *http.Request) error {
	p := r.URL.Query()
	cell, err := strconv.ParseFloat(cmp.Or(p.Get("cell"), "1"), 64)
	if err != nil || cell == 0 {
		return op.BadInput("cell must be a width in degrees, such as 0.5, not %q", p.Get("cell"))
	}
	var answer struct {
		tidewater.Overview
		Doubts []string `json:"doubts,omitempty"`
	}
	filter := filterOf(p)
	answer.Overview, err = s.db.Overview(r.Context(), tidewater.OverviewQuery{Filter: filter, Root: p.Get("root"), Cell: cell})
	if answer.Count == 0 {
		answer.Doubts = index.Doubts(index.Filter(filter))
	}
	return out.result(answer, err)
}
