package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by the linker; see the Makefile.
var version string

func buildVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  tidewater version",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v, platform := buildVersion(), runtime.GOOS+"/"+runtime.GOARCH
			return a.reportLine(object{"version": v, "go": runtime.Version(), "platform": platform},
				"tidewater %s, %s, %s", v, runtime.Version(), platform)
		},
	}
}
