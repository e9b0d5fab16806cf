package link

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// This runs TestNeighboursFindEachOther on a network of its own, so that nothing is sent to the real one.
func TestNeighboursFindEachOther_inANamespace(t *testing.T) {
	const network = "ip link set lo up && ip link add lan0 type veth peer name lan1 && ip addr add 192.0.2.1/24 dev lan0 && " +
		"ip link set lan0 up && ip link set lan1 up && ip route add default dev lan0"
	within := func(script string) ([]byte, error) {
		return exec.Command("unshare", "--map-root-user", "--net", "sh", "-c", script, must(os.Executable())).CombinedOutput()
	}
	if out, err := within(network); err != nil {
		t.Skipf("SKIPPED: this needs unshare, ip and veth devices: %v: %s", err, out)
	}
	out, err := within(network + ` && TIDEWATER_TEST_LAN=1 exec "$0" -test.v -test.run '^TestNeighboursFindEachOther$'`)
	if err != nil || !strings.Contains(string(out), "--- PASS") {
		t.Fatalf("%v: %s", err, out)
	}
}
