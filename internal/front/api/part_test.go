package api

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater"
)

// shortDB has only a part of every answer.
type shortDB struct{ tidewater.DB }

const notAll = part("Some are missing.")

func (shortDB) ExplainConflicts(context.Context, tidewater.ConflictQuery, io.Writer) error {
	return notAll
}
func (shortDB) DiffWith(context.Context, tidewater.DiffQuery, io.Writer) (tidewater.DiffStat, error) {
	return tidewater.DiffStat{Fields: map[string]int64{}}, notAll
}
func (shortDB) LogWith(context.Context, tidewater.LogQuery) ([]tidewater.CommitInfo, error) {
	return nil, notAll
}
func (shortDB) OwnStatus(context.Context) (tidewater.Status, error)     { return tidewater.Status{}, nil }
func (shortDB) Members(context.Context) ([]tidewater.MemberInfo, error) { return nil, notAll }

func (shortDB) WriteHistory(_ context.Context, id, _ string, _ io.Writer) (truncated bool, _ error) {
	return id == "old", notAll
}

func (shortDB) Query(context.Context, tidewater.Query, io.Writer) (tidewater.QueryResult, error) {
	credits := &tidewater.Credits{Incomplete: true}
	credits.Datasets = list(credits.Datasets)
	return tidewater.QueryResult{Root: strings.Repeat("0", 64), Credits: credits}, nil
}

func TestAPartOfAnAnswerIs503UnlessItIsAskedFor(t *testing.T) {
	s := newSite(t, shortDB{}, Options{})
	for _, path := range []string{"conflicts?", "log?", "diff?from=abcd&", "history?id=a&", "history?id=old&", "members?", "credits?"} {
		s.do(http.StatusServiceUnavailable, "GET", "/api/"+path, "")
		s.do(http.StatusServiceUnavailable, "GET", "/api/"+path+"partial=false", "")
		s.do(http.StatusBadRequest, "GET", "/api/"+path+"partial=yes", "")
		if answer, _ := s.do(http.StatusOK, "GET", "/api/"+path+"partial=true", ""); answer.Get("unseen").Str == "" && !answer.Get("incomplete").Bool() {
			t.Errorf("%s doesn't say that it is a part: %s", path, answer)
		}
	}
}
