package spelling

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var clockSyntax = regexp.MustCompile(`^(\d\d?)(:[0-5]\d)(?:(:[0-6]\d)([.,]\d+)?)? ?(?:([ap])\.?m\b\.?)? ?` +
	`(?:\(?([a-z]{1,5})\b\)?)? ?(?:([-+])(\d\d?)(?::?([0-5]\d))?\b)?`)

// zones are the abbreviations that stand for one offset wherever they are used. CST, IST and BST don't.
var zones = map[string]string{
	"z": "Z", "utc": "Z", "ut": "Z", "gmt": "Z", "wet": "Z", "west": "+01:00", "cet": "+01:00", "cest": "+02:00",
	"eet": "+02:00", "eest": "+03:00", "sast": "+02:00", "jst": "+09:00", "kst": "+09:00", "awst": "+08:00",
	"aest": "+10:00", "aedt": "+11:00", "nzst": "+12:00", "nzdt": "+13:00", "hst": "-10:00", "akst": "-09:00",
	"akdt": "-08:00", "pdt": "-07:00", "mdt": "-06:00", "edt": "-04:00",
}

// cutClock takes a time of day out of a date in lower case, and returns it as ISO 8601 writes it after the day.
// What it can't read stays in the rest.
func cutClock(text string) (rest, clock string, knownZone bool) {
	colon := strings.IndexByte(text, ':')
	if colon < 0 {
		return strings.TrimSuffix(strings.TrimSuffix(text, " utc"), " gmt"), "", true
	}
	start := len(strings.TrimRight(text[:colon], "0123456789"))
	m := clockSyntax.FindStringSubmatch(text[start:])
	if m == nil {
		return text, "", true
	}
	hour, _ := strconv.Atoi(m[1])
	if half := m[5]; half != "" && hour >= 1 && hour <= 12 {
		hour = hour%12 + 12*strings.Index("ap", half)
	} else if hour > 23 || half == "a" && hour > 12 {
		return text, "", true
	}
	zone, knownZone := zones[m[6]]
	if m[7] != "" {
		hours, _ := strconv.Atoi(m[8])
		zone, knownZone = fmt.Sprintf("%s%02d:%s", m[7], hours, cmp.Or(m[9], "00")), true
		if hours > 14 || m[7] == "-" && m[6] == "" && m[3] == "" && hours >= hour {
			return text, "", true // "10:00-12:30" is more likely the hours of a haul
		}
	}
	clock = fmt.Sprintf("T%02d%s%s%s%s", hour, m[2], m[3], strings.Replace(m[4], ",", ".", 1), zone)
	return strings.TrimSuffix(text[:start], "t") + " " + text[start+len(m[0]):], clock, knownZone || m[6] == ""
}
