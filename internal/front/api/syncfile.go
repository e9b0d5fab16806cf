package api

import (
	"fmt"
	"net/http"
	"strconv"
)

const syncFilePath = "/api/sync/file"

func (s *server) syncToFile(out *reply, r *http.Request) error {
	result, err := s.db.SyncToFile(r.Context(), out)
	out.header.Set("Content-Type", fileType)
	out.header.Set("Content-Disposition", fmt.Sprintf(`attachment; filename="tidewater-%.12s.commits"`, result.Root))
	out.header.Set("Tidewater-Commits", strconv.FormatInt(result.Commits, 10))
	return err
}

func (s *server) syncFromFile(out *reply, r *http.Request) error {
	return out.result(s.db.SyncFromFile(r.Context(), r.Body))
}
