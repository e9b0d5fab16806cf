//go:build linux

package portcall

import (
	"encoding/json"
	"os"
	"runtime"
	"slices"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/survey"
)

// A report is all that a run measured. Sizes are in bytes.
type report struct {
	Options      *options     `json:"options"`
	Cores        int          `json:"cores"`
	EarlierWaves int          `json:"earlier_waves"` // of calls, by other runs on the same folder
	Load         *loadReport  `json:"load,omitempty"`
	Failed       int          `json:"failed"` // calls; they are in no summary
	Large        summary      `json:"large"`
	Small        summary      `json:"small,omitempty"`
	Shore        shoreSummary `json:"shore"`
	Waves        []waveReport `json:"waves"`
	Periods      []period     `json:"periods,omitempty"` // of a sustained run
	Samples      []sample     `json:"samples,omitempty"`
	Calls        []*call      `json:"calls"`
}

type loadReport struct {
	Seconds   float64 `json:"seconds"`
	DiskBytes int64   `json:"disk_bytes"`
	fleet.Usage
}

type waveReport struct {
	Seconds      float64 `json:"seconds"`       // until the last call ended
	QuietSeconds float64 `json:"quiet_seconds"` // until every station held all that it should, and was idle
	MachineBusy  float64 `json:"machine_busy"`  // fraction of all cores, during the calls
	EmulatorCPU  float64 `json:"emulator_cpu_seconds"`
	faultReport
	Stations   []stationReport `json:"stations"`                    // until quiet
	UntilRoot  shoreCost       `json:"until_root"`                  // until the last large call's sync ended
	DiskAtRest int64           `json:"disk_at_rest_bytes"`          // of the stations' folders, once quiet
	InAll      shoreCost       `json:"in_all"`                      // until quiet
	MostCached int64           `json:"most_cached_bytes,omitempty"` // of one station's files, under --page-cache
	Chores     []chore         `json:"chores,omitempty"`
}

// A shoreCost is the work of all stations together, from link up until some moment.
type shoreCost struct {
	CPU             float64 `json:"cpu_seconds"`
	BetweenStations int64   `json:"bytes_between_stations"`
}

type stationReport struct {
	Name      string `json:"name"`
	SentBytes int64  `json:"sent_bytes"`
	fleet.Usage
}

// A call is the figures of one port call.
type call struct {
	Wave       int          `json:"wave"`
	Boat       string       `json:"boat"`
	Small      bool         `json:"small"`
	RTTSeconds float64      `json:"rtt_seconds"`
	Shape      survey.Shape `json:"shape"`
	Filter     []string     `json:"filter"`
	Error      string       `json:"error,omitempty"`

	DueSeconds  float64 `json:"due_seconds,omitempty"`  // in a sustained run
	LateSeconds float64 `json:"late_seconds,omitempty"` // after that, until the boat was ready

	Seconds       float64 `json:"seconds"`
	SyncSeconds   float64 `json:"sync_seconds"`
	UploadSeconds float64 `json:"upload_seconds"`
	Floor         float64 `json:"floor_seconds"` // F
	Edits         int     `json:"edits"`
	Results       int     `json:"results"`
	U             int64   `json:"u"`
	D             int64   `json:"d"`
	Outage        bool    `json:"outage"` // one began during the call

	Link            netem.Traffic `json:"link"`
	SyncLink        netem.Traffic `json:"sync_link"`
	SyncSent        int64         `json:"sync_sent_bytes"`   // by the boat's own count
	ChangedByOthers int64         `json:"changed_by_others"` // zstd -3 size, in an area still kept
	Usage           fleet.Usage   `json:"usage"`

	Root      string `json:"root"`
	Fresh     bool   `json:"fresh"`
	Conflicts int64  `json:"conflicts"`
	BoatsHeld int    `json:"boats_held"` // of this wave, with all their commits in Root

	Before struct {
		IdleMemory    int64         `json:"idle_memory_bytes"`
		KeptRecords   int64         `json:"kept_records"`
		KeepSeconds   float64       `json:"keep_seconds"`
		Link          netem.Traffic `json:"link"`
		CommitSeconds float64       `json:"commit_seconds"`
		Offline       fleet.Usage   `json:"offline_usage"`
	} `json:"before_the_clock"`
}

func (c *call) fail(err error) {
	if err != nil {
		c.Error = err.Error()
	}
}

// A summary has the spread of each figure, by its key.
type summary map[string]spread

// A spread uses nearest ranks, so below 100 calls p99 is the worst.
type spread struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Worst float64 `json:"worst"`
}

func spreadOf(calls []*call, of func(*call) float64) spread {
	values := make([]float64, len(calls))
	for i, c := range calls {
		values[i] = of(c)
	}
	slices.Sort(values)
	rank := func(percent int) float64 { return values[(len(values)*percent+99)/100-1] }
	return spread{rank(50), rank(99), rank(100)}
}

type shoreSummary struct {
	fleet.Usage
	BusiestCPU       float64 `json:"busiest_cpu_seconds"` // one station's, in one wave
	SentBytes        int64   `json:"sent_bytes"`
	WrittenPerEdit   float64 `json:"disk_written_per_edit"`
	CallsPerCoreHour float64 `json:"large_calls_per_core_hour"`
}

// succeeded returns the calls of one size that were checked and right.
func (r *report) succeeded(small bool) []*call {
	return slices.DeleteFunc(slices.Clone(r.Calls), func(c *call) bool { return c.Small != small || c.Error != "" })
}

func (r *report) summarise() {
	large, small := r.succeeded(false), r.succeeded(true)
	r.Cores, r.Failed = runtime.NumCPU(), len(r.Calls)-len(large)-len(small)
	r.Large, r.Small = summarise(large, figures(r.Options, false)), summarise(small, figures(r.Options, true))
	if r.Options.Sustain > 0 {
		r.Periods = r.periods()
	}
	s := &r.Shore
	for _, w := range r.Waves {
		for _, station := range w.Stations {
			s.Add(station.Usage)
			s.BusiestCPU = max(s.BusiestCPU, station.CPU)
			s.SentBytes += station.SentBytes
		}
	}
	edits := 0
	for _, c := range r.Calls {
		edits += c.Edits
	}
	s.WrittenPerEdit = float64(s.Written) / float64(edits)
	if s.CPU > 0 {
		s.CallsPerCoreHour = float64(len(large)) * 3600 / s.CPU
	}
}

func summarise(calls []*call, figures []figure) summary {
	if len(calls) == 0 {
		return nil
	}
	s := summary{}
	for _, f := range figures {
		s[f.key] = spreadOf(calls, f.of)
	}
	return s
}

// write prints the table, and writes the JSON to a file if one is named.
func (r *report) write(jsonPath string) error {
	r.summarise()
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	text = append(text, '\n')
	if jsonPath == "-" {
		_, err := os.Stdout.Write(text)
		return err
	}
	if err := r.printTable(os.Stdout); err != nil || jsonPath == "" {
		return err
	}
	return os.WriteFile(jsonPath, text, 0o644)
}
