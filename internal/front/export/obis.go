package export

import (
	"fmt"
	"strings"
	"sync/atomic"

	"tidewater/internal/front/object"
	"tidewater/internal/model/rules"
)

// A Lack counts the records without one of the terms that OBIS requires.
type Lack struct {
	Term    string
	Records int64
}

// An obisCount has those counts, in the order of rules.OBISTerms.
type obisCount []atomic.Int64

func (c obisCount) add(o object.Object) {
	for i, term := range rules.OBISTerms {
		if strings.Trim(o.Get(term), `" `) == "" {
			c[i].Add(1)
		}
	}
}

func (c obisCount) lacks() (lacks []Lack) {
	for i, term := range rules.OBISTerms {
		if n := c[i].Load(); n > 0 {
			lacks = append(lacks, Lack{term, n})
		}
	}
	return lacks
}

// OBISRemark says what the archive that has been written lacks for OBIS, or is empty.
func (a *Answer) OBISRemark() string {
	var parts []string
	for _, lack := range a.LacksForOBIS {
		parts = append(parts, fmt.Sprintf("%s in %d", lack.Term, lack.Records))
	}
	if parts == nil {
		return ""
	}
	return fmt.Sprintf("This archive lacks terms that OBIS requires: %s of its %d records.", strings.Join(parts, ", "), a.Records)
}
