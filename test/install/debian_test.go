package install

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The scripts run in dpkg's order, under a root of their own, with programs that only note how they are called.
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
	t.Setenv("DPKG_ROOT", root)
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
			got += run(t, filepath.Join(checkout, "packaging/debian"), "sh", strings.Fields(script)...)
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
