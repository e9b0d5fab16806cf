//go:build ignore

// Features times a data manager's work by command, over HTTP or in Go. See journal/speed-of-features.md.
//
//	go run journal/trials/features.go BINARY cli|http|go FOLDER BASE.ndjson HAND-IN.ndjson
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/parquet-go/parquet-go"

	"tidewater"
)

const (
	token = "0123456789abcdef0123456789abcdef"
	area  = "-180,-40,-160,0"
	rules = `preset: obis
ranges: {minimumDepthInMeters: [0, 11000]}
values: {lifeStage: [adult, juvenile, larva]}
withhold: [{fields: [associatedMedia]}]
generalize: [{taxon: %s, degrees: 0.5}]
`
)

var (
	binary, way, dir = os.Args[1], os.Args[2], os.Args[3]
	ctx              = context.Background()
	servers          []*exec.Cmd
)

type peer struct {
	dir, addr, api string
	*tidewater.Peer
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T      { check(err); return v }
func fault[T any](_ T, err error) error { return err }

func (p *peer) command(args ...string) *exec.Cmd {
	return exec.Command(binary, append(args, "--dir", p.dir)...)
}

func (p *peer) say(args ...string) string {
	return strings.TrimSpace(string(must(p.command(args...).Output())))
}

func (p *peer) serve() {
	if way == "go" {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		p.Peer, p.addr = must(tidewater.Open(p.dir, tidewater.Options{})), l.Addr().String()
		check(p.Serve(l, tidewater.ServeOptions{ManualSync: strings.HasSuffix(p.dir, "boat")}))
		return
	}
	c := p.command("serve", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	if c.Env = append(os.Environ(), "TIDEWATER_API_TOKEN="+token); strings.HasSuffix(p.dir, "boat") {
		c.Args = append(c.Args, "--sync", "manual")
	}
	out := must(c.StdoutPipe())
	check(c.Start())
	servers = append(servers, c)
	addrs := regexp.MustCompile(`127\S+\d`).FindAllString(must(bufio.NewReader(out).ReadString('\n')), -1)
	p.addr, p.api = addrs[0], addrs[1]
}

// cpu returns the seconds of this process, its commands and its servers.
func cpu() (seconds float64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var u syscall.Rusage
		check(syscall.Getrusage(who, &u))
		seconds += float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
	}
	for _, c := range servers {
		stat := strings.Fields(string(must(os.ReadFile(fmt.Sprint("/proc/", c.Process.Pid, "/stat")))))
		seconds += float64(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) / 100
	}
	return seconds
}

// step does one thing in the chosen way, if it has that. A body that starts with @ names a file.
func (p *peer) step(name, args, path, body string, call func() error) {
	began, before := time.Now(), cpu()
	var err error
	switch {
	case way == "cli" && args != "":
		var stderr bytes.Buffer
		c := p.command(strings.Fields(args)...)
		if c.Stderr = &stderr; c.Run() != nil {
			err = fmt.Errorf("%v: %.150s", c.ProcessState, &stderr)
		}
	case way == "http" && path != "":
		err = p.request(path, body)
	case way == "go" && call != nil:
		err = call()
	default:
		return
	}
	fmt.Printf("%s\t%s\t%.2f CPU s\t%.2f s\t%.150q\n", name, way, cpu()-before, time.Since(began).Seconds(), fmt.Sprint(err))
}

func (p *peer) request(path, body string) error {
	method, kind, in := "POST", "application/json", io.Reader(strings.NewReader(body))
	if file, ok := strings.CutPrefix(body, "@"); ok {
		kind, in = "application/octet-stream", must(os.Open(file))
	} else if body == "" {
		method = "GET"
	}
	r := must(http.NewRequest(method, "http://"+p.api+"/api/"+path, in))
	r.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {kind}}
	answer := must(http.DefaultClient.Do(r))
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", answer.Status, must(io.ReadAll(answer.Body)))
	}
	return fault(io.Copy(io.Discard, answer.Body))
}

type terms struct {
	OccurrenceID     string  `json:"occurrenceID" parquet:"occurrenceID"`
	EventID          string  `json:"eventID" parquet:"eventID"`
	ScientificName   string  `json:"scientificName" parquet:"scientificName"`
	ScientificNameID string  `json:"scientificNameID" parquet:"scientificNameID"`
	Family           string  `json:"family" parquet:"family"`
	EventDate        string  `json:"eventDate" parquet:"eventDate"`
	Latitude         float64 `json:"decimalLatitude" parquet:"decimalLatitude"`
	Longitude        float64 `json:"decimalLongitude" parquet:"decimalLongitude"`
	Depth            float64 `json:"minimumDepthInMeters" parquet:"minimumDepthInMeters"`
	Quantity         float64 `json:"organismQuantity" parquet:"organismQuantity"`
}

