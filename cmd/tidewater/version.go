package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"tidewater"
)

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this build, its folders and its protocols",
		Example: "  tidewater version",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v, platform := tidewater.ThisVersion(), runtime.GOOS+"/"+runtime.GOARCH
			return a.reportLine(object{
				"version": v.Build, "folder": v.Folder, "protocol": v.Protocol, "oldest_protocol": v.OldestProtocol, "shore": v.Shore,
				"go": runtime.Version(), "platform": platform,
			}, "tidewater %s, %s, %s", v, runtime.Version(), platform)
		},
	}
}
