package main

import (
	"os"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/api"
)

// apiOptions finds the token for --api, and checks that the address is safe
// with it. The token is no flag's value, as other users can read those.
func (f serveFlags) apiOptions() (o api.Options, err error) {
	if f.api == "" {
		if f.apiTokenFile != "" {
			err = op.BadInput("--api-token-file needs --api")
		}
		return o, err
	}
	o.Token = os.Getenv("TIDEWATER_API_TOKEN")
	if f.apiTokenFile != "" {
		text, err := os.ReadFile(f.apiTokenFile)
		if err != nil {
			return o, op.BadInput("--api-token-file: %w", err)
		}
		if o.Token = strings.TrimSpace(string(text)); o.Token == "" {
			return o, op.BadInput("--api-token-file: %s is empty", f.apiTokenFile)
		}
	}
	return o, o.CheckAddress(string(f.api))
}
