package tidewater

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A Position is a latitude and a longitude that belong together, each as JSON. Unset is null.
type Position struct {
	Latitude  json.RawMessage `json:"decimalLatitude"`
	Longitude json.RawMessage `json:"decimalLongitude"`
}

// positionOf returns the position that has value in field, and other in its other coordinate.
func positionOf(field string, value, other []byte) *Position {
	if field == record.LongitudeField {
		return &Position{other, value}
	}
	return &Position{value, other}
}

// addPositions gives each value of a conflict in a coordinate the position that it was reported in.
func (p *Peer) addPositions(ctx context.Context, to *Conflict, state record.State, c record.Conflict) {
	if record.OtherCoordinate(c.Field) == "" {
		return
	}
	for i, other := range blame.OtherCoordinates(ctx, p.core.DB, to.ID, state, c) {
		if other != nil {
			to.Values[len(c.Values)-1-i].Position = positionOf(c.Field, c.Values[i].JSON, other)
		}
	}
}

// chosen returns the values that a resolution gives, by field.
func (r Resolution) chosen() (map[string]json.RawMessage, error) {
	switch {
	case r.Position == nil:
		return map[string]json.RawMessage{r.Field: r.Value}, nil
	case r.Field != "" || r.Value != nil || r.Position.Latitude == nil || r.Position.Longitude == nil:
		return nil, op.BadInput("a resolution by position needs both coordinates, and no field or value")
	}
	return map[string]json.RawMessage{record.LatitudeField: r.Position.Latitude, record.LongitudeField: r.Position.Longitude}, nil
}

// otherCoordinate returns the coordinate that goes with the one that a resolution has chosen.
func (p *Peer) otherCoordinate(ctx context.Context, version history.Version, r Resolution) ([]byte, error) {
	state, _, err := p.getWithConflicts(ctx, version, r.ID)
	if err != nil {
		return nil, err
	}
	c := record.Conflict{Field: r.Field}
	err = p.eachToResolve(ctx, version, r.ID, func(field string, v record.Value) error {
		if field == r.Field && len(c.Values) < maxPositions {
			v.JSON = bytes.Clone(v.JSON)
			c.Values = append(c.Values, v)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var others [][]byte
	for i, other := range blame.OtherCoordinates(ctx, p.core.DB, r.ID, state, c) {
		if bytes.Equal(c.Values[i].JSON, bytes.TrimSpace(r.Value)) {
			others = append(others, other)
		}
	}
	if others = slices.CompactFunc(others, bytes.Equal); len(others) != 1 || others[0] == nil || len(c.Values) == maxPositions {
		return nil, op.BadInput("%s=%.40s does not say which position of record %q is meant; give both %s and %s",
			r.Field, r.Value, r.ID, record.LatitudeField, record.LongitudeField)
	}
	return others[0], nil
}

// confirmCoordinate is otherCoordinate for a position that is in no conflict. A program that goes through
// a list of conflicts comes to the second coordinate after its first choice has ended both. It may agree with that.
func (p *Peer) confirmCoordinate(ctx context.Context, version history.Version, r Resolution) (json.RawMessage, error) {
	state, err := p.core.DB.Views.Get(ctx, version, r.ID)
	if err != nil {
		return nil, err
	}
	shown := func(field string) []byte {
		if value := state.Field(field); value != nil {
			return value
		}
		return []byte("null")
	}
	other := record.OtherCoordinate(r.Field)
	if !state.Live() || !bytes.Equal(shown(r.Field), bytes.TrimSpace(r.Value)) {
		return nil, op.BadInput("record %q has no conflict in field %q; a choice of its %s ends that one too", r.ID, r.Field, other)
	}
	return shown(other), nil
}

// maxPositions bounds the values that are held to find the one position that a coordinate belongs to.
const maxPositions = 64
