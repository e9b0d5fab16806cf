//go:build !amd64 || purego

package multisha

var kernels []kernel
