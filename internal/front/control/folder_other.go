//go:build !unix

package control

import "io/fs"

// idOf is zero where the system doesn't say which directory it is.
func idOf(fs.FileInfo) folderID { return folderID{} }
