//go:build !linux

package op

const canLowerPriority = false

func lowerPriority() {}
