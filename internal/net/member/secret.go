package member

import "regexp"

// tokenStart matches the beginning of a token, whatever has become of the rest. No name, id or hash is that long.
var tokenStart = regexp.MustCompile(`\b` + tokenPrefix + `[\w\r\n-]{62}`)

// HasToken reports whether text has a token in it, whole or damaged, and so must not be shown.
func HasToken(text string) bool { return tokenStart.MatchString(text) }
