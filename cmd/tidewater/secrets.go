package main

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"tidewater/internal/net/member"
)

// hideFromProcessList takes the tokens out of what ps shows to every account, and leaves copies in args, which must be os.Args.
// Those strings are the very memory that the kernel shows. On Windows they aren't, but other accounts can't read it there.
func hideFromProcessList(args []string) {
	for i, arg := range args {
		if runtime.GOOS != "windows" && member.HasToken(arg) {
			args[i] = strings.Clone(arg)
			copy(unsafe.Slice(unsafe.StringData(arg), len(arg)), strings.Repeat("x", len(arg)))
		}
	}
}

// hideFromCoreFiles has Linux leave all memory, and so the keys, out of a core file. A limit on its size would not do, as that
// is ignored where dumps are piped to a collector. GOTRACEBACK=crash asks for a whole one.
func hideFromCoreFiles() {
	if runtime.GOOS == "linux" && os.Getenv("GOTRACEBACK") != "crash" {
		_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0) // there may be no /proc
	}
}

// withoutTokens returns a message without those arguments that have a token, as messages get logged and passed on.
func withoutTokens(message string, args ...string) string {
	for _, arg := range args {
		if flag, value, ok := strings.Cut(arg, "="); ok && strings.HasPrefix(flag, "--") {
			arg = value
		}
		if member.HasToken(arg) {
			message = strings.NewReplacer(strconv.Quote(arg), "TOKEN", arg, "TOKEN").Replace(message)
		}
	}
	return message
}

// describeMember repeats how a member was given, unless that was by its token.
func describeMember(given string) string {
	return either(member.HasToken(given), "the token's member", given)
}
