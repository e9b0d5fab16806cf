//go:build linux

package portcall

import (
	"flag"
	"fmt"
	"slices"
	"strings"
)

// A preset is a name for some flags, so that everyone measures a case alike.
type preset struct{ name, flags string }

var presets = []preset{
	// Fleets.
	{"quick", "stations=6 procs=1 records=500000 earlier=0 boats=2 edits=100000 results=100000 rtt=50ms station-rtt=20ms"},
	{"burst", "stations=16 procs=1 records=5000000 earlier=300 boats=8"},
	{"lone", "stations=6 procs=1 records=2000000 earlier=30 boats=1 warm-up=1 waves=3 rtt=150ms station-rtt=150ms"},
	// A call edits one record in 1,000, as a full one does at 200 million records.
	{"quick-sparse", "case=quick,scattered records=1000000 edits=1000 results=1000 warm-up=1 waves=4"},
	{"burst-sparse", "case=burst,scattered edits=5000 results=5000 warm-up=1 waves=2"},
	// One of 250 stations at 3 billion records. It has four copies' worth, and builds for one side of a burst of 100.
	{"share", "case=scattered stations=1 procs=1 records=48000000 earlier=0 boats=4 edits=40000 results=20000 " +
		"station-rtt=0 page-cache=3000 upkeep=true timeout=30m"},
	// Twenty boats behind one link.
	{"moored", "moored=20 stations=3 records=1000000 earlier=0 results=100000 down=20 up=5 rtt=50ms loss=0.1 station-rtt=20ms"},
	// Small corrections without a rest, to see whether the stations' disks level off.
	{"steady", "stations=4 segment-bits=12 records=200000 earlier=0 edits=500 corrections=100 results=500 rtt=10ms station-rtt=0 " +
		"sustain=2m every=1s lead=5s slice=10s retention=10s"},
	// Small segments give a small atlas the top tree of a large one.
	{"upkeep", "stations=30 procs=2 segment-bits=3 records=100000 earlier=200 boats=1 edits=1000 results=1000 station-rtt=0 " +
		"upkeep=true verify=true"},
	// These two are for --fault.
	{"faults-6", "stations=6 sites=3 procs=1 records=480000 earlier=0 boats=6 edits=80000 results=80000 small=8"},
	{"faults-26", "case=faults-6 stations=26 records=1500000 boats=10"},

	// One call on each of the fleet's links, as large as suits it. They differ only in the link and the size.
	{"link", "stations=3 procs=1 records=500000 earlier=0 boats=1 station-rtt=20ms restart=true ashore-first=true timeout=2m"},
	{"harbour", "case=link down=100 up=100 rtt=10ms loss=0.1 edits=200000 results=200000"},
	{"starlink", "case=link down=50 up=10 rtt=50ms loss=0.5 edits=200000 results=200000"},
	{"vsat", "case=link down=4 up=1 rtt=600ms loss=1 records=200000 edits=50000 results=50000"},
	{"iridium", "case=link down=0.0024 up=0.0024 rtt=1.8s loss=1 records=20000 edits=200 results=100"},
	// These two follow a link.
	{"one", "edits=1 corrections=0 results=1"},
	{"outage", "outage=30s"},

	// Workloads, to follow a fleet.
	{"scattered", "profile=scattered"},
	{"hot", "hot-spot=true hot-species=true"},
	{"moves", "moves=true"},
	{"contested", "contested=true"},
	{"large", "payload=20000 records=10000 edits=500 results=500 earlier=0"},
}

// addCaseFlag declares --case. Its flags take effect where it stands, so later ones override them.
func addCaseFlag(fs *flag.FlagSet) {
	var usage strings.Builder
	usage.WriteString("set the flags of these `cases`, with commas between them:")
	for _, p := range presets {
		fmt.Fprintf(&usage, "\n%s: %s", p.name, p.flags)
	}
	fs.Func("case", usage.String(), func(names string) error {
		for name := range strings.SplitSeq(names, ",") {
			if err := applyPreset(fs, name); err != nil {
				return err
			}
		}
		return nil
	})
}

func applyPreset(fs *flag.FlagSet, name string) error {
	i := slices.IndexFunc(presets, func(p preset) bool { return p.name == name })
	if i < 0 {
		return fmt.Errorf("no case is called %q", name)
	}
	for setting := range strings.FieldsSeq(presets[i].flags) {
		flagName, value, _ := strings.Cut(setting, "=")
		if err := fs.Set(flagName, value); err != nil {
			return fmt.Errorf("case %s: %w", name, err)
		}
	}
	return nil
}
