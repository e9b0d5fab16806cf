package record

// The two fields of a position. Each merges by itself, so an edit that has one writes both.
const (
	LatitudeField  = "decimalLatitude"
	LongitudeField = "decimalLongitude"
)

// OtherCoordinate returns the field that makes a position with this one, or "" if this one is no coordinate.
func OtherCoordinate(field string) string {
	switch field {
	case LatitudeField:
		return LongitudeField
	case LongitudeField:
		return LatitudeField
	}
	return ""
}

var latitudeName, longitudeName = NameOf(LatitudeField), NameOf(LongitudeField)

// LackingCoordinate returns the other coordinate if a list of fields has only one, be that null. Otherwise it returns nil.
func LackingCoordinate(list []byte) Name {
	var latitude, longitude bool
	for it := Iterate(list); it.Next() && it.Name[0] <= max(latitudeName[0], longitudeName[0]); {
		latitude, longitude = latitude || it.Name[0] == latitudeName[0], longitude || it.Name[0] == longitudeName[0]
	}
	switch {
	case latitude == longitude:
		return nil
	case latitude:
		return longitudeName
	}
	return latitudeName
}

// WithWholePosition adds to an edit of one coordinate the other, as a record shows it, or its null.
func (e Edit) WithWholePosition(s State) Edit {
	if other := LackingCoordinate(e.Fields); other != nil {
		e.Fields = overlay(e.Fields, AppendField(nil, other, s.Lookup(other)))
	}
	return e
}
