//go:build !unix

package main

import (
	"fmt"
	"os"
)

// thisUser names the shell that the command was run from.
func thisUser() string { return fmt.Sprint("shell ", os.Getppid()) }
