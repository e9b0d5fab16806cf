package index

// A textBuffer is room on the stack for a string whose escapes must be undone.
type textBuffer [128]byte

// cutDigits splits b after its leading decimal digits.
func cutDigits(b []byte) (digits, rest []byte) {
	n := 0
	for n < len(b) && b[n]-'0' <= 9 {
		n++
	}
	return b[:n], b[n:]
}

func trimZerosRight(b []byte) []byte {
	for len(b) > 0 && b[len(b)-1] == '0' {
		b = b[:len(b)-1]
	}
	return b
}
