package api

import (
	"cmp"
	"net/http"
	"strconv"

	"tidewater"
	"tidewater/internal/base/op"
)

func (s *server) overview(out *reply, r *http.Request) error {
	p := r.URL.Query()
	cell, err := strconv.ParseFloat(cmp.Or(p.Get("cell"), "1"), 64)
	if err != nil || cell == 0 {
		return op.BadInput("cell must be a width in degrees, such as 0.5, not %q", p.Get("cell"))
	}
	return out.result(s.db.Overview(r.Context(), tidewater.OverviewQuery{Filter: filterOf(p), Root: p.Get("root"), Cell: cell}))
}
