package api

import (
	"net/http"

	"tidewater"
)

func (s *server) rules(out *reply, r *http.Request) error {
	return out.result(s.db.Rules(r.Context()))
}

func (s *server) setRules(out *reply, r *http.Request) error {
	if s.Token == "" {
		return errNeedsToken
	}
	var body struct {
		Text     string
		Replaces *string
	}
	if err := readBody(r, &body); err != nil {
		return err
	} else if body.Replaces != nil {
		return out.result(s.db.ReplaceRules(r.Context(), tidewater.RuleSet{Root: *body.Replaces, Text: body.Text}))
	}
	return out.result(s.db.SetRules(r.Context(), body.Text))
}

func (s *server) publications(out *reply, r *http.Request) error {
	all, err := s.db.Publications(r.Context())
	return out.result(map[string]any{"publications": list(all)}, err)
}
