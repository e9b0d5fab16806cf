package judge

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPatchOfOneCoordinateMustLeaveTheOthersConflict(t *testing.T) {
	listed := func(field string, values ...int) string {
		var sides []string
		for i, value := range values {
			sides = append(sides, fmt.Sprintf(`{"value":%d,"time":"2020-01-0%dT00:00:00Z"}`, value, 9-i))
		}
		return fmt.Sprintf(`{"id":"x","field":%q,"values":[%s]}`, field, strings.Join(sides, ","))
	}
	for name, c := range map[string]struct {
		lines   []string
		isRight bool
	}{
		"it stays":                 {[]string{listed(longitude, -3, 4), listed(latitude, 56, 55)}, true},
		"it is ended":              {nil, false},
		"only the latitude's does": {[]string{listed(latitude, 56, 55)}, false},
		"a replaced value is back": {[]string{listed(longitude, -3, 4, 3), listed(latitude, 56, 55)}, false},
	} {
		s := honest()
		s.commit("eight", "p", "--root="+root("a"), `{"op":"patch","id":"x","set":{"decimalLatitude":55,"decimalLongitude":3}}`)
		s.commit("eight", "q", "--root="+root("p"), `{"op":"patch","id":"x","set":{"decimalLongitude":4}}`)
		s.commit("eight", "r", "--root="+root("p"), `{"op":"patch","id":"x","set":{"decimalLongitude":-3}}`)
		s.commit("eight", "s", "", `{"op":"patch","id":"x","set":{"decimalLatitude":56}}`)
		for name, commits := range map[string]string{"p": "ap", "q": "apq", "r": "apr", "s": "apqrs"} {
			s.reveal(name, commits)
		}
		s.add("positions", "eight", "conflicts --root="+root("s"), nil, c.lines...)
		if v := Check(&s.History, 0); (len(v.Violations) == 0) != c.isRight {
			t.Errorf("if %s, the verdict is %+v", name, v)
		}
	}
}
