package record

// The two fields of a position. Each merges by itself, so whoever changes or chooses one should write both.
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
