package api

import "net/http"

func (s *server) rules(out *reply, r *http.Request) error {
	return out.result(s.db.Rules(r.Context()))
}

func (s *server) setRules(out *reply, r *http.Request) error {
	if s.Token == "" {
		return errNeedsToken
	}
	var body struct{ Text string }
	if err := readBody(r, &body); err != nil {
		return err
	}
	return out.result(s.db.SetRules(r.Context(), body.Text))
}

func (s *server) publications(out *reply, r *http.Request) error {
	all, err := s.db.Publications(r.Context())
	return out.result(map[string]any{"publications": list(all)}, err)
}
