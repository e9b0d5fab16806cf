package testnet

import (
	"fmt"
	"os"
	"os/exec"
	"time"
)

// StandStill stops this whole process for a while, as a busy host may. It needs a Unix shell.
// A test that calls it must not be parallel, or it would stop the others too.
func StandStill(d time.Duration) error {
	return exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %[1]d; sleep %[2]g; kill -CONT %[1]d", os.Getpid(), d.Seconds())).Run()
}
