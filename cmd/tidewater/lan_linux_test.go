package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A deck is a network namespace, named by the process that holds it.
type deck string

func newDeck(t *testing.T) deck {
	holder := exec.Command("sleep", "600")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := holder.Start(); err != nil {
		t.Skipf("making a network namespace needs root: %v", err)
	}
	t.Cleanup(func() { holder.Process.Kill(); holder.Wait() })
	return deck(strconv.Itoa(holder.Process.Pid))
}

func (d deck) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net", "--target", string(d)}, args...)...)
}

func (d deck) ip(t *testing.T, commands ...string) {
	cmd := d.command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Skipf("this needs nsenter, ip and veth devices: %v: %s", err, out)
	}
}

func (f folder) field(name string, args ...string) string {
	var report map[string]any
	if err := json.Unmarshal([]byte(f.must("", append(args, "--json")...)), &report); err != nil {
		f.t.Fatal(err)
	}
	return fmt.Sprint(report[name])
}

// Two boats share a cable and nothing else: no station, no route, and no address of each other.
func TestBoatsOnOneLANFindEachOther(t *testing.T) {
	t.Parallel()
	decks := []deck{newDeck(t), newDeck(t)}
	decks[0].ip(t, "link add lan0 type veth peer name lan1 netns "+string(decks[1]))
	dir, err := os.MkdirTemp("", "lan") // short enough for a socket's path
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	station := newFolder(t, filepath.Join(dir, "station"))
	station.must(records("old", 300, 8), "import", "-")
	addr := station.serve().ready[1]
	var boats []folder
	var servers []*server
	for i, d := range decks {
		boat := folder{t, filepath.Join(dir, fmt.Sprint("boat", i))}
		boat.must("", "join", station.field("token", "invite", "--role", "boat"), "--peer", addr)
		if i == 0 {
			boat.must("", "keep", "--id-from", "old/")
		}
		boat.must(puts(records(fmt.Sprint("new", i), 1, 8)), "commit", "-")
		d.ip(t, "link set lo up", fmt.Sprintf("addr add 192.0.2.%d/24 dev lan%d", i+1, i), fmt.Sprintf("link set lan%d up", i))
		s, err := startServer(d.command("tidewater", "serve", "--dir", boat.dir, "--listen", "0.0.0.0:0", "--metrics", "127.0.0.1:9100"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.kill)
		boats, servers = append(boats, boat), append(servers, s)
	}

	for deadline := time.Now().Add(2 * time.Minute); boats[0].field("root", "status") != boats[1].field("root", "status"); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the boats never swapped commits")
		}
	}
	if got := strings.Count(boats[1].must("", "query", "--id-from", "old/", "--timeout", "1m"), "\n") + 1; got != 300 {
		t.Errorf("one boat read %d of the 300 records that the other keeps", got)
	}
	if stdout, stderr, status := boats[1].run("", "query", "--root", "0123abcd", "--timeout", "300ms"); status != exitUnreachable || stdout != "" {
		t.Errorf("at a root that neither boat has: exit status %d\n%s%s", status, stdout, stderr)
	}

	for _, d := range decks {
		const scrape = `exec 3<>/dev/tcp/127.0.0.1/9100 && printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3 && grep -x 'tidewater_neighbours 1' <&3`
		for deadline := time.Now().Add(time.Minute); d.command("bash", "-c", scrape).Run() != nil; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("a boat never began to share with the other")
			}
		}
	}

	if err := servers[1].stop(); err != nil {
		t.Fatal(err)
	}
	boats[1].must("", "sync") // no longer in its namespace, and so in reach of the station
	station.must("", "get", "new0/000000")
}
