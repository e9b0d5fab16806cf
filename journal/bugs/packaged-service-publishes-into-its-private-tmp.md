# Beside the packaged service, `publish --to` exits 0 and makes no folder, or cannot make one

**Found by** the tests of libraries and standards.

**How it showed.** `publish --to /var/tmp/public` exited 0, and there was no such folder.

**Cause.** The serving process resolved the path in its own sandbox.

**Fix.** The command says which folder it means, by device and inode, and the server refuses another. The service has
`/var/lib/tidewater-public` to write to. systemd itself was not run. See [failing closed](../failing-closed.md).

**Test.** `TestPublishRefusesAFolderThatTheServerSeesOtherwise`.
