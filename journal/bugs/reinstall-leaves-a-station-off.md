# Removing the package and installing it again left a station off

**Found by** a reading of the Debian scripts.

**Cause.** `prerm` disabled the service, and nothing enabled it again. There was no `postrm`. The scripts called `systemctl`, which ignores `policy-rc.d`.

**Fix.** A removal only stops the service, and leaves a mark by which the next installation starts it, if it is enabled. A purge disables it, and keeps the folder.
Both go through `deb-systemd-invoke`. Debian's usual `restart` on every upgrade would need no mark, but would start a station that was stopped for a restore.

**Test.** `TestDebianScripts`, with stand-ins for systemd's programs. The scripts have not been run under a real systemd.
