package control

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater"
)

func TestAFolderWithNoRoomForItsSocketIsServedToItsOwnerAlone(t *testing.T) {
	serveWithoutASocket(t, syscall.ENOSPC)
}

func TestAFolderOnFATIsServedToItsOwnerAlone(t *testing.T) {
	for driver, refusal := range map[string]error{"kernel": syscall.EPERM, "fuse": syscall.EIO} {
		t.Run(driver, func(t *testing.T) { serveWithoutASocket(t, refusal) })
	}
}

func serveWithoutASocket(t *testing.T, refusal error) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	defer func(was string) { memory, listenInFolder = was, listen }(memory)
	t.Chdir(t.TempDir()) // for short paths
	memory, listenInFolder = ".", func(string) (net.Listener, error) { return nil, refusal }
	check(errors.Join(os.Mkdir("full", 0o755), os.Mkdir("other", 0o755), os.Symlink("full", "link")))
	db := scriptedDB{query: func(context.Context, tidewater.Query, io.Writer) error { return nil }}
	server, err := Serve("full", db)
	check(err)
	client, err := Dial(t.Context(), "link")
	check(err)
	_, err = client.Query(t.Context(), tidewater.Query{}, io.Discard)
	check(errors.Join(err, client.Close()))
	if _, err := Dial(t.Context(), "other"); err == nil {
		t.Error("it answers for another folder")
	}

	address, _ := findElsewhere("full")
	dir := filepath.Dir(address)
	if isPrivate(dir, uint32(os.Geteuid())+1) {
		t.Error("the directory passes for another user's")
	}
	check(os.Chmod(dir, 0o777))
	if _, err := Dial(t.Context(), "full"); err == nil {
		t.Error("a command trusts a socket that anybody may have made")
	}
	if _, err := Serve("full", db); !errors.Is(err, refusal) {
		t.Errorf("serving from a directory that is open to all gives %v", err)
	}
	check(server.Close())
	if _, err := os.Stat(dir); err == nil {
		t.Error("the directory is still there")
	}
}
