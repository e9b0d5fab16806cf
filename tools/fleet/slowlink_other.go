//go:build unix && !linux

package main

import (
	"context"
	"errors"
)

func slowLink(context.Context, []string) error {
	return errors.New("slowlink needs the network namespaces of Linux")
}
