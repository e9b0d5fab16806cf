// Package install tests the ways in which Tidewater leaves its checkout.
package install

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const checkout = "../.."

func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func needs(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("SKIPPED: %s is not installed", program)
	}
}

func TestInstall(t *testing.T) {
	needs(t, "npm")
	prefix := filepath.Join(t.TempDir(), "with space")
	run(t, checkout, "make", "install", "PREFIX="+prefix)
	binary := filepath.Join(prefix, "bin", "tidewater")

	t.Run("map", func(t *testing.T) {
		elsewhere, api := t.TempDir(), freeAddress(t)
		run(t, elsewhere, binary, "init")
		serve := exec.Command(binary, "serve", "--listen", "127.0.0.1:0", "--api", api)
		serve.Dir = elsewhere
		out, err := serve.StdoutPipe()
		check(t, err)
		check(t, serve.Start())
		defer serve.Wait()
		defer serve.Process.Kill()
		if line, err := bufio.NewReader(out).ReadString('\n'); !strings.HasPrefix(line, "ready") {
			t.Fatalf("serve said %q, %v", line, err)
		}
		for _, path := range []string{"/", "/static/lib/leaflet.js", "/static/lib/land-10m.json"} {
			answer, err := http.Get("http://" + api + path)
			check(t, err)
			if answer.Body.Close(); answer.StatusCode != http.StatusOK {
				t.Errorf("%s: %s", path, answer.Status)
			}
		}
	})

	t.Run("debian", func(t *testing.T) {
		needs(t, "dpkg-deb")
		dir := t.TempDir()
		run(t, checkout, "packaging/make-deb", binary, "amd64", "v1.2.0-3-gabc", dir)
		run(t, dir, "dpkg-deb", "--extract", "tidewater_1.2.0+3+gabc_amd64.deb", ".")
		run(t, dir, filepath.Join(dir, "usr/bin/tidewater"), "version")
		service, err := os.ReadFile(filepath.Join(dir, "lib/systemd/system/tidewater.service"))
		check(t, err)
		if !strings.HasPrefix(string(service), "[Unit]\n") || !strings.Contains(string(service), "ExecStart=/usr/bin/tidewater serve") {
			t.Errorf("the service is:\n%s", service)
		}
		needs(t, "lintian")
		run(t, dir, "lintian", "--fail-on", "error", "tidewater_1.2.0+3+gabc_amd64.deb")
	})
}

func TestAnotherModule(t *testing.T) {
	root, err := filepath.Abs(checkout)
	check(t, err)
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(root, "examples/embed"))))
	run(t, dir, "go", "mod", "edit", "-replace", "tidewater="+root)
	run(t, dir, "cp", filepath.Join(root, "go.sum"), ".") // so that nothing need be downloaded
	out := run(t, dir, "go", "run", "-mod=mod", ".", "atlas")
	if want := `{"occurrenceID":"haul-1","scientificName":"Gadus morhua"}`; !strings.Contains(out, want) {
		t.Errorf("the program printed %s", out)
	}
}

func freeAddress(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	return l.Addr().String()
}
