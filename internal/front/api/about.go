package api

import (
	"fmt"
	"strconv"

	"tidewater"
)

// about is what an answer says of itself. Every answer to a search has all of it, and no endpoint picks among its fields.
type about struct {
	Root         string               `json:"root"`
	Stale        *tidewater.Stale     `json:"stale,omitempty"`
	OtherDatums  int64                `json:"other_datums,omitempty"`
	Unclassified bool                 `json:"unclassified,omitempty"`
	Unjudged     []tidewater.Unjudged `json:"unjudged,omitempty"`
}

// describe sets that as headers, and returns it for a body that has a place for it.
func (r *reply) describe(res tidewater.QueryResult) about {
	r.readAt(res.Root, res.Stale)
	if res.OtherDatums > 0 {
		r.header.Set("Tidewater-Other-Datums", strconv.FormatInt(res.OtherDatums, 10))
	}
	if res.Unclassified {
		r.header.Set("Tidewater-Unclassified", "true")
	}
	r.tellUnjudged(res.Unjudged)
	return about{res.Root, res.Stale, res.OtherDatums, res.Unclassified, res.Unjudged}
}

// tellUnjudged sets the header, for answers whose bodies have no place for that.
func (r *reply) tellUnjudged(notes []tidewater.Unjudged) {
	for _, n := range notes {
		r.header.Add("Tidewater-Unjudged", fmt.Sprintf("%s=%d", n.Kind, n.Count))
	}
}

// addUnjudged sets the member too.
func (r *reply) addUnjudged(answer map[string]any, notes []tidewater.Unjudged) {
	if r.tellUnjudged(notes); len(notes) > 0 {
		answer["unjudged"] = notes
	}
}
