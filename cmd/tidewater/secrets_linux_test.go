package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestAPI_ServesOnlyItsOwnAccountWithoutAToken(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil || os.Geteuid() != 0 {
		t.Skip("SKIPPED: it takes root and curl to call as another account")
	}
	const nobody, token = 65534, "0123456789abcdef"
	curl := func(uid uint32, s *server, path string, args ...string) string {
		url := "http://" + strings.TrimPrefix(s.ready[len(s.ready)-1], "api=") + path
		cmd := exec.Command("curl", append(args, "-s", "--noproxy", "*", "-o", os.DevNull, "-w", "%{http_code}", url)...)
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		status, _ := cmd.Output()
		return string(status)
	}
	write := []string{"-H", "Content-Type: application/x-ndjson", "--data-binary", puts(records("a", 1, 0))}
	f := newFolder(t, t.TempDir())
	s := f.serve("--api", "127.0.0.1:0")
	for path, args := range map[string][]string{"/api/query": nil, "/ogc/collections": nil, "/api/commit": write} {
		if status := curl(nobody, s, path, args...); status != "403" {
			t.Errorf("%s gives another account %q", path, status)
		}
	}
	if n, status := f.must("", "query", "--count"), curl(0, s, "/api/commit", write...); n != "0" || status != "200" {
		t.Errorf("another account has written %s records, and the peer's own gets %q", n, status)
	}
	s.kill()

	cmd := f.command("", "serve", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	cmd.Env = append(os.Environ(), "TIDEWATER_API_TOKEN="+token)
	s, err := startServer(cmd)
	if err != nil {
		t.Fatal(err)
	}
	defer s.kill()
	if status := curl(nobody, s, "/api/query", "-u", "me:"+token); status != "200" {
		t.Errorf("with the token, another account gets %q", status)
	}
}

func TestToken_IsNotInTheProcessList(t *testing.T) {
	t.Parallel()
	token := newFolder(t, t.TempDir()).must("", "invite", "--role", "boat")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	join := folder{t, t.TempDir()}.command("", "join", token, "--peer", silent.Addr().String(), "--timeout", "5m")
	if err := join.Start(); err != nil {
		t.Fatal(err)
	}
	defer join.Wait()
	defer join.Process.Kill()
	c, err := silent.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	shown, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", join.Process.Pid))
	if !strings.Contains(string(shown), "--peer") || strings.Contains(string(shown), token[len(token)-20:]) {
		t.Errorf("ps shows %q", shown)
	}
}

func TestToken_IsNotRepeated(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	token := f.must("", "invite", "--role", "boat")
	secret := token[len(token)-30 : len(token)-5]
	for i, given := range []string{token[:len(token)-1], token[1:], token[:40] + "\n" + token[40:], token + ".", token} {
		commands := [][]string{{"name", given, "Tern"}, {"name", given, "Skua", "--json"}, {"revoke", given}, {"revoke", given, "--json"}}
		if given == token {
			commands = append(commands, []string{token}, []string{"retire", token}, []string{"sync", token},
				[]string{"join", "x", "--peer=" + token})
		}
		for _, args := range commands {
			if stdout, stderr, _ := f.run("", args...); stdout+stderr == "" || strings.Contains(stdout+stderr, secret) {
				t.Errorf("form %d: %.10s prints %s%s", i, args[0], stdout, stderr)
			}
		}
	}
}

func TestJoin_ReadsItsTokenFromStdin(t *testing.T) {
	t.Parallel()
	shore := newFolder(t, t.TempDir())
	station := shore.serve()
	for _, form := range []string{"%s%s", "%s%s\n", "\ufeff%s%s\r\n", "\n %s%s \n\n", "%s\r\n  %s\r\nRegards\r\n"} {
		token := shore.must("", "invite", "--role", "boat")
		token = fmt.Sprintf(form, token[:76], token[76:])
		id := folder{t, t.TempDir()}.must(token, "join", "-", "--peer", station.ready[1])
		if !strings.Contains(shore.must("", "members"), id) {
			t.Errorf("%s is no member", id)
		}
	}
}
