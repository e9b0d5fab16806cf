//go:build unix

package fleet

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strconv"
)

// The benchmarks compare builds as far back as the baseline, a1ae6b8. This file has what differs between them.

// Offers reports whether a command's help has a word, such as the name of a flag.
func Offers(ctx context.Context, binary, command, word string) (bool, error) {
	help, err := exec.CommandContext(ctx, binary, command, "--help").Output()
	if err != nil {
		return false, fmt.Errorf("run %s: %w", binary, err)
	}
	return bytes.Contains(help, []byte(word)), nil
}

// Invite returns n tokens for a role.
func (p *Peer) Invite(ctx context.Context, role string, n int) (tokens []string, err error) {
	atOnce, err := Offers(ctx, p.Binary, "invite", "--count")
	if err != nil {
		return nil, err
	}
	if atOnce {
		r, err := p.Do(ctx, "invite", "--role", role, "--count", strconv.Itoa(n))
		return r.Tokens, err
	}
	for range n {
		r, err := p.Do(ctx, "invite", "--role", role)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, r.Token)
	}
	return tokens, nil
}

// VerifyAshore has the stations verify a root, or p itself if its build can't ask them to.
func (p *Peer) VerifyAshore(ctx context.Context, flags ...string) error {
	ashore, err := Offers(ctx, p.Binary, "verify", "--ashore")
	if err != nil {
		return err
	}
	if ashore {
		flags = append(flags, "--ashore")
	}
	_, err = p.Do(ctx, append([]string{"verify"}, flags...)...)
	return err
}
