package install

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The scripts run in dpkg's order, with their paths moved to a root of their own, and with programs that only note how they are called.
func TestDebianScripts(t *testing.T) {
	needs(t, "sh")
	root := t.TempDir()
	enabled, key := "etc/systemd/system/multi-user.target.wants/tidewater.service", "var/lib/tidewater/atlas.key"
	const quiet, noted = "#!/bin/sh\n", "#!/bin/sh\n[ $1 = daemon-reload ] || echo \"${0##*/} $1\"\n"
	for path, text := range map[string]string{
		enabled: "", key: "", "run/systemd/system/up": "",
		"bin/getent": quiet, "bin/useradd": quiet, "bin/install": quiet, "bin/systemctl": noted, "bin/deb-systemd-invoke": noted,
	} {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		check(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o700))
	}
	moved := strings.NewReplacer("$DPKG_ROOT/", root+"/", " /run/", " "+root+"/run/")
	for _, name := range []string{"postinst", "prerm", "postrm"} {
		script, err := os.ReadFile(filepath.Join(checkout, "packaging/debian", name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(root, name), []byte(moved.Replace(string(script))), 0o600))
	}
	t.Setenv("DPKG_ROOT", "")
	t.Setenv("PATH", filepath.Join(root, "bin")+":"+os.Getenv("PATH"))
	for _, step := range []struct{ name, scripts, want string }{
		{"install", "postinst configure", "deb-systemd-invoke try-restart\n"},
		{"remove", "prerm remove,postrm remove", "deb-systemd-invoke stop\n"},
		{"install again", "postinst configure 1", "deb-systemd-invoke start\n"},
		{"upgrade", "prerm upgrade 2,postrm upgrade 2,postinst configure 1", "deb-systemd-invoke try-restart\n"},
		{"purge", "prerm remove,postrm remove,postrm purge", "deb-systemd-invoke stop\n"},
	} {
		got := ""
		for script := range strings.SplitSeq(step.scripts, ",") {
			got += run(t, root, "sh", strings.Fields(script)...)
		}
		if got != step.want {
			t.Errorf("%s calls %q, want %q", step.name, got, step.want)
		}
		if _, err := os.Stat(filepath.Join(root, enabled)); (err != nil) != (step.name == "purge") {
			t.Errorf("after %s, the link that enables the service: %v", step.name, err)
		}
	}
	_, err := os.Stat(filepath.Join(root, key))
	check(t, err)
}

func TestAnotherRootGetsItsOwnUserAndNoService(t *testing.T) {
	if needs(t, "useradd"); os.Getuid() != 0 {
		t.Skip("SKIPPED: it needs root")
	}
	root := filepath.Join(t.TempDir(), "with space")
	const noted = "#!/bin/sh\necho \"$0\"\n"
	for path, text := range map[string]string{
		"etc/passwd": "root:x:0:0::/root:/bin/sh\n", "etc/group": "root:x:0:\n", "etc/login.defs": "SYS_UID_MAX 321\nSYS_GID_MAX 321\n",
		"run/systemd/system/up": "", "bin/systemctl": noted, "bin/deb-systemd-invoke": noted,
	} {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		check(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o700))
	}
	t.Setenv("DPKG_ROOT", root)
	t.Setenv("PATH", filepath.Join(root, "bin")+":"+os.Getenv("PATH"))
	for _, script := range []string{"postinst configure", "prerm remove", "postrm remove", "postinst configure 1"} {
		if out := run(t, filepath.Join(checkout, "packaging/debian"), "sh", strings.Fields(script)...); out != "" {
			t.Errorf("%s: %s", script, out)
		}
	}
	owner := strings.TrimSpace(run(t, root, "stat", "--format=%u:%g", "var/lib/tidewater"))
	if accounts := run(t, root, "cat", "etc/passwd"); owner != "321:321" || !strings.Contains(accounts, ":"+owner+"::/var/lib/tidewater:") {
		t.Errorf("the folder is of %s, and the accounts are:\n%s", owner, accounts)
	}
}
