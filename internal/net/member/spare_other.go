//go:build !unix

package member

func makePrivate(string) bool { return false }

func isOwn(string) bool { return false }