// formats writes the same ten fields of some records in each format, and returns a species of them.
func formats(ndjson string) (species string) {
	type obis struct {
		Source      terms `parquet:"source"`
		Interpreted terms `parquet:"interpreted"`
	}
	var rows []obis
	var lines [][]byte
	var cells bytes.Buffer
	table := csv.NewWriter(&cells)
	for line := range bytes.Lines(must(os.ReadFile(ndjson))) {
		var t terms
		if json.Unmarshal(line, &t) != nil || t.EventDate == "" {
			continue
		}
		rows, lines = append(rows, obis{t, t}), append(lines, must(json.Marshal(t)))
		numbers := strings.Fields(fmt.Sprintln(t.Latitude, t.Longitude, t.Depth, t.Quantity))
		check(table.Write(append([]string{t.OccurrenceID, t.EventID, t.ScientificName, t.ScientificNameID, t.Family, t.EventDate}, numbers...)))
	}
	table.Flush()
	const headings = "occurrenceID,eventID,scientificName,scientificNameID,family,eventDate,decimalLatitude,decimalLongitude,minimumDepthInMeters,organismQuantity\n"
	for name, parts := range map[string][]string{
		"plain.ndjson": {string(bytes.Join(lines, []byte("\n")))},
		"plain.csv":    {headings, cells.String()},
		"ecotaxa.csv":  {headings, "[t],[t],[t],[t],[t],[t],[f],[f],[f],[f]\n", cells.String()},
		"obis.json":    {fmt.Sprintf(`{"total":%d,"results":[%s]}`, len(lines), bytes.Join(lines, []byte(",")))},
		"nccsv.csv": {"*GLOBAL*,Conventions,NCCSV-1.2\nminimumDepthInMeters,units,ft\norganismQuantity,*DATA_TYPE*,double\n",
			"organismQuantity,_FillValue,-9d\nsex,*SCALAR*,male\n*END_METADATA*\n", headings, cells.String(), "*END_DATA*\n"},
	} {
		check(os.WriteFile(dir+"/"+name, []byte(strings.Join(parts, "")), 0o600))
	}
	check(parquet.WriteFile(dir+"/obis.parquet", rows))
	return slices.MinFunc(rows[:min(len(rows), 20)], func(a, b obis) int {
		return strings.Compare(a.Source.ScientificName, b.Source.ScientificName)
	}).Source.ScientificName
}

func main() {
	base, handIn := os.Args[4], os.Args[5]
	check(os.Mkdir(dir, 0o700))
	defer func() {
		for _, c := range servers {
			_ = c.Process.Signal(os.Interrupt)
			_ = c.Wait()
		}
	}()
	yaml := fmt.Sprintf(rules, formats(handIn))
	check(os.WriteFile(dir+"/rules.yaml", []byte(yaml), 0o600))
	s, b := &peer{dir: dir + "/station"}, &peer{dir: dir + "/boat"}
	s.say("init")
	s.say("import", base)
	s.say("sync")
	invitation := s.say("invite", "--role", "boat")
	s.serve()
	author := b.say("join", invitation, "--peer", s.addr)
	b.say("sync")
	b.say("keep", "--bbox="+area)
	b.serve()

	sync := func(name, args string, o tidewater.SyncOptions) {
		b.step(name, args, "sync", string(must(json.Marshal(o))), func() error { return fault(b.Sync(ctx, o)) })
	}
	var public *tidewater.Peer
	publish := func(name string) {
		s.step(name, "publish --anyway --to "+dir+"/public", "", "", func() error {
			if public == nil {
				public = must(tidewater.Init(dir+"/public", 14, tidewater.Options{}))
			}
			return fault(s.Publish(ctx, public, tidewater.PublishOptions{Anyway: true}))
		})
	}
	s.step("rules", "rules "+dir+"/rules.yaml", "rules", string(must(json.Marshal(map[string]string{"text": yaml}))),
		func() error { return fault(s.SetRules(ctx, yaml)) })
	sync("sync for the rules", "sync", tidewater.SyncOptions{})
	publish("first publish")
	var since string
	if way == "go" {
		since = must(b.Status(ctx)).Root
	} else {
		since = regexp.MustCompile(`[0-9a-f]{64}`).FindString(b.say("sync", "--json"))
	}

	b.step("import under rules", "import "+handIn, "import?name=a.ndjson", "@"+handIn,
		func() error { return fault(b.Import(ctx, must(os.Open(handIn)), tidewater.ImportOptions{})) })
	sync("sync --dry-run", "sync --dry-run", tidewater.SyncOptions{DryRun: true})
	sync("sync --max-bytes", "sync --max-bytes 20000", tidewater.SyncOptions{MaxBytes: 20_000})
	sync("sync --quick", "sync --quick", tidewater.SyncOptions{Quick: true})
	sync("sync after those", "sync", tidewater.SyncOptions{})
	for _, p := range []*peer{s, b} {
		at := " at the " + p.dir[len(dir)+1:]
		p.step("log --author"+at, "log --author "+author+" --since "+since, "log?author="+author+"&since="+since, "",
			func() error { return fault(p.LogWith(ctx, tidewater.LogQuery{Author: author, Since: since})) })
		p.step("review"+at, "review --since "+since, "review?since="+since, "", func() error { return fault(p.Review(ctx, since)) })
		p.step("changes"+at, "changes --since "+since, "changes?since="+since, "",
			func() error { return fault(p.Changes(ctx, tidewater.ChangesQuery{Since: since}, io.Discard)) })
		p.step("flaws"+at, "flaws", "flaws", "", nil)
	}
	b.step("sums", "summary --by year,family --sum organismQuantity", "summary?by=year,family&sum=organismQuantity", "", func() error {
		return fault(b.Summary(ctx, tidewater.SummaryQuery{By: []string{"year", "family"}, Sum: []string{"organismQuantity"}}, io.Discard))
	})
	publish("publish the hand-in")
	undo := tidewater.RevertOptions{Author: author, Since: since}
	s.step("revert --author", "revert --author "+author+" --since "+since, "revert", fmt.Sprintf(`{"author":%q,"since":%q}`, author, since),
		func() error { return fault(s.Revert(ctx, undo)) })
	sync("sync after that", "sync", tidewater.SyncOptions{})
	publish("publish the revert")
	publish("publish again")
	for _, name := range []string{"plain.ndjson", "plain.csv", "nccsv.csv", "ecotaxa.csv", "obis.json", "obis.parquet"} {
		file := dir + "/" + name
		b.step("import "+name, "import --id-prefix "+name+" "+file, "import?id_prefix="+name+"&name="+name, "@"+file, nil)
	}
}
