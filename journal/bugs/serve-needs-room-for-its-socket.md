# `serve` did not start on a full XFS or btrfs

**How it showed.** Another program had filled the disk. The folder opened, but `serve` exited 1 with "peer.sock: bind: no space left on device". Found by the tester of the fixes to the store.

**Cause.** The socket needs an inode, which these file systems take from free space.

**Fix.** On Linux the socket then goes in a directory in `/dev/shm`, named by the folder's owner, device and inode. A command looks there if the folder's own doesn't answer.
Both use the directory only if it is the owner's alone, and no link. An abstract socket was not used, as it has no mode, and every container on the host's network can reach it.

**Test.** `TestAFolderWithNoRoomForItsSocketIsServedToItsOwnerAlone`.

**Cost.** Until that peer is restarted with room, commands that don't share its `/dev/shm` find the folder busy. Only the folder's owner can serve so, and another user who makes the directory first can prevent it.
A peer that is killed leaves the directory until the next reboot.
